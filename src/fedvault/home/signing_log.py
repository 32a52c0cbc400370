"""The fingerprint that a home has signed for each round, so that a user's mistake never becomes evidence."""

from contextlib import suppress
from pathlib import Path

from fedvault.errors import DurabilityError, InvalidInputError
from fedvault.formats.round_ids import RoundId, format_round_id
from fedvault.home.directory import Home
from fedvault.runtime.files import create_directory, write_file


def _get_path(home: Home, round_id: RoundId) -> Path:
    return home.directory / "signed" / home.genesis.consortium_id.hex()[:16] / format_round_id(round_id)


def read_reserved_fingerprint(home: Home, round_id: RoundId) -> str | None:
    with suppress(FileNotFoundError, NotADirectoryError):
        return _get_path(home, round_id).read_text().strip()
    return None


def reserve_round(home: Home, round_id: RoundId, fingerprint: bytes) -> str:
    """Durably record `fingerprint` unless the round has one, and return the round's fingerprint in hex.

    Processes that share the home agree on the result.
    """
    path = _get_path(home, round_id)
    try:
        create_directory(path.parent)
        write_file(path, fingerprint.hex().encode(), overwrite=False)
    except FileExistsError:
        pass
    except (OSError, DurabilityError) as error:
        raise InvalidInputError(
            f"cannot record the fingerprint in {path}, so nothing was signed: {error}"
        ) from error
    reserved = read_reserved_fingerprint(home, round_id)
    # Another process may have released the round meanwhile.
    return reserve_round(home, round_id, fingerprint) if reserved is None else reserved


def release_round(home: Home, round_id: RoundId, fingerprint: bytes) -> None:
    """Delete the record of a `fingerprint` that the validators refuse, so that another can follow."""
    with suppress(OSError):
        if read_reserved_fingerprint(home, round_id) == fingerprint.hex():
            _get_path(home, round_id).unlink()
