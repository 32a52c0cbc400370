"""A proposal fails if it would undo or ignore what another decided after its draft, and otherwise not."""

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.blobs import Code
from fedvault.formats.config import TaskParticipant
from fedvault.formats.encoding import Tag
from fedvault.governance.proposals import add_threshold_changes
from fedvault.ledger.chain import Ledger
from fedvault.ledger.training.audits import get_rollback_prefix
from tests.support.audits import create_audit
from tests.support.consortium import create_digest, create_member, get_key
from tests.support.governance import build_task_creation
from tests.support.ledger_scenario import Scenario
from tests.support.memory_store import MemoryStore

MEMBER = "member-06"
SUSPENSION, REINSTATEMENT = (formats.SetState(MEMBER, state) for state in ("suspended", "active"))


@pytest.fixture
def scenario():
    return Scenario()


@pytest.fixture
def version_2_scenario(monkeypatch):
    monkeypatch.setattr("fedvault.ledger.chain.check_upgraded", lambda config, record: None)
    scenario = Scenario(version=2)
    scenario.ledger = Ledger(scenario.consortium.genesis, MemoryStore())
    scenario.commit(scenario.consortium.create_model(scenario.ledger.head))
    return scenario


def open_proposal(scenario, *changes):
    """Commit the proposal as `propose` completes it, with all approvals but the last. Return that one."""
    *records, last = scenario.create_approved_proposal(*add_threshold_changes(scenario.config, changes))
    scenario.commit(*records)
    return last


def execute_proposal(scenario, *changes):
    scenario.commit(open_proposal(scenario, *changes))


def assert_outdated(scenario, record, name):
    scenario.assert_refused(record, RefusedError, f"outdated, .* changed .*{name}")


def replace_admin_key(variant):
    return formats.EditOrganization(MEMBER, (formats.SetKey("admin", get_key(MEMBER, variant).public_key),))


def set_weights(weight):
    return [formats.SetWeight(f"member-0{index}", weight) for index in range(7)]


@pytest.mark.parametrize(
    ("change", "reversal", "name"),
    [
        (SUSPENSION, REINSTATEMENT, "state of member-06"),
        (replace_admin_key("stolen"), replace_admin_key("new"), "admin key of member-06"),
        (
            formats.SetTaskState("default", "paused"),
            formats.SetTaskState("default", "running"),
            "state of the task",
        ),
        (formats.SetAggregators((MEMBER,)), formats.SetAggregators(removed=(MEMBER,)), "aggregator"),
        (
            formats.SetRoles(MEMBER, removed=("storage",)),
            formats.SetRoles(MEMBER, ("storage",)),
            "storage role",
        ),
        (formats.SetParameters(rule="mean"), formats.SetParameters(rule="clipped_mean"), "rule"),
        (formats.SetWeight(MEMBER, 2), formats.SetWeight(MEMBER, 7), "weight of member-06"),
        (
            formats.SetPlan("default", (("steps", 5),)),
            formats.SetPlan("default", (("steps", None),)),
            "plan.steps",
        ),
        (
            formats.SetParticipants("default", removed=(MEMBER,)),
            formats.SetParticipants("default", (TaskParticipant(MEMBER, 7),)),
            "participation of member-06",
        ),
    ],
)
def test_duplicate_does_not_undo_a_later_decision(scenario, change, reversal, name):
    duplicate = open_proposal(scenario, change)
    execute_proposal(scenario, change)
    execute_proposal(scenario, reversal)
    assert_outdated(scenario, duplicate, name)
    execute_proposal(scenario, change)


def test_rollback_does_not_follow_another_that_it_did_not_know(scenario):
    scenario.run_round()
    rollback = formats.RollBack(1, create_digest("model", 1))
    duplicate = open_proposal(scenario, rollback)
    execute_proposal(scenario, rollback)
    scenario.run_round()
    assert_outdated(scenario, duplicate, "lineage")


def create_rollback(round_number):
    return formats.RollBack(round_number, create_digest("model", round_number))


@pytest.mark.parametrize("later_round_count", [1, 3])
def test_rollback_to_the_latest_model_is_outdated_by_a_new_model(scenario, later_round_count):
    scenario.run_round()
    approval = open_proposal(scenario, create_rollback(1))
    for _ in range(later_round_count):
        scenario.run_round()
    assert_outdated(scenario, approval, f"latest model, to model {1 + later_round_count}")
    execute_proposal(scenario, create_rollback(1))
    assert scenario.state.round.parent.round_number == 1


def test_restoration_is_outdated_by_a_new_model(scenario):
    scenario.run_round()
    execute_proposal(scenario, create_rollback(0))
    restoration = formats.Restoration("default", 1, scenario.state.rollbacks[-1].ledger_index)
    approval = open_proposal(scenario, create_rollback(1), restoration)
    scenario.run_round()
    assert_outdated(scenario, approval, "latest model")


def test_rollback_also_abandons_the_descendants_of_a_model_that_it_rejects(scenario):
    scenario.run_round()
    scenario.run_round()
    approval = open_proposal(scenario, create_rollback(1))
    scenario.run_round()
    scenario.commit(approval)
    assert scenario.state.round.parent.round_number == 1


def test_rollback_also_abandons_the_model_of_a_round_whose_update_it_revokes(scenario):
    consortium, ledger = scenario.consortium, scenario.ledger
    scenario.commit(*(consortium.create_update(ledger.head, name) for name in scenario.config.trainers))
    scenario.commit(consortium.create_close(ledger.head))
    revocation = formats.RevokeUpdate(1, MEMBER, scenario.state.round.find_update(MEMBER).fingerprint)
    approval = open_proposal(scenario, revocation, create_rollback(0))
    scenario.commit(consortium.create_model(ledger.head))
    scenario.commit(approval)
    assert scenario.state.round.parent.round_number == 0


@pytest.mark.parametrize("is_extended", [False, True])
def test_rollback_finishes_a_task_only_if_it_accepts_that(scenario, is_extended):
    execute_proposal(scenario, formats.SetPlan("default", (("last_round", 3),)))
    scenario.run_round()
    approval = open_proposal(scenario, create_rollback(0))
    scenario.run_round()
    for record in (approval, scenario.create_proposal(create_rollback(0))):
        scenario.assert_refused(record, InvalidInputError, "does not accept .* finished permanently")
    extension = formats.SetPlan("default", (("last_round", 6),))
    execute_proposal(
        scenario, create_rollback(0), extension if is_extended else formats.TaskFinish("default")
    )
    assert scenario.state.is_finished != is_extended


def test_annulment_and_revocation_do_not_undo_each_other(scenario):
    scenario.run_round()
    update = (
        1,
        MEMBER,
        scenario.ledger.begin_transition(scenario.ledger.head).find_round(1).find_update(MEMBER).fingerprint,
    )
    revocation, annulment = formats.RevokeUpdate(*update), formats.AnnulRevocation(*update)
    revocations = [open_proposal(scenario, revocation) for _ in range(3)]
    scenario.commit(*revocations[:2])
    annulments = [open_proposal(scenario, annulment) for _ in range(2)]
    scenario.commit(annulments[0])
    assert_outdated(scenario, revocations[2], "revocation")
    execute_proposal(scenario, revocation)
    assert_outdated(scenario, annulments[1], "revocation")


def test_copied_field_of_the_code_does_not_undo_a_newer_value(scenario):
    last_approval = open_proposal(scenario, formats.SetParameters(code=Code(3, 1)))
    execute_proposal(scenario, formats.SetParameters(code=Code(2, 4)))
    assert_outdated(scenario, last_approval, "parity_shards")


@pytest.mark.parametrize(
    ("changes", "name"),
    [
        ([formats.SetParameters(rule="mean")], "rule"),
        ([formats.SetParameters(deadline_seconds=5.0)], "deadline_seconds"),
        ([formats.SetWeight("member-00", 2)], "weight of member-00"),
    ],
)
def test_new_task_does_not_start_with_replaced_values(scenario, changes, name):
    last_approval = open_proposal(scenario, build_task_creation(scenario.ledger.head, "second"))
    execute_proposal(scenario, *changes)
    assert_outdated(scenario, last_approval, name)


def test_new_task_starts_without_a_trainer_that_has_joined_since(scenario):
    last_approval = open_proposal(scenario, build_task_creation(scenario.ledger.head, "second"))
    execute_proposal(scenario, formats.AddMember(create_member(7)))
    scenario.commit(last_approval)
    scenario.approve(last_approval, 5)
    assert scenario.config.all_trainers.keys() - scenario.config.for_task("second").trainers.keys() == {
        "member-07"
    }


def test_newcomer_gets_no_replaced_common_weight_but_keeps_a_chosen_one(scenario):
    execute_proposal(scenario, *set_weights(40))
    copied, chosen = (
        open_proposal(scenario, formats.AddMember(replace(create_member(7), weight=weight)))
        for weight in (40, 30)
    )
    execute_proposal(scenario, *set_weights(20))
    assert_outdated(scenario, copied, "common weight")
    scenario.commit(chosen)


@pytest.mark.parametrize(
    "change", [formats.SetState("member-05", "suspended"), formats.SetParameters(governance_threshold=6)]
)
def test_threshold_for_another_count_of_members_fails(scenario, change):
    last_approval = open_proposal(scenario, change)
    execute_proposal(scenario, SUSPENSION)
    assert_outdated(scenario, last_approval, "governance_threshold")


def test_concurrent_suspensions_succeed_if_the_thresholds_still_fit():
    """The quorum of both 10 and 9 is 7."""
    scenario = Scenario(11, min_updates=4)
    approvals = [
        open_proposal(scenario, formats.SetState(f"member-{index:02}", "suspended")) for index in (9, 10)
    ]
    scenario.commit(approvals[0])
    scenario.commit(approvals[1])
    assert (len(scenario.config.voters), scenario.config.governance_threshold) == (9, 7)


def test_unrelated_proposals_and_own_edits_outdate_nothing(scenario):
    changes = [
        replace_admin_key("new"),
        formats.SetWeight("member-00", 2),
        formats.SetParameters(rule="mean"),
    ]
    approvals = [open_proposal(scenario, change) for change in changes]
    scenario.commit(scenario.create_key_rotation(MEMBER, "admin"))
    scenario.commit(*reversed(approvals))
    assert scenario.config.members_by_name[MEMBER].admin_key == get_key(MEMBER, "new").public_key


def test_outdated_proposal_takes_no_further_approval(scenario):
    scenario.commit(proposal := scenario.create_proposal(formats.SetParameters(rule="mean")))
    execute_proposal(scenario, formats.SetParameters(rule="trimmed_mean"))
    assert_outdated(scenario, scenario.create_approval(proposal, "member-01"), "rule")


def test_execution_between_the_draft_and_its_record_counts(scenario):
    draft = scenario.create_proposal(formats.SetParameters(rule="mean")).proposal
    draft = replace(draft, nonce=scenario.state.record_count.to_bytes(formats.DRAFT_INDEX_BYTES) + bytes(24))
    signature = scenario.consortium.sign(scenario.config.members[0].admin_key, Tag.PROPOSAL, draft)
    execute_proposal(scenario, formats.SetParameters(rule="trimmed_mean"))
    assert_outdated(scenario, formats.ProposalRecord(draft, signature), "rule")


def test_upgrade_outdates_the_open_proposals(version_2_scenario):
    """No row of version 2 shows a change that was made and reversed within one round."""
    scenario, weight = version_2_scenario, version_2_scenario.config.weights[MEMBER]
    duplicate = open_proposal(scenario, formats.SetWeight(MEMBER, weight + 1))
    for value in (weight + 1, weight):
        execute_proposal(scenario, formats.SetWeight(MEMBER, value))
    scenario.consortium.commit_upgrades(scenario.ledger)
    scenario.assert_refused(duplicate, RefusedError, "outdated, because it precedes the upgrade")
    execute_proposal(scenario, formats.SetWeight(MEMBER, weight + 1))
    assert scenario.config.weights[MEMBER] == weight + 1


def test_version_2_executes_an_outdated_proposal(version_2_scenario):
    scenario = version_2_scenario
    outdated = open_proposal(scenario, formats.SetParameters(rule="mean"))
    execute_proposal(scenario, formats.SetParameters(rule="trimmed_mean"))
    scenario.commit(outdated)
    assert scenario.config.rule == "mean"


def test_upgrade_keeps_the_code_of_a_task_that_has_finished(version_2_scenario):
    scenario = version_2_scenario
    execute_proposal(scenario, formats.SetParameters(code=Code(4, 2)))
    execute_proposal(scenario, build_task_creation(scenario.ledger.head, "second"))
    execute_proposal(scenario, formats.SetTaskState("second", "finished"))
    assert Code(4, 2) not in scenario.config.earlier_codes
    scenario.consortium.commit_upgrades(scenario.ledger)
    assert Code(4, 2) in scenario.config.earlier_codes


def test_duplicate_dismissal_keeps_a_repeated_dispute(scenario):
    for _ in range(3):
        scenario.run_round()
    scenario.commit(create_audit(scenario.consortium, 2, "disputed"))
    dismissal = formats.DismissDispute(scenario.state.disputes[0])
    duplicate = open_proposal(scenario, dismissal)
    execute_proposal(scenario, dismissal, formats.RollBack(2, create_digest("model", 2)))
    detail = get_rollback_prefix(scenario.state.rollbacks[0].ledger_index)
    scenario.commit(create_audit(scenario.consortium, 2, "disputed", detail=detail))
    assert_outdated(scenario, duplicate, "lineage")
    assert scenario.state.disputes
