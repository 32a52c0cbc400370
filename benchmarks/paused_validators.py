"""The end of a round whose validators pause around its last submission, on the stock test network.

python -m benchmarks.paused_validators 0 1 6 --members 19 --rounds 6

Each argument is a number of validators, which are drawn for each round. The updates are tiny, so a time above
that of 0 is spent in timeouts. Runs with the same options draw the same validators and instants.
"""

import argparse
import random
import signal
import statistics
import tempfile
import time
from pathlib import Path

from fedvault.founding.settings import ConsortiumSettings, MemberSettings
from fedvault.local_cluster import control
from fedvault.local_cluster.bench.scenario import Conditions, run_benchmark_cluster
from fedvault.local_cluster.bench.traffic import Traffic
from fedvault.local_cluster.emulation.profile import load_profile
from tests.cluster.harness import TIMEOUT, write_small_layout

REGION_COUNT = 6
SPREAD_SECONDS, SETTLE_SECONDS = 4.0, 3.0
# The pause begins at most this long after the last submission starts.
MAX_DELAY_SECONDS = 1.0


def time_round(benchmark, paused_count, generator):
    """Return the seconds of close-to-model and of last-submit-to-model."""
    cluster, trainer_count = benchmark.cluster, len(benchmark.genesis.config.trainers)
    validators = [item.name for item in cluster.select_processes() if item.role == "validator"]
    names = generator.sample(validators, paused_count)
    schedules = benchmark.traffic.draw_schedules(trainer_count, SPREAD_SECONDS, benchmark.next_round)
    pause_seconds = max(item.submit_seconds for item in schedules) + generator.uniform(0, MAX_DELAY_SECONDS)

    def pause_validators(start):
        time.sleep(max(0, start + pause_seconds - time.time()))
        if names:
            control.signal_processes(cluster, names, signal.SIGSTOP)
        while len(benchmark.list_finished_members()) < trainer_count:
            time.sleep(0.05)
        if names:
            control.signal_processes(cluster, names, signal.SIGCONT)

    figures = benchmark.run_round(SPREAD_SECONDS, pause_validators)
    time.sleep(SETTLE_SECONDS)
    times = benchmark.member_times
    last_submit_seconds = max(item.model_at for item in times) - max(item.submitted_at for item in times)
    return figures.close_to_model_seconds, last_submit_seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paused_counts", nargs="+", type=int)
    parser.add_argument("--members", type=int, default=19)
    parser.add_argument("--rounds", type=int, default=6)
    parser.add_argument("--directory", type=Path, help="The cluster's; new or empty.")
    options = parser.parse_args()
    members = [
        MemberSettings(f"member-{index:02}", region=f"region-{index * REGION_COUNT // options.members}")
        for index in range(options.members)
    ]
    conditions = Conditions(Traffic(arrival_exponent=1.0), load_profile("stock"))
    results, generator = {count: [] for count in options.paused_counts}, random.Random(0)
    with (
        tempfile.TemporaryDirectory() as name,
        run_benchmark_cluster(
            ConsortiumSettings(members=members),
            write_small_layout(Path(name)),
            options.directory,
            options.rounds * len(results),
            TIMEOUT,
            conditions,
        ) as benchmark,
    ):
        for count in [*results] * options.rounds:
            results[count].append(seconds := time_round(benchmark, count, generator))
            print(f"{count} paused:", *(f"{item:.2f}" for item in seconds), flush=True)
    for count, rounds in results.items():
        for label, values in zip(("close", "last-submit"), zip(*rounds, strict=True), strict=True):
            print(
                f"{count} paused, {label}-to-model: {statistics.median(values):.2f}, worst {max(values):.2f}"
            )


if __name__ == "__main__":
    main()
