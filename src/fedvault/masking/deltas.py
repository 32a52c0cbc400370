"""A masked round's model as a change of its parent, one slice at a time, in float32 arithmetic.

An encoded delta is a float32 step for each DELTA_ROW_ELEMENTS values, then an int16 code for each value.
"""

import numpy as np
from numpy.typing import NDArray

from fedvault.formats.encoding import Buffer
from fedvault.formats.masking import DELTA_ROW_ELEMENTS
from fedvault.formats.sizes import divide_rounding_up, round_up
from fedvault.masking.scratch import get_scratch

MAX_CODE = 32767


def _convert_to_rows(values: NDArray[np.int16] | NDArray[np.int32]) -> NDArray[np.float32]:
    rows = get_scratch("rows", round_up(len(values), DELTA_ROW_ELEMENTS), np.float32)
    rows[: len(values)], rows[len(values) :] = values, 0
    return rows.reshape(-1, DELTA_ROW_ELEMENTS)


def encode_delta(total: NDArray[np.int32], mean_step: float) -> bytes:
    """Return the delta of a slice whose unmasked sum is `total`. Codes round toward zero."""
    rows = _convert_to_rows(total)
    divisors = np.maximum(np.abs(rows).max(axis=1, initial=0) / np.float32(MAX_CODE), np.float32(1))
    codes = np.divide(rows, divisors[:, None], rows).reshape(-1)[: len(total)].astype("<i2")
    with np.errstate(all="ignore"):
        steps: NDArray[np.float32] = divisors * np.float32(mean_step)
    return b"".join((steps.data, codes.data))


def apply_delta(parent: NDArray[np.float32], delta: Buffer, output: NDArray[np.float32]) -> None:
    """Write parent + code * step to `output`. `delta` has `count_delta_bytes` arbitrary bytes."""
    steps = np.frombuffer(delta, "<f4", divide_rounding_up(len(parent), DELTA_ROW_ELEMENTS))
    rows = _convert_to_rows(np.frombuffer(delta, "<i2", len(parent), steps.nbytes))
    with np.errstate(all="ignore"):
        np.add(parent, np.multiply(rows, steps[:, None], rows).reshape(-1)[: len(parent)], output)
