"""The bounds of "scaled_clipped_mean"."""

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fedvault.aggregation.rules import CLIPPING_RULES, compute_bounds, compute_clip_factors
from fedvault.errors import InvalidInputError
from fedvault.ledger.config_rules import check_config
from tests.support.consortium import create_genesis
from tests.support.independent_verifier import compute_expected_factors

RULE = "scaled_clipped_mean"
NONZERO_NORMS = st.sampled_from([1.0, 2.0, 4.0]) | st.floats(1e-30, 1e6)
SIZES = st.integers(1, 20) | st.integers(1, 2**53)
INPUTS = st.lists(st.tuples(st.just(0.0) | NONZERO_NORMS, SIZES), min_size=1, max_size=12)
CONSORTIA = [(1200, 120, 80), (1000, 1000, 100, 100), tuple(640 // rank for rank in range(1, 41))]


@given(st.sampled_from(CLIPPING_RULES), INPUTS)
def test_factors_have_the_bits_of_the_specification(rule, inputs):
    norms, sizes = zip(*inputs, strict=True)
    assert compute_clip_factors(rule, norms, sizes) == compute_expected_factors(rule, norms, sizes)


@given(INPUTS)
def test_equal_sizes_give_the_factors_of_clipped_mean(inputs):
    norms, sizes = [norm for norm, _ in inputs], [inputs[0][1]] * len(inputs)
    assert compute_clip_factors(RULE, norms, sizes) == compute_expected_factors("clipped_mean", norms, sizes)


def test_documented_vector():
    assert compute_bounds([100.0, 4.0, 1.0, 0.0], [81, 16, 1, 1]) == [
        54.0,
        2 * (8 * (100 / 27)),
        8.0,
        float("inf"),
    ]


@given(INPUTS, SIZES, NONZERO_NORMS, NONZERO_NORMS)
def test_own_norm_does_not_change_a_bound(others, size, first_norm, second_norm):
    norms, sizes = zip(*others, strict=True)
    first, second = (compute_bounds([norm, *norms], [size, *sizes])[0] for norm in (first_norm, second_norm))
    assert first == second


@pytest.mark.parametrize("sizes", CONSORTIA)
@pytest.mark.parametrize("growth_exponent", [0, 0.5, 0.95])
def test_only_an_update_scaled_by_100_is_clipped(sizes, growth_exponent):
    norms = [size**growth_exponent for size in sizes]
    assert set(compute_clip_factors(RULE, norms, sizes)) == {1.0}
    for index, norm in enumerate(norms):
        factors = compute_clip_factors(RULE, [*norms[:index], 100 * norm, *norms[index + 1 :]], sizes)
        assert [other for other, factor in enumerate(factors) if factor < 1] == [index]
        assert factors[index] < 0.2


@given(st.lists(st.tuples(NONZERO_NORMS, SIZES), min_size=3, max_size=12))
def test_minority_cannot_raise_its_bounds_above_64_correct_norms(inputs):
    norms, sizes = zip(*inputs, strict=True)
    faulty_count = (len(inputs) - 1) // 2
    assert max(compute_bounds(norms, sizes)[:faulty_count]) <= 64 * max(norms[faulty_count:])


@pytest.mark.parametrize("sizes", CONSORTIA)
def test_minority_of_short_updates_gets_no_correct_update_clipped(sizes):
    faulty_count = (len(sizes) - 1) // 2
    for ordered in (sizes, sizes[::-1]):
        norms = [1e-9] * faulty_count + [size**0.75 for size in ordered[faulty_count:]]
        assert set(compute_clip_factors(RULE, norms, ordered)) == {1.0}


@pytest.mark.parametrize("version", [1, 2])
def test_earlier_ledger_versions_lack_the_rule(version):
    with pytest.raises(InvalidInputError, match=f"expected a rule of ledger version {version}"):
        check_config(replace(create_genesis(4, version=version).config, rule=RULE))
