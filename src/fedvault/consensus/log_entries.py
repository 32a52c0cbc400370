"""What a replica keeps in its vote log."""

from collections.abc import Sequence
from typing import TypeAlias

from fedvault.consensus.messages import Vote, VoteCertificate
from fedvault.formats.blocks import Block
from fedvault.formats.encoding import Struct, Unsigned

# (epoch, view), ordered lexicographically.
Position: TypeAlias = tuple[int, int]


class VoteEntry(Struct, frozen=True, tag=1):
    vote: Vote


class BlockEntry(Struct, frozen=True, tag=2):
    block: Block


class CertificateEntry(Struct, frozen=True, tag=3):
    certificate: VoteCertificate


class FloorEntry(Struct, frozen=True, tag=4):
    """A vote log entry that sets a lower bound on future votes.

    The validator never again votes at or below (`epoch`, `view`), so the log may forget those votes.
    """

    epoch: Unsigned
    view: Unsigned


LogEntry: TypeAlias = VoteEntry | BlockEntry | CertificateEntry | FloorEntry


def get_entry_position(entry: LogEntry) -> Position:
    match entry:
        case VoteEntry(vote):
            return vote.epoch, vote.view
        case BlockEntry(block):
            return block.header.epoch, block.header.view
        case CertificateEntry(certificate):
            return certificate.quorum.epoch, certificate.quorum.view
        case _:
            return entry.epoch, entry.view


def get_floor(entries: Sequence[LogEntry]) -> Position:
    return max(
        (get_entry_position(entry) for entry in entries if isinstance(entry, FloorEntry)), default=(0, 0)
    )


def compact_entries(entries: Sequence[LogEntry]) -> list[LogEntry]:
    """Return the entries at or above the highest floor. A replica restarts equally from either list."""
    floor = get_floor(entries)
    return [entry for entry in entries if get_entry_position(entry) >= floor]
