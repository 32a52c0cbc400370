"""Pending records: valid after the committed head, and kept until a commit includes or invalidates them.

A submission is answered when its record or an equivalent one commits, or when a commit makes it invalid. A
background record that has become invalid is refused once no valid one is ahead of it. A record that must wait
for the upgrade to version 2 or for new group keys is refused with `unavailable`, and starts no view timer.

A block has the round's records first, including new group keys, then background records, then the close.
Background records are relocations, governance, shared secrets, restarts, and revocations and evidence from
before the previous round. The first of their queue enters the block whatever its size.

Two certification requests of one member for one round, with different fingerprints, yield an evidence record.
The answer `conflict` follows only after evidence for that round and member is committed.
"""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field

from fedvault.consensus.context import ReplicaContext
from fedvault.consensus.effects import RecordCommitted, RecordRefused
from fedvault.consensus.quotas import PoolQuota, Sender
from fedvault.consensus.round_activity import RoundActivity
from fedvault.consensus.settings import (
    BACKGROUND_BYTES_PER_BLOCK,
    BACKGROUND_BYTES_PER_ROUND_BLOCK,
)
from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats.encoding import encode
from fedvault.formats.governance import ApprovalRecord, ProposalRecord
from fedvault.formats.key_records import KeyGenerationRecord
from fedvault.formats.records import UPGRADE_TYPES, Record, compute_record_digest, get_record_subject
from fedvault.formats.repair import RelocationRecord
from fedvault.formats.round_ids import RoundId, split_round_id
from fedvault.formats.round_records import (
    AbsenceRecord,
    CloseRecord,
    DecisionRecord,
    EvidenceRecord,
    ExclusionRecord,
    FailureRecord,
    ModelRecord,
    OverdueRecord,
    RevocationRecord,
    UpdateRecord,
)
from fedvault.formats.state import State
from fedvault.formats.statements import CertificationRequest, SignedStatement
from fedvault.ledger.access.authorization import check_sender
from fedvault.ledger.executor import Snapshot
from fedvault.ledger.prover import read_record_block
from fedvault.ledger.training.evidence import create_evidence
from fedvault.ledger.training.rounds import ConflictError
from fedvault.ledger.transition import DuplicateRecordError

# A record that is invalid here, from a validator that is ahead, is dropped after this time.
MAX_DEFERRAL_MS = 10_000
ROUND_RECORD_TYPES = (
    UpdateRecord,
    RevocationRecord,
    EvidenceRecord,
    CloseRecord,
    ExclusionRecord,
    AbsenceRecord,
    OverdueRecord,
    DecisionRecord,
    ModelRecord,
    FailureRecord,
    KeyGenerationRecord,
    *UPGRADE_TYPES,
)
# A round has a bounded number of records of these types, so a member cannot use them to keep relocations
# postponed.
ROUND_PROGRESS_TYPES = (
    UpdateRecord,
    CloseRecord,
    ExclusionRecord,
    DecisionRecord,
    ModelRecord,
    FailureRecord,
)
POSTPONED_TYPES = (RelocationRecord,)


def _is_recent(round_id: RoundId | None, state: State) -> bool:
    """Return whether the round is no older than the one before its task's current round."""
    task, number = split_round_id(round_id or 0)
    return task in state.current_rounds and number >= state.current_rounds[task].number - 1


def _is_round_record(record: Record, state: State) -> bool:
    """Return whether a current round may wait for `record`. Few such records commit in a round."""
    if isinstance(record, RevocationRecord | EvidenceRecord):
        return _is_recent(get_record_subject(record)[0], state)
    return isinstance(record, ROUND_RECORD_TYPES)


@dataclass(slots=True)
class PendingRecord:
    """A record in the pool. Background records enter blocks in the order of `rank`.

    A local record came from a client or from this validator, which is then responsible for forwarding it.
    A record is deferred while it is invalid here and its sender has committed `sender_height` above our head.
    """

    record: Record
    digest: bytes
    quota: PoolQuota
    rank: int
    byte_count: int
    received_ms: int
    sender_height: int
    # The validator from which the record came first, or this one if it is local.
    submitter: bytes
    is_deferred: bool = False
    is_checked: bool = False
    is_local: bool = False
    is_submitted: bool = False
    is_broadcast: bool = False
    recipients: set[bytes] = field(default_factory=set)

    @property
    def is_background(self) -> bool:
        """Whether the record is pending and no round waits for it."""
        return not self.is_deferred and self.quota.sender.is_background


class RecordPool:
    """The pending records of a validator, and their order in its blocks.

    Background records form a round-robin queue: a new record's rank is that of the queue's front, plus the
    number of its sender's pending records. Only the first is known to be valid. Checking the rest on arrival
    would stall a round, and at each commit it would take quadratic time.

    While a round is active, relocations are not in `entries`, so they are not checked, forwarded or proposed,
    and do not start the view timer.
    """

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self.entries: dict[bytes, PendingRecord] = {}
        self._postponed_entries: dict[bytes, PendingRecord] = {}
        self._activity = RoundActivity(context.now_ms)
        self._quotas: dict[Sender, PoolQuota] = {}
        self._front_rank = 0
        # By round and member: the first certification request seen.
        self._statements: dict[RoundId, dict[str, SignedStatement]] = {}
        # By (round, member): the digest of the pending evidence.
        self._evidence_digests: dict[tuple[RoundId, str], bytes] = {}

    @property
    def has_pending_records(self) -> bool:
        return any(not entry.is_deferred for entry in self.entries.values())

    @property
    def record_count(self) -> int:
        return len(self.entries) + len(self._postponed_entries)

    def _find_entry(self, digest: bytes) -> PendingRecord | None:
        return self.entries.get(digest) or self._postponed_entries.get(digest)

    def find_record(self, digest: bytes) -> Record | None:
        return entry.record if (entry := self._find_entry(digest)) else None

    def is_needed(self, digest: bytes) -> bool:
        """Return whether receiving the record `digest` could change the pool."""
        entry = self._find_entry(digest)
        return entry is None or entry.is_deferred

    def _list_entries(self) -> list[PendingRecord]:
        """Return the round's records in the order of arrival, then the others by rank."""
        return sorted(self.entries.values(), key=lambda entry: entry.rank)

    def _get_quota(self, key: bytes, record: Record, is_forwarded: bool) -> PoolQuota:
        head = self._context.ledger.head
        identity = head.config.identities.get(key)
        is_background = not _is_round_record(record, head.state)
        sender = Sender(identity.organization if identity else None, is_forwarded, is_background)
        if sender not in self._quotas:
            self._quotas[sender] = PoolQuota(sender, self._context.now_ms)
        return self._quotas[sender]

    def _is_postponing(self) -> bool:
        return self._activity.get_resume_time_ms(self._context.now_ms) > self._context.now_ms

    def _postpone_relocations(self) -> bool:
        """Return whether `entries` had a relocation."""
        entries = [entry for entry in self.entries.values() if isinstance(entry.record, POSTPONED_TYPES)]
        for entry in entries:
            self._postponed_entries[entry.digest] = self.entries.pop(entry.digest)
        return bool(entries)

    def update_postponed_records(self) -> None:
        """Postpone or resume the relocations. Call it after a call's commits, and before its proposal."""
        context = self._context
        if self._is_postponing():
            if self._postpone_relocations():
                self._check_entries()
            if self._postponed_entries:
                context.set_timer(self._activity.get_resume_time_ms(context.now_ms))
        elif self._postponed_entries:
            self.entries |= self._postponed_entries
            self._postponed_entries = {}
            self._check_entries()

    def find_submitter(self, digest: bytes) -> bytes | None:
        return entry.submitter if (entry := self.entries.get(digest)) else None

    def list_only_updates(self) -> list[PendingRecord]:
        """Return the pending updates, oldest first, or none if another record is pending."""
        entries = [entry for entry in self.entries.values() if not entry.is_deferred]
        return entries if all(isinstance(entry.record, UpdateRecord) for entry in entries) else []

    def add_submitted_record(self, sender: bytes, record: Record) -> None:
        self._add_record(sender, record, is_local=True, is_submitted=True)

    def add_own_record(self, record: Record) -> PendingRecord | None:
        return self._add_record(self._context.own_key, record, is_local=True)

    def add_forwarded_record(self, sender: bytes, record: Record, sender_height: int) -> None:
        self._add_record(sender, record, sender_height=sender_height)

    def _add_record(
        self,
        sender: bytes,
        record: Record,
        *,
        sender_height: int = 0,
        is_local: bool = False,
        is_submitted: bool = False,
    ) -> PendingRecord | None:
        context, digest = self._context, compute_record_digest(record)
        entry, quota = self._find_entry(digest), self._get_quota(sender, record, not is_local)
        # A record that becomes local moves to its submitter's quota, which bounds what is forwarded.
        if entry and (entry.is_local or quota is entry.quota or not (is_local or entry.is_deferred)):
            entry.is_submitted |= is_submitted
            return entry
        byte_count = len(encode(record))
        if isinstance(record, ProposalRecord | ApprovalRecord):
            # A kilobyte can decompress to a megabyte, which then takes the time and the memory.
            byte_count += record.proposal.spec_bytes
        # The validator's own records are bounded by the others' quotas, and evidence must never be dropped.
        if sender != context.own_key:
            try:
                quota.check_capacity(record, byte_count, context.now_ms)
                quota.check_forwarder_share(byte_count, self._quotas.values())
            except UnavailableError as error:
                if is_submitted:
                    context.effects.append(RecordRefused(digest, error))
                return None
        rank = self._front_rank + quota.record_count + 1 if quota.sender.is_background else 0
        if entry and not entry.is_deferred:
            entry.quota.remove_record(record, byte_count)
            quota.add_record(record, byte_count)
            entry.quota, entry.rank = quota, min(rank, entry.rank)
            entry.is_local, entry.is_submitted = True, is_submitted
            if digest in self.entries:
                self._check_entry(entry)
            return self._find_entry(digest)
        if entry:
            self._remove_entry(entry)
        entry = PendingRecord(
            record,
            digest,
            quota,
            rank,
            byte_count,
            context.now_ms,
            sender_height,
            context.own_key if is_local else sender,
            is_local=is_local,
            is_submitted=is_submitted,
        )
        quota.add_record(record, byte_count)
        if isinstance(record, POSTPONED_TYPES) and self._is_postponing():
            self._postponed_entries[digest] = entry
            return entry
        is_behind_backlog = not is_local and entry.is_background and self._is_behind_backlog(rank)
        self.entries[digest] = entry
        if not is_behind_backlog:
            self._check_entry(entry)
        if isinstance(record, ROUND_PROGRESS_TYPES) and digest in self.entries and not entry.is_deferred:
            self._activity.record_activity(context.now_ms)
        self.detect_conflict(record)
        return self.entries.get(digest)

    def _is_behind_backlog(self, rank: int) -> bool:
        entries = [entry for entry in self.entries.values() if entry.is_background]
        return sum(entry.byte_count for entry in entries) >= BACKGROUND_BYTES_PER_BLOCK and any(
            entry.rank <= rank for entry in entries
        )

    def _remove_entry(self, entry: PendingRecord) -> None:
        del (self.entries if entry.digest in self.entries else self._postponed_entries)[entry.digest]
        entry.quota.remove_record(entry.record, entry.byte_count)

    def _resolve_entry(self, entry: PendingRecord, effect: RecordCommitted | RecordRefused) -> None:
        self._remove_entry(entry)
        if entry.is_submitted:
            self._context.effects.append(effect)

    def _check_entry(self, entry: PendingRecord) -> None:
        context = self._context
        entry.is_deferred, entry.is_checked = False, True
        try:
            context.ledger.check_record(entry.record)
        except DuplicateRecordError as duplicate:
            self._resolve_entry(entry, RecordCommitted(entry.digest, duplicate.ledger_index))
        except ConflictError as conflict:
            # The refusal waits until the evidence is committed.
            block = read_record_block(context.ledger, conflict.ledger_index)
            certified = block.records[conflict.ledger_index - block.header.first_index]
            if not isinstance(certified, UpdateRecord) or not isinstance(entry.record, UpdateRecord):
                raise AssertionError(
                    f"the conflict at {conflict.ledger_index} is not of two updates"
                ) from None
            if not self._add_evidence(certified.signed, entry.record.signed):
                entry.quota.charge_failed_check(entry.byte_count, context.now_ms)
                self._resolve_entry(entry, RecordRefused(entry.digest, conflict))
        except FedvaultError as error:
            entry.quota.charge_failed_check(entry.byte_count, context.now_ms)
            entry.is_deferred = (
                not entry.is_local
                and not entry.quota.is_throttled(context.now_ms)
                and entry.sender_height > context.ledger.head.header.height
                and context.now_ms < entry.received_ms + MAX_DEFERRAL_MS
            )
            if not entry.is_deferred:
                self._resolve_entry(entry, RecordRefused(entry.digest, error))

    def _add_evidence(self, first: SignedStatement, second: SignedStatement) -> bool:
        """Return whether evidence for that round and member is now pending."""
        slot = (first.statement.round_id, first.statement.member)
        if entry := self.entries.get(self._evidence_digests.get(slot, b"")):
            self._check_entry(entry)
            if entry.digest in self.entries:
                return True
        record = create_evidence(self._context.consortium_id, self._context.ledger.tables, first, second)
        if entry := self.add_own_record(record):
            self._evidence_digests[slot] = entry.digest
        return entry is not None

    def detect_conflict(self, record: Record) -> None:
        """Create evidence if `record` contradicts a request seen earlier, even if neither is certified."""
        if not isinstance(record, UpdateRecord) or not isinstance(record.signed, CertificationRequest):
            return
        ledger, statement = self._context.ledger, record.signed.statement
        head = ledger.head.find_task(statement.task)
        if head is None or not 0 <= head.state.round.number - statement.round_number <= 1:
            return
        with suppress(FedvaultError):
            check_sender(ledger.genesis, head.config, record.signed)
            first = self._statements.setdefault(statement.round_id, {}).setdefault(
                statement.member, record.signed
            )
            if first.statement.fingerprint != statement.fingerprint:
                self._add_evidence(first, record.signed)

    def _check_entries(self) -> None:
        """Check the entries after a new head. Of the background records, only the first valid one must be.

        The front of the backlog is checked once, so that its signatures are in the cache when a proposal has
        them. So is each local record, because the validator forwards it under its own quota.
        """
        front_bytes = 0
        for entry in self._list_entries():
            if self.entries.get(entry.digest) is not entry:
                continue
            is_first_check_due = not entry.is_checked and (
                entry.is_local or front_bytes < BACKGROUND_BYTES_PER_BLOCK
            )
            if is_first_check_due or not (entry.is_background and front_bytes):
                self._check_entry(entry)
            if entry.is_background and entry.digest in self.entries:
                if not front_bytes:
                    self._front_rank = max(self._front_rank, entry.rank)
                front_bytes += entry.byte_count

    def apply_commit(self, snapshots: Sequence[Snapshot]) -> None:
        for snapshot in snapshots:
            for ledger_index, record in enumerate(snapshot.block.records, snapshot.header.first_index):
                if isinstance(record, ROUND_PROGRESS_TYPES):
                    self._activity.record_activity(self._context.now_ms)
                if self.record_count and (entry := self._find_entry(compute_record_digest(record))):
                    self._resolve_entry(entry, RecordCommitted(entry.digest, ledger_index))
        if self._is_postponing():
            self._postpone_relocations()
        self._check_entries()
        state = self._context.ledger.head.state
        self._statements = {key: item for key, item in self._statements.items() if _is_recent(key, state)}
        self._evidence_digests = {
            slot: digest for slot, digest in self._evidence_digests.items() if digest in self.entries
        }

    def select_candidates(
        self, excluded_digests: set[bytes], close_records: Sequence[Record]
    ) -> list[Record]:
        """Return the records for a block: the round's, then others within a budget, then any close record."""
        entries = [entry for entry in self._list_entries() if entry.digest not in excluded_digests]
        # A deferred record may be valid after an uncommitted parent.
        round_entries = [entry for entry in entries if not entry.quota.sender.is_background]
        has_round_records = close_records or not all(entry.is_deferred for entry in round_entries)
        budget = BACKGROUND_BYTES_PER_ROUND_BLOCK if has_round_records else BACKGROUND_BYTES_PER_BLOCK
        records = [*(entry.record for entry in round_entries), *close_records]
        for index, entry in enumerate(entry for entry in entries if entry.is_background):
            # The front of the queue is exempt from the budget, or a large record could wait forever.
            if index == 0 or entry.byte_count <= budget:
                records.append(entry.record)
                budget -= entry.byte_count
        return sorted(records, key=lambda record: isinstance(record, CloseRecord))
