"""The peak memory and the CPU time of each aggregator in rounds of 4 members, for updates of several sizes.

Memory is the proportional set size of an aggregator and its workers. A run needs about 60 times the update's
size on the disk of $TMPDIR.
"""

import argparse
import re
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from fedvault.adapters.reader import build_payload
from fedvault.adapters.writer import save_adapter
from fedvault.local_cluster.bench.observers import poll_in_background
from fedvault.local_cluster.bench.usage import list_process_tree, read_cpu_seconds
from tests.cluster.harness import run_cluster, write_small_layout
from tests.support.faulty_servers import spawn_faulty
from tests.support.worker_counts import set_worker_count

TIMEOUT = 3600


def sum_cpu_seconds(pids):
    return sum(read_cpu_seconds(item) for pid in pids for item in list_process_tree(pid))


def read_megabytes(pid):
    with suppress(OSError, TypeError):
        return int(re.search(r"Pss:\s+(\d+) kB", Path(f"/proc/{pid}/smaps_rollup").read_text())[1]) * 1024e-6
    return 0.0


@contextmanager
def report_usage(cluster, label):
    pids = [cluster.get_pid(name) for name in cluster.list_names("aggregator")]
    start_time, start_seconds, samples = time.monotonic(), sum_cpu_seconds(pids), []

    def read_sample():
        samples.extend(
            (sum(map(read_megabytes, list_process_tree(pid))), read_megabytes(pid)) for pid in pids
        )

    with poll_in_background(read_sample):
        yield
    cpu_seconds, (total, main) = (sum_cpu_seconds(pids) - start_seconds) / len(pids), max(samples)
    print(
        f"{label}: {time.monotonic() - start_time:.0f} s; an aggregator: {cpu_seconds:.1f} CPU s, "
        f"at most {total:.0f} MB, of which {total - main:.0f} in its workers",
        flush=True,
    )


def run_round(cluster, directory, label):
    parent = cluster.get_client().get_model(timeout=TIMEOUT)
    for member in cluster.members:
        update = build_payload(cluster.create_update(member, parent.next_round, parent), parent.spec)
        save_adapter(directory / member, update, parent.spec)
    options = ["--round", str(parent.next_round), "--timeout", str(TIMEOUT)]
    with report_usage(cluster, f"{label}, round {parent.next_round}"):
        command = [sys.executable, "-m", "fedvault", "submit", *options]
        processes = [
            subprocess.Popen(
                [*command, directory / member, "--home", cluster.get_home(member)], stdout=subprocess.DEVNULL
            )
            for member in cluster.members
        ]
        assert [process.wait() for process in processes] == [0] * len(processes)
        cluster.get_client().wait_for_model(parent.next_round, timeout=TIMEOUT)


def measure_rounds(directory, megabytes, options):
    layout, label = (
        write_small_layout(directory, megabytes * 10**6 // 32),
        f"{megabytes} MB, {options.privacy}",
    )
    settings = {"aggregation": {"privacy": options.privacy}, "storage_nodes": 4}
    with run_cluster(directory / "cluster", layout=layout, start=False, **settings) as cluster:
        spawn_faulty(cluster, set_worker_count, cluster.list_names("aggregator"), [options.workers])
        with report_usage(cluster, f"{label}, model 0"):
            cluster.start()
            cluster.get_client().wait_for_model(0, timeout=TIMEOUT)
        for _ in range(options.rounds):
            with tempfile.TemporaryDirectory(dir=directory) as update_directory:
                run_round(cluster, Path(update_directory), label)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("megabytes", type=int, nargs="+")
    parser.add_argument("--privacy", choices=["masked", "plaintext"], default="masked")
    parser.add_argument("--workers", default="8", help="of each aggregator, whatever the host's cores")
    parser.add_argument("--rounds", type=int, default=1)
    options = parser.parse_args()
    for megabytes in options.megabytes:
        with tempfile.TemporaryDirectory() as directory:
            measure_rounds(Path(directory), megabytes, options)


if __name__ == "__main__":
    main()
