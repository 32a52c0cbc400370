"""Times an archive in a local MinIO server, and counts its requests: python -m benchmarks.archive

7 members with 14 nodes store 60 MB updates as 10 + 4 shards. Reads and replays are timed on the disks, and
again after the moves. `minio` must be on the PATH. The counts are sums over all nodes.
"""

import argparse
import json
import os
import re
import tempfile
import time
from collections import Counter
from pathlib import Path

from fedvault.local_cluster.archives import create_archive_environment
from fedvault.local_cluster.synthetic import load_layout
from tests.cluster.harness import TIMEOUT, run_cluster, wait_until
from tests.support.archives import wait_until_archived
from tests.support.object_stores import run_minio

STORAGE = {"data_shards": 10, "parity_shards": 4}


def write_layout(directory):
    spec = load_layout()[0]
    layout = {"dtype": spec.dtype, "tensors": [(tensor.name, tensor.shape) for tensor in spec.tensors]}
    (path := directory / "layout.json").write_text(json.dumps(layout))
    return path


def read_counts(cluster):
    counts = Counter()
    for name in cluster.list_names("storage"):
        gauges, process = cluster.get_status(name).gauges, Path(f"/proc/{cluster.get_pid(name)}")
        counts.update({key: value for key, value in gauges.items() if key.startswith("archive_")})
        ticks = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
        counts["node_cpu_seconds"] += sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
    return counts


def measure_step(cluster, label, run, before=None):
    before, start_time = read_counts(cluster) if before is None else before, time.monotonic()
    run()
    figures = {"seconds": time.monotonic() - start_time, **(read_counts(cluster) - before)}
    print(label, json.dumps({key: round(value, 2) for key, value in figures.items()}), flush=True)


def measure_reads(cluster, location, round_count):
    """Each update is read once, so that no node has it in its cache."""
    client = cluster.get_client()
    for member in cluster.members[:3]:
        measure_step(
            cluster, f"read {location}", lambda member=member: client.get_update(1, member, timeout=TIMEOUT)
        )
    for number in range(2, round_count + 1):
        replay = ("audit", "replay", "--round", number)
        measure_step(cluster, f"replay {location}", lambda replay=replay: cluster.run_cli(*replay))
    status = Path(f"/proc/{cluster.get_pid(cluster.list_names('storage')[0])}/status").read_text()
    print(f"one node's memory {location}", *re.findall(r"VmRSS:\s*(.*)", status))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rounds", type=int, default=4, help="each adds 0.7 GB")
    parser.add_argument("--idle-seconds", type=float, default=600)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(
            prefix="fedvault-", dir=os.environ.get("TMPDIR", "/var/tmp")
        ) as directory,
        run_minio(Path(directory)) as minio,
        run_cluster(
            Path(directory, "cluster"), 7, layout=write_layout(Path(directory)), storage=STORAGE
        ) as cluster,
    ):
        names = cluster.list_names("storage")
        for _ in range(arguments.rounds):
            cluster.run_round()
        cluster.restart(*names)
        measure_reads(cluster, "on the disks", arguments.rounds)

        cluster.stop(*names)
        cluster.start(
            *names, environment=create_archive_environment(minio.create_settings(minio.create_bucket()))
        )
        wait_until(lambda: read_counts(cluster)["archive_moves_total"])
        measure_step(cluster, "later moves", lambda: wait_until_archived(cluster, *names))
        measure_step(cluster, "start and all moves", lambda: None, Counter())
        measure_reads(cluster, "in the archive", arguments.rounds)
        measure_step(cluster, "idle", lambda: time.sleep(arguments.idle_seconds))


if __name__ == "__main__":
    main()
