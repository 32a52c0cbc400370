"""The ledger's state. Every header commits to `State`; the entry types are rows of its history tables."""

from typing import Literal, TypeAlias

from msgspec.structs import asdict, astuple, replace

from fedvault.errors import RefusedError
from fedvault.formats.audits import Dispute
from fedvault.formats.blobs import Blob
from fedvault.formats.config import Group, TaskConfig
from fedvault.formats.encoding import Digest, Name, Struct, Tag, Text, Unsigned, compute_digest
from fedvault.formats.masking import MaskedRound
from fedvault.formats.round_ids import DEFAULT_TASK, RoundId, RoundScoped, TaskName, split_round_id

# The numbers of fields of State in ledger versions 1 to 3.
EARLIER_FIELD_COUNTS = (6, 15, 16)
# A replay without history does not know a finished task's last round, so this number exceeds every round's.
AFTER_LAST_ROUND = 2**53

RetractionKind: TypeAlias = Literal["revocation", "erasure", "annulment"]


class ModelReference(Struct, frozen=True):
    round_number: Unsigned
    fingerprint: Digest


class UpdateEntry(Struct, frozen=True):
    member: Name
    fingerprint: Digest
    ledger_index: Unsigned
    revoked_index: Unsigned | None = None


class RoundState(RoundScoped, frozen=True):
    """A round's phase, parent and certified updates.

    `config_digest` names the config in force when the round opened, in the block at `open_height`.

    `updates` is in commit order. `unreadable_members` lists the exclusion records, sorted. Round 0 starts
    closed and has no parent. A finished task's current round has "ended" without an `end_index`.
    """

    config_digest: Digest
    parent: ModelReference | None
    open_height: Unsigned
    phase: Literal["open", "closed", "ended"] = "open"
    updates: tuple[UpdateEntry, ...] = ()
    close_index: Unsigned | None = None
    unreadable_members: tuple[Name, ...] = ()
    end_index: Unsigned | None = None

    @property
    def number(self) -> int:
        return self.round_number

    def list_senders(self) -> list[str]:
        return [entry.member for entry in self.updates]

    def find_update(self, member: str) -> UpdateEntry | None:
        return next((entry for entry in self.updates if entry.member == member), None)

    def is_revocation_final(self, entry: UpdateEntry) -> bool:
        """Return whether `entry` was revoked while the round was open. No annulment changes that."""
        last_index = self.close_index or self.end_index
        return entry.revoked_index is not None and (last_index is None or entry.revoked_index <= last_index)

    def get_input_set(self) -> list[UpdateEntry]:
        """Return the certificates that were not revoked while the round was open, sorted by member."""
        inputs = [entry for entry in self.updates if not self.is_revocation_final(entry)]
        return sorted(inputs, key=lambda entry: entry.member)


class OpenProposal(Struct, frozen=True):
    """The proposal of the record at `ledger_index`. `approvers` is in commit order, the proposer first."""

    digest: Digest
    ledger_index: Unsigned
    expiry_round: Unsigned
    approvers: tuple[Name, ...]


class PendingGroupKey(Struct, frozen=True):
    """The generation in the record at `ledger_index`. `confirmers` are identity names, its author first."""

    group: Group
    digest: Digest
    ledger_index: Unsigned
    confirmers: tuple[Name, ...]


class RollbackEntry(Struct, frozen=True):
    """A rollback: the record at `ledger_index` ended `ended_round`, and restored model `restored_round`.

    A rollback of a finished task ends no round, and has AFTER_LAST_ROUND.
    """

    ledger_index: Unsigned
    ended_round: Unsigned
    restored_round: Unsigned
    task: TaskName = DEFAULT_TASK


class RevocationLink(Struct, frozen=True):
    """A reference to a RevocationEntry: its `ledger_index` and its REVOCATION_ENTRY digest."""

    ledger_index: Unsigned
    digest: Digest


class RevocationEntry(Struct, frozen=True):
    """An element of the hash chain of all revocations, erasures and annulments. An erasure also revokes."""

    ledger_index: Unsigned
    member: Name
    fingerprint: Digest
    previous: RevocationLink | None
    round_id: RoundId
    kind: RetractionKind
    reason: Text


class DecisionLink(Struct, frozen=True):
    """A reference to a DecisionRecord: its `ledger_index`, and the DECISION digest of its decision."""

    ledger_index: Unsigned
    digest: Digest


class LogLoss(RoundScoped, frozen=True):
    """A LogLossRecord of `member` during a masked round."""

    member: Name
    is_recovery: bool


class TaskState(Struct, frozen=True):
    """The fields of State of which each task has its own."""

    round: RoundState
    decision: DecisionLink | None = None
    absent_aggregators: tuple[Name, ...] = ()
    last_close_ms: Unsigned | None = None


class FinishedTask(Struct, frozen=True):
    """What the record at `ledger_index` removed from the config and the state, without wrapped secrets."""

    ledger_index: Unsigned
    config: TaskConfig
    state: TaskState


class State(Struct, frozen=True):
    """What a header commits to. `epoch` is that of the next block, and `record_count` the next ledger index.

    As in Config, the fields of TaskState are those of a selected task, which is `default` in a stored state.
    `all_rollbacks` and `last_revocation` let a reader prove that it knows every one, without the history.
    `decision` and `absent_aggregators`, which is sorted, are those of the current round. `last_close_ms` is
    the time of the task's latest close record, so the state after a model record has that model's time.
    `overdue_rounds` has an entry for each `overdue` record of any task's current round.
    `masked_rounds` has an entry for each task whose current round is masked, sorted by task.
    `log_losses` has the distinct entries of those rounds, in commit order.
    `resumed_rounds` has an entry for each time that a task has resumed in its current round, from version 4.
    `log_loss_digest` covers the nonce of every LogLossRecord, so it differs in each recovered history.
    """

    epoch: Unsigned
    record_count: Unsigned
    config_digest: Digest
    round: RoundState
    proposals: tuple[OpenProposal, ...] = ()
    pending_keys: tuple[PendingGroupKey, ...] = ()
    last_revocation: RevocationLink | None = None
    all_rollbacks: tuple[RollbackEntry, ...] = ()
    decision: DecisionLink | None = None
    absent_aggregators: tuple[Name, ...] = ()
    other_tasks: tuple[TaskState, ...] = ()
    tick_count: Unsigned = 0
    disputes: tuple[Dispute, ...] = ()
    audited_rounds: tuple[RoundId, ...] = ()
    last_close_ms: Unsigned | None = None
    overdue_rounds: tuple[RoundId, ...] = ()
    masked_rounds: tuple[MaskedRound, ...] = ()
    log_losses: tuple[LogLoss, ...] = ()
    resumed_rounds: tuple[RoundId, ...] = ()
    log_loss_digest: Digest | None = None

    @property
    def task(self) -> str:
        return self.round.task

    @property
    def masked_round(self) -> MaskedRound | None:
        """What the task's current round pins, or None if it is not masked."""
        return next((item for item in self.masked_rounds if item.round_id == self.round.round_id), None)

    @property
    def overdue_count(self) -> int:
        return self.overdue_rounds.count(self.round.round_id)

    @property
    def selected_task(self) -> TaskState:
        return TaskState(*(getattr(self, field) for field in TaskState.__struct_fields__))

    @property
    def current_rounds(self) -> dict[str, RoundState]:
        """The current round of `default` and of each other task that has not finished."""
        return {self.task: self.round} | {item.round.task: item.round for item in self.other_tasks}

    @property
    def task_names(self) -> list[str]:
        return sorted(self.current_rounds)

    @property
    def is_finished(self) -> bool:
        """Whether the task has no further round. `round.parent` is then its last model."""
        return self.round.phase == "ended"

    @property
    def last_opened_round(self) -> int:
        """The current round's number, or that of a finished task's last round."""
        return self.round.number - self.is_finished

    def get_end_round(self, last_round: int | None) -> int:
        """Return the exclusive end of the ended rounds up to `last_round`, or of all for None."""
        return self.round.number if last_round is None else min(last_round + 1, self.round.number)

    @property
    def period(self) -> int:
        """The clock of budgets and proposals. Each round of `default`, and each tick, ends a period."""
        return self.current_rounds[DEFAULT_TASK].number + self.tick_count

    @property
    def audited_round(self) -> int | None:
        """The task's highest round that an auditor has confirmed or disputed, until the task finishes."""
        return dict(map(split_round_id, self.audited_rounds)).get(self.task)

    @property
    def rollbacks(self) -> tuple[RollbackEntry, ...]:
        return self.list_rollbacks(self.task)

    def list_rollbacks(self, task: str) -> tuple[RollbackEntry, ...]:
        """Return the rollbacks of any task, also of a finished one."""
        return tuple(entry for entry in self.all_rollbacks if entry.task == task)

    def for_task(self, name: str) -> "State":
        """Return the same state with that task selected; raise RefusedError if it lacks the task."""
        if name == self.task:
            return self
        tasks = {item.round.task: item for item in (self.selected_task, *self.other_tasks)}
        if name not in tasks:
            raise RefusedError(f"no unfinished task is named {name!r}", "not_found")
        fields = asdict(tasks.pop(name))
        return replace(self, **fields, other_tasks=tuple(tasks[key] for key in sorted(tasks)))

    def list_tasks(self) -> list["State"]:
        return list(map(self.for_task, self.task_names))

    def add_task(self, added: TaskState) -> "State":
        tasks = sorted((*self.other_tasks, added), key=lambda item: item.round.task)
        return replace(self, other_tasks=tuple(tasks))

    def remove_round_entries(self, round_id: RoundId) -> "State":
        """Return the state without the entries of an ended round in the fields that all tasks share."""
        return replace(
            self,
            overdue_rounds=tuple(item for item in self.overdue_rounds if item != round_id),
            masked_rounds=tuple(item for item in self.masked_rounds if item.round_id != round_id),
            log_losses=tuple(item for item in self.log_losses if item.round_id != round_id),
            resumed_rounds=tuple(item for item in self.resumed_rounds if item != round_id),
        )

    def list_config_digests(self) -> list[bytes]:
        """Return the distinct configs that the state names, sorted."""
        return sorted({self.config_digest, *(item.config_digest for item in self.current_rounds.values())})

    def is_decided(self, round_number: int) -> bool:
        """Return whether that round has a decision, or has ended."""
        return round_number < self.round.number + (self.decision is not None)

    def get_canonical_fields(self) -> tuple[object, ...]:
        """Omit the fields that an earlier version lacks while they are all empty."""
        fields = astuple(self.for_task(DEFAULT_TASK))
        return next((fields[:count] for count in EARLIER_FIELD_COUNTS if not any(fields[count:])), fields)

    def compute_digest(self) -> bytes:
        return compute_digest(Tag.STATE, self.get_canonical_fields())


class BlobEntry(Struct, frozen=True):
    """A certified blob. `holders` and `generations` are in shard order.

    `former_holders` has the old holder of each move since version 2. Rows from version 1 lack the field.
    """

    ledger_index: Unsigned
    fingerprint: Digest
    blob: Blob
    holders: tuple[Unsigned, ...]
    generations: tuple[Unsigned, ...]
    former_holders: tuple[Unsigned, ...] = ()

    @property
    def is_erased(self) -> bool:
        return not self.holders


class FingerprintEntry(RoundScoped, frozen=True):
    """The use that a member made of one fingerprint, in any task.

    It `is_disclosed` once it is an input of a model that readers may have. Version 1 rows lack the field.
    """

    parent: Digest
    is_revoked: bool
    is_disclosed: bool = False


class ModelEntry(RoundScoped, frozen=True):
    """A certified model, and the time of its round's close record."""

    fingerprint: Digest
    ledger_index: Unsigned
    close_time_ms: Unsigned | None


class TagEntry(RoundScoped, frozen=True):
    name: TaskName
    ledger_index: Unsigned


class EvidenceEntry(Struct, frozen=True):
    kind: Literal["conflicting_updates", "conflicting_attestation"]
    member: Name
    round_id: RoundId
    ledger_index: Unsigned
