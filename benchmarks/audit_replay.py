"""Time `fedvault audit verify` on a full-size round, against hashing the round's inputs on one core.

    python -m benchmarks.audit_replay [--members 40] [--rule clipped_mean] [--workers N...] [--live]

Run it from the repository root. The bundle comes from a ledger in memory with real signatures and payloads;
one update is scaled, so that it is clipped. Each timed run is a new process, from its start to its exit, and
reads the bundle from the page cache. The baseline hashes the same files from memory maps that are already
faulted in, which is the fastest that one core can hash them.

With --live, a local cluster runs one round, and `audit replay` and `audit export` are timed against it.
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
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from blake3 import blake3


def create_bundle(directory, member_count, rule, layout):
    """Return the model's fingerprint and the paths of the inputs."""
    from fedvault.adapters.synthetic import load_layout
    from fedvault.audit.bundle import get_payload_name
    from fedvault.disk.home import write_json_file
    from fedvault.formats.genesis import GenesisFile
    from tests.support.bundles import AuditedConsortium

    consortium = AuditedConsortium(member_count, load_layout(layout)[0], rule)
    consortium.submit(0, consortium.create_payload(scale=50))
    manifest = consortium.finish_round()
    bundle_directory = consortium.export_rounds(directory / "bundle", 1)
    write_json_file(directory / "genesis.json", GenesisFile(consortium.genesis, {}))
    input_paths = [bundle_directory / get_payload_name(item.fingerprint) for item in manifest.inputs]
    return manifest.model.fingerprint.hex(), input_paths


def time_hashing(paths):
    seconds = 0.0
    for path in paths:
        with open(path, "rb") as file:
            data = mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ)
        start = time.perf_counter()
        fingerprint = blake3(data).hexdigest()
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


def run_live_round(cluster_directory, member_count, rule, layout, connection):
    """Send the auditor's home and the model's fingerprint, and keep the cluster until a message arrives."""
    from fedvault import Client
    from fedvault.adapters.synthetic import load_layout
    from fedvault.adapters.writer import save_adapter
    from tests.cluster.harness import run_cluster

    spec, payload = load_layout(layout)
    save_adapter(model_directory := cluster_directory.with_name("model"), payload, spec)
    members = [
        {"name": f"member-{index:02}", "region": f"region-{index % 6}"} for index in range(member_count)
    ]
    with run_cluster(
        cluster_directory, members, storage_nodes=4, model=model_directory, aggregation={"rule": rule}
    ) as cluster:
        parent = cluster.get_client().get_model()
        for member in cluster.members:
            with Client(cluster.get_home(member)) as client:
                client.submit_update(cluster.create_update(member, 1, parent), round_number=1)
        connection.send((cluster.get_home(), cluster.get_client().wait_for_model(1, 600).fingerprint))
        connection.recv()


def measure_live(directory, options):
    connection, child_connection = multiprocessing.Pipe()
    arguments = (directory / "cluster", options.members, options.rule, options.layout, child_connection)
    process = multiprocessing.Process(target=run_live_round, args=arguments)
    process.start()
    child_connection.close()
    home, fingerprint = connection.recv()
    try:
        source = ["--round", "1", "--home", home]
        commands = [
            (["replay", *source], fingerprint),
            (["export", *source, "--output", directory / "bundle"], None),
            (["verify", directory / "bundle", "--genesis", home / "genesis.json"], fingerprint),
        ]
        for _ in range(options.repeats):
            for command, expected in commands:
                seconds, cpu_seconds, peak_mb = time_command(command, expected)
                print(f"{command[0]}={seconds:.3f} s cpu={cpu_seconds:.2f} s peak={peak_mb:.0f} MB")
            shutil.rmtree(directory / "bundle")
    finally:
        connection.send(None)
        process.join()


def measure_offline(directory, options):
    # A child inherits its parent's peak memory, so the payloads must never be in this process.
    with ProcessPoolExecutor(1) as pool:
        arguments = (directory, options.members, options.rule, options.layout)
        fingerprint, input_paths = pool.submit(create_bundle, *arguments).result()
    command = ["verify", directory / "bundle", "--genesis", directory / "genesis.json"]
    for worker_count in options.workers:
        ratios = []
        for _ in range(options.repeats):
            hash_seconds = time_hashing(input_paths)
            seconds, cpu_seconds, peak_mb = time_command(command, fingerprint, worker_count)
            ratios.append(seconds / hash_seconds)
            print(
                f"workers={worker_count or 'default'} hash={hash_seconds:.3f} s verify={seconds:.3f} s "
                f"ratio={ratios[-1]:.2f} cpu={cpu_seconds:.2f} s peak={peak_mb:.0f} MB"
            )
        print(f"workers={worker_count or 'default'} median ratio {statistics.median(ratios):.2f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--members", type=int, default=40)
    parser.add_argument("--rule", default="clipped_mean")
    parser.add_argument("--layout", help="a layout file; by default the built-in 60 MB layout")
    parser.add_argument(
        "--workers", type=int, nargs="*", default=[0], help="counts to time; 0 is the default"
    )
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--directory", help="the parent of the temporary bundle")
    parser.add_argument("--live", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as name:
        (measure_live if options.live else measure_offline)(Path(name), options)


if __name__ == "__main__":
    main()
