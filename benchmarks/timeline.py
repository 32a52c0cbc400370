"""Print when each step of a round happens, across all processes: first, median and last time, in ms."""

import argparse
import json
import os
import re
from collections import defaultdict
from datetime import datetime
from pathlib import Path
from statistics import median

from fedvault.local_cluster.bench.scenario import run_benchmark_cluster
from fedvault.local_cluster.creation import create_default_settings


def collect_events(benchmark, start):
    """Return the times of each kind of event since `start`, from the members and the servers' debug logs."""
    events = defaultdict(list)
    for times in benchmark.member_times:
        for time, stage in [*times.stages, (times.saved_at, "SAVED"), (times.model_at, "HOLDS THE MODEL")]:
            events["member " + re.sub(r"\d+", "N", stage)[:28]].append(time)
    for path in benchmark.cluster.directory.glob("logs/*.log"):
        for entry in (json.loads(line) for line in path.read_text().splitlines() if line.startswith("{")):
            time = datetime.fromisoformat(entry["time"]).timestamp()
            if time >= start and time <= max(times.model_at for times in benchmark.member_times):
                role = entry["process"].split("-")[2][:3]
                events[f"{role} " + re.sub(r"\d+", "N", entry["message"])[:28]].append(time)
    return events


def print_timeline(benchmark, spread_seconds, is_shown):
    figures = benchmark.run_round(spread_seconds)
    label = "uneven" if spread_seconds else "burst"
    cpu = " ".join(f"{role[:3]}={seconds:.1f}" for role, seconds in figures.cpu_seconds.items())
    print(f"{label} round={figures.round_seconds:.3f} close={figures.close_to_model_seconds:.3f} {cpu}")
    if not is_shown:
        return
    events = collect_events(benchmark, figures.started_at)
    origin = max(events["member SAVED"]) if spread_seconds else figures.started_at
    for name, times in sorted(events.items(), key=lambda item: max(item[1])):
        values = [max(times)] if min(times) < origin - 0.5 else [min(times), median(times), max(times)]
        print(f" {name} x{len(times)}:", *(round(1000 * (value - origin)) for value in values))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=40)
    parser.add_argument("--layout", type=Path)
    parser.add_argument("--rounds", type=int, default=2, help="for each pattern; the last is shown")
    parser.add_argument("--spread-seconds", type=float, nargs="+", default=[0.0, 6.0])
    arguments = parser.parse_args()
    os.environ["FEDVAULT_LOG_LEVEL"] = "debug"
    settings = create_default_settings(arguments.members)
    round_count = arguments.rounds * len(arguments.spread_seconds)
    with run_benchmark_cluster(settings, arguments.layout, None, round_count, 300) as benchmark:
        for index in range(arguments.rounds):
            for spread_seconds in arguments.spread_seconds:
                print_timeline(benchmark, spread_seconds, index == arguments.rounds - 1)


if __name__ == "__main__":
    main()
