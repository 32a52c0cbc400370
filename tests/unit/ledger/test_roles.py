"""The ledger's rules for organizations that have only some of the roles."""

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.formats import governance as formats
from fedvault.formats.config import GROUPS, MEMBER_ROLES, Member
from fedvault.formats.encoding import Tag, decode, encode
from fedvault.formats.repair import NodeStateChange, NodeStateRecord
from fedvault.ledger.access.readers import list_reader_keys
from fedvault.ledger.proposals.governance_checks import prove_possession
from fedvault.ledger.restarts import create_restart_record
from tests.support import governance as builders
from tests.support.consortium import create_digest, create_encryption_key, create_member, get_key
from tests.support.ledger_scenario import Scenario

NEUTRAL, TRAINER = "member-06", "member-07"


def create_trainer(index):
    return replace(create_member(index, node_count=0), validator=None, aggregator=None, roles=("trainer",))


@pytest.fixture
def scenario():
    """Members 0 to 6 run servers, and 5 of them approve a change. Of members 0 to 12, all but 6 train."""
    scenario = Scenario()
    additions = [formats.AddMember(create_trainer(index)) for index in range(7, 13)]
    scenario.commit_changes(*additions, formats.SetRoles(NEUTRAL, removed=("trainer",)))
    scenario.run_round()
    return scenario


def register_validator(scenario):
    proof = prove_possession(get_key(TRAINER, "validator"), TRAINER, "validator")
    edit = formats.RegisterValidator(create_member(7).validator, proof)
    scenario.commit(scenario.create_edit(TRAINER, edit))


def test_default_roles_are_not_encoded():
    member = replace(create_member(0), roles=tuple(role for role in MEMBER_ROLES))
    assert b"roles" not in encode(member)
    assert decode(encode(create_trainer(0)), Member) == create_trainer(0)


def test_trainers_change_neither_the_validators_nor_the_epoch(scenario):
    assert (scenario.state.epoch, len(scenario.config.validator_keys)) == (0, 7)
    assert scenario.config.total_weight == sum(range(1, 14)) - 7


def test_member_that_does_not_train_neither_submits_nor_delays_the_close(scenario):
    consortium, ledger = scenario.consortium, scenario.ledger
    scenario.assert_refused(consortium.create_update(ledger.head, NEUTRAL), match="lacks the trainer role")
    for name in scenario.config.trainers:
        scenario.assert_refused(consortium.create_close(ledger.head, is_complete=True), InvalidInputError)
        scenario.commit(consortium.create_update(ledger.head, name))
    scenario.commit(consortium.create_close(ledger.head, is_complete=True))


def test_new_trainer_submits_from_the_next_round(scenario):
    scenario.commit(proposal := scenario.create_proposal(formats.SetRoles(NEUTRAL, added=("trainer",))))
    scenario.approve(proposal, *range(1, 9))
    scenario.assert_refused(scenario.consortium.create_update(scenario.ledger.head, NEUTRAL))
    scenario.run_round()
    scenario.commit(scenario.consortium.create_update(scenario.ledger.head, NEUTRAL))


def test_former_trainer_loses_both_group_keys_and_its_member_identity():
    scenario = Scenario()
    scenario.commit_changes(formats.SetParameters(update_readers="members"))
    scenario.run_round()
    scenario.commit_changes(formats.SetRoles(NEUTRAL, removed=("trainer",)))
    config, member = scenario.config, scenario.config.members_by_name[NEUTRAL]
    assert all(key.needs_rotation for key in config.group_keys)
    assert all(member.decryption_key not in list_reader_keys(config, group) for group in GROUPS)
    assert config.identities[member.client_key].role == "operator"
    assert config.last_read_rounds == {NEUTRAL: 2}


def test_edits_give_a_trainer_no_role(scenario):
    identities, aggregator = scenario.config.identities, create_member(7).aggregator
    addition = scenario.create_edit(TRAINER, *builders.list_node_additions(TRAINER, [0]))
    scenario.assert_refused(addition, match="lacks the storage role")
    register_validator(scenario)
    proof = prove_possession(get_key(TRAINER, "aggregator"), TRAINER, "aggregator")
    scenario.commit(scenario.create_edit(TRAINER, formats.RegisterAggregator(aggregator, proof)))
    scenario.commit(scenario.create_key_rotation(TRAINER, "validator"))
    assert (scenario.state.epoch, scenario.config.identities) == (0, identities)
    assert not scenario.config.awaits_keys
    key, consortium_id = get_key(TRAINER, "validator/2"), scenario.consortium.consortium_id
    restart = create_restart_record(consortium_id, scenario.ledger.tables, TRAINER, key, create_digest())
    scenario.assert_refused(restart, match="has no validator")


def test_validator_registration_needs_a_proof_and_replaces_no_validator(scenario):
    edit = formats.RegisterValidator(create_member(7).validator)
    scenario.assert_refused(scenario.create_edit(TRAINER, edit), InvalidInputError, "proof of possession")
    edit = replace(edit, proof=prove_possession(get_key(TRAINER, "validator"), NEUTRAL, "validator"))
    scenario.assert_refused(scenario.create_edit(NEUTRAL, edit), InvalidInputError, "already registered")


def test_proposals_give_and_take_the_validator_role(scenario):
    register_validator(scenario)
    change = formats.SetRoles(TRAINER, added=("storage", "validator"))
    scenario.commit(proposal := scenario.create_proposal(change))
    scenario.approve(proposal, *range(1, scenario.config.governance_threshold))
    assert (scenario.state.epoch, list(scenario.config.voters)[-1]) == (1, TRAINER)
    scenario.commit(scenario.create_edit(TRAINER, *builders.list_node_additions(TRAINER, [0])))
    scenario.commit_changes(formats.SetRoles(NEUTRAL, removed=("validator",)))
    assert (scenario.state.epoch, len(scenario.config.validator_keys)) == (2, 7)
    assert get_key(NEUTRAL, "validator").public_key not in scenario.config.identities
    scenario.run_round()


def test_member_without_the_storage_role_cannot_reinstate_its_nodes(scenario):
    scenario.commit_changes(formats.SetRoles(NEUTRAL, removed=("storage",)))
    member = scenario.config.members_by_name[NEUTRAL]
    assert {node.state for node in member.storage_nodes} == {"draining"}
    change = NodeStateChange(
        node_id=member.storage_nodes[0].node_id, state="active", sequence=member.sequence
    )
    signature = scenario.consortium.sign(member.admin_key, Tag.NODE_STATE, change)
    scenario.assert_refused(NodeStateRecord(change, signature), match="lacks the storage role")


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ([formats.SetRoles(TRAINER, added=("validator",))], "until it has registered a validator"),
        ([formats.SetRoles(TRAINER, added=("trainer",))], "already has"),
        ([formats.SetRoles(TRAINER, removed=("storage",))], "does not have"),
        ([formats.SetRoles(f"member-0{n}", removed=("validator",)) for n in range(4)], "validator count"),
        ([formats.SetParameters(governance_threshold=8)], "from 4 to 7"),
        ([formats.SetParameters(min_updates=13)], "from 1 to 12"),
        ([formats.AddMember(replace(create_member(13), roles=("trainer",)))], "it has active nodes"),
        ([formats.AddMember(replace(create_member(13), validator=None))], "registered a validator"),
        ([formats.AddMember(replace(create_trainer(13), roles=("trainer",) * 2))], "distinct roles"),
    ],
)
def test_inconsistent_roles_are_refused(scenario, changes, expected):
    scenario.assert_refused(scenario.create_proposal(*changes), InvalidInputError, expected)


def test_trainer_neither_proposes_nor_approves_an_ordinary_change(scenario):
    change = formats.SetWeight(TRAINER, 9)
    scenario.assert_refused(scenario.create_proposal(change, proposer=TRAINER), match="validator role")
    scenario.commit(proposal := scenario.create_proposal(change))
    scenario.assert_refused(scenario.create_approval(proposal, TRAINER), match="does not count")
    scenario.approve(proposal, 1, 2, 3, 6)
    assert scenario.config.members_by_name[TRAINER].weight == 9


def replace_key(organization, key_name):
    key = create_encryption_key("other") if key_name.endswith("decryption") else get_key("", "").public_key
    return formats.EditOrganization(organization, (formats.SetKey(key_name, key),))


@pytest.mark.parametrize(
    "changes",
    [
        [formats.AddAuditor(builders.create_auditor("auditor-1"))],
        [formats.SetAggregators(added=(NEUTRAL,), removed=("member-02",))],
        [formats.SetParameters(update_readers="members")],
        [
            formats.SetParameters(min_updates=1),
            formats.Exposure((*map("member-{:02}".format, range(13)),), 100),
        ],
        [replace_key("auditor-0", "decryption"), formats.KeyLoss("auditor-0")],
        [replace_key("auditor-0", "admin")],
        [replace_key("member-01", "aggregator-decryption")],
        [replace_key("member-01", "aggregator")],
        [replace_key("member-01", "admin")],
    ],
)
def test_wider_access_to_updates_needs_two_thirds_of_the_trainers(scenario, changes):
    config = scenario.config
    scenario.commit(proposal := scenario.create_proposal(*changes))
    scenario.approve(proposal, *range(1, 8))
    assert scenario.config is config
    scenario.approve(proposal, 8)
    assert scenario.config != config and not scenario.state.proposals


def test_trainers_do_not_replace_the_validators_approvals(scenario):
    scenario.commit(proposal := scenario.create_proposal(formats.SetParameters(update_readers="members")))
    scenario.approve(proposal, 1, 2, 3, *range(7, 13))
    assert scenario.config.update_readers == "auditors"
    scenario.approve(proposal, 6)
    assert scenario.config.update_readers == "members"


@pytest.mark.parametrize(("version", "expected"), [(3, "members"), (4, "auditors")])
def test_majority_of_members_with_both_roles_adds_readers_only_in_version_3(version, expected, skip_upgrades):
    scenario = Scenario(version=version)
    scenario.commit_changes(formats.SetParameters(governance_threshold=4))
    scenario.commit_changes(formats.SetParameters(update_readers="members"))
    assert scenario.config.update_readers == expected
