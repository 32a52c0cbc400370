"""A small linear sketch of an update, from which its distance to another follows."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from fedvault.adapters.payload import get_dtype

if TYPE_CHECKING:
    from fedvault.masking.sender import ElementReader

# Each of the sums adds all rows of the elements, with its own pseudorandom sign for each row.
SUM_COUNT, ROW_ELEMENTS = 16, 31
BLOCK_ROWS = 4096

# A change's reference is the magnitude that this many of its values reach, or this share if that is more.
REFERENCE_COUNT, REFERENCE_SHARE = 1024, 1 / 64
# A value whose binary exponent exceeds the reference's by more than this is an outlier.
OUTLIER_BITS = 3
MIN_INLIER_SHARE, MAX_INLIER_SHARE = 0.01, 0.25


@dataclass(frozen=True, slots=True)
class RoundingErrors:
    """What the conversion to `dtype` adds to each of the float32 `elements`."""

    elements: "ElementReader"
    dtype: str

    def __len__(self) -> int:
        return len(self.elements)

    def __getitem__(self, indexes: slice, /) -> NDArray[np.float32]:
        values = self.elements[indexes]
        with np.errstate(all="ignore"):
            return np.asarray(values.astype(get_dtype(self.dtype)).astype(np.float32) - values, np.float32)


@dataclass(frozen=True, slots=True)
class RoundedElements:
    """`update`, with its change from `parent` rounded to multiples of `1 / multiplier`."""

    update: "ElementReader"
    parent: "ElementReader"
    multiplier: float

    def __len__(self) -> int:
        return len(self.update)

    def __getitem__(self, indexes: slice, /) -> NDArray[np.float64]:
        parent = self.parent[indexes]
        with np.errstate(all="ignore"):
            words = np.rint(np.subtract(self.update[indexes], parent, dtype="f8") * self.multiplier)
            return np.asarray(parent + words / self.multiplier, np.float64)


def compute_sketch(elements: "ElementReader", *, uses_blas: bool = False, key: bytes = b"") -> bytes:
    """BLAS is three times as fast, but OpenBLAS exits the process if it cannot allocate its buffer.

    Whoever knows `key` can find distant elements with an equal sketch.
    """
    sums, step = np.zeros((SUM_COUNT, ROW_ELEMENTS), "<f8"), BLOCK_ROWS * ROW_ELEMENTS
    # einsum is several times faster if its sums run along the last axis of both operands.
    columns = np.empty((ROW_ELEMENTS, BLOCK_ROWS))
    for start in range(0, len(elements), step):
        if len(values := elements[start : start + step]) < step:
            values = np.concatenate([values, np.zeros(step - len(values), values.dtype)])
        stream = blake3(key + start.to_bytes(8)).digest(SUM_COUNT * BLOCK_ROWS // 8)
        signs = 2.0 * np.unpackbits(np.frombuffer(stream, np.uint8)).reshape(SUM_COUNT, BLOCK_ROWS) - 1
        with np.errstate(all="ignore"):
            if uses_blas:
                sums += signs @ values.reshape(BLOCK_ROWS, ROW_ELEMENTS).astype(np.float64)
            else:
                columns[:] = values.reshape(BLOCK_ROWS, ROW_ELEMENTS).T
                sums += np.einsum("ij,kj->ik", signs, columns)
    return sums.tobytes()


def _iterate_differences(first: "ElementReader", second: "ElementReader") -> Iterator[NDArray[np.float64]]:
    step = BLOCK_ROWS * ROW_ELEMENTS
    for start in range(0, len(first), step):
        yield np.subtract(first[start : start + step], second[start : start + step], dtype="f8")


def compute_radius_factor(update: "ElementReader", parent: "ElementReader") -> float:
    """Return the share of the change's norm that is not in its outliers, if those dominate it, else 1.

    A buffer with statistics of the data repeats its large change in every training (journal/2423).
    """
    counts, squares = np.zeros((2, 2**11))
    with np.errstate(all="ignore"):
        for values in _iterate_differences(update, parent):
            # The biased exponent of a float64, which is 0 for an unchanged value.
            exponents = np.abs(values).view(np.int64) >> 52
            counts += np.bincount(exponents, minlength=len(counts))
            squares += np.bincount(exponents, np.square(values), len(counts))
        changed_count = counts[1:].sum()
        rank = max(min(REFERENCE_COUNT, changed_count / 2), REFERENCE_SHARE * changed_count)
        reference = np.flatnonzero(counts[::-1].cumsum()[::-1] >= rank)[-1]
        share = math.sqrt(squares[: reference + OUTLIER_BITS + 1].sum() / squares.sum())
    return max(share, MIN_INLIER_SHARE) if share < MAX_INLIER_SHARE else 1.0


def subtract_sketches(first: bytes, second: bytes) -> bytes:
    with np.errstate(all="ignore"):
        return bytes(np.frombuffer(first, "<f8") - np.frombuffer(second, "<f8"))


def compare_changes(change: bytes, earlier: bytes, ignored: Sequence[bytes]) -> tuple[float, float]:
    """Return about the changes' distance, relative to the norm of `earlier`, and the sine of their angle.

    The arguments are sketches. The directions `ignored` do not count. NaN results from a change of 0.
    """
    vectors = [np.frombuffer(item, "<f8") for item in (*ignored, change, earlier)]
    with np.errstate(all="ignore"):
        while len(vectors) > 2:
            if 0 < (square := np.square(direction := vectors.pop(0)).sum()) < math.inf:
                vectors = [item - direction * ((item * direction).sum() / square) for item in vectors]
        left, right = vectors
        cosine = (left * right).sum() / np.sqrt(np.square(left).sum() * np.square(right).sum())
        distance = np.sqrt(np.square(left - right).sum() / np.square(right).sum())
        return float(distance), float(np.sqrt(np.maximum(1 - cosine**2, 0)))


def estimate_distance(first: bytes, second: bytes = bytes(8 * SUM_COUNT * ROW_ELEMENTS)) -> float:
    """Return about the Euclidean distance of the elements that have these sketches, by default from 0."""
    with np.errstate(all="ignore"):
        difference = np.frombuffer(first, "<f8") - np.frombuffer(second, "<f8")
        return float(np.linalg.norm(difference)) / math.sqrt(SUM_COUNT)
