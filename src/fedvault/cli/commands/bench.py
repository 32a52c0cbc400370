"""`fedvault bench`."""

from pathlib import Path

import click

from fedvault.cli.options import DIRECTORY, INPUT_FILE, format_examples, json_option, timeout_option
from fedvault.cli.output import print_result


@click.command(epilog=format_examples("bench", "bench --members 7 --arrivals burst --rounds 5 --json"))
@click.option("--members", type=click.IntRange(4, 1000), default=40, show_default=True)
@click.option(
    "--rounds", type=click.IntRange(1, 10**6), default=3, show_default=True, help="For each pattern."
)
@click.option("--arrivals", type=click.Choice(["burst", "uneven", "both"]), default="both", show_default=True)
@click.option(
    "--spread-seconds",
    type=click.FloatRange(0, 500),
    default=6.0,
    show_default=True,
    help="The time over which uneven arrivals are spread.",
)
@click.option(
    "--layout", type=INPUT_FILE, help="Tensor names and shapes. Default: 60 MB of LoRA for Llama-2-7B."
)
@click.option(
    "--directory", type=DIRECTORY, help="A new or empty directory. Default: in $TMPDIR or /var/tmp."
)
@timeout_option(600)
@json_option
def bench(
    members: int,
    rounds: int,
    arrivals: str,
    spread_seconds: float,
    layout: Path | None,
    directory: Path | None,
    timeout: float,
) -> None:
    """Time rounds on a temporary local cluster, with one process for each member.

    Start-up, one warm-up round and the check of every model are not timed.
    """
    from fedvault.cli.bench.scenario import format_report, run_scenario

    patterns = {"burst": 0.0, "uneven": spread_seconds}
    spreads = {name: spread for name, spread in patterns.items() if arrivals in (name, "both")}
    report = run_scenario(members, layout, directory, spreads, rounds, timeout)
    print_result(report, format_report(report))
