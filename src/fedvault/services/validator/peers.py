"""A validator's outgoing connections to the other validators."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from itertools import groupby

from fedvault.consensus.effects import Send
from fedvault.consensus.messages import Envelope, compute_envelope_capacity
from fedvault.errors import FedvaultError
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.encoding import encode
from fedvault.formats.signatures import SigningKey
from fedvault.network.pool import ConnectionPool
from fedvault.runtime.tasks import start_background_task


class Peers:
    def __init__(self, signing_key: SigningKey) -> None:
        self._own_key = signing_key.public_key
        self._pool = ConnectionPool(signing_key)
        self._endpoints: dict[bytes, Endpoint] = {}
        self._connect_tasks: dict[bytes, asyncio.Task[None]] = {}

    def set_config(self, config: Config) -> None:
        endpoints = config.validator_endpoints.values()
        self._endpoints = {item.public_key: item for item in endpoints if item.public_key != self._own_key}

    def get_disconnected_keys(self) -> list[bytes]:
        endpoints = (self._endpoints.get(peer.public_key) for peer in self._pool.list_down_peers())
        return [item.public_key for item in endpoints if item and self._pool.is_down(item)]

    def reconnect_peer(self, key: bytes) -> None:
        """`key` has just sent a message, so skip the reconnection backoff, which would drop the reply."""
        endpoint = self._endpoints.get(key)
        if endpoint and key not in self._connect_tasks and self._pool.is_down(endpoint):
            self._connect_tasks[key] = start_background_task(self._connect(endpoint))

    async def _connect(self, endpoint: Endpoint) -> None:
        try:
            with suppress(FedvaultError):
                await self._pool.connect(endpoint)
        finally:
            del self._connect_tasks[endpoint.public_key]

    def send_messages(self, sends: Sequence[Send]) -> None:
        """Consecutive messages to the same recipients share an envelope, which is encoded once."""
        for recipients, group in groupby(sends, lambda send: send.recipients):
            messages = tuple(send.message for send in group)
            count = compute_envelope_capacity(messages)
            for start in range(0, len(messages), count):
                payload = encode(Envelope(messages[start : start + count]))
                for key in recipients:
                    if endpoint := self._endpoints.get(key):
                        self._pool.notify(endpoint, payload)

    async def close(self) -> None:
        await self._pool.close()
        await asyncio.gather(*self._connect_tasks.values(), return_exceptions=True)
