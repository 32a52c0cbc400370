"""Creates the first vote log of a validator key, with which it votes before its restart is on the ledger."""

import logging
import os
from contextlib import closing
from pathlib import Path

from fedvault.home.directory import Home
from fedvault.home.unused_validator_key import is_validator_key_unused, mark_validator_key_used
from fedvault.runtime.locks import lock_directory
from fedvault.services.owner_marker import DirectoryOwner, check_marker, write_marker
from fedvault.services.validator.data_directory import read_recovery_request
from fedvault.services.validator.vote_log import VOTE_LOG_NAME, VoteLog

logger = logging.getLogger(__name__)


def _create_log(home: Home, log: VoteLog) -> None:
    """The log comes first, so that a call that fails on the data directory can be repeated."""
    if is_created := not any(log.path.parent.glob("votes*")):
        log.replace([])
    try:
        mark_validator_key_used(home)
    except OSError:
        if is_created:
            log.path.unlink()
        raise


def initialize_validator(home: Home, data_directory: Path, consortium_id: bytes) -> bool:
    """Create the first vote log unless the key has had one. Return whether `data_directory` has a log."""
    owner = DirectoryOwner(consortium_id.hex(), home.name, "validator")
    with lock_directory(data_directory), closing(VoteLog(data_directory)) as log:
        has_marker = check_marker(data_directory, owner)
        if is_validator_key_unused(home):
            if not has_marker:
                write_marker(data_directory, owner)
            _create_log(home, log)
        return log.path.exists()


def initialize_newcomer(home: Home, data_directory: Path) -> None:
    """Create the first log at a start, in the locked `data_directory`, if the home is writable.

    A founder's comes only from a command: with a quorum of those, the ledger would start at the genesis.
    A recovery order means that the key has voted, possibly from another copy of the home.
    """
    is_founder = home.name in home.genesis.config.validator_endpoints
    if is_founder or read_recovery_request(data_directory) is not None:
        return
    try:
        if os.access(home.directory, os.W_OK) and is_validator_key_unused(home):
            with closing(VoteLog(data_directory)) as log:
                _create_log(home, log)
    except OSError as error:
        logger.warning("cannot create the first vote log: %s", error)
    if not (data_directory / VOTE_LOG_NAME).exists():
        logger.warning(
            "this validator has no vote log, so it votes only after a quorum of the others has answered; "
            "if it has never voted, stop it and run `fedvault validator init` in the home that made its key"
        )
