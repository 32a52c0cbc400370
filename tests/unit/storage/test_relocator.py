"""A repairer commits its moves while a faulty one races it. The ledger and the replica are the real ones."""

import asyncio
from types import SimpleNamespace

from msgspec.structs import replace

from fedvault.formats.blobs import Code
from fedvault.formats.config import FormerReader
from fedvault.formats.governance import SetParameters
from fedvault.formats.repair import Relocation
from fedvault.services.storage.assignments import AssignmentDatabase
from fedvault.services.storage.pacer import Pacer
from fedvault.services.storage.relocations import Relocator
from fedvault.services.storage.replica import LedgerReplica
from fedvault.transfers.peer_health import PeerHealth
from tests.support.blocks import list_committed_blocks
from tests.support.consortium import Consortium, get_key
from tests.support.governance import commit_changes
from tests.support.repair import (
    create_move,
    create_relocation_record,
    create_state_record,
    create_update_on_nodes,
    get_entry,
)


def test_racing_repairer_delays_only_the_blob_of_which_it_moves_a_shard():
    """Each blob is on nodes 0, 2, 4 and 6. Nodes 4 and 6 are lost, node 0 repairs, and node 2 races it."""
    consortium = Consortium(6)
    ledger = consortium.create_ledger()
    commit_changes(consortium, ledger, SetParameters(code=Code(2, 2)))
    consortium.run_round(ledger)
    members = list(ledger.head.config.active_members)
    for member in members:
        consortium.commit(ledger, create_update_on_nodes(consortium, ledger.head, member, [0, 2, 4, 6]))
    for node_id in (4, 6):
        consortium.commit(ledger, create_state_record(consortium, ledger.head, node_id, "lost"))
    database = AssignmentDatabase(":memory:")
    replica = LedgerReplica(consortium.genesis, "member-00-storage-0", database, lambda key: None)

    async def submit_after_the_race(record):
        entry = record.relocations[0].entry
        if len(record.relocations) > 1:
            arguments = consortium, ledger.head, entry
            move = create_move(*arguments, 2, 5)
            consortium.commit(ledger, create_relocation_record(*arguments, move, repairer_id=2))
        return consortium.commit(ledger, record)

    async def wait_for_height(height, timeout):
        if blocks := list_committed_blocks(ledger, replica.header.height + 1):
            replica.apply_blocks(blocks)

    node = SimpleNamespace(
        node_id=0,
        key=get_key("member-00", "storage-0"),
        consortium_id=consortium.consortium_id,
        replica=replica,
        database=database,
        ledger=SimpleNamespace(submit_record=submit_after_the_race, head=ledger.head),
        follower=SimpleNamespace(wait_for_height=wait_for_height),
        pacer=Pacer(replica, "member-00"),
        health=PeerHealth(),
        repair_needed=asyncio.Event(),
    )
    replica.apply_blocks(list_committed_blocks(ledger, 1))
    relocator = Relocator(node)
    for member in members:
        entry = get_entry(ledger, 2, member)
        moves = (create_move(consortium, ledger.head, entry, *target) for target in ((2, 8), (3, 10)))
        relocator.queue_relocation(Relocation(entry, tuple(moves)))
    asyncio.run(relocator.commit_batch())
    holders = [get_entry(ledger, 2, member).holders for member in members]
    assert holders == [(0, 2, 5, 10)] + [(0, 2, 8, 10)] * 5
    assert not relocator.pending


def create_relocator(former_readers=()):
    """Return the relocator of node 0, and six blobs on nodes 0, 2 and 4, of which the last is lost."""
    consortium = Consortium(6)
    ledger = consortium.create_ledger()
    members = list(ledger.head.config.active_members)
    for member in members:
        consortium.commit(ledger, create_update_on_nodes(consortium, ledger.head, member, [0, 2, 4]))
    consortium.commit(ledger, create_state_record(consortium, ledger.head, 4, "lost"))
    config = replace(
        ledger.head.config, former_readers=tuple(FormerReader(name, 1) for name in former_readers)
    )
    node = SimpleNamespace(
        node_id=0,
        consortium_id=consortium.consortium_id,
        replica=SimpleNamespace(config=config, state=ledger.head.state),
        pool=SimpleNamespace(is_down=lambda endpoint: False),
        health=PeerHealth(),
    )
    return Relocator(node), [get_entry(ledger, 1, member) for member in members]


def test_member_whose_node_did_not_take_a_shard_is_tried_after_the_others():
    """Otherwise a member with many nodes that time out could use up the attempts of every retry."""
    relocator, entries = create_relocator()
    for entry in entries:
        assert relocator.plan_moves(entry, failed_nodes=[6, 8, 10]) == {2: 5}


def test_former_reader_is_offered_a_shard_only_after_every_other_member_has_failed():
    relocator, entries = create_relocator(["member-02", "member-03", "member-04"])
    for entry in entries[:2]:
        assert relocator.plan_moves(entry)[2] in (10, 11)
        assert relocator.plan_moves(entry, failed_nodes=[10, 11])[2] in range(5, 10)
