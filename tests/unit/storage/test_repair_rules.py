import pytest
from msgspec.structs import replace

from fedvault.errors import FedvaultError, IntegrityError, InvalidInputError, RefusedError
from fedvault.formats.blobs import Code
from fedvault.formats.encoding import Tag
from fedvault.formats.governance import SetParameters
from fedvault.formats.repair import NodeStateRecord
from fedvault.formats.storage_requests import BlobName, ScanBlobs
from fedvault.ledger.budgets import CONFIG_CHANGES
from fedvault.ledger.storage import health
from fedvault.ledger.storage.repair import (
    MAX_DEPARTURES_PER_SLOT,
    MAX_FORCED_DEPARTURES_PER_SLOT,
    PERIODS_PER_FORCED_DEPARTURE,
)
from fedvault.ledger.transition import DuplicateRecordError
from tests.support.consortium import Consortium, get_key
from tests.support.governance import commit_changes, create_tick
from tests.support.repair import (
    create_loss_record,
    create_move,
    create_own_state_record,
    create_relocation_record,
    create_state_record,
    create_update_on_nodes,
    get_entry,
)

MEMBER = "member-00"


class Store:
    """A ledger with one stored update.

    Member i has nodes 2i and 2i + 1, in region i % 6. The update of MEMBER is on `holders`.
    """

    def __init__(self, holders=(0, 2, 4), **storage):
        self.consortium = consortium = Consortium(8)
        config = consortium.genesis.config
        config = replace(config, storage=replace(config.storage, **storage))
        consortium.genesis = replace(consortium.genesis, config=config)
        consortium.consortium_id = consortium.genesis.consortium_id
        self.ledger = ledger = consortium.create_ledger()
        self.commit(create_update_on_nodes(consortium, ledger.head, MEMBER, holders))

    @property
    def entry(self):
        return get_entry(self.ledger, 1, MEMBER)

    def commit(self, record):
        self.consortium.commit(self.ledger, record)
        return record

    def set_state(self, node_id, state):
        return self.commit(create_state_record(self.consortium, self.ledger.head, node_id, state))

    def change_parameters(self, **parameters):
        commit_changes(self.consortium, self.ledger, SetParameters(**parameters))

    def scan_health(self):
        """Return the update's counts of degraded blobs, of pending shards and of blocked shards."""
        head, request = self.ledger.head, ScanBlobs(BlobName(1, ""), 0, (), ())
        page = health.scan_blobs(self.ledger.store, head.config, request, head.state.period)
        return page.degraded_count, page.pending_shard_count, page.blocked_shard_count

    def create_relocation(self, *targets, entry=None, repairer_id=None):
        arguments = (self.consortium, self.ledger.head, entry or self.entry)
        return create_relocation_record(
            *arguments, *(create_move(*arguments, *target) for target in targets), repairer_id=repairer_id
        )


@pytest.fixture
def store():
    return Store()


def test_only_the_owner_changes_a_node_state(store):
    record = create_state_record(store.consortium, store.ledger.head, 2, "lost")
    for name, key_name in (("member-00", "admin"), ("member-01", "submit"), ("member-01", "storage-0")):
        signature = get_key(name, key_name).sign(
            Tag.NODE_STATE, store.consortium.consortium_id, record.change
        )
        with pytest.raises(RefusedError):
            store.ledger.check_record(NodeStateRecord(record.change, signature))
    with pytest.raises(RefusedError):
        store.ledger.check_record(replace(record, change=replace(record.change, node_id=99)))
    store.commit(record)
    assert store.ledger.head.config.nodes[2].state == "lost"


def test_state_changes_and_loss_votes_cannot_be_replayed(store):
    withheld = create_state_record(store.consortium, store.ledger.head, 3, "lost")
    votes = create_loss_record(store.consortium, store.ledger.head, 2)
    declaration = store.set_state(2, "lost")
    store.set_state(2, "active")
    with pytest.raises(DuplicateRecordError):
        store.ledger.check_record(declaration)
    for record in (withheld, votes):
        with pytest.raises(RefusedError):
            store.ledger.check_record(record)


def test_state_changes_of_one_member_are_limited_in_a_round(store):
    for index in range(CONFIG_CHANGES.capacity):
        store.set_state(2 + index % 2, "active")
    record = create_state_record(store.consortium, store.ledger.head, 2, "lost")
    with pytest.raises(RefusedError, match="config changes"):
        store.ledger.check_record(record)
    store.set_state(4, "lost")
    store.ledger.check_record(create_loss_record(store.consortium, store.ledger.head, 2))


def test_other_changes_of_the_owner_do_not_void_loss_votes(store):
    votes = create_loss_record(store.consortium, store.ledger.head, 2)
    store.set_state(3, "draining")
    store.set_state(3, "active")
    store.set_state(2, "active")
    store.commit(votes)
    assert store.ledger.head.config.nodes[2].state == "lost"
    with pytest.raises(RefusedError, match="is lost"):
        store.set_state(2, "draining")


def test_loss_needs_a_quorum_and_leaves_room_for_a_blob(store):
    with pytest.raises(IntegrityError):
        store.ledger.check_record(create_loss_record(store.consortium, store.ledger.head, 2, range(5)))
    for node_id in range(11):
        store.commit(create_loss_record(store.consortium, store.ledger.head, node_id))
    with pytest.raises(RefusedError, match=r"cannot hold 3 shards of a blob$"):
        store.ledger.check_record(create_loss_record(store.consortium, store.ledger.head, 11))


@pytest.mark.parametrize("state", ["lost", "draining"])
def test_relocation_replaces_the_holder_and_increments_the_generation(store, state):
    store.set_state(0, state)
    store.set_state(2, state)
    record = store.commit(store.create_relocation((0, 1), (1, 6)))
    assert (store.entry.holders, store.entry.generations) == ((1, 6, 4), (1, 1, 0))
    with pytest.raises(DuplicateRecordError):
        store.ledger.check_record(record)


@pytest.mark.parametrize(
    "targets",
    [
        pytest.param([(1, 6)], id="holder is active"),
        pytest.param([(0, 2)], id="node has another shard"),
        pytest.param([(0, 3)], id="member cap"),
        pytest.param([(0, 14)], id="region cap"),
        pytest.param([(0, 8)], id="new holder is draining"),
        pytest.param([(0, 6), (0, 10)], id="one shard twice"),
    ],
)
def test_invalid_moves_are_refused(store, targets):
    store.set_state(0, "lost")
    store.set_state(8, "draining")
    store.ledger.check_record(store.create_relocation((0, 6)))
    with pytest.raises(FedvaultError):
        store.ledger.check_record(store.create_relocation(*targets))


@pytest.mark.parametrize(
    "repairer_id", [6, 7, 8, 0], ids=["new holder", "its other node", "no holder", "old holder"]
)
@pytest.mark.parametrize("state", ["lost", "draining"])
def test_only_another_members_holder_commits_a_move(store, state, repairer_id):
    store.set_state(0, state)
    with pytest.raises(RefusedError, match="not a repairer"):
        store.ledger.check_record(store.create_relocation((0, 6), repairer_id=repairer_id))
    store.commit(store.create_relocation((0, 6), repairer_id=4))


def test_holder_cannot_move_a_shard_to_its_own_member():
    store = Store(member_cap=2, region_cap=2)
    store.set_state(0, "lost")
    with pytest.raises(RefusedError, match="to a node of 'member-01'"):
        store.ledger.check_record(store.create_relocation((0, 3), repairer_id=2))
    store.ledger.check_record(store.create_relocation((0, 3), repairer_id=4))
    # Only member-01 has a repairer now, so nobody else could fill its slot.
    store.set_state(4, "lost")
    store.commit(store.create_relocation((0, 3), repairer_id=2))


@pytest.mark.parametrize(
    ("other_node_id", "expected_count"),
    [(1, MAX_DEPARTURES_PER_SLOT), (6, 2 * MAX_DEPARTURES_PER_SLOT - 1)],
    ids=["one member", "two members"],
)
def test_shard_cannot_alternate_between_two_nodes_forever(store, other_node_id, expected_count):
    with pytest.raises(RefusedError, match="may not move"):
        for _ in range(20):
            holder = store.entry.holders[0]
            store.set_state(holder, "draining")
            store.commit(store.create_relocation((0, other_node_id - holder)))
            store.set_state(holder, "active")
    assert len(store.entry.former_holders) == expected_count
    store.commit(store.create_relocation((0, 8)))


def test_member_that_has_replaced_many_disks_takes_a_shard_for_which_no_other_has_a_slot(store):
    for node_id in range(6, 16):
        store.set_state(node_id, "lost")
    with pytest.raises(RefusedError, match="may not move"):
        for _ in range(MAX_FORCED_DEPARTURES_PER_SLOT + 1):
            holder = store.entry.holders[0]
            store.set_state(holder, "lost")
            store.commit(store.create_relocation((0, 1 - holder)))
            store.set_state(holder, "active")
    assert len(store.entry.former_holders) == MAX_FORCED_DEPARTURES_PER_SLOT
    assert store.scan_health() == (1, 1, 1)


def test_limit_of_forced_moves_rises_with_time(store):
    """Only member-00, with nodes 0 and 1, has a slot for shard 0. Those nodes fail in turn."""

    def replace_disk():
        holder = store.entry.holders[0]
        store.commit(store.create_relocation((0, 1 - holder)))
        store.set_state(holder, "active")
        store.set_state(1 - holder, "lost")

    for node_id in (0, *range(6, 16)):
        store.set_state(node_id, "lost")
    for _ in range(MAX_FORCED_DEPARTURES_PER_SLOT):
        replace_disk()
    for _ in range(PERIODS_PER_FORCED_DEPARTURE):
        store.commit(create_tick(store.consortium, store.ledger.head))
    assert store.scan_health() == (1, 1, 0)
    replace_disk()
    with pytest.raises(RefusedError, match="may not move"):
        replace_disk()
    assert store.scan_health() == (1, 1, 1)


def test_holder_moves_a_shard_to_its_own_member_if_the_repair_would_depend_on_one_other():
    store = Store(member_cap=2, region_cap=2)
    for node_id in (0, 1, *range(6, 16)):
        store.set_state(node_id, "lost")
    # member-02 has the only other repairer and the only other slot, and can refuse both.
    store.commit(store.create_relocation((0, 3), repairer_id=2))
    assert store.entry.holders == (3, 2, 4)


def test_reinstatement_voids_a_pending_move(store):
    store.set_state(0, "draining")
    pending = store.create_relocation((0, 6))
    store.set_state(0, "lost")
    store.set_state(1, "lost")
    store.set_state(1, "active")
    store.ledger.check_record(pending)
    store.set_state(0, "active")
    store.set_state(0, "lost")
    with pytest.raises(RefusedError, match="receipt"):
        store.ledger.check_record(pending)
    store.commit(store.create_relocation((0, 6)))
    assert store.entry.generations == (2, 0, 0)


def test_move_to_a_node_that_is_lost_meanwhile_gets_a_final_refusal(store):
    """A client retries a record for as long as the validators answer UnavailableError."""
    store.set_state(0, "lost")
    pending = store.create_relocation((0, 6))
    store.set_state(6, "lost")
    with pytest.raises(RefusedError, match="not active"):
        store.ledger.check_record(pending)


def test_receipt_of_an_earlier_generation_cannot_be_reused(store):
    store.set_state(0, "lost")
    outdated = store.create_relocation((0, 8))
    store.commit(store.create_relocation((0, 6)))
    store.set_state(6, "lost")
    with pytest.raises(RefusedError, match="outdated"):
        store.ledger.check_record(outdated)
    (move,) = outdated.relocations[0].moves
    with pytest.raises(FedvaultError, match="receipt"):
        store.ledger.check_record(
            create_relocation_record(store.consortium, store.ledger.head, store.entry, move)
        )


def test_malformed_relocations_are_refused(store):
    store.set_state(0, "lost")
    record = store.create_relocation((0, 6))
    (move,) = record.relocations[0].moves
    arguments = (store.consortium, store.ledger.head, store.entry)
    for invalid in (
        replace(record, repairer_id=1),
        replace(record, repairer_id=99),
        store.create_relocation((0, 6), entry=replace(store.entry, holders=(0, 2, 10))),
        create_relocation_record(*arguments, replace(move, shard_index=3)),
    ):
        with pytest.raises(RefusedError):
            store.ledger.check_record(invalid)
    with pytest.raises(InvalidInputError, match="at most 64"):
        store.ledger.check_record(create_relocation_record(*arguments, *[move] * 65))


def test_health_counts_each_missing_shard_once(store, monkeypatch):
    def scan(unavailable=(), damaged=()):
        request = ScanBlobs(
            BlobName(1, ""), 0, unavailable, tuple((item, BlobName(1, MEMBER)) for item in damaged)
        )
        page = health.scan_blobs(store.ledger.store, store.ledger.head.config, request)
        return page.degraded_count, page.unreadable_count, page.missing_shard_count, page.pending_shard_count

    store.set_state(4, "draining")
    assert scan(unavailable=(1,), damaged=(3,)) == (0, 0, 0, 1)
    store.set_state(0, "lost")
    assert scan(unavailable=(0,), damaged=(0,)) == (1, 0, 1, 2)
    assert scan(unavailable=(2,)) == (1, 1, 2, 2)
    assert scan(damaged=(2,)) == (1, 1, 2, 3)

    monkeypatch.setattr(health, "PAGE_SIZE", 1)
    first = health.scan_blobs(
        store.ledger.store, store.ledger.head.config, ScanBlobs(BlobName(0, ""), 0, (), ())
    )
    last = health.scan_blobs(store.ledger.store, store.ledger.head.config, ScanBlobs(first.next, 0, (), ()))
    assert (first.blob_count, first.next, last.blob_count, last.next) == (1, BlobName(1, MEMBER), 1, None)


@pytest.mark.parametrize("holders", [(0, 1, 4), (0, 12, 4)], ids=["member", "region"])
def test_shard_beyond_lowered_caps_is_reported_until_it_has_moved(holders):
    store = Store(holders, member_cap=2, region_cap=2)
    assert store.scan_health() == (0, 0, 0)
    store.change_parameters(member_cap=1, region_cap=1)
    assert store.scan_health() == (1, 1, 0)
    for target in ((0, 6), (2, 6), (1, 13)):
        with pytest.raises(FedvaultError, match=r"does not have to move|exceeds a cap"):
            store.ledger.check_record(store.create_relocation(target))
    store.commit(store.create_relocation((1, 6)))
    assert store.scan_health() == (0, 0, 0)


def test_lost_holder_repairs_only_a_blob_without_another_holder(store):
    for node_id in (0, 2):
        store.set_state(node_id, "lost")
    with pytest.raises(RefusedError, match="not a repairer"):
        store.ledger.check_record(store.create_relocation((0, 6), repairer_id=2))
    store.set_state(4, "lost")
    store.commit(store.create_relocation((0, 6), repairer_id=2))


def test_dead_node_is_declared_lost_while_only_an_earlier_code_fits(store):
    store.change_parameters(code=Code(4, 2))
    for node_id in (6, 7, 8):
        store.set_state(node_id, "lost")
    store.commit(create_loss_record(store.consortium, store.ledger.head, 9))


def test_declared_node_returns_without_a_wait_while_the_code_in_force_does_not_fit(store):
    store.change_parameters(code=Code(4, 2))
    for node_id in (6, 7, 8, 9):
        store.commit(create_loss_record(store.consortium, store.ledger.head, node_id))
    for node_id in (6, 7, 8, 9):
        store.commit(create_own_state_record(store.consortium, store.ledger.head, node_id, "active"))
    assert {node.state for node in store.ledger.head.config.nodes.values()} == {"active"}
