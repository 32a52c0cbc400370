"""The exact sum of a few updates on a known grid does not separate them."""

from itertools import product

import numpy as np
import pytest

from fedvault.adapters.payload import get_dtype
from fedvault.masking.dither import describe_noise, dither_update

COUNT = 2**13


def round_values(values, dtype):
    return values.astype(np.float32).astype(get_dtype(dtype)).astype(np.float32)


def create_values(seed, deviation):
    return np.random.default_rng(seed).normal(0, deviation, COUNT).astype(np.float32)


def read_dithered(update, parent, seed=0):
    return dither_update(update, parent, bytes([seed]) * 32)[0:COUNT]


def measure_recovered_shares(parent, changes, unit, weights):
    """Return the share of `changes` that the nearest point of the grid has, without and with the noise."""
    updates = (parent + unit * changes).astype(np.float32)
    candidates = np.array(list(product(np.unique(changes), repeat=len(weights))))
    shares = []
    for rows in (updates, [read_dithered(row, parent, seed) for seed, row in enumerate(updates)]):
        total = weights @ (np.array(rows, np.float64) - parent) / unit
        estimates = candidates[np.abs(total[:, None] - candidates @ weights).argmin(axis=1)]
        shares.append(np.mean(changes == estimates.T))
    return shares


@pytest.mark.parametrize(("dtype", "unit"), [("bfloat16", 2.0**-13), ("float16", 2.0**-16)])
def test_sum_does_not_separate_two_16_bit_updates(dtype, unit):
    """With equal weights, a guess from the sum is right for 27% of the values."""
    generator = np.random.default_rng(0)
    parent = round_values(generator.uniform(0.017, 0.03, COUNT), dtype)
    changes = generator.integers(-3, 4, (2, COUNT))
    plain, dithered = measure_recovered_shares(parent, changes, unit, np.array([1213, 1571]))
    assert plain == 1 and dithered < 0.35


def test_sum_does_not_separate_nine_first_steps_of_adam():
    """With equal weights, a guess from the sum is right for 64% of the signs."""
    generator = np.random.default_rng(0)
    changes, weights = generator.choice([-1, 1], (9, COUNT)), generator.integers(4000, 12000, 9)
    plain, dithered = measure_recovered_shares(create_values(1, 0.02), changes, 1e-3, weights)
    assert plain > 0.95 and dithered < 0.64


def test_best_estimate_of_one_of_two_signs_is_off_by_over_half():
    """The reader knows the noise's distribution. With equal weights, its error is 0.71."""
    parent, signs = create_values(1, 0.02), np.random.default_rng(0).choice([-1, 1], (2, COUNT))
    rows = [
        read_dithered((parent + 1e-3 * row).astype(np.float32), parent, seed)
        for seed, row in enumerate(signs)
    ]
    order = np.argsort(np.array([1213, 1571]) @ (np.array(rows, np.float64) - parent))
    for row in signs:
        assert np.sqrt(row[order].reshape(64, -1).var(axis=1).mean()) > 0.5


@pytest.mark.parametrize("dtype", ["bfloat16", "float16"])
def test_16_bit_value_moves_by_half_a_unit_at_most_and_a_frozen_one_not_at_all(dtype):
    parent, changes = create_values(0, 0.02), create_values(1, 1e-3)
    changes[: COUNT // 2] = 0
    update = round_values(parent + changes, dtype)
    dithered = read_dithered(update.astype(get_dtype(dtype)), parent)
    assert np.array_equal(dithered, read_dithered(update, parent))
    assert np.array_equal(dithered[: COUNT // 2], update[: COUNT // 2])
    units = np.abs(np.spacing(np.abs(update).astype(get_dtype(dtype))).astype(np.float32))
    assert 0.49 < np.max(np.abs(dithered - update) / units) <= 0.5


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
def test_float32_training_has_no_noise(dtype):
    """Half of the values are frozen, in `dtype`."""
    parent = round_values(create_values(0, 0.02), dtype)
    for changes in (create_values(1, 1e-3), np.full(COUNT, 1e-3, np.float32)):
        changes[: COUNT // 2] = 0
        assert np.array_equal(read_dithered(parent + changes, parent), parent + changes)


@pytest.mark.parametrize("dtype", ["bfloat16", "float16"])
def test_16_bit_change_of_an_unrounded_parent_has_noise(dtype):
    parent = create_values(0, 0.02)
    trained = round_values(round_values(parent, dtype) + create_values(1, 1e-3), dtype)
    update = parent + (trained - round_values(parent, dtype))
    units = np.spacing(np.abs(trained).astype(get_dtype(dtype))).astype(np.float32)
    noise = np.abs(read_dithered(update, parent) - update) / units
    assert np.median(noise) > 0.2 and np.quantile(noise, 0.999) <= 0.51
    assert "16-bit values get noise" in describe_noise(dither_update(update, parent, bytes(32)))


def test_16_bit_change_of_an_unrounded_parent_has_noise_beside_a_tensor_that_starts_at_zero():
    parent = create_values(0, 0.02)
    parent[: COUNT // 2] = 0
    start = round_values(parent, "bfloat16")
    update = parent + (round_values(start + create_values(1, 1e-3), "bfloat16") - start)
    assert np.all((read_dithered(update, parent) != update).reshape(2, -1).mean(axis=1) > 0.9)


def test_sign_update_has_noise_although_weight_decay_changes_most_rows():
    parent = create_values(0, 0.02)
    update = parent * np.float32(1 - 1e-5)
    update[:1024] += np.sign(create_values(1, 1))[:1024] * np.float32(1e-3)
    assert np.median(np.abs(read_dithered(update, parent) - update)[:1024]) > 2e-4


def test_agreeing_steps_of_adam_have_no_noise():
    """Ten steps on the features of a frozen encoder gave magnitudes within a few percent."""
    parent, factors = create_values(0, 0.02), 1 - np.abs(create_values(2, 0.05))
    update = parent + np.sign(create_values(1, 1)) * np.float32(1e-3) * factors
    assert np.array_equal(read_dithered(update, parent), update)


def test_two_dominant_changes_of_one_magnitude_are_no_sign_update():
    parent, changes = create_values(0, 0.02), create_values(1, 1e-4)
    changes[:2] = 0.1, -0.1
    assert np.array_equal(read_dithered(parent + changes, parent), parent + changes)


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
@pytest.mark.parametrize("repeat_count", [1, 128])
def test_noise_of_a_sign_update_has_a_warning(dtype, repeat_count):
    parent = np.tile(create_values(0, 0.01), repeat_count)
    update = round_values(parent + np.tile(np.sign(create_values(1, 1)), repeat_count) * 1e-3, dtype)
    assert np.median(np.abs(read_dithered(update, parent) - update[:COUNT])) > 2e-4
    assert "noise of up to half of each change" in describe_noise(dither_update(update, parent, bytes(32)))


def test_frozen_16_bit_values_cause_no_noise_and_no_warning():
    parent, changes = round_values(create_values(0, 0.02), "float16"), create_values(1, 1e-3)
    changes[: COUNT // 2] = 0
    assert describe_noise(dither_update(parent + changes, parent, bytes(32))) is None


def test_running_statistics_beside_a_sign_update_have_no_noise():
    parent = create_values(0, 0.02)
    update = parent + np.sign(create_values(1, 1)) * np.float32(1e-3)
    values = dither_update(update, parent, bytes(32), [range(0, 50), range(90, 200)])[100:300]
    assert np.array_equal(values[:100], update[100:200]) and np.mean(values[100:] != update[200:300]) > 0.9


def test_noise_depends_only_on_the_key_and_the_index():
    parent = create_values(0, 0.02)
    update = round_values(parent + create_values(1, 1e-3), "bfloat16")
    elements = dither_update(update, parent, bytes(32))
    assert np.array_equal(
        np.concatenate([elements[0:1001], elements[1001:COUNT]]), read_dithered(update, parent)
    )
    assert np.mean(read_dithered(update, parent, 1) != read_dithered(update, parent)) > 0.8
