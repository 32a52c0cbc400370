"""Reporting aggregators that are down or idle, so that the validators extend their committees."""

import asyncio
import logging
from collections import deque
from collections.abc import Mapping
from contextlib import aclosing, suppress

from fedvault.coordination.probes import select_idle_aggregator, select_probed_aggregator
from fedvault.errors import FedvaultError
from fedvault.formats.encoding import Tag
from fedvault.formats.requests import AbsenceVote, ReportAbsence
from fedvault.formats.round_records import AbsenceRecord
from fedvault.formats.signatures import is_signature_valid
from fedvault.formats.statements import ValidatorSignatures
from fedvault.formats.thresholds import compute_quorum
from fedvault.remote.aggregator_probes import PROBE_TIMEOUT_SECONDS, is_aggregator_ready
from fedvault.remote.ledger_client import Head
from fedvault.runtime.tasks import open_task_group
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.round_runner import RoundRunner

CHECK_INTERVAL_SECONDS = 1.0
# A peer that is down just after this process has started is probably starting too. Other peers report it.
START_DELAY_SECONDS = 30.0
# In a healthy round, a peer's report can follow the own one by some seconds.
IDLE_CHECK_COUNT = 10
REPORT_TIMEOUT_SECONDS = 5 * PROBE_TIMEOUT_SECONDS

logger = logging.getLogger(__name__)


async def _collect_votes(context: AggregatorContext, head: Head, name: str) -> ValidatorSignatures | None:
    keys, validators, votes = head.config.validator_keys, context.ledger.validators, dict[int, bytes]()
    value, refusal_count = (head.state.epoch, head.state.round.round_id, name), 0
    async with aclosing(validators.ask_all(ReportAbsence(*value[1:]), AbsenceVote | None)) as replies:
        async for vote in replies:
            if (
                vote
                and vote.validator_index < len(keys)
                and is_signature_valid(
                    keys[vote.validator_index],
                    Tag.ABSENCE,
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


async def _report_absence(context: AggregatorContext, head: Head, name: str) -> None:
    with suppress(FedvaultError, TimeoutError):
        async with asyncio.timeout(REPORT_TIMEOUT_SECONDS):
            if votes := await _collect_votes(context, head, name):
                logger.warning("the aggregator of %s is absent in round %s", name, head.state.round.round_id)
                await context.ledger.submit_record(AbsenceRecord(head.state.round.round_id, name, votes))


async def _check_neighbors(context: AggregatorContext, head: Head) -> None:
    results: dict[str, bool] = {}
    async with open_task_group() as reports:
        while name := select_probed_aggregator(head, context.home.name, results):
            results[name] = await is_aggregator_ready(context.pool, head.config.active_aggregators[name])
            if not results[name]:
                reports.create_task(_report_absence(context, head, name))


async def report_absences(context: AggregatorContext, runners: Mapping[int, RoundRunner]) -> None:
    """Run until cancelled. Only a round that stays closed causes probes and reports."""
    await asyncio.sleep(START_DELAY_SECONDS)
    closed_round, idle_names = None, deque[str | None](maxlen=IDLE_CHECK_COUNT)
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        head, idle_name = context.ledger.head, None
        round_state = head.state.round
        if closed_round == round_state.number:
            await _check_neighbors(context, head)
            if runner := runners.get(round_state.number):
                idle_name = select_idle_aggregator(runner.coordinator.view, runner.coordinator.board)
        idle_names.append(idle_name)
        if idle_name and idle_names.count(idle_name) == IDLE_CHECK_COUNT:
            await _report_absence(context, head, idle_name)
        closed_round = round_state.number if round_state.phase == "closed" else None
