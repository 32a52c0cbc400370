"""A suspension does not take a trainer out of those that must approve a new reader."""

import pytest
from msgspec.structs import replace

from fedvault.formats.governance import AddAuditor, AddMember, SetParameters, SetState
from tests.support.consortium import create_member
from tests.support.governance import create_auditor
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
