"""Refuses a repeated update before it is signed, so that the member can still submit another.

Two models with some inputs in common reveal the others by their difference.
"""

import math
from collections.abc import AsyncIterator
from typing import TYPE_CHECKING, Any

from fedvault.client.blob_reads import fetch_update, read_model
from fedvault.client.ledger_reads import get_round_state, iterate_child_rounds
from fedvault.client.session import Session
from fedvault.client.updates import NewUpdate
from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import FingerprintQuery, ModelRoundsQuery, RunQuery
from fedvault.formats.round_ids import RoundId, split_round_id
from fedvault.formats.state import FingerprintEntry
from fedvault.ledger.authorization import RETRAINING_ADVICE, check_replay
from fedvault.remote.ledger_client import HEDGE_SECONDS, Head, LedgerClient

if TYPE_CHECKING:
    from fedvault.aggregation.kernels import Elements

# The radius of a near copy, as a fraction of an earlier update's distance from its parent. The same training
# on other hardware stays far below it.
NEAR_COPY_FRACTION = 0.1


async def _has_certificate(ledger: LedgerClient, head: Head, query: FingerprintQuery) -> bool:
    """Return one validator's answer."""

    async def ask_validator(endpoint: Endpoint, _: int) -> list[Any]:
        request = RunQuery(query, head.state.record_count)
        return [await ledger.validators.call(endpoint, request, FingerprintEntry | None)]

    return await ledger.validators.ask_any(ask_validator, HEDGE_SECONDS) != [None]


async def check_earlier_use(session: Session, head: Head, update: NewUpdate) -> None:
    """Raise RefusedError if the member has submitted `update` before, and may not repeat it at `head`."""
    ledger, round_id = session.ledger, head.state.round.round_id
    for fingerprint in update.fingerprints:
        query = FingerprintQuery(session.home.name, fingerprint)
        if fingerprint == update.fingerprint:
            # If one validator hides a replay, the ledger still refuses it.
            is_known = await _has_certificate(ledger, head, query)
        else:
            # The ledger cannot connect a version 1 fingerprint with the update (journal/412).
            is_known = await ledger.run_query(query, FingerprintEntry | None, head) is not None
        if is_known:
            latest = await ledger.read_barrier()
            earlier = await ledger.run_query(query, FingerprintEntry | None, latest)
            # If the round has ended meanwhile, the upload fails with the better reason.
            if earlier and earlier.round_id != round_id == latest.state.round.round_id:
                check_replay(earlier, latest.state, query.member, fingerprint)


def _compute_distance(first: "Elements", second: "Elements") -> float:
    from fedvault.aggregation.kernels import measure_update, merge_measurements

    norm, exclusion_reason = merge_measurements([measure_update(first, second)])
    return math.inf if exclusion_reason else norm


def _get_update_elements(session: Session, payload: memoryview) -> "Elements":
    from fedvault.adapters.payload import PayloadLayout

    return PayloadLayout(session.definition.spec).get_elements(payload)


async def _iterate_disclosed_rounds(session: Session, head: Head, parent_round: int) -> AsyncIterator[int]:
    """Yield the ended rounds in which an update of the member from that parent reached a model."""
    ledger = session.ledger
    async for state in iterate_child_rounds(ledger, head, parent_round):
        if state.end_index is not None and (entry := state.find_update(session.home.name)):
            query = FingerprintQuery(entry.member, entry.fingerprint)
            use: FingerprintEntry = await ledger.run_query(query, FingerprintEntry, head)
            # Version 1 has no decisions, and discloses only a certified model.
            successor = (await get_round_state(ledger, head, state.number + 1)).parent
            if use.is_disclosed or (successor and successor.round_number == state.number):
                yield state.number


async def _check_distances(session: Session, head: Head, parent_round: int, elements: "Elements") -> None:
    """Compare `elements` with the member's disclosed updates from that model of the session's task."""
    async for number in _iterate_disclosed_rounds(session, head, parent_round):
        try:
            update = await fetch_update(session, number, session.home.name, retries=False)
            parent = await read_model(session, parent_round)
        except FedvaultError:
            # The update may be erased or malformed, or its loss may have been the reason for the rollback.
            continue
        earlier = _get_update_elements(session, update.payload)
        step_length = _compute_distance(session.model_layout.get_elements(parent.payload), earlier)
        if _compute_distance(earlier, elements) <= NEAR_COPY_FRACTION * step_length < math.inf:
            raise RefusedError(
                f"the update nearly equals that of round {session.ledger.get_round_id(number)}, which became "
                f"an input of a model; {RETRAINING_ADVICE}",
                "replay",
            )


async def check_near_copies(session: Session, head: Head, payload: memoryview) -> None:
    """Raise RefusedError if the update nearly equals an input of an abandoned model with the same parent.

    The ledger refuses only an equal fingerprint, and repeated training can differ in its last bits. The model
    can be of another task, because a finished task continues in a new one after a rollback.
    """
    ledger, parent = session.ledger, head.state.round.parent
    assert parent is not None
    restored = {(item.task, item.restored_round) for item in head.state.all_rollbacks}
    round_ids = [ledger.get_round_id(parent.round_number)]
    if restored and parent.round_number == 0:
        round_ids = await ledger.run_query(ModelRoundsQuery(parent.fingerprint), list[RoundId], head)
    for task, number in sorted(restored.intersection(map(split_round_id, round_ids))):
        elements = _get_update_elements(session, payload)
        if task == ledger.task:
            await _check_distances(session, head, number, elements)
            continue
        other = Session(session.home, task)
        try:
            await _check_distances(other, await other.ledger.read_barrier(), number, elements)
        finally:
            await other.close()
