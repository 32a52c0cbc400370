"""Which holders may repair a blob. Member i has nodes 2i and 2i + 1."""

from itertools import combinations, product

import pytest
from msgspec.structs import replace

from fedvault.formats.blobs import MODEL_MEMBER, Blob, BlobHeader, Code
from fedvault.formats.config import FormerReader, WrappedSecret
from fedvault.formats.governance import SetAggregators, SetParameters
from fedvault.formats.state import BlobEntry, ModelReference, RoundState
from fedvault.ledger.proofs import create_genesis_state
from fedvault.ledger.rules import apply_record
from fedvault.ledger.storage.repairers import select_repairers
from fedvault.ledger.tables import Table, Tables, build_key
from fedvault.ledger.transition import Transition
from fedvault.ledger.v1.upgrade import derive_upgrade_record
from fedvault.services.storage.repair.repairer_election import order_repairers
from tests.support.consortium import Consortium, create_genesis
from tests.support.governance import commit_changes

CONFIG = create_genesis(6).config
HEADER = BlobHeader(5, "member-05", 192, Code(3, 2))
ENTRY = BlobEntry(0, bytes(32), Blob(HEADER, bytes(32)), (0, 2, 4, 6, 8), (0,) * 5)


def create_config(former_readers=(), **node_ids_by_state):
    states = {node_id: state for state, node_ids in node_ids_by_state.items() for node_id in node_ids}
    members = tuple(
        replace(
            member,
            storage_nodes=tuple(
                replace(n, state=states.get(n.node_id, "active")) for n in member.storage_nodes
            ),
        )
        for member in CONFIG.members
    )
    names = (CONFIG.node_owners[node_id].name for node_id in former_readers)
    return replace(CONFIG, members=members, former_readers=tuple(FormerReader(name, 5) for name in names))


def test_nobody_repairs_without_a_missing_shard():
    assert select_repairers(CONFIG, ENTRY, []) == []


def test_blob_that_only_suspended_members_still_hold_has_repairers():
    config = create_config(lost=(0, 2))
    members = (*config.members[:2], *(replace(member, state="suspended") for member in config.members[2:]))
    assert select_repairers(replace(config, members=members), ENTRY, [0, 1]) == [4, 6, 8]


def test_lost_nodes_of_removed_members_repair_if_their_shards_suffice_and_all_holders_are_lost():
    config = create_config(lost=ENTRY.holders)
    for first_removed, expected in ((2, [0, 2, 4, 6, 8]), (3, [0, 2, 4])):
        removed = (replace(member, state="removed") for member in config.members[first_removed:])
        members = (*config.members[:first_removed], *removed)
        assert select_repairers(replace(config, members=members), ENTRY, range(5)) == expected


def test_member_does_not_repair_only_its_own_shard():
    config = create_config(draining=(0, 2))
    assert select_repairers(config, ENTRY, [0]) == [4, 6, 8, 2]
    assert select_repairers(config, ENTRY, [0, 1]) == [4, 6, 8, 0, 2]


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, [4, 6, 8]),
        ({"round_id": 6}, [2, 4, 6, 8]),
        ({"member": "member-01"}, [2, 4, 6, 8]),
        ({"member": MODEL_MEMBER}, [2, 4, 6, 8]),
    ],
)
def test_former_reader_repairs_no_foreign_update_of_its_term(changes, expected):
    entry = replace(ENTRY, blob=Blob(replace(HEADER, **changes), bytes(32)))
    assert select_repairers(create_config([2], lost=[0]), entry, [0]) == expected


def test_former_reader_repairs_only_if_the_blob_would_otherwise_depend_on_faulty_repairers():
    """Every assignment of the other four holders to current members, former readers and lost nodes."""
    for kinds in product(("current", "former", "lost"), repeat=4):
        current, former, lost = (
            {node_id for node_id, kind in zip(ENTRY.holders[1:], kinds, strict=True) if kind == expected}
            for expected in ("current", "former", "lost")
        )
        repairers = set(select_repairers(create_config(former, lost={0, *lost}), ENTRY, [0]))
        assert repairers == ((current | former if len(former) >= 3 or not current else current) or lost)
        assert all(repairers.intersection(correct) for correct in combinations(current | former, 3))


def test_only_member_with_a_free_slot_has_the_lowest_priority():
    config = create_config(lost=(3, 5, 7, 8, 9, 10, 11))
    config = replace(config, storage=replace(config.storage, member_cap=2, region_cap=2))
    assert order_repairers(config, ENTRY) == [2, 4, 6, 0]
    assert order_repairers(create_config(lost=[8]), ENTRY) == [0, 2, 4, 6]


def test_each_remaining_holder_is_the_first_repairer_of_some_blobs():
    entries = (replace(ENTRY, blob=Blob(HEADER, index.to_bytes(32))) for index in range(5))
    assert [order_repairers(create_config(lost=[8]), entry)[0] for entry in entries] == [0, 2, 4, 6, 0]


def test_ledger_records_the_last_round_of_each_former_reader():
    consortium = Consortium(5)
    ledger = consortium.create_ledger()
    consortium.run_round(ledger)
    commit_changes(consortium, ledger, SetAggregators(added=("member-03",), removed=("member-00",)))
    assert ledger.head.config.last_read_rounds == {"member-00": 2}
    commit_changes(consortium, ledger, SetParameters(update_readers="members"))
    assert ledger.head.config.last_read_rounds == {}
    commit_changes(consortium, ledger, SetParameters(update_readers="auditors"))
    assert ledger.head.config.last_read_rounds == {"member-00": 2, "member-04": 2}


def test_upgrade_finds_the_former_readers_of_version_1():
    """member-00 aggregated in round 6, and a generation is wrapped to member-04's aggregator."""
    consortium = Consortium(5, version=1)
    config = consortium.genesis.config
    key, reader_key = config.get_group_key("updates"), config.members[4].aggregator.decryption_key
    config = config.replace_group_key(key, replace(key, wrapped_secrets=(WrappedSecret(reader_key, b""),)))
    config = replace(config, aggregators=("member-01", "member-02"))
    state = create_genesis_state(consortium.genesis)
    tables = Tables(lambda key: None)
    tables.put(build_key(Table.CONFIG, state.round.config_digest), consortium.genesis.config)
    tables.put(build_key(Table.ROUND, 6), state.round)
    state = replace(state, round=RoundState(7, config.digest, ModelReference(6, bytes(32)), 0))
    transition = Transition(consortium.genesis, 1, state, config, {"default": config}, tables)
    apply_record(transition, derive_upgrade_record(transition.tables, state.round))
    assert transition.config.last_read_rounds == {"member-00": 7, "member-04": 7}
