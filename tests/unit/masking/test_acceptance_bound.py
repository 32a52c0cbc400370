"""The vectors that the norm check accepts and refuses, and the bound on a search for challenges."""

import functools
import math

import numpy as np
import pytest
from blake3 import blake3

from fedvault.masking.projection import MAX_LIMIT, MAX_NORM_RATIO, is_within_limit, project_slices

LIMIT = 2**24
CHALLENGE = bytes(range(32))
PROJECTION_WORDS, SEGMENT_ELEMENTS = 256, 8192
ELEMENT_COUNT = 4 * SEGMENT_ELEMENTS
CHERNOFF_EXPONENTS = np.geomspace(0.02, 400, 80)
RELATIVE_MODULI = np.geomspace(0.25, 128, 91)


def create_words(values):
    return np.rint(values).astype(np.int64).astype(np.uint32)


def create_random_words(count, seed):
    return np.frombuffer(blake3(bytes([seed])).digest(4 * count), np.uint32)


def create_sparse_words(values, stride=1):
    words = np.zeros(ELEMENT_COUNT, np.uint32)
    words[: len(values) * stride : stride] = create_words(values)
    return words


def create_update(distribution, norm):
    generator = np.random.default_rng(0)
    values = {
        "normal": generator.normal(size=ELEMENT_COUNT),
        "heavy_tailed": generator.standard_cauchy(ELEMENT_COUNT),
        "one_element": np.ones(1),
        "one_segment": generator.normal(size=SEGMENT_ELEMENTS),
        "equal_segments": np.tile(generator.normal(size=SEGMENT_ELEMENTS), 4),
    }[distribution]
    return create_words(values * norm / np.linalg.norm(values))


def count_accepted(words, attempt_count):
    challenges = (index.to_bytes(32, "big") for index in range(attempt_count))
    return sum(is_within_limit(project_slices(challenge, [(0, words)]), LIMIT) for challenge in challenges)


@functools.cache
def compute_log_moments():
    """Return upper bounds of log E[exp(-t * y**2)], for q in RELATIVE_MODULI and t in CHERNOFF_EXPONENTS.

    y is the centered residue modulo q of <r, w>, for a random matrix row r and any w of norm at least 1.
    1. Adding the other residues, Poisson summation gives the bound sum(g(m) * prod(cos(pi m w[j] / q)**2))
       over the integers m, where g(m) = sqrt(pi / t) / q * exp(-(pi m / q)**2 / t).
    2. Hoelder's inequality with the weights (w[j] / norm(w))**2 bounds that by the maximum of
       sum(g(m) * abs(cos(pi m v / q))**(2 * max(1, 1 / v**2))) over 0 < v <= q / 2, here over a grid of v.
    3. Segments share the inner matrix. Hoelder's inequality with their shares of norm(w)**2 reduces a sum of
       their y**2 to one segment with a larger modulus, so each bound is the maximum over all larger moduli.
    """
    exponents, rows = CHERNOFF_EXPONENTS[:, None], []
    for modulus in RELATIVE_MODULI:
        values = np.append(np.geomspace(0.01, modulus / 2, 400), min(1, modulus / 2))
        indexes = np.arange(int(2.2 * modulus * math.sqrt(exponents.max())) + 2)
        angles = np.pi * indexes / modulus
        powers = np.abs(np.cos(np.outer(angles, values))) ** (2 * np.maximum(1, values**-2))
        weights = (
            np.where(indexes, 2, 1) * np.sqrt(np.pi / exponents) / modulus * np.exp(-(angles**2) / exponents)
        )
        rows.append(np.log((weights @ powers).max(axis=1)))
    return np.maximum.accumulate(rows[::-1])[::-1]


def compute_tail_bound(norm, threshold, modulus):
    """Return a Chernoff bound of P(one matrix maps a vector of at least `norm` to at most `threshold`)."""
    norm = min(norm, modulus / RELATIVE_MODULI[0])
    log_moments = compute_log_moments()[max(np.searchsorted(RELATIVE_MODULI, modulus / norm, "right") - 1, 0)]
    return math.exp(
        min(0, (CHERNOFF_EXPONENTS * (threshold / norm) ** 2 + PROJECTION_WORDS * log_moments).min())
    )


def compute_acceptance_bound(multiple, limit):
    """Return a bound of P(one challenge accepts a given vector of a norm of at least `multiple * limit`)."""
    modulus, inner_norms = 2**32 / limit, np.linspace(0, 13 * multiple, 1000)[1:]
    inner_bounds = [compute_tail_bound(multiple, norm, modulus) for norm in inner_norms]
    outer_bounds = [compute_tail_bound(norm, MAX_NORM_RATIO, modulus) for norm in inner_norms]
    return np.diff([0, *inner_bounds, 1]) @ np.minimum.accumulate([1, *outer_bounds])


@pytest.mark.parametrize(
    "distribution", ["normal", "heavy_tailed", "one_element", "one_segment", "equal_segments"]
)
def test_correct_update_is_accepted_and_oversized_update_is_refused(distribution):
    assert count_accepted(create_update(distribution, LIMIT), 200) >= 176
    assert count_accepted(create_update(distribution, 1.5 * LIMIT), 200) == 0


@pytest.mark.parametrize("stride", [1, SEGMENT_ELEMENTS])
@pytest.mark.parametrize("value", [2**31, 2**31 + 1, 2**30, 2**32 // 3, 2**28, 2**26])
@pytest.mark.parametrize("count", [1, 2, 4])
def test_fractions_of_modulus_are_refused(count, value, stride):
    assert count_accepted(create_sparse_words([value] * count, stride), 20) == 0


@pytest.mark.parametrize("limit", [2**20, LIMIT, MAX_LIMIT])
@pytest.mark.parametrize(
    ("challenge_count", "multiple"),
    [(2, 1.25), (100, 1.4), (2**16, 1.55), (2**40, 1.9), (2**64, 2.2), (2**128, 3)],
)
def test_search_reaches_no_larger_multiple_of_limit(challenge_count, multiple, limit):
    assert compute_acceptance_bound(multiple, limit) * challenge_count <= 1


def test_acceptance_bound_exceeds_observed_frequency():
    frequency = count_accepted(create_update("one_segment", 1.15 * LIMIT), 200) / 200
    assert 0 < frequency < compute_acceptance_bound(1.15, LIMIT)


def test_limit_above_maximum_would_accept_random_words():
    result = project_slices(CHALLENGE, [(0, create_random_words(ELEMENT_COUNT, 3))])
    assert 2**26.9 < np.linalg.norm(np.frombuffer(result, np.int32)) / MAX_NORM_RATIO < 2**27.3
    assert compute_acceptance_bound(100, 2**27) > 2**-16


def test_square_sum_does_not_overflow():
    assert not is_within_limit(np.full(256, 2**31, np.uint32).tobytes(), MAX_LIMIT)
