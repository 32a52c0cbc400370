"""`fedvault model`."""

from collections.abc import Iterable, Iterator
from importlib import import_module
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fedvault.cli.client import open_client
from fedvault.cli.commands.governance import print_status, run_operation
from fedvault.cli.commands.ledger import SHORT_DIGEST_LENGTH
from fedvault.cli.commands.updates import TRANSFER_TIMEOUT_SECONDS
from fedvault.cli.date_options import at_option, period_options
from fedvault.cli.options import (
    PATH,
    ROUND_NUMBER,
    format_examples,
    get_explicit_timeout,
    round_options,
    round_range_options,
)
from fedvault.cli.output import format_table, print_result
from fedvault.runtime.dates import format_time

if TYPE_CHECKING:
    from fedvault.client.results import Model, ModelSummary, RoundProgress
    from fedvault.client.session import Session
    from fedvault.governance.proposals import ProposalStatus

WAIT_TIMEOUT_SECONDS = 3600


@click.group()
def model() -> None:
    """Read, list, tag and verify global models."""


def _format_warnings(warnings: Iterable[object]) -> Iterator[str]:
    return (f"Warning: {warning}" for warning in warnings)


def _format_advice(result: "Model", progress: "RoundProgress") -> Iterator[str]:
    from fedvault.formats.plans import format_plan

    first_round, next_round = progress.first_eligible_round, result.next_round
    yield from _format_warnings(result.warnings)
    yield from _format_warnings(outcome for outcome in result.outcomes if outcome.state != "included")
    if result.ancestry.rolled_back_index is not None:
        yield "Do not train from it"
    elif result.is_final:
        yield "It is the last model: the task has finished"
    elif next_round < progress.round_number or progress.state == "closed":
        yield f"Round {next_round}, which started from it, has closed. To train, use: model get --next"
    elif first_round is not None and first_round > next_round:
        yield f"Your first round is {first_round}, which starts from a later model. Use: model get --next"
    else:
        if entries := result.plan.list_entries():
            yield f"Plan: {format_plan(entries)}"
        if first_round is not None:
            yield f"Submit what you train from it to round {next_round}"


@model.command(
    "get",
    epilog=format_examples(
        "model get --output ./global --home ~/north",
        "model get --round 7 --wait --output ./global --home ~/north",
        "model get --tag v1.0 --output ./release --home ~/north",
    ),
)
@click.option("--round", "round_number", type=ROUND_NUMBER, help="Default: the latest model.")
@click.option("--wait", is_flag=True, help="Wait until --round has ended. Without --round, it has no effect.")
@click.option("--tag", metavar="NAME", help="The model with this tag.")
@at_option
@click.option(
    "--next", "is_next", is_flag=True, help="Wait for a round that expects your update, and get its parent."
)
@click.option(
    "--output", type=PATH, required=True, help="The directory to write, or a state dict's safetensors file."
)
@round_options(WAIT_TIMEOUT_SECONDS)
def get_model(
    round_number: int | None,
    wait: bool,
    tag: str | None,
    at: float | None,
    is_next: bool,
    output: Path,
    home: Path,
    timeout: float,
) -> None:
    """Write a verified global model like model 0, with a model card.

    Without --wait or --next, the default timeout is 300 seconds.
    """
    if (round_number is not None) + (tag is not None) + (at is not None) + is_next > 1:
        raise click.UsageError("expected at most one of --round, --tag, --at and --next")
    if not (wait or is_next) and get_explicit_timeout() is None:
        timeout = TRANSFER_TIMEOUT_SECONDS
    with open_client(home) as client:
        from fedvault.client.queries.progress import describe_progress

        if wait or is_next:
            # `save` would import these after the round's end, which takes 0.06 s.
            import_module("fedvault.adapters.writer")
            import_module("fedvault.client.model_card")
        if is_next:
            result = client.wait_for_parent(timeout=timeout)
        elif wait and round_number is not None:
            result = client.wait_for_model(round_number, timeout)
        else:
            result = client.get_model(round_number, tag=tag, at=at, timeout=timeout)
        result.save(output)
        progress = describe_progress(client.session.ledger.head, client.home.name)
    summary = (
        f"Wrote model {result.fingerprint} of round {result.round_number} of task {result.task} to {output}"
    )
    print_result(result.to_json(), [summary, *_format_advice(result, progress)])


def _format_models(models: "list[ModelSummary]") -> Iterator[str]:
    rows = (
        (
            item.round_number,
            item.fingerprint[:SHORT_DIGEST_LENGTH],
            None if item.closed_at is None else format_time(item.closed_at),
            ",".join(item.tags) or None,
            item.describe_status(),
        )
        for item in models
    )
    return format_table(["round", "fingerprint", "closed at", "tags", ""], rows)


@model.command("list", epilog=format_examples("model list --home ~/north", "model list --tagged --json"))
@round_range_options
@period_options
@click.option("--tagged", is_flag=True, help="Only the models with a tag.")
@round_options(TRANSFER_TIMEOUT_SECONDS)
def list_models(
    first_round: int,
    last_round: int | None,
    since: float | None,
    until: float | None,
    tagged: bool,
    home: Path,
    timeout: float,
) -> None:
    """List the certified models with their times and tags."""
    with open_client(home) as client:
        if (since, until) != (None, None):
            rounds = client.select_rounds(since, until, timeout=timeout)
            first_round, last_closed = max(first_round, rounds.start), max(rounds.stop - 1, 0)
            last_round = last_closed if last_round is None else min(last_round, last_closed)
        models = client.list_models(first_round, last_round, timeout=timeout)
    models = [item for item in models if item.tags or not tagged]
    print_result([item.to_json() for item in models], _format_models(models) if models else "No model")


@model.command("tag", epilog=format_examples("model tag v1.0 --round 412 --reason 'Passed the review'"))
@click.argument("name")
@click.option("--round", "round_number", type=ROUND_NUMBER, required=True, help="The round of the model.")
@click.option("--reason", default="Release", help="Shown to the approvers, and kept on the ledger.")
@click.option("--require-audit", is_flag=True, help="Only if an auditor confirms it, and none disputes it.")
@round_options()
def tag_model(
    name: str, round_number: int, reason: str, require_audit: bool, home: Path, timeout: float
) -> None:
    """Propose a permanent name for a model. Other members confirm it with `governance approve`."""
    from fedvault.client.task_selection import check_task_named
    from fedvault.formats.blobs import MODEL_MEMBER
    from fedvault.formats.governance import TagModel
    from fedvault.governance.proposals import submit_proposal
    from fedvault.ledger.config_rules import check_name
    from fedvault.remote.blob_lookup import locate_blob

    async def submit(session: "Session") -> "ProposalStatus":
        await check_task_named(session)
        _, entry = await locate_blob(session.ledger, round_number, MODEL_MEMBER)
        change = TagModel(session.ledger.task, name, round_number, entry.fingerprint, require_audit)
        return await submit_proposal(session, [change], reason)

    check_name(name, "the tag")
    print_status(run_operation(home, timeout, submit))


@model.command("verify", epilog=format_examples("model verify ./global --round 7 --home ~/north"))
@click.argument("directory", type=PATH)
@click.option("--round", "round_number", type=ROUND_NUMBER, required=True, help="As its model card says.")
@round_options()
def verify_model(directory: Path, round_number: int, home: Path, timeout: float) -> None:
    """Check that a saved model's weights and config are those that the ledger certified."""
    from fedvault.client.queries.releases import verify_saved_model

    summary, ancestry = run_operation(
        home, timeout, lambda session: verify_saved_model(session, directory, round_number)
    )
    warnings = ancestry.list_warnings()
    print_result(
        {**summary.to_json(), "warnings": warnings},
        [
            f"{directory} has model {summary.fingerprint}",
            *_format_models([summary]),
            *_format_warnings(warnings),
        ],
    )
