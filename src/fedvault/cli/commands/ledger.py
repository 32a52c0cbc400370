"""`fedvault round show`, `evidence list` and `ledger log`."""

import math
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fedvault.cli.client import open_client
from fedvault.cli.date_options import at_option, period_options
from fedvault.cli.options import (
    ROUND_NUMBER,
    client_options,
    format_examples,
    get_explicit_timeout,
    round_options,
    task_filter_option,
)
from fedvault.cli.output import (
    format_records,
    format_table,
    is_json_mode,
    print_record_pages,
    print_result,
)
from fedvault.runtime.dates import format_time

if TYPE_CHECKING:
    from fedvault.client.api import Client
    from fedvault.client.results import LogEntry, Round, RoundProgress

SHORT_DIGEST_LENGTH = 16
LOG_PAGE_SIZE = 20_000


def _format_round(value: "Round", progress: "RoundProgress") -> Iterator[str]:
    yield f"Round {value.round_number}: {value.state}, {len(value.updates)} certified update(s)"
    if value.round_number == progress.round_number:
        yield f"Progress: {progress}"
        if (progress.first_eligible_round or 0) > max(value.round_number, 1):
            yield f"Your first round is {progress.first_eligible_round}"
    if value.closed_at is not None:
        yield f"Closed: {format_time(value.closed_at)}"
    if value.deadline_at is not None:
        remaining = value.deadline_at - time.time()
        extension = "" if progress.has_required_updates else ", or later after idle time"
        yield (
            f"Deadline: in {remaining:.0f} s{extension}"
            if remaining > 0
            else "Deadline: passed; it starts again once the round has its required updates"
        )
    if value.model:
        inputs_text = f"{len(value.model.inputs)}{' masked' * (value.model.privacy == 'masked')} inputs"
        yield f"Model: {value.model.fingerprint} ({value.model.rule} of {inputs_text})"
    elif value.state == "ended":
        yield "Model: none"
    if value.rolled_back_index is not None:
        yield f"The model was rolled back at ledger index {value.rolled_back_index}"
    for audit in value.audits:
        detail = f": {audit.detail!r}" if audit.detail else ""
        yield f"Audit by {audit.auditor} at ledger index {audit.ledger_index}: {audit.result}{detail}"
    inputs = {item.member: item for item in value.model.inputs} if value.model else {}
    exclusions = {item.member: item.reason for item in value.excluded}
    norms = (value.model and value.model.norms) or {}
    rows = []
    for entry in value.updates:
        outcomes = []
        if item := inputs.get(entry.member):
            outcomes.append(f"input with weight {item.weight}")
            if item.clip_factor < 1:
                outcomes.append(f"clipped by {item.clip_factor:.3g}")
        if entry.member in norms:
            outcomes.append(f"norm {norms[entry.member]:.3g}")
        if entry.member in exclusions:
            outcomes.append(f"excluded: {exclusions[entry.member]}")
        if entry.revoked_index is not None:
            outcomes.append(f"revoked at index {entry.revoked_index}")
        if entry.erased_index is not None:
            outcomes.append(f"erased at index {entry.erased_index}")
        fingerprint = entry.fingerprint[:SHORT_DIGEST_LENGTH]
        rows.append((entry.member, fingerprint, entry.ledger_index, ", ".join(outcomes) or "saved"))
    if rows:
        yield ""
        yield from format_table(["member", "fingerprint", "ledger index", "outcome"], rows)


@click.group("round")
def rounds() -> None:
    """Inspect rounds."""


@rounds.command(
    "show", epilog=format_examples("round show --home ~/north", "round show 7 --home ~/north --json")
)
@click.argument("round_number", metavar="[N]", type=ROUND_NUMBER, required=False)
@at_option
@round_options()
def show_round(round_number: int | None, at: float | None, home: Path, timeout: float) -> None:
    """Show round N, by default the current one."""
    with open_client(home) as client:
        from fedvault.client.queries.progress import describe_progress

        result = client.get_round(round_number, at=at, timeout=timeout)
        progress = describe_progress(client.session.ledger.head, client.home.name)
    print_result(result.to_json(), _format_round(result, progress))


@click.group()
def evidence() -> None:
    """Inspect the evidence of misbehavior."""


@evidence.command("list", epilog=format_examples("evidence list --home ~/audit"))
@round_options()
def list_evidence(home: Path, timeout: float) -> None:
    """List the conflicting signatures that the ledger has recorded."""
    with open_client(home) as client:
        entries = [entry.to_json() for entry in client.list_evidence(timeout=timeout)]
    keys = ["kind", "member", "round", "ledger_index"]
    print_result(entries, format_records(entries, keys) if entries else "No evidence")


@click.group()
def ledger() -> None:
    """Inspect the ledger."""


def _convert_log_entry(entry: "LogEntry") -> dict[str, object]:
    columns = {} if is_json_mode() else {"task": entry.task, "details": "; ".join(entry.details)}
    return entry.to_json() | columns


def _iterate_log_pages(
    client: "Client",
    validator: str | None,
    indexes: range,
    is_selected: "Callable[[LogEntry], bool]",
    timeout: float,
) -> Iterator[list[dict[str, object]]]:
    """An explicit --timeout bounds all pages together, and the default bounds each."""
    deadline, is_empty = time.monotonic() + (get_explicit_timeout() or math.inf), True
    for index in indexes[::LOG_PAGE_SIZE]:
        remaining = round(max(min(timeout, deadline - time.monotonic()), 0.0), 3)
        limit = min(LOG_PAGE_SIZE, indexes.stop - index)
        records = client.list_records(validator, first_index=index, limit=limit, timeout=remaining)
        if page := [_convert_log_entry(record) for record in records if is_selected(record)]:
            is_empty = False
            yield page
        if len(records) < limit:
            break
    if is_empty:
        yield []


@ledger.command(
    "log",
    epilog=format_examples(
        "ledger log --from-index 5000 --home ~/audit",
        "ledger log --kind edit --kind revocation --since '3 March' --home ~/audit",
        "ledger log --validator north --json",
    ),
)
@click.option(
    "--validator",
    metavar="MEMBER",
    help="List the prefix that this member's validator has, without marking which record executed a "
    "proposal.",
)
@click.option("--from-index", type=click.IntRange(0, 2**53), default=0, help="Skip the earlier records.")
@click.option("--kind", "kinds", metavar="KIND", multiple=True, help="Only this kind, such as edit or audit.")
@task_filter_option
@period_options
@client_options(300)
def show_log(
    validator: str | None,
    from_index: int,
    kinds: tuple[str, ...],
    task: str | None,
    since: float | None,
    until: float | None,
    home: Path,
    timeout: float,
) -> None:
    """List the records of every task in commit order.

    Only a close has a time, so dates select the records between the closes that enclose them.
    """
    from fedvault.client.queries.round_times import select_records
    from fedvault.formats.records import RECORD_KINDS

    kinds = tuple(kind.lower() for kind in kinds)
    if unknown := set(kinds).difference(RECORD_KINDS):
        raise click.UsageError(f"--kind is {min(unknown)!r}, expected one of {', '.join(RECORD_KINDS)}")

    def is_selected(entry: "LogEntry") -> bool:
        return (not kinds or entry.kind in kinds) and task in (None, entry.task)

    with open_client(home, task=task) as client:
        indexes = range(2**53)
        if (since, until) != (None, None):
            indexes = client.run(select_records(client.session.ledger, since, until), timeout)
        pages = _iterate_log_pages(
            client, validator, range(max(from_index, indexes.start), indexes.stop), is_selected, timeout
        )
        print_record_pages(pages, ["index", "kind", "task", "round", "member", "digest", "details"])
