"""The update that a home has reserved each round for, so that a user's mistake never becomes evidence.

A file has the fingerprint in hex. Its next lines are the `StoredUpdate`, and the hash of both, also in hex.
"""

import asyncio
import fcntl
import logging
import os
import re
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager, suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple

from blake3 import blake3

from fedvault.errors import DurabilityError, InvalidInputError
from fedvault.formats.encoding import Struct, Unsigned, decode, encode
from fedvault.formats.round_ids import RoundId, format_round_id
from fedvault.formats.statements import Statement
from fedvault.home.directory import Home
from fedvault.runtime.files import create_directory, create_empty_file, write_file
from fedvault.runtime.locks import POLL_INTERVAL_SECONDS

logger = logging.getLogger(__name__)


class StoredUpdate(Struct, frozen=True):
    """What another process needs to read an uploaded update from its `holders`, and to submit it again."""

    statement: Statement
    holders: tuple[Unsigned, ...]
    reference: str


class Reservation(NamedTuple):
    """`stored` is None after `skip_checks`, and in a file of release 0.2."""

    fingerprint: bytes
    stored: StoredUpdate | None = None


def _get_path(home: Home, round_id: RoundId) -> Path:
    return home.directory / "signed" / home.genesis.consortium_id.hex()[:16] / format_round_id(round_id)


def _get_request_path(home: Home, round_id: RoundId) -> Path:
    path = _get_path(home, round_id)
    return path.parent.with_name(f"request-{path.parent.name}-{path.name}")


def _encode_reservation(reservation: Reservation) -> bytes:
    lines = [reservation.fingerprint]
    if reservation.stored:
        lines.append(encode(reservation.stored))
        lines.append(blake3(b"".join(lines)).digest())
    return "\n".join(line.hex() for line in lines).encode()


def _decode_reservation(data: bytes) -> Reservation | None:
    """Return None if `data` is damaged."""
    if re.fullmatch(rb"[0-9a-f]{64}(\n[0-9a-f]+\n[0-9a-f]{64})?", data):
        with suppress(ValueError, InvalidInputError):
            fingerprint, *lines = map(bytes.fromhex, data.decode().split())
            reservation = Reservation(fingerprint, decode(lines[0], StoredUpdate) if lines else None)
            return reservation if _encode_reservation(reservation) == data else None
    return None


def read_reservation(home: Home, round_id: RoundId) -> Reservation | None:
    """A damaged file counts as absent, as in a restored home: the validators have the reservation too."""
    return _read_file(_get_path(home, round_id))


def _read_file(path: Path) -> Reservation | None:
    try:
        return _decode_reservation(path.read_bytes().strip())
    except (FileNotFoundError, NotADirectoryError):
        return None
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error}") from error


def read_reserved_fingerprint(home: Home, round_id: RoundId) -> str | None:
    reservation = read_reservation(home, round_id)
    return reservation.fingerprint.hex() if reservation else None


def reserve_round(
    home: Home, round_id: RoundId, fingerprint: bytes, stored: StoredUpdate | None = None
) -> Reservation:
    """Durably record `fingerprint` unless the round has one, and return the round's reservation.

    Processes that share the home agree on the result.
    """
    return _create_file(_get_path(home, round_id), Reservation(fingerprint, stored))


def replace_stored_update(home: Home, round_id: RoundId, fingerprint: bytes, stored: StoredUpdate) -> None:
    """Point the reservation for `fingerprint` to a later upload, because the earlier one may be lost."""
    path = _get_path(home, round_id)
    try:
        write_file(path, _encode_reservation(Reservation(fingerprint, stored)))
    except (OSError, DurabilityError) as error:
        raise InvalidInputError(f"cannot write {path}, so the update was not submitted: {error}") from error


def read_requested_fingerprint(home: Home, round_id: RoundId) -> bytes | None:
    """Return the update whose certification request for the round this home may have signed."""
    request = _read_file(_get_request_path(home, round_id))
    return request.fingerprint if request else None


def record_request(home: Home, round_id: RoundId, fingerprint: bytes) -> bytes:
    """Like `reserve_round`, just before a certification request is signed. No release deletes this record."""
    return _create_file(_get_request_path(home, round_id), Reservation(fingerprint)).fingerprint


def _create_file(path: Path, new_reservation: Reservation) -> Reservation:
    data = _encode_reservation(new_reservation)
    # Another process may release the round meanwhile.
    while (reservation := _read_file(path)) is None:
        try:
            create_directory(path.parent)
            with suppress(FileExistsError):
                write_file(path, data, overwrite=False)
            if _read_file(path) is None and os.path.lexists(path):
                logger.warning("replacing the damaged file %s", path)
                write_file(path, data)
        except (OSError, DurabilityError) as error:
            raise InvalidInputError(
                f"cannot record the fingerprint in {path}, so the update was not submitted: {error}"
            ) from error
    return reservation


@asynccontextmanager
async def lock_reservations(home: Home) -> AsyncIterator[None]:
    """Exclude the other holders of this lock, in any process that shares the home."""
    path = _get_path(home, 0).with_name(".lock")
    with ExitStack() as stack:
        try:
            create_directory(path.parent)
            create_empty_file(path)
            file = stack.enter_context(path.open("ab"))
            while not _try_lock(file):
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
        except (OSError, DurabilityError) as error:
            raise InvalidInputError(
                f"cannot lock {path}, so the update was not submitted: {error}"
            ) from error
        # Closing the file does not release the lock while a forked process has its descriptor.
        stack.callback(fcntl.flock, file, fcntl.LOCK_UN)
        yield


def _try_lock(file: BinaryIO) -> bool:
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def release_round(home: Home, round_id: RoundId, fingerprint: bytes) -> None:
    """Delete the record of a `fingerprint` that can no longer be submitted, so that another can follow."""
    with suppress(OSError, InvalidInputError):
        if read_reserved_fingerprint(home, round_id) == fingerprint.hex():
            _get_path(home, round_id).unlink()
