"""A suspension does not take a trainer out of those that must approve a new reader."""

import pytest
from msgspec.structs import replace

from fedvault.formats.governance import (
    AddAuditor,
    AddMember,
    ApproveAuditors,
    ReplaceAggregators,
    SetParameters,
    SetRoles,
    SetState,
    SetTaskState,
)
from tests.support.consortium import create_member
from tests.support.governance import build_task_creation, create_auditor
from tests.support.ledger_scenario import Scenario

TRAINER_INDEXES = range(7, 13)
AUDITOR = create_auditor("auditor-1")


def create_scenario(*changes):
    """Return 7 members with every role, and 6 that only train."""
    scenario = Scenario()
    trainers = (
        replace(create_member(index, node_count=0), validator=None, aggregator=None, roles=("trainer",))
        for index in TRAINER_INDEXES
    )
    scenario.commit_changes(*map(AddMember, trainers), *changes)
    scenario.run_round()
    return scenario


def set_states(state, indexes=TRAINER_INDEXES):
    return [SetState(f"member-{index:02}", state) for index in indexes]


def test_validators_alone_add_no_reader_while_the_trainers_are_suspended():
    scenario = create_scenario()
    scenario.commit_changes(*set_states("suspended"), SetParameters(min_updates=5))
    scenario.commit(proposal := scenario.create_proposal(AddAuditor(AUDITOR)))
    scenario.approve(proposal, *range(1, 7))
    scenario.commit_changes(*set_states("active"))
    assert len(scenario.config.trainers) == 13 and AUDITOR not in scenario.config.auditors
    scenario.approve(proposal, 7, 8)
    assert AUDITOR in scenario.config.auditors


@pytest.mark.parametrize("state", ["active", "removed"])
def test_suspension_of_many_readers_can_end_without_their_approval(state):
    scenario = create_scenario(SetParameters(update_readers="members"))
    scenario.commit_changes(*set_states("suspended"), SetParameters(min_updates=5))
    scenario.commit_changes(*set_states(state))
    assert {scenario.config.members_by_name[f"member-{index:02}"].state for index in TRAINER_INDEXES} == {
        state
    }


def test_suspended_trainers_that_aggregate_are_reinstated_without_their_approval():
    scenario = Scenario()
    trainers = (
        replace(create_member(index), validator=None, roles=("trainer", "storage"))
        for index in TRAINER_INDEXES
    )
    scenario.commit_changes(
        *map(AddMember, trainers), ReplaceAggregators(None), SetParameters(aggregator_threshold=3)
    )
    scenario.commit_changes(*set_states("suspended"), SetParameters(min_updates=5))
    assert len(scenario.config.aggregators) == 7
    scenario.commit_changes(*set_states("active", [7]))
    assert "member-07" in scenario.config.aggregators


def test_validators_alone_open_no_finished_task_of_suspended_trainers():
    scenario, participants = create_scenario(), ("member-07", "member-08", "member-09")
    scenario.commit_changes(build_task_creation(scenario.ledger.head, "private", participants))
    scenario.commit_changes(SetTaskState("private", "finished"))
    scenario.commit_changes(*set_states("suspended", [7, 8, 9]), SetParameters(min_updates=5))
    scenario.commit(
        proposal := scenario.create_proposal(ApproveAuditors("private", ("auditor-0",), participants))
    )
    scenario.approve(proposal, *range(1, 5))
    assert scenario.state.proposals
    scenario.commit_changes(*set_states("active", [7, 8, 9]))
    scenario.approve(proposal, 7, 8)
    assert not scenario.state.proposals


def test_suspension_in_the_same_proposal_hides_no_new_reader():
    scenario = Scenario()
    trainers = (
        replace(create_member(index, node_count=0), validator=None, roles=("trainer",))
        for index in TRAINER_INDEXES
    )
    scenario.commit_changes(
        *map(AddMember, trainers), ReplaceAggregators(None), SetParameters(aggregator_threshold=3)
    )
    changes = SetRoles("member-07", ("storage",), ()), *set_states("suspended"), SetParameters(min_updates=5)
    scenario.commit(proposal := scenario.create_proposal(*changes))
    scenario.approve(proposal, *range(1, 5))
    assert "storage" not in scenario.config.members_by_name["member-07"].roles
    scenario.approve(proposal, *range(5, 9))
    assert "storage" in scenario.config.members_by_name["member-07"].roles
