"""Each role's anonymous memory after round 5, after many rounds, and after many finished tasks."""

import argparse
import os
import re
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from fedvault import Client
from fedvault.local_cluster.bench.usage import list_process_tree
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, run_cluster, write_small_layout

BASE_ROUND = 5
# An aggregator serves a finished task's last model for a minute.
SETTLE_SECONDS = 65


def read_megabytes(pid):
    """Anonymous and shared pages; those of files can be evicted."""
    status = Path(f"/proc/{pid}/status").read_text()
    return sum(map(int, re.findall(r"Rss(?:Anon|Shmem):\s+(\d+) kB", status))) * 1024 / 10**6


def print_memory(cluster, label):
    time.sleep(2)
    sizes = defaultdict(list, clients=[read_megabytes(os.getpid())])
    for process in cluster.select_processes():
        pid, *worker_pids = list_process_tree(cluster.get_pid(process.name))
        sizes[process.role].append(read_megabytes(pid))
        if worker_pids:
            sizes["workers"].append(sum(map(read_megabytes, worker_pids)))
    print(
        f"{label}:",
        ", ".join(f"{role} {statistics.mean(item):.1f}" for role, item in sizes.items()),
        flush=True,
    )


def run_rounds(cluster, round_count):
    for number in range(1, round_count + 1):
        cluster.run_round()
        for member in cluster.members:
            cluster.get_client(member).get_model(timeout=TIMEOUT)
        if number in (BASE_ROUND, round_count) or number % 25 == 0:
            print_memory(cluster, f"round {number}")


def run_task(cluster, name, layout):
    execute_proposal(cluster, "--create-task", name, "--layout", layout, "--set", "plan.last_round", 1)
    for member in cluster.members:
        with Client(cluster.get_home(member), task=name) as client:
            parent = client.get_model(timeout=TIMEOUT)
            client.submit_update(cluster.create_update(member, 1, parent), parent=parent, timeout=TIMEOUT)
            if member == cluster.members[-1]:
                client.wait_for_model(1, timeout=TIMEOUT)


def main():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.memory", description=__doc__)
    parser.add_argument("--megabytes", type=float, default=10)
    parser.add_argument("--rounds", type=int, default=200)
    parser.add_argument("--tasks", type=int, default=20)
    parser.add_argument("--directory", type=Path)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        layout = write_small_layout(Path(directory), int(options.megabytes * 10**6 / 32))
        with run_cluster(Path(directory, "cluster"), storage_nodes=2, layout=layout) as cluster:
            run_rounds(cluster, options.rounds)
            for index in range(options.tasks):
                run_task(cluster, f"task-{index}", layout)
            if options.tasks:
                time.sleep(SETTLE_SECONDS)
                cluster.run_round()
                print_memory(cluster, f"{options.tasks} tasks")


if __name__ == "__main__":
    main()
