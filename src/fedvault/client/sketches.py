"""A small linear sketch of an update, from which its distance to another follows."""

import math
from typing import TYPE_CHECKING

import numpy as np
from blake3 import blake3

if TYPE_CHECKING:
    from fedvault.masking.sender import ElementReader

# Each of the sums adds all rows of the elements, with its own pseudorandom sign for each row.
SUM_COUNT, ROW_ELEMENTS = 16, 31
BLOCK_ROWS = 4096


def compute_sketch(elements: "ElementReader", *, uses_blas: bool = False) -> bytes:
    """BLAS is three times as fast, but OpenBLAS exits the process if it cannot allocate its buffer."""
    sums, step = np.zeros((SUM_COUNT, ROW_ELEMENTS), "<f8"), BLOCK_ROWS * ROW_ELEMENTS
    # einsum is several times faster if its sums run along the last axis of both operands.
    columns = np.empty((ROW_ELEMENTS, BLOCK_ROWS))
    for start in range(0, len(elements), step):
        if len(values := elements[start : start + step]) < step:
            values = np.concatenate([values, np.zeros(step - len(values), values.dtype)])
        stream = blake3(start.to_bytes(8)).digest(SUM_COUNT * BLOCK_ROWS // 8)
        signs = 2.0 * np.unpackbits(np.frombuffer(stream, np.uint8)).reshape(SUM_COUNT, BLOCK_ROWS) - 1
        with np.errstate(all="ignore"):
            if uses_blas:
                sums += signs @ values.reshape(BLOCK_ROWS, ROW_ELEMENTS).astype(np.float64)
            else:
                columns[:] = values.reshape(BLOCK_ROWS, ROW_ELEMENTS).T
                sums += np.einsum("ij,kj->ik", signs, columns)
    return sums.tobytes()


def compute_distance(first: "ElementReader", second: "ElementReader") -> float:
    total, step = 0.0, BLOCK_ROWS * ROW_ELEMENTS
    with np.errstate(all="ignore"):
        for start in range(0, len(first), step):
            difference = np.subtract(first[start : start + step], second[start : start + step], dtype="f8")
            total += float(np.einsum("i,i", difference, difference))
    return math.sqrt(total)


def estimate_sine(first: bytes, second: bytes, origin: bytes) -> float:
    """Return about the sine of the angle between two changes from `origin`; NaN if one is 0 or not finite."""
    with np.errstate(all="ignore"):
        left, right = (np.frombuffer(item, "<f8") - np.frombuffer(origin, "<f8") for item in (first, second))
        cosine = (left * right).sum() / np.sqrt(np.square(left).sum() * np.square(right).sum())
        return float(np.sqrt(np.maximum(1 - cosine**2, 0)))


def estimate_distance(first: bytes, second: bytes) -> float:
    """Return about the Euclidean distance of the elements that have these sketches."""
    with np.errstate(all="ignore"):
        difference = np.frombuffer(first, "<f8") - np.frombuffer(second, "<f8")
        return float(np.linalg.norm(difference)) / math.sqrt(SUM_COUNT)
