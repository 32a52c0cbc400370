"""`fedvault task`."""

from pathlib import Path

import click

from fedvault.cli.client import open_client
from fedvault.cli.model_options import load_initial_model, model_options
from fedvault.cli.options import client_options, format_examples
from fedvault.cli.output import format_records, print_result


@click.group()
def task() -> None:
    """List the training runs. `governance propose` changes them."""


@task.command("list", epilog=format_examples("task list"))
@client_options()
def list_tasks(home: Path, timeout: float) -> None:
    """Show every task, also the finished ones."""
    with open_client(home) as client:
        values = [item.to_json() for item in client.list_tasks(timeout=timeout)]
    rows = [value | {"participants": len(value["participants"])} for value in values]
    print_result(values, format_records(rows, ["name", "state", "round", "participants"]))


@task.command("upload-model", epilog=format_examples("task upload-model summaries --model ./adapter"))
@click.argument("name")
@model_options
@client_options(300)
def upload_model(name: str, model: Path | None, layout: Path | None, home: Path, timeout: float) -> None:
    """Send model 0 again, if the aggregators have lost it before the task's round 1."""
    from fedvault.governance.initial_models import upload_model_again

    spec, payload = load_initial_model(model, layout)
    with open_client(home, task=name) as client:
        aggregators = client.run(upload_model_again(client.session, spec, payload), timeout)
    print_result(
        {"aggregators": aggregators}, f"Sent model 0 to the aggregators of {', '.join(aggregators)}."
    )
