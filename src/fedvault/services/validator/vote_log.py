"""The durable record of a validator's votes, and of the blocks and certificates that justify them.

The file is preallocated with zeros, so an append changes no metadata, and is divided into 512-byte
sectors, the unit that a disk writes atomically. Each batch is one frame of whole sectors, and every sector
has its own checksum. That separates the two ways in which a log can be damaged:

- Power loss leaves some sectors of the last frame zero. Its votes were never sent, so it is dropped.
- Anything else is corruption. Votes that were sent may be unreadable, so the whole log is refused.

A last frame that was durable and has since become zero looks like the first case. So a second file gets the
latest vote once that is durable, and a log that lacks this vote is refused too. That file is synced before
the vote is sent. It has one sector, so power loss leaves either that vote or the previous one.
"""

import os
import struct
import zlib
from collections.abc import Sequence
from pathlib import Path

from fedvault.consensus.log_entries import LogEntry, VoteEntry, compact_entries, get_entry_position, get_floor
from fedvault.errors import DurabilityError, IntegrityError, InvalidInputError
from fedvault.formats.encoding import decode_typed, encode
from fedvault.formats.sizes import divide_rounding_up
from fedvault.runtime.files import find_unused_path, sync_directory, write_file

VOTE_LOG_NAME = "votes.log"
LAST_VOTE_NAME = "last-vote"
FORMAT_VERSION = 1
SECTOR_SIZE = 512
MIN_FILE_SIZE = 2 * 2**20

# After the CRC-32: format version, file size, first sector of the frame, this sector, frame length.
_SECTOR_FIELDS = struct.Struct("<BQIII")
_CHECKSUM_SIZE = 4
_PAYLOAD_SIZE = SECTOR_SIZE - _CHECKSUM_SIZE - _SECTOR_FIELDS.size
_ZERO_SECTOR = bytes(SECTOR_SIZE)


def _count_sectors(payload_length: int) -> int:
    return divide_rounding_up(payload_length, _PAYLOAD_SIZE)


def _encode_frame(payload: bytes, first_sector: int, file_size: int) -> bytes:
    parts = []
    for index in range(_count_sectors(len(payload))):
        fields = _SECTOR_FIELDS.pack(
            FORMAT_VERSION, file_size, first_sector, first_sector + index, len(payload)
        )
        body = fields + payload[index * _PAYLOAD_SIZE : (index + 1) * _PAYLOAD_SIZE].ljust(
            _PAYLOAD_SIZE, b"\0"
        )
        parts += [zlib.crc32(body).to_bytes(_CHECKSUM_SIZE, "little"), body]
    return b"".join(parts)


def _decode_log(data: bytes) -> list[LogEntry]:
    """Return the entries of every complete frame; raise IntegrityError unless the rest is one torn frame."""
    frames: dict[tuple[int, int], list[bytes]] = {}
    for index, offset in enumerate(range(0, len(data), SECTOR_SIZE)):
        sector = data[offset : offset + SECTOR_SIZE]
        if sector == _ZERO_SECTOR:
            continue
        checksum = int.from_bytes(sector[:_CHECKSUM_SIZE], "little")
        if len(sector) != SECTOR_SIZE or checksum != zlib.crc32(sector[_CHECKSUM_SIZE:]):
            raise IntegrityError(f"checksum mismatch in sector {index}")
        version, file_size, first_sector, own_index, length = _SECTOR_FIELDS.unpack_from(
            sector, _CHECKSUM_SIZE
        )
        if version != FORMAT_VERSION:
            # An unknown version is not an IntegrityError: a downgrade that discarded more than f logs would
            # halt the ledger.
            raise InvalidInputError(
                f"{VOTE_LOG_NAME} has format version {version}, expected {FORMAT_VERSION}"
            )
        if (file_size, own_index) != (len(data), index):
            raise IntegrityError(
                f"sector {index} has file_size={file_size}, index={own_index}; expected file_size={len(data)}"
            )
        frames.setdefault((first_sector, length), []).append(sector[-_PAYLOAD_SIZE:])
    if not frames:
        raise IntegrityError("the first frame is missing")
    entries: list[LogEntry] = []
    next_sector = 0
    for frame_index, ((first_sector, length), payloads) in enumerate(frames.items()):
        if first_sector != next_sector:
            raise IntegrityError(f"the frame at sector {next_sector} is missing")
        if len(payloads) != _count_sectors(length):
            # The first frame was durable before the file got its name, so it cannot be torn.
            if frame_index == 0 or frame_index != len(frames) - 1:
                raise IntegrityError(f"the frame at sector {first_sector} is incomplete")
            break
        try:
            entries += decode_typed(b"".join(payloads)[:length], list[LogEntry])
        except InvalidInputError as error:
            # Every checksum matched, so the frame is as it was written.
            message = f"another release wrote the frame at sector {first_sector} of {VOTE_LOG_NAME}: {error}"
            raise InvalidInputError(message) from error
        next_sector += len(payloads)
    return entries


def _write_durably(descriptor: int, data: bytes, offset: int) -> None:
    if os.pwrite(descriptor, data, offset) != len(data):
        raise OSError(f"short write at offset {offset}")
    os.fdatasync(descriptor)


class VoteLog:
    """The log in `data_directory`. Every method that writes raises DurabilityError if the write fails."""

    def __init__(self, data_directory: Path) -> None:
        self.path = data_directory / VOTE_LOG_NAME
        self._last_vote_path = data_directory / LAST_VOTE_NAME
        self._descriptor: int | None = None
        self._entries: list[LogEntry] = []
        self._file_size = 0
        self._next_sector = 0

    def read_entries(self) -> list[LogEntry] | None:
        """Return the entries of the file, or None if it is missing.

        Raise IntegrityError if its bytes are corrupt, and InvalidInputError if it may be intact.
        """
        try:
            data = self.path.read_bytes()
        except FileNotFoundError:
            return None
        except OSError as error:
            raise InvalidInputError(f"cannot read {self.path}: {error.strerror}") from error
        return _decode_log(data)

    def load(self) -> list[LogEntry] | None:
        """Like `read_entries`, and open the log for appending."""
        if (entries := self.read_entries()) is None:
            return None
        self._check_last_vote(entries)
        # Rewriting erases a torn frame, and makes durable a frame that only reached the page cache.
        self._rewrite_file(entries)
        # The replica sends the loaded votes again, and a crash may have preceded the second file's write.
        self._record_last_vote(entries)
        return list(self._entries)

    def _check_last_vote(self, entries: Sequence[LogEntry]) -> None:
        try:
            last_votes = _decode_log(self._last_vote_path.read_bytes())
        except (OSError, IntegrityError, InvalidInputError):
            return
        for entry in last_votes:
            if (position := get_entry_position(entry)) > get_floor(entries) and entry not in entries:
                raise IntegrityError(f"it lacks the vote at (epoch, view)={position}, which was durable")

    def _record_last_vote(self, entries: Sequence[LogEntry]) -> None:
        if not (votes := [entry for entry in entries if isinstance(entry, VoteEntry)]):
            return
        sector = _encode_frame(encode(votes[-1:]), 0, SECTOR_SIZE)
        try:
            with self._last_vote_path.open("r+b", buffering=0) as file:
                _write_durably(file.fileno(), sector, 0)
        except OSError as error:
            self.close()
            raise DurabilityError(f"cannot write {self._last_vote_path}: {error}") from error

    def append(self, entries: Sequence[LogEntry]) -> None:
        """Make `entries` durable with one fdatasync for each file, or compact the log if they do not fit."""
        if self._descriptor is None:
            raise AssertionError(f"append to {self.path}, which is not open")
        frame = _encode_frame(encode(entries), self._next_sector, self._file_size)
        offset = self._next_sector * SECTOR_SIZE
        if offset + len(frame) > self._file_size:
            self._rewrite_file([*self._entries, *entries])
            self._record_last_vote(entries)
            return
        try:
            _write_durably(self._descriptor, frame, offset)
        except OSError as error:
            self.close()
            raise DurabilityError(f"cannot append to {self.path}: {error}") from error
        self._record_last_vote(entries)
        self._entries += entries
        self._next_sector += len(frame) // SECTOR_SIZE

    def replace(self, entries: Sequence[LogEntry]) -> None:
        """Start a new log with `entries`. The last vote of an earlier log does not apply to it."""
        try:
            self._last_vote_path.unlink(missing_ok=True)
        except OSError as error:
            raise DurabilityError(f"cannot remove {self._last_vote_path}: {error}") from error
        self._rewrite_file(entries)

    def _rewrite_file(self, entries: Sequence[LogEntry]) -> None:
        """Atomically create or replace the log with the `entries` that their floor has not made obsolete."""
        self.close()
        self._entries = compact_entries(entries)
        payload = encode(self._entries)
        self._next_sector = _count_sectors(len(payload))
        self._file_size = max(MIN_FILE_SIZE, 2 * self._next_sector * SECTOR_SIZE)
        try:
            if not self._last_vote_path.exists():
                write_file(self._last_vote_path, _ZERO_SECTOR)
            write_file(self.path, _encode_frame(payload, 0, self._file_size).ljust(self._file_size, b"\0"))
            self._descriptor = os.open(self.path, os.O_WRONLY)
        except OSError as error:
            raise DurabilityError(f"cannot write {self.path}: {error}") from error

    def discard(self) -> None:
        """Rename a corrupt or outdated log, so that it is kept for inspection and never loaded again."""
        self.close()
        try:
            self.path.replace(find_unused_path(self.path.parent, "votes{}.discarded"))
            sync_directory(self.path.parent)
        except OSError as error:
            raise DurabilityError(f"cannot discard {self.path}: {error}") from error

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None
