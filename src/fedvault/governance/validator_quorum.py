"""The check that the validators after a proposal can commit. Without a quorum, nothing could undo it."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from fedvault.errors import FedvaultError, InvalidInputError
from fedvault.formats.config import Endpoint
from fedvault.formats.governance import Change
from fedvault.formats.requests import GetStatus, Status
from fedvault.formats.thresholds import compute_quorum
from fedvault.ledger.governance_changes import apply_changes
from fedvault.network.pool import ConnectionPool
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.remote.validators import RETRY_SECONDS
from fedvault.runtime.tasks import set_stage, start_tasks

ANSWER_TIMEOUT_SECONDS = 8.0


async def _wait_for_vote_log(pool: ConnectionPool, endpoint: Endpoint) -> None:
    while True:
        with suppress(FedvaultError):
            if (await pool.call(endpoint, GetStatus(), Status)).gauges.get("has_vote_log"):
                return
        await asyncio.sleep(RETRY_SECONDS)


async def check_validator_quorum(ledger: LedgerClient, head: Head, changes: Sequence[Change]) -> None:
    """Raise InvalidInputError if `changes` leave too few validators that can vote.

    A newcomer whose key has never been in the set counts without an answer, because it starts with its first
    log. A current validator is asked under its current key, because a replaced key gives it no log.
    """
    try:
        config = apply_changes(head.config, head.round_config, changes)
    except FedvaultError:
        # The ledger does not execute such changes, and gives the reason itself.
        return
    if config.validator_endpoints.keys() == head.config.validator_endpoints.keys():
        return
    used_keys = set(ledger.genesis.config.validator_keys).union(
        *(proof.next_validator_keys for proof in ledger.verifier.epoch_proofs)
    )
    current = head.config.validator_endpoints
    endpoints = {
        name: current.get(name, item)
        for name, item in config.validator_endpoints.items()
        if name in current or item.public_key in used_keys
    }
    count = len(config.validators)
    tolerated_count = count - compute_quorum(count)
    set_stage("checking that a quorum of the validators after this proposal is running")
    async with start_tasks(
        *(_wait_for_vote_log(ledger.validators.pool, item) for item in endpoints.values())
    ) as tasks:
        with suppress(TimeoutError):
            async with asyncio.timeout(ANSWER_TIMEOUT_SECONDS):
                while len(pending := [task for task in tasks if not task.done()]) > tolerated_count:
                    await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        silent = [name for name, task in zip(endpoints, tasks, strict=True) if not task.done()]
    if len(silent) > tolerated_count:
        raise InvalidInputError(
            f"this proposal would halt the ledger: it needs {count - tolerated_count} of {count} "
            f"validators, and those of {', '.join(silent)} are down or have no vote log; start them, or "
            "remove them in the same proposal"
        )
