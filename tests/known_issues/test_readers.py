"""Known issues of who can obtain an update, and what a reader can do with it."""

from contextlib import suppress
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.blobs import Blob, BlobHeader, Code
from fedvault.formats.config import FormerReader
from fedvault.formats.governance import (
    AddAuditor,
    AddMember,
    ApproveAuditors,
    EditOrganization,
    SetAggregators,
    SetKey,
    SetParameters,
    SetRoles,
    SetState,
    SetTaskState,
)
from fedvault.formats.state import BlobEntry
from fedvault.governance.proposals import add_threshold_changes
from fedvault.ledger.storage.repairers import select_repairers
from fedvault.services.storage.repair.relocations import Relocator
from fedvault.transfers.peer_health import PeerHealth
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.consortium import create_genesis, create_member, get_key
from tests.support.governance import build_task_creation, create_auditor
from tests.support.ledger_scenario import Scenario

AUDITOR, TASK = create_auditor("auditor-1"), "private"


@known_issue
def test_revoked_update_is_no_input_under_another_members_name():
    """member-00 is an aggregator, so it has the bytes that member-06 revokes."""
    scenario = Scenario()
    consortium, ledger = scenario.consortium, scenario.ledger
    scenario.commit(update := consortium.create_update(ledger.head, "member-06"))
    scenario.commit(consortium.create_revocation(ledger.head, update))
    fingerprint = update.signed.statement.fingerprint
    with suppress(RefusedError):
        scenario.commit(consortium.create_update(ledger.head, "member-00", fingerprint=fingerprint))
    scenario.commit(*(consortium.create_update(ledger.head, f"member-0{index}") for index in range(1, 6)))
    scenario.commit(consortium.create_close(ledger.head))
    scenario.commit(record := consortium.create_model(ledger.head))
    senders = [item.member for item in record.attested.manifest.inputs if item.fingerprint == fingerprint]
    assert "member-06" not in senders
    if senders:
        raise KnownIssueError(f"the revoked update is an input of {senders}")


def list_repairing_members(suspended_members):
    """Members 0 to 4 hold 3 + 2 shards. member-00 has lost its own, and member-01 is a former reader."""
    config = create_genesis(6).config
    members = [replace(m, state="suspended") if m.name in suspended_members else m for m in config.members]
    lost_nodes = tuple(replace(node, state="lost") for node in members[0].storage_nodes)
    members[0] = replace(members[0], storage_nodes=lost_nodes)
    config = replace(config, members=tuple(members), former_readers=(FormerReader("member-01", 5),))
    blob = Blob(BlobHeader(5, "member-05", 192, Code(3, 2)), bytes(32))
    entry = BlobEntry(0, bytes(32), blob, (0, 2, 4, 6, 8), (0,) * 5)
    return {config.node_owners[node_id].name for node_id in select_repairers(config, entry, [0])}


@known_issue
def test_former_reader_repairs_no_update_that_it_can_decrypt():
    """A repairer reads the whole ciphertext."""
    assert list_repairing_members(()) == {"member-02", "member-03", "member-04"}
    repairers = list_repairing_members(("member-02", "member-03"))
    assert "member-04" in repairers
    if "member-01" in repairers:
        raise KnownIssueError("the former reader may fetch every shard of another member's update")


def plan_drain(repairer_id):
    """Node 8 drains. Only node 3, of member-01, and the former reader member-00 have a free slot."""
    config = create_genesis(5).config
    members = list(config.members)
    for index in (3, 4):
        first, second = members[index].storage_nodes
        members[index] = replace(members[index], storage_nodes=(replace(first, state="draining"), second))
    storage = replace(config.storage, member_cap=2, region_cap=4)
    former_readers = (FormerReader("member-00", 5),)
    config = replace(config, members=tuple(members), storage=storage, former_readers=former_readers)
    node = SimpleNamespace(
        node_id=repairer_id,
        consortium_id=bytes(32),
        replica=SimpleNamespace(config=config, state=SimpleNamespace(period=0)),
        pool=SimpleNamespace(is_down=lambda endpoint: False),
        health=PeerHealth(),
    )
    blob = Blob(BlobHeader(5, "member-03", 192, Code(2, 4)), bytes(32))
    return Relocator(node).plan_moves(BlobEntry(0, bytes(32), blob, (8, 2, 4, 5, 7, 9), (0,) * 6))


@known_issue
def test_former_reader_gets_no_shard_that_the_repairers_member_could_take():
    assert plan_drain(repairer_id=4) == {0: 3}
    if plan_drain(repairer_id=2).get(0) in (0, 1):
        raise KnownIssueError("node 2 moves a data shard to the former reader, although node 3 is free")


def add_trainers(scenario, count):
    trainers = [
        replace(create_member(index, node_count=0), validator=None, aggregator=None, roles=("trainer",))
        for index in range(7, 7 + count)
    ]
    scenario.commit_changes(*map(AddMember, trainers))
    scenario.run_round()
    return [item.name for item in trainers]


def add_private_task(scenario):
    """Of 10 validators, the first 7 pass a proposal. They include 3 of the task's 6 participants."""
    names = tuple(scenario.config.voters)[4:]
    scenario.commit_changes(build_task_creation(scenario.ledger.head, TASK, names))
    for _ in range(2):
        scenario.consortium.run_round(scenario.ledger, TASK)
    return names


def build_admin_key_change(name):
    return EditOrganization(name, (SetKey("admin", get_key(name, "other").public_key),))


def prepare_removal():
    scenario = Scenario()
    removals = [SetState(name, "removed") for name in add_trainers(scenario, 6)]
    return scenario, [*removals, SetParameters(min_updates=5)], []


def prepare_suspension():
    scenario = Scenario(10)
    suspensions = [SetState(name, "suspended") for name in add_private_task(scenario)[-2:]]
    return scenario, add_threshold_changes(scenario.config, suspensions), [6]


def prepare_role_change():
    scenario = Scenario(10)
    changes = [SetRoles(name, removed=("trainer",)) for name in add_private_task(scenario)[-2:]]
    return scenario, add_threshold_changes(scenario.config, changes), []


def prepare_key_change():
    """5 validators and the new holder of member-05's admin key are two thirds of 9 trainers."""
    scenario = Scenario()
    add_trainers(scenario, 2)
    return scenario, [build_admin_key_change("member-05")], [5]


def prepare_finished_task():
    scenario = Scenario(10)
    add_private_task(scenario)
    scenario.commit_changes(SetTaskState(TASK, "finished"))
    scenario.commit_changes(AddAuditor(AUDITOR))
    return scenario, [build_admin_key_change("member-07")], [7]


def add_reader(scenario, approver_indexes):
    """Return whether the first validators, with `approver_indexes`, can give AUDITOR the earlier updates."""
    change = AddAuditor(AUDITOR)
    if AUDITOR in scenario.config.auditors:
        change = ApproveAuditors(TASK, (AUDITOR.name,), tuple(scenario.config.voters)[4:])
    scenario.commit(proposal := scenario.create_proposal(change))
    scenario.approve(proposal, *range(1, scenario.config.governance_threshold), *approver_indexes)
    if not scenario.state.proposals:
        return True
    scenario.commit(scenario.create_withdrawal(proposal))
    return False


@pytest.mark.parametrize("prepare_case", [prepare_suspension, prepare_role_change, prepare_key_change])
def test_validators_alone_cannot_add_a_reader_by_changing_trainers(prepare_case):
    scenario, changes, approver_indexes = prepare_case()
    scenario.commit_changes(*changes)
    assert scenario.state.proposals or not add_reader(scenario, approver_indexes)


@known_issue
@pytest.mark.parametrize("prepare_case", [prepare_removal, prepare_finished_task])
def test_validators_alone_cannot_add_a_reader_of_removed_trainers_updates(prepare_case):
    """Each of `approver_indexes` is a validator that has passed `changes`, or has had its key replaced."""
    scenario, changes, approver_indexes = prepare_case()
    assert not add_reader(scenario, [])
    scenario.commit_changes(*changes)
    if not scenario.state.proposals and add_reader(scenario, approver_indexes):
        raise KnownIssueError("the auditor reads the earlier updates of trainers that did not approve it")


@known_issue
def test_new_aggregator_has_no_key_that_only_the_validators_saw_at_its_admission():
    scenario = Scenario()
    add_trainers(scenario, 6)
    member = replace(create_member(13), validator=None, roles=("storage",))
    scenario.commit_changes(AddMember(member))
    assert member.name in scenario.config.members_by_name
    change = SetAggregators(added=(member.name,), removed=scenario.config.aggregators[:1])
    with suppress(InvalidInputError):
        scenario.commit(proposal := scenario.create_proposal(change))
        scenario.approve(proposal, *range(7, 13), *range(1, 5))
    if member.name in scenario.config.aggregators:
        raise KnownIssueError("the trainers approved the aggregator by name, without a key or a risk")
