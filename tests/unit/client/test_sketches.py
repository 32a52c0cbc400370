"""Which changes shrink the radius of a near copy."""

import numpy as np
import pytest

from fedvault.client.submitting.sketches import compute_radius_factor


def compute_factor(change):
    return compute_radius_factor(change.astype(np.float32), np.zeros(len(change), np.float32))


@pytest.mark.parametrize("count", [2240, 300_000])
@pytest.mark.parametrize("changed_share", [1, 0.05, 0.001, 0])
def test_dense_and_sparse_changes_keep_the_whole_radius(count, changed_share):
    generator = np.random.default_rng(0)
    for values in generator.normal(0, 1e-3, count), generator.standard_t(3, count):
        assert compute_factor(values * (generator.random(count) < changed_share)) == 1


@pytest.mark.parametrize(("count", "outlier_count"), [(200, 4), (6400, 64), (300_000, 3000)])
def test_radius_follows_the_values_that_outliers_dominate(count, outlier_count):
    change = np.random.default_rng(0).normal(0, 0.01, count)
    change[:outlier_count] = 2
    expected = np.linalg.norm(change[outlier_count:]) / np.linalg.norm(change)
    assert compute_factor(change) == pytest.approx(expected)


def test_sparse_training_with_weight_decay_keeps_a_hundredth_of_the_radius():
    change = np.full(6400, 1e-9)
    change[:64] = 0.01
    assert compute_factor(change) == 0.01


@pytest.mark.parametrize("value", [np.inf, np.nan])
def test_non_finite_change_has_a_factor_in_range(value):
    assert 0.01 <= compute_factor(np.array([value, 1, 1, 1])) <= 1
