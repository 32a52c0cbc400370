"""The sketches of the updates that a home has submitted from one parent, in any task.

A file is named after the parent's fingerprint. It has records of RECORD_BYTES, each with its checksum.
"""

import fcntl
import logging
import os
import struct
from collections.abc import Container
from contextlib import suppress
from typing import NamedTuple

from blake3 import blake3

from fedvault.errors import DurabilityError, InvalidInputError
from fedvault.formats.round_ids import RoundId, format_round_id, parse_round_id
from fedvault.home.directory import Home
from fedvault.runtime.files import create_directory, create_empty_file, sync_file

SKETCH_BYTES = 3968
RECORD_BYTES, _CHECKSUM_BYTES = 4096, 8
_BODY = struct.Struct(f"88s32s{SKETCH_BYTES}s")

logger = logging.getLogger(__name__)


class SketchEntry(NamedTuple):
    """`fingerprint` is that of the unmasked update."""

    round_id: RoundId
    fingerprint: bytes
    sketch: bytes


def _encode_entry(entry: SketchEntry) -> bytes:
    body = _BODY.pack(format_round_id(entry.round_id).encode(), entry.fingerprint, entry.sketch)
    return body + blake3(body).digest(_CHECKSUM_BYTES)


class SketchLog:
    def __init__(self, home: Home, parent: bytes) -> None:
        directory = home.directory / "training" / home.genesis.consortium_id.hex()[:16] / "sketches"
        self._path = directory / parent.hex()

    def _create_error(self, error: Exception) -> InvalidInputError:
        return InvalidInputError(f"cannot use {self._path}, so the update was not submitted: {error}")

    def _decode_entries(self, data: bytes) -> list[SketchEntry]:
        entries = []
        for offset in range(0, len(data) - RECORD_BYTES + 1, RECORD_BYTES):
            name, fingerprint, sketch = _BODY.unpack_from(data, offset)
            record = data[offset : offset + RECORD_BYTES]
            if blake3(record[: _BODY.size]).digest(_CHECKSUM_BYTES) == record[_BODY.size :]:
                entries.append(SketchEntry(parse_round_id(name.rstrip(b"\0").decode()), fingerprint, sketch))
            else:
                logger.warning("ignoring the damaged sketch at offset %d of %s", offset, self._path)
        return entries

    def has_other_rounds(self, round_id: RoundId) -> bool:
        """A hint, which takes no lock. `add_entry` reports an unreadable file."""
        with suppress(OSError):
            return any(item.round_id != round_id for item in self._decode_entries(self._path.read_bytes()))
        return False

    def add_entry(self, entry: SketchEntry, compared: Container[SketchEntry] | None) -> list[SketchEntry]:
        """Return the entries of other rounds that `compared` lacks. Without any, add `entry`.

        So of two simultaneous calls, one gets the other's entry. With `compared=None`, `entry` is always
        added. Raise BlockingIOError during another call. Only `sync` makes the entry durable.
        """
        try:
            create_directory(self._path.parent, 0o700)
            create_empty_file(self._path)
            with self._path.open("r+b") as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                try:
                    entries = self._decode_entries(data := file.read())
                    others = (item for item in entries if item.round_id != entry.round_id)
                    if compared is not None and (new := [item for item in others if item not in compared]):
                        return new
                    if all(item[:2] != entry[:2] for item in entries):
                        # The offset overwrites a record that a power loss has truncated.
                        file.seek(len(data) - len(data) % RECORD_BYTES, os.SEEK_SET)
                        file.write(_encode_entry(entry))
                        file.flush()
                    return []
                finally:
                    # Closing the file does not release the lock while a forked process has its descriptor.
                    fcntl.flock(file, fcntl.LOCK_UN)
        except BlockingIOError:
            raise
        except (OSError, DurabilityError) as error:
            raise self._create_error(error) from error

    def sync(self) -> None:
        try:
            sync_file(self._path)
        except (OSError, DurabilityError) as error:
            raise self._create_error(error) from error
