"""Which models a sequence of rollbacks abandons."""

import random

import pytest

from fedvault.errors import RefusedError
from fedvault.formats.governance import AnnulRevocation, RollBack, SetTaskState
from fedvault.formats.state import RollbackEntry
from fedvault.ledger.training.retractions import find_rollback_index
from tests.support.consortium import create_digest
from tests.support.ledger_scenario import Scenario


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


@pytest.mark.parametrize(
    "change", [RollBack(0, create_digest("model", 0)), SetTaskState("default", "finished")], ids=type
)
def test_revocation_after_the_end_of_an_open_round_counts_as_a_later_one(change):
    scenario = Scenario()
    updates = [
        scenario.consortium.create_update(scenario.ledger.head, f"member-0{index}") for index in (0, 1)
    ]
    early, late = (scenario.consortium.create_revocation(scenario.ledger.head, item) for item in updates)
    scenario.commit(*updates, early)
    scenario.commit_changes(change)
    scenario.commit(late)
    ended = scenario.ledger.begin_transition(scenario.ledger.head).find_round(1)
    assert [entry.member for entry in ended.get_input_set()] == ["member-01"]
    scenario.commit_changes(AnnulRevocation(1, "member-01", late.revocation.fingerprint))
    with pytest.raises(RefusedError, match="final"):
        scenario.commit_changes(AnnulRevocation(1, "member-00", early.revocation.fingerprint))
