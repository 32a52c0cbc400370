"""An input's norm and verdict do not depend on how its slices are partitioned."""

import math
import random
from fractions import Fraction
from itertools import pairwise, permutations

import pytest

from fedvault.coordination.measurements import assess_input, combine_measurements
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.formats.encoding import decode, encode


@pytest.mark.parametrize("exponent_limit", [1, 40, 290])
@pytest.mark.parametrize("seed", range(10))
def test_every_partitioning_gives_the_norm_of_the_exact_sum(seed, exponent_limit):
    generator = random.Random(seed)
    sums = [
        generator.choice([0, 1, generator.random()])
        * 2.0 ** generator.randint(-exponent_limit, exponent_limit)
        for _ in range(200)
    ]
    expected_norm = math.sqrt(float(sum(map(Fraction, sums))))
    slices = [InputMeasurement(None, (value,)) for value in sums]
    total = combine_measurements(slices)
    assert decode(encode(total), InputMeasurement) == total
    for partition_count in (1, 2, 5, 40, 200):
        generator.shuffle(slices)
        bounds = [0, *sorted(generator.sample(range(1, 200), partition_count - 1)), 200]
        parts = [combine_measurements(slices[start:stop]) for start, stop in pairwise(bounds)]
        assert (combine_measurements(parts), assess_input(parts).norm) == (total, expected_norm)


@pytest.mark.parametrize("first_index", range(4))
def test_first_verdict_of_the_precedence_wins_in_any_order(first_index):
    verdicts = ["corrupt_payload", "spec_mismatch", "non_finite", "out_of_range"][first_index:]
    for parts in permutations([*map(InputMeasurement, verdicts), InputMeasurement(None, (1.0,))]):
        assessment = assess_input([combine_measurements(parts[:2]), *parts[2:]])
        assert (assessment.reason, assessment.norm) == (verdicts[0], 0.0)
