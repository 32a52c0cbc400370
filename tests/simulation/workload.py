"""Members, aggregators, governance and readers. They react to the committed chain and retry until done."""

from collections import defaultdict
from dataclasses import dataclass, field
from types import SimpleNamespace

from msgspec.structs import replace

from fedvault.consensus.effects import RecordCommitted
from fedvault.consensus.events import BarrierRequested, RecordSubmitted
from fedvault.formats.config import LEDGER_VERSION
from fedvault.formats.records import compute_record_digest, get_record_round, get_record_subject
from fedvault.formats.round_records import RevocationRecord, UpdateRecord
from tests.simulation.checker import count_tolerated_faults

RETRY_INTERVAL_MS = 700


@dataclass
class Barrier:
    """A read barrier in progress.

    `expected_height` was committed when the read began. `heights` has one reply for each validator key.
    """

    expected_height: int
    validator_keys: tuple
    highest_height: int
    heights: dict = field(default_factory=dict)


class Workload:
    def __init__(self, simulation):
        self.simulation, self.generator = simulation, simulation.generator
        self.consortium, self.checker = simulation.consortium, simulation.checker
        self.is_stopped = False
        # By (node, start count, record digest).
        self.unanswered = {}
        self.barriers, self._barrier_requests, self._barrier_count = {}, [], 0
        # The members that have begun to submit, by round id.
        self.submitters = defaultdict(set)

    def _schedule_call(self, max_delay_ms, function, *arguments):
        time_ms = self.simulation.now_ms + 1 + self.generator.randrange(max_delay_ms)
        self.simulation.schedule_call(time_ms, function, *arguments)

    def observe_commit(self, parent, snapshot):
        state, previous = snapshot.state.round, parent and parent.state.round
        is_new_round = not previous or state.number != previous.number
        if state.phase == "open" and (is_new_round or snapshot.config.digest != parent.config.digest):
            self._plan_round(snapshot, is_new_round)
        if state.phase == "closed" and (
            is_new_round
            or previous.phase == "open"
            or snapshot.config != parent.config
            or snapshot.state.decision != parent.state.decision
        ):
            self._schedule_call(100, self._submit_model, snapshot)
        if snapshot.config.version == LEDGER_VERSION and (
            not parent or snapshot.config.digest != parent.config.digest
        ):
            for key in snapshot.config.group_keys:
                if key.needs_rotation:
                    self._schedule_call(100, self._submit_generation, snapshot, key.group)
        for record in snapshot.block.records:
            if isinstance(record, UpdateRecord) and self.generator.random() < 0.8 / len(
                snapshot.config.members
            ):
                revocation = self.consortium.create_revocation(snapshot, record)
                self._schedule_call(self.generator.choice((10, 300)), self.submit_record, revocation)
        # The moment after the first commit of a block is when a stale answer is most likely.
        if self.generator.random() < 0.15:
            self._schedule_call(1, self.begin_barrier)

    def _plan_round(self, snapshot, is_new_round):
        """After a config change every member submits again, because its receipts may have become invalid."""
        members = [
            name for name in snapshot.round_config.active_members if name in snapshot.config.active_members
        ]
        if is_new_round and self.generator.random() < 0.5:
            minimum = min(len(members), snapshot.round_config.rounds.min_updates)
            members = self.generator.sample(members, self.generator.randint(minimum, len(members)))
        spread_ms = self.generator.choice((20, self.simulation.scenario.deadline_ms * 5 // 4))
        for member in members:
            for variant in range(1 + (self.generator.random() < 0.4 / len(members))):
                self._schedule_call(
                    spread_ms, self._submit_update, snapshot.state.round.number, member, variant
                )
        if is_new_round and self.generator.random() < 0.5:
            self.simulation.schedule_call(self.checker.get_earliest_deadline() - 1, self._revoke_before_close)
        if self.generator.random() < 0.3:
            self._schedule_call(spread_ms, lambda: self.submit_record(self.forge_record(self.checker.head)))

    def _revoke_before_close(self):
        """Give the revocation of a certified update to every validator."""
        head = self.checker.head
        if head.state.round.updates:
            record = self.checker.records[self.generator.choice(head.state.round.updates).ledger_index]
            self.submit_record(self.consortium.create_revocation(head, record), len(head.config.validators))

    def _submit_update(self, round_number, member, variant):
        head = self.checker.head
        if head.state.round.number != round_number or member not in head.config.active_members:
            return
        if (
            len(self.submitters[round_number]) == len(head.config.members) - 1
            and self.generator.random() < 0.3
        ):
            self._revoke_before_close()
        self.submitters[round_number].add(member)
        if variant:
            self.checker.conflicting_slots.add((round_number, member))
        self.submit_until(
            self.consortium.create_update(head, member, variant),
            lambda: (
                member in self.checker.certified[round_number]
                or round_number in self.checker.input_sets
                or self.checker.head.config.digest != head.config.digest
            ),
        )

    def _submit_generation(self, snapshot, group):
        self.submit_until(
            self.consortium.create_key_generation(snapshot, group),
            lambda: self.checker.head.config.digest != snapshot.config.digest,
        )

    def _submit_model(self, snapshot):
        round_state = snapshot.state.round
        if any(entry.revoked_index for entry in round_state.updates):
            # Aggregators that reach their threshold must still be unable to include a revoked update.
            updates = tuple(replace(entry, revoked_index=None) for entry in round_state.updates)
            state = replace(snapshot.state, round=replace(round_state, updates=updates))
            fields = {"state": state, "config": snapshot.config, "round_config": snapshot.round_config}
            manifest = self.consortium.create_manifest(SimpleNamespace(**fields))
            self.submit_record(self.consortium.create_ending_records(snapshot, manifest)[0])
        self.submit_until(
            self.consortium.create_ending_records(snapshot)[0],
            lambda: (
                self.checker.head.state.round.number != round_state.number
                or self.checker.head.state.decision != snapshot.state.decision
                or self.checker.head.config.digest != snapshot.config.digest
            ),
        )

    def forge_record(self, snapshot):
        """Return a record that is invalid only because of a signature."""
        consortium, choice = self.consortium, self.generator.randrange(3)
        if snapshot.state.round.phase != "open":
            record = consortium.create_model(snapshot)
            first, second = record.attested.attestations
            attestations = (first, replace(second, signature=first.signature))
            record = replace(record, attested=replace(record.attested, attestations=attestations))
        elif choice == 0:
            signer_count = count_tolerated_faults(len(snapshot.config.validator_keys))
            record = consortium.create_close(snapshot, times_ms=[0] * signer_count)
        else:
            member = self.generator.choice(list(snapshot.config.active_members))
            record = consortium.create_update(snapshot, member)
            forged_receipts = (*record.receipts[:-1], replace(record.receipts[-1], signature=bytes(64)))
            forged_statement = replace(record.signed, signature=bytes(64))
            record = replace(
                record, **({"receipts": forged_receipts} if choice == 1 else {"signed": forged_statement})
            )
        self.checker.forged_records.add(record)
        return record

    def submit_until(self, record, is_done):
        def retry_submission():
            if not is_done():
                self.submit_until(record, is_done)

        if not self.is_stopped:
            self.submit_record(record)
            self.simulation.schedule_call(self.simulation.now_ms + RETRY_INTERVAL_MS, retry_submission)

    def submit_record(self, record, count=None):
        """Give `record` to `count` reachable validators; by default to one, or sometimes to f + 1."""
        keys = self.checker.head.config.validator_keys
        nodes = [node for node in self.simulation.list_responsive_nodes() if node.key.public_key in keys]
        count = count or (count_tolerated_faults(len(keys)) + 1 if self.generator.random() < 0.3 else 1)
        digest = compute_record_digest(record)
        self.checker.record_submission(record)
        for node in () if self.is_stopped else self.generator.sample(nodes, min(count, len(nodes))):
            request = (node, node.start_count, digest)
            if node.is_correct:
                self.unanswered[request] = record
            node.handle_events((RecordSubmitted(b"client", record),))
            if request in self.unanswered and self._is_in_time(node, record):
                self.checker.acceptors[record].add(request[:2])

    def _is_in_time(self, node, record):
        """Return whether `record` has reached `node` before any correct validator's cutoff."""
        if not isinstance(record, UpdateRecord | RevocationRecord):
            return False
        task, round_id = get_record_round(record)[0], get_record_subject(record)[0]
        head = self.checker.head.find_task(task)
        return (
            head is not None
            and round_id == head.state.round.round_id
            and head.state.round.phase == "open"
            and not head.round_config.awaits_keys
            and node.is_ready
            and node.replica.ledger.head.state.config_digest == head.state.config_digest
            and self.simulation.now_ms < self.checker.get_earliest_deadline(task)
            and not self.submitters[round_id]
            >= head.round_config.trainers.keys() & head.config.trainers.keys()
        )

    def receive_result(self, node, effect):
        record = self.unanswered.pop((node, node.start_count, effect.record_digest), None)
        if record and isinstance(effect, RecordCommitted):
            self.checker.check_committed_result(record, effect.ledger_index)
        elif record and effect.error.code == "conflict":
            self.checker.check_conflict_result(record)

    def begin_barrier(self):
        """Misbehaving validators answer at once with the oldest head that the reader's epoch admits."""
        head, self._barrier_count = self.checker.head, self._barrier_count + 1
        epoch_height = min(
            item.header.height for item in self.checker.chain if item.state.epoch == head.state.epoch
        )
        barrier = Barrier(head.header.height, head.config.validator_keys, epoch_height)
        self.barriers[self._barrier_count] = barrier
        for node in self.simulation.nodes:
            if node.keys.keys().isdisjoint(barrier.validator_keys):
                continue
            if node.is_correct:
                self._schedule_call(
                    self.generator.choice((1, 30)), self._request_barrier, node, self._barrier_count
                )
            else:
                barrier.heights[node.key.public_key] = epoch_height

    def _request_barrier(self, node, barrier_index):
        if barrier_index not in self.barriers:
            return
        keys = self.barriers[barrier_index].validator_keys
        if node not in self.simulation.list_responsive_nodes() or node.key.public_key not in keys:
            return self._schedule_call(RETRY_INTERVAL_MS, self._request_barrier, node, barrier_index)
        self._barrier_requests.append((node, node.start_count, barrier_index))
        node.handle_events((BarrierRequested(len(self._barrier_requests)),))

    def handle_crash(self, node):
        for owner, start_count, barrier_index in self._barrier_requests:
            if (owner, start_count) == (node, node.start_count):
                self._schedule_call(RETRY_INTERVAL_MS, self._request_barrier, node, barrier_index)
        self.unanswered = {key: record for key, record in self.unanswered.items() if key[0] is not node}

    def receive_barrier_reply(self, node, barrier_id):
        for owner, start_count, barrier_index in self._barrier_requests[:barrier_id]:
            barrier = self.barriers.get(barrier_index)
            if not barrier or (owner, start_count) != (node, node.start_count):
                continue
            barrier.heights.setdefault(node.key.public_key, node.height)
            validator_count = len(barrier.validator_keys)
            if len(barrier.heights) >= validator_count - count_tolerated_faults(validator_count):
                height = max(barrier.highest_height, *barrier.heights.values())
                assert height >= barrier.expected_height, (
                    f"stale read: the barrier returned height {height} < {barrier.expected_height}"
                )
                del self.barriers[barrier_index]
