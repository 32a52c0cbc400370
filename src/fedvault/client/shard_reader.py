"""Hedged reads of a blob from its holders, with every chunk checked against the shard root."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

from fedvault.buffers import BufferPool
from fedvault.client.hedging import HedgeTimer, NodeHealth, compute_transfer_timeout
from fedvault.errors import FedvaultError, IntegrityError, UnavailableError
from fedvault.formats.blobs import Blob
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.requests import ReadShard
from fedvault.formats.storage_requests import MirrorShard
from fedvault.network.pool import ConnectionPool
from fedvault.shards.codec import decode_stripes
from fedvault.shards.errors import describe_blob
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import verify_chunks, verify_table
from fedvault.tasks import cancel_tasks, gather_all

HEDGE_SLACK_SECONDS = 0.2
WINDOW_BYTES = 2**26
WINDOWS_IN_FLIGHT = 3


def get_endpoints(config: Config, holders: Sequence[int]) -> tuple[Endpoint | None, ...]:
    """Return the endpoint of each holder, or None for a node that `config` lacks."""
    return tuple(node.endpoint if (node := config.nodes.get(node_id)) else None for node_id in holders)


@dataclass(frozen=True, slots=True)
class BlobSource:
    """`holders` is in shard order. Shards are preferred from `first_shard` on, cyclically.

    Without `verify_chunks`, a wrong byte shows only as a failed decryption or a wrong fingerprint, and the
    caller must then read again with it to find the holder at fault.
    """

    blob: Blob
    holders: Sequence[Endpoint | None]
    first_shard: int = 0
    verify_chunks: bool = True
    # By shard index, the nodes to ask in place of the holders.
    mirrors: Mapping[int, Endpoint] = field(default_factory=dict)


class ShardReader:
    def __init__(self, pool: ConnectionPool, consortium_id: bytes, buffers: BufferPool) -> None:
        self._pool, self._consortium_id, self._buffers = pool, consortium_id, buffers
        self.health = NodeHealth()

    def route_request(self, holder: Endpoint, request: ReadShard) -> tuple[Endpoint, object]:
        """Return where to send a request for `holder`, and in which form."""
        return holder, request

    async def _read_shard(
        self, source: BlobSource, holder: Endpoint, shard_index: int, stripes: range, data: memoryview
    ) -> bytes:
        blob = source.blob
        request = ReadShard(
            blob, shard_index, stripes.start, len(stripes), include_table=source.verify_chunks
        )
        timeout = compute_transfer_timeout(len(data))
        route = self.route_request(holder, request)
        if mirror := source.mirrors.get(shard_index):
            route = mirror, MirrorShard(holder.public_key, request)
        table: bytes = await self._pool.call(*route, bytes, into=data, timeout=timeout)
        if source.verify_chunks:
            verify_table(self._consortium_id, blob, table)
            verify_chunks(blob.header, table, shard_index, stripes, data)
        return table

    async def read_stripes(self, source: BlobSource, stripes: range) -> tuple[bytes, dict[int, memoryview]]:
        """Return the hash table and `data_shards` verified shards for `stripes`.

        Raise IntegrityError if wrong bytes alone make the blob unreadable, and otherwise UnavailableError.
        """
        blob, geometry = source.blob, Geometry(source.blob.header)
        required_count, size = geometry.data_shards, len(stripes) * geometry.chunk_bytes
        holders = {
            index: holder for index, holder in enumerate(source.holders[: geometry.shard_count]) if holder
        }
        candidates = sorted(
            holders,
            key=lambda index: (
                self.health.is_suspect(holders[index]),
                (index - source.first_shard) % geometry.shard_count,
            ),
        )
        first_buffer = self._buffers.allocate(required_count * size)
        buffers = [first_buffer[index * size : (index + 1) * size] for index in range(required_count)]
        pending: dict[asyncio.Task[bytes], tuple[int, memoryview]] = {}
        shards: dict[int, memoryview] = {}
        errors: list[FedvaultError] = []
        late_indexes: set[int] = set()
        timer, table = HedgeTimer(required_count, size, HEDGE_SLACK_SECONDS), b""
        try:
            while len(shards) < required_count:
                timely_count = sum(index not in late_indexes for index, _ in pending.values())
                for _ in range(min(required_count - len(shards) - timely_count, len(candidates))):
                    index, data = (
                        candidates.pop(0),
                        buffers.pop() if buffers else self._buffers.allocate(size),
                    )
                    read = self._read_shard(source, holders[index], index, stripes, data)
                    pending[asyncio.create_task(read)] = (index, data)
                if not pending:
                    raise _create_read_error(blob, len(shards), errors)
                done, _ = await asyncio.wait(
                    pending, timeout=timer.get_timeout(), return_when=asyncio.FIRST_COMPLETED
                )
                if not done:
                    late_indexes.update(index for index, _ in pending.values())
                    timer.restart()
                for task in done:
                    index, data = pending.pop(task)
                    try:
                        table, shards[index] = task.result(), data
                        timer.record_completion()
                    except FedvaultError as error:
                        errors.append(error)
                        self.health.record_failure(holders[index])
            for index in late_indexes - shards.keys():
                self.health.record_failure(holders[index])
            return table, shards
        finally:
            await cancel_tasks(pending)

    async def read_plaintext(
        self,
        source: BlobSource,
        content_key: bytes,
        stripes: range,
        payload: memoryview,
        *,
        check_consistency: bool,
        window_bytes: int = WINDOW_BYTES,
        on_plaintext: Callable[[memoryview], object] | None = None,
    ) -> None:
        """Decrypt `stripes` into their part of `payload`. The caller checks the fingerprint before any use.

        `on_plaintext` gets the parts in order, while they are still in the CPU cache.
        Also raises InvalidBlobError, if the sender's encoding is invalid.
        """
        header = source.blob.header
        stripe_bytes = Geometry(header).plaintext_stripe_bytes
        step = max(1, window_bytes // stripe_bytes)
        windows = (stripes[start : start + step] for start in range(0, len(stripes), step))
        completed: dict[int, int] = {}
        next_stripe = stripes.start

        async def read_windows() -> None:
            nonlocal next_stripe
            for window in windows:
                table, shards = await self.read_stripes(source, window)
                decode_stripes(
                    self._consortium_id,
                    header,
                    content_key,
                    table,
                    window,
                    shards,
                    payload,
                    check_consistency=check_consistency,
                )
                del shards
                completed[window.start] = window.stop
                while on_plaintext and next_stripe in completed:
                    start, next_stripe = next_stripe, completed.pop(next_stripe)
                    on_plaintext(payload[start * stripe_bytes : next_stripe * stripe_bytes])

        await gather_all(read_windows() for _ in range(WINDOWS_IN_FLIGHT))


def _create_read_error(blob: Blob, shard_count: int, errors: Sequence[FedvaultError]) -> FedvaultError:
    code = blob.header.code
    message = f"{describe_blob(blob.header)} has {shard_count} readable shards, expected {code.data_shards}"
    if errors:
        message += f"; last failure: {errors[-1]}"
    corrupt_count = sum(isinstance(error, IntegrityError) for error in errors)
    return IntegrityError(message) if corrupt_count > code.parity_shards else UnavailableError(message)
