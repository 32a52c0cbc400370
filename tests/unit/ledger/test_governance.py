"""Proposals and edits, applied to a ledger in memory."""

import pytest
from msgspec.structs import replace

from fedvault.errors import FedvaultError, InvalidInputError, RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.blobs import Code
from fedvault.formats.encoding import Tag
from fedvault.formats.repair import NodeStateChange, NodeStateRecord
from fedvault.formats.state import ModelReference
from fedvault.ledger import budgets
from fedvault.ledger.proposals.governance import (
    DISABLE_SUBMIT_KEY,
    MAX_OPEN_PROPOSALS_PER_MEMBER,
    MAX_PROPOSAL_ROUNDS,
    get_open_proposals,
)
from fedvault.ledger.proposals.governance_changes import get_organization, get_public_keys
from fedvault.ledger.transition import DuplicateRecordError
from tests.support import governance as builders
from tests.support.consortium import create_digest, create_member, get_key
from tests.support.ledger_scenario import Scenario

SET_WEIGHT = formats.SetWeight("member-01", 99)


@pytest.fixture
def scenario():
    return Scenario()


def test_proposal_executes_at_threshold_and_only_once(scenario):
    proposal = scenario.create_proposal(SET_WEIGHT)
    scenario.commit(proposal)
    scenario.approve(proposal, 1, 2, 3)
    for member in ("member-00", "member-03"):
        scenario.assert_refused(scenario.create_approval(proposal, member), DuplicateRecordError)
    assert scenario.config.members[1].weight == 2
    scenario.approve(proposal, 4)
    assert scenario.config.members[1].weight == 99
    assert scenario.ledger.head.round_config.members[1].weight == 2
    assert scenario.state.proposals == ()
    scenario.commit_changes(formats.SetWeight("member-01", 5))
    scenario.assert_refused(proposal, DuplicateRecordError)
    scenario.assert_refused(scenario.create_approval(proposal, "member-05"), DuplicateRecordError)


def test_approval_needs_the_members_admin_signature_of_an_open_proposal(scenario):
    proposal = scenario.create_proposal(SET_WEIGHT)
    approval = scenario.create_approval(proposal, "member-01")
    scenario.assert_refused(approval, match="not open")
    scenario.assert_refused(replace(proposal, signature=approval.signature), match="signature")
    scenario.commit(proposal)
    scenario.assert_refused(replace(approval, member="member-02"), match="signature")
    scenario.assert_refused(scenario.create_approval(proposal, "auditor-0"), match="not an active member")
    altered = replace(proposal.proposal, changes=(formats.SetWeight("member-01", 100),))
    scenario.assert_refused(replace(approval, proposal=altered), match="signature")


@pytest.mark.parametrize(
    "change",
    [
        formats.SetState("member-06", "suspended"),
        formats.SetState("member-06", "removed"),
        formats.EditOrganization("member-06", (formats.SetKey("admin", get_key("new", "admin").public_key),)),
    ],
)
def test_invalidated_approval_does_not_count(scenario, change):
    proposal = scenario.create_proposal(SET_WEIGHT)
    scenario.commit(proposal)
    old_approval = scenario.create_approval(proposal, "member-06")
    scenario.commit(old_approval)
    scenario.commit_changes(change)
    scenario.assert_refused(old_approval)
    scenario.approve(proposal, 1, 2, 3)
    assert scenario.config.members[1].weight == 2
    scenario.approve(proposal, 4)
    assert scenario.config.members[1].weight == 99


def test_repeated_approval_executes_after_the_threshold_fell(scenario):
    proposal = scenario.create_proposal(SET_WEIGHT)
    scenario.commit(proposal)
    scenario.approve(proposal, 1, 2, 3)
    scenario.commit_changes(formats.SetParameters(governance_threshold=4))
    scenario.approve(proposal, 3)
    assert scenario.config.members[1].weight == 99


def test_open_proposals_are_bounded_and_end_by_withdrawal_or_expiry(scenario):
    proposals = [
        scenario.create_proposal(SET_WEIGHT, round_count=1, variant=index)
        for index in range(MAX_OPEN_PROPOSALS_PER_MEMBER + 1)
    ]
    scenario.commit(*proposals[:-1])
    scenario.assert_refused(proposals[-1], match="withdraw one")
    scenario.assert_refused(scenario.create_withdrawal(proposals[0], "member-01"))
    withdrawal = scenario.create_withdrawal(proposals[0])
    scenario.commit(withdrawal, proposals[-1])
    scenario.assert_refused(withdrawal, DuplicateRecordError)
    scenario.assert_refused(proposals[0], DuplicateRecordError)
    scenario.assert_refused(scenario.create_approval(proposals[0], "member-01"), match="not open")
    scenario.run_round()
    assert get_open_proposals(scenario.state) == []
    scenario.assert_refused(scenario.create_approval(proposals[1], "member-01"), match="not open")
    for round_count in (0, MAX_PROPOSAL_ROUNDS + 1):
        scenario.assert_refused(
            scenario.create_proposal(SET_WEIGHT, round_count=round_count), InvalidInputError
        )


@pytest.mark.parametrize(
    "changes",
    [
        [formats.AddMember(create_member(3))],
        [formats.AddMember(replace(create_member(7), validator=create_member(0).validator))],
        [formats.AddAuditor(builders.create_auditor("member-01"))],
        [formats.SetState("nobody", "removed")],
        [formats.SetState("member-06", "active")],
        [formats.SetState("member-06", "removed"), formats.SetState("member-06", "active")],
        [formats.SetAggregators(removed=("member-00", "member-01"))],
        [formats.SetAggregators(added=("member-00",))],
        [formats.SetAggregators(added=("auditor-0",))],
        [formats.SetWeight("auditor-0", 1)],
        [formats.SetParameters(governance_threshold=8)],
        [formats.SetParameters(min_updates=8)],
        [formats.SetParameters(code=Code(10, 4))],
        [formats.EditOrganization("member-01", (formats.SetKey("admin", None),))],
        [formats.RevokeUpdate(1, "member-01", bytes(32))],
        [formats.RollBack(0, bytes(32))],
        [formats.RollBack(1, create_digest("model", 0))],
        [formats.RollBack(0, create_digest("model", 0))] * 2,
    ],
)
def test_inapplicable_proposal_is_refused_at_once(scenario, changes):
    scenario.assert_refused(scenario.create_proposal(*changes), (InvalidInputError, RefusedError))


def test_membership_changes_end_the_epoch_and_apply_from_the_next_round(scenario):
    scenario.commit_changes(formats.AddMember(create_member(7, node_count=3)))
    assert scenario.state.epoch == 1
    assert sorted(scenario.config.nodes) == list(range(17))
    scenario.assert_refused(scenario.consortium.create_update(scenario.ledger.head, "member-07"))
    scenario.run_round()
    update = scenario.consortium.create_update(scenario.ledger.head, "member-00")
    scenario.commit_changes(formats.SetState("member-00", "removed"))
    removed = scenario.config.members[0]
    assert (scenario.state.epoch, len(scenario.config.validators)) == (2, 7)
    assert {node.state for node in removed.storage_nodes} == {"draining"}
    assert scenario.config.aggregators == ("member-01", "member-02")
    assert removed.client_key not in scenario.config.identities
    assert all(key.needs_rotation for key in scenario.config.group_keys)
    scenario.consortium.rotate_due_keys(scenario.ledger)
    scenario.assert_refused(update)
    scenario.commit(scenario.consortium.create_update(scenario.ledger.head, "member-07"))


def test_parameters_replace_only_the_named_fields(scenario):
    before = scenario.config
    scenario.commit_changes(formats.SetParameters(rule="mean", close_early=False, lost_after_seconds=60.0))
    assert scenario.config == replace(
        before,
        rule="mean",
        rounds=replace(before.rounds, close_early=False),
        storage=replace(before.storage, lost_after_seconds=60.0),
    )


def test_revocation_and_rollback_open_a_round_on_the_earlier_model(scenario):
    scenario.run_round()
    scenario.run_round()
    revocation = formats.RevokeUpdate(2, "member-03", create_digest(2, "member-03", 0))
    scenario.commit_changes(formats.RollBack(1, create_digest("model", 1)), revocation, SET_WEIGHT)
    assert scenario.state.round.number == 4
    assert scenario.state.round.parent == ModelReference(1, create_digest("model", 1))
    assert scenario.ledger.head.round_config.members[1].weight == 99
    replayed = scenario.consortium.create_update(
        scenario.ledger.head, "member-03", fingerprint=revocation.fingerprint
    )
    scenario.assert_refused(replayed, match="revoked")
    scenario.run_round()
    assert scenario.state.round.parent.round_number == 4


@pytest.mark.parametrize(
    ("name", "key_name"),
    [("member-00", key_name) for key_name in get_public_keys(create_member(0))]
    + [("auditor-0", key_name) for key_name in ("admin", "client", "decryption", "monitor")]
    + [("member-00", "monitor")],
)
def test_edit_rotates_exactly_one_key_and_is_not_replayable(scenario, name, key_name):
    before = get_public_keys(get_organization(scenario.config, name))
    edit, concurrent_edit = (scenario.create_key_rotation(name, key) for key in (key_name, "client"))
    scenario.commit(edit)
    expected = before | {key_name: edit.edits[0].public_key}
    assert get_public_keys(get_organization(scenario.config, name)) == expected != before
    assert scenario.state.epoch == (key_name == "validator")
    assert scenario.config.get_group_key("models").needs_rotation == key_name.endswith(
        ("decryption", "aggregator")
    )
    scenario.assert_refused(edit, DuplicateRecordError)
    scenario.assert_refused(concurrent_edit, FedvaultError)
    scenario.run_round()


def test_edit_needs_the_organizations_admin_key_and_a_valid_result(scenario):
    edit = scenario.create_key_rotation("member-00", "submit")
    scenario.assert_refused(replace(edit, member="member-01"), match="signature")
    for key in (scenario.config.members[1].submit_key, bytes(32)):
        edit = scenario.create_edit("member-00", formats.SetKey("submit", key))
        scenario.assert_refused(edit, InvalidInputError)
    scenario.assert_refused(scenario.create_key_rotation("auditor-0", "submit"), match="no key")
    scenario.assert_refused(scenario.create_edit("member-00", formats.SetAddress("storage-9", "host:1")))


def test_member_adds_a_node_and_changes_an_address(scenario):
    (addition,) = builders.list_node_additions("member-01", [2])
    scenario.commit(scenario.create_edit("member-01", addition, formats.SetAddress("validator", "host:1")))
    assert scenario.config.nodes[14].name == "member-01-storage-2"
    assert scenario.config.members[1].validator.address == "host:1"
    assert scenario.state.epoch == 0
    scenario.assert_refused(scenario.create_edit("member-01", addition), InvalidInputError)


def create_node_state(scenario, node_id, state):
    owner = scenario.config.node_owners[node_id]
    change = NodeStateChange(node_id=node_id, state=state, sequence=owner.sequence)
    return NodeStateRecord(change, scenario.consortium.sign(owner.admin_key, Tag.NODE_STATE, change))


def test_lost_nodes_block_no_edit_and_can_return_to_a_shared_address(scenario):
    for node_id in range(2, 14):
        scenario.commit(create_node_state(scenario, node_id, "lost"))
    scenario.commit(scenario.create_edit("member-00", *DISABLE_SUBMIT_KEY))
    scenario.assert_refused(
        scenario.create_proposal(formats.SetParameters(code=Code(2, 2))), InvalidInputError
    )
    additions = builders.list_node_additions("member-01", [2], scenario.config.nodes[2].endpoint.address)
    scenario.commit(scenario.create_edit("member-01", *additions))
    scenario.commit(create_node_state(scenario, 2, "active"))


def test_edits_are_limited_except_disabling_the_submit_key(scenario):
    update = scenario.consortium.create_update(scenario.ledger.head, "member-06")
    scenario.commit(scenario.create_key_rotation("member-06", "validator"))
    scenario.assert_refused(scenario.create_key_rotation("member-06", "validator"), match="in period 2")
    for _ in range(budgets.CONFIG_CHANGES.capacity - 1):
        scenario.commit(scenario.create_key_rotation("member-06", "admin"))
    scenario.assert_refused(scenario.create_key_rotation("member-06", "admin"), match="config changes")
    scenario.commit(scenario.create_edit("member-06", *DISABLE_SUBMIT_KEY))
    scenario.assert_refused(update, match="signature")
    scenario.assert_refused(scenario.create_edit("member-06", *DISABLE_SUBMIT_KEY), match="config changes")


def test_suspended_member_can_only_disable_its_submit_key(scenario):
    scenario.commit_changes(formats.SetState("member-06", "suspended"))
    scenario.assert_refused(scenario.create_key_rotation("member-06", "admin"), match="suspended")
    scenario.commit(scenario.create_edit("member-06", *DISABLE_SUBMIT_KEY))
    scenario.commit_changes(formats.SetState("member-06", "active"))
    scenario.commit(scenario.create_key_rotation("member-06", "submit"))
    assert scenario.state.epoch == 0
    scenario.run_round()
