"""A repairer commits its moves while a faulty one races it. The ledger and the replica are the real ones."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats.blobs import Code
from fedvault.formats.config import FormerReader
from fedvault.formats.governance import SetParameters
from fedvault.formats.repair import Relocation
from fedvault.services.storage.assignments import AssignmentDatabase
from fedvault.services.storage.ingest.shard_drafts import ShardImage
from fedvault.services.storage.pacer import Pacer
from fedvault.services.storage.repair import relocations
from fedvault.services.storage.repair.relocations import Relocator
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


def create_lagging_relocator():
    """Return a setup with a blob on nodes 0, 2 and 4, and the relocator of node 0.

    Node 4 drains. member-05 and its nodes 10 and 11 are the only recipients that are not former readers. The
    replica advances only when it is awaited. Recipients answer by the ledger's head, or are `refusing_nodes`.
    """
    consortium = Consortium(6)
    ledger = consortium.create_ledger()
    consortium.commit(ledger, create_update_on_nodes(consortium, ledger.head, "member-00", [0, 2, 4]))
    consortium.commit(ledger, create_state_record(consortium, ledger.head, 4, "draining"))
    database = AssignmentDatabase(":memory:")
    replica = LedgerReplica(consortium.genesis, "member-00-storage-0", database, lambda key: None)
    replica.apply_blocks(list_committed_blocks(ledger, 1))
    setup = SimpleNamespace(consortium=consortium, ledger=ledger, offered_nodes=[], refusing_nodes=set())

    async def read_barrier():
        return ledger.head

    async def wait_for_height(height, timeout):
        if blocks := list_committed_blocks(ledger, replica.header.height + 1):
            replica.apply_blocks(blocks)

    async def call(endpoint, request, reply_type, **options):
        (peer,) = (item for item in ledger.head.config.nodes.values() if item.endpoint == endpoint)
        setup.offered_nodes.append(peer.node_id)
        is_current = peer.state == "active" and setup.entry == get_entry(ledger, 1, "member-00")
        if peer.node_id in setup.refusing_nodes or not is_current:
            raise RefusedError("the move is refused")
        return create_move(consortium, ledger.head, setup.entry, 2, peer.node_id).receipt

    node = SimpleNamespace(
        node_id=0,
        consortium_id=consortium.consortium_id,
        replica=replica,
        database=database,
        ledger=SimpleNamespace(read_barrier=read_barrier),
        follower=SimpleNamespace(wait_for_height=wait_for_height),
        pacer=Pacer(replica, "member-00"),
        pool=SimpleNamespace(call=call, is_down=lambda endpoint: False),
        health=PeerHealth(),
    )
    setup.relocator, setup.entry = Relocator(node), get_entry(ledger, 1, "member-00")
    image = ShardImage(SimpleNamespace(hashes=b""), 2, b"", b"")
    setup.relocate = lambda: asyncio.run(setup.relocator.relocate(setup.entry, {2: image}))
    return setup


@pytest.fixture
def lagging_repair(monkeypatch):
    former_readers = {"member-01", "member-02", "member-03", "member-04"}
    monkeypatch.setattr(relocations, "list_former_readers", lambda config, header: former_readers)
    return create_lagging_relocator()


def test_refusal_of_an_outdated_move_sends_no_shard_to_a_former_reader(lagging_repair):
    """Node 2 has already moved the shard. A penalty for member-05 would also affect other blobs."""
    setup = lagging_repair
    arguments = setup.consortium, setup.ledger.head, setup.entry
    record = create_relocation_record(*arguments, create_move(*arguments, 2, 6), repairer_id=2)
    setup.consortium.commit(setup.ledger, record)
    assert setup.relocate() == 0
    assert setup.offered_nodes in ([10], [11])
    assert setup.relocator.plan_moves(setup.entry)[2] in (10, 11)


def test_refusal_by_a_draining_node_sends_no_shard_to_a_former_reader(lagging_repair):
    setup = lagging_repair
    node_id = setup.relocator.plan_moves(setup.entry)[2]
    record = create_state_record(setup.consortium, setup.ledger.head, node_id, "draining")
    setup.consortium.commit(setup.ledger, record)
    assert setup.relocate() == 1
    assert sorted(setup.offered_nodes) == [10, 11]


def test_member_that_refuses_a_current_move_costs_one_upload(lagging_repair):
    lagging_repair.refusing_nodes = {10, 11}
    assert lagging_repair.relocate() == 1
    assert len(lagging_repair.offered_nodes) == 2
