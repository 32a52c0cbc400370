"""The slices of the model that a round starts from, and of model 0."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from functools import partial

from fedvault.adapters.payload import allocate_buffer
from fedvault.errors import FedvaultError
from fedvault.formats.blobs import MODEL_MEMBER, get_parts
from fedvault.formats.encoding import Buffer
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.statements import StoredModel
from fedvault.remote.keyring import try_content_keys
from fedvault.remote.shard_reader import BlobSource, get_endpoints
from fedvault.runtime.tasks import gather_all
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.forwarding import ForwardingReader
from fedvault.services.aggregator.workers import WorkerObject
from fedvault.services.aggregator.workspace import ModelSlice, Workspace
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.errors import ShardHashError
from fedvault.shards.hashes import VerifiedShard, VerifiedTable, select_stripe, verify_shard


class ParentLoader:
    """An aggregator's reader of a round's parent model.

    Gives `workspace` slices of the model of `round_number`, or of model 0 if that is None.

    `known` has the slices that this machine has computed in the previous round, which need no download.
    """

    def __init__(
        self,
        context: AggregatorContext,
        round_number: int | None,
        known: Mapping[int, ModelSlice],
        workspace: WorkerObject[Workspace],
    ) -> None:
        self._context, self._round_number, self._known = context, round_number, known
        self._workspace, self._loaded = workspace, set[int]()
        self._model: tuple[StoredModel, BlobSource] | None = None
        self._locks: defaultdict[range | None, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._is_retry = False

    async def _locate_model(self, round_number: int) -> tuple[StoredModel, BlobSource]:
        if self._model is None:
            ledger = self._context.ledger
            located = await ledger.find_record(round_number, MODEL_MEMBER)
            record = located.proof.record
            assert isinstance(record, ModelRecord) and record.attested.manifest.model
            model = record.attested.manifest.model
            self._model = model, BlobSource(model.blob, get_endpoints(ledger.head.config, located.holders))
        return self._model

    async def _set_whole_model(self, payload: Buffer) -> None:
        shape = self._context.definition.model_shape
        for index in range(shape.slice_count):
            data = get_parts(payload, shape.locate_slice(index))[0]
            await self._workspace.call_method(Workspace.set_parent, index, data)
        self._loaded.update(range(shape.slice_count))

    async def _load_whole_model(self) -> None:
        """Only model 0 and a version 1 model are verified whole."""
        context, shape = self._context, self._context.definition.model_shape
        if self._round_number is None:
            await self._set_whole_model(await context.initial_models.load_model(context.ledger.head.config))
            return
        model, source = await self._locate_model(self._round_number)
        if isinstance(model.blob.header.size, int):
            reader = await ForwardingReader.open(context, source, self._is_retry)
            payload = allocate_buffer(shape.length)
            content_keys = await context.keyring.wait_for_content_keys(context.ledger, model)
            await try_content_keys(
                content_keys, partial(reader.read_payload, source, model.fingerprint, payload)
            )
            await self._set_whole_model(payload)

    async def _load_slices(self, slices: range) -> None:
        assert self._model
        context, (model, source) = self._context, self._model
        cipher = await context.keyring.wait_for_model_cipher(
            context.ledger, model.blob.header, model.key_generation
        )
        reader = await ForwardingReader.open(context, source, self._is_retry)
        table = await reader.read_table(source)
        cipher.verify_fingerprint(table.hashes, model.fingerprint)
        with suppress(KeyError, ShardHashError):
            await gather_all(self._add_known_slice(cipher, table, index) for index in slices)
        if not self._loaded.issuperset(slices):
            await reader.read_windows(source, slices, partial(self._add_window, cipher))

    async def _add_known_slice(self, cipher: BlobCipher, table: VerifiedTable, index: int) -> None:
        """Raise KeyError or ShardHashError unless the previous round has produced this slice here."""
        chunks = cipher.geometry.split_chunks(self._known[index].chunks)[: cipher.geometry.data_shards]
        stripes = range(index, index + 1)
        await self._add_window(
            cipher, [verify_shard(table, position, stripes, chunk) for position, chunk in enumerate(chunks)]
        )

    async def _add_window(self, cipher: BlobCipher, shards: list[VerifiedShard]) -> None:
        for index in shards[0].stripes:
            chunks = [select_stripe(shard, index) for shard in shards]
            await self._workspace.call_method(Workspace.decode_parent, index, cipher, chunks)
            self._loaded.add(index)

    async def load_slices(self, slices: range) -> None:
        """Return once the workspace has `slices`; raise FedvaultError after one failed attempt."""
        try:
            async with self._locks[None]:
                if not self._loaded:
                    await self._load_whole_model()
            async with self._locks[slices]:
                if not self._loaded.issuperset(slices):
                    await self._load_slices(slices)
        except FedvaultError:
            self._is_retry = True
            raise
