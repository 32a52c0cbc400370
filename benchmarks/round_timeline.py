"""The steps between the last `saved` and the model, from debug logs and the clients' stages.

Each step has the milliseconds at which the first, the median and the last process finished it.
"""

import argparse
import json
import os
from collections import defaultdict
from datetime import datetime
from statistics import median

from fedvault.founding.settings import override_privacy
from fedvault.local_cluster.bench.scenario import Conditions, run_benchmark_cluster
from fedvault.local_cluster.bench.topology import override_aggregators
from fedvault.local_cluster.bench.traffic import Traffic
from fedvault.local_cluster.creation import create_default_settings
from fedvault.local_cluster.emulation.profile import load_profile


def read_step_times(benchmark, start):
    """Return, by step and process, the last time since `start` at which the process finished the step."""
    times = defaultdict(dict)
    for process in benchmark.cluster.select_processes():
        if process.role == "aggregator":
            for entry in map(
                json.loads, benchmark.cluster.get_log_path(process.name).read_text().splitlines()
            ):
                logged_at, words = datetime.fromisoformat(entry["time"]).timestamp(), entry["message"].split()
                if logged_at > start and (step := STEPS.get(" ".join(words[:2]))):
                    times[step][process.name] = logged_at
    for index, member in enumerate(benchmark.member_times):
        for reached_at, stage in reversed(member.stages):
            for prefix, step in STEPS.items():
                if stage.startswith(prefix):
                    times[step][index] = reached_at
        times["model"][index] = member.model_at
    return times


STEPS = {
    "finished ReadInput": "read",
    "finished ProjectInput": "projected",
    "started FetchSeeds": "complete",
    "started SubmitRecord": "signed",
    "finished FetchSeeds": "seeds",
    "finished ComputePartition": "computed",
    "finished DescribeModel": "attested",
    "waiting for the aggregators to attest": "decided",
    "reading the model": "table",
    "waiting for the ledger to certify": "received",
}


def describe_round(benchmark, figures):
    last_saved_at = max(member.saved_at for member in benchmark.member_times)
    start = min(member.submitted_at for member in benchmark.member_times)
    parts = [
        f"round {figures.round_seconds:.1f}",
        f"saved {median(figures.saved_seconds):.2f}/{max(figures.saved_seconds):.2f}",
    ]
    steps = {step: list(times.values()) for step, times in read_step_times(benchmark, start).items()}
    for step in sorted(steps, key=lambda step: median(steps[step])):
        values = (round(1000 * (select(steps[step]) - last_saved_at)) for select in (min, median, max))
        parts.append(f"{step} {'/'.join(map(str, values))}")
    parts.append(f"certified {figures.details['close_events']['last model record committed']:.2f}")
    if links := figures.details.get("links"):
        size = benchmark.genesis.update_length
        for key in ("bytes", "close_to_model_bytes"):
            for direction in ("up", "down"):
                counts = [link[key] / size for link in links if link["direction"] == direction]
                parts.append(f"{direction} {median(counts):.1f}/{max(counts):.1f}")
        parts.append(f"drops {sum(link['queue_drop_count'] for link in links)}")
        parts.append(f"late {figures.details['packets']['late_count']}")
    return " ".join(
        [*parts, "cpu", *(f"{role[:2]}{seconds:.0f}" for role, seconds in figures.cpu_seconds.items())]
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("spreads", type=float, nargs="+", help="the seconds of each round's arrivals")
    parser.add_argument("--network")
    parser.add_argument("--members", type=int, default=40)
    parser.add_argument("--privacy", choices=["masked", "plaintext"])
    parser.add_argument("--scale", type=int, help="default: 4 with --network, or else 1")
    parser.add_argument("--aggregators")
    parser.add_argument("--aggregator-machines", type=int)
    parser.add_argument("--declare-links", action="store_true")
    options = parser.parse_args()
    os.environ["FEDVAULT_LOG_LEVEL"] = "debug"
    settings = override_aggregators(
        override_privacy(create_default_settings(options.members), options.privacy),
        options.aggregators,
        options.aggregator_machines,
    )
    profile = options.network and load_profile(options.network)
    conditions = Conditions(Traffic(), profile, options.scale or (4 if profile else 1), options.declare_links)

    def print_warm_up(figures):
        print(f"warm-up {figures.round_seconds:.1f}", flush=True)

    with run_benchmark_cluster(
        settings, None, None, len(options.spreads), 120, conditions, print_warm_up
    ) as benchmark:
        for spread_seconds in options.spreads:
            print(describe_round(benchmark, benchmark.run_round(spread_seconds)), flush=True)


if __name__ == "__main__":
    main()
