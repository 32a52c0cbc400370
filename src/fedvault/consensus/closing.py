"""A validator's close votes for each task's open round, and the close records that quorums of them form.

A close record carries q votes, each with its signer's Unix time. A validator signs once every update and
revocation that it accepted by the cutoff is committed or invalid. The complete vote waits only for
revocations, because the ledger checks the updates. A validator that restarts counts the deadline from its
restart.
"""

from collections import deque
from functools import lru_cache, partial

from fedvault.consensus.context import ReplicaContext
from fedvault.consensus.messages import CloseVote
from fedvault.consensus.pool import PendingRecord, RecordPool
from fedvault.consensus.settings import DISTANT_CLOSE_FACTOR
from fedvault.formats.encoding import Tag
from fedvault.formats.records import get_record_subject
from fedvault.formats.round_ids import split_round_id
from fedvault.formats.round_records import CloseRecord, RevocationRecord, TimedCloseRecord, UpdateRecord
from fedvault.formats.signatures import is_signature_valid
from fedvault.ledger.executor import Snapshot
from fedvault.ledger.training.rounds import build_close_claim, find_missing_members

USUAL_DURATION_ROUNDS = 5
# How many further deadlines a round waits for the members that could replace its revoked updates.
REPLACEMENT_DEADLINE_COUNT = 2


def find_missing_after(task: str, snapshot: Snapshot) -> set[str]:
    head = snapshot.for_task(task)
    return find_missing_members(head.state.round, head.round_config, head.config)


class RoundCloser:
    """A validator's close votes for one task's open round, and the tally of all such votes.

    A round has two independent cutoffs and votes: one for the deadline, and one with `is_complete`.

    The ledger accepts the second kind only once every member has a certificate. A validator may therefore
    sign it as soon as a valid proposal gets there, and the close record can be in the very next block.
    If a burst of pending updates completes the round, it signs even earlier, and they can share one block.
    """

    def __init__(self, context: ReplicaContext, pool: RecordPool, task: str) -> None:
        self._context, self._pool, self._task = context, pool, task
        # Each batch of events asks about the head and the proposal, and the answer takes time per trainer.
        self._find_missing_members = lru_cache(maxsize=2)(partial(find_missing_after, task))
        self._head = context.ledger.head.for_task(task)
        self._round_number = self._epoch = -1
        self._resume_count = 0
        self._opened_ms = context.now_ms
        # How long the latest rounds took to get their required updates.
        self._required_durations_ms = deque[int](maxlen=USUAL_DURATION_ROUNDS)
        self._cutoffs_ms: dict[bool, int] = {}
        self._own_votes: dict[bool, CloseVote] = {}
        # The keys of the signatures and of the records are (round number, is_complete).
        self._signatures: dict[tuple[int, bool], dict[int, tuple[bytes, int]]] = {}
        self._records: dict[tuple[int, bool], CloseRecord] = {}
        self.apply_commit()

    @property
    def _is_open(self) -> bool:
        return self._head.state.round.phase == "open" and self._head.config.task.state == "running"

    @property
    def deadline_ms(self) -> int | None:
        head = self._head
        if not self._is_open:
            return None
        deadline_ms = self._opened_ms + round(1000 * head.round_config.rounds.deadline_seconds)
        return self._cutoffs_ms.get(False, deadline_ms)

    @property
    def extended_deadline_ms(self) -> int | None:
        """The deadline plus any wait for updates that replace revoked ones. Their arrival ends that wait."""
        if (deadline_ms := self.deadline_ms) is None or False not in self._cutoffs_ms:
            return deadline_ms
        return deadline_ms + self._compute_extension_ms()

    def _compute_cutoff_ms(self, deadline_ms: int) -> int:
        """Return the cutoff of a round that gets its required updates now.

        The time beyond that of the fastest recent round counts as idle, and moves the deadline. Past the
        deadline, all of it does. It moves once, and only later (journal/250-idle-rounds.md).
        """
        now_ms, durations_ms = self._context.now_ms, self._required_durations_ms
        usual_ms = min(durations_ms) if durations_ms and now_ms <= deadline_ms else 0
        deadline_ms += max(now_ms - self._opened_ms - usual_ms, 0)
        return max(deadline_ms, now_ms + round(1000 * self._head.round_config.rounds.grace_seconds))

    def _compute_extension_ms(self) -> int:
        """Return the further wait of a round that revocations leave without a model, unless others submit.

        It is bounded, because those members may be down, and a sender cannot replace its own update.
        """
        config, round_state = self._head.round_config, self._head.state.round
        senders = {entry.member for entry in round_state.get_input_set()}
        if config.has_required_updates(senders) or not config.has_required_updates(
            senders | self._find_missing_members(self._context.ledger.head)
        ):
            return 0
        return round(1000 * REPLACEMENT_DEADLINE_COUNT * config.rounds.deadline_seconds)

    def get_time_left_ms(self) -> int:
        """Return the least time until the deadline vote. A paused round has its whole time left."""
        head, now_ms = self._head, self._context.now_ms
        if (deadline_ms := self.deadline_ms) is None:
            is_paused = head.state.round.phase == "open"
            return round(1000 * head.round_config.rounds.deadline_seconds) if is_paused else 0
        cutoff_ms = deadline_ms if False in self._cutoffs_ms else self._compute_cutoff_ms(deadline_ms)
        return max(cutoff_ms - now_ms, 0)

    def is_close_distant(self, pending_count: int, duration_ms: int) -> bool:
        """Return whether the round should stay open well beyond a delay of `pending_count` updates.

        The aggregators then read those updates before the close, also if they commit `duration_ms` later.
        """
        deadline_ms = self.deadline_ms
        if deadline_ms is None or self._context.is_due(deadline_ms - 2 * duration_ms):
            return False
        missing_count = len(self._find_missing_members(self._context.ledger.head))
        return missing_count - pending_count > DISTANT_CLOSE_FACTOR * pending_count

    def apply_commit(self) -> None:
        context = self._context
        head = self._head = context.ledger.head.for_task(self._task)
        round_state = head.state.round
        if head.state.epoch != self._epoch:
            self._epoch = head.state.epoch
            self._own_votes, self._signatures, self._records = {}, {}, {}
        resume_count = head.state.resumed_rounds.count(round_state.round_id)
        is_resumed, self._resume_count = resume_count > self._resume_count, resume_count
        if is_resumed or (resume_count and round_state.number != self._round_number):
            self._signatures, self._records = {}, {}
        # A resumed round gets its whole time again.
        if round_state.number != self._round_number or is_resumed:
            self._round_number, self._opened_ms = round_state.number, context.now_ms
            self._cutoffs_ms, self._own_votes = {}, {}
        self._signatures = {
            key: item for key, item in self._signatures.items() if self._is_round_tracked(key[0])
        }
        self._records = {key: item for key, item in self._records.items() if self._is_round_tracked(key[0])}
        if (
            False not in self._cutoffs_ms
            and head.config.task.state == "running"
            and head.round_config.has_required_updates(round_state.list_senders())
        ):
            # A round that the same commit closed has no deadline, but still a duration.
            self._cutoffs_ms[False] = self._compute_cutoff_ms(self.deadline_ms or 0)
            self._required_durations_ms.append(context.now_ms - self._opened_ms)
        self._observe_snapshot(context.ledger.head)
        for record in self._records.values():
            self._add_pending_record(record)

    def _is_round_tracked(self, round_number: int) -> bool:
        """Votes for the next round are kept, because other validators may see it open earlier."""
        return round_number == self._round_number + 1 or (
            self._is_open and round_number == self._round_number
        )

    def _observe_snapshot(self, snapshot: Snapshot) -> None:
        round_state = snapshot.state.current_rounds.get(self._task)
        if (
            True not in self._cutoffs_ms
            and round_state
            and round_state.number == self._round_number
            and self._head.round_config.rounds.close_early
            and not self._find_missing_members(snapshot)
        ):
            self._cutoffs_ms[True] = self._context.now_ms

    def _observe_burst(self, entries: list[PendingRecord]) -> None:
        if True in self._cutoffs_ms or not entries or not self._head.round_config.rounds.close_early:
            return
        missing_members = self._find_missing_members(self._context.ledger.head)
        subjects = (get_record_subject(entry.record) for entry in entries)
        if len(entries) >= len(missing_members) and missing_members <= {
            member for round_id, member in subjects if round_id == self._head.state.round.round_id
        }:
            self._cutoffs_ms[True] = self._context.now_ms

    def cast_due_votes(self, proposed: Snapshot | None, burst: list[PendingRecord]) -> None:
        context = self._context
        own_index = context.validators.own_index
        if not self._is_open or own_index is None:
            return
        if proposed:
            self._observe_snapshot(proposed)
        self._observe_burst(burst)
        for is_complete, cutoff_ms in self._cutoffs_ms.items():
            if is_complete in self._own_votes or not context.is_due(cutoff_ms):
                continue
            if not is_complete and not context.is_due(cutoff_ms := cutoff_ms + self._compute_extension_ms()):
                continue
            if self._has_pending_record(cutoff_ms, is_complete):
                continue
            time_ms = max(context.now_ms + context.unix_offset_ms, 0)
            fields = self._head.state.round.round_id, is_complete, time_ms
            claim = build_close_claim(self._head.state, *fields)
            vote = CloseVote(
                self._epoch, *fields, context.signing_key.sign(Tag.CLOSE, context.consortium_id, claim)
            )
            self._own_votes[is_complete] = vote
            # A close vote need not be durable, but this way it shares a frame with the notarize vote.
            context.send_after_log(context.validators.peers, vote)
            self.receive_vote(own_index, vote)

    def _has_pending_record(self, cutoff_ms: int, is_complete: bool) -> bool:
        """Return whether a record accepted by `cutoff_ms` could be left out of the round by a close vote."""
        record_types = (RevocationRecord,) if is_complete else (RevocationRecord, UpdateRecord)
        return any(
            isinstance(entry.record, record_types)
            and entry.received_ms <= cutoff_ms
            and not entry.is_deferred
            and get_record_subject(entry.record)[0] == self._head.state.round.round_id
            for entry in self._pool.entries.values()
        )

    def resend_votes(self) -> None:
        if self._is_round_tracked(self._round_number):
            for vote in self._own_votes.values():
                self._context.send_after_log(self._context.validators.peers, vote)

    def receive_vote(self, signer: int, vote: CloseVote) -> None:
        context, key = self._context, (split_round_id(vote.round_id)[1], vote.is_complete)
        if vote.epoch != self._epoch or not self._is_round_tracked(key[0]) or key in self._records:
            return
        signatures = self._signatures.setdefault(key, {})
        if signer in signatures or not is_signature_valid(
            context.validators.keys[signer],
            Tag.CLOSE,
            context.consortium_id,
            build_close_claim(self._head.state, vote.round_id, vote.is_complete, vote.time_ms),
            vote.signature,
        ):
            return
        signatures[signer] = vote.signature, vote.time_ms
        if len(signatures) == context.validators.quorum:
            record = TimedCloseRecord.from_votes(vote.round_id, vote.epoch, vote.is_complete, signatures)
            self._records[key] = record
            self._add_pending_record(record)

    def _add_pending_record(self, record: CloseRecord) -> None:
        if entry := self._pool.add_own_record(record):
            # Each leader forms its own record from the votes, so this one is forwarded only if it waits.
            entry.recipients.update(self._context.validators.keys)

    def get_close_records(self) -> list[CloseRecord]:
        """One of them may be valid after an uncommitted parent, before it can be pending."""
        return list(self._records.values())


class TaskClosers:
    """One RoundCloser for each task of the committed head."""

    def __init__(self, context: ReplicaContext, pool: RecordPool) -> None:
        self._context, self._pool = context, pool
        self.closers: dict[str, RoundCloser] = {}
        self.apply_commit()

    def apply_commit(self) -> None:
        previous, self.closers = self.closers, {}
        for task in self._context.ledger.head.config.task_names:
            self.closers[task] = previous.get(task) or RoundCloser(self._context, self._pool, task)
            if task in previous:
                self.closers[task].apply_commit()

    def cast_due_votes(self, proposed: Snapshot | None, burst: list[PendingRecord]) -> None:
        for closer in self.closers.values():
            closer.cast_due_votes(proposed, burst)

    def resend_votes(self) -> None:
        for closer in self.closers.values():
            closer.resend_votes()

    def receive_vote(self, signer: int, vote: CloseVote) -> None:
        if closer := self.closers.get(split_round_id(vote.round_id)[0]):
            closer.receive_vote(signer, vote)

    def get_close_records(self) -> list[CloseRecord]:
        return [record for closer in self.closers.values() for record in closer.get_close_records()]
