"""Hedged reads of a blob from its holders."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeAlias, TypeVar

from fedvault.errors import FedvaultError, IntegrityError, UnavailableError
from fedvault.formats.blobs import Blob
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.requests import ReadShard
from fedvault.formats.storage_requests import ReadMirror
from fedvault.network.pool import ConnectionPool
from fedvault.remote.hedging import HedgeTimer, NodeHealth, compute_transfer_timeout
from fedvault.runtime.buffers import BufferPool
from fedvault.runtime.tasks import cancel_tasks, gather_all
from fedvault.shards.codec import decode_stripes, decode_unverified_stripes
from fedvault.shards.errors import describe_blob
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedShard, verify_shard, verify_table

T = TypeVar("T")

HEDGE_SLACK_SECONDS = 0.2
WINDOW_BYTES = 2**26
WINDOWS_IN_FLIGHT = 3


def get_endpoints(config: Config, holders: Sequence[int]) -> tuple[Endpoint | None, ...]:
    """Return the endpoint of each holder, or None for a node that `config` lacks."""
    return tuple(node.endpoint if (node := config.nodes.get(node_id)) else None for node_id in holders)


@dataclass(frozen=True, slots=True)
class BlobSource:
    """A blob and its `holders`, in shard order. Shards are preferred from `first_shard` on, cyclically.

    Only an unverified read uses `mirrors`, which names the node to ask before the holder.
    """

    blob: Blob
    holders: Sequence[Endpoint | None]
    first_shard: int = 0
    mirrors: Mapping[ReadShard, Endpoint] = field(default_factory=dict)


# Reads some stripes of a source, and decrypts them with a content key into their part of a payload.
StripeDecoder: TypeAlias = Callable[[BlobSource, bytes, range, memoryview], Awaitable[None]]


class ReadCandidate(NamedTuple):
    endpoint: Endpoint
    request: ReadShard
    is_mirror: bool


class ShardReader:
    """Reads `data_shards` shards of a blob at a time, and replaces the holders that fail or are late."""

    def __init__(self, pool: ConnectionPool, consortium_id: bytes, buffers: BufferPool) -> None:
        self._pool, self._consortium_id, self._buffers = pool, consortium_id, buffers
        self.health = NodeHealth()

    def route_request(self, holder: Endpoint, request: ReadShard) -> tuple[Endpoint, object]:
        """Return where to send a request for `holder`, and in which form."""
        return holder, request

    async def _request_shard(self, candidate: ReadCandidate, data: memoryview) -> bytes:
        endpoint, request, is_mirror = candidate
        route = (endpoint, ReadMirror(request)) if is_mirror else self.route_request(endpoint, request)
        return await self._pool.call(*route, bytes, into=data, timeout=compute_transfer_timeout(len(data)))

    async def _read_shard(self, candidate: ReadCandidate, stripes: range, data: memoryview) -> VerifiedShard:
        request = candidate.request
        table = verify_table(self._consortium_id, request.blob, await self._request_shard(candidate, data))
        return verify_shard(table, request.shard_index, stripes, data)

    async def _read_unverified_shard(
        self, candidate: ReadCandidate, stripes: range, data: memoryview
    ) -> memoryview:
        await self._request_shard(candidate, data)
        return data

    def _rank_candidates(
        self, source: BlobSource, stripes: range, *, include_table: bool
    ) -> list[ReadCandidate]:
        """Mirrors come first. A mirror may have failed because of its holder, so other holders follow."""
        shard_count = source.blob.header.code.shard_count
        candidates = []
        for index, holder in enumerate(source.holders[:shard_count]):
            request = ReadShard(source.blob, index, stripes.start, len(stripes), include_table)
            if holder:
                candidates.append(ReadCandidate(holder, request, is_mirror=False))
            if not include_table and (mirror := source.mirrors.get(request)):
                candidates.append(ReadCandidate(mirror, request, is_mirror=True))
        return sorted(
            candidates,
            key=lambda item: (
                self.health.is_suspect(item.endpoint),
                not item.is_mirror,
                item.request in source.mirrors,
                (item.request.shard_index - source.first_shard) % shard_count,
            ),
        )

    async def read_stripes(self, source: BlobSource, stripes: range) -> list[VerifiedShard]:
        """Return at least `data_shards` shards for `stripes`.

        Raise IntegrityError if wrong bytes alone make the blob unreadable, and otherwise UnavailableError.
        """
        candidates = self._rank_candidates(source, stripes, include_table=True)
        return list((await self._read_hedged(source.blob, stripes, candidates, self._read_shard)).values())

    async def read_unverified_stripes(self, source: BlobSource, stripes: range) -> dict[int, memoryview]:
        """Return the shards by index. If they prove wrong, only `read_stripes` finds the holder at fault."""
        candidates = self._rank_candidates(source, stripes, include_table=False)
        return await self._read_hedged(source.blob, stripes, candidates, self._read_unverified_shard)

    async def decode_stripes(
        self, source: BlobSource, content_key: bytes, stripes: range, payload: memoryview
    ) -> None:
        """A StripeDecoder whose InvalidBlobError proves that the sender's encoding is invalid."""
        decode_stripes(content_key, await self.read_stripes(source, stripes), payload)

    async def decode_unverified_stripes(
        self, source: BlobSource, content_key: bytes, stripes: range, payload: memoryview
    ) -> None:
        """A StripeDecoder for which a wrong byte shows only as a failed decryption or a wrong fingerprint."""
        shards = await self.read_unverified_stripes(source, stripes)
        decode_unverified_stripes(
            self._consortium_id, source.blob.header, content_key, stripes, shards, payload
        )

    async def _read_hedged(
        self,
        blob: Blob,
        stripes: range,
        candidates: list[ReadCandidate],
        read_shard: Callable[[ReadCandidate, range, memoryview], Coroutine[Any, Any, T]],
    ) -> dict[int, T]:
        geometry = Geometry(blob.header)
        required_count, size = geometry.data_shards, len(stripes) * geometry.chunk_bytes
        first_buffer = self._buffers.allocate(required_count * size)
        buffers = [first_buffer[index * size : (index + 1) * size] for index in range(required_count)]
        pending: dict[asyncio.Task[T], tuple[ReadCandidate, memoryview]] = {}
        shards: dict[int, T] = {}
        errors: list[FedvaultError] = []
        late: set[ReadCandidate] = set()
        requested_count = required_count
        timer = HedgeTimer(required_count, size, HEDGE_SLACK_SECONDS)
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
                        read = read_shard(item, stripes, data)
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
                        shards[item.request.shard_index] = task.result()
                        timer.record_completion()
                    except FedvaultError as error:
                        errors.append(error)
                        self.health.record_failure(item.endpoint)
            for item, _ in pending.values():
                if item in late:
                    self.health.record_failure(item.endpoint)
            return shards
        finally:
            await cancel_tasks(pending)


async def read_plaintext(
    decode: StripeDecoder,
    source: BlobSource,
    content_key: bytes,
    stripes: range,
    payload: memoryview,
    *,
    window_bytes: int = WINDOW_BYTES,
    on_plaintext: Callable[[memoryview], object] | None = None,
) -> None:
    """Run `decode` on a few windows of `stripes` at a time. The caller checks the fingerprint before any use.

    `on_plaintext` gets the parts of `payload` in order, while they are still in the CPU cache.
    """
    geometry = Geometry(source.blob.header)
    stripe_bytes = geometry.plaintext_stripe_bytes
    windows = iter(geometry.split_stripes(stripes, window_bytes))
    completed: dict[int, int] = {}
    next_stripe = stripes.start

    async def read_windows() -> None:
        nonlocal next_stripe
        for window in windows:
            await decode(source, content_key, window, payload)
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
