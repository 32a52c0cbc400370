"""The scalar part of the aggregation rules: multipliers, clip factors and the divisor."""

import math
from bisect import bisect_left
from collections.abc import Iterable, Sequence

# The multipliers of a round sum to at most 2**55 and every delta is below 2**7, so a sum fits in an int64.
FIXED_POINT_SCALE = 2.0**55
CLIPPING_RULES = ("scaled_clipped_mean", "clipped_mean")
CLIP_BOUND_RATIO = 2.0
# No size raises a bound by more than this factor.
MAX_BOUND_SCALE = 32.0


def compute_multiplier(weight: int, total_weight: int) -> float:
    """Return the fixed-point multiplier of a member. `total_weight` includes absent members."""
    return weight / total_weight * FIXED_POINT_SCALE


def compute_scales(sizes: Sequence[int]) -> list[float]:
    """Return (size / smallest size) ** 0.75. Unlike pow, sqrt is correctly rounded on every platform.

    The norm of n optimizer steps grows like n if they agree, and like n ** 0.5 if they are independent.
    """
    min_size = min(sizes, default=1)
    roots = (math.sqrt(size / min_size) for size in sizes)
    return [root * math.sqrt(root) for root in roots]


def _get_medians_without(sorted_values: Sequence[float], value: float) -> tuple[float, float]:
    """Return the lower and the upper median of `sorted_values` without one occurrence of `value`."""
    omitted_index, count = bisect_left(sorted_values, value), len(sorted_values) - 1
    lower, upper = (
        sorted_values[index + (index >= omitted_index)] for index in ((count - 1) // 2, count // 2)
    )
    return lower, upper


def compute_bounds(norms: Sequence[float], sizes: Sequence[int]) -> list[float]:
    """Return each input's bound, which depends on `sizes` and on the other inputs' nonzero `norms` only.

    An unchanged adapter lowers no bound. It has no bound itself, and neither has the only changed one.
    """
    inputs = list(zip(norms, compute_scales(sizes), strict=True))
    sorted_norms = sorted(norm for norm in norms if norm)
    sorted_unit_norms = sorted(norm / scale for norm, scale in inputs if norm)

    def compute_bound(norm: float, scale: float) -> float:
        lower_norm, upper_norm = _get_medians_without(sorted_norms, norm)
        _, unit_norm = _get_medians_without(sorted_unit_norms, norm / scale)
        return CLIP_BOUND_RATIO * min(max(scale * unit_norm, lower_norm), MAX_BOUND_SCALE * upper_norm)

    return [
        compute_bound(norm, scale) if norm and len(sorted_norms) > 1 else math.inf for norm, scale in inputs
    ]


def compute_clip_factors(
    rule: str, norms: Sequence[float], sizes: Sequence[int] | None = None
) -> list[float]:
    """Return the clip factor of each input, given the norms of all inputs that are not excluded.

    An input enters the sums with `multiplier * clip_factor`. `sizes` are the inputs' relative amounts of
    training, or None if those are equal. "clipped_mean" is "scaled_clipped_mean" with equal sizes.
    """
    if rule in ("mean", "trimmed_mean"):
        return [1.0] * len(norms)
    if rule not in CLIPPING_RULES:
        raise ValueError(f"unknown aggregation rule {rule!r}")
    if sizes is None or rule == "clipped_mean":
        sizes = [1] * len(norms)
    bounds = compute_bounds(norms, sizes)
    return [1.0 if norm <= bound else bound / norm for norm, bound in zip(norms, bounds, strict=True)]


def compute_divisor(multipliers: Iterable[float]) -> float:
    """Return the divisor of the sums, from the inputs' multipliers before clipping."""
    return math.fsum(multipliers)


def compute_trim_count(input_count: int) -> int:
    """Return how many values "trimmed_mean" drops from each end of an element's sorted values."""
    return input_count // 3
