"""The check that the validators after a proposal can commit. Without a quorum, nothing could undo it."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from fedvault.errors import FedvaultError, InvalidInputError
from fedvault.formats.config import Endpoint
from fedvault.formats.governance import Change
from fedvault.formats.requests import GetStatus, Status
from fedvault.formats.thresholds import compute_quorum
from fedvault.ledger.proposals.governance_changes import apply_changes
from fedvault.network.pool import ConnectionPool
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.remote.validators import RETRY_SECONDS
from fedvault.runtime.tasks import set_stage, start_tasks

ANSWER_TIMEOUT_SECONDS = 8.0


async def _wait_until_ready(pool: ConnectionPool, endpoint: Endpoint) -> None:
    while True:
        with suppress(FedvaultError):
            if (await pool.call(endpoint, GetStatus(), Status)).state == "ready":
                return
        await asyncio.sleep(RETRY_SECONDS)


async def check_validator_quorum(ledger: LedgerClient, head: Head, changes: Sequence[Change]) -> None:
    """Raise InvalidInputError if `changes` leave too few validators that can vote.

    Only a current validator that is ready counts. A new or returning one may lack a vote log, which it then
    gets only from a quorum of the others. A replaced key gives no log, so the current key is asked.
    """
    try:
        config = apply_changes(head.config, head.round_config, changes)
    except FedvaultError:
        # The ledger does not execute such changes, and gives the reason itself.
        return
    current, names = head.config.validator_endpoints, config.validator_endpoints.keys()
    if names == current.keys():
        return
    remaining, quorum = [name for name in names if name in current], compute_quorum(len(names))
    set_stage("checking that a quorum of the validators after this proposal is running")
    async with start_tasks(
        *(_wait_until_ready(ledger.validators.pool, current[name]) for name in remaining)
    ) as tasks:
        with suppress(TimeoutError):
            async with asyncio.timeout(ANSWER_TIMEOUT_SECONDS):
                while len(pending := [task for task in tasks if not task.done()]) > max(
                    len(remaining) - quorum, 0
                ):
                    await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        silent = [name for name, task in zip(remaining, tasks, strict=True) if not task.done()]
    if len(remaining) - len(silent) >= quorum:
        return
    reasons = [f"this proposal would halt the ledger: it needs {quorum} of {len(names)} validators"]
    if silent:
        reasons.append(
            f"Those of {', '.join(silent)} are down, recovering or unreachable from this machine; start "
            "them, use a machine that reaches them, or remove their validator role in the same proposal"
        )
    if added := [name for name in names if name not in current]:
        reasons.append(
            f"Those of {', '.join(added)} are new, and count only once they vote"
            + ("; admit fewer at a time" if len(added) > 1 else "")
        )
    raise InvalidInputError(". ".join(reasons))
