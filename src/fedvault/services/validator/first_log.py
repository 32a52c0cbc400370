"""Creates the first vote log of a validator key, with which it votes before its restart is on the ledger."""

import asyncio
import logging
import os
from contextlib import closing
from pathlib import Path

from fedvault.errors import FedvaultError, RefusedError
from fedvault.home.directory import Home
from fedvault.home.unused_validator_key import is_validator_key_unused, mark_validator_key_used
from fedvault.ledger.refusals import is_key_refusal
from fedvault.network.pool import ConnectionPool
from fedvault.remote.ledger_client import LedgerClient
from fedvault.runtime.locks import lock_directory
from fedvault.services.lifecycle import ServiceOptions
from fedvault.services.owner_marker import DirectoryOwner, check_marker, write_marker
from fedvault.services.validator.vote_log import VoteLog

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
    """
    if home.name in home.genesis.config.validator_endpoints:
        return
    try:
        if os.access(home.directory, os.W_OK) and is_validator_key_unused(home):
            with closing(VoteLog(data_directory)) as log:
                _create_log(home, log)
    except OSError as error:
        logger.warning("cannot create the first vote log; run `fedvault validator init`: %s", error)


async def _is_key_refused(options: ServiceOptions) -> bool:
    home = options.home
    pool = ConnectionPool(home.load_signing_key("validator"), load_keys=options.load_keys)
    try:
        await LedgerClient(home.genesis, pool, home.name, None, options.bootstrap_path).read_barrier()
    except FedvaultError as error:
        return isinstance(error, RefusedError) and is_key_refusal(error)
    finally:
        await pool.close()
    return False


async def create_log_before_admission(options: ServiceOptions, log: VoteLog) -> None:
    """Return once a newcomer without a log has got an empty one; otherwise run forever.

    If a quorum refuses its key after this start, it can only vote in epochs that have yet to begin.
    """
    home = options.home
    if not log.path.exists() and home.name not in home.genesis.config.validator_endpoints:
        logger.warning("this validator has no vote log, so the ledger cannot rely on it for a quorum yet")
        if await _is_key_refused(options) and not log.path.exists():
            log.replace([])
            logger.info("created the vote log before the admission")
            return
    await asyncio.Future()
