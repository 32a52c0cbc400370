"""The rounding of a model delta."""

import numpy as np
import pytest

from fedvault.formats.masking import count_delta_bytes
from fedvault.masking.deltas import apply_delta, encode_delta

COUNT, MEAN_STEP = 100_001, 2.0**-20


def compute_model(parent, total, delta_bits):
    delta, model = encode_delta(parent, total, MEAN_STEP, delta_bits), np.empty_like(parent)
    assert len(delta) == count_delta_bytes(len(parent), delta_bits)
    apply_delta(parent, delta, model, delta_bits)
    return model


@pytest.mark.parametrize(("delta_bits", "max_error"), [(16, 1e-4), (8, 1e-2)])
def test_rounding_is_small_and_does_not_shrink_the_change(delta_bits, max_error):
    generator = np.random.default_rng(0)
    parent = generator.normal(0, 1, COUNT).astype(np.float32)
    total = generator.normal(0, 100_000, COUNT).astype(np.int32)
    change, expected = compute_model(parent, total, delta_bits).astype(np.float64) - parent, total * MEAN_STEP
    assert np.linalg.norm(change - expected) < max_error * np.linalg.norm(expected)
    assert change @ expected == pytest.approx(expected @ expected, rel=1e-4)


@pytest.mark.parametrize("delta_bits", [16, 8])
def test_small_variance_beside_large_ones_stays_positive(delta_bits):
    generator = np.random.default_rng(0)
    parent = (10 ** generator.uniform(-4, 3, COUNT)).astype(np.float32)
    total = (-generator.uniform(0, 0.999, COUNT) * parent / MEAN_STEP).astype(np.int32)
    assert (compute_model(parent, total, delta_bits) >= 0.49 * (parent + total * MEAN_STEP)).all()
