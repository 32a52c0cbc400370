"""The download of a masked round's model as a change of its parent (journal/2110)."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

import numpy as np

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import get_parts
from fedvault.formats.definitions import Definition
from fedvault.formats.model_requests import ReadModelDelta
from fedvault.formats.round_ids import RoundId
from fedvault.masking.deltas import apply_delta
from fedvault.masking.scales import SliceLayout
from fedvault.remote.new_models import SliceReads, fetch_slices
from fedvault.remote.transfers import Transfers, compute_transfer_timeout
from fedvault.runtime.buffers import BufferPool
from fedvault.runtime.tasks import gather_all, wait_for_first
from fedvault.shards.cipher import BlobCipher, count_encrypted_delta_bytes
from fedvault.shards.hashes import VerifiedTable
from fedvault.transfers.model_routes import ModelRoutes


class DeltaDownload:
    """One download of the model of `round_id`, by a receiver that has its verified `parent`."""

    def __init__(self, definition: Definition, round_id: RoundId, parent: memoryview, buffers: BufferPool):
        self._shape, self._layout = definition.model_shape, SliceLayout(definition.spec)
        self._round_id, self._parent, self._buffers = round_id, parent, buffers
        self._payload, self._has_table = buffers.allocate(len(parent)), asyncio.Event()
        self._cipher: BlobCipher
        self._table: VerifiedTable

    def _accept_delta(self, index: int, body: memoryview) -> None:
        offsets, delta = self._shape.locate_slice(index), self._cipher.decrypt_delta(index, body)
        parent_parts, parts = get_parts(self._parent, offsets), get_parts(self._payload, offsets)
        apply_delta(
            self._layout, index, np.frombuffer(parent_parts[0], "<f4"), delta, np.frombuffer(parts[0], "<f4")
        )
        # All models of a task have one header.
        parts[1][:] = parent_parts[1]
        self._cipher.verify_slice(self._table.hashes, index, parts)

    async def _wait_for_deltas(self, transfers: Transfers, routes: ModelRoutes, receiver: str) -> None:
        """Return once the nearest source has a delta, or else once the model is attested.

        All committees get the seeds at about the same time. Reads that began before that would all be late.
        """

        async def probe_nearest_source() -> None:
            peers = {routes.list_sources(index, receiver)[0].peer: index for index in range(slice_count)}
            peer = min(peers, key=lambda peer: pool.get_round_trip(peer) or math.inf)
            request = ReadModelDelta(self._round_id, peers[peer], is_probe=True)
            with suppress(FedvaultError):
                await pool.call(peer, request, None, timeout=compute_transfer_timeout(0))
                return
            await asyncio.Future()

        pool, slice_count = transfers.pool, self._shape.slice_count
        await wait_for_first(probe_nearest_source(), self._has_table.wait())

    async def run(
        self,
        transfers: Transfers,
        routes: ModelRoutes,
        receiver: str,
        fetch_table: Callable[[], Awaitable[tuple[BlobCipher, VerifiedTable]]],
        *,
        is_computed: bool,
    ) -> memoryview:
        """Return the payload whose slice hashes the table of `fetch_table` has; raise FedvaultError.

        The deltas arrive while the aggregators exchange and sign that table.
        """

        async def receive_table() -> None:
            self._cipher, self._table = await fetch_table()
            self._has_table.set()

        async def receive_deltas() -> None:
            if not is_computed:
                await self._wait_for_deltas(transfers, routes, receiver)
            body_bytes = [count_encrypted_delta_bytes(self._shape, index) for index in range(slice_count)]
            create_request = partial(ReadModelDelta, self._round_id)
            reads = SliceReads(create_request, body_bytes, self._accept_delta, self._has_table)
            await fetch_slices(transfers, routes, receiver, reads, self._buffers)

        slice_count = self._shape.slice_count
        await gather_all([receive_table(), receive_deltas()])
        return self._payload
