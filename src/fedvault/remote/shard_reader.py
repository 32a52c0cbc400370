"""Hedged reads of a blob from its holders, with every chunk checked against the shard root."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from fedvault.errors import FedvaultError, IntegrityError, UnavailableError
from fedvault.formats.blobs import Blob
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.requests import ReadShard
from fedvault.formats.storage_requests import ReadMirror
from fedvault.network.pool import ConnectionPool
from fedvault.remote.hedging import HedgeTimer, NodeHealth, compute_transfer_timeout
from fedvault.runtime.buffers import BufferPool
from fedvault.runtime.tasks import cancel_tasks, gather_all
from fedvault.shards.codec import decode_stripes
from fedvault.shards.errors import describe_blob
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import verify_chunks, verify_table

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
    caller must then read again with it to find the holder at fault. Only such a read uses `mirrors`, which
    names the node to ask before the holder.
    """

    blob: Blob
    holders: Sequence[Endpoint | None]
    first_shard: int = 0
    verify_chunks: bool = True
    mirrors: Mapping[ReadShard, Endpoint] = field(default_factory=dict)


class _Candidate(NamedTuple):
    endpoint: Endpoint
    request: ReadShard
    is_mirror: bool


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
        table: bytes = await self._pool.call(
            *self.route_request(holder, request), bytes, into=data, timeout=timeout
        )
        if source.verify_chunks:
            verify_table(self._consortium_id, blob, table)
            verify_chunks(blob.header, table, shard_index, stripes, data)
        return table

    async def _read_candidate(
        self, source: BlobSource, candidate: _Candidate, stripes: range, data: memoryview
    ) -> bytes:
        endpoint, request, is_mirror = candidate
        if not is_mirror:
            return await self._read_shard(source, endpoint, request.shard_index, stripes, data)
        timeout = compute_transfer_timeout(len(data))
        return await self._pool.call(endpoint, ReadMirror(request), bytes, into=data, timeout=timeout)

    def _rank_candidates(self, source: BlobSource, stripes: range) -> list[_Candidate]:
        """Mirrors come first. A mirror may have failed because of its holder, so other holders follow."""
        shard_count = source.blob.header.code.shard_count
        candidates = []
        for index, holder in enumerate(source.holders[:shard_count]):
            request = ReadShard(source.blob, index, stripes.start, len(stripes), source.verify_chunks)
            if holder:
                candidates.append(_Candidate(holder, request, is_mirror=False))
            if not source.verify_chunks and (mirror := source.mirrors.get(request)):
                candidates.append(_Candidate(mirror, request, is_mirror=True))
        return sorted(
            candidates,
            key=lambda item: (
                self.health.is_suspect(item.endpoint),
                not item.is_mirror,
                item.request in source.mirrors,
                (item.request.shard_index - source.first_shard) % shard_count,
            ),
        )

    async def read_stripes(self, source: BlobSource, stripes: range) -> tuple[bytes, dict[int, memoryview]]:
        """Return the hash table and `data_shards` verified shards for `stripes`.

        Raise IntegrityError if wrong bytes alone make the blob unreadable, and otherwise UnavailableError.
        """
        blob, geometry = source.blob, Geometry(source.blob.header)
        required_count, size = geometry.data_shards, len(stripes) * geometry.chunk_bytes
        candidates = self._rank_candidates(source, stripes)
        first_buffer = self._buffers.allocate(required_count * size)
        buffers = [first_buffer[index * size : (index + 1) * size] for index in range(required_count)]
        pending: dict[asyncio.Task[bytes], tuple[_Candidate, memoryview]] = {}
        shards: dict[int, memoryview] = {}
        errors: list[FedvaultError] = []
        late: set[_Candidate] = set()
        requested_count = required_count
        timer, table = HedgeTimer(required_count, size, HEDGE_SLACK_SECONDS), b""
        try:
            while len(shards) < required_count:
                expected_indexes = shards.keys() | {
                    item.request.shard_index for item, _ in pending.values() if item not in late
                }
                for item in list(candidates):
                    index = item.request.shard_index
                    if len(expected_indexes) < requested_count and index not in expected_indexes:
                        candidates.remove(item)
                        expected_indexes.add(index)
                        data = buffers.pop() if buffers else self._buffers.allocate(size)
                        read = self._read_candidate(source, item, stripes, data)
                        pending[asyncio.create_task(read)] = (item, data)
                if not pending:
                    raise _create_read_error(blob, len(shards), errors)
                done, _ = await asyncio.wait(
                    pending, timeout=timer.get_timeout(), return_when=asyncio.FIRST_COMPLETED
                )
                if not done:
                    if late:
                        # A replacement is late too. Each further one would double the wait.
                        requested_count = geometry.shard_count
                    late.update(item for item, _ in pending.values())
                    timer.restart()
                for task in done:
                    item, data = pending.pop(task)
                    try:
                        table, shards[item.request.shard_index] = task.result(), data
                        timer.record_completion()
                    except FedvaultError as error:
                        errors.append(error)
                        self.health.record_failure(item.endpoint)
            for item, _ in pending.values():
                if item in late:
                    self.health.record_failure(item.endpoint)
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
        geometry = Geometry(header)
        stripe_bytes = geometry.plaintext_stripe_bytes
        windows = iter(geometry.split_stripes(stripes, window_bytes))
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
