"""Selecting rounds and records by date, without the client's clock.

Only a close has a time on the ledger, so every other record lies between two closes. The validators also
remember by when they had the end of each round.
"""

from fedvault.client import results
from fedvault.client.downloads.model_reads import fetch_confirmed_model
from fedvault.client.queries.ledger_reads import fetch_close_time, get_round, get_round_state
from fedvault.client.queries.tasks import list_task_heads
from fedvault.client.session import Session
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.requests import CloseBracket, ClosesQuery, CommitTimeQuery
from fedvault.formats.round_ids import DEFAULT_TASK, build_round_id
from fedvault.formats.state import AFTER_LAST_ROUND, RoundState
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.runtime.dates import format_time

# This interval is below the resolution of a close's time.
_EPSILON_SECONDS = 1e-4
MAX_CLOCK_SKEW_SECONDS = 2.0
# A member can have a model from one validator before f + 1 have committed its record.
MODEL_TIME_PRECISION_SECONDS = 1.0
_MODEL_SUBJECT, _ROUND_SUBJECT = "model in force", "round in progress"


def _convert_to_ms(unix_time: float) -> int:
    """Round down, but not the time of a close, which has passed through a float."""
    return max(round(unix_time * 10**6) // 1000, 0)


async def _fetch_bracket(ledger: LedgerClient, head: Head, unix_time: float) -> CloseBracket:
    current = head.state.round
    end_round = build_round_id(current.task, current.number + (current.close_index is not None))
    query = ClosesQuery(end_round, _convert_to_ms(unix_time))
    bracket: CloseBracket = await ledger.run_query(query, CloseBracket, head)
    return bracket


def _check_order(since: float | None, until: float | None) -> None:
    if since is not None and until is not None and until < since:
        raise InvalidInputError(f"until={format_time(until)} is before since={format_time(since)}")


async def _is_committed_by(
    ledger: LedgerClient, head: Head, ledger_index: int | None, bracket: CloseBracket, unix_time: float
) -> bool:
    """Return whether a correct validator had the record with `ledger_index` at `unix_time`."""
    if bracket.has_wrong_clock or ledger_index is None:
        return False
    # A commit time before the preceding close is from a wrong clock.
    closed_at = await fetch_close_time(ledger, await get_round_state(ledger, head, bracket.before or 0))
    start_ms = _convert_to_ms((closed_at or 0) - MAX_CLOCK_SKEW_SECONDS)
    query = CommitTimeQuery(ledger_index, start_ms, _convert_to_ms(unix_time))
    return bool(await ledger.run_query(query, bool, head))


def _create_unknown_error(subject: str, unix_time: float, cause: str) -> RefusedError:
    return RefusedError(
        f"the {subject} at {format_time(unix_time)} is unknown: {cause}. Select a round by its number from "
        "`fedvault model list`",
        "not_found",
    )


async def _check_ended(
    ledger: LedgerClient,
    head: Head,
    state: RoundState,
    bracket: CloseBracket,
    unix_time: float,
    subject: str,
    candidate: str,
) -> None:
    """Raise RefusedError unless the round of `state` had ended, which makes `candidate` the `subject`."""
    is_bracket_start = state.number == (bracket.before or 0)
    end_time = unix_time + MODEL_TIME_PRECISION_SECONDS * is_bracket_start
    if await _is_committed_by(ledger, head, state.end_index, bracket, end_time):
        return
    if bracket.has_wrong_clock:
        cause = "the close times around it are out of order, so a clock was wrong"
    elif state.parent is None:
        cause = "too few validators confirm that the task had its model 0"
    elif state.close_index is not None and not is_bracket_start:
        cause = "the rounds of release 0.1 have no times"
    else:
        cause = (
            f"it is {candidate} only if round {state.number}, which started from model "
            f"{state.parent.round_number}, had ended, and too few validators confirm that"
        )
    raise _create_unknown_error(subject, unix_time, cause)


async def _find_round_at(ledger: LedgerClient, head: Head, unix_time: float) -> RoundState:
    """Return the first round that had not closed at that time. Its parent was the model in force.

    Raise RefusedError unless that parent had been certified, or restored, by then.
    """
    bracket = await _fetch_bracket(ledger, head, unix_time)
    last = await get_round_state(ledger, head, bracket.after or head.state.round.number)
    for number in reversed(range(bracket.before or 0, last.number)):
        state = await get_round_state(ledger, head, number)
        if last.parent and state.parent != last.parent:
            candidate = f"model {last.parent.round_number}"
            await _check_ended(ledger, head, state, bracket, unix_time, _MODEL_SUBJECT, candidate)
            break
    return last


async def fetch_model_at(session: Session, unix_time: float) -> results.Model:
    ledger, head = session.ledger, await session.ledger.read_barrier()
    state, rollbacks = await _find_round_at(ledger, head, unix_time), head.state.rollbacks
    # A rollback of a finished task replaces the last parent, and ends no round.
    if state == head.state.round and rollbacks and (last := rollbacks[-1]).ended_round == AFTER_LAST_ROUND:
        bracket = await _fetch_bracket(ledger, head, unix_time)
        if not await _is_committed_by(ledger, head, last.ledger_index, bracket, unix_time):
            raise _create_unknown_error(
                _MODEL_SUBJECT,
                unix_time,
                f"it is model {last.restored_round} only if the rollback at ledger index {last.ledger_index} "
                "had committed, and too few validators confirm that",
            )
    return await fetch_confirmed_model(session, head, state.parent.round_number if state.parent else 0)


async def fetch_round_at(ledger: LedgerClient, unix_time: float) -> results.Round:
    """Raise RefusedError unless the round had opened by then. After a task's finish, it is the last one."""
    head = await ledger.read_barrier()
    bracket = await _fetch_bracket(ledger, head, unix_time)
    number = bracket.after or head.state.last_opened_round
    # A round opens when its predecessor ends, which a proposal can cause without a close.
    if number != bracket.before or bracket.has_wrong_clock:
        previous = await get_round_state(ledger, head, max(number - 1, 0))
        await _check_ended(ledger, head, previous, bracket, unix_time, _ROUND_SUBJECT, f"round {number}")
    return await get_round(ledger, number, head)


async def select_rounds(ledger: LedgerClient, since: float | None, until: float | None) -> range:
    """Return the ended rounds that closed in the period, and those with no reliable time that may."""
    _check_order(since, until)
    head = await ledger.read_barrier()
    first_round, end_round = 0, head.state.round.number
    if since is not None:
        first_round = ((await _fetch_bracket(ledger, head, since - _EPSILON_SECONDS)).before or 0) + 1
    if until is not None:
        end_round = (await _fetch_bracket(ledger, head, until)).after or end_round
    return range(first_round, end_round)


async def select_records(ledger: LedgerClient, since: float | None, until: float | None) -> range:
    """Return the ledger indexes between the closes, of any task, that enclose the period."""
    _check_order(since, until)
    head = await ledger.for_task(DEFAULT_TASK).read_barrier()
    starts, ends = [0], [head.state.record_count]
    for task in await list_task_heads(ledger, head):
        if since is not None and (
            number := (await _fetch_bracket(ledger, task, since - _EPSILON_SECONDS)).before
        ):
            starts.append(((await get_round_state(ledger, task, number)).close_index or 0) + 1)
        if until is not None and (number := (await _fetch_bracket(ledger, task, until)).after):
            ends.append((await get_round_state(ledger, task, number)).close_index or 0)
    # A close before the period that follows another task's close after it shows that one has a wrong time.
    return range(
        max(index for index in starts if index <= min(ends)),
        min(index for index in ends if index >= max(starts)),
    )
