"""`fedvault metrics`."""

from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fedvault.cli.client import open_client
from fedvault.cli.options import ROUND_NUMBER, format_examples, round_options, round_range_options
from fedvault.cli.output import format_table, print_progress, print_result

if TYPE_CHECKING:
    from fedvault.client.queries.curves import CurvePoint

LIST_TIMEOUT_SECONDS = 300
BAR_WIDTH = 40

_round_option = click.option(
    "--round", "round_number", type=ROUND_NUMBER, required=True, help="The evaluated model's round."
)


@click.group()
def metrics() -> None:
    """Report and read evaluations of global models."""


def _parse_metrics(assignments: Sequence[str]) -> dict[str, float]:
    values = {}
    for assignment in assignments:
        name, _, text = assignment.partition("=")
        if name in values:
            raise click.UsageError(f"the metric {name!r} is given twice")
        try:
            values[name] = float(text)
        except ValueError:
            raise click.UsageError(f"{assignment!r} is not NAME=NUMBER, such as loss=2.31") from None
    return values


def _format_values(values: Mapping[str, float]) -> str:
    return " ".join(f"{name}={value:.6g}" for name, value in values.items())


@metrics.command("report", epilog=format_examples("metrics report loss=2.31 f1=0.8 --round 7 --examples 500"))
@click.argument("assignments", metavar="NAME=NUMBER...", nargs=-1, required=True)
@_round_option
@click.option("--examples", type=click.IntRange(1), required=True, help="The size of the evaluation set.")
@round_options()
def report_metrics(
    assignments: Sequence[str], round_number: int, examples: int, home: Path, timeout: float
) -> None:
    """Sign your one evaluation of a model. Every organization can read it, and it cannot be changed."""
    values = _parse_metrics(assignments)
    with open_client(home) as client:
        report = client.report_metrics(round_number, values, examples, timeout=timeout)
    print_result(
        report.to_json(),
        f"Reported {_format_values(values)} for model {round_number} of task {report.task} "
        f"at ledger index {report.ledger_index}",
    )


@metrics.command("withdraw", epilog=format_examples("metrics withdraw --round 7 --home ~/north"))
@_round_option
@round_options()
def withdraw_metrics(round_number: int, home: Path, timeout: float) -> None:
    """Remove your evaluation of a model from all lists and curves. It is final, and needs the admin key."""
    from fedvault.governance.evaluation_withdrawals import withdraw_evaluation

    with open_client(home) as client:
        ledger_index = client.run(withdraw_evaluation(client.session, round_number), timeout)
    print_result(
        {"task": client.task, "round": round_number, "ledger_index": ledger_index},
        f"Withdrew the metrics for model {round_number} of task {client.task} at ledger index {ledger_index}",
    )


@metrics.command("list", epilog=format_examples("metrics list --first-round 400 --home ~/north"))
@round_range_options
@round_options(LIST_TIMEOUT_SECONDS)
def list_metrics(first_round: int, last_round: int | None, home: Path, timeout: float) -> None:
    """List what each member has reported for each model."""
    with open_client(home) as client:
        reports = client.list_metrics(first_round, last_round, timeout=timeout)
    rows = (
        (
            item.round_number,
            item.member,
            item.example_count,
            _format_values(item.metrics),
            item.describe_status(),
        )
        for item in reports
    )
    text = format_table(["round", "member", "examples", "metrics", ""], rows) if reports else "No metrics"
    print_result([item.to_json() for item in reports], text)


def format_curve(points: "Sequence[CurvePoint]") -> Iterator[str]:
    """Yield a row for each point. The bars span the range of the medians."""
    # The difference of two finite values can overflow.
    low, high = (select(point.median / 2 for point in points) for select in (min, max))
    rows = (
        (
            point.round_number,
            point.member_count,
            f"{point.lower_quartile:.4g} to {point.upper_quartile:.4g}",
            f"{point.median:.6g}",
            "#" * (1 + round((point.median / 2 - low) / (high - low or 1) * (BAR_WIDTH - 1))),
            point.describe_status(),
        )
        for point in points
    )
    return format_table(["round", "members", "quartiles", "median", "", ""], rows)


@metrics.command("curves", epilog=format_examples("metrics curves --home ~/north"))
@round_range_options
@round_options(LIST_TIMEOUT_SECONDS)
def show_curves(first_round: int, last_round: int | None, home: Path, timeout: float) -> None:
    """Draw the members' median of each metric over the rounds."""
    from fedvault.client.queries.curves import compute_curves, describe_omissions

    with open_client(home) as client:
        reports = client.list_metrics(first_round, last_round, timeout=timeout)
    curves = compute_curves(reports)
    for sentence in describe_omissions(reports, curves):
        print_progress(f"{sentence}. See: metrics list")
    lines = [line for name, points in curves.items() for line in (name, *format_curve(points), "")]
    value = {name: [point.to_json() for point in points] for name, points in curves.items()}
    print_result(value, lines[:-1] or "No metrics")
