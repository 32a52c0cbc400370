"""When the next block waits for more updates. At 40 validators, it costs as much as a dozen (journal/14)."""

from collections import Counter
from collections.abc import Sequence, Set
from dataclasses import dataclass, field

from fedvault.consensus import settings
from fedvault.consensus.closing import TaskClosers
from fedvault.consensus.context import ReplicaContext
from fedvault.consensus.pool import PendingRecord, RecordPool
from fedvault.formats.records import get_record_subject
from fedvault.formats.round_ids import RoundId, split_round_id
from fedvault.formats.round_records import UpdateRecord
from fedvault.ledger.executor import Snapshot

# Validators see reservations at different times. So the view timer starts only when a leader that recognizes
# a burst at half the uploads, and waits twice as long, would propose.
LEADER_MARGIN, TIMER_MARGIN = 1, 2


@dataclass(slots=True)
class _Uploads:
    """The members that have reserved a round and have no pending or certified update in it.

    `burst_starts_ms` has, by margin, when they first were a burst: more than half of the round's trainers.
    """

    members: set[str] = field(default_factory=set)
    burst_starts_ms: dict[int, int] = field(default_factory=dict)


class BurstCollector:
    """A validator's expectation of further updates, from the pending ones and from the reservations."""

    def __init__(self, context: ReplicaContext, pool: RecordPool, closers: TaskClosers) -> None:
        self._context, self._pool, self._closers = context, pool, closers
        self._uploads: dict[RoundId | None, _Uploads] = {}
        self._update_commit_ms = context.now_ms - settings.MAX_UPDATE_INTERVAL_MS

    def add_reservation(self, round_id: RoundId, member: str) -> None:
        head = self._context.ledger.head.find_task(split_round_id(round_id)[0])
        if head and head.state.round.round_id == round_id and not head.state.round.find_update(member):
            uploads = self._uploads.setdefault(round_id, _Uploads())
            uploads.members.add(member)
            for margin in (LEADER_MARGIN, TIMER_MARGIN):
                if 2 * margin * len(uploads.members) > len(head.round_config.trainers):
                    uploads.burst_starts_ms.setdefault(margin, self._context.now_ms)

    def apply_commit(self, snapshots: Sequence[Snapshot]) -> None:
        if any(isinstance(record, UpdateRecord) for item in snapshots for record in item.block.records):
            self._update_commit_ms = self._context.now_ms
        previous, self._uploads = self._uploads, {}
        for item in self._context.ledger.head.state.current_rounds.values():
            if uploads := previous.get(item.round_id):
                uploads.members.difference_update(item.list_senders())
                self._uploads[item.round_id] = uploads

    def is_burst(self, updates: Sequence[PendingRecord]) -> bool:
        """A round's first update counts as a burst, because members that share a schedule submit together."""
        if not 0 < len(updates) < settings.MIN_BURST_UPDATES:
            return bool(updates)
        rounds = self._context.ledger.head.state.current_rounds.values()
        empty_rounds = {item.round_id for item in rounds if not item.updates}
        return all(get_record_subject(entry.record)[0] in empty_rounds for entry in updates)

    def _is_awaiting_uploads(
        self, updates: Sequence[PendingRecord], round_ids: Set[RoundId | None], margin: int
    ) -> bool:
        """The blocks shrink with the remaining uploads, so that the last updates wait least."""
        context, first_ms, upload_count = self._context, updates[0].received_ms, 0
        wait_ms = settings.MAX_UPLOAD_WAIT_MS_PER_VALIDATOR * len(context.validators.keys)
        for uploads in map(self._uploads.get, round_ids):
            if uploads is None or margin not in uploads.burst_starts_ms or not uploads.members:
                return False
            upload_count += len(uploads.members)
            upload_ms = first_ms - uploads.burst_starts_ms[margin]
            wait_ms = min(wait_ms, margin * upload_ms // settings.UPLOAD_WAIT_DIVISOR)
        is_full = len(updates) >= max(upload_count, settings.MIN_FULL_BLOCK_UPDATES)
        return not is_full and not context.is_due(first_ms + wait_ms)

    def _is_awaiting_interval(
        self, updates: Sequence[PendingRecord], pending: Sequence[PendingRecord]
    ) -> bool:
        """Return whether the previous block of updates is too recent for `updates`, the unproposed `pending`.

        No update waits longer than the interval, and none near its round's close or at the end of a burst.
        """
        context = self._context
        pair_count = len(context.validators.keys) ** 2
        interval_ms = min(
            settings.MAX_UPDATE_INTERVAL_MS, int(settings.UPDATE_INTERVAL_MS_PER_VALIDATOR_PAIR * pair_count)
        )
        previous_ms = context.now_ms if len(updates) < len(pending) else self._update_commit_ms
        if context.is_due(min(previous_ms, updates[0].received_ms) + interval_ms):
            return False
        for round_id, count in Counter(get_record_subject(entry.record)[0] for entry in pending).items():
            uploads = self._uploads.get(round_id, _Uploads())
            if LEADER_MARGIN in uploads.burst_starts_ms and not uploads.members:
                return False
            closer = self._closers.closers.get(split_round_id(round_id or 0)[0])
            if not (closer and closer.is_close_distant(count, interval_ms)):
                return False
        return True

    def is_collecting(self, proposed_digests: Set[bytes], margin: int) -> bool:
        """Return whether the next block should wait, because more updates are likely to follow soon."""
        context, pending, round_ids = self._context, self._pool.list_only_updates(), set()
        for entry in pending:
            round_id, member = get_record_subject(entry.record)
            if uploads := self._uploads.get(round_id):
                uploads.members.discard(member)
            if entry.digest not in proposed_digests:
                round_ids.add(round_id)
        updates = [entry for entry in pending if entry.digest not in proposed_digests]
        if updates and (
            self._is_awaiting_uploads(updates, round_ids, margin)
            or self._is_awaiting_interval(updates, pending)
        ):
            return True
        validator_count = len(context.validators.keys)
        idle_ms = min(settings.MAX_BURST_IDLE_MS, settings.BURST_IDLE_MS_PER_VALIDATOR * validator_count)
        return self.is_burst(pending) and not context.is_due(
            min(pending[-1].received_ms + idle_ms, pending[0].received_ms + settings.MAX_BURST_MS)
        )
