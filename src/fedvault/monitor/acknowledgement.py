"""The point of the ledger up to which the operator has reviewed changes. Later ones are reported until then.

A time window would miss whatever happens while the monitor is down, and would end an alert that nobody saw.
"""

import os

from fedvault.errors import InvalidInputError
from fedvault.formats.config import Document
from fedvault.formats.encoding import Digest, Unsigned
from fedvault.formats.state import State
from fedvault.home.directory import Home, read_json_file, write_json_file

FILE_NAME = "acknowledged.json"


class Acknowledgement(Document, frozen=True):
    record_count: Unsigned
    config_digest: Digest


def read_acknowledgement(home: Home) -> Acknowledgement:
    """Return that of the genesis if there is none. Raise InvalidInputError if the file is unreadable."""
    if not os.path.lexists(path := home.directory / FILE_NAME):
        return Acknowledgement(0, home.genesis.config.digest)
    return read_json_file(path, Acknowledgement)


def write_acknowledgement(home: Home, state: State) -> None:
    try:
        write_json_file(home.directory / FILE_NAME, Acknowledgement(state.record_count, state.config_digest))
    except OSError as error:
        raise InvalidInputError(f"cannot write {home.directory / FILE_NAME}: {error.strerror}") from error
