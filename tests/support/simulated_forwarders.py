"""A forwarded upload's holders and forwarders, which a pool simulates."""

import asyncio
from collections import Counter
from types import SimpleNamespace

from fedvault.errors import UnavailableError
from fedvault.formats.blobs import Blob, BlobHeader, Code, PayloadShape, Receipt
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import StoreShard
from fedvault.formats.signatures import SigningKey
from fedvault.network.pool import ConnectionPool
from fedvault.remote.forwarded_uploads import ForwardedUpload
from fedvault.remote.transfers import Transfers
from fedvault.shards.geometry import Geometry
from fedvault.transfers.scheduler import UPLOAD
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

BLOB = Blob(BlobHeader(1, "north", PayloadShape(64, 2**23, 4), Code(2, 4)), bytes(32))
GEOMETRY = Geometry(BLOB.header)
NODES = [SimpleNamespace(node_id=index, endpoint=Endpoint(f"n{index}:1", bytes(32))) for index in range(9)]
# Two nodes on each of two gateways' ports.
GATEWAY_NODES = [
    SimpleNamespace(node_id=index, endpoint=Endpoint(f"g{index % 2}:1", bytes([index] * 32)))
    for index in range(9, 13)
]


class SimulatedNodes(ConnectionPool):
    """`faults` has "dead" or "silent" by node id. `on_window(count)` precedes each forwarded window."""

    def __init__(self, faults=(), on_window=lambda count: None, window_seconds=0):
        super().__init__(SigningKey(bytes(32)))
        self.faults, self.on_window, self.false_reports = dict(faults), on_window, ()
        self.stripes, self.opening_counts, self.first_stripes = {}, Counter(), []
        self._window_seconds, self._link = window_seconds, asyncio.Lock()

    async def call(self, endpoint, request, response_type, body=b"", **options):
        node_id = next(node.node_id for node in NODES + GATEWAY_NODES if node.endpoint == endpoint)
        await asyncio.sleep(3600 if self.faults.get(node_id) == "silent" else 0)
        if node_id in self.faults:
            raise UnavailableError("refused")
        if isinstance(request, StoreShard):
            self.opening_counts[node_id] += 1
            stripes = self.stripes.setdefault(node_id, set())
            missing = bytes(stripe not in stripes for stripe in GEOMETRY.stripes)
            return missing if any(missing) else Receipt(node_id, bytes(64))
        if self._window_seconds:
            async with self._link:
                await asyncio.sleep(self._window_seconds)
        self.on_window(len(self.first_stripes))
        self.first_stripes.append(first := request.first_stripe)
        failed_indexes = list(self.false_reports)
        for index, holder in enumerate(request.holders):
            if holder in self.stripes and holder not in self.faults:
                self.stripes[holder].update(range(first, first + len(body) // 2 // GEOMETRY.chunk_bytes))
            elif holder is not None:
                failed_indexes.append(index)
        return tuple(failed_indexes)


def run_upload(nodes, first_stripe=0, forwarders=NODES[8:9]):
    """Return the ids of the nodes that have given receipts."""
    holders, spares = dict(enumerate(NODES[:6])), NODES[6:8]

    def replace_holder(index):
        holders[index] = spares.pop(0) if (has_spare := bool(spares)) else holders[index]
        return has_spare

    async def read_range(index, start, end):
        return bytes(end - start)

    request = StoreShard(SimpleNamespace(statement=SimpleNamespace(blob=BLOB)), 0, b"")
    arguments = (
        Transfers(nodes, UPLOAD, read_loop_time),
        request,
        holders,
        replace_holder,
        read_range,
        first_stripe,
    )
    receipts, _ = run_in_virtual_time(ForwardedUpload(*arguments).run([node.endpoint for node in forwarders]))
    return sorted(receipt.node_id for receipt in receipts.values())


def measure_gateway_upload(is_stalled=lambda endpoint: False):
    """Return the virtual seconds of an upload over 4 MB/s, whose queue the gateways hide."""
    nodes, link, end_times = SimulatedNodes(), asyncio.Lock(), []
    call, nodes.has_tunnels = nodes.call, lambda: True

    async def call_through_link(endpoint, request, response_type, body=b"", **options):
        if body:
            async with link:
                await asyncio.sleep(len(body) / 4e6)
                nodes.get_peer(endpoint).sent_body_bytes += len(body)
            if is_stalled(endpoint):
                await asyncio.sleep(options["timeout"])
                raise UnavailableError("no reply", "timeout")
        end_times.append(read_loop_time())
        return await call(endpoint, request, response_type, body, **options)

    nodes.call = call_through_link
    assert run_upload(nodes, forwarders=GATEWAY_NODES) == list(range(6))
    return end_times[-1]
