"""The seconds and the peak memory of `fedvault submit`, and an inspector's, for updates of several sizes.

The aggregators are stopped once they have published model 0. The parent is read from the home's cache.
"""

import argparse
import re
import resource
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from fedvault.adapters.reader import build_payload
from fedvault.adapters.writer import save_adapter
from fedvault.local_cluster.bench.usage import list_process_tree
from tests.cluster.harness import run_cluster, write_small_layout

MEMBER, TIMEOUT = "member-00", 600
STORAGE = {"data_shards": 6, "parity_shards": 2}


def read_peak_megabytes(pid):
    """Mapped files count too."""
    return int(re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text())[1]) * 1024 / 10**6


def run_command(*arguments):
    start_time, start_usage, peak = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN), 0
    process = subprocess.Popen(
        [sys.executable, "-m", "fedvault", *map(str, arguments)], stdout=subprocess.DEVNULL
    )
    while process.poll() is None:
        time.sleep(0.01)
        with suppress(OSError, TypeError):
            peak = read_peak_megabytes(process.pid)
    assert process.returncode == 0
    cpu_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - sum(start_usage[:2])
    return f"{time.monotonic() - start_time:.2f} s, {cpu_seconds:.2f} CPU s, {peak:.0f} MB"


def measure_submission(directory, megabytes, privacy):
    layout, settings = write_small_layout(directory, megabytes * 10**6 // 32), {"privacy": privacy}
    with run_cluster(directory / "cluster", layout=layout, aggregation=settings, storage=STORAGE) as cluster:
        parent, home = cluster.get_client(MEMBER).wait_for_parent(timeout=TIMEOUT), cluster.get_home(MEMBER)
        update = build_payload(cluster.create_update(MEMBER, 1, parent), parent.spec)
        save_adapter(directory / "update", update, parent.spec)
        cluster.get_client(MEMBER).close()
        cluster.kill(*cluster.list_names("aggregator"))
        result = run_command(
            "submit", directory / "update", "--round", 1, "--home", home, "--timeout", TIMEOUT
        )
        peaks = [
            f"; inspector {sum(map(read_peak_megabytes, list_process_tree(cluster.get_pid(name)))):.0f} MB"
            for name in cluster.list_names("inspector")
        ]
        print(f"{megabytes} MB, {privacy}: {result}", *peaks, sep="", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("megabytes", type=int, nargs="+")
    parser.add_argument("--privacy", choices=["masked", "plaintext"], default="masked")
    options = parser.parse_args()
    for megabytes in options.megabytes:
        with tempfile.TemporaryDirectory() as directory:
            measure_submission(Path(directory), megabytes, options.privacy)


if __name__ == "__main__":
    main()
