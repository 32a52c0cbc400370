"""A validator's data directory: the ledger database, the vote log and the operators' recovery order.

`ledger.sqlite` has the committed chain and the history tables, with a CRC-32 on every row. `votes.log` is
rewritten without committed views when it is full. A damaged file is kept as `corrupt-ledger.sqlite` or
`votes.discarded`, and later ones get a number. A file that cannot be read is kept and stops the process.
"""

import logging
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from fedvault.consensus.log_entries import LogEntry, VoteEntry
from fedvault.consensus.messages import VOTE_TAGS
from fedvault.errors import IntegrityError
from fedvault.formats.signatures import is_signature_valid
from fedvault.home.directory import Home, read_json_file, write_json_file
from fedvault.runtime.files import find_unused_path, sync_directory
from fedvault.runtime.locks import lock_directory
from fedvault.services.owner_marker import ForeignDirectoryError, check_role
from fedvault.services.validator.vote_log import VoteLog

DATABASE_NAME = "ledger.sqlite"
RECOVERY_REQUEST_NAME = "recovery.json"
RESERVATIONS_NAME = "reservations"

logger = logging.getLogger(__name__)


def check_vote_log_owner(log: VoteLog, home: Home) -> None:
    """Raise ForeignDirectoryError if no validator key of `home` signed the last vote in `log`."""
    votes = []
    with suppress(IntegrityError):
        votes = [entry.vote for entry in log.read_entries() or () if isinstance(entry, VoteEntry)]
    for vote in votes[-1:]:
        tag, value = VOTE_TAGS[vote.kind], (vote.epoch, vote.view, vote.digest)
        if not any(
            is_signature_valid(key.public_key, tag, home.genesis.consortium_id, value, vote.signature)
            for key in home.load_signing_keys("validator")
        ):
            description = f"another validator: no key in {home.get_key_path('validator')} signed its votes"
            raise ForeignDirectoryError(log.path.parent, description)


def load_vote_log(log: VoteLog) -> list[LogEntry] | None:
    """Return the entries of `log`, or None if it is missing or corrupt."""
    try:
        return log.load()
    except IntegrityError as error:
        logger.error("discarding %s, so this validator must recover before it votes: %s", log.path, error)
        log.discard()
        return None


def discard_database(data_directory: Path) -> None:
    """Rename a corrupt database, so that it is kept for inspection and the chain is fetched again."""
    target = find_unused_path(data_directory, "corrupt{}-" + DATABASE_NAME)
    for suffix in ("-shm", "-wal", ""):
        path = data_directory / f"{DATABASE_NAME}{suffix}"
        if path.exists():
            path.replace(f"{target}{suffix}")
    sync_directory(data_directory)


def write_recovery_request(data_directory: Path, absent_members: Iterable[str] = ()) -> None:
    """Let the stopped validator create a vote log at its next start, without a quorum that can vote.

    This is for the loss of more than f logs only. It waits for every validator but `absent_members`.
    """
    with lock_directory(data_directory):
        check_role(data_directory, "validator")
        write_json_file(data_directory / RECOVERY_REQUEST_NAME, sorted(absent_members))


def read_recovery_request(data_directory: Path) -> frozenset[str] | None:
    path = data_directory / RECOVERY_REQUEST_NAME
    return frozenset(read_json_file(path, list[str])) if path.exists() else None


def remove_recovery_request(data_directory: Path) -> None:
    """An order is used at most once: it must not apply to a later loss."""
    (data_directory / RECOVERY_REQUEST_NAME).unlink(missing_ok=True)
    sync_directory(data_directory)
