"""Refuses a repeated update before it is signed, so that the member can still submit another."""

import asyncio
from itertools import compress
from typing import Any, get_args

from msgspec.structs import replace

from fedvault.client.queries.ledger_reads import get_round_state
from fedvault.client.session import Session
from fedvault.client.submitting.adapter_tags import list_ledger_keys
from fedvault.client.submitting.updates import NewUpdate, convert_fingerprints
from fedvault.client.task_selection import has_other_tasks
from fedvault.errors import RefusedError
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import FingerprintQuery, RunQuery
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.spec import Dtype
from fedvault.formats.state import FingerprintEntry
from fedvault.ledger.access.authorization import RETRAINING_ADVICE, check_replay
from fedvault.remote.ledger_client import HEDGE_SECONDS, Head, LedgerClient
from fedvault.runtime.tasks import gather_all


async def has_certificate(ledger: LedgerClient, head: Head, query: FingerprintQuery) -> bool:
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
        fingerprints = await asyncio.to_thread(convert_fingerprints, session.genesis, spec, update, dtype)
        for fingerprint in await list_ledger_keys(session, head, fingerprints):
            query = FingerprintQuery(member, fingerprint)
            if earlier := await session.ledger.run_query(query, FingerprintEntry | None, head):
                check_replay(earlier, head.state, member, fingerprint)


async def _check_replay(session: Session, head: Head, update: NewUpdate, key: bytes) -> None:
    ledger, round_id, member = session.ledger, head.state.round.round_id, session.home.name
    latest = await ledger.read_barrier()
    earlier = await ledger.run_query(FingerprintQuery(member, key), FingerprintEntry | None, latest)
    # If the round has ended meanwhile, the upload fails with the better reason.
    if not (earlier and earlier.round_id != round_id == latest.state.round.round_id):
        return
    if key in update.fingerprints[1:]:
        first_task = ledger.for_task(earlier.task)
        earlier = replace(
            earlier, is_disclosed=await _has_model(first_task, first_task.head, earlier.round_number)
        )
    is_plaintext = key in update.fingerprints
    check_replay(earlier, latest.state, member, key if is_plaintext else update.fingerprint)
    if is_plaintext and latest.state.masked_round:
        # The readers of a plaintext update could subtract it from a masked sum, and so isolate the others.
        raise RefusedError(
            f"the adapter is a replay: {member!r} submitted it in round {earlier.round_id}, where it was "
            f"not masked; {RETRAINING_ADVICE}",
            "replay",
        )


async def _check_other_keys(session: Session, head: Head, update: NewUpdate, keys: list[bytes]) -> bool:
    """The ledger connects neither a fingerprint of version 1 (journal/412) nor a tag with another key."""
    queries = (FingerprintQuery(session.home.name, key) for key in keys)
    uses = await gather_all(
        session.ledger.run_query(query, FingerprintEntry | None, head) for query in queries
    )
    for key in compress(keys, uses):
        await _check_replay(session, head, update, key)
    return any(uses)


async def check_earlier_use(session: Session, head: Head, update: NewUpdate) -> bool:
    """Return whether the member has submitted `update` before; raise RefusedError if it may not repeat it."""
    if session.ledger.task != DEFAULT_TASK or await has_other_tasks(session, head):
        await _check_other_dtypes(session, head, update)
    own_key, *other_keys = await list_ledger_keys(session, head, update.fingerprints)
    # If one validator hides a replay, the ledger still refuses it.
    own_check = has_certificate(session.ledger, head, FingerprintQuery(session.home.name, own_key))
    is_known, is_linked = await gather_all([own_check, _check_other_keys(session, head, update, other_keys)])
    if is_known:
        await _check_replay(session, head, update, own_key)
    return is_known or is_linked


async def check_unlinked_use(session: Session, head: Head, update: NewUpdate) -> None:
    """The part of `check_earlier_use` that the ledger cannot repeat."""
    await _check_other_keys(
        session, head, update, (await list_ledger_keys(session, head, update.fingerprints))[1:]
    )
