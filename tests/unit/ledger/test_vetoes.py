"""What one member signs alone blocks nobody else, and has a bounded cost."""

import pytest
from msgspec.structs import replace

from fedvault.errors import FedvaultError, InvalidInputError
from fedvault.formats import governance as formats
from fedvault.formats.config import Endpoint
from tests.support import governance as builders
from tests.support.consortium import create_member
from tests.support.ledger_scenario import Scenario
from tests.support.repair import create_state_record

NEWCOMER, FAULTY = create_member(7), "member-06"


@pytest.fixture
def scenario():
    return Scenario()


def set_node_state(scenario, node_id, state):
    scenario.commit(create_state_record(scenario.consortium, scenario.ledger.head, node_id, state))


@pytest.mark.parametrize(
    "edit",
    [
        formats.SetKey("aggregator", NEWCOMER.admin_key),
        formats.AddStorageNode(2, Endpoint("127.0.0.1:9000", NEWCOMER.client_key)),
        formats.RegisterAggregator(NEWCOMER.aggregator),
    ],
)
def test_member_cannot_register_a_signing_key_that_it_does_not_hold(scenario, edit):
    scenario.assert_refused(scenario.create_edit(FAULTY, edit), FedvaultError, "proof of possession")


@pytest.mark.parametrize(
    "edit",
    [
        formats.SetKey("decryption", NEWCOMER.decryption_key),
        formats.SetKey("aggregator-decryption", NEWCOMER.decryption_key),
        formats.SetAddress("storage-0", NEWCOMER.validator.address),
    ],
)
def test_copied_decryption_key_or_address_does_not_block_an_admission(scenario, edit):
    proposal, *approvals = scenario.create_approved_proposal(formats.AddMember(NEWCOMER))
    scenario.commit(proposal, scenario.create_edit(FAULTY, edit))
    scenario.commit(*approvals)
    assert NEWCOMER.name in scenario.config.active_members
    scenario.run_round()


@pytest.mark.parametrize("key_name", ["admin", "submit", "validator", "storage-0"])
def test_pending_rotation_cannot_be_front_run(scenario, key_name):
    rotation = scenario.create_key_rotation("member-01", key_name)
    copied = scenario.create_edit(FAULTY, *rotation.edits)
    scenario.assert_refused(copied, FedvaultError, "proof of possession")
    # A thief of the admin key could otherwise block the proposal that replaces it.
    renamed = scenario.create_edit("member-01", replace(rotation.edits[0], key_name="client"))
    scenario.assert_refused(renamed, FedvaultError, "proof of possession")
    scenario.commit(rotation)


def test_copied_address_blocks_no_move_and_no_reinstatement(scenario):
    set_node_state(scenario, 2, "lost")
    edits = [
        formats.SetAddress("storage-0", scenario.config.nodes[2].endpoint.address),
        formats.SetAddress("validator", "127.0.0.1:9000"),
    ]
    scenario.commit(scenario.create_edit(FAULTY, *edits), scenario.create_edit("member-01", edits[1]))
    set_node_state(scenario, 2, "active")
    assert scenario.config.nodes[2].state == "active"


def test_admission_cannot_name_what_a_member_may_add_alone(scenario):
    name = f"{FAULTY}-storage-2"
    renamed = replace(NEWCOMER, storage_nodes=(replace(NEWCOMER.storage_nodes[0], name=name),))
    for change in (formats.AddAuditor(builders.create_auditor(name.upper())), formats.AddMember(renamed)):
        scenario.assert_refused(scenario.create_proposal(change), InvalidInputError, "-storage-N")


def test_lost_nodes_count_toward_what_a_member_adds_to_the_config(scenario):
    scenario.commit(scenario.create_edit(FAULTY, *builders.list_node_additions(FAULTY, range(2, 64))))
    for node in scenario.config.members_by_name[FAULTY].storage_nodes:
        set_node_state(scenario, node.node_id, "lost")
    scenario.commit(scenario.create_edit(FAULTY, *builders.list_node_additions(FAULTY, range(64, 128))))
    set_node_state(scenario, max(scenario.config.nodes), "lost")
    additions = builders.list_node_additions(FAULTY, [128])
    scenario.assert_refused(scenario.create_edit(FAULTY, *additions), InvalidInputError, "lost")
    scenario.commit_changes(formats.EditOrganization(FAULTY, tuple(additions)))
    scenario.commit(scenario.create_key_rotation(FAULTY, "submit"))


def test_proposal_has_a_bounded_number_of_edits_and_keys(scenario):
    edits = formats.EditOrganization(FAULTY, (formats.SetAddress("validator", "h:1"),) * 128)
    scenario.assert_refused(scenario.create_proposal(edits, edits), InvalidInputError, "256 edits")
    additions = [formats.AddMember(create_member(index, 8)) for index in range(7, 70)]
    proposal = scenario.create_proposal(*additions, formats.SetParameters(governance_threshold=50))
    scenario.assert_refused(proposal, InvalidInputError, "bytes")
