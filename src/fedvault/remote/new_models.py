"""Reads of a decided round's model from its aggregators and relays, before the ledger has certified it."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Collection, Coroutine, Hashable, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple, TypeVar

from fedvault.aggregation.partitions import plan_partitions
from fedvault.errors import FedvaultError, IntegrityError
from fedvault.formats.config import Endpoint
from fedvault.formats.encoding import Tag
from fedvault.formats.genesis import Genesis
from fedvault.formats.model_requests import GetModelTable, ModelTable, ReadModelSlice
from fedvault.formats.round_ids import RoundId
from fedvault.formats.statements import StoredModel
from fedvault.ledger.access.authorization import check_aggregator_signatures
from fedvault.network.pool import ConnectionPool
from fedvault.remote.ledger_client import Head
from fedvault.remote.payload_drafts import PayloadDraft
from fedvault.remote.transfers import MIN_HOLDER_BYTES_PER_SECOND, Transfers, compute_transfer_timeout
from fedvault.runtime.buffers import BufferPool
from fedvault.runtime.tasks import gather_all
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.hashes import VerifiedTable, verify_table
from fedvault.transfers.model_routes import RELAY_COST, ModelRoutes
from fedvault.transfers.scheduler import Job, Source

T = TypeVar("T")

# The table follows the decision by two messages between aggregators, or much later where one is lost.
TABLE_HEDGE_SECONDS = 0.1


class EarlyRead(NamedTuple):
    """Unverified chunks of a new model."""

    sender: Endpoint
    body: memoryview


async def connect_sources(pool: ConnectionPool, body_bytes: Mapping[Endpoint, int]) -> None:
    """Connect to all at once, for those bytes. A failure is left to the read."""
    await gather_all(pool.connect_all([peer], byte_count) for peer, byte_count in body_bytes.items())


async def fetch_model_table(
    transfers: Transfers, genesis: Genesis, head: Head, round_id: RoundId | None = None
) -> tuple[StoredModel, VerifiedTable]:
    """Return a round's attested model and its hash table; raise FedvaultError.

    The round is by default the decided one of `head`. The aggregators also keep the one before it.
    """
    round_id = head.state.round.round_id if round_id is None else round_id
    config, pool = head.config, transfers.pool
    committee = plan_partitions(genesis, config, head.state.absent_aggregators, head.state.overdue_count)[
        0
    ].committee
    endpoints = sorted((machine.get_endpoint(config) for machine in committee), key=pool.get_round_trip)

    async def fetch(source: Source) -> tuple[StoredModel, VerifiedTable]:
        call = partial(pool.call, source.peer, timeout=compute_transfer_timeout(0), is_idempotent=True)
        if len(job.running) > 1:
            # While the slices are being computed, every machine is late. All would then send the table.
            await call(GetModelTable(round_id, is_probe=True), None)
        reply: ModelTable = await call(GetModelTable(round_id), ModelTable)
        manifest = reply.attested.manifest
        check_aggregator_signatures(genesis, config, Tag.ATTESTATION, manifest, reply.attested.attestations)
        model = manifest.model
        if model is None or (manifest.round_id, model.blob.header.size) != (
            round_id,
            genesis.get_definition(config).model_shape,
        ):
            raise IntegrityError(f"the manifest has no model of round {round_id}")
        return model, verify_table(genesis.consortium_id, model.blob, reply.hashes)

    job = Job(1, 0, lambda _: [Source(0, endpoint) for endpoint in endpoints], TABLE_HEDGE_SECONDS)
    return await transfers.fetch_one(job, fetch)


def start_fetch(
    start_task: Callable[[Coroutine[Any, Any, None]], object], fetch: Awaitable[T]
) -> "asyncio.Future[T | None]":
    """Run `fetch` with `start_task`, and return its future result, which is None after a FedvaultError."""
    result: asyncio.Future[T | None] = asyncio.get_running_loop().create_future()

    async def run_fetch() -> None:
        try:
            result.set_result(await fetch)
        except FedvaultError:
            result.set_result(None)

    start_task(run_fetch())
    return result


async def read_body(
    transfers: Transfers, peer: Endpoint, request: object, body: memoryview, min_byte_rate: float = math.inf
) -> memoryview:
    """A finite `min_byte_rate` also lengthens the timeout to the duration of `body` at that rate."""
    timeout = compute_transfer_timeout(len(body)) + len(body) / min_byte_rate
    await transfers.pool.call(peer, request, None, into=body, timeout=timeout, min_byte_rate=min_byte_rate)
    return body


async def fetch_chunks(
    transfers: Transfers,
    job: Job,
    create_request: Callable[[Source], object],
    verify: Callable[[memoryview], memoryview],
) -> memoryview:
    """Return the first reply body that `verify` accepts; raise FedvaultError."""

    async def fetch(source: Source) -> memoryview:
        body = memoryview(bytearray(job.byte_count))
        return verify(await read_body(transfers, source.peer, create_request(source), body))

    return await transfers.fetch_one(job, fetch)


async def read_early(
    transfers: Transfers, job: Job, request: object, min_byte_rate: float = math.inf
) -> EarlyRead:
    """Return the first reply body, for which no hash table may exist yet; raise FedvaultError."""

    async def fetch(source: Source) -> EarlyRead:
        body = memoryview(bytearray(job.byte_count))
        return EarlyRead(source.peer, await read_body(transfers, source.peer, request, body, min_byte_rate))

    return await transfers.fetch_one(job, fetch)


def check_early_read(
    transfers: Transfers, read: EarlyRead, verify: Callable[[memoryview], memoryview]
) -> memoryview | None:
    """Return the body if `verify` accepts it. Otherwise the next read avoids its sender."""
    try:
        return verify(read.body)
    except IntegrityError:
        transfers.record_failure(read.sender)
        return None


class SliceReads(NamedTuple):
    """How to read the slices of a model in one form: whole, or as deltas.

    `accept(index, body)` verifies a body and writes its slice, or raises IntegrityError. It needs the hash
    table, and so is called only once `has_table` is set. Before that, a body goes to `prepare`, and later
    to `accept` before any other body of its slice. The `kept_slices` are not read. A slice is read from
    the result of `wait_for_sources`, if any, which gets its planned sources.
    """

    create_request: Callable[[int], ReadModelSlice]
    body_bytes: Sequence[int]
    accept: Callable[[int, memoryview], None]
    has_table: asyncio.Event
    wait_for_sources: Callable[[list[Source]], Awaitable[list[Source]]] | None = None
    kept_slices: Collection[int] = ()
    prepare: Callable[[int, memoryview], None] = lambda index, body: None


async def fetch_slices(
    transfers: Transfers, routes: ModelRoutes, receiver: str, reads: SliceReads, buffers: BufferPool
) -> None:
    """Return once `reads` has accepted each slice; raise FedvaultError."""
    verified, size = set(reads.kept_slices), max(reads.body_bytes)
    # The last body to be released is used next, so that few pages are ever touched.
    memory = buffers.allocate(routes.max_concurrent_reads * size)
    idle_bodies = [memory[offset : offset + size] for offset in range(0, len(memory), size)]

    # By the `route` of a relaying member: the slices of its own share that it was asked for and has not sent.
    owed_slices: dict[Hashable, set[int]] = {}

    def accept_body(index: int, source: Source, body: memoryview) -> None:
        # A duplicate transfer must not overwrite verified bytes.
        if index not in verified:
            reads.accept(index, body[: reads.body_bytes[index]])
            verified.add(index)
        owed_slices.get(source.route, set()).discard(index)

    async def read_slice(index: int, source: Source) -> tuple[Source, memoryview] | None:
        """Return a body that has arrived before the hash table. A wait here would make the transfer late."""
        if source.cost == RELAY_COST:
            owed_slices.setdefault(source.route, set()).add(index)
        # Only a hedge can find no idle body.
        body, is_early = idle_bodies.pop() if idle_bodies else memoryview(bytearray(size)), False
        try:
            await transfers.pool.call(
                source.peer,
                reads.create_request(index),
                None,
                into=body[: reads.body_bytes[index]],
                timeout=compute_transfer_timeout(reads.body_bytes[index]),
                min_byte_rate=MIN_HOLDER_BYTES_PER_SECOND,
            )
            if is_early := not reads.has_table.is_set():
                return source, body
            accept_body(index, source, body)
            return None
        finally:
            if not is_early:
                idle_bodies.append(body)

    def list_sources(sources: list[Source], job: Job) -> list[Source]:
        """A hedge avoids the members that owe a slice.

        A late fallback that has sent its own slices may be in a coalition, so the aggregators are next.
        """
        if any(item.cost != RELAY_COST and owed_slices.get(item.route) == set() for item in job.running):
            preferred = [item for item in sources if item.route is None]
        else:
            preferred = [item for item in sources if not (job.running and owed_slices.get(item.route))]
        return sources if job.tried.issuperset(preferred) else preferred

    async def fetch_slice(index: int) -> None:
        sources = routes.list_sources(index, receiver)
        if reads.wait_for_sources and index not in verified:
            sources = await reads.wait_for_sources(sources)
        while index not in verified:
            job = Job(
                1,
                reads.body_bytes[index],
                partial(list_sources, sources),
                wait_seconds=routes.max_wait_seconds,
            )
            if early := await transfers.fetch_one(job, partial(read_slice, index)):
                source, body = early
                # With the table, a duplicate may have been verified, and `prepare` would overwrite it.
                if not reads.has_table.is_set():
                    reads.prepare(index, body[: reads.body_bytes[index]])
                    await reads.has_table.wait()
                try:
                    accept_body(index, source, body)
                except IntegrityError:
                    transfers.record_failure(source.peer)
                idle_bodies.append(body)

    async def fetch_remaining() -> None:
        for index in remaining:
            await fetch_slice(index)

    remaining = iter(routes.order_slices(receiver))
    await gather_all(fetch_remaining() for _ in range(routes.max_concurrent_reads))


async def download_model(
    transfers: Transfers,
    routes: ModelRoutes,
    receiver: str,
    cipher: BlobCipher,
    table: VerifiedTable,
    buffers: BufferPool,
    draft: PayloadDraft | None = None,
) -> memoryview:
    """Return the payload whose slice hashes `table` has; raise FedvaultError."""
    geometry, has_table = cipher.geometry, asyncio.Event()
    output = draft or PayloadDraft(cipher.header.length, buffers)
    await output.select_blob(cipher, table)
    has_table.set()

    def accept_slice(index: int, body: memoryview) -> None:
        parts = output.get_outputs(index, geometry.locate_plaintext(index))
        cipher.decrypt_stripe(table.hashes, index, geometry.split_chunks(body), parts)
        output.keep_slice(index)

    body_bytes = [geometry.data_shards * geometry.chunk_bytes] * geometry.stripe_count
    create_request = partial(ReadModelSlice, cipher.header.round_id)
    reads = SliceReads(
        create_request, body_bytes, accept_slice, has_table, kept_slices=output.verified_slices
    )
    await fetch_slices(transfers, routes, receiver, reads, buffers)
    return output.get_payload()
