"""Downloads of a new model from its aggregators and relays. Otherwise its holders send it."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from functools import partial
from importlib import import_module
from typing import Self

from fedvault.client.queries.progress import wait_with_progress
from fedvault.client.session import Session
from fedvault.errors import FedvaultError
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader
from fedvault.formats.config import Config
from fedvault.formats.statements import Manifest, StoredModel
from fedvault.ledger.heads import Head
from fedvault.remote.new_models import download_model, fetch_model_table
from fedvault.remote.payload_drafts import PayloadDraft
from fedvault.remote.transfers import MIN_HOLDER_BYTES_PER_SECOND
from fedvault.runtime.tasks import cancel_tasks, run_without_stage, set_stage, start_tasks, wait_uninterrupted
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.errors import describe_blob
from fedvault.shards.hashes import VerifiedTable
from fedvault.transfers.model_routes import ModelRoutes

# Once a model is certified, its holders replace an early download that has stalled for this long.
EARLY_STALL_SECONDS = 10.0


class EarlyDownload:
    """The download of a round's model: as a delta if the round is masked and the home has its parent."""

    def __init__(self, session: Session, round_number: int, draft: PayloadDraft) -> None:
        self._session, self._round_number, self._draft = session, round_number, draft
        self._task: asyncio.Task[memoryview | None]
        # The attested model, once its hash table has arrived.
        self._model: StoredModel | None = None
        self._is_delta = False
        # Whether an error has ended the download. A stall or a cancellation is none.
        self.has_failed = False

    @property
    def has_started(self) -> bool:
        return self._is_delta or self._model is not None

    async def _fetch_table(self, head: Head) -> tuple[BlobCipher, VerifiedTable]:
        session, round_id = self._session, self._session.ledger.get_round_id(self._round_number)
        model, table = await fetch_model_table(session.downloads, session.genesis, head, round_id)
        self._model, header = model, model.blob.header
        set_stage(f"reading {describe_blob(header)}")
        cipher = await session.keyring.wait_for_model_cipher(session.ledger, header, model.key_generation)
        cipher.verify_fingerprint(table.hashes, model.fingerprint)
        return cipher, table

    async def _fetch_cipher(self, round_config: Config) -> BlobCipher:
        session, round_id = self._session, self._session.ledger.get_round_id(self._round_number)
        header = BlobHeader(round_id, MODEL_MEMBER, session.definition.model_shape, round_config.storage.code)
        generation = round_config.get_group_key("models").generation
        return await session.keyring.wait_for_model_cipher(session.ledger, header, generation)

    async def _download_model(self, head: Head, parent: memoryview | None) -> memoryview:
        session, state, name = self._session, head.state, self._session.home.name
        routes = ModelRoutes(session.genesis, head.config, state.absent_aggregators, state.overdue_count)
        if parent is None:
            cipher, table = await self._fetch_table(head)
            return await download_model(
                session.downloads, routes, name, cipher, table, session.buffers, self._draft
            )
        from fedvault.remote.model_deltas import DeltaDownload

        self._is_delta, round_id = True, session.ledger.get_round_id(self._round_number)
        # If the round has ended and the next one has another width, the reads fail, and the holders send it.
        delta_bits = head.round_config.rounds.delta_bits
        download = DeltaDownload(
            session.definition, round_id, delta_bits, parent, session.buffers, self._draft
        )
        is_computed = state.round.number > self._round_number
        fetches = partial(self._fetch_table, head), partial(self._fetch_cipher, head.round_config)
        return await download.run(session.downloads, routes, name, *fetches, is_computed=is_computed)

    async def _load_parent(self) -> memoryview | None:
        """Return the parent of a masked round if the home has it. This runs while the round is open."""
        session, state = self._session, self._session.ledger.head.state
        if state.round.number < self._round_number:
            state = (await session.ledger.wait_for_head(min_round=self._round_number)).state
        if state.round.number != self._round_number:
            return None
        # Every model needs numpy, which takes 0.1 s to import.
        import_module("fedvault.adapters.payload")
        if not (state.masked_round and state.round.parent):
            return None
        if parent := await session.model_cache.load_model(state.round.parent.fingerprint):
            import_module("fedvault.remote.model_deltas")
            await wait_uninterrupted(asyncio.ensure_future(asyncio.to_thread(self._draft.allocate_buffers)))
        return parent

    async def _download_decided_model(self) -> memoryview | None:
        session, ledger, number = self._session, self._session.ledger, self._round_number
        is_pending = ledger.head.state.round.number <= number
        async with (
            start_tasks(*([session.connect_model_sources()] if is_pending else [])),
            start_tasks(run_without_stage(self._load_parent())) as (parent_read,),
        ):
            wait = ledger.wait_for_head(decided_round=number)
            head = await wait_with_progress(ledger, f"round {number} to end", wait)
            if head.state.round.number != number:
                return None
            session.outcomes.record_closed_round(head.state.round)
            parent = await parent_read
        # The round's revocations would otherwise cost two round trips after the certificate.
        async with start_tasks(session.ancestries.refresh(head)):
            set_stage(f"waiting for the aggregators to attest the model of round {number}")
            payload = await self._download_model(head, parent)
            assert self._model
            set_stage(f"waiting for the ledger to certify {describe_blob(self._model.blob.header)}")
            return payload

    @asynccontextmanager
    async def _start(self, download: Callable[[], Awaitable[memoryview | None]]) -> AsyncIterator[Self]:
        async def try_download() -> memoryview | None:
            with suppress(FedvaultError):
                return await download()
            self.has_failed = True
            return None

        async with start_tasks(try_download()) as (self._task,):
            yield self

    def start_at_decision(self) -> AbstractAsyncContextManager[Self]:
        """Download during the block, from the round's decision on, while the holders store the model."""
        return self._start(self._download_decided_model)

    def start_delta(self, head: Head, parent: memoryview) -> AbstractAsyncContextManager[Self]:
        """Download during the block. At `head`, the round has ended."""
        return self._start(partial(self._download_model, head, parent))

    async def cancel(self) -> None:
        await cancel_tasks([self._task])

    async def finish(self, certified: StoredModel) -> memoryview | None:
        """Return the payload of `certified`, or None if the download fails, stalls or has another model."""
        pool = self._session.pool
        while self._model in (None, certified):
            if self._task.done():
                return self._task.result()
            min_bytes = pool.count_received_bytes() + MIN_HOLDER_BYTES_PER_SECOND * EARLY_STALL_SECONDS
            await asyncio.wait([self._task], timeout=EARLY_STALL_SECONDS)
            if not self._task.done() and pool.count_received_bytes() < min_bytes:
                break
        await self.cancel()
        return None


async def download_certified_delta(
    session: Session, manifest: Manifest, head_read: Awaitable[object], draft: PayloadDraft
) -> memoryview | None:
    """Return the model of `manifest` if its aggregators still have the delta, and the home has its parent.

    After `head_read`, the session's head has the model's certificate.
    """
    if not (
        manifest.norms
        and manifest.model
        and manifest.parent
        and session.model_cache.has_model(manifest.parent)
    ):
        return None
    await head_read
    head = session.ledger.head
    # The aggregators keep a model until the next round ends.
    if head.state.round.number != manifest.round_number + 1 or not head.config.active_aggregators:
        return None
    if (parent := await session.model_cache.load_model(manifest.parent)) is None:
        return None
    async with EarlyDownload(session, manifest.round_number, draft).start_delta(head, parent) as download:
        return await download.finish(manifest.model)
