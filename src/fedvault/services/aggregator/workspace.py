"""The arithmetic of one round, a slice at a time. Each worker process has a Workspace for its slices."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeAlias

import numpy as np

from fedvault.adapters.payload import Array, PayloadLayout, allocate_buffer
from fedvault.aggregation import kernels
from fedvault.errors import RefusedError
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.formats.blobs import Blob, get_parts
from fedvault.formats.spec import AdapterSpec
from fedvault.formats.statements import ExclusionReason
from fedvault.services.aggregator.slice_store import SliceStore
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import decode_stripes, encode_stripe
from fedvault.shards.errors import InvalidBlobError, describe_blob
from fedvault.shards.fingerprints import hash_slice
from fedvault.shards.hashes import VerifiedShard, VerifiedTable, verify_shard

# An update's member and fingerprint.
UpdateKey: TypeAlias = tuple[str, bytes]
# The updates that one pass over a slice's sums adds. Those from the disk are in memory together.
MAX_UPDATES_PER_PASS = 16


@dataclass(frozen=True, slots=True)
class ModelSlice:
    """A computed slice. `chunks` has all its chunks in shard order, and `row` its row of the hash table.

    In a masked round, `delta` is the slice's encoded change of the parent, in plaintext.
    """

    chunks: memoryview
    row: bytes
    delta: bytes | None = None


class Formula(NamedTuple):
    """How a model follows from its inputs. Model 0 has none."""

    multipliers: Mapping[UpdateKey, float]
    divisor: float
    is_trimmed: bool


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

    def __init__(self, spec: AdapterSpec, store: SliceStore) -> None:
        self._store = store
        self._update_layout = PayloadLayout(spec)
        self._model_header = PayloadLayout(spec, "float32").header
        self._parents: dict[int, Array] = {}
        # By slice: the integer sums, and the multiplier of each update that they include.
        self._sums: dict[int, tuple[Array, dict[UpdateKey, float]]] = {}
        self._bounds: dict[tuple[UpdateKey, int], float] = {}
        self._ciphers: dict[bytes, BlobCipher] = {}
        # By shard root and index. An invalid stripe has the shard indexes of its chunks in the store.
        self._stripes: dict[tuple[bytes, int], _DecodedStripe | bytes] = {}

    def close(self) -> None:
        self._store.close()

    def set_parent(self, index: int, data: memoryview) -> None:
        self._parents[index] = np.frombuffer(data, "<f4")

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
        elements = self._get_elements(stripe.update, index) if stripe.update else self._parents[index]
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
        """Decode, keep and measure an update's slice."""
        layout, key = self._update_layout, (update, index)
        try:
            data, header_part = _decode_slice(index, cipher, shards)
        except InvalidBlobError:
            return self._reject_stripe(index, shards, "corrupt_payload")
        (expected_part,) = get_parts(layout.header, layout.shape.locate_slice(index)[1:])
        if header_part != expected_part:
            return self._reject_stripe(index, shards, "spec_mismatch")
        self._store.put(key, data)
        self._retain_stripe(index, cipher, shards[0].table, update, expected_part)
        result = kernels.measure_update(self._parents[index], np.frombuffer(data, layout.dtype))
        self._bounds[key] = result.bound
        return InputMeasurement(kernels.merge_measurements([result])[1], result.square_sums)

    def _get_elements(self, update: UpdateKey, index: int) -> Array:
        return np.frombuffer(self._store.get((update, index)), self._update_layout.dtype)

    def update_sums(self, indexes: Iterable[int], changes: Mapping[UpdateKey, float]) -> None:
        """Give each update of `changes` that multiplier in the slices' sums. 0.0 removes it."""
        for index in indexes:
            parent = self._parents[index]
            if index not in self._sums:
                self._sums[index] = np.zeros(len(parent), np.int64), {}
            sums, multipliers = self._sums[index]
            keys = [key for key, value in changes.items() if value != multipliers.get(key, 0.0)]
            for start in range(0, len(keys), MAX_UPDATES_PER_PASS):
                batch = {key: changes[key] for key in keys[start : start + MAX_UPDATES_PER_PASS]}
                terms = [(key, -multipliers.get(key, 0.0)) for key in batch] + list(batch.items())
                updates = [
                    (self._get_elements(key, index), value, self._bounds[key, index])
                    for key, value in terms
                    if value
                ]
                kernels.add_measured_updates(sums, parent, updates)
                multipliers.update(batch)
                for key in filter(batch.get, batch):
                    self._store.mark_idle((key, index))

    def compute_elements(self, index: int, formula: Formula) -> Array:
        parent = self._parents[index]
        if not formula.multipliers:
            return parent
        output = np.empty_like(parent)
        if formula.is_trimmed:
            updates = [self._get_elements(key, index) for key in formula.multipliers]
            kernels.compute_trimmed_mean(parent, updates, output)
        else:
            summed = self._sums[index][1] if index in self._sums else {}
            self.update_sums([index], {**dict.fromkeys(summed, 0.0), **formula.multipliers})
            kernels.finalize_mean(self._sums[index][0], parent, formula.divisor, output)
        return output

    def compute_slice(self, index: int, cipher: BlobCipher, formula: Formula) -> ModelSlice:
        geometry, data = cipher.geometry, self.compute_elements(index, formula).view(np.uint8).data
        chunks = allocate_buffer(geometry.shard_count * geometry.chunk_bytes)
        parts = [data, *get_parts(self._model_header, geometry.locate_plaintext(index)[1:])]
        row = encode_stripe(cipher, index, parts, hash_slice(parts), geometry.split_chunks(chunks))
        return ModelSlice(chunks, row)
