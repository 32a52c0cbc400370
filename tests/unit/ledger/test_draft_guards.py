"""The ledger repeats the guards of `governance propose` when it executes a proposal."""

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.blobs import Code
from fedvault.governance.consequences import add_accepted_risks
from fedvault.governance.task_drafts import list_participants
from fedvault.ledger.proposals.task_changes import list_trainer_weights
from tests.support import governance as builders
from tests.support.consortium import create_member
from tests.support.ledger_scenario import Scenario
from tests.support.repair import create_state_record


def add_risks(scenario, *changes):
    return add_accepted_risks(scenario.config, scenario.ledger.head.round_config, changes, accepts_risks=True)


def commit_with_risks(scenario, *changes):
    scenario.commit_changes(*add_risks(scenario, *changes))


def open_proposal(scenario, *changes):
    """Commit the proposal and all its approvals but the last, and return that one."""
    *records, last = scenario.create_approved_proposal(*changes)
    scenario.commit(*records)
    return last


@pytest.fixture
def scenario():
    """Its 7 members store 2+4 with 2 shards for each member and region."""
    scenario = Scenario()
    commit_with_risks(scenario, formats.SetParameters(code=Code(2, 4), member_cap=2, region_cap=2))
    scenario.run_round()
    return scenario


def test_proposer_cannot_omit_or_understate_the_risk_of_a_new_code(scenario):
    change = formats.SetParameters(code=Code(4, 2))
    for risks in ((), (formats.Redundancy(Code(4, 2), 0, 2, 2),)):
        scenario.assert_refused(scenario.create_proposal(change, *risks), InvalidInputError, r"4\+2")
    scenario.commit_changes(change, formats.Redundancy(Code(4, 2), 0, 1, 1))


def test_code_that_survives_only_fewer_node_losses_is_a_risk(scenario):
    change = formats.SetParameters(code=Code(2, 3), member_cap=1, region_cap=1)
    scenario.assert_refused(scenario.create_proposal(change), InvalidInputError, "or 3 node")
    assert formats.Redundancy(Code(2, 3), 0, 3, 3) in add_risks(scenario, change)


@pytest.mark.parametrize("is_code_first", [False, True])
def test_two_proposals_leave_no_less_redundancy_than_each_states(scenario, is_code_first):
    changes = [formats.SetParameters(member_cap=3, region_cap=3), formats.SetParameters(code=Code(4, 2))]
    first, second = (open_proposal(scenario, *add_risks(scenario, change)) for change in changes)
    scenario.commit(second if is_code_first else first)
    scenario.assert_refused(
        first if is_code_first else second, InvalidInputError, r"4\+2 .* loss of 0 member"
    )


def test_stated_redundancy_of_a_new_code_is_true_although_it_is_no_lower(scenario):
    changes = formats.SetParameters(code=Code(4, 4)), formats.Redundancy(Code(4, 4), 0, 3, 3)
    scenario.assert_refused(scenario.create_proposal(*changes), InvalidInputError, "loss of 2 member")


def test_code_of_a_finished_task_stays_a_stored_code(scenario):
    scenario.commit_changes(formats.SetParameters(code=Code(6, 4)))
    scenario.commit_changes(builders.build_task_creation(scenario.ledger.head, "second"))
    scenario.commit_changes(formats.SetTaskState("second", "finished"))
    scenario.commit_changes(formats.SetParameters(code=Code(2, 4)))
    removals = [formats.SetRoles(f"member-0{index}", removed=("storage",)) for index in (4, 5)]
    scenario.assert_refused(scenario.create_proposal(*removals), InvalidInputError, r"6\+4")


def test_two_open_removals_leave_an_auditor():
    scenario = Scenario()
    scenario.commit_changes(formats.AddAuditor(builders.create_auditor("auditor-1")))
    names = [auditor.name for auditor in scenario.config.auditors]
    scenario.commit(*map(scenario.create_key_confirmation, names))
    first, second = (open_proposal(scenario, formats.SetState(name, "removed")) for name in names)
    scenario.commit(first)
    scenario.assert_refused(second, InvalidInputError, "no auditor could read every round")


@pytest.mark.parametrize(
    ("fields", "risks", "needs_participants"),
    [
        ({}, (), False),
        ({"update_readers": "members"}, (), True),
        ({}, (formats.Exposure(("member-04",), 100, "second"),), True),
    ],
)
def test_new_task_with_more_readers_needs_its_participants(fields, risks, needs_participants):
    scenario = Scenario()
    participants = ["member-04", "member-05", "member-06"]
    task = builders.build_task_creation(scenario.ledger.head, "second", participants).config
    proposal, *approvals = scenario.create_approved_proposal(
        formats.CreateTask(replace(task, **fields)), *risks
    )
    scenario.commit(proposal, *approvals)
    assert ("second" not in scenario.config.task_names) == needs_participants
    if needs_participants:
        scenario.approve(proposal, 5)
        assert "second" in scenario.config.task_names


def test_weights_of_default_reach_new_tasks_and_newcomers_once_it_lists_its_participants():
    scenario = Scenario()
    scenario.commit_changes(formats.SetRoles("member-06", removed=("trainer",)))
    scenario.commit_changes(formats.SetParticipants("default", removed=("member-05",)))
    scenario.commit_changes(formats.SetWeight("member-00", 8), formats.SetWeight("member-01", 7))
    assert list_trainer_weights(scenario.config) == {3, 4, 5, 7, 8}
    scenario.commit_changes(formats.SetParticipants("default", removed=("member-01",)))
    scenario.commit_changes(formats.SetRoles("member-06", ("trainer",)), formats.SetWeight("member-06", 3))
    participants = list_participants(scenario.config, ["member-00", "member-01", "member-06"], {})
    assert [item.weight for item in participants] == [8, 7, 3]


def test_suspension_stops_the_admin_key_from_withdrawing_and_changing_nodes():
    scenario = Scenario()
    proposal = scenario.create_proposal(formats.AddMember(create_member(7)), proposer="member-06")
    scenario.commit(proposal)
    scenario.commit_changes(formats.SetState("member-06", "suspended"))
    scenario.assert_refused(scenario.create_withdrawal(proposal), RefusedError, "not an active member")
    node_id = scenario.config.members_by_name["member-06"].storage_nodes[0].node_id
    for state in ("lost", "draining"):
        record = create_state_record(scenario.consortium, scenario.ledger.head, node_id, state)
        scenario.assert_refused(record, RefusedError, "suspended")


def test_task_finishes_in_round_0_although_that_is_decided():
    scenario = Scenario()
    consortium, ledger = scenario.consortium, scenario.ledger
    scenario.commit_changes(builders.build_task_creation(ledger.head, "second"))
    consortium.rotate_due_keys(ledger, "second")
    scenario.commit(consortium.create_decision(ledger.head.for_task("second")))
    scenario.commit_changes(formats.SetTaskState("second", "finished"))
    assert scenario.state.task_names == ["default"]
