"""The validators alone cannot choose the trainers that approve a new reader, except by removing them.

Version 3 decides that with other predicates than version 4, and replays still run them.
"""

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.config import TaskParticipant
from fedvault.ledger.proposals.approvals import count_approvals
from fedvault.ledger.proposals.auditor_access import list_key_losses
from fedvault.ledger.proposals.governance_changes import apply_changes
from tests.support.consortium import create_encryption_key, create_member, get_key
from tests.support.governance import build_task_creation, create_auditor
from tests.support.ledger_scenario import Scenario

TRAINERS = [f"member-{index:02}" for index in range(7, 13)]
AUDITOR = create_auditor("auditor-1")
FEWER_UPDATES = formats.SetParameters(min_updates=5)


def create_trainer(index):
    return replace(create_member(index, node_count=0), validator=None, aggregator=None, roles=("trainer",))


def replace_key(name, key_name):
    key = create_encryption_key("other") if "decryption" in key_name else get_key(name, "other").public_key
    return formats.EditOrganization(name, (formats.SetKey(key_name, key),))


def replace_admin_key(name):
    return replace_key(name, "admin")


def create_reader_change(update_readers):
    return formats.SetTaskParameters("pair", formats.SetParameters(update_readers=update_readers))


pytestmark = pytest.mark.usefixtures("skip_upgrades")


@pytest.fixture(params=[3, 4])
def scenario(request, skip_upgrades):
    """7 members with every role, and 6 that only train. Two thirds of them are 9."""
    scenario = Scenario(version=request.param)
    scenario.commit_changes(*(formats.AddMember(create_trainer(index)) for index in range(7, 13)))
    scenario.run_round()
    return scenario


@pytest.mark.parametrize(
    "changes",
    [
        [*(formats.SetRoles(name, removed=("trainer",)) for name in TRAINERS), FEWER_UPDATES],
        [formats.SetParticipants("default", removed=tuple(TRAINERS)), FEWER_UPDATES],
        [replace_admin_key(name) for name in TRAINERS[:2]],
        *([replace_key(TRAINERS[0], key_name)] for key_name in ("submit", "client", "decryption", "monitor")),
        [replace_key(TRAINERS[0], "client"), formats.SetState(TRAINERS[0], "suspended")],
        [formats.AddMember(create_trainer(13))],
        [formats.AddMember(create_trainer(13)), formats.SetState("member-13", "suspended")],
    ],
)
def test_change_of_the_approvers_needs_two_thirds_of_the_trainers(scenario, changes):
    config = scenario.config
    scenario.commit(proposal := scenario.create_proposal(*changes))
    scenario.approve(proposal, *range(1, 8))
    assert scenario.config is config
    scenario.approve(proposal, 8)
    assert scenario.config != config and not scenario.state.proposals


def test_validators_alone_add_no_reader_after_taking_the_trainer_role_away(scenario):
    removals = (formats.SetRoles(name, removed=("trainer",)) for name in TRAINERS)
    scenario.commit_changes(*removals, FEWER_UPDATES)
    scenario.commit_changes(formats.AddAuditor(AUDITOR))
    assert AUDITOR not in scenario.config.auditors and scenario.config.trainers.keys() >= set(TRAINERS)


def test_suspended_trainers_still_count(scenario):
    scenario.commit_changes(*(formats.SetState(name, "suspended") for name in TRAINERS), FEWER_UPDATES)
    config = scenario.config
    assert len(config.trainers) == 7
    scenario.commit(proposal := scenario.create_proposal(*map(replace_admin_key, TRAINERS)))
    scenario.approve(proposal, *range(1, 7))
    assert scenario.config is config


def test_validators_alone_remove_trainers_that_are_down_and_then_admit_others(scenario):
    scenario.commit_changes(*(formats.SetState(name, "removed") for name in TRAINERS), FEWER_UPDATES)
    scenario.commit_changes(formats.AddMember(create_trainer(13)))
    assert scenario.config.trainers.keys() == {*scenario.config.voters, "member-13"}


def test_other_participant_of_two_approves_a_new_admin_key_but_no_new_participant(scenario):
    creation = build_task_creation(scenario.ledger.head, "pair", TRAINERS[:2])
    config = scenario.config.add_task(creation.config)

    def get_threshold(change):
        return count_approvals(config, [change], []).participants["pair"].threshold

    assert get_threshold(replace_admin_key(TRAINERS[0])) == 1
    assert get_threshold(formats.SetParticipants("pair", added=(TaskParticipant(TRAINERS[2], 1),))) == 2


def test_validators_alone_disable_a_submit_key_but_set_no_other(scenario):
    scenario.commit_changes(formats.EditOrganization(TRAINERS[0], (formats.SetKey("submit", None),)))
    assert scenario.config.trainers[TRAINERS[0]].submit_key is None
    scenario.commit_changes(replace_key(TRAINERS[0], "submit"))
    assert scenario.config.trainers[TRAINERS[0]].submit_key is None


@pytest.mark.parametrize("key_name", ["admin", "submit", "client", "decryption", "validator"])
@pytest.mark.parametrize("version", [3, 4])
def test_private_task_approves_new_trainer_keys_of_a_participant_with_the_validator_role(version, key_name):
    """Version 4 also guards a participant's validator key, and each key of the aggregator member-00."""
    scenario, names = Scenario(version=version), [f"member-{index:02}" for index in range(4, 7)]
    config = scenario.config.add_task(build_task_creation(scenario.ledger.head, "private", names).config)
    tallies = count_approvals(config, [replace_key(names[-1], key_name)], names[:1]).participants
    assert tallies == ({} if (version, key_name) == (3, "validator") else {"private": (names[:1], 2)})
    tallies = count_approvals(config, [replace_key("member-00", "client")], []).participants
    assert tallies == ({} if version == 3 else {"private": ([], 2)})


def test_version_2_asks_no_trainer(scenario):
    config = replace(scenario.config, version=2)
    assert not count_approvals(config, [replace_admin_key(TRAINERS[0])], []).participants


@pytest.mark.parametrize("key_name", ["admin", "decryption"])
@pytest.mark.parametrize("is_suspended", [False, True])
def test_new_key_of_a_suspended_auditor_needs_two_thirds_of_the_trainers(scenario, key_name, is_suspended):
    scenario.commit(proposal := scenario.create_proposal(formats.AddAuditor(AUDITOR)))
    scenario.approve(proposal, *range(1, 9))
    changes = [replace_key(AUDITOR.name, key_name), formats.SetState(AUDITOR.name, "suspended")]
    if is_suspended:
        scenario.commit_changes(changes.pop())
        assert scenario.config.auditors[-1].state == "suspended"
    config = scenario.config
    changes += list_key_losses(config, apply_changes(config, config, changes), ())
    assert not count_approvals(replace(config, version=2), changes, []).participants
    scenario.commit(proposal := scenario.create_proposal(*changes))
    scenario.approve(proposal, *range(1, 5))
    assert scenario.config is config
    scenario.approve(proposal, *range(5, 9))
    assert scenario.config != config and not scenario.state.proposals


@pytest.fixture
def unguarded_member(scenario):
    """A member whose keys the validators alone can replace. In version 4, only a non-trainer is one."""
    name = "member-06"
    if scenario.config.version >= 4:
        changes = formats.SetRoles(name, removed=("trainer",)), formats.AddMember(create_trainer(13))
        scenario.commit(proposal := scenario.create_proposal(*changes))
        scenario.approve(proposal, *range(1, 9))
        assert name not in scenario.config.trainers
    return name


@pytest.mark.parametrize("key_name", ["admin", "aggregator", "aggregator-decryption"])
def test_replaced_key_outdates_the_proposal_that_adds_its_aggregator(scenario, unguarded_member, key_name):
    name, aggregators = unguarded_member, scenario.config.aggregators
    change = formats.SetAggregators(added=(name,), removed=aggregators[:1])
    scenario.commit(proposal := scenario.create_proposal(change))
    scenario.approve(proposal, 1, 2, 3, *range(7, 13))
    scenario.commit_changes(replace_key(name, key_name))
    with pytest.raises(RefusedError, match=f"outdated.* the {key_name} key of {name};"):
        scenario.approve(proposal, 4)
    assert scenario.config.aggregators == aggregators


def test_other_participant_of_two_approves_a_new_admin_key_once_its_owner_reads_no_updates():
    scenario, name = Scenario(), "member-00"
    creation = build_task_creation(scenario.ledger.head, "pair", [name, "member-06"])
    config = scenario.config.add_task(creation.config)
    config = apply_changes(config, config, [create_reader_change("members")])
    changes = [formats.SetAggregators(removed=(name,)), create_reader_change("auditors")]
    assert count_approvals(config, [replace_admin_key(name)], []).participants["pair"].threshold == 2
    assert not count_approvals(config, changes, []).participants
    config = apply_changes(config, config, changes)
    assert count_approvals(config, [replace_admin_key(name)], []).participants["pair"].threshold == 1


def replace_key_as_validators(scenario, name, key_name="admin"):
    """Return the risk that a later proposal must state."""
    config = scenario.config
    scenario.commit_changes(replace_key(name, key_name))
    assert scenario.config != config
    return formats.KeyReplacement(name, scenario.state.record_count - 1)


def assert_risk_required(scenario, risk, *changes):
    match = f"does not accept that whoever got the keys of {risk.organization} .* index {risk.ledger_index} "
    for stated in ([], [replace(risk, ledger_index=risk.ledger_index - 1)]):
        scenario.assert_refused(scenario.create_proposal(*changes, *stated), InvalidInputError, match)


@pytest.mark.parametrize("key_name", ["admin", "aggregator", "aggregator-decryption"])
def test_new_aggregator_has_no_key_that_the_validators_alone_set(scenario, unguarded_member, key_name):
    name = unguarded_member
    risk = replace_key_as_validators(scenario, name, key_name)
    change = formats.SetAggregators(added=(name,), removed=scenario.config.aggregators[:1])
    assert_risk_required(scenario, risk, change)
    scenario.commit(proposal := scenario.create_proposal(change, risk))
    scenario.approve(proposal, *range(1, 5), *range(7, 10))
    assert name not in scenario.config.aggregators
    scenario.approve(proposal, 10)
    assert name in scenario.config.aggregators


def test_own_rotation_hides_no_key_replacement(scenario, unguarded_member):
    name = unguarded_member
    risk = replace_key_as_validators(scenario, name, "decryption")
    scenario.commit(scenario.create_key_rotation(name, "decryption"))
    roles = [] if name in scenario.config.trainers else [formats.SetRoles(name, added=("trainer",))]
    assert_risk_required(scenario, risk, *roles, formats.SetParameters(update_readers="members"))


def test_participants_approvals_admit_no_member_whose_keys_were_replaced_afterwards():
    scenario, name = Scenario(), "member-03"
    participants = [f"member-{index:02}" for index in range(4, 7)]
    scenario.commit_changes(build_task_creation(scenario.ledger.head, "private", participants))
    change = formats.SetParticipants("private", added=(TaskParticipant(name, 1),))
    scenario.commit(proposal := scenario.create_proposal(change))
    scenario.approve(proposal, 5, 6)
    replace_key_as_validators(scenario, name, "decryption")
    scenario.assert_refused(scenario.create_approval(proposal, "member-01"), InvalidInputError, "whoever")
    assert name not in scenario.config.for_task("private").trainers


@pytest.mark.parametrize("is_drafted_first", [False, True])
def test_new_participant_has_no_key_that_the_validators_alone_set(is_drafted_first):
    scenario, names = Scenario(), [f"member-{index:02}" for index in range(3)]
    scenario.commit_changes(build_task_creation(scenario.ledger.head, "private", names))
    change = formats.SetParticipants("private", added=(TaskParticipant("member-06", 1),))
    if is_drafted_first:
        scenario.commit(proposal := scenario.create_proposal(change))
    risk = replace_key_as_validators(scenario, "member-06")
    if is_drafted_first:
        scenario.assert_refused(scenario.create_approval(proposal, "member-01"), InvalidInputError, "whoever")
    assert_risk_required(scenario, risk, change)
    scenario.commit_changes(change, risk)
    assert "member-06" in scenario.config.for_task("private").trainers


def test_key_replacement_is_no_risk_if_only_the_validators_approve():
    scenario, name = Scenario(), "member-06"
    replace_key_as_validators(scenario, name)
    scenario.commit_changes(formats.SetAggregators(added=(name,), removed=scenario.config.aggregators[:1]))
    assert name in scenario.config.aggregators


def test_own_rotation_and_disabled_submit_key_are_no_key_replacement(scenario):
    name = "member-06"
    change = formats.SetAggregators(added=(name,), removed=scenario.config.aggregators[:1])
    scenario.commit(proposal := scenario.create_proposal(change))
    scenario.commit(scenario.create_key_rotation(name, "decryption"))
    scenario.commit_changes(formats.EditOrganization(name, (formats.SetKey("submit", None),)))
    scenario.approve(proposal, *range(1, 5), *range(7, 11))
    assert name in scenario.config.aggregators
