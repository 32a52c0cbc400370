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
from fedvault.formats.sizes import round_up

# The lane count is part of the definition of the norm, like SEGMENT_ELEMENTS.
LANE_COUNT = 32
DELTA_LIMIT = 128.0

# For |value| <= 2**51, the bits of value + _ROUNDING_OFFSET are _ROUNDING_OFFSET_BITS + rint(value). That
# replaces numpy's float-to-integer cast, which is not vectorized, without changing any result.
_ROUNDING_OFFSET = np.array(1.5 * 2.0**52)
_ROUNDING_OFFSET_BITS = int(_ROUNDING_OFFSET.view(np.uint64))
_ROUNDING_LIMIT = 2.0**50
_SORT_BLOCK_ELEMENTS = 2048
# One numpy call covers this many elements. With fewer, threads mostly wait for the interpreter lock.
_BLOCK_ELEMENTS = 8 * SEGMENT_ELEMENTS

Elements: TypeAlias = NDArray[Any]
Reason: TypeAlias = Literal["non_finite", "out_of_range"]


class Measurement(Struct, frozen=True):
    """One update's delta over one range. `square_sums` has one value for each segment that passed."""

    square_sums: tuple[float, ...]
    non_finite: bool
    out_of_range: bool

    @property
    def bound(self) -> float:
        """An upper bound of the magnitude of each element in the segments that passed."""
        return math.sqrt(max(self.square_sums, default=0.0))


def _allocate_block() -> NDArray[np.float64]:
    """Return a float64 block aligned to 64 bytes, so that no vector load spans two cache lines."""
    buffer = np.empty(_BLOCK_ELEMENTS + 8, np.float64)
    start = -buffer.ctypes.data % 64 // 8
    return buffer[start : start + _BLOCK_ELEMENTS]


class _Scratch:
    """The reused operands of one block."""

    def __init__(self) -> None:
        self.parent, self.delta, self.squares = (_allocate_block() for _ in range(3))

    def load_parent(self, parent: Elements) -> NDArray[np.float64]:
        self.parent[: len(parent)] = parent
        return self.parent[: len(parent)]

    def compute_delta(self, update: Elements) -> NDArray[np.float64]:
        """Return `update` minus the loaded parent."""
        delta = self.delta[: len(update)]
        delta[:] = update
        np.subtract(delta, self.parent[: len(update)], delta)
        return delta

    def sum_squares(self, delta: NDArray[np.float64]) -> list[float]:
        """Return the sum for each segment. No float32 input overflows, so it is finite if they all are."""
        squares = self.squares[: round_up(len(delta), SEGMENT_ELEMENTS)]
        np.multiply(delta, delta, squares[: len(delta)])
        squares[len(delta) :] = 0.0
        rows = squares.reshape(-1, SEGMENT_ELEMENTS)
        while (width := rows.shape[1] // 2) >= LANE_COUNT:
            rows = np.add(rows[:, :width], rows[:, width:], rows[:, :width])
        return list(map(math.fsum, rows.tolist()))


_thread_state = threading.local()


def _get_scratch() -> _Scratch:
    if not hasattr(_thread_state, "scratch"):
        _thread_state.scratch = _Scratch()
    scratch: _Scratch = _thread_state.scratch
    return scratch


def _split_range(parent: Elements, others: Iterable[Elements], step: int) -> Iterator[slice]:
    for other in others:
        if other.shape != parent.shape:
            raise ValueError(f"array has shape {other.shape}, expected the parent's {parent.shape}")
    return (slice(start, start + step) for start in range(0, len(parent), step))


def _find_magnitude(delta: NDArray[np.float64]) -> float:
    return float(max(delta.max(), -delta.min()))


def _measure_block(delta: NDArray[np.float64]) -> Measurement:
    """Measure `delta`, and set each of its segments that is invalid to zero."""
    square_sums, non_finite, out_of_range = [], False, False
    for index, square_sum in enumerate(_get_scratch().sum_squares(delta)):
        segment = delta[index * SEGMENT_ELEMENTS : (index + 1) * SEGMENT_ELEMENTS]
        if not math.isfinite(square_sum):
            non_finite, segment[:] = True, 0.0
        # The segment's norm bounds every element, so the elements rarely need inspection.
        elif square_sum >= DELTA_LIMIT**2 and _find_magnitude(segment) >= DELTA_LIMIT:
            out_of_range, segment[:] = True, 0.0
        else:
            square_sums.append(square_sum)
    return Measurement(tuple(square_sums), non_finite, out_of_range)


def _add_block(target: NDArray[np.int64], terms: Iterable[tuple[NDArray[np.float64], float, float]]) -> None:
    """Add rint(delta * multiplier) for each (delta, multiplier, bound of its elements). Overwrites delta."""
    # Unsigned addition wraps, so the rounding offsets cancel exactly.
    total, offset_count = target.view(np.uint64), 0
    for delta, multiplier, bound in terms:
        np.multiply(delta, multiplier, delta)
        if bound * abs(multiplier) <= _ROUNDING_LIMIT or _find_magnitude(delta) <= _ROUNDING_LIMIT:
            np.add(total, np.add(delta, _ROUNDING_OFFSET, delta).view(np.uint64), total)
            offset_count += 1
        else:
            np.add(total, np.rint(delta, delta).astype(np.int64).view(np.uint64), total)
    if offset_count:
        np.subtract(total, np.uint64(offset_count * _ROUNDING_OFFSET_BITS % 2**64), total)


def _concatenate_measurements(parts: Sequence[Measurement]) -> Measurement:
    return Measurement(
        tuple(value for part in parts for value in part.square_sums),
        any(part.non_finite for part in parts),
        any(part.out_of_range for part in parts),
    )


def add_measured_updates(
    sums: NDArray[np.int64], parent: Elements, updates: Sequence[tuple[Elements, float, float]]
) -> None:
    """Like `accumulate_updates`, for each (valid update, multiplier, `bound` of its measurement)."""
    scratch = _get_scratch()
    with np.errstate(all="ignore"):
        for block in _split_range(parent, [sums, *(item[0] for item in updates)], _BLOCK_ELEMENTS):
            scratch.load_parent(parent[block])
            terms = (
                (scratch.compute_delta(update[block]), factor, bound) for update, factor, bound in updates
            )
            _add_block(sums[block], terms)


def accumulate_updates(
    sums: NDArray[np.int64], parent: Elements, updates: Sequence[tuple[Elements, float]]
) -> list[Measurement]:
    """Add rint(delta * multiplier) of each (update, multiplier) to `sums`, and measure each update.

    A segment with a non-finite or out-of-range delta is skipped, but the update's other segments are added:
    the caller subtracts an update that it excludes. Rounding to even is symmetric, so accumulating with
    `-multiplier` is the exact inverse, for any update.
    """
    scratch, parts = _get_scratch(), list[Measurement]()

    def iterate_terms(block: slice) -> Iterator[tuple[NDArray[np.float64], float, float]]:
        for update, multiplier in updates:
            delta = scratch.compute_delta(update[block])
            parts.append(_measure_block(delta))
            yield delta, multiplier, parts[-1].bound

    with np.errstate(all="ignore"):
        for block in _split_range(parent, [sums, *(update for update, _ in updates)], _BLOCK_ELEMENTS):
            scratch.load_parent(parent[block])
            _add_block(sums[block], iterate_terms(block))
    return [_concatenate_measurements(parts[index :: len(updates)]) for index in range(len(updates))]


def measure_update(parent: Elements, update: Elements) -> Measurement:
    """Return the measurement that `accumulate_updates` would, without accumulating."""
    scratch, parts = _get_scratch(), []
    with np.errstate(all="ignore"):
        for block in _split_range(parent, [update], _BLOCK_ELEMENTS):
            scratch.load_parent(parent[block])
            parts.append(_measure_block(scratch.compute_delta(update[block])))
    return _concatenate_measurements(parts)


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
        for block in _split_range(parent, [sums, output], _BLOCK_ELEMENTS):
            base = scratch.load_parent(parent[block])
            mean = np.divide(sums[block], divisor, scratch.delta[: len(base)], dtype=np.float64)
            output[block] = np.add(mean, base, mean)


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
