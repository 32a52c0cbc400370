"""Cached reads of the ledger's past. Callers bound them with `fetch_optional`."""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Awaitable
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple, TypeVar

from fedvault.client import results
from fedvault.client.evaluations import list_metrics
from fedvault.client.queries import ledger_reads
from fedvault.client.queries.audit_results import list_audits
from fedvault.client.queries.releases import fetch_tags
from fedvault.client.queries.tasks import list_task_heads
from fedvault.errors import FedvaultError
from fedvault.formats.audits import MAX_QUERIED_ROUNDS
from fedvault.formats.governance import ApprovalRecord, ProposalRecord
from fedvault.formats.notable_changes import NotableChange, NotableChangesQuery
from fedvault.formats.round_ids import RoundId
from fedvault.formats.round_records import RevocationRecord
from fedvault.monitor.observation import RoundSummary
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.remote.task_history import find_first_masked_round
from fedvault.runtime.tasks import gather_all, run_with_timeout

T = TypeVar("T")

MAX_CACHED_ROUNDS = 256
MAX_CACHED_REASONS = 4096
CURVE_ROUND_COUNT = 100
SAMPLE_RANGE_LENGTH = 10
REPORTS_PER_SECOND = 100


class _CachedReports(NamedTuple):
    key: tuple[str, int]
    record_count: int
    time: float
    reports: list[results.MetricsReport]


async def fetch_optional(operation: Awaitable[T], timeout: float) -> T | None:
    with suppress(FedvaultError):
        return await run_with_timeout(operation, timeout)
    return None


def _get_revision(head: Head) -> object:
    """Return what differs after each record that can change an ended round."""
    return head.state.last_revocation, head.state.rollbacks


def _map_ineligible_trainers(head: Head) -> dict[str, str]:
    """Return the task's suspended participants, and the trainers of its current round that have left it."""
    config = head.config
    suspended = [
        member.name
        for member in config.members
        if member.state == "suspended" and member.name in config.weights and "trainer" in member.roles
    ]
    removed = head.round_config.trainers.keys() - config.trainers.keys()
    return dict.fromkeys(sorted(removed), "removed") | dict.fromkeys(suspended, "suspended")


def select_curve_rounds(last_number: int) -> list[range]:
    """Return the last CURVE_ROUND_COUNT rounds, and as many earlier ones in evenly spaced ranges from 0.

    A range has consecutive rounds, so it has a report also if members evaluate only every tenth model.
    """
    recent = range(last_number + 1)[-CURVE_ROUND_COUNT:]
    if recent.start <= CURVE_ROUND_COUNT:
        return [range(recent.stop)]
    range_count = CURVE_ROUND_COUNT // SAMPLE_RANGE_LENGTH
    starts = (index * recent.start // range_count for index in range(range_count))
    return [*(range(start, start + SAMPLE_RANGE_LENGTH) for start in starts), recent]


class History:
    def __init__(self, ledger: LedgerClient) -> None:
        self._ledger = ledger
        self._rounds: OrderedDict[RoundId, tuple[object, RoundSummary]] = OrderedDict()
        self._tasks: list[Head] = []
        self._tasks_record_count = -1
        self._notable_changes: tuple[int, list[NotableChange]] = -1, []
        self._tags: dict[str, tuple[int, dict[str, int]]] = {}
        self._first_masked_rounds: dict[str, int] = {}
        self._recent_audits: dict[str, tuple[int, list[results.Audit]]] = {}
        self._reports: _CachedReports | None = None
        self._reasons: dict[int, str] = {}
        self._evidence: list[results.Evidence] = []
        self._evidence_record_count = 0
        self._evidence_lock = asyncio.Lock()

    async def get_round(self, head: Head, number: int) -> RoundSummary:
        """Return that round of the task that `head` selects; raise RefusedError if it has not opened."""
        ledger, current = self._ledger.for_task(head.state.task), head.state.round
        round_id = ledger.get_round_id(number)
        if number == current.number:
            closed_at = results.convert_time(head.state.last_close_ms) if current.close_index else None
            value = replace(results.Round.from_state(current, None, None), closed_at=closed_at)
            return RoundSummary(value, head.round_config, _map_ineligible_trainers(head))
        revision, summary = self._rounds.get(round_id, (None, None))
        if summary is None or revision != _get_revision(head):
            value = await ledger_reads.get_round(ledger, number, head)
            if summary:
                summary = replace(summary, round=value)
            else:
                state = await ledger_reads.get_round_state(ledger, head, number)
                config = (await ledger.get_config(state.config_digest)).for_task(ledger.task)
                index = None if value.model else state.end_index
                record = None if index is None else (await ledger.get_record(index)).record
                summary = RoundSummary(value, config, end_index=index, end_record=record)
        self._rounds[round_id] = _get_revision(head), summary
        self._rounds.move_to_end(round_id)
        if len(self._rounds) > MAX_CACHED_ROUNDS:
            self._rounds.popitem(last=False)
        return summary

    async def list_rounds(self, head: Head, last_number: int, count: int) -> list[RoundSummary]:
        """Return up to `count` rounds from `last_number` down."""
        numbers = range(last_number, max(last_number - count, -1), -1)
        return await gather_all(self.get_round(head, number) for number in numbers)

    async def list_tasks(self, head: Head) -> list[Head]:
        """Return `head` with each task selected, also each finished one."""
        # A task that starts and finishes between two calls may leave no trace in the config.
        if self._tasks_record_count != head.state.record_count:
            self._tasks = await list_task_heads(self._ledger, head)
            self._tasks_record_count = head.state.record_count
        # The head may have a later header than the listed ones.
        return [head.find_task(item.state.task) or item for item in self._tasks]

    async def list_notable_changes(self, head: Head) -> list[NotableChange]:
        record_count, changes = self._notable_changes
        if head.config.version > 2 and record_count != head.state.record_count:
            changes = await self._ledger.run_query(NotableChangesQuery(), list[NotableChange], head)
            self._notable_changes = head.state.record_count, changes
        return changes

    async def list_audits(self, head: Head, number: int) -> list[results.Audit]:
        """The head has no trace of some results, so those of a cached round may be outdated."""
        return await list_audits(self._ledger, head, head.state.task, range(number, number + 1))

    async def list_recent_audits(self, head: Head) -> list[results.Audit]:
        """Return the results of the task's last MAX_QUERIED_ROUNDS ended rounds, once it has a final one."""
        task, end_round = head.state.task, head.state.round.number
        record_count, audits = self._recent_audits.get(task, (None, []))
        if head.state.audited_round is not None and record_count != head.state.record_count:
            audits = await list_audits(self._ledger, head, task, range(end_round)[-MAX_QUERIED_ROUNDS:])
            self._recent_audits[task] = head.state.record_count, audits
        return audits

    async def find_first_masked_round(self, head: Head) -> int | None:
        """Return None while the task is plaintext."""
        if not head.round_config.is_masked:
            return None
        if (task := head.state.task) not in self._first_masked_rounds:
            self._first_masked_rounds[task] = await find_first_masked_round(self._ledger, head, 1)
        return self._first_masked_rounds[task]

    async def get_tags(self, head: Head) -> dict[str, int]:
        """Return the round of each of the task's tags."""
        task = head.state.task
        record_count, tags = self._tags.get(task, (None, {}))
        if record_count != head.state.record_count:
            tags = await fetch_tags(self._ledger.for_task(task), head)
            self._tags[task] = head.state.record_count, tags
        return tags

    async def list_reports(self, head: Head, last_number: int) -> list[results.MetricsReport]:
        """Return the evaluations of `select_curve_rounds`. A long list is refetched less often."""
        key, cached = (head.state.task, last_number), self._reports
        is_fresh = cached and (
            cached.record_count == head.state.record_count
            or time.monotonic() - cached.time < len(cached.reports) / REPORTS_PER_SECOND
        )
        if cached and is_fresh and cached.key == key:
            return cached.reports
        ledger = self._ledger.for_task(key[0])
        parts = await gather_all(
            list_metrics(ledger, numbers[0], numbers[-1], head)
            for numbers in select_curve_rounds(last_number)
        )
        reports = [report for part in parts for report in part]
        self._reports = _CachedReports(key, head.state.record_count, time.monotonic(), reports)
        return reports

    async def get_reason(self, ledger_index: int) -> str:
        """Return the reason that the revocation or the proposal at `ledger_index` gives."""
        if (reason := self._reasons.get(ledger_index)) is None:
            match (await self._ledger.get_record(ledger_index)).record:
                case RevocationRecord(revocation=revocation):
                    reason = revocation.reason
                case ProposalRecord(proposal=proposal) | ApprovalRecord(proposal=proposal):
                    reason = f"{proposal.reason} (proposed by {proposal.proposer})"
                case _:
                    reason = ""
            if len(self._reasons) >= MAX_CACHED_REASONS:
                self._reasons.clear()
            self._reasons[ledger_index] = reason
        return reason

    async def list_evidence(self, head: Head) -> list[results.Evidence]:
        async with self._evidence_lock:
            if head.state.record_count > self._evidence_record_count:
                entries = await ledger_reads.list_evidence(self._ledger, self._evidence_record_count, head)
                self._evidence = [*self._evidence, *entries]
                self._evidence_record_count = head.state.record_count
        return self._evidence
