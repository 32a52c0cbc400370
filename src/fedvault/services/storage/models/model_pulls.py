"""Reading a shard of a new model from the aggregators that have computed its partitions."""

import asyncio
from collections.abc import Coroutine, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from fedvault.errors import FedvaultError, RefusedError, UnavailableError
from fedvault.formats.blobs import BlobHeader, Receipt, ReceiptClaim
from fedvault.formats.config import Endpoint, Identity
from fedvault.formats.model_requests import PullModelShard, ReadModelShard, count_shard_read_slices
from fedvault.formats.statements import MemberSignature
from fedvault.formats.storage_requests import MAX_SHARD_BODY_BYTES
from fedvault.remote.new_models import EarlyRead, check_early_read, read_body, read_early, start_fetch
from fedvault.remote.source_probes import SourceProbes
from fedvault.remote.transfers import compute_transfer_timeout
from fedvault.runtime.tasks import ConditionWaiters, start_tasks, wait_at_most, wait_for_first
from fedvault.services.storage.assignments import get_position
from fedvault.services.storage.ingest.partial_uploads import PartialUpload, PartialUploads
from fedvault.services.storage.ingest.uploads import Uploads, get_claim
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.shard_files import ShardKey
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedTable, verify_shard
from fedvault.transfers.model_routes import ModelRoutes
from fedvault.transfers.scheduler import Job, Source

# All holders share each aggregator's link, and TCP starves some of them for long periods when it is full.
MIN_PULL_BYTES_PER_SECOND = 1000


@dataclass(slots=True)
class _Pull:
    """One shard being pulled. Each requester adds its permit, because a liar's may have been used up."""

    result: "asyncio.Future[Receipt | FedvaultError]"
    permits: dict[str, MemberSignature] = field(default_factory=dict)
    # The slices whose verified chunks the shard's buffer has.
    verified_slices: set[int] = field(default_factory=set)
    # The duration of the last read of a single chunk from each machine.
    chunk_seconds: dict[Endpoint, float] = field(default_factory=dict)
    # Set once the round has ended without assigning the shard to this node.
    is_obsolete: asyncio.Event = field(default_factory=asyncio.Event)

    async def fail_when_obsolete(self) -> None:
        await self.is_obsolete.wait()
        raise RefusedError("the round has ended with another holder of the shard", "round_closed")


def _split_partition(header: BlobHeader, slices: range) -> list[range]:
    count = count_shard_read_slices(Geometry(header).chunk_bytes)
    return [slices[start : start + count] for start in range(0, len(slices), count)]


async def _finish_reads(reads: Iterable[Coroutine[Any, Any, None]]) -> None:
    """Raise the first FedvaultError only once all `reads` have ended, so that the others keep their bytes."""
    errors = []
    async with start_tasks(*reads) as tasks:
        for task in tasks:
            try:
                await task
            except FedvaultError as error:
                errors.append(error)
    if errors:
        raise errors[0]


class ModelPulls:
    """The handler of PullModelShard. The requests of several aggregators for one shard share one pull.

    A default holder reads its shard from the decision on, and the first request only has to verify it.

    A window of a partition is one request, which continues while it advances: the bytes of an abandoned body
    still fill a slow link. Once that is interrupted or overdue, the window is also read by chunk, so a
    machine that trickles cannot hold it. A pull that fails leaves its chunks to the next one.
    """

    def __init__(self, node: NodeContext, uploads: Uploads, partial_uploads: PartialUploads) -> None:
        self._node, self._uploads, self._partial_uploads = node, uploads, partial_uploads
        self._pulls: dict[ReceiptClaim, _Pull] = {}
        self._round_waiters = ConditionWaiters()
        # By the model's header, the shard index and the slices of a partition's first window.
        self._early_reads: dict[tuple[BlobHeader, int, range], asyncio.Future[EarlyRead | None]] = {}
        # The models of which the read of a whole window was overdue or has lost its connections.
        self._interrupted_headers: set[BlobHeader] = set()
        # The verified chunks of each failed pull, by slice. Those of a large shard stay in its upload.
        self._retained_chunks: dict[ReceiptClaim, dict[int, bytes]] = {}

    def _is_current(self, header: BlobHeader) -> bool:
        return self._node.replica.get_round_number(header.task) == header.round_number

    def start_early_reads(self, header: BlobHeader, routes: ModelRoutes, shard_index: int) -> None:
        node, chunk_bytes = self._node, Geometry(header).chunk_bytes
        probes = SourceProbes(node.downloads.pool, header.round_id, routes.plan_holder_probes())

        async def wait_for_round_end() -> None:
            await self._round_waiters.wait_until(lambda: not self._is_current(header), None)

        async def probe_sources() -> None:
            await wait_for_first(probes.run(), wait_for_round_end())

        async def fail_at_round_end() -> EarlyRead:
            await wait_for_round_end()
            raise RefusedError(f"round {header.round_id} has ended", "round_closed")

        async def read_window(slices: range, machines: list[Source]) -> EarlyRead:
            request = ReadModelShard(header.round_id, shard_index, slices.start, slices.stop, None)
            job = probes.create_job(len(slices) * chunk_bytes, machines)
            try:
                read = read_early(node.downloads, job, request, MIN_PULL_BYTES_PER_SECOND)
                return await wait_for_first(read, fail_at_round_end())
            except UnavailableError:
                self._interrupted_headers.add(header)
                raise

        for slices, machines in routes.list_holder_sources(
            shard_index, node.downloads.pool.get_round_trip
        ).items():
            window = _split_partition(header, slices)[0]
            read = start_fetch(node.start_task, read_window(window, machines))
            self._early_reads[header, shard_index, window] = read
        node.start_task(probe_sources())

    def discard_early_reads(self) -> None:
        """Drop those of ended rounds, whose models have other holders, their chunks and their pulls."""
        self._round_waiters.notify()
        is_current, replica = self._is_current, self._node.replica
        for claim, pull in self._pulls.items():
            header, key = claim.blob.header, ShardKey.from_blob(claim.blob, claim.shard_index, 0)
            if not (is_current(header) or replica.is_assigned(get_position(header), key)):
                pull.is_obsolete.set()
        self._early_reads = {key: read for key, read in self._early_reads.items() if is_current(key[0])}
        self._interrupted_headers = set(filter(is_current, self._interrupted_headers))
        self._retained_chunks = {
            claim: chunks for claim, chunks in self._retained_chunks.items() if is_current(claim.blob.header)
        }

    async def _fetch_slices(
        self,
        pull: _Pull,
        table: VerifiedTable,
        shard_index: int,
        slices: range,
        machines: list[Source],
        *,
        is_split: bool,
    ) -> memoryview:
        """Return the shard's verified chunks of `slices`, from one request; raise FedvaultError.

        With `is_split` the links may be full, so the request is hedged only once it is overdue. Instead, a
        machine's last duration scales its cost, and one that trickles is avoided for the next chunks.
        """
        downloads, header, unavailable_peers = self._node.downloads, table.blob.header, set[Endpoint]()
        byte_count, loop = len(slices) * Geometry(header).chunk_bytes, asyncio.get_running_loop()

        def compute_cost(source: Source) -> float:
            min_seconds = min(pull.chunk_seconds.values(), default=0.0)
            return source.cost * (1 + pull.chunk_seconds.get(source.peer, min_seconds)) / (1 + min_seconds)

        def record_duration(source: Source, start_time: float) -> None:
            if is_split:
                pull.chunk_seconds[source.peer] = loop.time() - start_time

        def list_sources(job: Job) -> list[Source]:
            # Another permit helps only after a refusal, and not against a machine that stalls.
            excluded = unavailable_peers.union(item.peer for item in job.running)
            idle = [item for item in sources if item.peer not in excluded]
            return [source._replace(route=signer) for signer in pull.permits for source in idle]

        async def fetch(source: Source) -> memoryview:
            permit, body = pull.permits[str(source.route)], memoryview(bytearray(byte_count))
            request = ReadModelShard(header.round_id, shard_index, slices.start, slices.stop, permit)
            start_time = loop.time()
            try:
                await read_body(downloads, source.peer, request, body, MIN_PULL_BYTES_PER_SECOND)
            except asyncio.CancelledError:
                record_duration(source, start_time)
                raise
            except UnavailableError as error:
                if not is_split or error.code == "timeout":
                    unavailable_peers.add(source.peer)
                raise
            data = verify_shard(table, shard_index, slices, body).data
            record_duration(source, start_time)
            return data

        sources = [item._replace(cost=compute_cost(item)) for item in machines]
        wait_seconds = compute_transfer_timeout(byte_count) if is_split else 0.0
        return await downloads.fetch_one(Job(1, byte_count, list_sources, wait_seconds=wait_seconds), fetch)

    async def _read_window(
        self,
        pull: _Pull,
        table: VerifiedTable,
        shard_index: int,
        shard: memoryview | PartialUpload,
        slices: range,
        machines: list[Source],
    ) -> None:
        header = table.blob.header
        chunk_bytes, is_interrupted = Geometry(header).chunk_bytes, asyncio.Event()

        async def copy_chunks(indexes: range, data: memoryview) -> None:
            if isinstance(shard, PartialUpload):
                await self._partial_uploads.store_chunks(shard, indexes, data)
            else:
                shard[indexes.start * chunk_bytes : indexes.stop * chunk_bytes] = data
            pull.verified_slices.update(indexes)

        async def read_slices(indexes: range, *, is_split: bool) -> None:
            data = await self._fetch_slices(pull, table, shard_index, indexes, machines, is_split=is_split)
            await copy_chunks(indexes, data)

        def verify(data: memoryview) -> memoryview:
            return verify_shard(table, shard_index, slices, data).data

        async def read_whole() -> None:
            pending = self._early_reads.pop((header, shard_index, slices), None)
            early = await asyncio.shield(pending) if pending else None
            if early and (data := check_early_read(self._node.downloads, early, verify)):
                await copy_chunks(slices, data)
            elif header not in self._interrupted_headers:
                with suppress(UnavailableError):
                    await read_slices(slices, is_split=False)
            if not pull.verified_slices.issuperset(slices):
                is_interrupted.set()
                await asyncio.Future()

        async def read_by_chunk() -> None:
            await wait_at_most(is_interrupted.wait(), compute_transfer_timeout(len(slices) * chunk_bytes))
            self._interrupted_headers.add(header)
            for index in slices:
                if index not in pull.verified_slices:
                    await read_slices(range(index, index + 1), is_split=True)

        if not pull.verified_slices.issuperset(slices):
            await wait_for_first(read_whole(), read_by_chunk())

    async def _read_shard(
        self, pull: _Pull, table: VerifiedTable, shard_index: int, shard: memoryview | PartialUpload
    ) -> None:
        async def read_partition(slices: range, machines: list[Source]) -> None:
            for window in _split_partition(table.blob.header, slices):
                await self._read_window(pull, table, shard_index, shard, window, machines)

        genesis, head = self._node.genesis, self._node.replica.for_task(table.blob.header.task)
        routes = ModelRoutes(genesis, head.config, head.state.absent_aggregators, head.state.overdue_count)
        sources = routes.list_holder_sources(shard_index, self._node.downloads.pool.get_round_trip)
        reads = (read_partition(*item) for item in sources.items())
        await wait_for_first(_finish_reads(reads), pull.fail_when_obsolete())

    async def _pull_shard(
        self, pull: _Pull, table: VerifiedTable, claim: ReceiptClaim, shard: memoryview | PartialUpload
    ) -> Receipt:
        geometry = Geometry(table.blob.header)
        if isinstance(shard, PartialUpload):
            pull.verified_slices.update(set(geometry.stripes) - shard.file.missing_stripes)
            await self._read_shard(pull, table, claim.shard_index, shard)
            receipt = await self._partial_uploads.get_progress(shard)
            assert isinstance(receipt, Receipt)
            return receipt
        try:
            for index, chunk in self._retained_chunks.pop(claim, {}).items():
                geometry.get_chunk(shard, index)[:] = chunk
                pull.verified_slices.add(index)
            await self._read_shard(pull, table, claim.shard_index, shard)
        except BaseException:
            self._retained_chunks[claim] = {
                index: bytes(geometry.get_chunk(shard, index)) for index in pull.verified_slices
            }
            self._uploads.end_upload(shard)
            raise
        return await self._uploads.store(shard)

    async def _run_pull(
        self, claim: ReceiptClaim, table: VerifiedTable, shard: memoryview | PartialUpload
    ) -> None:
        pull = self._pulls[claim]
        try:
            pull.result.set_result(await self._pull_shard(pull, table, claim, shard))
        except FedvaultError as error:
            pull.result.set_result(error)
        finally:
            del self._pulls[claim]
            if not pull.result.done():
                pull.result.set_result(UnavailableError("the pull was cancelled or had an internal error"))

    async def answer_request(self, peer: Identity, request: PullModelShard) -> Receipt:
        node, (claim, _) = self._node, get_claim(request)
        table = await self._uploads.authorize(peer, request)
        if claim not in self._pulls:
            if self._uploads.is_stored(claim):
                return node.sign_receipt(claim)
            # Only an admitted pull is shared, so that no request fails on the limits of another's sender.
            shard: memoryview | PartialUpload | Receipt
            if (size := Geometry(claim.blob.header).shard_bytes) <= MAX_SHARD_BODY_BYTES:
                shard = await self._uploads.admit(peer, request, size)
            elif isinstance(shard := await self._partial_uploads.open_upload(peer, request), Receipt):
                return shard
            if claim in self._pulls:
                if isinstance(shard, memoryview):
                    self._uploads.end_upload(shard)
            else:
                self._pulls[claim] = _Pull(asyncio.get_running_loop().create_future())
                node.start_task(self._run_pull(claim, table, shard))
        pull = self._pulls[claim]
        pull.permits[request.permit.member] = request.permit
        node.downloads.request_poll()
        if isinstance(result := await asyncio.shield(pull.result), FedvaultError):
            raise result
        return result
