"""The sketches of the updates that a home has submitted, in any task.

One file for each parent is named after its fingerprint. The file `recent` has the latest ones of all parents,
and `parents` has the sketches of their parents.
A file has records of RECORD_BYTES, each with its checksum.
"""

import fcntl
import logging
import os
import struct
from collections.abc import Container
from typing import BinaryIO, Literal, NamedTuple

from blake3 import blake3

from fedvault.errors import DurabilityError, InvalidInputError
from fedvault.formats.round_ids import RoundId, format_round_id, parse_round_id
from fedvault.home.directory import Home
from fedvault.runtime.files import create_directory, create_empty_file, sync_descriptor, sync_file

SKETCH_BYTES = 3968
RECORD_BYTES, _CHECKSUM_BYTES = 4096, 8
_BODY = struct.Struct(f"88s32s{SKETCH_BYTES}s")
# A bounded file has between this many records and twice as many. `parents` outlasts the updates of `recent`.
MIN_RECENT_COUNT = 256
_MIN_RECORD_COUNTS = {"recent": MIN_RECENT_COUNT, "parents": 2 * MIN_RECENT_COUNT}

logger = logging.getLogger(__name__)


class SketchEntry(NamedTuple):
    """`fingerprint` is that of the unmasked update, or of the round's parent."""

    round_id: RoundId
    fingerprint: bytes
    sketch: bytes


def _encode_entry(entry: SketchEntry) -> bytes:
    body = _BODY.pack(format_round_id(entry.round_id).encode(), entry.fingerprint, entry.sketch)
    return body + blake3(body).digest(_CHECKSUM_BYTES)


class SketchLog:
    """The file of the parent with the fingerprint `name`, or the bounded one with that name."""

    def __init__(self, home: Home, name: bytes | Literal["recent", "parents"]) -> None:
        directory = home.directory / "training" / home.genesis.consortium_id.hex()[:16] / "sketches"
        self._path = directory / (name if isinstance(name, str) else name.hex())
        self._min_count = _MIN_RECORD_COUNTS[name] if isinstance(name, str) else 0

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

    def _drop_oldest_records(self, file: BinaryIO, data: bytes) -> bytes:
        """Return the new content. The kept records stay intact at their old offsets until the truncation."""
        end = len(data) - len(data) % RECORD_BYTES
        file.seek(0)
        file.write(kept := data[end - self._min_count * RECORD_BYTES : end])
        file.flush()
        sync_descriptor(file.fileno(), self._path)
        file.truncate()
        return kept

    def list_entries(self) -> list[SketchEntry]:
        try:
            return self._decode_entries(self._path.read_bytes())
        except FileNotFoundError:
            return []
        except OSError as error:
            raise self._create_error(error) from error

    def add_entry(self, entry: SketchEntry, compared: Container[SketchEntry] | None) -> list[SketchEntry]:
        """Return the other entries that `compared` lacks. Without any, add `entry`.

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
                    others = (item for item in entries if item[:2] != entry[:2])
                    if compared is not None and (new := [item for item in others if item not in compared]):
                        return new
                    if all(item[:2] != entry[:2] for item in entries):
                        if self._min_count and len(data) >= 2 * self._min_count * RECORD_BYTES:
                            data = self._drop_oldest_records(file, data)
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
