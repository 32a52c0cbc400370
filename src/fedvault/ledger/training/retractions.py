"""Retractions: the revocations and rollbacks that a State commits to."""

from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import astuple

from fedvault.errors import IntegrityError
from fedvault.formats.encoding import Tag, compute_digest, shorten_text
from fedvault.formats.round_ids import RoundId
from fedvault.formats.round_records import Revocation
from fedvault.formats.state import (
    RetractionKind,
    RevocationEntry,
    RevocationLink,
    RollbackEntry,
    RoundState,
    UpdateEntry,
)
from fedvault.ledger.tables import Table, Tables, build_key

# An export has every later entry, and one member can revoke all its updates.
MAX_CHAINED_REASON_BYTES = 200


def get_annulment_prefix(ledger_index: int) -> str:
    """Return how a revocation's reason begins after that annulment, so that no earlier record is valid."""
    return f"after annulment {ledger_index}: "


def _create_link(entry: RevocationEntry) -> RevocationLink:
    return RevocationLink(entry.ledger_index, compute_digest(Tag.REVOCATION_ENTRY, entry))


def append_revocation(
    tables: Tables,
    previous: RevocationLink | None,
    ledger_index: int,
    revocation: Revocation,
    kind: RetractionKind = "revocation",
) -> RevocationLink:
    round_id, member, fingerprint, reason = astuple(revocation)
    reason = shorten_text(reason, MAX_CHAINED_REASON_BYTES)
    entry = RevocationEntry(ledger_index, member, fingerprint, previous, round_id, kind, reason)
    link = _create_link(entry)
    tables.put(build_key(Table.REVOCATION, link.digest), entry)
    return link


def iterate_revocations(
    tables: Tables, link: RevocationLink | None, first_index: int
) -> Iterator[RevocationEntry]:
    """Yield the entries from `link` back to the ledger index `first_index`."""
    while link and link.ledger_index >= first_index:
        if (entry := tables.get(build_key(Table.REVOCATION, link.digest), RevocationEntry)) is None:
            return
        yield entry
        link = entry.previous


def verify_revocations(
    link: RevocationLink | None, entries: Iterable[RevocationEntry], first_index: int
) -> bool:
    """Raise IntegrityError unless `entries` are a prefix of `iterate_revocations`; return whether all."""
    for entry in entries:
        if link != _create_link(entry) or entry.ledger_index < first_index:
            raise IntegrityError(
                f"the revocation at ledger index {entry.ledger_index} is not the expected one"
            )
        link = entry.previous
    return link is None or link.ledger_index < first_index


def find_revocation(
    entries: Iterable[RevocationEntry], member: str, fingerprint: bytes
) -> RevocationEntry | None:
    """Return the update's first revocation or erasure after its last annulment. `entries` is newest first."""
    found = None
    for entry in entries:
        if (entry.member, entry.fingerprint) == (member, fingerprint):
            if entry.kind == "annulment":
                break
            found = entry
    return found


def find_revocation_index(entries: Iterable[RevocationEntry], member: str, fingerprint: bytes) -> int | None:
    entry = find_revocation(entries, member, fingerprint)
    return entry.ledger_index if entry else None


def find_revoked_index(
    entries: Iterable[RevocationEntry], round_state: RoundState, entry: UpdateEntry
) -> int | None:
    """Return the ledger index of the revocation that applies to a round's `entry`, whichever round it named.

    `entries` is newest first, and has those since the certificate.
    """
    if round_state.is_revocation_final(entry):
        return entry.revoked_index
    return find_revocation_index(entries, entry.member, entry.fingerprint)


def find_erasures(entries: Iterable[RevocationEntry], round_id: RoundId) -> dict[str, RevocationEntry]:
    """Return the first erasure of each of the round's updates, by member. `entries` is newest first."""
    return {item.member: item for item in entries if (item.kind, item.round_id) == ("erasure", round_id)}


def list_ancestor_rounds(rollbacks: Sequence[RollbackEntry], round_number: int) -> list[range]:
    """Return the rounds of that round's model and of its ancestors, newest range first.

    `rollbacks` are those of its task. The ranges also have the rounds between them that had no model.
    """
    ranges = []
    for rollback in reversed(rollbacks):
        if rollback.ended_round < round_number:
            ranges.append(range(rollback.ended_round + 1, round_number + 1))
            round_number = rollback.restored_round
    return [*ranges, range(round_number + 1)]


def _is_abandoned(rollbacks: Sequence[RollbackEntry], round_number: int) -> bool:
    if not rollbacks or round_number > rollbacks[-1].ended_round:
        return False
    ancestors = list_ancestor_rounds(rollbacks, rollbacks[-1].restored_round)
    return not any(round_number in rounds for rounds in ancestors)


def find_rollback_index(rollbacks: Sequence[RollbackEntry], round_number: int) -> int | None:
    """Return the ledger index of the rollback that abandoned the round's model, unless one restored it."""
    count = len(rollbacks)
    while _is_abandoned(rollbacks[:count], round_number):
        count -= 1
    return rollbacks[count].ledger_index if count < len(rollbacks) else None
