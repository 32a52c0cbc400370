"""Declared norms, and the bounds that follow from them."""

import math
from collections.abc import Mapping
from statistics import median_low

from fedvault.aggregation.rules import compute_bounds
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
    """Return the bound of docs/arithmetic.md for each name in `sizes`, also if `norms` omits it.

    A bound is infinite if no other name in `sizes` has a nonzero norm.
    """
    values, size_values = [norms.get(name, 0.0) for name in sizes], list(sizes.values())
    bounds = compute_bounds(values, size_values)
    for index, value in enumerate(values):
        if not value:
            # A trainer's own norm does not affect its bound, so any nonzero value gives the same result.
            bounds[index] = compute_bounds([*values[:index], 1.0, *values[index + 1 :]], size_values)[index]
    return dict(zip(sizes, bounds, strict=True))


def compute_growth(norms: Mapping[str, float], parent_norms: Mapping[str, float]) -> float:
    """Return the lower median of the ratios of `norms` to `parent_norms`, clamped to [1, MAX_GROWTH]."""
    ratios = [norm / parent_norms[name] for name, norm in norms.items() if norm and parent_norms.get(name)]
    return min(max(median_low(ratios), 1.0), MAX_GROWTH) if ratios else MAX_GROWTH
