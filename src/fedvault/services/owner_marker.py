"""The file in a data directory that names the one process that may use it.

It has one line: the consortium id in hex, the member, the process's key name, and the CRC-32 of these.
"""

import logging
import zlib
from pathlib import Path
from typing import NamedTuple

from fedvault.errors import InvalidInputError
from fedvault.runtime.files import write_file

MARKER_NAME = "owner"
# In a local cluster, a storage node's directory has this file until the node may have signed a receipt.
UNUSED_KEY_FILE_NAME = "unused-storage-key"

_ROLE_FILE_PATTERNS = {
    "validator": ("votes.log", "ledger.sqlite"),
    "storage": ("assignments.sqlite", "shards/*/*.shard", "trash/*.shard"),
    "inspector": ("seeds/*.seeds",),
}

logger = logging.getLogger(__name__)


class DirectoryOwner(NamedTuple):
    consortium_id: str
    member: str
    key_name: str

    def __str__(self) -> str:
        return f"{self.member}-{self.key_name} of consortium {self.consortium_id[:16]}"


class ForeignDirectoryError(InvalidInputError):
    """The error for a wrong disk. A data directory belongs to another process, which `owner` describes."""

    def __init__(self, directory: Path, owner: object) -> None:
        super().__init__(f"{directory} belongs to {owner}; check which disk is mounted there")


def _encode_marker(fields: bytes) -> bytes:
    return b"%s %08x\n" % (fields, zlib.crc32(fields))


def read_marker(directory: Path) -> DirectoryOwner | None:
    """Return None if the marker is missing or corrupt. Raise InvalidInputError if it cannot be read."""
    path = directory / MARKER_NAME
    try:
        data = path.read_bytes()
    except FileNotFoundError:
        return None
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error.strerror}") from error
    fields = data.rpartition(b" ")[0]
    if data != _encode_marker(fields):
        return None
    values = fields.decode(errors="replace").split()
    if len(values) != len(DirectoryOwner._fields):
        raise InvalidInputError(f"{path} has the fields {values}, so another release wrote it")
    return DirectoryOwner(*values)


def check_role(directory: Path, key_name: str) -> None:
    """Raise ForeignDirectoryError if the marker has another `key_name`, or the files are another role's."""
    if marker := read_marker(directory):
        if marker.key_name != key_name:
            raise ForeignDirectoryError(directory, marker)
        return
    roles = [
        role
        for role, patterns in _ROLE_FILE_PATTERNS.items()
        if any(any(directory.glob(pattern)) for pattern in patterns)
    ]
    if roles and key_name.partition("-")[0] not in roles:
        raise ForeignDirectoryError(directory, f"a {roles[0]} process")


def check_marker(directory: Path, owner: DirectoryOwner) -> bool:
    """Return whether the marker names `owner`; raise ForeignDirectoryError if the directory is another's.

    After False, the caller checks the contents of its role's files before it calls `write_marker`.
    """
    marker = read_marker(directory)
    if marker is None:
        check_role(directory, owner.key_name)
    elif marker != owner:
        raise ForeignDirectoryError(directory, f"another storage node, validator or aggregator: {marker}")
    return marker is not None


def write_marker(directory: Path, owner: DirectoryOwner) -> None:
    try:
        write_file(directory / MARKER_NAME, _encode_marker(" ".join(owner).encode()))
    except OSError as error:
        # A full disk can still serve reads. The next start checks the contents again.
        logger.warning("cannot write %s: %s", directory / MARKER_NAME, error.strerror)
