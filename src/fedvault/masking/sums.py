"""From the sum of a slice's masked words to that slice of the model."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedvault.formats.masking import DeltaBits
from fedvault.masking.deltas import apply_delta, encode_delta
from fedvault.masking.scratch import get_scratch
from fedvault.masking.seeds import Mask
from fedvault.masking.streams import Words, add_masks


@dataclass(frozen=True, slots=True)
class UnmaskedSlice:
    """A slice of the model, its encoded delta, and the exact sum of the squares of its unmasked sum."""

    elements: NDArray[np.float32]
    delta: bytes
    square_sum: int


def sum_squares(values: NDArray[np.int32]) -> int:
    """Return the exact sum for fewer than 2**32 values."""
    squares = get_scratch("squares", len(values), np.int64)
    squares[:] = values
    wrapped_sum = int(np.square(squares, squares).view(np.uint64).sum())
    high_sum = int(np.right_shift(squares, 32, squares).sum()) << 32
    return high_sum + (wrapped_sum - high_sum) % 2**64


def unmask_slice(
    index: int,
    parent: NDArray[np.float32],
    masked_sum: Words,
    masks: Sequence[Mask],
    mean_step: float,
    delta_bits: DeltaBits,
) -> UnmaskedSlice:
    """`masked_sum` is the wrapping sum of the inputs' words. `masks` are from `verify_released_seeds`.

    The result belongs to a model only if the square sums of all slices add up to at most the square of
    `MaskParameters.compute_sum_limit`.
    """
    total, elements = get_scratch("words", len(parent), np.uint32), np.empty_like(parent)
    total[:] = masked_sum
    add_masks(total, index, masks)
    delta = encode_delta(parent, total.view(np.int32), mean_step, delta_bits)
    apply_delta(parent, delta, elements, delta_bits)
    return UnmaskedSlice(elements, delta, sum_squares(total.view(np.int32)))
