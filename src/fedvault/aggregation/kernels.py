"""The bit-exact array arithmetic that docs/arithmetic.md specifies.

Every function takes flat slices of equal length: updates in the spec's dtype, a finite float32 parent and
int64 sums. A slice starts at a multiple of SEGMENT_ELEMENTS and ends at one or at the end of the payload.
The results then do not depend on how the payload is split. Only elementwise IEEE 754 operations and integer
sums are used; a floating-point reduction or BLAS call would round in an order that depends on the CPU.
"""

import math
import threading
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, Literal, TypeAlias

import numpy as np
from numpy.typing import NDArray

from fedvault.aggregation.rules import compute_trim_count
from fedvault.formats.blobs import SEGMENT_ELEMENTS as SEGMENT_ELEMENTS
from fedvault.formats.encoding import Struct

# Part of the definition of the norm, like SEGMENT_ELEMENTS.
LANE_COUNT = 32
DELTA_LIMIT = 128.0

# For |value| <= 2**51, the bits of value + _ROUNDING_OFFSET are _ROUNDING_OFFSET_BITS + rint(value). That
# replaces numpy's float-to-integer cast, which is not vectorized, without changing any result.
_ROUNDING_OFFSET = np.array(1.5 * 2.0**52)
_ROUNDING_OFFSET_BITS = int(_ROUNDING_OFFSET.view(np.uint64))
_ROUNDING_LIMIT = 2.0**50
_SORT_BLOCK_ELEMENTS = 2048

Elements: TypeAlias = NDArray[Any]
Reason: TypeAlias = Literal["non_finite", "out_of_range"]


class Measurement(Struct, frozen=True):
    """One update's delta over one range. `square_sums` has one value for each segment that passed."""

    square_sums: tuple[float, ...]
    non_finite: bool
    out_of_range: bool


def _allocate_segment() -> NDArray[np.float64]:
    """Return a float64 segment aligned to 64 bytes, so that no vector load spans two cache lines."""
    buffer = np.empty(SEGMENT_ELEMENTS + 8, np.float64)
    start = -buffer.ctypes.data % 64 // 8
    return buffer[start : start + SEGMENT_ELEMENTS]


class _Scratch:
    """Reused operands of one segment, with every view created once."""

    def __init__(self) -> None:
        self.parent = _allocate_segment()
        self.delta = _allocate_segment()
        self.delta_bits = self.delta.view(np.uint64)
        self.squares = _allocate_segment()
        self.lanes = self.squares[:LANE_COUNT]
        self.folds = []
        width = SEGMENT_ELEMENTS // 2
        while width >= LANE_COUNT:
            self.folds.append((self.squares[:width], self.squares[width : 2 * width]))
            width //= 2

    def compute_delta(self, update: Elements) -> float:
        """Set `delta` to the segment `update` minus `parent`, and return its sum of squares.

        No finite float32 input overflows, so the result is finite exactly if every element is.
        """
        _load_segment(self.delta, update)
        np.subtract(self.delta, self.parent, self.delta)
        np.multiply(self.delta, self.delta, self.squares)
        add = np.add
        for lower, upper in self.folds:
            add(lower, upper, lower)
        return math.fsum(self.lanes.tolist())


_thread_state = threading.local()


def _get_scratch() -> _Scratch:
    if not hasattr(_thread_state, "scratch"):
        _thread_state.scratch = _Scratch()
    scratch: _Scratch = _thread_state.scratch
    return scratch


def _load_segment(target: NDArray[np.float64], source: Elements) -> None:
    """Convert `source` to float64 in `target`, padding a short last segment with zeros."""
    if len(source) == SEGMENT_ELEMENTS:
        target[...] = source
    else:
        target[: len(source)] = source
        target[len(source) :] = 0.0


def _split_range(parent: Elements, others: Iterable[Elements], step: int) -> Iterator[slice]:
    for other in others:
        if other.shape != parent.shape:
            raise ValueError(f"array has shape {other.shape}, expected the parent's {parent.shape}")
    return (slice(start, start + step) for start in range(0, len(parent), step))


def _process_updates(
    sums: NDArray[np.int64] | None, parent: Elements, updates: Sequence[tuple[Elements, float]]
) -> list[Measurement]:
    """Measure every update, and add it to `sums` if given. Parent and sums leave the cache only once."""
    scratch = _get_scratch()
    delta = scratch.delta
    square_sums: list[list[float]] = [[] for _ in updates]
    non_finite = [False] * len(updates)
    out_of_range = [False] * len(updates)
    arrays = [update for update, _ in updates] + ([] if sums is None else [sums])
    # Unsigned addition wraps, so the rounding offsets cancel exactly.
    unsigned_sums = None if sums is None else sums.view(np.uint64)
    with np.errstate(all="ignore"):
        for segment in _split_range(parent, arrays, SEGMENT_ELEMENTS):
            _load_segment(scratch.parent, parent[segment])
            target = None if unsigned_sums is None else unsigned_sums[segment]
            offset_count = 0
            for index, (update, multiplier) in enumerate(updates):
                square_sum = scratch.compute_delta(update[segment])
                if not math.isfinite(square_sum):
                    non_finite[index] = True
                    continue
                # The segment's norm bounds every element, so the elements rarely need inspection.
                bound = math.sqrt(square_sum)
                if bound >= DELTA_LIMIT or bound * abs(multiplier) > _ROUNDING_LIMIT:
                    bound = float(np.abs(delta, scratch.squares).max())
                if bound >= DELTA_LIMIT:
                    out_of_range[index] = True
                    continue
                square_sums[index].append(square_sum)
                if target is None:
                    continue
                np.multiply(delta, multiplier, delta)
                if bound * abs(multiplier) <= _ROUNDING_LIMIT:
                    np.add(delta, _ROUNDING_OFFSET, delta)
                    terms = scratch.delta_bits
                    offset_count += 1
                else:
                    terms = np.rint(delta, delta).astype(np.int64).view(np.uint64)
                np.add(target, terms[: len(target)], target)
            if target is not None and offset_count:
                np.subtract(target, np.uint64(offset_count * _ROUNDING_OFFSET_BITS % 2**64), target)
    return [
        Measurement(tuple(square_sums[index]), non_finite[index], out_of_range[index])
        for index in range(len(updates))
    ]


def accumulate_updates(
    sums: NDArray[np.int64], parent: Elements, updates: Sequence[tuple[Elements, float]]
) -> list[Measurement]:
    """Add rint(delta * multiplier) of each (update, multiplier) to `sums`, and measure each update.

    A segment with a non-finite or out-of-range delta is skipped, but the update's other segments are added:
    the caller subtracts an update that it excludes. Rounding to even is symmetric, so accumulating with
    `-multiplier` is the exact inverse, for any update.
    """
    return _process_updates(sums, parent, updates)


def measure_update(parent: Elements, update: Elements) -> Measurement:
    """Return the measurement that `accumulate_updates` would, without accumulating."""
    return _process_updates(None, parent, [(update, 0.0)])[0]


def merge_measurements(parts: Iterable[Measurement]) -> tuple[float, Reason | None]:
    """Return an update's norm and exclusion reason from the measurements of all its ranges, in any order.

    "non_finite" takes precedence over "out_of_range". The norm of an excluded update is 0.0.
    """
    parts = list(parts)
    if any(part.non_finite for part in parts):
        return 0.0, "non_finite"
    if any(part.out_of_range for part in parts):
        return 0.0, "out_of_range"
    return math.sqrt(math.fsum(value for part in parts for value in part.square_sums)), None


def finalize_mean(sums: NDArray[np.int64], parent: Elements, divisor: float, output: Elements) -> None:
    """Write float32(parent + sums / divisor) to `output`. `sums` is unchanged."""
    scratch = _get_scratch()
    with np.errstate(under="ignore"):
        for segment in _split_range(parent, [sums, output], SEGMENT_ELEMENTS):
            _load_segment(scratch.parent, parent[segment])
            _load_segment(scratch.delta, sums[segment])
            np.divide(scratch.delta, divisor, scratch.delta)
            np.add(scratch.delta, scratch.parent, scratch.delta)
            target = output[segment]
            target[...] = scratch.delta[: len(target)]


def compute_trimmed_mean(parent: Elements, updates: Sequence[Elements], output: Elements) -> None:
    """Write the per-element trimmed mean of `updates`, none of them excluded, to `output`.

    Weights are ignored: every input counts once. Of n values, the n // 3 lowest and the n // 3 highest are
    dropped, and the rest are added in ascending order in float64. `parent` only fixes the length.
    """
    if not updates:
        raise ValueError("updates is empty")
    trim_count = compute_trim_count(len(updates))
    retained_indexes = range(trim_count, len(updates) - trim_count)
    rows = np.empty((_SORT_BLOCK_ELEMENTS, len(updates)), np.float32)
    with np.errstate(under="ignore"):
        for block in _split_range(parent, [*updates, output], _SORT_BLOCK_ELEMENTS):
            target = output[block]
            values = rows[: len(target)]
            for index, update in enumerate(updates):
                values[:, index] = update[block]
            values.sort(axis=1)
            # Starting from +0.0 makes the sum independent of how the sort orders -0.0 and +0.0.
            total = np.zeros(len(target), np.float64)
            for index in retained_indexes:
                total += values[:, index].astype(np.float64)
            target[...] = total / len(retained_indexes)
