"""Reads of a decided round's model from its aggregators and relays, before the ledger has certified it."""

from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import TypeVar

from fedvault.aggregation.partitions import plan_partitions
from fedvault.errors import IntegrityError
from fedvault.formats.blobs import BlobHeader, get_parts
from fedvault.formats.encoding import Tag
from fedvault.formats.genesis import Genesis
from fedvault.formats.model_requests import GetModelTable, ModelTable, ReadModelSlice
from fedvault.formats.statements import StoredModel
from fedvault.ledger.authorization import check_aggregator_signatures
from fedvault.remote.ledger_client import Head
from fedvault.remote.transfers import Transfers, compute_transfer_timeout
from fedvault.runtime.tasks import gather_all
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedTable, verify_table
from fedvault.transfers.model_routes import ModelRoutes
from fedvault.transfers.scheduler import Job, Source

T = TypeVar("T")

# The table follows the decision by two messages between aggregators, or much later where one is lost.
TABLE_HEDGE_SECONDS = 0.1


async def fetch_model_table(
    transfers: Transfers, genesis: Genesis, head: Head
) -> tuple[StoredModel, VerifiedTable]:
    """Return the attested model of the decided round of `head`, and its hash table; raise FedvaultError."""
    round_id, config, pool = head.state.round.round_id, head.config, transfers.pool
    committee = plan_partitions(genesis, config, head.state.absent_aggregators)[0].committee
    endpoints = sorted((machine.get_endpoint(config) for machine in committee), key=pool.get_round_trip)

    async def fetch(source: Source) -> tuple[StoredModel, VerifiedTable]:
        request = GetModelTable(round_id)
        reply = await pool.call(source.peer, request, ModelTable, timeout=compute_transfer_timeout(0))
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


async def fetch_slice(
    transfers: Transfers,
    header: BlobHeader,
    slice_index: int,
    sources: Sequence[Source],
    verify: Callable[[memoryview], Awaitable[T]],
    wait_seconds: float = 0.0,
) -> T:
    """Return `verify(data chunks)` for the first source whose chunks it accepts; raise FedvaultError."""
    size = header.code.data_shards * Geometry(header).chunk_bytes

    async def fetch(source: Source) -> T:
        data, request = memoryview(bytearray(size)), ReadModelSlice(header.round_id, slice_index)
        await transfers.pool.call(
            source.peer, request, None, into=data, timeout=compute_transfer_timeout(size)
        )
        return await verify(data)

    return await transfers.fetch_one(Job(1, size, lambda _: sources, wait_seconds=wait_seconds), fetch)


async def download_model(
    transfers: Transfers,
    routes: ModelRoutes,
    receiver: str,
    cipher: BlobCipher,
    table: VerifiedTable,
    payload: memoryview,
) -> None:
    """Fill `payload` with the slices whose hashes `table` has; raise FedvaultError."""
    geometry, verified = cipher.geometry, set[int]()

    async def decrypt_slice(index: int, data: memoryview) -> None:
        # A duplicate transfer must not overwrite verified bytes.
        if index not in verified:
            parts = get_parts(payload, geometry.locate_plaintext(index))
            cipher.decrypt_stripe(table.hashes, index, geometry.split_chunks(data), parts)
            verified.add(index)

    async def fetch_remaining() -> None:
        for index in remaining:
            sources, verify = routes.list_sources(index, receiver), partial(decrypt_slice, index)
            await fetch_slice(transfers, cipher.header, index, sources, verify, routes.max_wait_seconds)

    remaining = iter(routes.order_slices(receiver))
    await gather_all(fetch_remaining() for _ in range(routes.max_concurrent_reads))
