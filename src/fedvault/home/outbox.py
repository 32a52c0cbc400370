"""The update that a home is submitting: one file for each round, from before its upload until it is saved.

A file has a header of HEADER_BYTES, with a checksum, and then the canonical payload, unmasked.
"""

import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import chain
from pathlib import Path
from typing import BinaryIO

from blake3 import blake3

from fedvault.errors import DurabilityError, InvalidInputError
from fedvault.formats.encoding import Buffer, Digest, Struct, decode, encode
from fedvault.formats.round_ids import RoundId, format_round_id, parse_round_id, split_round_id
from fedvault.formats.state import RoundState
from fedvault.home.directory import Home
from fedvault.home.signing_log import has_reservation_file
from fedvault.runtime.files import create_directory, create_unsynced_file, open_hidden_file, sync_file
from fedvault.runtime.spools import FileSpool, Spool

HEADER_BYTES = 4096
_COPY_BYTES = 2**22
_CHECKSUM_BYTES, _LENGTH_BYTES = 32, 2


class OutboxHeader(Struct, frozen=True):
    """The fingerprints of an update and of its parent, and the `reference` to sign with it."""

    fingerprint: Digest
    parent: Digest
    reference: str


def _encode_header(header: OutboxHeader) -> bytes:
    data = encode(header)
    body = (len(data).to_bytes(_LENGTH_BYTES) + data).ljust(HEADER_BYTES - _CHECKSUM_BYTES, b"\0")
    return blake3(body).digest() + body


def _read_header(file: BinaryIO) -> OutboxHeader | None:
    checksum, body = file.read(_CHECKSUM_BYTES), file.read(HEADER_BYTES - _CHECKSUM_BYTES)
    if blake3(body).digest() != checksum:
        return None
    return decode(body[_LENGTH_BYTES:][: int.from_bytes(body[:_LENGTH_BYTES])], OutboxHeader)


def _get_directory(home: Home) -> Path:
    return home.directory / "outbox" / home.genesis.consortium_id.hex()[:16]


class _StagedPayload(FileSpool):
    """A payload in a hidden file of the outbox, after the space for a header."""

    is_linked = False

    def link_file(self, header: OutboxHeader, path: Path) -> None:
        """Call it once, because no writer may change a file that a round has."""
        self.is_linked = True
        with self.path.open("r+b") as file:
            file.write(_encode_header(header))
        os.link(self.path, path)


@contextmanager
def stage_payload(home: Home, length: int) -> Iterator[Spool]:
    """Yield an unwritten payload, which `OutboxFile.add_update` takes without a copy during the block."""
    directory = _get_directory(home)
    with ExitStack() as stack:
        try:
            create_directory(directory, 0o700)
            path, _ = stack.enter_context(open_hidden_file(directory / "update", 0o600))
            file = stack.enter_context(path.open("r+b"))
        except (OSError, DurabilityError) as error:
            raise InvalidInputError(f"cannot write to {directory}: {error}") from error
        yield _StagedPayload(file.fileno(), path, length, HEADER_BYTES)


class OutboxFile:
    """The file of one round. Processes that share the home agree on the first update that one adds."""

    def __init__(self, home: Home, round_id: RoundId) -> None:
        self._home, self._round_id = home, round_id
        self.path = _get_directory(home) / format_round_id(round_id)

    def _create_write_error(self, error: Exception) -> InvalidInputError:
        return InvalidInputError(f"cannot write {self.path}, so the update was not submitted: {error}")

    def _create_file(self, header: OutboxHeader, payload: Buffer | Spool) -> None:
        if isinstance(payload, _StagedPayload) and not payload.is_linked:
            return payload.link_file(header, self.path)
        parts = (payload[start : start + _COPY_BYTES] for start in range(0, len(payload), _COPY_BYTES))
        create_unsynced_file(self.path, chain([_encode_header(header)], parts), 0o600)

    def add_update(self, header: OutboxHeader, payload: Buffer | Spool) -> OutboxHeader | None:
        """Create the file unless it exists, and return its header. Only `sync` makes it durable."""
        try:
            create_directory(self.path.parent, 0o700)
            if not self.path.exists():
                with suppress(FileExistsError):
                    self._create_file(header, payload)
        except (OSError, DurabilityError) as error:
            raise self._create_write_error(error) from error
        return self.read_header()

    def sync(self) -> None:
        try:
            # Another process removes the file once the update is saved or refused.
            with suppress(FileNotFoundError):
                sync_file(self.path)
        except (OSError, DurabilityError) as error:
            # A failed fsync may have dropped the data, and another one could report success. A reserved
            # update was synced before its reservation.
            self.remove_unreserved()
            raise self._create_write_error(error) from error

    def read_header(self) -> OutboxHeader | None:
        with suppress(OSError), self.path.open("rb") as file:
            return _read_header(file)
        return None

    def open_update(self) -> tuple[OutboxHeader | None, Spool] | None:
        """Return the header, unless it is damaged, and the unverified payload; or None without a file.

        No writer changes a file in place, so the payload stays valid after the file's removal.
        """
        try:
            with self.path.open("rb") as file:
                length = max(os.fstat(file.fileno()).st_size - HEADER_BYTES, 0)
                return _read_header(file), FileSpool(file.fileno(), self.path, length, HEADER_BYTES)
        except (FileNotFoundError, NotADirectoryError):
            return None
        except OSError as error:
            raise InvalidInputError(f"cannot read {self.path}: {error}") from error

    def remove(self, fingerprint: bytes | None = None) -> None:
        """With `fingerprint`, remove only the file of that update."""
        if fingerprint is None or ((header := self.read_header()) and header.fingerprint == fingerprint):
            with suppress(OSError):
                self.path.unlink()

    def unlink(self) -> BinaryIO | None:
        """Remove the file, and return it open. Only closing it frees its blocks, which is slow."""
        file = None
        with suppress(OSError):
            file = self.path.open("rb")
        self.remove()
        return file

    def remove_unreserved(self, fingerprint: bytes | None = None) -> None:
        """Like `remove`, unless a validator may have reserved the round, and then takes no other update."""
        if not has_reservation_file(self._home, self._round_id):
            self.remove(fingerprint)


def remove_outdated_updates(home: Home, round_state: RoundState) -> None:
    """Remove the files of the task's rounds that had closed at `round_state`, which may be stale."""
    first_open_number = round_state.number + (round_state.phase != "open")
    with suppress(OSError):
        for path in _get_directory(home).iterdir():
            with suppress(ValueError, FileNotFoundError):
                task, number = split_round_id(parse_round_id(path.name))
                if task == round_state.task and number < first_open_number:
                    path.unlink()
