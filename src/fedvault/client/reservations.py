"""The reservation of a round for one update at a quorum of validators."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import aclosing, suppress
from functools import partial
from typing import TypeVar

from fedvault.formats import requests
from fedvault.formats.statements import SignedStatement
from fedvault.formats.thresholds import compute_quorum
from fedvault.remote.ledger_client import LedgerClient

T = TypeVar("T")

RESERVATION_ATTEMPT_SECONDS = 15.0
RESERVATION_STAGE = "waiting for a quorum of validators to reserve the round"


async def _request_reservations(ledger: LedgerClient, signed: SignedStatement, is_dry_run: bool) -> bool:
    """Return True once a quorum reserves the round for `signed`, or False once it cannot.

    Two quorums share a correct validator, so two copies of one home never both get True for different
    fingerprints. The home's own signing log cannot tell what a copy has signed.
    """
    validators, counts = ledger.validators, Counter[bool]()
    required_counts = {True: compute_quorum(len(validators.endpoints)), False: validators.honest_count}
    request = requests.ReserveRound(signed, ledger.head.header.height, is_dry_run)
    async with aclosing(validators.ask_all(request, bool)) as replies:
        async for is_reserved in replies:
            counts[is_reserved] += 1
            if counts[is_reserved] == required_counts[is_reserved]:
                break
    return counts[True] == required_counts[True]


async def reserve_at_validators(ledger: LedgerClient, signed: SignedStatement, *, is_dry_run: bool) -> bool:
    """Return whether a certification request for the upload authorization `signed` may be signed.

    A dry run permits nothing: it only shows that a quorum answers, and has no other fingerprint yet.
    """
    return await _retry_request(ledger, partial(_request_reservations, ledger, signed, is_dry_run))


async def _request_uploads(
    ledger: LedgerClient, upload: requests.StoredUpload, is_withdrawal: bool = False
) -> list[requests.StoredUpload]:
    validators, answers = ledger.validators, list[list[requests.StoredUpload] | None]()
    request = requests.RegisterUpload(upload, ledger.head.header.height, is_withdrawal)
    async with aclosing(validators.ask_all(request, list[requests.StoredUpload] | None)) as replies:
        async for reply in replies:
            answers.append(reply)
            if len(answers) == compute_quorum(len(validators.endpoints)):
                break
    if answers.count(None) >= validators.honest_count:
        # The update was compared before its reservation, and no other can replace it.
        return []
    # A correct reply has at most one upload for each task.
    by_task = ({item.signed.statement.task: item for item in answer} for answer in answers if answer)
    return list(dict.fromkeys(item for uploads in by_task for item in uploads.values()))


async def register_at_validators(
    ledger: LedgerClient, upload: requests.StoredUpload
) -> list[requests.StoredUpload]:
    """Register `upload` at a quorum, and return the member's uploads in other tasks, unverified.

    Two quorums share a correct validator, so of two simultaneous calls at least one gets the other's upload.
    """
    return await _retry_request(ledger, partial(_request_uploads, ledger, upload))


async def withdraw_at_validators(ledger: LedgerClient, upload: requests.StoredUpload) -> None:
    """Withdraw the registration of the refused `upload` at a quorum."""
    await _retry_request(ledger, partial(_request_uploads, ledger, upload, is_withdrawal=True))


async def _retry_request(ledger: LedgerClient, attempt: Callable[[], Awaitable[T]]) -> T:
    while True:
        with suppress(TimeoutError):
            async with asyncio.timeout(RESERVATION_ATTEMPT_SECONDS):
                return await attempt()
        # The validators may have been replaced.
        await ledger.wait_for_head(ledger.head.header.height)
