"""`python -m tests.adversary` runs a lying member against a temporary local cluster."""

import tempfile
from pathlib import Path

import click

from tests.adversary.planted_bugs import PLANTED_BUGS
from tests.adversary.run import STRATEGIES, start_run


@click.command(help=__doc__)
@click.option("--strategy", type=click.Choice(STRATEGIES), default="random", show_default=True)
@click.option("--seed", type=click.IntRange(0), default=0, show_default=True)
@click.option("--cycles", "cycle_count", type=click.IntRange(1), default=10, show_default=True)
@click.option("--plant", "planted_bug", type=click.Choice(list(PLANTED_BUGS)), help="A fix to revert.")
@click.option("--members-aggregate", is_flag=True, help='Found the cluster with aggregators = "members".')
@click.option("--masked", "is_masked", is_flag=True, help="Mask the rounds, with three inspectors.")
def main(strategy, seed, cycle_count, planted_bug, members_aggregate, is_masked):
    with (
        tempfile.TemporaryDirectory(prefix="fedvault-adversary-") as directory,
        start_run(
            Path(directory) / "cluster",
            strategy,
            seed,
            cycle_count,
            planted_bug or "",
            members_aggregate,
            is_masked,
        ) as run,
    ):
        try:
            for index in range(cycle_count):
                run.run_cycle()
                click.echo(f"cycle {index + 1} passed in round {run.checker.view.state.round.number}")
        finally:
            click.echo(run.format_report())


if __name__ == "__main__":
    main()
