"""`python -m benchmarks.distributed.activity ROUNDS_JSONL` prints each round's phases and hosts' activity.

Each host samples its counters. An interval counts as the first state of STATES whose threshold it reaches,
and otherwise as waiting, under the stage of the host's first trainer.
"""

import json
import math
import re
import sys
import time
from collections import Counter
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path
from statistics import mean

from benchmarks.distributed.report import JOB_EVENTS, describe_case
from fedvault.local_cluster.bench import usage
from fedvault.local_cluster.bench.observers import poll_in_background

# A tenth of 1 Gbit/s in either direction, half of a core, and a disk that is busy half of the time.
STATES = {"transferring": ("link_mbit", 100), "computing": ("cores", 0.5), "on disk": ("disk_use", 0.5)}
LAST_HOST_COUNT = 4


def read_counters(pids):
    """Return the time, the CPU seconds of `pids`, the bytes by interface, and the busy ms by disk."""
    interfaces = [
        line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    ]
    disks = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    return (
        time.time(),
        sum(map(usage.read_cpu_seconds, pids)),
        {(row[0], column): int(row[column]) for row in interfaces if row[0] != "lo" for column in (1, 9)},
        {row[2]: int(row[12]) for row in disks},
    )


def compute_interval(before, after):
    """Return the use of the busiest interface and disk, since stacked devices count the same work."""
    seconds = after[0] - before[0]
    byte_count, disk_milliseconds = (
        max((value - old.get(key, value) for key, value in new.items()), default=0)
        for old, new in zip(before[2:], after[2:], strict=True)
    )
    return {
        "at": after[0],
        "seconds": seconds,
        "cores": max(0, after[1] - before[1]) / seconds,
        "link_mbit": 8e-6 * byte_count / seconds,
        "disk_use": min(1, disk_milliseconds / 1000 / seconds),
    }


@contextmanager
def sample_activity(pids):
    """Yield a list that gets the sampled intervals when the context ends."""
    counters, intervals = [read_counters(pids)], []
    with poll_in_background(lambda: counters.append(read_counters(pids))):
        yield intervals
    intervals += [compute_interval(*pair) for pair in pairwise(counters)]


def get_percentile(values, fraction):
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def get_stage(times, at):
    if times is None or at < times["submitted_at"]:
        return "before its submission"
    if at > times["model_at"]:
        return "after its model"
    stages = ["building the payload", *(stage for began_at, stage in times["stages"] if began_at <= at)]
    return re.sub(r"\d+", "N", re.split("[:;]", stages[-1])[0])


def format_activity(hosts, member_times, start, end):
    """Describe the intervals of `hosts` between the Unix times `start` and `end`."""
    seconds, intervals = Counter(), []
    for host in hosts:
        times = member_times[host["member_indexes"][0]] if host["member_indexes"] else None
        for interval in (item for item in host["activity"] if start < item["at"] <= end):
            states = [name for name, (key, threshold) in STATES.items() if interval[key] >= threshold]
            seconds[[*states, f"waiting ({get_stage(times, interval['at'])})"][0]] += interval["seconds"]
            intervals.append(interval)
    if not intervals:
        return "no sample"
    total = seconds.total()
    means = (
        f"{key} {sum(item[key] * item['seconds'] for item in intervals) / total:.2f}"
        for key, _ in STATES.values()
    )
    shares = (f"{name} {value / total:.0%}" for name, value in seconds.most_common() if value > total / 200)
    return f"{', '.join(shares)}; mean {', '.join(means)}"


def format_round(result):
    member_times, hosts = result["member_times"], result["hosts"]
    start = min(times["submitted_at"] for times in member_times)
    phases = {
        name: [(times[f"{name}_at"], f"trainer {index}") for index, times in enumerate(member_times)]
        for name in ("submitted", "saved", "model")
    }
    for index, host in enumerate(hosts):
        for name, at in host["jobs"].items():
            phases.setdefault(JOB_EVENTS.get(name, name), []).append((at, f"host {index}"))
    yield f"round {result['round']} {describe_case(result)}: seconds at 50%, 90% and the last"
    for name, ends in sorted(phases.items(), key=lambda item: mean(at for at, _ in item[1])):
        seconds = (f"{get_percentile(ends, fraction)[0] - start:.2f}" for fraction in (0.5, 0.9, 1))
        last_names = (label for _, label in sorted(ends, reverse=True)[:LAST_HOST_COUNT])
        yield f"  {name}: {' '.join(seconds)}; last: {', '.join(last_names)}"
    end = get_percentile(phases["model"], 0.9)[0]
    for name, has_aggregator in (("aggregators' hosts", True), ("other members' hosts", False)):
        group = [
            host
            for host in hosts
            if host["member_indexes"] and ("aggregator" in host["roles"]) == has_aggregator
        ]
        yield f"  {name}: {format_activity(group, member_times, start, end)}"


if __name__ == "__main__":
    for line in Path(sys.argv[1]).read_text().splitlines():
        print(*format_round(json.loads(line)), sep="\n")
