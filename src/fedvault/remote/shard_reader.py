"""Reads of a blob from its holders."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from dataclasses import dataclass, field
from itertools import groupby
from typing import Any, NoReturn, TypeVar

from fedvault.errors import FedvaultError, IntegrityError, UnavailableError
from fedvault.formats.blobs import Blob, BlobHeader
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.requests import ReadShard
from fedvault.formats.state import BlobEntry
from fedvault.remote.payload_drafts import PayloadDraft
from fedvault.remote.transfers import MIN_HOLDER_BYTES_PER_SECOND, Transfers, compute_transfer_timeout
from fedvault.remote.windows import transfer_windows
from fedvault.runtime.tasks import gather_all
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import decode_stripes
from fedvault.shards.errors import InvalidBlobError, describe_blob
from fedvault.shards.fingerprints import compute_fingerprint
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedShard, VerifiedTable, verify_shard, verify_table
from fedvault.transfers.link_limit import TrafficClass
from fedvault.transfers.scheduler import Job, Source

T = TypeVar("T")

TABLE_HEDGE_SECONDS = 0.3
# A window is the stripes of one request to each holder. These are the most for its plaintext and a request.
# Six of the largest stripes fit with their padding, so a worker's usual share is one request (journal/2543).
MAX_WINDOW_BYTES, MAX_REQUEST_BYTES = 13 * 10**6, 2**23
WINDOWS_IN_FLIGHT = 4
# Above the load of any other holder, and below the cost of one that has failed.
AVOIDED_COST = 20.0


def get_endpoints(config: Config, holders: Sequence[int | None]) -> tuple[Endpoint | None, ...]:
    """Return the endpoint of each holder, or None for a node that `config` lacks."""
    return tuple(config.nodes[node_id].endpoint if node_id in config.nodes else None for node_id in holders)


def list_spare_sources(config: Config, entry: BlobEntry) -> list[Source]:
    """Return where copies of the moved shards may remain. The entry lacks each former holder's index."""
    former_holders = get_endpoints(config, list(dict.fromkeys(reversed(entry.former_holders))))
    moved_indexes = [index for index, generation in enumerate(entry.generations) if generation]
    return [Source(index, peer) for peer in former_holders if peer for index in moved_indexes]


@dataclass(slots=True)
class BlobSource:
    """A blob and its `holders`, in shard order. Shards are preferred from `first_shard` on, cyclically.

    While it `is_uploading`, the caller adds holders, and reads wait for them. A request may then precede its
    shard, so a holder that fails is asked once more afterwards. `table` is kept once read.
    `failed_shards` has the indexes whose errors have made a read fail. `spare_sources` are asked only once
    the holders that have not failed are too few, and `avoided_peers` only in place of a late or failed one.
    """

    blob: Blob
    holders: Sequence[Endpoint | None]
    first_shard: int = 0
    is_uploading: bool = False
    table: VerifiedTable | None = None
    table_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    failed_shards: set[int] = field(default_factory=set)
    spare_sources: Sequence[Source] = ()
    avoided_peers: Sequence[Endpoint] = ()

    def is_holder(self, source: Source) -> bool:
        return source not in self.spare_sources or source.peer == self.holders[source.part]


class ShardReader:
    """A reader of blobs from their holders.

    Reads any `data_shards` shards of a blob, as jobs of `transfers` with the current `priority`.

    A read raises IntegrityError if wrong bytes alone make the blob unreadable, and else UnavailableError.
    With `fails_early`, it does so once too few sources remain, without waiting for their answers.
    """

    fails_early, uses_spare_sources = False, True
    min_byte_rate: float = MIN_HOLDER_BYTES_PER_SECOND
    windows_in_flight = WINDOWS_IN_FLIGHT

    def __init__(self, transfers: Transfers, consortium_id: bytes) -> None:
        self._transfers, self._consortium_id = transfers, consortium_id
        self.priority = 0

    def list_sources(self, blob_source: BlobSource) -> list[Source]:
        shard_count, holders = blob_source.blob.header.code.shard_count, blob_source.holders
        sources = [Source(index, holder) for index, holder in enumerate(holders[:shard_count]) if holder]
        return sorted(sources, key=lambda source: (source.part - blob_source.first_shard) % shard_count)

    def list_windows(self, header: BlobHeader, stripes: range) -> list[range]:
        window_bytes = min(MAX_WINDOW_BYTES, header.code.data_shards * MAX_REQUEST_BYTES)
        return Geometry(header).split_stripes(stripes, window_bytes)

    def get_traffic_class(self) -> TrafficClass:
        """The class of `transfers` applies if it is a later one."""
        return TrafficClass.OWN

    def admit_read(self, source: Source, size: int) -> float:
        """Return 0 if a read of `size` bytes may start now, or else the seconds until the next call."""
        return 0.0

    def allocate_buffer(self, size: int) -> memoryview:
        return memoryview(bytearray(size))

    def wrap_request(self, source: Source, request: ReadShard) -> object:
        """Return the form in which `request` goes to `source.peer`."""
        return request

    async def request_shard(self, source: Source, request: ReadShard, size: int) -> tuple[bytes, memoryview]:
        """Return the unverified reply, and its body of `size` bytes."""
        data, message = self.allocate_buffer(size), self.wrap_request(source, request)
        timeout = compute_transfer_timeout(size)
        reply = await self._transfers.pool.call(
            source.peer, message, bytes, into=data, timeout=timeout, min_byte_rate=self.min_byte_rate
        )
        return reply, data

    async def run_transfers(
        self,
        job: Job,
        read: Callable[[Source], Coroutine[Any, Any, T]],
        on_error: Callable[[Source, FedvaultError], object],
    ) -> dict[int, T]:
        return await self._transfers.run_job(job, read, on_error)

    async def run_job(
        self,
        blob_source: BlobSource,
        required_count: int,
        size: int,
        read: Callable[[Source], Coroutine[Any, Any, T]],
    ) -> dict[int, T]:
        def is_withdrawn(source: Source) -> bool:
            """Only the final holders withdraw a source, so announcements cannot multiply the transfers."""
            is_listed = source in self.list_sources(blob_source) or source in blob_source.spare_sources
            # A table's read, with `size` 0, is late after TABLE_HEDGE_SECONDS.
            return size > 0 and not blob_source.is_uploading and not is_listed

        async def read_source(source: Source) -> T:
            if blob_source.is_uploading:
                early_sources.add(source)
            return await read(source)

        def list_candidates(job: Job) -> list[Source]:
            if not blob_source.is_uploading:
                for source in early_sources & errors.keys():
                    early_sources.remove(source)
                    job.tried.remove(source)
                    del errors[source]
            sources = self.list_sources(blob_source)
            if not (self.uses_spare_sources and blob_source.spare_sources):
                return sources
            parts = {source.part for source in sources if source not in errors}
            spares = (source for source in blob_source.spare_sources if source.part not in parts)
            return sources if len(parts) >= required_count else list(dict.fromkeys((*sources, *spares)))

        def raise_failure(shard_count: int) -> NoReturn:
            # A former holder usually has no copy, so its error is no cause of the failure.
            causes = {source: error for source, error in errors.items() if blob_source.is_holder(source)}
            blob_source.failed_shards.update(source.part for source in causes)
            raise _create_read_error(blob_source.blob, shard_count, list(causes.values()))

        def record_error(source: Source, error: FedvaultError) -> None:
            errors[source] = error
            if self.fails_early:
                sources = (*self.list_sources(blob_source), *blob_source.spare_sources)
                shard_count = len({item.part for item in sources if item not in errors})
                if shard_count < blob_source.blob.header.code.data_shards:
                    raise_failure(shard_count)

        errors: dict[Source, FedvaultError] = {}
        early_sources: set[Source] = set()
        job = Job(
            required_count,
            size,
            list_candidates,
            TABLE_HEDGE_SECONDS,
            lambda: self.priority,
            lambda: blob_source.is_uploading,
            get_traffic_class=self.get_traffic_class,
            is_withdrawn=is_withdrawn,
            get_cost=lambda source: AVOIDED_COST if source.peer in blob_source.avoided_peers else 1.0,
            admit=lambda _, source: self.admit_read(source, size),
        )
        results = await self.run_transfers(job, read_source, record_error)
        if len(results) < required_count:
            raise_failure(len(results))
        return results

    async def fetch_table(self, blob_source: BlobSource) -> VerifiedTable:
        async def read(source: Source) -> VerifiedTable:
            table, _ = await self.request_shard(
                source, ReadShard(blob_source.blob, source.part, 0, 0, True), 0
            )
            return verify_table(self._consortium_id, blob_source.blob, table)

        (table,) = (await self.run_job(blob_source, 1, 0, read)).values()
        return table

    async def read_table(self, blob_source: BlobSource) -> VerifiedTable:
        async with blob_source.table_lock:
            if blob_source.table is None:
                blob_source.table = await self.fetch_table(blob_source)
            return blob_source.table

    async def _read_chunks(
        self, blob_source: BlobSource, stripes: range, check: Callable[[int, memoryview], Awaitable[T]]
    ) -> dict[int, T]:
        geometry = Geometry(blob_source.blob.header)
        size = len(stripes) * geometry.chunk_bytes

        async def read(source: Source) -> T:
            request = ReadShard(blob_source.blob, source.part, stripes.start, len(stripes), False)
            return await check(source.part, (await self.request_shard(source, request, size))[1])

        return await self.run_job(blob_source, geometry.data_shards, size, read)

    async def read_stripes(self, blob_source: BlobSource, stripes: range) -> list[VerifiedShard]:
        """A missing table is requested beside the chunks. Its failure is not that of their holders."""
        has_table, shards = asyncio.Event(), list[VerifiedShard]()

        async def load_table() -> None:
            await self.read_table(blob_source)
            has_table.set()

        async def verify_chunks(index: int, data: memoryview) -> VerifiedShard:
            await has_table.wait()
            assert blob_source.table
            return verify_shard(blob_source.table, index, stripes, data)

        async def load_shards() -> None:
            shards.extend((await self._read_chunks(blob_source, stripes, verify_chunks)).values())

        await gather_all([load_table(), load_shards()])
        return shards

    async def read_unverified_stripes(self, blob_source: BlobSource, stripes: range) -> dict[int, memoryview]:
        """Return the shards by index. If they prove wrong, only `read_stripes` finds the holder at fault."""

        async def accept_chunks(index: int, data: memoryview) -> memoryview:
            return data

        return await self._read_chunks(blob_source, stripes, accept_chunks)

    async def read_windows(
        self,
        blob_source: BlobSource,
        stripes: range,
        consume: Callable[[list[VerifiedShard]], Awaitable[None]],
    ) -> None:
        """Pass the shards of each window of `stripes` to `consume`, a few windows at a time."""
        remaining = iter(windows := self.list_windows(blob_source.blob.header, stripes))

        async def read_remaining() -> None:
            for window in remaining:
                await consume(await self.read_stripes(blob_source, window))

        await gather_all(read_remaining() for _ in windows[: self.windows_in_flight])

    async def read_payload(
        self, blob_source: BlobSource, fingerprint: bytes, draft: PayloadDraft, content_key: bytes
    ) -> None:
        """Fill `draft` with the bytes that have `fingerprint`; raise InvalidBlobError if there are none.

        Only the slices that it lacks are read.
        """
        header, table = blob_source.blob.header, await self.read_table(blob_source)
        cipher = BlobCipher(self._consortium_id, header, content_key)
        geometry = cipher.geometry

        async def read_window(stripes: range) -> None:
            shards = await self.read_stripes(blob_source, stripes)
            decode_stripes(
                cipher, shards, lambda item: draft.get_outputs(item, geometry.locate_plaintext(item))
            )
            for stripe in stripes:
                draft.keep_slice(stripe)

        if not isinstance(header.size, int):
            cipher.verify_fingerprint(table.hashes, fingerprint)
        await draft.select_blob(cipher, table)
        runs = [
            [*run]
            for is_kept, run in groupby(geometry.stripes, draft.verified_slices.__contains__)
            if not is_kept
        ]
        windows = (item for run in runs for item in self.list_windows(header, range(run[0], run[-1] + 1)))
        await transfer_windows(
            windows,
            geometry.plaintext_stripe_bytes,
            WINDOWS_IN_FLIGHT,
            read_window,
            is_resumable=draft.is_resumable,
        )
        if (
            isinstance(header.size, int)
            and compute_fingerprint(draft.get_payload(), header.size) != fingerprint
        ):
            raise InvalidBlobError(f"{describe_blob(header)} does not match its certified fingerprint")


def _create_read_error(blob: Blob, shard_count: int, errors: Sequence[FedvaultError]) -> FedvaultError:
    code = blob.header.code
    message = f"{describe_blob(blob.header)} has {shard_count} readable shards, expected {code.data_shards}"
    if errors:
        message += f"; last failure: {errors[-1]}"
    corrupt_count = sum(isinstance(error, IntegrityError) for error in errors)
    return IntegrityError(message) if corrupt_count > code.parity_shards else UnavailableError(message)
