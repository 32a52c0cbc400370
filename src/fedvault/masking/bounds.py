"""Declared norms, and the bounds that follow from them."""

import math
from collections.abc import Mapping
from statistics import median_low

from fedvault.aggregation.rules import CLIP_BOUND_RATIO, MAX_BOUND_SCALE, compute_scales
from fedvault.errors import InvalidInputError
from fedvault.formats.masking import MAX_GROWTH, MAX_NORM, MIN_NORM

NORM_BITS = 5


def round_norm(norm: float) -> float:
    """Return `norm` rounded up to NORM_BITS significant bits, and to MIN_NORM unless it is 0."""
    if not 0 <= norm <= MAX_NORM:
        raise InvalidInputError(f"the update's delta has norm={norm}, expected 0 to {MAX_NORM}")
    fraction, exponent = math.frexp(max(norm, MIN_NORM) if norm else 0.0)
    return math.ldexp(math.ceil(fraction * 2**NORM_BITS), exponent - NORM_BITS)


def compute_median_bounds(norms: Mapping[str, float], sizes: Mapping[str, int]) -> dict[str, float]:
    """Return the bound of each name in `sizes`. All are infinite if half of the `norms` are zero.

    The largest bound sets the step of all trainers, so liars must not be able to set any. Among 2g + 1
    norms, that holds only if none is left out of the medians: neither the trainer's own nor a former one's.
    """
    if not norms or not (median := median_low(norms.values())):
        return dict.fromkeys(sizes, math.inf)
    scales = dict(zip(sizes, compute_scales(list(sizes.values())), strict=True))
    unit_norm = median_low(norm / scales.get(name, 1.0) for name, norm in norms.items())
    return {
        name: CLIP_BOUND_RATIO * min(max(scale * unit_norm, median), MAX_BOUND_SCALE * median)
        for name, scale in scales.items()
    }


def compute_growth(norms: Mapping[str, float], parent_norms: Mapping[str, float]) -> float:
    """Return the lower median of the ratios of `norms` to `parent_norms`, clamped to [1, MAX_GROWTH]."""
    ratios = [norm / parent_norms[name] for name, norm in norms.items() if norm and parent_norms.get(name)]
    return min(max(median_low(ratios), 1.0), MAX_GROWTH) if ratios else MAX_GROWTH
