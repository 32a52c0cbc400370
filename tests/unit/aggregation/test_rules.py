import pytest

from fedvault.aggregation.rules import compute_clip_factors, compute_divisor, compute_multiplier


@pytest.mark.parametrize(
    ("norms", "expected"),
    [
        ([], []),
        ([0.0, 0.0], [1.0, 1.0]),
        ([1.0, 2.0, 1.0], [1.0, 1.0, 1.0]),
        ([1.0, 8.0], [1.0, 0.25]),
        ([16.0, 1.0, 2.0, 8.0], [0.25, 1.0, 1.0, 0.5]),
        ([0.0, 0.0, 0.0, 1.0, 4.0], [1.0, 1.0, 1.0, 1.0, 0.5]),
    ],
)
def test_bound_is_twice_the_lower_median_of_nonzero_norms(norms, expected):
    assert compute_clip_factors("clipped_mean", norms) == expected


@pytest.mark.parametrize("rule", ["mean", "trimmed_mean"])
def test_other_rules_do_not_clip(rule):
    assert compute_clip_factors(rule, [1.0, 1.0, 1000.0]) == [1.0, 1.0, 1.0]


def test_unknown_rule_is_refused():
    with pytest.raises(ValueError, match="median"):
        compute_clip_factors("median", [1.0])


def test_divisor_is_independent_of_order():
    multipliers = [compute_multiplier(weight, 2**53) for weight in (2**52, 1, 1, 1)] + [0.5] * 8
    assert compute_divisor(multipliers) == compute_divisor(multipliers[::-1]) == 2.0**54 + 16
