"""The update whose certification request a home may have signed, for each round. No record is ever deleted.

So a user's mistake never becomes evidence, also if the validators have lost their reservations. A file has
the certified fingerprint in hex. Its next lines are the `StoredUpdate`, and the hash of both, also in hex.
"""

import logging
import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from fedvault.errors import DurabilityError, InvalidInputError
from fedvault.formats.encoding import Struct, Unsigned, decode, encode
from fedvault.formats.round_ids import RoundId, format_round_id, parse_round_id
from fedvault.formats.statements import Statement
from fedvault.home.directory import Home
from fedvault.runtime.files import create_directory, sync_file, write_file

logger = logging.getLogger(__name__)


class StoredUpdate(Struct, frozen=True):
    """What another process needs to read an uploaded update from its `holders`, and to submit it again.

    A masked update is never read that way, and may have no `holders`.
    """

    statement: Statement
    holders: tuple[Unsigned, ...]
    reference: str


class Reservation(NamedTuple):
    """`stored` is None after `skip_checks`, and in a file of release 0.2."""

    fingerprint: bytes
    stored: StoredUpdate | None = None


def _get_path(home: Home, round_id: RoundId) -> Path:
    return home.directory / "signed" / home.genesis.consortium_id.hex()[:16] / format_round_id(round_id)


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


def has_reservation_file(home: Home, round_id: RoundId) -> bool:
    """The file precedes each request that reserves the round at a validator. It may be damaged."""
    try:
        _get_path(home, round_id).lstat()
    except OSError as error:
        return not isinstance(error, FileNotFoundError | NotADirectoryError)
    return True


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


def list_reservations(home: Home) -> Iterator[tuple[RoundId, Reservation]]:
    for path in _get_path(home, 0).parent.glob("[!.]*"):
        with suppress(ValueError):
            if reservation := _read_file(path):
                yield parse_round_id(path.name), reservation


def _create_write_error(path: Path, error: Exception) -> InvalidInputError:
    return InvalidInputError(
        f"cannot record the fingerprint in {path}, so the update was not submitted: {error}"
    )


def reserve_round(
    home: Home, round_id: RoundId, fingerprint: bytes, stored: StoredUpdate | None = None
) -> Reservation:
    """Record `fingerprint` unless the round has one, and return the round's reservation, which is durable.

    Processes that share the home agree on the result.
    """
    path, reservation = _get_path(home, round_id), Reservation(fingerprint, stored)
    try:
        create_directory(path.parent)
        if not os.path.lexists(path):
            with suppress(FileExistsError):
                write_file(path, _encode_reservation(reservation), overwrite=False)
                return reservation
        if existing := _read_file(path):
            # The reservation must be durable on return, and its writer may have died before the sync.
            sync_file(path)
            return existing
        logger.warning("replacing the damaged file %s", path)
        write_file(path, _encode_reservation(reservation))
    except (OSError, DurabilityError) as error:
        raise _create_write_error(path, error) from error
    return _read_file(path) or reservation


def replace_reservation(home: Home, round_id: RoundId, fingerprint: bytes) -> None:
    path = _get_path(home, round_id)
    try:
        create_directory(path.parent)
        write_file(path, _encode_reservation(Reservation(fingerprint)))
    except (OSError, DurabilityError) as error:
        raise _create_write_error(path, error) from error
