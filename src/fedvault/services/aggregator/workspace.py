"""The arithmetic of one round, a slice at a time. Every method may run on any thread."""

import threading
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np

from fedvault.adapters.payload import Array, PayloadLayout, allocate_buffer
from fedvault.aggregation import kernels
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.formats.blobs import BlobHeader, get_parts
from fedvault.formats.genesis import Genesis
from fedvault.formats.statements import Statement
from fedvault.services.aggregator.slice_store import SliceStore
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import decode_stripes, encode_stripe
from fedvault.shards.fingerprints import hash_slice
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedShard

# Below the page size, because numpy keeps the interpreter lock for fewer than 500 elements.
TOUCH_STRIDE_BYTES = 512


@dataclass(frozen=True, slots=True)
class ModelSlice:
    """A computed slice. `chunks` has all its chunks in shard order, and `row` its row of the hash table."""

    elements: Array
    slice_hash: bytes
    chunks: memoryview
    row: bytes


@dataclass(slots=True)
class _RunningSum:
    """The integer sums of a slice, which include each update of `multipliers`."""

    lock: threading.Lock = field(default_factory=threading.Lock)
    values: Array | None = None
    multipliers: Mapping[Statement, float] = field(default_factory=dict)


def _allocate_mapped_buffer(length: int) -> memoryview:
    """AES-GCM holds the interpreter lock, so a page fault in its output would stop the other threads."""
    buffer = allocate_buffer(length)
    np.frombuffer(buffer, np.uint8)[::TOUCH_STRIDE_BYTES] = 0
    return buffer


def decode_slices(cipher: BlobCipher, shards: Sequence[VerifiedShard]) -> dict[int, list[memoryview]]:
    """Return the elements and the header's part of each slice of `shards`; raise InvalidBlobError."""
    slices = {
        index: [_allocate_mapped_buffer(len(part)) for part in cipher.geometry.locate_plaintext(index)]
        for index in shards[0].stripes
    }
    decode_stripes(cipher, shards, slices.__getitem__)
    return slices


class Workspace:
    """The slices of a round's updates and their running sums. The caller fills `parents` before their use."""

    def __init__(self, genesis: Genesis, model_header: BlobHeader, store: SliceStore) -> None:
        self._genesis, self._store = genesis, store
        self._update_layout = PayloadLayout(genesis.spec)
        self._model_header = PayloadLayout(genesis.spec, "float32").header
        self._sums = [_RunningSum() for _ in range(genesis.model_shape.slice_count)]
        geometry = Geometry(model_header)
        self._stripe_bytes = geometry.shard_count * geometry.chunk_bytes
        # By slice: the memory of its next result, mapped before every trainer waits for it.
        self._outputs: dict[int, memoryview] = {}
        self._bounds: dict[tuple[Statement, int], float] = {}
        self.parents: dict[int, Array] = {}

    def close(self) -> None:
        self._store.close()
        self._sums.clear()
        self._bounds.clear()
        self._outputs.clear()
        self.parents.clear()

    def _get_elements(self, statement: Statement, index: int) -> Array:
        return np.frombuffer(self._store.get((statement, index)), self._update_layout.dtype)

    def add_window(
        self, statement: Statement, cipher: BlobCipher, shards: Sequence[VerifiedShard]
    ) -> list[InputMeasurement]:
        """Decode, keep and measure the slices of `shards`; raise InvalidBlobError."""
        measurements = []
        for index, (data, header_part) in decode_slices(cipher, shards).items():
            offsets = self._genesis.update_shape.locate_slice(index)[1:]
            if [header_part] != get_parts(self._update_layout.header, offsets):
                measurements.append(InputMeasurement("spec_mismatch"))
                continue
            self._store.put((statement, index), data)
            result = kernels.measure_update(
                self.parents[index], np.frombuffer(data, self._update_layout.dtype)
            )
            self._bounds[statement, index] = result.bound
            measurements.append(InputMeasurement(kernels.merge_measurements([result])[1], result.square_sums))
        return measurements

    def _update_sum(self, index: int, multipliers: Mapping[Statement, float]) -> Array:
        state, parent = self._sums[index], self.parents[index]
        if state.values is None:
            state.values = np.zeros(len(parent), np.int64)
        terms = [(item, -value) for item, value in state.multipliers.items() - multipliers.items()]
        terms += multipliers.items() - state.multipliers.items()
        updates = [
            (self._get_elements(statement, index), value, self._bounds[statement, index])
            for statement, value in terms
        ]
        kernels.add_measured_updates(state.values, parent, updates)
        state.multipliers = multipliers
        return state.values

    def _take_output(self, index: int) -> memoryview:
        size = self._stripe_bytes + self.parents[index].nbytes
        return self._outputs.pop(index, None) or _allocate_mapped_buffer(size)

    def set_sum(self, multipliers: Mapping[Statement, float], index: int) -> None:
        with self._sums[index].lock:
            self._update_sum(index, multipliers)
            self._outputs[index] = self._take_output(index)

    def write_mean(
        self, multipliers: Mapping[Statement, float], divisor: float, index: int, output: Array
    ) -> None:
        with self._sums[index].lock:
            kernels.finalize_mean(self._update_sum(index, multipliers), self.parents[index], divisor, output)

    def write_trimmed_mean(self, statements: Sequence[Statement], index: int, output: Array) -> None:
        updates = [self._get_elements(statement, index) for statement in statements]
        kernels.compute_trimmed_mean(self.parents[index], updates, output)

    def write_parent(self, index: int, output: Array) -> None:
        output[:] = self.parents[index]

    def compute_slice(
        self, cipher: BlobCipher, write_elements: Callable[[int, Array], None], index: int
    ) -> ModelSlice:
        geometry, output = cipher.geometry, self._take_output(index)
        chunks, data = output[: self._stripe_bytes], output[self._stripe_bytes :]
        write_elements(index, elements := np.frombuffer(data, "<f4"))
        parts = [data, *get_parts(self._model_header, geometry.locate_plaintext(index)[1:])]
        slice_hash = hash_slice(parts)
        row = encode_stripe(cipher, index, parts, slice_hash, geometry.split_chunks(chunks))
        return ModelSlice(elements, slice_hash, chunks, row)
