"""The scalar part of the aggregation rules: multipliers, clip factors and the divisor."""

import math
import statistics
from collections.abc import Iterable, Sequence

# The multipliers of a round sum to at most 2**55 and every delta is below 2**7, so a sum fits in an int64.
FIXED_POINT_SCALE = 2.0**55
CLIP_BOUND_RATIO = 2.0


def compute_multiplier(weight: int, total_weight: int) -> float:
    """Return the fixed-point multiplier of a member. `total_weight` includes absent members."""
    return weight / total_weight * FIXED_POINT_SCALE


def compute_clip_factors(rule: str, norms: Sequence[float]) -> list[float]:
    """Return the clip factor of each input, given the norms of all inputs that are not excluded.

    An input enters the sums with `multiplier * clip_factor`. Only "clipped_mean" clips: its bound is twice
    the lower median of the nonzero norms, so unchanged adapters cannot lower the bound to zero.
    """
    if rule not in ("clipped_mean", "mean", "trimmed_mean"):
        raise ValueError(f"unknown aggregation rule {rule!r}")
    nonzero_norms = [norm for norm in norms if norm > 0]
    if rule != "clipped_mean" or not nonzero_norms:
        return [1.0] * len(norms)
    bound = CLIP_BOUND_RATIO * statistics.median_low(nonzero_norms)
    return [1.0 if norm <= bound else bound / norm for norm in norms]


def compute_divisor(multipliers: Iterable[float]) -> float:
    """Return the divisor of the sums, from the inputs' multipliers before clipping."""
    return math.fsum(multipliers)


def compute_trim_count(input_count: int) -> int:
    """Return how many values "trimmed_mean" drops from each end of an element's sorted values."""
    return input_count // 3
