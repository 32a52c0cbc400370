"""The fingerprint that a home has signed for each round, so that a user's mistake never becomes evidence."""

from pathlib import Path

from fedvault.errors import DurabilityError, InvalidInputError
from fedvault.home.directory import Home
from fedvault.runtime.files import create_directory, write_file


def _get_path(home: Home, round_number: int) -> Path:
    return home.directory / "signed" / home.genesis.consortium_id.hex()[:16] / str(round_number)


def read_reserved_fingerprint(home: Home, round_number: int) -> str | None:
    path = _get_path(home, round_number)
    return path.read_text().strip() if path.exists() else None


def reserve_round(home: Home, round_number: int, fingerprint: bytes) -> str:
    """Durably record `fingerprint` unless the round has one, and return the round's fingerprint in hex.

    Processes that share the home agree on the result.
    """
    path = _get_path(home, round_number)
    try:
        create_directory(path.parent)
        write_file(path, fingerprint.hex().encode(), overwrite=False)
    except FileExistsError:
        pass
    except (OSError, DurabilityError) as error:
        raise InvalidInputError(
            f"cannot record the fingerprint in {path}, so nothing was signed: {error}"
        ) from error
    return path.read_text().strip()
