"""The slices of the model that a round starts from, and of model 0."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from functools import partial

from fedvault.adapters.payload import PayloadBytes, allocate_buffer
from fedvault.coordination.view import RoundView
from fedvault.errors import FedvaultError, IntegrityError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER, Blob
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.statements import StoredModel
from fedvault.remote.keyring import try_content_keys
from fedvault.remote.payload_drafts import PayloadDraft
from fedvault.remote.shard_reader import BlobSource, ShardReader, get_endpoints
from fedvault.services.aggregator.blob_reads import BlobRead, find_peers, update_holders
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.readers import Peers
from fedvault.services.aggregator.round_workers import RoundWorkers
from fedvault.services.aggregator.workspace import ModelSlice, Workspace
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.errors import ShardHashError
from fedvault.shards.hashes import VerifiedTable, verify_table


class ParentLoader:
    """An aggregator's reader of a round's parent model.

    Gives `workers` slices of the model of `round_number`, or of model 0 if that is None.

    `known` has the slices that this machine has computed in the previous round, which need no download.
    Nor does `known_table`, that round's hash table, if the certified model has it.
    """

    def __init__(
        self,
        context: AggregatorContext,
        round_number: int | None,
        known: Mapping[int, ModelSlice],
        workers: RoundWorkers,
        known_table: bytes,
    ) -> None:
        self._context, self._round_number, self._known = context, round_number, known
        self._workers, self._loaded, self._known_table = workers, set[int](), known_table
        self._model: tuple[StoredModel, BlobSource] | None = None
        self._locks: defaultdict[range | None, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._payload: PayloadBytes | None = None
        self._is_retry = False

    def find_table(self, blob: Blob) -> VerifiedTable | None:
        return self._model[1].table if self._model and self._model[1].blob == blob else None

    async def _locate_model(self, round_number: int) -> tuple[StoredModel, BlobSource]:
        if self._model is None:
            ledger = self._context.ledger
            located = await ledger.find_record(round_number, MODEL_MEMBER)
            record = located.proof.record
            assert isinstance(record, ModelRecord) and record.attested.manifest.model
            model = record.attested.manifest.model
            source = BlobSource(model.blob, get_endpoints(ledger.head.config, located.holders))
            with suppress(ShardHashError):
                source.table = verify_table(ledger.genesis.consortium_id, model.blob, self._known_table)
            self._model = model, source
        return self._model

    async def _read_whole_model(self) -> PayloadBytes | None:
        """Only model 0 and a version 1 model are verified whole."""
        context = self._context
        if self._round_number is None:
            return await context.initial_models.load_model(context.ledger.head.config)
        model, source = await self._locate_model(self._round_number)
        if not isinstance(model.blob.header.size, int):
            return None
        if self._is_retry:
            await update_holders(context, source)
        reader = ShardReader(context.downloads, context.home.genesis.consortium_id)
        payload = allocate_buffer(context.definition.model_shape.length)
        content_keys = await context.keyring.wait_for_content_keys(context.ledger, model)
        await try_content_keys(
            content_keys,
            partial(reader.read_payload, source, model.fingerprint, PayloadDraft.from_buffer(payload)),
        )
        return payload

    async def _restore_slice(self, index: int, cipher: BlobCipher, table: VerifiedTable) -> None:
        """Use the slice that the previous round has produced here, if it is the certified one."""
        with suppress(ShardHashError):
            data = self._known[index].chunks[: cipher.geometry.data_shards * cipher.geometry.chunk_bytes]
            await self._workers.call_method(Workspace.restore_parent, index, cipher, table, data)
            self._loaded.add(index)

    async def _read_slices(self, slices: range, peers: Peers | None) -> None:
        assert self._model
        context, (model, source) = self._context, self._model
        if self._is_retry and not peers:
            await update_holders(context, source)
        cipher = await context.keyring.wait_for_model_cipher(
            context.ledger, model.blob.header, model.key_generation
        )
        read = BlobRead(context, self._workers, source, peers, self._is_retry)
        if indexes := [index for index in slices if index in self._known and index not in self._loaded]:
            table = await read.load_table(cipher, model.fingerprint)
            # One at a time, because each call holds its slice in memory.
            for index in indexes:
                await self._restore_slice(index, cipher, table)
        if indexes := [index for index in slices if index not in self._loaded]:
            try:
                await read.read_slices(indexes, cipher, model.fingerprint, None, {})
            finally:
                self._loaded.update(read.completed_indexes)

    async def _load_slices(self, slices: range, view: RoundView) -> None:
        self._workers.add_slices(slices, view)
        if (payload := self._payload) is not None:
            for index in slices:
                offsets = self._context.definition.model_shape.locate_slice(index)[0]
                data = memoryview(payload[offsets.start : offsets.stop])
                await self._workers.call_method(Workspace.set_parent, index, data)
                self._loaded.add(index)
            return
        try:
            await self._read_slices(slices, None)
        except (IntegrityError, UnavailableError):
            with suppress(IntegrityError, UnavailableError):
                # Only the first committee, that of slice 0, has kept the model's hash table.
                return await self._read_slices(slices, find_peers(view, slices, 0))
            raise

    async def load_slices(self, slices: range, view: RoundView) -> None:
        """Return once the workers have `slices`; raise FedvaultError after one failed attempt."""
        if self._loaded.issuperset(slices):
            return
        try:
            async with self._locks[None]:
                if self._payload is None:
                    self._payload = await self._read_whole_model()
            async with self._locks[slices]:
                if not self._loaded.issuperset(slices):
                    await self._load_slices(slices, view)
        except FedvaultError:
            self._is_retry, self._payload = True, None
            raise

    def close(self) -> None:
        """Release the previous model."""
        self._known, self._payload = {}, None
