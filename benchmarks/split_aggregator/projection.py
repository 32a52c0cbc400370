"""Project the seconds from the last arrival until an aggregator has read a round, as a queue at its links."""

from statistics import median

import click

from fedvault.cli.bench.runner import draw_arrivals
from fedvault.formats.blobs import BlobHeader, Code
from fedvault.formats.sizes import divide_rounding_up
from fedvault.shards.geometry import Geometry

SEED_COUNT = 200
SIZES = [(20, 60), (40, 60), (100, 60), (300, 60), (40, 200), (40, 600), (100, 600)]


def compute_delay(arrivals, read_seconds):
    end = 0.0
    for arrival in sorted(arrivals):
        end = max(end, arrival) + read_seconds
    return end - max(arrivals)


@click.command(help=__doc__)
@click.argument("spreads", nargs=-1, type=float, required=True)
@click.option("--megabytes-per-second", default=115.0, show_default=True)
def main(spreads, megabytes_per_second):
    for member_count, megabytes in SIZES:
        geometry = Geometry(BlobHeader(1, "member", megabytes * 10**6, Code(10, 4)))
        for spread in spreads:
            rounds = [draw_arrivals(member_count, spread, seed) for seed in range(SEED_COUNT)]
            delays = []
            for machine_count in (1, 2, 4, 8):
                share = divide_rounding_up(geometry.stripe_count, machine_count) / geometry.stripe_count
                read_seconds = share * megabytes / megabytes_per_second
                delays.append(median(compute_delay(arrivals, read_seconds) for arrivals in rounds))
            click.echo(
                f"{member_count} x {megabytes} MB, {spread:g} s: " + ", ".join(f"{d:.1f}" for d in delays)
            )


if __name__ == "__main__":
    main()
