"""The download of a masked round's model as a change of its parent (journal/2110)."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

import numpy as np

from fedvault.aggregation.floors import VarianceFloors
from fedvault.errors import FedvaultError, IntegrityError
from fedvault.formats.definitions import Definition
from fedvault.formats.masking import DeltaBits
from fedvault.formats.model_requests import ReadModelDelta
from fedvault.formats.round_ids import RoundId
from fedvault.masking.deltas import apply_delta
from fedvault.remote.new_models import SliceReads, fetch_slices
from fedvault.remote.payload_drafts import PayloadDraft
from fedvault.remote.source_probes import SourceProbes
from fedvault.remote.transfers import Transfers
from fedvault.runtime.buffers import BufferPool
from fedvault.runtime.spools import open_spool
from fedvault.runtime.tasks import gather_all, run_without_stage, start_tasks, wait_for_first
from fedvault.shards.cipher import BlobCipher, count_encrypted_delta_bytes
from fedvault.shards.errors import create_invalid_blob_error
from fedvault.shards.fingerprints import hash_slice
from fedvault.shards.hashes import VerifiedTable
from fedvault.transfers.model_routes import ModelRoutes
from fedvault.transfers.scheduler import Source


async def fetch_deltas_when_computed(
    round_id: RoundId,
    transfers: Transfers,
    routes: ModelRoutes,
    receiver: str,
    reads: SliceReads,
    buffers: BufferPool,
) -> None:
    """Like `fetch_slices`, but each read starts once a source has its delta, or the model is attested."""
    probes = SourceProbes(transfers.pool, round_id, routes.plan_probes(receiver))

    async def wait_for_sources(sources: list[Source]) -> list[Source]:
        if not reads.has_table.is_set():
            await wait_for_first(probes.wait_for_source(sources), reads.has_table.wait())
        return sources if routes.relays else probes.rank_sources(sources)

    async with start_tasks(probes.run()):
        await fetch_slices(
            transfers, routes, receiver, reads._replace(wait_for_sources=wait_for_sources), buffers
        )


class DeltaDownload:
    """One download of the model of `round_id`, by a receiver that has its verified `parent`."""

    def __init__(
        self,
        definition: Definition,
        round_id: RoundId,
        delta_bits: DeltaBits,
        parent: memoryview,
        buffers: BufferPool,
        draft: PayloadDraft | None = None,
    ):
        self._shape, self._delta_bits = definition.model_shape, delta_bits
        self._round_id, self._parent, self._buffers = round_id, open_spool(parent), buffers
        self._draft, self._has_table = draft or PayloadDraft(len(parent), buffers), asyncio.Event()
        self._floors = VarianceFloors.from_spec(definition.spec)
        self._cipher: BlobCipher | None = None
        self._table: VerifiedTable
        # The hashes of the slices that were computed before the table arrived.
        self._unverified_hashes: dict[int, bytes] = {}

    def _apply_delta(self, cipher: BlobCipher, index: int, body: memoryview) -> bytes:
        """Fill the draft's outputs of the slice, and return their hash."""
        offsets, delta = self._shape.locate_slice(index), cipher.decrypt_delta(index, body)
        parent_parts = [self._parent.read_range(item.start, item.stop) for item in offsets]
        parts = self._draft.get_outputs(index, offsets)
        parent, model = np.frombuffer(parent_parts[0], "<f4"), np.frombuffer(parts[0], "<f4")
        apply_delta(parent, delta, model, self._delta_bits)
        self._floors.raise_values(index * self._shape.slice_elements, parent, model)
        # All models of a task have one header.
        parts[1][:] = parent_parts[1]
        return hash_slice(parts)

    def _prepare_delta(self, index: int, body: memoryview) -> None:
        if self._cipher:
            with suppress(IntegrityError):
                self._unverified_hashes[index] = self._apply_delta(self._cipher, index, body)

    def _accept_delta(self, index: int, body: memoryview) -> None:
        cipher = self._cipher
        assert cipher, "it arrives with the table"
        slice_hash = self._unverified_hashes.pop(index, None) or self._apply_delta(cipher, index, body)
        if slice_hash != cipher.open_hash(self._table.hashes, index):
            raise create_invalid_blob_error(cipher.header)
        self._draft.keep_slice(index)

    async def run(
        self,
        transfers: Transfers,
        routes: ModelRoutes,
        receiver: str,
        fetch_table: Callable[[], Awaitable[tuple[BlobCipher, VerifiedTable]]],
        fetch_cipher: Callable[[], Awaitable[BlobCipher]],
        *,
        is_computed: bool,
    ) -> memoryview:
        """Return the payload whose slice hashes the table of `fetch_table` has; raise FedvaultError.

        The deltas arrive while the aggregators exchange and sign that table. With the expected cipher from
        `fetch_cipher`, they are also applied and hashed during that time (journal/2381).
        """

        async def receive_cipher() -> None:
            with suppress(FedvaultError):
                cipher = await fetch_cipher()
                self._cipher = self._cipher or cipher

        async def receive_table() -> None:
            self._cipher, self._table = await fetch_table()
            await self._draft.select_blob(self._cipher, self._table)
            self._has_table.set()

        indexes, create_request = range(self._shape.slice_count), partial(ReadModelDelta, self._round_id)
        body_bytes = [count_encrypted_delta_bytes(self._shape, index, self._delta_bits) for index in indexes]
        reads = SliceReads(
            create_request,
            body_bytes,
            self._accept_delta,
            self._has_table,
            kept_slices=self._draft.verified_slices,
            prepare=self._prepare_delta,
        )
        fetch = fetch_slices if is_computed else partial(fetch_deltas_when_computed, self._round_id)

        async def fetch_missing_deltas() -> None:
            # Only the table shows which slices an earlier download has left.
            if self._draft.has_adopted_file or self._draft.verified_slices:
                await self._has_table.wait()
            await fetch(transfers, routes, receiver, reads, self._buffers)

        async with start_tasks(run_without_stage(receive_cipher())):
            await gather_all([receive_table(), fetch_missing_deltas()])
        return self._draft.get_payload()
