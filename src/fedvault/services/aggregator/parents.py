"""The slices of the model that a round starts from, and of model 0."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping
from functools import partial

import numpy as np

from fedvault.adapters.payload import Array, allocate_buffer
from fedvault.errors import FedvaultError, InvalidInputError
from fedvault.formats.blobs import MODEL_MEMBER, PayloadShape, get_parts
from fedvault.formats.encoding import Buffer
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.statements import StoredModel
from fedvault.home.directory import INITIAL_MODEL_FILE_NAME, Home
from fedvault.remote.keyring import try_content_keys
from fedvault.remote.shard_reader import BlobSource, get_endpoints
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.forwarding import ForwardingReader
from fedvault.services.aggregator.workspace import decode_slices
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.fingerprints import compute_fingerprint
from fedvault.shards.hashes import VerifiedShard


def _split_model(shape: PayloadShape, payload: Buffer) -> dict[int, Array]:
    parts = (get_parts(payload, shape.locate_slice(index))[0] for index in range(shape.slice_count))
    return {index: np.frombuffer(part, "<f4") for index, part in enumerate(parts)}


def _read_initial_model(home: Home) -> dict[int, Array]:
    path, genesis = home.directory / INITIAL_MODEL_FILE_NAME, home.genesis
    try:
        payload = path.read_bytes()
    except OSError as error:
        raise InvalidInputError(f"cannot publish model 0: {error}") from error
    if (
        len(payload) != genesis.model_shape.length
        or compute_fingerprint(payload, genesis.initial_model_size) != genesis.model_fingerprint
    ):
        raise InvalidInputError(
            f"cannot publish model 0: {path} does not have the fingerprint that the genesis names"
        )
    return _split_model(genesis.model_shape, payload)


class ParentLoader:
    """Fills `parents` with slices of the model of `round_number`, or of the home's model 0 if that is None.

    `known` has slices from the previous round by their hash, which need no download.
    """

    def __init__(
        self,
        context: AggregatorContext,
        round_number: int | None,
        known: Mapping[bytes, Array],
        parents: dict[int, Array],
    ) -> None:
        self._context, self._round_number, self._known, self._parents = context, round_number, known, parents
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

    async def _load_whole_model(self) -> None:
        """Only model 0 and a version 1 model are verified whole."""
        context, shape = self._context, self._context.home.genesis.model_shape
        if self._round_number is None:
            self._parents |= await asyncio.to_thread(_read_initial_model, context.home)
            return
        model, source = await self._locate_model(self._round_number)
        if isinstance(model.blob.header.size, int):
            reader, payload = (
                await ForwardingReader.open(context, source, self._is_retry),
                allocate_buffer(shape.length),
            )
            content_keys = await context.keyring.wait_for_content_keys(context.ledger, model)
            await try_content_keys(
                content_keys, partial(reader.read_payload, source, model.fingerprint, payload)
            )
            self._parents |= _split_model(shape, payload)

    async def _load_slices(self, slices: range) -> None:
        assert self._model
        context, (model, source) = self._context, self._model
        cipher = await context.keyring.wait_for_model_cipher(
            context.ledger, model.blob.header, model.key_generation
        )
        reader = await ForwardingReader.open(context, source, self._is_retry)
        table = await reader.read_table(source)
        cipher.verify_fingerprint(table.hashes, model.fingerprint)
        hashes = {index: cipher.open_hash(table.hashes, index) for index in slices}
        if all(item in self._known for item in hashes.values()):
            self._parents |= {index: self._known[item] for index, item in hashes.items()}
        else:
            await reader.read_windows(source, slices, partial(self._add_window, cipher))

    async def _add_window(self, cipher: BlobCipher, shards: list[VerifiedShard]) -> None:
        for index, (data, _) in (
            await self._context.run_in_thread(partial(decode_slices, cipher, shards))
        ).items():
            self._parents[index] = np.frombuffer(data, "<f4")

    async def load_slices(self, slices: range) -> None:
        """Return once `parents` has `slices`; raise FedvaultError after one failed attempt."""
        try:
            async with self._locks[None]:
                if not self._parents:
                    await self._load_whole_model()
            async with self._locks[slices]:
                if not all(index in self._parents for index in slices):
                    await self._load_slices(slices)
        except FedvaultError:
            self._is_retry = True
            raise
