"""The reservation of a round for one update at a quorum of validators."""

import asyncio
from collections import Counter
from contextlib import aclosing, suppress

from fedvault.formats import requests
from fedvault.formats.statements import SignedStatement
from fedvault.formats.thresholds import compute_quorum
from fedvault.remote.ledger_client import LedgerClient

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
    while True:
        with suppress(TimeoutError):
            async with asyncio.timeout(RESERVATION_ATTEMPT_SECONDS):
                return await _request_reservations(ledger, signed, is_dry_run)
        # The validators may have been replaced.
        await ledger.wait_for_head(ledger.head.header.height)
