"""Selecting rounds and records by date. Only a close has a time, so the rest lies between two closes."""

import math
import time
from dataclasses import dataclass

from fedvault.client import results
from fedvault.client.blob_reads import fetch_model
from fedvault.client.ledger_reads import fetch_close_time, get_round, get_round_state
from fedvault.client.session import Session
from fedvault.client.tasks import list_task_heads
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.state import RoundState
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.runtime.dates import format_time

# This interval is below the resolution of a close's time.
_EPSILON_SECONDS = 1e-4


@dataclass(frozen=True, slots=True)
class _Bracket:
    """The last round that closed up to a time, and the first after it, where such rounds exist.

    A close of version 1 has no time. If `before` is one, any of the rounds up to it may follow the time.
    """

    before: RoundState | None
    after: RoundState | None
    is_before_timed: bool

    @property
    def first_later_round(self) -> int:
        return self.before.number + 1 if self.before and self.is_before_timed else 1


async def _find_next_close(ledger: LedgerClient, head: Head, rounds: range) -> RoundState | None:
    for number in rounds:
        if (state := await get_round_state(ledger, head, number)).close_index is not None:
            return state
    return None


async def _bisect_closes(ledger: LedgerClient, head: Head, unix_time: float) -> _Bracket:
    before, after, is_before_timed, low, high = None, None, True, 1, head.state.round.number + 1
    while low < high:
        middle = (low + high) // 2
        state = await _find_next_close(ledger, head, range(middle, high))
        closed_at = await fetch_close_time(ledger, state) if state else math.inf
        if state and (closed_at is None or closed_at <= unix_time):
            before, is_before_timed, low = state, closed_at is not None, state.number + 1
        else:
            after, high = state or after, middle
    return _Bracket(before, after, is_before_timed)


def _check_order(since: float | None, until: float | None) -> None:
    if since is not None and until is not None and until < since:
        raise InvalidInputError(f"until={format_time(until)} is before since={format_time(since)}")


async def _find_round_at(ledger: LedgerClient, unix_time: float) -> RoundState:
    """Return the round that was in progress; its parent was the model in force.

    Raise RefusedError if a rollback, or a round of version 1, leaves several models possible.
    """
    head = await ledger.read_barrier()
    if unix_time >= time.time():
        return head.state.round
    bracket = await _bisect_closes(ledger, head, unix_time)
    last, subject = bracket.after or head.state.round, f"the model in force at {format_time(unix_time)}"
    if not bracket.is_before_timed:
        raise RefusedError(f"{subject} is unknown: the rounds of release 0.1 have no times", "not_found")
    earlier = [await get_round_state(ledger, head, n) for n in range(bracket.first_later_round, last.number)]
    models = dict.fromkeys(state.parent.round_number for state in (*earlier, last) if state.parent)
    if len(models) > 1:
        raise RefusedError(
            f"{subject} is {' or '.join(map(str, models))}: a rollback between two closes has no time",
            "not_found",
        )
    return last


async def fetch_model_at(session: Session, unix_time: float) -> results.Model:
    parent = (await _find_round_at(session.ledger, unix_time)).parent
    return await fetch_model(session, parent.round_number if parent else 0)


async def fetch_round_at(ledger: LedgerClient, unix_time: float) -> results.Round:
    """After a task has finished, return its last round."""
    state = await _find_round_at(ledger, unix_time)
    is_after_last = state.phase == "ended" and state.end_index is None
    return await get_round(ledger, None if is_after_last else state.number)


async def select_rounds(ledger: LedgerClient, since: float | None, until: float | None) -> range:
    """Return the ended rounds that closed in the period, with those that have no time and may lie in it."""
    _check_order(since, until)
    head = await ledger.read_barrier()
    first = (
        0
        if since is None
        else (await _bisect_closes(ledger, head, since - _EPSILON_SECONDS)).first_later_round
    )
    after = None if until is None else (await _bisect_closes(ledger, head, until)).after
    return range(first, (after or head.state.round).number)


async def select_records(ledger: LedgerClient, since: float | None, until: float | None) -> range:
    """Return the ledger indexes between the closes, of any task, that enclose the period."""
    _check_order(since, until)
    head = await ledger.for_task(DEFAULT_TASK).read_barrier()
    first_index, end_index = 0, head.state.record_count
    for task_head in await list_task_heads(ledger, head):
        if since is not None:
            bracket = await _bisect_closes(ledger, task_head, since - _EPSILON_SECONDS)
            if bracket.before and bracket.is_before_timed:
                first_index = max(first_index, (bracket.before.close_index or 0) + 1)
        if until is not None and (after := (await _bisect_closes(ledger, task_head, until)).after):
            end_index = min(end_index, after.close_index or 0)
    return range(first_index, end_index)
