"""Proposals that concern masked tasks. The validators alone cannot expose a masked update."""

from itertools import combinations

import pytest
from msgspec.structs import replace
from nacl.bindings import crypto_sign_ed25519_pk_to_curve25519

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.config import Endpoint, Inspector
from fedvault.formats.round_ids import TaskRound
from fedvault.governance.proposals import add_threshold_changes
from fedvault.ledger.proposals.approvals import count_approvals
from fedvault.ledger.proposals.governance_changes import apply_changes
from fedvault.ledger.proposals.inspector_changes import map_reading_inspectors
from fedvault.ledger.proposals.investigations import list_investigators
from fedvault.ledger.proposals.risks import compute_exposure, list_added_risks
from tests.support.consortium import (
    MASKABLE_COLUMN_COUNT,
    create_encryption_key,
    create_inspector,
    create_member,
    get_key,
)
from tests.support.governance import TASK_SPEC, build_key_edit, build_task_creation, create_auditor
from tests.support.ledger_scenario import Scenario

TASK = "masked"
VALIDATORS = [f"member-{index:02}" for index in range(4)]
TRAINERS = [f"member-{index:02}" for index in range(4, 9)]
# The participants of TASK. Its 2 validators are under a third of them.
PARTICIPANTS = (*VALIDATORS[:2], *TRAINERS)
VICTIM = TRAINERS[0]
MASKING = formats.SetPrivacy("default", "masked")


def create_trainer(index):
    return replace(create_member(index, node_count=0), validator=None, aggregator=None, roles=("trainer",))


def create_hosted_inspector(name):
    return Inspector(name, Endpoint("127.0.0.1:8000", get_key(name, "inspector").public_key))


def replace_key(name, key_name):
    key = create_encryption_key("other") if "decryption" in key_name else get_key(name, "other").public_key
    return formats.EditOrganization(name, (formats.SetKey(key_name, key),))


def propose_changes(scenario, *changes, approvers=None):
    """Draft `changes` with their thresholds and risks, and return whether `approvers` execute them.

    By default every active member approves.
    """
    config = scenario.config
    changes = add_threshold_changes(config, changes)
    changes += list_added_risks(config, config, apply_changes(config, config, changes))
    scenario.commit(proposal := scenario.create_proposal(*changes))
    for name in approvers or config.active_members:
        counts = count_approvals(config, changes, [name]).has_approver(name)
        if scenario.state.proposals and name != proposal.member and counts:
            scenario.commit(scenario.create_approval(proposal, name))
    if is_open := bool(scenario.state.proposals):
        scenario.commit(scenario.create_withdrawal(proposal))
    return not is_open


def build_creation(scenario, name, participants, privacy):
    creation = build_task_creation(scenario.ledger.head, name, participants).config
    return formats.CreateTask(replace(creation, rounds=replace(creation.rounds, privacy=privacy)))


def build_investigation(member=VICTIM, auditor="auditor-0", round_number=1, participants=PARTICIPANTS):
    return formats.Investigate(TASK, round_number, member, auditor, participants)


def get_investigators(scenario, member=VICTIM, record_count=None):
    record_count = record_count or scenario.state.record_count
    tables = scenario.ledger.tables
    return list_investigators(tables, scenario.config, TaskRound(TASK, 1), member, record_count)


@pytest.fixture
def scenario():
    """`default` has only the validators, so it protects nothing of TASK, which has finished its round 1."""
    scenario = Scenario(4, privacy="masked")
    assert propose_changes(scenario, formats.SetParticipants("default"))
    assert propose_changes(scenario, *(formats.AddMember(create_trainer(index)) for index in range(4, 10)))
    assert propose_changes(scenario, build_creation(scenario, TASK, PARTICIPANTS, "masked"))
    for _ in range(2):
        scenario.consortium.run_round(scenario.ledger, TASK)
    return scenario


def set_parameters(**fields):
    return formats.SetTaskParameters(TASK, formats.SetParameters(**fields))


EXPOSING_CHANGES = {
    "neutral inspector": [formats.AddInspector(create_inspector(3))],
    "member as inspector": [formats.AddInspector(create_hosted_inspector("member-00"))],
    "removed inspector": [formats.RemoveInspector("inspector-0")],
    "auditor": [formats.AddAuditor(create_auditor("auditor-1"))],
    "aggregator": [formats.SetAggregators(("member-03",), ("member-02",))],
    "participant": [formats.SetParticipants(TASK, (formats.TaskParticipant("member-09", 1),))],
    "removed participant": [formats.SetParticipants(TASK, (), (VICTIM,)), set_parameters(min_updates=5)],
    "trainer role": [formats.SetRoles(VICTIM, removed=("trainer",)), set_parameters(min_updates=5)],
    "weight": [formats.SetWeight(VICTIM, 50, TASK)],
    "exposure": [formats.SetWeight(VICTIM, 5000, TASK)],
    "initial_bound": [formats.SetPrivacy(TASK, initial_bound=1e6)],
    "suspension": [formats.SetState(VICTIM, "suspended")],
    "removal": [formats.SetState(VICTIM, "removed")],
    "investigation": [build_investigation()],
    **{
        f"{key_name} key of {name}": [replace_key(name, key_name)]
        for name, key_names in (
            ("inspector-0", ("admin", "client", "inspector")),
            ("auditor-0", ("admin", "client")),
            ("member-02", ("admin", "aggregator", "aggregator-decryption")),
            ("member-01", ("admin", "validator")),
            (VICTIM, ("admin", "submit", "client", "decryption")),
        )
        for key_name in key_names
    },
}


@pytest.mark.parametrize("name", EXPOSING_CHANGES)
def test_change_that_can_expose_an_update_needs_two_thirds_of_the_participants(scenario, name):
    """Without one of 7 participants, the default min_updates falls from 5 to 3."""
    changes = EXPOSING_CHANGES[name]
    assert not propose_changes(scenario, *changes, approvers=[*VALIDATORS, *TRAINERS[-2:]])
    assert propose_changes(scenario, *changes, approvers=[*VALIDATORS, *TRAINERS[-3:]])


@pytest.mark.parametrize("state", ["suspended", "removed"])
def test_suspensions_expose_no_update(scenario, state):
    """The validators shrink the task as far as they can alone, and then try each other change."""

    def exclude_trainers(names, min_updates):
        changes = (formats.SetState(name, state) for name in names)
        return propose_changes(
            scenario, *changes, set_parameters(min_updates=min_updates), approvers=VALIDATORS
        )

    assert exclude_trainers(TRAINERS[-2:], 5)
    assert not exclude_trainers(TRAINERS[1:3], 3) and not exclude_trainers([], 4)
    for names, min_updates in ((TRAINERS[1:2], 5), (TRAINERS[1:3], 2), (TRAINERS[:3], 2)):
        with pytest.raises(InvalidInputError, match=r"min_updates|active participants"):
            exclude_trainers(names, min_updates)
    for name, changes in EXPOSING_CHANGES.items():
        if name not in ("removed participant", "trainer role"):
            assert not propose_changes(scenario, *changes, approvers=VALIDATORS), name
    config = scenario.config.for_task(TASK)
    assert config.rounds.min_updates - len(config.trainers.keys() & VALIDATORS) == 3


def test_pause_does_not_let_the_validators_shrink_a_task(scenario):
    assert propose_changes(scenario, formats.SetTaskState(TASK, "paused"), approvers=VALIDATORS)
    suspensions = [formats.SetState(name, "suspended") for name in TRAINERS[1:]]
    assert not propose_changes(scenario, *suspensions, approvers=VALIDATORS)
    assert propose_changes(
        scenario, *suspensions, formats.SetTaskState(TASK, "finished"), approvers=VALIDATORS
    )


def test_no_two_steps_of_the_validators_lower_a_participants_threshold(scenario):
    config = scenario.config
    for names in combinations(TRAINERS, 2):
        changes = [*(formats.SetState(name, "suspended") for name in names), set_parameters(min_updates=5)]
        result = apply_changes(config, config, changes)
        tallies = count_approvals(result, EXPOSING_CHANGES["neutral inspector"], VALIDATORS).participants
        assert tallies[TASK] == (VALIDATORS[:2], 5)


def test_plaintext_task_has_no_delta_bits(scenario):
    assert propose_changes(scenario, build_creation(scenario, "plain", TRAINERS, "plaintext"))
    proposal = scenario.create_proposal(formats.SetPrivacy("plain", delta_bits=8))
    scenario.assert_refused(proposal, InvalidInputError, "delta_bits.* without privacy")


def test_plaintext_task_beside_a_masked_default_needs_its_participants(scenario):
    creation = build_creation(scenario, "plain", TRAINERS, "plaintext")
    assert not propose_changes(scenario, creation, approvers=VALIDATORS)
    assert propose_changes(scenario, creation)


@pytest.mark.parametrize(
    ("change", "match"),
    [
        (formats.SetPrivacy(TASK, "plaintext"), "never becomes plaintext"),
        (set_parameters(rule="mean"), "clipped_mean"),
        (set_parameters(rule="trimmed_mean"), "clipped_mean"),
        (set_parameters(min_updates=4), "at least 5"),
        (formats.SetPrivacy(TASK, replayer="inspector-0"), "an auditor or a member"),
        (formats.SetState("inspector-0", "suspended"), "--remove-inspector"),
        (formats.AddInspector(create_inspector(0)), "already an inspector"),
        (formats.AddInspector(replace(create_inspector(3), name="member-03")), "already registered"),
        (formats.AddInspector(replace(create_inspector(3), client_key=None)), "a neutral organization"),
        (formats.AddAuditor(create_auditor("Inspector-0")), "same name"),
    ],
)
def test_invalid_change_of_a_masked_task_is_refused(scenario, change, match):
    scenario.assert_refused(scenario.create_proposal(change), InvalidInputError, match)


def test_masked_task_keeps_an_inspector(scenario):
    removals = [formats.RemoveInspector(name) for name in scenario.config.active_inspectors]
    scenario.assert_refused(scenario.create_proposal(*removals), InvalidInputError, "at least one inspector")


def test_masked_task_takes_no_101st_trainer():
    scenario = Scenario(100, privacy="masked")
    changes = add_threshold_changes(scenario.config, [formats.AddMember(create_trainer(100))])
    scenario.assert_refused(scenario.create_proposal(*changes), InvalidInputError, "101, expected 3 to 100")


def test_existing_task_is_masked_from_its_next_round():
    scenario = Scenario(7, min_updates=3, column_count=MASKABLE_COLUMN_COUNT)
    scenario.run_round()
    scenario.assert_refused(scenario.create_proposal(MASKING), InvalidInputError, "min_updates")
    assert propose_changes(scenario, formats.AddInspector(create_inspector(0)), MASKING)
    assert scenario.state.masked_round is None and scenario.config.rounds.min_updates == 5
    scenario.run_round()
    assert scenario.state.masked_round
    scenario.run_round()


@pytest.mark.parametrize("version", [2, 3])
def test_earlier_version_takes_no_masks(version, skip_upgrades):
    scenario = Scenario(4, version=version)
    creation = build_creation(scenario, TASK, None, "masked")
    for change in (formats.AddInspector(create_inspector(0)), MASKING, build_investigation(), creation):
        scenario.assert_refused(scenario.create_proposal(change), InvalidInputError, "version")


def assert_access_stated(scenario, inspector, *changes):
    changes = add_threshold_changes(scenario.config, changes)
    match = f"does not accept that {inspector} can read every masked update"
    scenario.assert_refused(scenario.create_proposal(*changes), InvalidInputError, match)
    assert propose_changes(scenario, *changes)


@pytest.mark.parametrize("name", ["member-01", "auditor-0"])
def test_reader_of_models_inspects_only_as_a_risk(scenario, name):
    assert_access_stated(scenario, name, formats.AddInspector(create_hosted_inspector(name)))
    assert_access_stated(scenario, name, build_creation(scenario, "other", VALIDATORS, "masked"))


def test_masking_states_an_inspector_that_was_added_earlier():
    scenario = Scenario(4, column_count=MASKABLE_COLUMN_COUNT)
    assert propose_changes(scenario, formats.AddInspector(create_hosted_inspector("auditor-0")))
    assert_access_stated(scenario, "auditor-0", MASKING)


def test_former_inspector_becomes_a_participant_only_as_a_risk(scenario):
    name = "member-09"
    assert propose_changes(scenario, formats.AddInspector(create_hosted_inspector(name)))
    assert propose_changes(scenario, formats.RemoveInspector(name))
    assert_access_stated(scenario, name, formats.SetParticipants(TASK, (formats.TaskParticipant(name, 1),)))


def test_keys_of_a_former_inspector_are_recognized_under_another_name(scenario):
    assert propose_changes(scenario, formats.RemoveInspector("inspector-0"))
    inspector, auditor = create_inspector(0), create_auditor("auditor-1")
    copied = formats.AddAuditor(replace(auditor, admin_key=inspector.admin_key))
    scenario.assert_refused(scenario.create_proposal(copied), InvalidInputError, "same public key")
    converted = crypto_sign_ed25519_pk_to_curve25519(inspector.endpoint.public_key)
    assert_access_stated(
        scenario, "inspector-0", formats.AddAuditor(replace(auditor, decryption_key=converted))
    )
    assert map_reading_inspectors(scenario.config) == {"inspector-0": "auditor-1"}


def test_removed_member_stops_inspecting(scenario):
    assert propose_changes(scenario, formats.AddInspector(create_hosted_inspector("member-09")))
    assert not propose_changes(scenario, formats.SetState("member-09", "removed"), approvers=VALIDATORS)
    assert propose_changes(scenario, formats.SetState("member-09", "removed"))
    assert get_key("member-09", "inspector").public_key not in scenario.config.identities


@pytest.mark.parametrize("name", ["inspector-0", "member-01", "auditor-0"])
def test_inspector_edits_its_own_key_and_address(scenario, name):
    if name not in scenario.config.active_inspectors:
        assert propose_changes(scenario, formats.AddInspector(create_hosted_inspector(name)))
    old_key, key = get_key(name, "inspector").public_key, get_key(name, "other")
    unproved = formats.SetKey("inspector", key.public_key)
    scenario.assert_refused(scenario.create_edit(name, unproved), InvalidInputError, "proof of possession")
    edits = build_key_edit(name, "inspector", key), formats.SetAddress("inspector", "a.example:1")
    scenario.commit(scenario.create_edit(name, *edits))
    config = scenario.config
    assert config.active_inspectors[name].endpoint == Endpoint("a.example:1", key.public_key)
    assert config.identities[key.public_key].role == "inspector" and old_key not in config.identities
    scenario.consortium.run_round(scenario.ledger, TASK)


def test_round_ends_once_a_majority_of_its_inspectors_is_replaced(scenario):
    def get_round_number():
        return scenario.state.for_task(TASK).round.number

    assert propose_changes(scenario, formats.RemoveInspector("inspector-0")) and get_round_number() == 2
    assert propose_changes(scenario, replace_key("inspector-1", "inspector")) and get_round_number() == 3
    assert list(scenario.ledger.head.for_task(TASK).round_config.active_inspectors) == [
        "inspector-1",
        "inspector-2",
    ]


def test_investigation_opens_one_update_to_one_auditor(scenario):
    assert propose_changes(scenario, formats.AddAuditor(create_auditor("auditor-1")))
    record_count = scenario.state.record_count
    assert propose_changes(scenario, build_investigation())
    assert get_investigators(scenario) == ["auditor-0"]
    assert get_investigators(scenario, TRAINERS[1]) == get_investigators(scenario, VICTIM, record_count) == []


@pytest.mark.parametrize(
    ("fields", "error_type", "match"),
    [
        ({"participants": tuple(VALIDATORS)}, InvalidInputError, "expected the trainers"),
        ({"participants": ()}, InvalidInputError, "expected the trainers"),
        ({"auditor": "member-00"}, RefusedError, "not an active auditor"),
        ({"member": "member-09"}, RefusedError, "no certified update"),
        ({"round_number": 9}, RefusedError, "no certified update"),
    ],
)
def test_invalid_investigation_is_refused(scenario, fields, error_type, match):
    scenario.assert_refused(scenario.create_proposal(build_investigation(**fields)), error_type, match)


def test_validators_alone_investigate_no_finished_task(scenario):
    assert propose_changes(scenario, formats.SetTaskState(TASK, "finished"), approvers=VALIDATORS)
    removals = [formats.SetState(name, "removed") for name in TRAINERS[-2:]]
    assert propose_changes(scenario, *removals, approvers=VALIDATORS)
    assert not propose_changes(scenario, build_investigation(), approvers=[*VALIDATORS, *TRAINERS[:2]])
    assert propose_changes(scenario, build_investigation(TRAINERS[1]))
    replacements = [replace_key(name, "admin") for name in TRAINERS[:3]]
    assert propose_changes(scenario, *replacements, approvers=VALIDATORS)
    scenario.assert_refused(scenario.create_proposal(build_investigation()), match="has replaced a key")


@pytest.mark.parametrize(
    "change", [replace_key("auditor-0", "client"), formats.SetState("auditor-0", "suspended")]
)
def test_validators_do_not_inherit_an_approved_investigation(scenario, change):
    assert propose_changes(scenario, build_investigation(), formats.SetTaskState(TASK, "finished"))
    scenario.commit(scenario.create_key_rotation("auditor-0", "admin"))
    assert get_investigators(scenario) == ["auditor-0"]
    assert propose_changes(scenario, change, approvers=VALIDATORS)
    assert get_investigators(scenario) == []


def test_investigation_states_an_auditor_key_that_the_validators_alone_set(scenario):
    assert propose_changes(scenario, formats.SetTaskState(TASK, "finished"), approvers=VALIDATORS)
    assert propose_changes(scenario, replace_key("auditor-0", "client"), approvers=VALIDATORS)
    scenario.assert_refused(scenario.create_proposal(build_investigation()), InvalidInputError, "whoever got")


@pytest.mark.parametrize(
    "change", [formats.AddInspector(create_inspector(3)), replace_key("inspector-0", "inspector")]
)
def test_new_task_gets_no_inspector_that_its_participants_did_not_see(scenario, change):
    assert propose_changes(scenario, formats.SetTaskState(TASK, "finished"), approvers=VALIDATORS)
    scenario.commit(
        proposal := scenario.create_proposal(build_creation(scenario, "next", TRAINERS, "masked"))
    )
    scenario.approve(proposal, 1, *range(4, 9))
    scenario.commit_changes(change)
    scenario.assert_refused(scenario.create_approval(proposal, "member-02"), match="outdated.* of inspector-")


def test_new_task_states_an_inspector_key_that_the_validators_alone_set(scenario):
    assert propose_changes(scenario, formats.SetTaskState(TASK, "finished"), approvers=VALIDATORS)
    assert propose_changes(scenario, replace_key("inspector-0", "admin"), approvers=VALIDATORS)
    proposal = scenario.create_proposal(build_creation(scenario, "next", TRAINERS, "masked"))
    scenario.assert_refused(proposal, InvalidInputError, "whoever got the keys of inspector-0")


def test_model_that_an_inspectors_sums_reveal_is_not_masked():
    scenario = Scenario(4, inspector_count=1, column_count=MASKABLE_COLUMN_COUNT - 1)
    scenario.assert_refused(
        scenario.create_proposal(MASKING), InvalidInputError, "is 2236, .* learns 256 sums"
    )
    scenario = Scenario(4, inspector_count=1, column_count=MASKABLE_COLUMN_COUNT)
    assert propose_changes(scenario, MASKING)
    creation = build_task_creation(scenario.ledger.head, "small", spec=TASK_SPEC)
    scenario.assert_refused(
        scenario.create_proposal(creation), InvalidInputError, "'small' is 32, .* 256 sums"
    )


@pytest.mark.parametrize("is_masked_first", [False, True])
def test_weights_that_g_members_expose_are_a_risk_of_a_masked_task(is_masked_first):
    """With g = 2 and min_updates = 5, the inputs of weights 4 and 5 remain, and 19 * 9 = 171."""
    scenario = Scenario(7, inspector_count=1, column_count=MASKABLE_COLUMN_COUNT)
    steps = [[formats.SetWeight(name, 172) for name in VALIDATORS[:3]], [MASKING]]
    first, second = reversed(steps) if is_masked_first else steps
    assert propose_changes(scenario, *first) and not compute_exposure(scenario.config).members
    config = scenario.config
    if is_masked_first:
        hidden = [formats.SetWeight(name, 171) for name in VALIDATORS[:3]]
        assert list_added_risks(config, config, apply_changes(config, config, hidden)) == []
    expected = f"does not accept that members can recover the update of {', '.join(VALIDATORS[:3])} from"
    scenario.assert_refused(scenario.create_proposal(*second), InvalidInputError, expected)
    assert propose_changes(scenario, *second)
