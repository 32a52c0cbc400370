"""A masked round's model as a change of its parent, one slice at a time, in float32 arithmetic.

An encoded delta is a float32 step for each DELTA_ROW_ELEMENTS values, then a signed code for each value.
"""

import numpy as np
from numpy.typing import NDArray

from fedvault.formats.encoding import Buffer
from fedvault.formats.masking import DELTA_ROW_ELEMENTS, DeltaBits
from fedvault.formats.sizes import divide_rounding_up, round_up
from fedvault.masking.scratch import get_scratch

_CODE_TYPES = {8: "i1", 16: "<i2"}


def _convert_to_rows(values: NDArray[np.signedinteger]) -> NDArray[np.float32]:
    rows = get_scratch("rows", round_up(len(values), DELTA_ROW_ELEMENTS), np.float32)
    rows[: len(values)], rows[len(values) :] = values, 0
    return rows.reshape(-1, DELTA_ROW_ELEMENTS)


def _round_to_nearest(
    rows: NDArray[np.float32], steps: NDArray[np.float32], parent: NDArray[np.float32]
) -> None:
    """Round `rows` in place, except where the model's exact value is less than one step from zero.

    Those round toward the parent afterwards, so rounding makes no variance negative (journal/2380).
    """
    values = np.multiply(rows, steps, get_scratch("values", rows.size, np.float32).reshape(rows.shape))
    values.reshape(-1)[: len(parent)] += parent
    np.copyto(rows, np.rint(rows), where=np.abs(values, values) >= steps)


def encode_delta(
    parent: NDArray[np.float32], total: NDArray[np.int32], mean_step: float, delta_bits: DeltaBits
) -> bytes:
    """Return the delta of a slice whose unmasked sum is `total`."""
    rows, max_code = _convert_to_rows(total), np.float32(2 ** (delta_bits - 1) - 1)
    divisors = np.maximum(np.abs(rows).max(axis=1, initial=0, keepdims=True) / max_code, np.float32(1))
    np.divide(rows, divisors, rows)
    with np.errstate(all="ignore"):
        steps: NDArray[np.float32] = divisors * np.float32(mean_step)
        if delta_bits == 8:
            # The conversion below rounds toward zero, which alone would shrink each change by about 1%.
            _round_to_nearest(rows, steps, parent)
    codes = rows.reshape(-1)[: len(total)].astype(_CODE_TYPES[delta_bits])
    return b"".join((steps.reshape(-1).data, codes.data))


def apply_delta(
    parent: NDArray[np.float32], delta: Buffer, output: NDArray[np.float32], delta_bits: DeltaBits
) -> None:
    """Write parent + code * step to `output`. `delta` has `count_delta_bytes` arbitrary bytes."""
    steps = np.frombuffer(delta, "<f4", divide_rounding_up(len(parent), DELTA_ROW_ELEMENTS))
    rows = _convert_to_rows(np.frombuffer(delta, _CODE_TYPES[delta_bits], len(parent), steps.nbytes))
    with np.errstate(all="ignore"):
        np.add(parent, np.multiply(rows, steps[:, None], rows).reshape(-1)[: len(parent)], output)
