"""Values that the machines of one aggregator publish to each other, over mutual TLS with one shared key."""

import asyncio
from collections import defaultdict

from fedvault.formats.config import Endpoint
from fedvault.formats.encoding import Struct, decode_union, encode
from fedvault.network.server import Reply, Server

FETCH_TIMEOUT_SECONDS = 200


class FetchValue(Struct, frozen=True):
    """The reply waits until the value is published, so it costs no round trip if it was requested early."""

    round_number: int
    topic: str


class Exchange:
    def __init__(self, key, pool, addresses):
        self._pool = pool
        self._endpoints = [Endpoint(address, key.public_key) for address in addresses]
        self._replies = defaultdict(asyncio.get_running_loop().create_future)
        self.server = Server(key, self._handle_call, FetchValue, is_authorized=key.public_key.__eq__)
        self.received_bytes = 0

    async def _handle_call(self, call):
        return await asyncio.shield(self._replies[call.request])

    def publish_value(self, round_number, topic, value, body=b"", on_sent=None):
        self._replies[FetchValue(round_number, topic)].set_result(Reply(encode(value), body, on_sent))

    async def fetch_value(self, machine_index, round_number, topic, value_type=None, into=None):
        """Return the value that the machine publishes for `topic`. Its body fills `into`."""
        endpoint, request = self._endpoints[machine_index], FetchValue(round_number, topic)
        data = await self._pool.call(endpoint, request, bytes, into=into, timeout=FETCH_TIMEOUT_SECONDS)
        self.received_bytes += len(data) + (0 if into is None else len(into))
        return decode_union(data, value_type)
