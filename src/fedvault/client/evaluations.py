"""Reporting and listing members' evaluations of global models."""

import numbers
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import replace
from typing import Any

from fedvault.client.results import MetricsReport
from fedvault.client.session import Session
from fedvault.client.submitting.signing_keys import check_member_home, load_submit_key
from fedvault.client.task_selection import check_task_named
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.evaluations import Evaluation, EvaluationEntry, EvaluationRecord
from fedvault.formats.records import Record
from fedvault.formats.requests import MAX_QUERY_ROUNDS, EvaluationsQuery
from fedvault.remote.ledger_client import Head, LedgerClient


def _convert_metric(name: object, value: Any) -> tuple[str, float]:
    if not isinstance(name, str):
        raise InvalidInputError(f"a metric's name has type {type(name).__name__}, expected str")
    # A numpy or torch scalar has no dimension.
    number = value.item() if getattr(value, "ndim", None) == 0 else value
    if isinstance(number, numbers.Real) and not isinstance(number, bool):
        with suppress(OverflowError):
            return str.__str__(name), float(number)
    raise InvalidInputError(
        f"the metric {name!r:.80} has type {type(value).__name__}, expected a finite number"
    )


def _create_report(evaluation: Evaluation, ledger_index: int) -> MetricsReport:
    return MetricsReport(
        evaluation.round_number,
        evaluation.member,
        evaluation.example_count,
        dict(evaluation.metrics),
        ledger_index,
        evaluation.task,
    )


async def add_statuses(session: Session, head: Head, reports: list[MetricsReport]) -> list[MetricsReport]:
    """Return `reports` with the status of each one's model at `head`."""
    get_status = await session.ancestries.fetch_statuses(head)
    return [replace(item, **get_status(item.round_number).get_status_fields()) for item in reports]


async def _commit_evaluation(session: Session, head: Head, evaluation: Evaluation) -> MetricsReport:
    ledger, number = session.ledger, evaluation.round_number

    def is_equivalent(_: Record, committed: Record) -> bool:
        return isinstance(committed, EvaluationRecord) and committed.evaluation == evaluation

    while True:
        key = load_submit_key(session, head)
        signature = key.sign(Tag.EVALUATION, session.genesis.consortium_id, evaluation)
        try:
            proof = await ledger.submit_record(EvaluationRecord(evaluation, signature), is_equivalent)
            return _create_report(evaluation, proof.ledger_index)
        except RefusedError:
            # The key may have been rotated or disabled since `head`, before or after the commit.
            head = await ledger.read_barrier()
            for report in await list_metrics(ledger, number, number, head):
                if report == _create_report(evaluation, report.ledger_index):
                    return report
            if load_submit_key(session, head).public_key == key.public_key:
                raise


async def report_metrics(
    session: Session, round_number: int, metrics: Mapping[str, Any], example_count: int
) -> MetricsReport:
    ledger, items = session.ledger, tuple(sorted(_convert_metric(*item) for item in metrics.items()))
    evaluation = Evaluation(ledger.get_round_id(round_number), session.home.name, example_count, items)
    evaluation.check_metrics()
    check_member_home(session)
    head = await ledger.read_barrier()
    await check_task_named(session, head)
    report = await _commit_evaluation(session, head, evaluation)
    return (await add_statuses(session, head, [report]))[0]


async def list_metrics(
    ledger: LedgerClient, first_round: int, last_round: int | None, head: Head
) -> list[MetricsReport]:
    """Return the task's reports by round and member, as of `head`, without their models' statuses."""
    end_round = head.state.get_end_round(last_round)
    reports: list[MetricsReport] = []
    while first_round < end_round:
        query = EvaluationsQuery(
            ledger.get_round_id(first_round), min(end_round - first_round, MAX_QUERY_ROUNDS)
        )
        entries, round_count = await ledger.run_query(query, tuple[list[EvaluationEntry], int], head)
        reports += (_create_report(entry.evaluation, entry.ledger_index) for entry in entries)
        first_round += round_count
    return reports


async def list_current_metrics(
    session: Session, first_round: int, last_round: int | None
) -> list[MetricsReport]:
    """Return the task's reports with their models' statuses, after a read barrier."""
    head = await session.ledger.read_barrier()
    return await add_statuses(
        session, head, await list_metrics(session.ledger, first_round, last_round, head)
    )
