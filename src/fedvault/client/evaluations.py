"""Reporting and listing members' evaluations of global models."""

import numbers
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

from fedvault.client.results import MetricsReport
from fedvault.client.session import Session
from fedvault.client.submission import check_member_home, load_submit_key
from fedvault.errors import InvalidInputError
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
            return str(name), float(number)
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
    )


async def report_metrics(
    session: Session, round_number: int, metrics: Mapping[str, Any], example_count: int
) -> MetricsReport:
    ledger, items = session.ledger, tuple(sorted(_convert_metric(*item) for item in metrics.items()))
    evaluation = Evaluation(ledger.get_round_id(round_number), session.home.name, example_count, items)
    evaluation.check_metrics()
    check_member_home(session)
    key = load_submit_key(session, await ledger.read_barrier())
    record = EvaluationRecord(evaluation, key.sign(Tag.EVALUATION, session.genesis.consortium_id, evaluation))

    def is_equivalent(_: Record, committed: Record) -> bool:
        return isinstance(committed, EvaluationRecord) and committed.evaluation == evaluation

    return _create_report(evaluation, (await ledger.submit_record(record, is_equivalent)).ledger_index)


async def list_metrics(
    ledger: LedgerClient, first_round: int = 0, last_round: int | None = None, head: Head | None = None
) -> list[MetricsReport]:
    """Return the task's reports by round and member, as of `head`, by default after a read barrier."""
    head = head or await ledger.read_barrier()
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
