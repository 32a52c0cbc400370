"""What the current round is waiting for, and how long it still takes updates."""

import asyncio
import statistics
from collections.abc import Awaitable
from contextlib import aclosing
from typing import TypeVar

from fedvault.client.results import RoundProgress
from fedvault.errors import RefusedError
from fedvault.formats.requests import GetStatus, Status
from fedvault.formats.thresholds import compute_quorum
from fedvault.ledger.training.rounds import find_missing_members
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.runtime.tasks import set_stage, start_tasks

T = TypeVar("T")

# Every trainer waits at once, so the polls become rarer.
FIRST_POLL_SECONDS = 0.5
MAX_POLL_SECONDS = 10.0


def find_first_eligible_round(head: Head, member: str) -> int | None:
    """Return the first round, from the current one on, that expects the member's update."""
    if member not in head.config.trainers or head.state.is_finished:
        return None
    return max(head.state.round.number + (member not in head.round_config.trainers), 1)


def describe_progress(head: Head, member: str = "") -> RoundProgress:
    current, config = head.state.round, head.round_config
    senders, is_open = current.list_senders(), current.phase == "open"
    is_paused = head.config.task.state == "paused" and is_open
    return RoundProgress(
        current.number,
        "finished" if head.state.is_finished else "paused" if is_paused else current.phase,
        len(senders),
        config.rounds.min_updates,
        config.compute_weight_share(senders),
        config.rounds.min_weight_share,
        sorted(find_missing_members(current, config, head.config)) if is_open else [],
        find_first_eligible_round(head, member),
        config.awaits_keys,
    )


async def wait_with_progress(ledger: LedgerClient, subject: str, operation: Awaitable[T]) -> T:
    """Await `operation`, with a stage that names `subject` and follows the current round's progress."""

    async def follow_progress() -> None:
        delay_seconds = FIRST_POLL_SECONDS
        while True:
            await asyncio.sleep(delay_seconds)
            set_stage(f"waiting for {subject}: {describe_progress(await ledger.wait_for_head())}")
            delay_seconds = min(2 * delay_seconds, MAX_POLL_SECONDS)

    async with start_tasks(follow_progress()):
        return await operation


async def get_time_left(ledger: LedgerClient, round_number: int) -> float:
    """Return the median of a quorum's answers, which lies between those of two correct validators."""
    head = await ledger.wait_for_head()
    if head.state.is_finished or head.state.round.number > round_number:
        return 0.0
    whole_seconds, answers = head.config.rounds.deadline_seconds, list[float]()
    quorum = compute_quorum(len(head.config.validators))
    set_stage(f"waiting for a quorum of {quorum} validators to tell the time left", "no_quorum")
    try:
        request = GetStatus(task=ledger.task)
        async with aclosing(ledger.validators.ask_all(request, Status, quorum)) as statuses:
            async for status in statuses:
                seconds = status.seconds_left if status.round_number == round_number else 0.0
                answers.append(whole_seconds if status.round_number < round_number else seconds)
                if len(answers) == quorum:
                    break
    except RefusedError:
        if not (await ledger.read_barrier()).state.is_finished:
            raise
        return 0.0
    return statistics.median_low(answers)
