"""Key shares of finished tasks, and the guard for the last auditor that reads every round."""

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.config import KeyId, WrappedSecret
from fedvault.formats.key_records import SecretShare
from fedvault.formats.round_ids import TaskRound
from fedvault.formats.v2 import Version3UpgradeRecord
from fedvault.ledger.access.group_keys import MAX_ROW_SECRETS
from fedvault.ledger.proposals.governance_changes import get_organization
from fedvault.ledger.proposals.key_replacements import list_key_replacements
from fedvault.ledger.transition import DuplicateRecordError
from fedvault.remote.keyring import fetch_group_key
from tests.support.consortium import create_digest, create_encryption_key, create_member, get_key
from tests.support.governance import build_task_creation, create_auditor
from tests.support.ledger_scenario import Scenario
from tests.support.local_ledger import LocalLedgerClient
from tests.unit.ledger.support import get_outcome
from tests.unit.ledger.task_scenario import PARTICIPANTS, TASK, TaskScenario
from tests.unit.network.support import run_async

OLD, NEW = "auditor-0", "auditor-1"
ADDITION, REMOVAL = formats.AddAuditor(create_auditor(NEW)), formats.SetState(OLD, "removed")
NEW_ADMIN_KEY = formats.SetKey("admin", get_key("other", "admin").public_key)
NEW_DECRYPTION_KEY = formats.SetKey("decryption", create_encryption_key("other"))


@pytest.fixture
def scenario():
    """TASK has finished. Model 0 has generation 1 of its key, and the final model 2 has generation 2."""
    scenario = TaskScenario()
    scenario.commit_changes(formats.RotateGroupKey("models", TASK))
    for _ in range(2):
        scenario.consortium.run_round(scenario.ledger, TASK)
    scenario.commit_changes(formats.SetTaskState(TASK, "finished"))
    return scenario


def is_key_entitled(scenario, reader_key, group, generation, task=TASK):
    share = SecretShare(KeyId(task, group, generation), WrappedSecret(reader_key, bytes(range(80))))
    return get_outcome(scenario.ledger, scenario.create_shares("member-00", share)) == "valid"


def is_entitled(scenario, name, group="updates", generation=1):
    return is_key_entitled(
        scenario, get_organization(scenario.config, name).decryption_key, group, generation
    )


def test_each_reader_of_a_finished_task_gets_its_keys_for_a_new_decryption_key(scenario):
    participant, outsider = PARTICIPANTS[0], "member-00"
    for name in (OLD, participant, outsider):
        scenario.commit(scenario.create_key_rotation(name, "decryption"))
    assert is_entitled(scenario, OLD) and is_entitled(scenario, participant, "models", 2)
    assert not is_entitled(scenario, participant) and not is_entitled(scenario, outsider, "models", 2)
    assert not is_key_entitled(
        scenario, scenario.config.all_aggregators[outsider].decryption_key, "models", 2
    )
    assert not is_entitled(scenario, participant, "models", 1)
    scenario.commit_changes(formats.RollBack(0, create_digest("model", TaskRound(TASK, 0)), TASK))
    assert is_entitled(scenario, participant, "models", 1)


@pytest.mark.parametrize(
    ("name", "changes"),
    [
        (NEW, [ADDITION]),
        (OLD, [formats.SetState(OLD, "suspended"), formats.SetState(OLD, "active")]),
        (OLD, [formats.EditOrganization(OLD, (NEW_ADMIN_KEY,))]),
    ],
)
def test_admitted_auditor_needs_two_thirds_of_the_remaining_participants(scenario, name, changes):
    for change in changes:
        scenario.commit_changes(change)
    approval = formats.ApproveAuditors(TASK, (name,), tuple(PARTICIPANTS))
    risks = list_key_replacements(scenario.ledger.tables, [name])
    scenario.commit(proposal := scenario.create_proposal(approval, *risks))
    scenario.approve(proposal, 1, 2, 3, 4)
    assert scenario.state.proposals and not is_entitled(scenario, name)
    scenario.commit_changes(formats.SetState(PARTICIPANTS[-1], "suspended"))
    scenario.assert_refused(scenario.create_approval(proposal, "member-04"), DuplicateRecordError)
    scenario.commit_changes(formats.SetState(PARTICIPANTS[-1], "removed"))
    scenario.approve(proposal, 4)
    assert not scenario.state.proposals and is_entitled(scenario, name)


@pytest.mark.parametrize(
    ("task", "auditor", "participants", "expected"),
    [
        (TASK, OLD, PARTICIPANTS[:1], "invalid_input"),
        (TASK, "member-00", PARTICIPANTS, "unauthorized"),
        ("default", OLD, PARTICIPANTS, "invalid_input"),
        (TASK.upper(), OLD, PARTICIPANTS, "not_found"),
    ],
)
def test_approval_names_a_finished_task_and_all_its_participants(
    scenario, task, auditor, participants, expected
):
    proposal = scenario.create_proposal(formats.ApproveAuditors(task, (auditor,), tuple(participants)))
    assert get_outcome(scenario.ledger, proposal) == expected


def test_removal_of_an_auditor_needs_the_confirmation_of_one_that_remains(scenario):
    scenario.commit_changes(ADDITION)
    confirmation = scenario.create_key_confirmation(NEW)
    scenario.commit(own := scenario.create_key_confirmation(OLD))
    scenario.assert_refused(replace(confirmation, signature=own.signature))
    scenario.assert_refused(scenario.create_key_confirmation("member-00"))
    scenario.assert_refused(scenario.create_proposal(REMOVAL), InvalidInputError, "no auditor could read")
    scenario.commit(confirmation)
    assert get_outcome(scenario.ledger, scenario.create_key_confirmation(NEW)) == "duplicate"
    for change in (formats.SetState(NEW, "suspended"), formats.EditOrganization(NEW, (NEW_ADMIN_KEY,))):
        scenario.assert_refused(scenario.create_proposal(REMOVAL, change), InvalidInputError)
    scenario.commit_changes(REMOVAL)


@pytest.mark.parametrize("event", ["suspension", "rotation"])
def test_confirmation_is_void_once_its_auditor_may_lack_a_generation(scenario, event):
    scenario.commit_changes(ADDITION)
    scenario.commit(confirmation := scenario.create_key_confirmation(NEW))
    *records, last_approval = scenario.create_approved_proposal(REMOVAL)
    scenario.commit(*records)
    if event == "rotation":
        scenario.commit(scenario.create_key_rotation(NEW, "decryption"))
    else:
        for state in ("suspended", "active"):
            scenario.commit_changes(formats.SetState(NEW, state))
    assert get_outcome(scenario.ledger, confirmation) == "replay"
    scenario.assert_refused(last_approval, InvalidInputError, "no auditor could read")
    scenario.commit(scenario.create_key_confirmation(NEW), last_approval)


def test_only_auditor_is_suspended_and_recovered_but_its_key_is_replaced_only_as_a_risk(scenario):
    scenario.commit_changes(
        formats.SetState(OLD, "suspended"), formats.EditOrganization(OLD, (NEW_ADMIN_KEY,))
    )
    changes = formats.SetState(OLD, "active"), formats.EditOrganization(OLD, (NEW_DECRYPTION_KEY,))
    scenario.assert_refused(scenario.create_proposal(*changes), InvalidInputError, "does not accept")
    scenario.commit_changes(*changes, formats.KeyLoss(OLD))


@run_async
async def test_invalid_shares_do_not_enlarge_one_reply(tmp_path):
    scenario = Scenario(80)
    key_id = KeyId("default", "models", 0)
    expected = list(scenario.config.get_group_key("models").wrapped_secrets)
    for index, signer in enumerate(scenario.config.members):
        added = [WrappedSecret(item.decryption_key, bytes([index]) * 128) for item in scenario.config.members]
        scenario.commit(scenario.create_shares(signer.name, *(SecretShare(key_id, item) for item in added)))
        expected += added
    client = LocalLedgerClient(scenario.ledger, tmp_path)
    assert list((await fetch_group_key(client, client.head, key_id)).wrapped_secrets) == expected
    assert len(expected) > 3 * MAX_ROW_SECRETS and max(client.reply_sizes) < 2**19


def test_withheld_task_stays_withheld_once_its_participants_are_the_only_voters():
    scenario = Scenario()
    *participants, outsider = scenario.config.voters
    scenario.commit_changes(build_task_creation(scenario.ledger.head, TASK, participants))
    scenario.consortium.run_round(scenario.ledger, TASK)
    scenario.commit_changes(formats.SetTaskState(TASK, "finished"))
    scenario.commit_changes(ADDITION)
    scenario.commit_changes(formats.SetState(outsider, "suspended"))
    assert not is_entitled(scenario, NEW)
    scenario.commit_changes(formats.ApproveAuditors(TASK, (NEW,), tuple(participants)))
    assert is_entitled(scenario, NEW)


@pytest.mark.parametrize("are_trainers_the_voters", [True, False])
def test_later_member_reads_the_final_default_model_only_if_the_participants_admitted_it(
    are_trainers_the_voters,
):
    scenario, newcomer = Scenario(), create_member(7)
    scenario.run_round()
    if not are_trainers_the_voters:
        scenario.commit_changes(formats.SetRoles("member-06", removed=("trainer",)))
    scenario.commit_changes(formats.SetTaskState("default", "finished"))
    scenario.commit_changes(formats.AddMember(newcomer))
    scenario.commit(scenario.create_key_rotation("member-01", "decryption"))
    keys = (newcomer.decryption_key, scenario.config.trainers["member-01"].decryption_key)
    entitlements = [is_key_entitled(scenario, key, "models", 0, "default") for key in keys]
    assert entitlements == [are_trainers_the_voters, True]


def test_open_approval_does_not_cover_a_later_admission(scenario):
    approval = formats.ApproveAuditors(TASK, (OLD,), tuple(PARTICIPANTS))
    scenario.commit(proposal := scenario.create_proposal(approval))
    scenario.approve(proposal, 1, 2, 3, 4)
    scenario.commit_changes(formats.EditOrganization(OLD, (NEW_ADMIN_KEY,)))
    with pytest.raises(RefusedError, match=f"outdated, .* the admission of {OLD}"):
        scenario.approve(proposal, 5, 6)
    assert not is_entitled(scenario, OLD)


@pytest.mark.parametrize("is_approved", [True, False])
def test_later_voters_do_not_change_the_approval_of_an_auditor_of_version_2(monkeypatch, is_approved):
    monkeypatch.setattr("fedvault.ledger.chain.check_upgraded", lambda config, record: None)
    scenario, newcomer = Scenario(version=2), create_member(7)
    scenario.commit_changes(build_task_creation(scenario.ledger.head, TASK, list(scenario.config.voters)))
    scenario.consortium.run_round(scenario.ledger, TASK)
    scenario.commit_changes(formats.SetTaskState(TASK, "finished"))
    if not is_approved:
        scenario.commit_changes(formats.AddMember(newcomer))
    scenario.commit_changes(ADDITION)
    scenario.commit(Version3UpgradeRecord())
    assert is_entitled(scenario, NEW) == is_approved
    change = formats.AddMember(newcomer) if is_approved else formats.SetState(newcomer.name, "suspended")
    scenario.commit_changes(change)
    assert not scenario.state.proposals and is_entitled(scenario, NEW) == is_approved
    for state in ("suspended", "active"):
        scenario.commit_changes(formats.SetState(NEW, state))
    assert not is_entitled(scenario, NEW)


@pytest.mark.parametrize("is_drafted_first", [False, True])
@pytest.mark.parametrize("is_suspended", [False, True])
def test_approval_of_an_auditor_states_a_key_that_the_validators_alone_set(
    scenario, is_suspended, is_drafted_first
):
    changes = [formats.ApproveAuditors(TASK, (OLD,), tuple(PARTICIPANTS))]
    if is_suspended:
        scenario.commit_changes(formats.SetState(OLD, "suspended"))
        changes.insert(0, formats.SetState(OLD, "active"))
    if is_drafted_first:
        scenario.commit(proposal := scenario.create_proposal(*changes))
    scenario.commit_changes(formats.EditOrganization(OLD, (NEW_ADMIN_KEY,)))
    risk = formats.KeyReplacement(OLD, scenario.state.record_count - 1)
    if is_drafted_first:
        approval = scenario.create_approval(proposal, "member-01")
        scenario.assert_refused(approval, (InvalidInputError, RefusedError), "whoever got the keys|outdated")
    scenario.assert_refused(scenario.create_proposal(*changes), InvalidInputError, f"the keys of {OLD} ")
    scenario.commit(proposal := scenario.create_proposal(*changes, risk))
    scenario.approve(proposal, *range(1, 6))
    assert is_entitled(scenario, OLD)
