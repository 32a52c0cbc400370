"""Reporting aggregators that are down and rounds that are overdue, so that the committees grow."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import aclosing, suppress
from typing import TypeAlias

from msgspec.structs import astuple

from fedvault.coordination.overdue import OverdueTimer
from fedvault.coordination.probes import compute_probe_delay, select_probed_aggregator
from fedvault.errors import FedvaultError
from fedvault.formats.encoding import Tag
from fedvault.formats.records import Record
from fedvault.formats.requests import AbsenceVote, ReportAbsence, ReportOverdue
from fedvault.formats.round_ids import RoundId
from fedvault.formats.round_records import AbsenceRecord, OverdueRecord
from fedvault.formats.signatures import is_signature_valid
from fedvault.formats.statements import ValidatorSignatures
from fedvault.formats.thresholds import compute_quorum
from fedvault.remote.aggregator_probes import PROBE_TIMEOUT_SECONDS, is_aggregator_ready
from fedvault.remote.ledger_client import Head
from fedvault.runtime.tasks import open_task_group
from fedvault.services.aggregator.context import AggregatorContext

CHECK_INTERVAL_SECONDS = 1.0
# A peer that is down just after this process has started is probably starting too. Other peers report it.
START_DELAY_SECONDS = 30.0
REPORT_TIMEOUT_SECONDS = 5 * PROBE_TIMEOUT_SECONDS

# A function that returns once the task has a newer head.
WaitForChange: TypeAlias = Callable[[], Awaitable[None]]

logger = logging.getLogger(__name__)


async def _collect_votes(
    context: AggregatorContext, head: Head, report: ReportAbsence | ReportOverdue
) -> ValidatorSignatures | None:
    keys, validators, votes = head.config.validator_keys, context.ledger.validators, dict[int, bytes]()
    tag = Tag.ABSENCE if isinstance(report, ReportAbsence) else Tag.OVERDUE
    value, refusal_count = (head.state.epoch, *astuple(report)), 0
    async with aclosing(validators.ask_all(report, AbsenceVote | None)) as replies:
        async for vote in replies:
            if (
                vote
                and vote.validator_index < len(keys)
                and is_signature_valid(
                    keys[vote.validator_index],
                    tag,
                    context.home.genesis.consortium_id,
                    value,
                    vote.signature,
                )
            ):
                votes[vote.validator_index] = vote.signature
            elif (refusal_count := refusal_count + 1) == validators.honest_count:
                break
            if len(votes) == compute_quorum(len(keys)):
                return ValidatorSignatures.from_mapping(votes)
    return None


async def _submit_report(
    context: AggregatorContext, head: Head, report: ReportAbsence | ReportOverdue
) -> None:
    """Commit the record of `report` if a quorum of validators confirms it."""
    record: Record
    with suppress(FedvaultError, TimeoutError):
        async with asyncio.timeout(REPORT_TIMEOUT_SECONDS):
            if (votes := await _collect_votes(context, head, report)) is None:
                return
            if isinstance(report, ReportAbsence):
                logger.warning("the aggregator of %s is absent in round %s", report.member, report.round_id)
                record = AbsenceRecord(report.round_id, report.member, votes)
            else:
                logger.warning("round %s is overdue, and its committees gain standbys", report.round_id)
                record = OverdueRecord(report.round_id, report.count, votes)
            await context.ledger.submit_record(record)


async def _check_neighbors(context: AggregatorContext, head: Head) -> None:
    results: dict[str, bool] = {}
    async with open_task_group() as reports:
        while name := select_probed_aggregator(head, context.home.name, results):
            results[name] = await is_aggregator_ready(context.pool, head.config.active_aggregators[name])
            if not results[name]:
                reports.create_task(
                    _submit_report(context, head, ReportAbsence(head.state.round.round_id, name))
                )


async def _wait_for_closed_round(context: AggregatorContext, wait_for_change: WaitForChange) -> RoundId:
    while (round_state := context.ledger.head.state.round).phase != "closed":
        await wait_for_change()
    return round_state.round_id


async def report_absences(context: AggregatorContext, wait_for_change: WaitForChange) -> None:
    """Run until cancelled. Only a round that stays closed causes probes and reports."""
    await asyncio.sleep(START_DELAY_SECONDS)
    while True:
        round_id = await _wait_for_closed_round(context, wait_for_change)
        close_time = context.read_round_clock()
        while True:
            delay = compute_probe_delay(context.read_round_clock() - close_time)
            await asyncio.sleep(delay * context.timeout_factor)
            if (head := context.ledger.head).state.round.round_id != round_id or head.state.is_finished:
                break
            await _check_neighbors(context, head)


async def report_overdue_rounds(context: AggregatorContext, wait_for_change: WaitForChange) -> None:
    """Run until cancelled."""
    timer = OverdueTimer(context.home.genesis)
    while True:
        await _wait_for_closed_round(context, wait_for_change)
        head, now = context.ledger.head, context.read_round_clock()
        timer.observe_state(head.state, now)
        if report := timer.find_due_report(head.state, head.config, now):
            await _submit_report(context, head, report)
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
