"""A validator's reservations on disk: one JSON line for each, so that a new one takes a single fsync."""

import logging
from collections.abc import Mapping
from pathlib import Path
from typing import TypeAlias

import msgspec

from fedvault.errors import FedvaultError
from fedvault.formats.encoding import Digest, decode
from fedvault.runtime.files import sync_descriptor, write_file

# The task, the round's number and the member.
Slot: TypeAlias = tuple[str, int, str]

# After this many appended lines, the next write drops those of ended rounds.
MAX_APPENDED_LINES = 4096

logger = logging.getLogger(__name__)


class ReservationFile:
    """`entries` are durable. A line that a crash has cut short belongs to no confirmed reservation."""

    def __init__(self, path: Path) -> None:
        self.path, self.entries = path, dict[Slot, bytes]()
        # None while the file may end with an incomplete line, which the next write must not continue.
        self._appended_count: int | None = None
        try:
            self._load_entries(path.read_bytes())
        except FileNotFoundError:
            pass
        except (OSError, FedvaultError) as error:
            logger.warning("ignoring the reservations in %s: %s", path, error)

    def _load_entries(self, data: bytes) -> None:
        if data and not data.startswith(b"["):
            # Release 0.3 wrote one MessagePack array.
            self.entries.update(decode(data, list[tuple[Slot, bytes]]))
            return
        for line in data.splitlines():
            try:
                self.entries.update([msgspec.json.decode(line, type=tuple[Slot, Digest])])
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                logger.warning("ignoring a reservation in %s: %s", self.path, error)

    def write_entries(self, entries: Mapping[Slot, bytes]) -> None:
        """Make `entries` durable; raise OSError or DurabilityError. Earlier entries may remain."""
        count, self._appended_count = self._appended_count, None
        encode_lines = msgspec.json.Encoder().encode_lines
        if count is None or count >= MAX_APPENDED_LINES or not self.path.exists():
            write_file(self.path, encode_lines(entries.items()))
            count = 0
        else:
            added = [item for item in entries.items() if item[0] not in self.entries]
            with self.path.open("ab") as file:
                file.write(encode_lines(added))
                file.flush()
                sync_descriptor(file.fileno(), self.path)
            count += len(added)
        self.entries, self._appended_count = dict(entries), count
