"""Coding a trainer's stripes, and forwarding their chunks to its holders. Only those verify and keep them."""

import asyncio
from collections import Counter

from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.blobs import BlobHeader, Receipt, ReceiptClaim
from fedvault.formats.config import Endpoint, Identity
from fedvault.formats.storage_requests import FailedIndexes, ForwardStripes, StoreShardPiece
from fedvault.remote.transfers import compute_transfer_timeout
from fedvault.runtime.tasks import start_background_task
from fedvault.services.storage.access import STATE_WAIT_SECONDS
from fedvault.services.storage.node import NodeContext
from fedvault.shards.errors import describe_blob
from fedvault.shards.galois import compute_coding_matrix
from fedvault.shards.geometry import Geometry
from fedvault.shards.multiply import multiply_chunks

# The bytes of bodies and of unsent chunks: of one member, and of all.
MAX_MEMBER_BYTES, MAX_TOTAL_BYTES = 96 * 2**20, 384 * 2**20
# A node sends more than it receives, so it forwards at most this many payloads for a member in a round.
MAX_PAYLOADS_PER_ROUND = 8
# A holder that lags this far behind a member's stripes misses the next ones, so it slows no other holder.
MAX_HOLDER_LAG_BYTES = 8 * 2**20
# The sender asks the holders for their receipts after the last stripes.
LAST_STRIPES_GRACE_SECONDS = 1.0


def _encode_chunks(geometry: Geometry, body: memoryview) -> list[memoryview]:
    """Return each shard's chunks, in buffers of their own. The code treats each offset alike."""
    count, size = geometry.data_shards, len(body) // geometry.data_shards
    data = [memoryview(bytearray(body[index * size : (index + 1) * size])) for index in range(count)]
    parity = [memoryview(bytearray(size)) for _ in range(count, geometry.shard_count)]
    matrix = compute_coding_matrix(tuple(range(count)), tuple(range(count, geometry.shard_count)))
    multiply_chunks(matrix, data, parity)
    return data + parity


class Forwarder:
    """The handler of ForwardStripes. It keeps no state of an upload, so any node can take any window."""

    def __init__(self, node: NodeContext) -> None:
        self._node = node
        self._member_bytes: Counter[str] = Counter()
        self._lag_bytes: Counter[tuple[str, Endpoint]] = Counter()
        # By task and member: the latest round, and the stripes that were forwarded in it.
        self._stripe_counts: dict[tuple[str, str], tuple[int, int]] = {}

    def _charge_stripes(self, header: BlobHeader, count: int) -> None:
        round_number, total = self._stripe_counts.get(key := (header.task, header.member), (0, 0))
        total = count + (total if round_number >= header.round_number else 0)
        if total > MAX_PAYLOADS_PER_ROUND * Geometry(header).stripe_count:
            message = f"the node forwards at most {MAX_PAYLOADS_PER_ROUND} payloads of a member in a round"
            raise UnavailableError(message, "no_capacity")
        self._stripe_counts[key] = max(round_number, header.round_number), total

    def _is_open(self, header: BlobHeader) -> bool:
        """A node gets a whole update's ciphertext only if that is masked."""
        replica = self._node.replica
        if (head := replica.find_task(header.task)) is None or header.member not in head.config.trainers:
            return False
        shape = replica.genesis.get_definition(head.config).masked_shape
        expected = BlobHeader(head.state.round.round_id, header.member, shape, head.round_config.storage.code)
        return head.round_config.is_masked and head.state.round.phase == "open" and header == expected

    async def admit_stripes(self, peer: Identity, request: ForwardStripes, length: int) -> memoryview:
        """Return the buffer for the body, until `forward_stripes` or `release_stripes`."""
        node, header = self._node, request.blob.header
        if (peer.role, peer.organization) != ("member", header.member):
            raise RefusedError(f"{peer.name} is not the sender of {describe_blob(header)}")
        await node.follower.wait_until(
            lambda: node.replica.get_round_number(header.task) >= header.round_number, STATE_WAIT_SECONDS
        )
        if not self._is_open(header):
            raise RefusedError(f"{describe_blob(header)} is no masked update of the open round")
        geometry = Geometry(header)
        count, remainder = divmod(length, geometry.data_shards * geometry.chunk_bytes)
        if remainder or not geometry.is_valid_range(
            range(request.first_stripe, request.first_stripe + count)
        ):
            raise InvalidInputError(f"{length} bytes are no stripes from first_stripe={request.first_stripe}")
        holders = [node_id for node_id in request.holders if node_id is not None]
        if len(request.holders) != geometry.shard_count or len(
            set(holders) & node.replica.config.nodes.keys()
        ) < len(holders):
            raise InvalidInputError(
                f"holders={request.holders} are not {geometry.shard_count} distinct nodes"
            )
        if (
            self._member_bytes[header.member] + length > MAX_MEMBER_BYTES
            or self._member_bytes.total() + length > MAX_TOTAL_BYTES
        ):
            raise UnavailableError(
                f"the node already forwards {self._member_bytes.total()} bytes", "no_capacity"
            )
        self._charge_stripes(header, count)
        node.pacer.record_round_traffic(header.length)
        self._member_bytes[header.member] += length
        return node.files.buffers.allocate(length)

    def release_stripes(self, request: ForwardStripes, body: memoryview) -> None:
        self._member_bytes[request.blob.header.member] -= len(body)

    def _start_piece(
        self, holder: Endpoint, piece: StoreShardPiece, chunks: memoryview, failed_indexes: list[int]
    ) -> "asyncio.Task[None]":
        member, size = piece.claim.blob.header.member, len(chunks)

        async def send_piece() -> None:
            try:
                timeout = compute_transfer_timeout(size)
                await self._node.pool.call(holder, piece, Receipt | None, body=chunks, timeout=timeout)
                self._node.counters["forwarded_bytes"] += size
            except FedvaultError:
                failed_indexes.append(piece.claim.shard_index)
            finally:
                self._member_bytes[member] -= size
                self._lag_bytes -= Counter({(member, holder): size})

        self._member_bytes[member] += size
        self._lag_bytes[member, holder] += size
        return start_background_task(send_piece())

    async def forward_stripes(self, request: ForwardStripes, body: memoryview) -> FailedIndexes:
        """Return once all but `parity_shards` of the holders have answered. The other pieces continue."""
        if not body:
            raise InvalidInputError("the request has no stripes as its body")
        header, geometry = request.blob.header, Geometry(request.blob.header)
        try:
            shards = await asyncio.to_thread(_encode_chunks, geometry, body)
        finally:
            self.release_stripes(request, body)
        pending, failed_indexes, nodes = set(), list[int](), self._node.replica.config.nodes
        for index, node_id in enumerate(request.holders):
            if (
                node_id in nodes
                and self._lag_bytes[header.member, nodes[node_id].endpoint] < MAX_HOLDER_LAG_BYTES
            ):
                piece = StoreShardPiece(ReceiptClaim(request.blob, index, 0), request.first_stripe)
                pending.add(self._start_piece(nodes[node_id].endpoint, piece, shards[index], failed_indexes))
        del shards
        while len(pending) > header.code.parity_shards:
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        if pending and request.is_last:
            await asyncio.wait(pending, timeout=LAST_STRIPES_GRACE_SECONDS)
        return tuple(failed_indexes)
