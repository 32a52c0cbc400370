"""The arithmetic of one round, a slice at a time. Each worker process has a Workspace for its slices."""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fedvault.adapters.payload import Array, PayloadLayout, allocate_buffer
from fedvault.aggregation import kernels
from fedvault.aggregation.floors import VarianceFloors
from fedvault.errors import RefusedError
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.formats.blobs import Blob, get_parts
from fedvault.formats.masking import DeltaBits
from fedvault.formats.spec import AdapterSpec, build_masked_header
from fedvault.formats.statements import ExclusionReason
from fedvault.masking.layout import SliceLayout
from fedvault.masking.projection import project_each_slice
from fedvault.masking.seeds import Mask
from fedvault.masking.streams import Words, add_masks
from fedvault.masking.sums import UnmaskedSlice, unmask_slice
from fedvault.services.aggregator.model_spool import SpooledBytes
from fedvault.services.aggregator.slice_store import SliceStore
from fedvault.services.aggregator.slice_sums import Term, add_masked_terms
from fedvault.services.aggregator.slice_sums import UpdateKey as UpdateKey
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import decode_stripes, encode_stripe
from fedvault.shards.errors import InvalidBlobError, describe_blob
from fedvault.shards.fingerprints import hash_slice
from fedvault.shards.hashes import VerifiedShard, VerifiedTable, verify_shard

# The updates that one pass over a slice's sums adds. Those from the disk are in memory together.
MAX_UPDATES_PER_PASS = 16


@dataclass(frozen=True, slots=True)
class ModelSlice:
    """A computed slice. `chunks` has all its chunks in shard order, and `row` its row of the hash table.

    In a masked round, `delta` is the slice's encrypted change of the parent, and `square_sum` is that of
    its unmasked sum.
    """

    chunks: SpooledBytes
    row: bytes
    delta: SpooledBytes | None = None
    square_sum: int = 0


class Formula(NamedTuple):
    """How a model follows from its inputs. Model 0 has none."""

    multipliers: Mapping[UpdateKey, float]
    divisor: float
    is_trimmed: bool


class MaskedFormula(NamedTuple):
    """How a masked round's model follows from its inputs, each of which has the multiplier 1.

    `masks`, `mean_step` and `delta_bits` are the arguments of `unmask_slice`. For one slice, `expanded_masks`
    may have the sum of further masks.
    """

    multipliers: Mapping[UpdateKey, float]
    masks: Sequence[Mask]
    mean_step: float
    delta_bits: DeltaBits
    expanded_masks: Words | None = None


class _DecodedStripe(NamedTuple):
    """What encrypts a valid stripe again. Its elements are those of `update`, or else of the parent."""

    cipher: BlobCipher
    sealed_hash: bytes
    update: UpdateKey | None
    header_part: memoryview


def _decode_slice(index: int, cipher: BlobCipher, shards: Sequence[VerifiedShard]) -> list[memoryview]:
    """Return the slice's elements and its part of the header; raise InvalidBlobError."""
    parts = [allocate_buffer(len(part)) for part in cipher.geometry.locate_plaintext(index)]
    decode_stripes(cipher, shards, lambda _: parts)
    return parts


class Workspace:
    """The slices of a round's updates, and their running sums. A slice's parent must be set first."""

    def __init__(self, spec: AdapterSpec, store: SliceStore, is_masked: bool = False) -> None:
        self._store, self._is_masked = store, is_masked
        self._slice_layout = SliceLayout(spec.element_count)
        layout = PayloadLayout(spec)
        self._input_header = build_masked_header(layout.element_count) if is_masked else layout.header
        self._input_dtype = np.dtype("<u4") if is_masked else layout.dtype
        self._model_header = PayloadLayout(spec, "float32").header
        self._sum_dtype = np.dtype(np.uint32 if is_masked else np.int64)
        # By index: the multiplier of each update that the slice's sums include.
        self._multipliers: dict[int, dict[UpdateKey, float]] = {}
        self._floors = VarianceFloors.from_spec(spec)
        self._bounds: dict[tuple[UpdateKey, int], float] = {}
        self._ciphers: dict[bytes, BlobCipher] = {}
        # By shard root and index. An invalid stripe has the shard indexes of its chunks in the store.
        self._stripes: dict[tuple[bytes, int], _DecodedStripe | bytes] = {}

    def close(self) -> None:
        self._store.close()

    def set_parent(self, index: int, data: memoryview) -> None:
        self._store.put(("parent", index), data.cast("B"))

    def _get_parent(self, index: int) -> Array:
        return np.frombuffer(self._store.get(("parent", index)), "<f4")

    def _retain_stripe(
        self,
        index: int,
        cipher: BlobCipher,
        table: VerifiedTable,
        update: UpdateKey | None,
        header_part: memoryview,
    ) -> None:
        """Each call has its own copy of the cipher and of the table, so a stripe references neither."""
        root, sealed_hash = table.blob.shard_root, cipher.geometry.get_sealed_hash(table.hashes, index)
        cipher = self._ciphers.setdefault(root, cipher)
        self._stripes[root, index] = _DecodedStripe(cipher, sealed_hash, update, header_part)

    def _reject_stripe(
        self, index: int, shards: Sequence[VerifiedShard], reason: ExclusionReason
    ) -> InputMeasurement:
        """Keep the chunks, from which another aggregator reaches the same verdict."""
        blob = shards[0].table.blob
        key, shards = (blob.shard_root, index), shards[: blob.header.code.data_shards]
        self._store.put(key, memoryview(b"".join(shard.data for shard in shards)))
        self._stripes.setdefault(key, bytes(shard.index for shard in shards))
        return InputMeasurement(reason)

    def read_chunks(self, index: int, blob: Blob) -> tuple[bytes, bytes]:
        """Return the shard indexes and the chunks of a stripe that was read; raise RefusedError."""
        if (stripe := self._stripes.get((blob.shard_root, index))) is None:
            raise RefusedError(
                f"this aggregator lacks stripe {index} of {describe_blob(blob.header)}", "not_found"
            )
        if isinstance(stripe, bytes):
            return stripe, bytes(self._store.get((blob.shard_root, index)))
        elements = self._get_elements(stripe.update, index) if stripe.update else self._get_parent(index)
        geometry, parts = stripe.cipher.geometry, [elements.view(np.uint8).data, stripe.header_part]
        chunks = allocate_buffer(geometry.data_shards * geometry.chunk_bytes)
        stripe.cipher.encrypt_stripe(index, stripe.sealed_hash, parts, geometry.split_chunks(chunks))
        return bytes(range(geometry.data_shards)), bytes(chunks)

    def decode_parent(self, index: int, cipher: BlobCipher, shards: Sequence[VerifiedShard]) -> None:
        data, header_part = _decode_slice(index, cipher, shards)
        self.set_parent(index, data)
        self._retain_stripe(index, cipher, shards[0].table, None, header_part)

    def restore_parent(self, index: int, cipher: BlobCipher, table: VerifiedTable, data: memoryview) -> None:
        """Like `decode_parent`, from the slice's unverified data chunks; raise ShardHashError."""
        chunks, stripes = enumerate(cipher.geometry.split_chunks(data)), range(index, index + 1)
        self.decode_parent(
            index, cipher, [verify_shard(table, part, stripes, chunk) for part, chunk in chunks]
        )

    def add_update(
        self, index: int, update: UpdateKey, cipher: BlobCipher, shards: Sequence[VerifiedShard]
    ) -> InputMeasurement:
        """Decode, keep and measure a slice of an update with the round's shape.

        The measurement of a valid masked slice is empty, because it is projected only on demand. Senders
        clip masked updates, so it is added to the sums at once, while it is in memory. `unmask_sum` subtracts
        it again if it is no input.
        """
        key = update, index
        try:
            data, header_part = _decode_slice(index, cipher, shards)
        except InvalidBlobError:
            return self._reject_stripe(index, shards, "corrupt_payload")
        (expected_part,) = get_parts(self._input_header, cipher.geometry.locate_plaintext(index)[1:])
        if header_part != expected_part:
            return self._reject_stripe(index, shards, "spec_mismatch")
        self._store.put(key, data)
        self._retain_stripe(index, cipher, shards[0].table, update, expected_part)
        if self._is_masked:
            self._update_slice_sums(index, {update: 1.0})
            return InputMeasurement(None)
        result = kernels.measure_update(self._get_parent(index), np.frombuffer(data, self._input_dtype))
        self._bounds[key] = result.bound
        return InputMeasurement(kernels.merge_measurements([result])[1], result.square_sums)

    def _get_elements(self, update: UpdateKey, index: int) -> Array:
        return np.frombuffer(self._store.get((update, index)), self._input_dtype)

    def project_update(self, indexes: Sequence[int], update: UpdateKey, challenge: bytes) -> dict[int, bytes]:
        """Return the projection of each of those valid slices of a masked update."""
        slices = [
            (self._slice_layout.locate_elements(index).start, self._get_elements(update, index))
            for index in indexes
        ]
        return dict(zip(indexes, project_each_slice(challenge, slices), strict=True))

    def _get_sums(self, index: int) -> Array:
        if index in self._multipliers:
            return np.frombuffer(self._store.get(("sums", index)), self._sum_dtype)
        elements = self._slice_layout.locate_elements(index)
        return np.zeros(elements.stop - elements.start, self._sum_dtype)

    def _update_slice_sums(self, index: int, changes: Mapping[UpdateKey, float]) -> Array:
        sums, multipliers = self._get_sums(index), self._multipliers.get(index, {})
        keys = [key for key, value in changes.items() if value != multipliers.get(key, 0.0)]
        for start in range(0, len(keys), MAX_UPDATES_PER_PASS):
            batch = {key: changes[key] for key in keys[start : start + MAX_UPDATES_PER_PASS]}
            terms = [(key, -multipliers.get(key, 0.0)) for key in batch] + list(batch.items())
            updates = [
                Term(self._get_elements(key, index), value, self._bounds.get((key, index), math.inf))
                for key, value in terms
                if value
            ]
            if self._is_masked:
                add_masked_terms(sums, updates)
            else:
                kernels.add_measured_updates(sums, self._get_parent(index), updates)
            for key in filter(batch.get, batch):
                self._store.mark_idle((key, index))
            self._store.write_back(("sums", index), sums.view(np.uint8).data)
            self._multipliers[index] = multipliers
            multipliers.update(batch)
        return sums

    def update_sums(self, indexes: Iterable[int], changes: Mapping[UpdateKey, float]) -> None:
        """Give each update of `changes` that multiplier in the slices' sums. 0.0 removes it."""
        for index in indexes:
            self._update_slice_sums(index, changes)

    def _complete_sum(self, index: int, multipliers: Mapping[UpdateKey, float]) -> Array:
        """Return the slice's sums, with exactly the updates of `multipliers`."""
        removals = dict.fromkeys(self._multipliers.get(index, ()), 0.0)
        return self._update_slice_sums(index, {**removals, **multipliers})

    def expand_masks(self, index: int, masks: Sequence[Mask]) -> Words:
        """Return the sum of `masks` in any slice, also one of another worker."""
        elements = self._slice_layout.locate_elements(index)
        words = np.zeros(elements.stop - elements.start, np.uint32)
        add_masks(words, index, masks)
        return words

    def unmask_sum(self, index: int, formula: MaskedFormula) -> UnmaskedSlice:
        total = self._complete_sum(index, formula.multipliers)
        if formula.expanded_masks is not None:
            total = total + formula.expanded_masks
        return unmask_slice(
            index, self._get_parent(index), total, formula.masks, formula.mean_step, formula.delta_bits
        )

    def compute_elements(self, index: int, formula: Formula) -> Array:
        parent = self._get_parent(index)
        if not formula.multipliers:
            return parent
        output = np.empty_like(parent)
        if formula.is_trimmed:
            updates = [self._get_elements(key, index) for key in formula.multipliers]
            kernels.compute_trimmed_mean(parent, updates, output)
        else:
            kernels.finalize_mean(
                self._complete_sum(index, formula.multipliers), parent, formula.divisor, output
            )
        return output

    def compute_slice(self, index: int, cipher: BlobCipher, formula: Formula | MaskedFormula) -> ModelSlice:
        if isinstance(formula, MaskedFormula):
            unmasked = self.unmask_sum(index, formula)
            elements, square_sum = unmasked.elements, unmasked.square_sum
            delta = memoryview(cipher.encrypt_delta(index, unmasked.delta))
        else:
            elements, delta, square_sum = self.compute_elements(index, formula), None, 0
        # Model 0 has no inputs, and is its own parent.
        if formula.multipliers and self._floors.ranges:
            start = self._slice_layout.locate_elements(index).start
            self._floors.raise_values(start, self._get_parent(index), elements)
        geometry, data = cipher.geometry, elements.view(np.uint8).data
        chunks = allocate_buffer(geometry.shard_count * geometry.chunk_bytes)
        parts = [data, *get_parts(self._model_header, geometry.locate_plaintext(index)[1:])]
        row = encode_stripe(cipher, index, parts, hash_slice(parts), geometry.split_chunks(chunks))
        return ModelSlice(chunks, row, delta, square_sum)
