"""Time `audit replay`, `export` and `verify` of a full-size round, against hashing its inputs on one core.

    python -m benchmarks.audit_replay [--members 40] [--rule clipped_mean] [--privacy plaintext] [--workers N]

Run it from the repository root; it needs 6 GB of disk. A local cluster runs one round, in which one update is
scaled so that it is clipped or excluded. Each timed run is a new process, from its start to its exit. The CPU
time is the command's, without the storage nodes'. `verify` reads the bundle from the page cache. The baseline
hashes the same files from memory maps that are already faulted in, which is the fastest that one core can.
"""

import argparse
import json
import mmap
import multiprocessing
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fedvault.shards.fingerprints import compute_fingerprint


def time_hashing(paths):
    seconds = 0.0
    for path in paths:
        with open(path, "rb") as file:
            data = mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ)
        start = time.perf_counter()
        fingerprint = compute_fingerprint(data).hex()
        seconds += time.perf_counter() - start
        data.close()
        if fingerprint != path.stem:
            raise AssertionError(f"{path} has the fingerprint {fingerprint}")
    return seconds


def time_command(arguments, fingerprint, worker_count=0):
    """Return wall seconds, CPU seconds of all processes, and the largest process's peak memory in MB."""
    command = [sys.executable, "-m", "fedvault", "audit", *arguments, "--json"]
    command += ["--workers", str(worker_count)] if worker_count else []
    start = time.perf_counter()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        output = process.stdout.read()
        _, status, usage = os.wait4(process.pid, 0)
    seconds = time.perf_counter() - start
    if status or json.loads(output).get("fingerprint") != fingerprint:
        raise AssertionError(f"{arguments[0]} printed {output!r}, expected {fingerprint}")
    return seconds, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1000


def run_live_round(cluster_directory, member_count, aggregation, layout, connection):
    """Send the auditor's home and the fingerprints, and keep the cluster until a message arrives."""
    from fedvault import Client
    from fedvault.adapters.writer import save_adapter
    from fedvault.local_cluster.synthetic import load_layout
    from tests.cluster.harness import run_cluster

    spec, payload = load_layout(layout)
    save_adapter(model_directory := cluster_directory.with_name("model"), payload, spec)
    members = [
        {"name": f"member-{index:02}", "region": f"region-{index % 6}"} for index in range(member_count)
    ]
    with run_cluster(
        cluster_directory, members, storage_nodes=4, model=model_directory, aggregation=aggregation
    ) as cluster:
        parent = cluster.get_client().get_model()

        def submit_update(member):
            update = cluster.create_update(member, 1, parent)
            if member == cluster.members[0]:
                update = {name: values * 2 for name, values in update.items()}
            with Client(cluster.get_home(member)) as client:
                return client.submit_update(update, round_number=1).fingerprint

        with ThreadPoolExecutor(6) as executor:
            inputs = list(executor.map(submit_update, cluster.members))
        connection.send((cluster.get_home(), inputs, cluster.get_client().wait_for_model(1, 600).fingerprint))
        connection.recv()


def measure_commands(directory, options):
    # A child inherits its parent's peak memory, so the payloads must never be in this process.
    connection, child_connection = multiprocessing.Pipe()
    aggregation = {"rule": options.rule, "privacy": options.privacy}
    arguments = (directory / "cluster", options.members, aggregation, options.layout, child_connection)
    process = multiprocessing.Process(target=run_live_round, args=arguments)
    process.start()
    child_connection.close()
    home, inputs, fingerprint = connection.recv()
    source, bundle, ratios = ["--round", "1", "--home", home], directory / "bundle", defaultdict(list)
    commands = [
        (["export", *source, "--output", bundle], None),
        (["verify", bundle, "--genesis", home / "genesis.json"], fingerprint),
        (["replay", *source], fingerprint),
    ]
    try:
        for _ in range(options.repeats):
            results = [time_command(command, expected, options.workers) for command, expected in commands]
            hash_seconds = time_hashing(bundle / "payloads" / f"{name}.safetensors" for name in inputs)
            for (command, _), (seconds, cpu_seconds, peak_mb) in zip(commands, results, strict=True):
                ratios[command[0]].append(seconds / hash_seconds)
                print(
                    f"{command[0]}={seconds:.3f} s hash={hash_seconds:.3f} s "
                    f"ratio={seconds / hash_seconds:.2f} cpu={cpu_seconds:.2f} s peak={peak_mb:.0f} MB",
                    flush=True,
                )
            shutil.rmtree(bundle)
    finally:
        connection.send(None)
        process.join()
    for name, values in ratios.items():
        print(f"{name} median ratio {statistics.median(values):.2f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--members", type=int, default=40)
    parser.add_argument("--rule", default="clipped_mean")
    parser.add_argument("--privacy", choices=["masked", "plaintext"], default="masked")
    parser.add_argument("--layout", help="a layout file; by default the built-in 60 MB layout")
    parser.add_argument("--workers", type=int, default=0, help="by default, the commands' own default")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", help="the parent of the temporary cluster and bundle")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as name:
        measure_commands(Path(name), options)


if __name__ == "__main__":
    main()
