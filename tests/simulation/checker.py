"""The safety invariants. They are derived from committed records and sent votes, not from ledger state."""

from collections import defaultdict

from fedvault.consensus.effects import BlocksCommitted
from fedvault.consensus.log_entries import VoteEntry
from fedvault.consensus.messages import Vote, VoteKind
from fedvault.formats.records import get_record_round, get_record_subject
from fedvault.formats.repair import EmptyStartRecord
from fedvault.formats.round_records import (
    AttestationEvidenceRecord,
    CloseRecord,
    EvidenceRecord,
    ModelRecord,
    RestartRecord,
    RevocationRecord,
    UpdateRecord,
)
from fedvault.ledger.proofs import Verifier
from fedvault.ledger.prover import create_anchor
from fedvault.ledger.restarts import RANDOM_NONCE_BYTES
from tests.simulation.ledger_limits import LimitChecker


def count_tolerated_faults(validator_count):
    return (validator_count - 1) // 3


def get_certified_blob(record):
    """Return the blob of an update or model record, or None."""
    if isinstance(record, UpdateRecord):
        return record.signed.statement.blob
    model = record.attested.manifest.model if isinstance(record, ModelRecord) else None
    return model and model.blob


class Checker:
    """The checker of the safety invariants.

    `chain` holds the first snapshot that any validator committed at each height.
    """

    def __init__(self, simulation, genesis_snapshot):
        self.simulation, self.chain, self.records = simulation, [genesis_snapshot], []
        self.forged_records, self.evidence_slots = set(), set()
        # Each (round, member) with two signed updates.
        self.conflicting_slots = set()
        # By each (blob, receipts) that a sender chose: the number of committed records at that time.
        self._placements = {}
        # By node id: the ledger index of its latest empty start.
        self._empty_start_indexes = {}
        self.certified, self.limits = defaultdict(dict), LimitChecker(simulation.scenario.limits)
        self.revoked, self.input_sets = set(), {}
        # By task: when its latest model committed.
        self._opened_ms = defaultdict(int)
        # For the open rounds' records: the (node, start count) pairs that accepted one before any cutoff.
        self.acceptors = defaultdict(set)
        self._votes, self._required_heights, self._nonce_heights = defaultdict(dict), {}, {}

    @property
    def head(self):
        return self.chain[-1]

    def check_send(self, node, message):
        if not isinstance(message, Vote) or not node.is_correct:
            return
        votes = self._votes[node].setdefault((message.epoch, message.view), {})
        is_new = message.kind not in votes
        assert votes.setdefault(message.kind, message.digest) == message.digest and not (
            VoteKind.NULLIFY in votes and VoteKind.FINALIZE in votes
        ), f"conflicting votes: {node} in epoch {message.epoch}, view {message.view}"
        assert not is_new or VoteEntry(message) in reversed(node.log or ()), (
            f"vote not durable: {node} sent {message.kind.name} for view {message.view} before logging it"
        )

    def record_submission(self, record):
        if blob := get_certified_blob(record):
            self._placements.setdefault((blob, record.receipts), len(self.records))

    def record_disk_fault(self, node):
        """An undetected old disk is one of the f faults, so it may contradict its earlier votes."""
        if "rollback" in node.disk_fault:
            self._votes[node] = {}
        self._required_heights = {
            other: height for other, height in self._required_heights.items() if other.log is None
        }

    def record_start(self, node):
        """Promise 9. Without a log: everything committed. With one: what f + 1 correct peers hold."""
        if node.log is None:
            self._required_heights[node] = self.head.header.height
        elif node.is_correct and not self.simulation.has_validator_changes:
            peers = [peer for peer in self.simulation.nodes if peer.is_correct and peer is not node]
            heights = sorted((peer.height for peer in peers), reverse=True)
            self._required_heights[node] = heights[count_tolerated_faults(len(self.head.config.validators))]

    def check_step(self, node, effects):
        """Blocks are durable once `handle_events` returns, whichever effects are executed."""
        for effect in effects:
            if isinstance(effect, BlocksCommitted):
                self._check_commit(node, effect.snapshots)
        if node in self._required_heights and node.replica.is_voting:
            expected = self._required_heights.pop(node)
            assert node.height >= expected, f"promise 9: {node} votes at height {node.height} < {expected}"
        if node.disk_fault and node.log is not None and node.is_ready:
            height = self._nonce_heights.get(node.nonce[:RANDOM_NONCE_BYTES])
            if height and node.height >= height:
                node.disk_fault = None

    def _check_commit(self, node, snapshots):
        for snapshot in snapshots:
            height = snapshot.header.height
            assert node.store.blocks[height] == snapshot.block, f"{node} stored block {height} out of order"
            if height < len(self.chain):
                assert snapshot.digest == self.chain[height].digest, f"fork: {node} at height {height}"
                continue
            assert snapshot.header.parent == self.head.digest, f"fork: {node} below height {height}"
            parent = self.head
            for record in snapshot.block.records:
                self._check_record(record, parent, snapshot)
                self.limits.check_record(record, snapshot)
                self.records.append(record)
            self.chain.append(snapshot)
            if snapshot.config.digest != parent.config.digest:
                self.acceptors.clear()
            self.simulation.workload.observe_commit(parent, snapshot)

    def _check_record(self, record, parent, snapshot):
        assert record not in self.forged_records, f"forged record: {type(record).__name__} committed"
        round_number, member = get_record_subject(record)
        task, number = get_record_round(record)
        if isinstance(record, UpdateRecord | CloseRecord):
            # An approval earlier in the block may have resumed the task.
            heads = filter(None, (parent.find_task(task), snapshot.find_task(task)))
            assert any(item.config.task.state != "paused" for item in heads), (
                f"paused task: round {round_number} advances"
            )
        if blob := get_certified_blob(record):
            assert (blob, record.receipts) in self._placements, f"replaced holder: {blob.header}"
            assert all(
                self._empty_start_indexes.get(receipt.node_id, -1) < self._placements[blob, record.receipts]
                for receipt in record.receipts
            ), f"stale receipt: a holder of {blob.header} has started on an empty disk since"
        match record:
            case EmptyStartRecord(node_id=node_id):
                self._empty_start_indexes[node_id] = len(self.records)
            case UpdateRecord(signed):
                assert member not in self.certified[round_number], f"promise 3: {member} is certified twice"
                assert round_number not in self.input_sets, f"late update: {member} in round {round_number}"
                self.certified[round_number][member] = signed.statement.fingerprint
            case RevocationRecord(revocation):
                self.revoked.add((member, revocation.fingerprint))
            case AttestationEvidenceRecord():
                raise AssertionError(f"false accusation: the aggregator of {member}")
            case EvidenceRecord():
                assert (round_number, member) in self.conflicting_slots, f"false accusation: {member}"
                self.evidence_slots.add((round_number, member))
            case RestartRecord(nonce=nonce):
                self._nonce_heights[nonce[:RANDOM_NONCE_BYTES]] = len(self.chain)
            case CloseRecord():
                self._check_close(round_number, parent.for_task(task))
            case ModelRecord(attested):
                inputs = {(item.member, item.fingerprint) for item in attested.manifest.inputs}
                expected = self.input_sets.get(round_number, None if number else set())
                assert inputs == expected, f"promise 4: model {round_number} has other inputs than the close"
                self._opened_ms[task] = self.simulation.now_ms

    def get_earliest_deadline(self, task="default"):
        """Return the open round's deadline on the fastest clock, rounded down."""
        scenario = self.simulation.scenario
        return (
            self._opened_ms[task]
            + scenario.deadline_ms * 100 // max([100, *scenario.clock_rates.values()])
            - 2
        )

    def _check_close(self, round_number, parent):
        certified, config = self.certified[round_number], parent.round_config
        assert round_number not in self.input_sets, f"round {round_number} closed twice"
        members = config.trainers.keys() & parent.config.trainers.keys()
        assert members <= certified.keys() or (
            self.simulation.now_ms >= self.get_earliest_deadline(parent.state.task)
            and len(certified) >= config.rounds.min_updates
        ), f"early close: round {round_number} with {len(certified)} updates"
        self.input_sets[round_number] = set(certified.items()) - self.revoked
        self._check_accepted_records(round_number, parent)

    def _check_accepted_records(self, round_number, parent):
        certified = self.certified[round_number]
        # Every quorum of close votes includes one of any f + 1 validators.
        for record in [item for item in self.acceptors if get_record_subject(item)[0] == round_number]:
            member, acceptors = get_record_subject(record)[1], self.acceptors.pop(record)
            is_settled = member in certified and (
                isinstance(record, UpdateRecord) or (member, record.revocation.fingerprint) in self.revoked
            )
            count = sum(node.replica is not None and node.start_count == start for node, start in acceptors)
            assert is_settled or count <= count_tolerated_faults(len(parent.config.validators)), (
                f"censored record: {type(record).__name__} of {member} in round {round_number}"
            )

    def check_committed_result(self, record, ledger_index):
        committed = self.records[ledger_index]
        assert type(committed) is type(record) and get_record_subject(committed) == get_record_subject(
            record
        ), f"false result: {type(record).__name__} is not at ledger index {ledger_index}"
        if isinstance(record, UpdateRecord):
            assert committed.signed.statement.fingerprint == record.signed.statement.fingerprint, (
                f"false result: another update is at ledger index {ledger_index}"
            )

    def check_conflict_result(self, record):
        slot = get_record_subject(record)
        assert slot in self.evidence_slots, f"promise 3: conflict of {slot} reported without evidence"

    def check_proofs(self, node):
        """A reader that knows only the genesis must accept what the validator would answer."""
        ledger = node.replica.ledger
        verifier = Verifier(ledger.genesis)
        while (anchor := create_anchor(ledger, verifier.epoch)).epochs:
            verifier.advance_epochs(anchor.epochs)
        header = verifier.verify_anchor(anchor)
        assert header == self.chain[node.height].header, f"{node} proves another head than it stores"
