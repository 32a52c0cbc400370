"""The ledger's state. Every header commits to `State`; the entry types are rows of its history tables."""

from typing import Literal

from msgspec.structs import astuple

from fedvault.formats.blobs import Blob
from fedvault.formats.config import Group
from fedvault.formats.encoding import Digest, Name, Struct, Tag, Unsigned, compute_digest


class ModelReference(Struct, frozen=True):
    round_number: Unsigned
    fingerprint: Digest


class UpdateEntry(Struct, frozen=True):
    member: Name
    fingerprint: Digest
    ledger_index: Unsigned
    revoked_index: Unsigned | None = None


class RoundState(Struct, frozen=True):
    """`config_digest` names the config in force when the round opened, in the block at `open_height`.

    `updates` is in commit order. `unreadable_members` lists the exclusion records, sorted. Round 0 starts
    closed and has no parent.
    """

    number: Unsigned
    config_digest: Digest
    parent: ModelReference | None
    open_height: Unsigned
    phase: Literal["open", "closed", "ended"] = "open"
    updates: tuple[UpdateEntry, ...] = ()
    close_index: Unsigned | None = None
    unreadable_members: tuple[Name, ...] = ()
    end_index: Unsigned | None = None

    def find_update(self, member: str) -> UpdateEntry | None:
        return next((entry for entry in self.updates if entry.member == member), None)

    def get_input_set(self) -> list[UpdateEntry]:
        """Return the certificates with no revocation before the close, sorted by member."""
        inputs = [
            entry
            for entry in self.updates
            if entry.revoked_index is None
            or (self.close_index is not None and entry.revoked_index > self.close_index)
        ]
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
    """A rollback: the record at `ledger_index` ended `ended_round`, and restored model `restored_round`."""

    ledger_index: Unsigned
    ended_round: Unsigned
    restored_round: Unsigned


class RevocationLink(Struct, frozen=True):
    """A reference to a RevocationEntry: its `ledger_index` and its REVOCATION_ENTRY digest."""

    ledger_index: Unsigned
    digest: Digest


class RevocationEntry(Struct, frozen=True):
    """An element of the hash chain of all revocations, by senders and by governance."""

    ledger_index: Unsigned
    member: Name
    fingerprint: Digest
    previous: RevocationLink | None


class DecisionLink(Struct, frozen=True):
    """A reference to a DecisionRecord: its `ledger_index`, and the DECISION digest of its decision."""

    ledger_index: Unsigned
    digest: Digest


class State(Struct, frozen=True):
    """What a header commits to. `epoch` is that of the next block, and `record_count` the next ledger index.

    `rollbacks` and `last_revocation` let a reader prove that it knows every one, without the history.
    `decision` and `absent_aggregators`, which is sorted, are those of the current round.
    """

    epoch: Unsigned
    record_count: Unsigned
    config_digest: Digest
    round: RoundState
    proposals: tuple[OpenProposal, ...] = ()
    pending_keys: tuple[PendingGroupKey, ...] = ()
    last_revocation: RevocationLink | None = None
    rollbacks: tuple[RollbackEntry, ...] = ()
    decision: DecisionLink | None = None
    absent_aggregators: tuple[Name, ...] = ()

    def is_decided(self, round_number: int) -> bool:
        """Return whether that round has a decision, or has ended."""
        return round_number < self.round.number + (self.decision is not None)

    def get_canonical_fields(self) -> tuple[object, ...]:
        """Omit the last four fields while they are empty, as they always are in version 1."""
        fields = astuple(self)
        return fields if any(fields[-4:]) else fields[:-4]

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


class FingerprintEntry(Struct, frozen=True):
    """The use that a member made of one fingerprint."""

    round_number: Unsigned
    parent: Digest
    is_revoked: bool


class EvidenceEntry(Struct, frozen=True):
    kind: Literal["conflicting_updates", "conflicting_attestation"]
    member: Name
    round_number: Unsigned
    ledger_index: Unsigned
