"""New participants and new keys of trainers need two thirds of the participants, under generated faults."""

from unittest import mock

import pytest

from fedvault.ledger import approvals
from tests.simulation.scenario import Scenario, generate_scenario
from tests.simulation.test_ledger_limits import run_action

ACTIONS = ("new_participant", "trainer_key", "participant_key")


@pytest.mark.parametrize("action", ACTIONS)
@pytest.mark.parametrize("seed", range(6))
def test_proposal_waits_for_the_participants_during_faults(action, seed):
    run_action(action, generate_scenario(7, seed), seed)


@pytest.mark.parametrize("action", ACTIONS)
def test_disabled_approval_of_the_participants_is_caught(action):
    scenario = Scenario(7, 1000, progress_timeout_ms=30_000)
    is_complete = property(lambda item: item.validators.is_met)
    with (
        mock.patch.object(approvals.Approvals, "is_complete", is_complete),
        pytest.raises(AssertionError, match="missing approvals"),
    ):
        run_action(action, scenario, 0)
    run_action(action, scenario, 0)
