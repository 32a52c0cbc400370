"""`fedvault demo`."""

from pathlib import Path
from typing import Literal

import click

from fedvault.cli.options import DIRECTORY, INPUT_FILE, format_examples, json_option, timeout_option
from fedvault.cli.output import is_json_mode, print_json


@click.command(
    epilog=format_examples("demo", "demo --members 7 --rounds 1 --directory ./cluster --keep-running")
)
@click.option("--members", type=click.IntRange(4, 1000), default=40, show_default=True)
@click.option("--rounds", type=click.IntRange(1, 10**6), default=3, show_default=True)
@click.option("--privacy", type=click.Choice(["masked", "plaintext"]), default="masked", show_default=True)
@click.option(
    "--layout", type=INPUT_FILE, help="Tensor names and shapes. Default: 60 MB of LoRA for Llama-2-7B."
)
@click.option(
    "--directory", type=DIRECTORY, help="A new or empty directory. Default: in $TMPDIR or /var/tmp."
)
@click.option("--keep-running", is_flag=True, help="Leave the cluster running, with its data.")
@timeout_option(600)
@json_option
def demo(
    members: int,
    rounds: int,
    privacy: Literal["masked", "plaintext"],
    layout: Path | None,
    directory: Path | None,
    keep_running: bool,
    timeout: float,
) -> None:
    """Run rounds on a local cluster, and show the promises at work.

    Only the training is simulated. The timeout applies to each step. Unless the demo succeeds with
    --keep-running, it removes its processes and data.
    """
    from fedvault.cli.demo.scenario import DemoOptions, run_demo

    report = run_demo(DemoOptions(members, rounds, privacy, layout, directory, keep_running, timeout))
    if is_json_mode():
        print_json(report)
