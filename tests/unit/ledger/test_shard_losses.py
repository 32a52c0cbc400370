"""The validators' votes move one shard to a node that the ledger selects."""

import pytest
from msgspec.structs import replace

from fedvault.errors import IntegrityError, RefusedError
from fedvault.ledger.budgets import SHARD_LOSSES
from fedvault.ledger.storage.repair import find_liable_member
from fedvault.ledger.transition import DuplicateRecordError
from tests.support.blocks import list_committed_blocks
from tests.support.governance import create_tick
from tests.support.ledger_scenario import Scenario
from tests.support.node_faults import create_store_without_moves
from tests.support.repair import (
    create_move,
    create_relocation_record,
    create_shard_loss_record,
    create_state_record,
    create_update_on_nodes,
    get_entry,
)
from tests.support.storage_node import create_node

SENDER = "member-01"


class ShardScenario(Scenario):
    """Member i has the nodes 2i and 2i + 1. The update's three shards are on the nodes 2, 4 and 6."""

    def __init__(self):
        super().__init__(4)
        self.commit(create_update_on_nodes(self.consortium, self.ledger.head, SENDER, [2, 4, 6]))

    @property
    def entry(self):
        return get_entry(self.ledger, 1, SENDER)

    def create_loss(self, shard_index=0, signers=None):
        return create_shard_loss_record(self.consortium, self.ledger.head, self.entry, shard_index, signers)

    def set_states(self, state, *node_ids):
        for node_id in node_ids:
            self.commit(create_state_record(self.consortium, self.ledger.head, node_id, state))


@pytest.fixture
def scenario():
    return ShardScenario()


def test_shard_moves_to_another_member_whose_node_queues_its_restoration(scenario, tmp_path):
    scenario.set_states("lost", 1)
    config = scenario.config
    scenario.commit(scenario.create_loss())
    entry = scenario.entry
    assert (entry.holders, entry.generations, entry.former_holders) == ((0, 4, 6), (1, 0, 0), (2,))
    assert scenario.config == config
    node = create_node(tmp_path, round_number=0)
    node.replica.apply_blocks(list_committed_blocks(scenario.ledger, 1))
    assert node.database.find_damaged((1, SENDER)).entry == entry


def test_votes_need_a_quorum_and_fit_one_shard_entry_and_epoch(scenario):
    record, other = scenario.create_loss(), scenario.create_loss(1)
    scenario.assert_refused(scenario.create_loss(signers=[0, 1]), IntegrityError)
    scenario.assert_refused(replace(other, votes=record.votes), IntegrityError)
    scenario.assert_refused(scenario.create_loss(3), match="no holder")
    scenario.assert_refused(replace(record, claim=replace(record.claim, epoch=9)), match="outdated")
    forged = replace(scenario.entry, holders=(0, 4, 6))
    scenario.assert_refused(
        create_shard_loss_record(scenario.consortium, scenario.ledger.head, forged, 0), match="outdated"
    )
    scenario.commit(record)
    scenario.assert_refused(record, DuplicateRecordError)
    scenario.assert_refused(other, match="outdated")


def test_votes_expire_after_the_next_period(scenario):
    record = scenario.create_loss()
    scenario.commit(create_tick(scenario.consortium, scenario.ledger.head))
    scenario.ledger.check_record(record)
    scenario.commit(create_tick(scenario.consortium, scenario.ledger.head))
    scenario.assert_refused(record, match="from period")


def test_shard_stays_if_a_repairer_has_to_move_it_or_the_caps_leave_no_node(scenario):
    scenario.set_states("draining", 2)
    scenario.assert_refused(scenario.create_loss(), match="no holder")
    scenario.set_states("active", 2)
    scenario.set_states("lost", 0, 1, 3)
    scenario.assert_refused(scenario.create_loss(), match="within the caps")


def test_blob_whose_holders_all_keep_failing_has_four_moves_for_each_shard(scenario):
    for index in range(12):
        scenario.commit(scenario.create_loss(index % 3))
        assert len({node_id // 2 for node_id in scenario.entry.holders}) == 3
    scenario.assert_refused(scenario.create_loss(), match="already moved 12 times")


def test_member_pays_for_16_lost_shards_and_regains_one_move_every_6_periods():
    consortium, ledger = create_store_without_moves()
    record = create_shard_loss_record(consortium, ledger.head, get_entry(ledger, 1, "member-00"), 0)
    with pytest.raises(RefusedError, match="member-00 has 0 of its 16 moves of lost shards"):
        ledger.check_record(record)
    ledger.check_record(create_shard_loss_record(consortium, ledger.head, record.claim.entry, 1))
    while ledger.head.state.period % 6:
        consortium.commit(ledger, create_tick(consortium, ledger.head))
    consortium.commit(ledger, create_shard_loss_record(consortium, ledger.head, record.claim.entry, 0))
    assert SHARD_LOSSES.get_balance(ledger.tables, ledger.head.state.period, "member-00") == 0


def test_only_a_shard_with_its_holders_receipt_counts_against_that_member():
    consortium, ledger = create_store_without_moves()

    def create_loss():
        return create_shard_loss_record(consortium, ledger.head, get_entry(ledger, 1, "member-00"), 1)

    def get_liable_member():
        return find_liable_member(ledger.tables, ledger.head.config, create_loss().claim)

    assert get_liable_member() == "member-01"
    consortium.commit(ledger, create_loss())
    assert get_liable_member() is None
    entry = get_entry(ledger, 1, "member-00")
    consortium.commit(ledger, create_state_record(consortium, ledger.head, entry.holders[1], "draining"))
    move = create_move(consortium, ledger.head, entry, 1, 2)
    consortium.commit(ledger, create_relocation_record(consortium, ledger.head, entry, move))
    assert get_liable_member() == "member-01"


def test_shard_whose_restoration_one_member_can_block_counts_against_nobody(scenario):
    """The code has one parity shard."""
    scenario.commit(scenario.create_loss())
    assert SHARD_LOSSES.get_usage(scenario.ledger.tables, SENDER) == 0
