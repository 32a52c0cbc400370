"""The arithmetic of one round, a slice at a time. Each worker process has a Workspace for its slices."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeAlias

import numpy as np

from fedvault.adapters.payload import Array, PayloadLayout, allocate_buffer
from fedvault.aggregation import kernels
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.formats.blobs import get_parts
from fedvault.formats.spec import AdapterSpec
from fedvault.services.aggregator.slice_store import SliceStore
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import decode_stripes, encode_stripe
from fedvault.shards.fingerprints import hash_slice
from fedvault.shards.hashes import VerifiedShard

# An update's member and fingerprint.
UpdateKey: TypeAlias = tuple[str, bytes]


@dataclass(frozen=True, slots=True)
class ModelSlice:
    """A computed slice. `chunks` has all its chunks in shard order, and `row` its row of the hash table."""

    chunks: memoryview
    row: bytes


class Formula(NamedTuple):
    """How a model follows from its inputs. Model 0 has none."""

    multipliers: Mapping[UpdateKey, float]
    divisor: float
    is_trimmed: bool


def _decode_slice(index: int, cipher: BlobCipher, shards: Sequence[VerifiedShard]) -> list[memoryview]:
    """Return the slice's elements and its part of the header; raise InvalidBlobError."""
    parts = [allocate_buffer(len(part)) for part in cipher.geometry.locate_plaintext(index)]
    decode_stripes(cipher, shards, lambda _: parts)
    return parts


class Workspace:
    """The slices of a round's updates, and their running sums. A slice's parent must be set first."""

    def __init__(self, spec: AdapterSpec, create_store: Callable[[], SliceStore]) -> None:
        self._store = create_store()
        self._update_layout = PayloadLayout(spec)
        self._model_header = PayloadLayout(spec, "float32").header
        self._parents: dict[int, Array] = {}
        # By slice: the integer sums, and the multiplier of each update that they include.
        self._sums: dict[int, tuple[Array, Mapping[UpdateKey, float]]] = {}
        self._bounds: dict[tuple[UpdateKey, int], float] = {}

    def close(self) -> None:
        self._store.close()

    def set_parent(self, index: int, data: memoryview) -> None:
        self._parents[index] = np.frombuffer(data, "<f4")

    def decode_parent(self, index: int, cipher: BlobCipher, shards: Sequence[VerifiedShard]) -> None:
        self.set_parent(index, _decode_slice(index, cipher, shards)[0])

    def add_update(
        self, index: int, update: UpdateKey, cipher: BlobCipher, shards: Sequence[VerifiedShard]
    ) -> InputMeasurement:
        """Decode, keep and measure an update's slice; raise InvalidBlobError."""
        layout, key = self._update_layout, (update, index)
        data, header_part = _decode_slice(index, cipher, shards)
        if [header_part] != get_parts(layout.header, layout.shape.locate_slice(index)[1:]):
            return InputMeasurement("spec_mismatch")
        self._store.put(key, data)
        result = kernels.measure_update(self._parents[index], np.frombuffer(data, layout.dtype))
        self._bounds[key] = result.bound
        return InputMeasurement(kernels.merge_measurements([result])[1], result.square_sums)

    def _get_elements(self, update: UpdateKey, index: int) -> Array:
        return np.frombuffer(self._store.get((update, index)), self._update_layout.dtype)

    def set_sum(self, index: int, multipliers: Mapping[UpdateKey, float]) -> None:
        """Add and subtract updates until the slice's sums have exactly `multipliers`."""
        parent = self._parents[index]
        sums, previous = self._sums.get(index) or (np.zeros(len(parent), np.int64), {})
        terms = [(key, -value) for key, value in previous.items() - multipliers.items()]
        terms += multipliers.items() - previous.items()
        updates = [(self._get_elements(key, index), value, self._bounds[key, index]) for key, value in terms]
        kernels.add_measured_updates(sums, parent, updates)
        self._sums[index] = sums, multipliers

    def compute_elements(self, index: int, formula: Formula) -> Array:
        parent = self._parents[index]
        if not formula.multipliers:
            return parent
        output = np.empty_like(parent)
        if formula.is_trimmed:
            updates = [self._get_elements(key, index) for key in formula.multipliers]
            kernels.compute_trimmed_mean(parent, updates, output)
        else:
            self.set_sum(index, formula.multipliers)
            kernels.finalize_mean(self._sums[index][0], parent, formula.divisor, output)
        return output

    def compute_slice(self, index: int, cipher: BlobCipher, formula: Formula) -> ModelSlice:
        geometry, data = cipher.geometry, self.compute_elements(index, formula).view(np.uint8).data
        chunks = allocate_buffer(geometry.shard_count * geometry.chunk_bytes)
        parts = [data, *get_parts(self._model_header, geometry.locate_plaintext(index)[1:])]
        row = encode_stripe(cipher, index, parts, hash_slice(parts), geometry.split_chunks(chunks))
        return ModelSlice(chunks, row)
