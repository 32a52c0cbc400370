"""A task whose participants, with `aggregators = "members"`, are too few for a whole committee."""

import pytest

from fedvault.errors import InvalidInputError
from fedvault.formats import governance as formats
from fedvault.governance.consequences import add_accepted_risks
from fedvault.governance.proposals import add_threshold_changes
from tests.support.governance import build_task_creation
from tests.support.ledger_scenario import Scenario

TASK, PARTICIPANTS = "small", ["member-00", "member-01", "member-06"]


@pytest.fixture
def scenario():
    scenario = Scenario()
    scenario.commit_changes(formats.ReplaceAggregators(None), formats.SetParameters(aggregator_threshold=3))
    return scenario


def complete_changes(scenario, *changes):
    """Return the changes of `governance propose --accept-risks`."""
    config = scenario.config
    return add_accepted_risks(config, config, add_threshold_changes(config, changes), accepts_risks=True)


@pytest.mark.parametrize(("participant_count", "failure_counts"), [(3, [0]), (4, [1]), (5, [])])
def test_lower_tolerance_of_a_task_is_a_risk(scenario, participant_count, failure_counts):
    change = build_task_creation(
        scenario.ledger.head, TASK, list(scenario.config.trainers)[:participant_count]
    )
    risks = [formats.AggregatorTolerance(TASK, count) for count in failure_counts]
    assert complete_changes(scenario, change) == [change, *risks]
    if risks:
        scenario.assert_refused(scenario.create_proposal(change), InvalidInputError, "of their aggregators")
    scenario.commit_changes(change, *risks)


def test_suspension_pauses_a_task_that_needs_the_members_aggregator(scenario):
    scenario.commit_changes(
        *complete_changes(scenario, build_task_creation(scenario.ledger.head, TASK, PARTICIPANTS))
    )
    scenario.consortium.run_round(scenario.ledger, TASK)
    scenario.commit_changes(*complete_changes(scenario, formats.SetState(PARTICIPANTS[2], "suspended")))
    scenario.commit_changes(formats.SetWeight("member-03", 2))
    head = scenario.ledger.head.for_task(TASK)
    assert (head.config.task.state, head.state.round.number, head.round_config.awaits_keys) == (
        "paused",
        2,
        True,
    )
    resumption = formats.SetTaskState(TASK, "running")
    scenario.assert_refused(scenario.create_proposal(resumption), InvalidInputError, "expected at least 3")
    scenario.commit_changes(
        *complete_changes(scenario, formats.SetState(PARTICIPANTS[2], "active"), resumption)
    )
    assert scenario.ledger.head.round_configs[TASK].rounds.min_updates == 3
    scenario.consortium.run_round(scenario.ledger, TASK)
    assert scenario.state.for_task(TASK).round.parent.round_number == 2
