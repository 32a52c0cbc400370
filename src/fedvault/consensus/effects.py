"""The outputs of `Replica.handle_events`.

The caller executes them in order, and all of them before its next call. A log effect is durable before the
next effect starts. Blocks are committed inside the call, through the ledger's store.
"""

from dataclasses import dataclass
from typing import TypeAlias

from fedvault.consensus.log_entries import LogEntry
from fedvault.consensus.messages import Message
from fedvault.errors import FedvaultError
from fedvault.ledger.executor import Snapshot


@dataclass(frozen=True, slots=True)
class Send:
    """The effect that sends a message to other validators.

    `recipients` are validator keys, never the replica's own.
    """

    recipients: tuple[bytes, ...]
    message: Message


@dataclass(frozen=True, slots=True)
class AppendLog:
    """The effect that extends the vote log.

    Append `entries` to the vote log, all or none. The log may then apply `compact_entries`.
    """

    entries: tuple[LogEntry, ...]


@dataclass(frozen=True, slots=True)
class CreateLog:
    """The effect that atomically creates the vote log with `entries`."""

    entries: tuple[LogEntry, ...]


@dataclass(frozen=True, slots=True)
class DiscardLog:
    """The effect for an outdated vote log.

    Remove the vote log: it lacks a vote that this validator has sent.
    """


@dataclass(frozen=True, slots=True)
class BlocksCommitted:
    """The effect that reports a commit. `snapshots` are now in the ledger, oldest first."""

    snapshots: tuple[Snapshot, ...]


@dataclass(frozen=True, slots=True)
class RecordCommitted:
    """The effect that confirms a submission.

    The submitted record `record_digest`, or an equivalent one, is committed at `ledger_index`.
    """

    record_digest: bytes
    ledger_index: int


@dataclass(frozen=True, slots=True)
class RecordRefused:
    """The effect that refuses a submission.

    The submitted record is invalid after the committed head, or its sender's quota is used up.
    """

    record_digest: bytes
    error: FedvaultError


@dataclass(frozen=True, slots=True)
class BarrierReached:
    """The effect that answers read barriers.

    The committed head satisfies every barrier up to `barrier_id`.
    """

    barrier_id: int


@dataclass(frozen=True, slots=True)
class ChainConflict:
    """The effect that stops the validator: the consortium has committed other blocks than it has."""

    reason: str


@dataclass(frozen=True, slots=True)
class SetTimer:
    """The effect that sets the replica's timer.

    Call `handle_events` again at `time_ms` at the latest. It ends every list, replacing the last timer.
    """

    time_ms: int


Effect: TypeAlias = (
    Send
    | AppendLog
    | CreateLog
    | DiscardLog
    | BlocksCommitted
    | RecordCommitted
    | RecordRefused
    | BarrierReached
    | ChainConflict
    | SetTimer
)
