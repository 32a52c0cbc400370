"""Refuses a repeated update before it is signed, so that the member can still submit another."""

import asyncio
from typing import Any, get_args

from msgspec.structs import replace

from fedvault.client.queries.ledger_reads import get_round_state
from fedvault.client.session import Session
from fedvault.client.submitting.updates import NewUpdate, convert_fingerprints
from fedvault.client.task_selection import has_other_tasks
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import FingerprintQuery, RunQuery
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.spec import Dtype
from fedvault.formats.state import FingerprintEntry
from fedvault.ledger.access.authorization import check_replay
from fedvault.remote.ledger_client import HEDGE_SECONDS, Head, LedgerClient


async def _has_certificate(ledger: LedgerClient, head: Head, query: FingerprintQuery) -> bool:
    """Return one validator's answer."""

    async def ask_validator(endpoint: Endpoint, _: int) -> list[Any]:
        request = RunQuery(query, head.state.record_count)
        return [await ledger.validators.call(endpoint, request, FingerprintEntry | None)]

    return await ledger.validators.ask_any(ask_validator, HEDGE_SECONDS) != [None]


async def _has_model(ledger: LedgerClient, head: Head, round_number: int) -> bool:
    """Version 1 has no decisions, and discloses its inputs only by a certified model."""
    successor = (await get_round_state(ledger, head, round_number + 1)).parent
    return successor is not None and successor.round_number == round_number


async def _check_other_dtypes(session: Session, head: Head, update: NewUpdate) -> None:
    """In another dtype, the same values have another fingerprint, which the ledger cannot connect."""
    spec, member = session.definition.spec, session.home.name
    for dtype in set(get_args(Dtype)) - {spec.dtype}:
        for fingerprint in await asyncio.to_thread(
            convert_fingerprints, session.genesis, spec, update, dtype
        ):
            query = FingerprintQuery(member, fingerprint)
            if earlier := await session.ledger.run_query(query, FingerprintEntry | None, head):
                check_replay(earlier, head.state, member, fingerprint)


async def check_earlier_use(session: Session, head: Head, update: NewUpdate) -> bool:
    """Return whether the member has submitted `update` before; raise RefusedError if it may not repeat it."""
    if session.ledger.task != DEFAULT_TASK or await has_other_tasks(session, head):
        await _check_other_dtypes(session, head, update)
    return await _check_fingerprints(session, head, update, update.fingerprints)


async def check_version_1_use(session: Session, head: Head, update: NewUpdate) -> None:
    """The part of `check_earlier_use` that the ledger cannot repeat."""
    await _check_fingerprints(session, head, update, update.fingerprints[1:])


async def _check_fingerprints(
    session: Session, head: Head, update: NewUpdate, fingerprints: tuple[bytes, ...]
) -> bool:
    ledger, round_id, is_repeated = session.ledger, head.state.round.round_id, False
    for fingerprint in fingerprints:
        query = FingerprintQuery(session.home.name, fingerprint)
        if fingerprint == update.fingerprint:
            # If one validator hides a replay, the ledger still refuses it.
            is_known = await _has_certificate(ledger, head, query)
        else:
            # The ledger cannot connect a version 1 fingerprint with the update (journal/412).
            is_known = await ledger.run_query(query, FingerprintEntry | None, head) is not None
        if is_known:
            is_repeated, latest = True, await ledger.read_barrier()
            earlier = await ledger.run_query(query, FingerprintEntry | None, latest)
            # If the round has ended meanwhile, the upload fails with the better reason.
            if earlier and earlier.round_id != round_id == latest.state.round.round_id:
                if fingerprint != update.fingerprint:
                    first_task = ledger.for_task(earlier.task)
                    is_disclosed = await _has_model(first_task, first_task.head, earlier.round_number)
                    earlier = replace(earlier, is_disclosed=is_disclosed)
                check_replay(earlier, latest.state, query.member, fingerprint)
    return is_repeated
