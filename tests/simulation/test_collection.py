"""Seeded interleavings of upload, certification, relocation, collection and stale or reset databases.

The ledger, the replicas, their databases and the collection rule are the real ones; files are dict entries.
After every step, each shard that the ledger assigns to a node must be on that node's disk.
"""

import random
from contextlib import suppress

import pytest
from msgspec.structs import replace

from fedvault.errors import FedvaultError
from fedvault.formats.encoding import decode
from fedvault.formats.state import BlobEntry
from fedvault.ledger.storage import repair
from fedvault.ledger.storage.placement import select_nodes
from fedvault.ledger.tables import Table
from fedvault.services.storage.assignments import FIRST_POSITION, NEVER, AssignmentDatabase
from fedvault.services.storage.maintenance.collector import Verdict, decide_collection
from fedvault.services.storage.replica import LedgerReplica
from fedvault.services.storage.shard_files import ShardKey
from fedvault.shards.file_layout import compute_file_size
from tests.support.blocks import list_committed_blocks
from tests.support.consortium import Consortium
from tests.support.repair import create_move, create_relocation_record, create_state_record, get_entry

STEP_COUNT = 600


class CertifiedShardDeleted(AssertionError):
    pass


class SimulatedNode:
    def __init__(self, genesis, node_id):
        self.genesis, self.node_id, self.files = genesis, node_id, {}
        self.reset_database()

    def reset_database(self):
        def get_size(key):
            return compute_file_size(self.files[key].header) if key in self.files else None

        self.database = AssignmentDatabase(":memory:")
        name = self.genesis.config.nodes[self.node_id].name
        self.replica = LedgerReplica(self.genesis, name, self.database, get_size)

    def store(self, blob, shard_index, generation):
        key = ShardKey.from_blob(blob, shard_index, generation)
        self.files[key] = blob
        self.record_file(key)

    def record_file(self, key):
        header = self.files[key].header
        if not self.replica.is_assigned((header.round_number, header.member), key):
            self.database.add_unassigned(key, compute_file_size(header), None, 0)


class Simulation:
    def __init__(self, seed, decide):
        self.random, self.decide = random.Random(seed), decide
        self.consortium = Consortium(4, min_updates=1)
        self.ledger = self.consortium.create_ledger()
        self.nodes = [
            SimulatedNode(self.consortium.genesis, node_id) for node_id in self.ledger.head.config.nodes
        ]
        # Records whose receipts exist. They may commit at any later time, or never.
        self.records = []
        # Deletions that are decided and not yet executed.
        self.deletions = []
        self.deleted_counts = {Verdict.DELETE: 0, Verdict.DELETE_IF_COPIED: 0}
        # Deletions of repaired shards whose generation the ledger has not reached.
        self.voided_count = 0
        (model,) = self.list_entries()
        for index, node_id in enumerate(model.holders):
            self.nodes[node_id].store(model.blob, index, 0)

    def list_entries(self):
        values = self.ledger.store.values.items()
        return [decode(value, BlobEntry) for key, value in values if key.startswith(Table.BLOB.value)]

    def commit(self, record):
        with suppress(FedvaultError):
            self.ledger.check_record(record)
            self.consortium.commit(self.ledger, record)

    def shuffle_active_nodes(self):
        node_ids = [node.node_id for node in self.ledger.head.config.nodes.values() if node.state == "active"]
        return self.random.sample(node_ids, len(node_ids))

    def upload_blob(self):
        """Each attempt picks other holders, as hedges and retries do."""
        consortium, head = self.consortium, self.ledger.head
        holders = select_nodes(head.config, head.config.storage, (), self.shuffle_active_nodes(), 3)
        if head.state.round.phase == "open":
            member = self.random.choice(list(head.config.active_members))
            record = consortium.create_update(head, member, variant=self.random.randrange(2))
            blob = record.signed.statement.blob
        else:
            *decisions, record = consortium.create_ending_records(head)
            for decision in decisions:
                self.commit(decision)
            if record.attested.manifest.model is None:
                return self.commit(record)
            blob = record.attested.manifest.model.blob
        for index, node_id in enumerate(holders):
            self.nodes[node_id].store(blob, index, 0)
        receipts = consortium.create_receipts(head, blob, holders)
        self.records.append(consortium.sign_holders(head, replace(record, receipts=receipts)))

    def close_round(self):
        self.commit(self.consortium.create_close(self.ledger.head))

    def commit_record(self):
        if self.records:
            index = self.random.randrange(max(0, len(self.records) - 6), len(self.records))
            self.commit(self.records.pop(self.random.choice([index, index, 0])))

    def change_node_state(self):
        head, node_id = self.ledger.head, self.random.randrange(len(self.nodes))
        is_active = head.config.nodes[node_id].state == "active"
        if not is_active or len(self.shuffle_active_nodes()) > 6:
            state = self.random.choice(["lost", "draining"]) if is_active else "active"
            self.commit(create_state_record(self.consortium, head, node_id, state))

    def repair_shard(self):
        """The repairer acts on its own, possibly stale, replica."""
        repairer, head = self.random.choice(self.nodes), self.ledger.head
        config = repairer.replica.config
        assignments = repairer.database.list_assignments(FIRST_POSITION)
        shards = [
            (item.entry, i) for item in assignments for i in repair.find_movable_shards(config, item.entry)
        ]
        if not shards:
            return
        entry, index = self.random.choice(shards)
        node_id = repair.select_new_holder(config, entry.holders, index, self.shuffle_active_nodes())
        if node_id is not None:
            self.nodes[node_id].store(entry.blob, index, repair.compute_next_generation(config, entry, index))
            move = create_move(self.consortium, repairer.replica, entry, index, node_id)
            self.records.append(create_relocation_record(self.consortium, head, entry, move))

    def follow_ledger(self):
        replica = self.random.choice(self.nodes).replica
        if blocks := list_committed_blocks(self.ledger, replica.header.height + 1)[
            : self.random.choice([1, 3, 500])
        ]:
            replica.apply_blocks(blocks)

    def reset_database(self):
        self.random.choice(self.nodes).reset_database()

    def run_inventory(self):
        node = self.random.choice(self.nodes)
        for key in node.files:
            node.record_file(key)

    def plan_deletion(self):
        node = self.random.choice(self.nodes)
        state = node.replica.state
        # Every file is offered, also those of the open round, so that the rule alone must protect them.
        for key, entry in node.database.list_collection_queue(NEVER, ()):
            if key not in node.files:
                node.database.delete_unassigned(key)
                continue
            if entry is None:
                entry = get_entry(self.ledger, key.round_number, node.files[key].header.member)
                entry = entry if entry and entry.ledger_index < state.record_count else None
            verdict = self.decide(key, node.node_id, entry, node.replica.config, state.round.number)
            if verdict is Verdict.DELETE or (
                verdict is Verdict.DELETE_IF_COPIED and self.is_copied(key, entry)
            ):
                self.deletions.append((node, key, verdict))
                self.voided_count += entry is not None and key.generation > entry.generations[key.shard_index]

    def is_copied(self, key, entry):
        holder = self.nodes[entry.holders[key.shard_index]]
        return any(other[:3] == key[:3] for other in holder.files)

    def execute_deletion(self):
        for _ in range(min(3, len(self.deletions))):
            node, key, verdict = self.deletions.pop(self.random.randrange(len(self.deletions)))
            self.deleted_counts[verdict] += node.files.pop(key, None) is not None
            node.database.delete_unassigned(key)

    def list_assigned_keys(self):
        keys = [set() for _ in self.nodes]
        for entry in self.list_entries():
            for index, node_id in enumerate(entry.holders):
                keys[node_id].add(ShardKey.from_blob(entry.blob, index, entry.generations[index]))
        return keys

    def check_certified_shards(self):
        for node, keys in zip(self.nodes, self.list_assigned_keys(), strict=True):
            if missing := keys - node.files.keys():
                raise CertifiedShardDeleted(f"node {node.node_id} lacks {missing.pop().file_name}")

    def run(self):
        weights = {
            self.upload_blob: 10,
            self.close_round: 2,
            self.commit_record: 20,
            self.change_node_state: 5,
            self.repair_shard: 15,
            self.follow_ledger: 25,
            self.reset_database: 1,
            self.run_inventory: 3,
            self.plan_deletion: 12,
            self.execute_deletion: 15,
        }
        for step in self.random.choices(list(weights), list(weights.values()), k=STEP_COUNT):
            step()
            if step in (self.commit_record, self.execute_deletion):
                self.check_certified_shards()

    def check_convergence(self):
        """A node that has caught up has its assignments, and keeps only files that may yet be needed."""
        for node, keys in zip(self.nodes, self.list_assigned_keys(), strict=True):
            if blocks := list_committed_blocks(self.ledger, node.replica.header.height + 1):
                node.replica.apply_blocks(blocks)
            assignments = node.database.list_assignments(FIRST_POSITION, 10_000)
            assert {item.key for item in assignments if not item.is_damaged} == keys
            assert node.database.get_totals().assigned_count == len(keys)
            config, current_round = self.ledger.head.config, self.ledger.head.state.round.number
            for key in node.files.keys() - keys:
                entry = get_entry(self.ledger, key.round_number, node.files[key].header.member)
                if decide_collection(key, node.node_id, entry, config, current_round) is Verdict.KEEP:
                    assert key.round_number == current_round or self.can_commit_move(node, key, entry)

    def can_commit_move(self, node, key, entry):
        """Return whether the shard has to move, and the ledger would then assign the file `key`."""
        config = self.ledger.head.config
        move = create_move(self.consortium, self.ledger.head, entry, key.shard_index, node.node_id)
        return (
            key.shard_index in repair.find_movable_shards(config, entry)
            and repair.apply_moves(config, entry, [move]).generations[key.shard_index] == key.generation
        )


@pytest.mark.parametrize("seed", range(40))
def test_no_certified_shard_is_deleted(seed):
    simulation = Simulation(seed, decide_collection)
    simulation.run()
    simulation.check_convergence()
    assert all(simulation.deleted_counts.values())


def test_voided_moves_are_collected():
    simulation = Simulation(0, decide_collection)
    simulation.run()
    assert simulation.voided_count > 0


def decide_in_open_round(key, node_id, entry, config, current_round):
    return decide_collection(key, node_id, entry, config, current_round + 1)


def decide_without_pending_receipts(key, node_id, entry, config, current_round):
    if entry and key.generation > entry.generations[key.shard_index]:
        return Verdict.DELETE
    return decide_collection(key, node_id, entry, config, current_round)


def decide_by_holder_only(key, node_id, entry, config, current_round):
    if entry and entry.holders[key.shard_index] != node_id and key.round_number < current_round:
        return Verdict.DELETE_IF_COPIED
    return decide_collection(key, node_id, entry, config, current_round)


def decide_by_holder_state(key, node_id, entry, config, current_round):
    is_pending = entry and key.generation > entry.generations[key.shard_index]
    if is_pending and config.nodes[entry.holders[key.shard_index]].state == "active":
        return Verdict.DELETE_IF_COPIED
    return decide_collection(key, node_id, entry, config, current_round)


@pytest.mark.parametrize(
    "decide",
    [decide_in_open_round, decide_without_pending_receipts, decide_by_holder_only, decide_by_holder_state],
)
def test_planted_bug_is_caught(decide):
    with pytest.raises(CertifiedShardDeleted):
        for seed in range(40):
            Simulation(seed, decide).run()


def test_ledger_that_accepts_a_voided_receipt_is_caught(monkeypatch):
    """The collector keeps its rule, and the ledger ignores reinstatements."""
    monkeypatch.setattr(
        repair, "compute_next_generation", lambda config, entry, index: entry.generations[index] + 1
    )
    with pytest.raises(CertifiedShardDeleted):
        for seed in range(40):
            Simulation(seed, decide_collection).run()
