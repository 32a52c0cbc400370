"""Rollbacks of finished tasks."""

import pytest

from fedvault.errors import InvalidInputError
from fedvault.formats import governance as formats
from fedvault.formats.round_ids import build_round_id
from fedvault.formats.state import ModelReference
from fedvault.ledger.proposals.risks import list_restorations
from fedvault.ledger.training.retractions import find_rollback_index
from tests.support.consortium import create_digest
from tests.support.governance import build_task_creation
from tests.support.ledger_scenario import Scenario


def build_rollback(task, round_number):
    return formats.RollBack(round_number, create_digest("model", build_round_id(task, round_number)), task)


def get_unopened_round(scenario, task):
    return scenario.ledger.begin_transition(scenario.ledger.head).get_task(task)[0].round


@pytest.mark.parametrize("task", ["default", "second"])
def test_rollback_changes_the_final_model_and_opens_no_round(task):
    scenario = Scenario()
    scenario.commit_changes(build_task_creation(scenario.ledger.head, "second"))
    scenario.consortium.run_round(scenario.ledger, "second")
    for _ in range(3):
        scenario.consortium.run_round(scenario.ledger, task)
    scenario.commit_changes(formats.SetTaskState(task, "finished"))
    period, task_names = scenario.state.period, scenario.state.task_names

    def check_final_model(rollback):
        last, rollbacks = get_unopened_round(scenario, task), scenario.state.list_rollbacks(task)
        expected = ModelReference(rollback.round_number, rollback.fingerprint)
        assert (last.number, last.phase, last.parent) == (5, "ended", expected)
        assert (scenario.state.period, scenario.state.task_names) == (period, task_names)
        kept = [number for number in range(4) if find_rollback_index(rollbacks, number) is None]
        assert kept == list(range(rollback.round_number + 1))

    for number in (2, 1):
        scenario.commit_changes(rollback := build_rollback(task, number))
        check_final_model(rollback)
    rollback = build_rollback(task, 3)
    scenario.assert_refused(scenario.create_proposal(formats.TagModel(task, "v1", 3, rollback.fingerprint)))
    scenario.assert_refused(scenario.create_proposal(rollback), InvalidInputError, "abandoned it")
    scenario.commit_changes(rollback, *list_restorations(scenario.state, [rollback]))
    check_final_model(rollback)
    for change in (build_rollback("unknown", 0), build_rollback(task.upper(), 1)):
        scenario.assert_refused(scenario.create_proposal(change), match="no such certified model")
