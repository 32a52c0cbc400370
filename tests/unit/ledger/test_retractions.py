"""Which models a sequence of rollbacks abandons."""

import random

import pytest

from fedvault.formats.state import RollbackEntry
from fedvault.ledger.retractions import find_rollback_index


@pytest.mark.parametrize("seed", range(20))
def test_abandoned_models_are_those_that_are_no_ancestor_of_the_current_one(seed):
    generator, rollbacks, ancestors, current, expected = random.Random(seed), [], {0: {0}}, 0, {0: None}
    for number in range(1, 30):
        if generator.random() < 0.3:
            current = generator.choice(list(ancestors))
            rollbacks.append(RollbackEntry(100 + number, number, current))
            expected = {
                model: None if model in ancestors[current] else index or 100 + number
                for model, index in expected.items()
            }
        else:
            ancestors[number], expected[number], current = ancestors[current] | {number}, None, number
        assert {model: find_rollback_index(rollbacks, model) for model in ancestors} == expected
