"""Known issues of who can obtain an update, and what a reader can do with it."""

from contextlib import suppress

from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats.blobs import Blob, BlobHeader, Code
from fedvault.formats.config import FormerReader
from fedvault.formats.governance import AddAuditor, AddMember, SetParameters, SetState
from fedvault.formats.state import BlobEntry
from fedvault.ledger.repairers import select_repairers
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.consortium import create_genesis, create_member
from tests.support.governance import create_auditor
from tests.support.ledger_scenario import Scenario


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


@known_issue
def test_validators_alone_cannot_add_a_reader_of_removed_trainers_updates():
    scenario, auditor = Scenario(), create_auditor("auditor-1")
    trainers = [
        replace(create_member(index, node_count=0), validator=None, aggregator=None, roles=("trainer",))
        for index in range(7, 13)
    ]
    scenario.commit_changes(*map(AddMember, trainers))
    scenario.run_round()
    scenario.commit_changes(AddAuditor(auditor))
    assert auditor not in scenario.config.auditors

    removals = (SetState(item.name, "removed") for item in trainers)
    scenario.commit_changes(*removals, SetParameters(min_updates=5))
    scenario.commit_changes(AddAuditor(auditor))
    if auditor in scenario.config.auditors:
        raise KnownIssueError("the auditor reads the earlier updates of six trainers that did not approve it")
