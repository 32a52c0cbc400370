"""Relaying this node's pieces of the newest model to the members of its region, who verify the model."""

import asyncio

from fedvault.errors import FedvaultError, RefusedError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.config import Endpoint, Identity
from fedvault.formats.requests import ReadShard
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.storage_requests import ReadMirror
from fedvault.ledger.placement import rank_nodes, select_nodes
from fedvault.network.server import Reply
from fedvault.remote.hedging import compute_transfer_timeout
from fedvault.remote.mirrors import assign_pieces
from fedvault.remote.shard_reader import get_endpoints
from fedvault.runtime.tasks import run_with_timeout
from fedvault.services.storage.node import NodeContext
from fedvault.shards.geometry import Geometry

LEDGER_WAIT_SECONDS = 2.0
# The region has read the model by then.
CONNECT_DELAY_SECONDS = 2.0


class Mirror:
    """The ledger alone decides what is fetched, once for each model, so no reader can add traffic or memory.

    A piece that cannot be fetched is not retried: its readers turn to the holders.
    """

    def __init__(self, node: NodeContext) -> None:
        self._node = node
        self._lock = asyncio.Lock()
        self._round_number = -1
        # None is the result of a failed download.
        self._pieces: dict[ReadShard, asyncio.Future[memoryview | None]] = {}

    async def _download_piece(
        self,
        holder: Endpoint,
        request: ReadShard,
        data: memoryview,
        result: "asyncio.Future[memoryview | None]",
    ) -> None:
        timeout = compute_transfer_timeout(len(data))
        try:
            await self._node.pool.call(holder, request, bytes, into=data, timeout=timeout)
            self._node.counters["mirror_received_bytes"] += len(data)
            result.set_result(data)
        except FedvaultError:
            result.set_result(None)

    async def _connect_next_holders(self, round_number: int) -> None:
        """Two handshakes would otherwise precede each download of the next model."""
        await asyncio.sleep(CONNECT_DELAY_SECONDS)
        node, config = self._node, self._node.replica.config
        ranking = rank_nodes(config, node.consortium_id, round_number + 1, MODEL_MEMBER)
        holders = select_nodes(config, config.storage, (), ranking, config.storage.code.shard_count)
        await node.pool.connect_all(config.nodes[node_id].endpoint for node_id in holders)

    async def _start_downloads(self, round_number: int) -> None:
        node, config = self._node, self._node.replica.config
        located = await run_with_timeout(
            node.ledger.find_record(round_number, MODEL_MEMBER), LEDGER_WAIT_SECONDS
        )
        record = located.proof.record
        assert isinstance(record, ModelRecord) and record.attested.manifest.model
        blob = record.attested.manifest.model.blob
        holders, chunk_bytes = (
            dict(enumerate(get_endpoints(config, located.holders))),
            Geometry(blob.header).chunk_bytes,
        )
        self._round_number, self._pieces = round_number, {}
        for request, mirror in assign_pieces(config, config.node_owners[node.node_id].region, blob).items():
            if mirror.public_key == node.key.public_key and (holder := holders.get(request.shard_index)):
                data = memoryview(bytearray(request.stripe_count * chunk_bytes))
                result = self._pieces[request] = asyncio.get_running_loop().create_future()
                node.start_task(self._download_piece(holder, request, data, result))
        if self._pieces:
            node.start_task(self._connect_next_holders(round_number))

    async def read_piece(self, peer: Identity, message: ReadMirror) -> Reply:
        node, request = self._node, message.request
        if peer.role != "member":
            raise RefusedError(f"{peer.name} may not read from a mirror")
        round_number = request.blob.header.round_number
        await node.follower.wait_for_round_end(round_number, LEDGER_WAIT_SECONDS)
        async with self._lock:
            parent = node.replica.state.round.parent
            if parent and parent.round_number == round_number != self._round_number:
                await self._start_downloads(round_number)
        if (piece := self._pieces.get(request)) is None:
            raise RefusedError("the node does not mirror the requested piece", "not_found")
        node.pacer.record_round_traffic()
        if (data := await asyncio.shield(piece)) is None:
            raise UnavailableError(
                f"the mirror cannot read shard_index={request.shard_index} from its holder"
            )
        node.counters["mirror_sent_bytes"] += len(data)
        return Reply(b"", data)
