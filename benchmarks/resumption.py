"""The bytes that a trainer's transfers send again after resets and restarts, and every process's memory.

    python -m benchmarks.resumption DIRECTORY --megabytes 672 --mbit 100 --reset-seconds 20 --kill

One trainer runs `model get`, `submit` and `update get` through a proxy on loopback, which counts the bytes.
"""

import argparse
import asyncio
import math
import os
import shutil
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

from tests.cluster.harness import run_cluster, wait_until, write_small_layout
from tests.support.resetting_relay import ResettingRelay
from tests.support.storage import get_owner, get_storage_status, list_shard_files, set_node_states


def read_peak_megabytes(process_id):
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) / 1000


async def run_command(cluster, options, expected_bytes, *arguments, member="member-00"):
    """With `options.kill`, the first process is killed after half of `expected_bytes`."""
    byte_rate = options.mbit * 10**6 / 8
    async with ResettingRelay(options.reset_seconds * byte_rate, byte_rate) as relay:
        environment = os.environ | {
            "FEDVAULT_PROXY": f"http://{await relay.listen()}",
            "no_proxy": "",
            "NO_PROXY": "",
        }
        command = [
            sys.executable,
            "-m",
            "fedvault",
            *map(str, arguments),
            "--home",
            str(cluster.get_home(member)),
        ]
        start_time, peak = time.monotonic(), 0.0
        for kill_bytes in [expected_bytes / 2] * options.kill + [math.inf]:
            process = subprocess.Popen(
                [*command, "--timeout", "3000"],
                env=environment if options.mbit < math.inf else None,
                stdout=subprocess.DEVNULL,
            )
            while process.poll() is None and relay.byte_counts.total() < kill_bytes:
                with suppress(IndexError, OSError):
                    peak = max(peak, read_peak_megabytes(process.pid))
                await asyncio.sleep(0.05)
            process.kill()
            process.wait()
        print(
            f"{arguments[0]}: status {process.returncode}, "
            f"{time.monotonic() - start_time:.1f} s, "
            f"{relay.reset_count} resets, {relay.byte_counts.total() / expected_bytes:.3f} times "
            f"{expected_bytes / 1e6:.0f} MB, peak {peak:.0f} MB",
            flush=True,
        )


def write_update(parent_directory, directory, seed):
    """Write the model with a small change of every value."""
    shutil.copytree(parent_directory, directory)
    generator = np.random.default_rng(seed)
    with next(directory.glob("*.safetensors")).open("r+b") as file:
        file.seek(8 + int.from_bytes(file.read(8), "little"))
        while data := file.read(2**24):
            values = np.frombuffer(data, "<f4")
            file.seek(-len(data), os.SEEK_CUR)
            file.write(values + (generator.random(len(values), np.float32) - 0.5) / 1000)


def measure_round(cluster, options):
    genesis, directory = cluster.genesis, options.directory
    code, length = genesis.config.storage.code, genesis.model_shape.length
    direct = argparse.Namespace(mbit=math.inf, reset_seconds=math.inf, kill=False)
    cluster.run_cli(
        "model", "get", "--round", 0, "--wait", "--output", directory / "parent", "--timeout", 3000
    )
    # Half of model 0 is zeros, some of which a restarted download would find in the holes of its file.
    arguments = "model", "get", "--output", directory / "model-0"
    asyncio.run(
        run_command(cluster, argparse.Namespace(**vars(options) | {"kill": False}), length, *arguments)
    )
    shutil.rmtree(directory / "model-0")
    for index, member in enumerate(cluster.members):
        write_update(directory / "parent", directory / "update", index)
        upload_bytes = length * code.shard_count / code.data_shards
        arguments = "submit", directory / "update", "--round", 1
        asyncio.run(
            run_command(cluster, direct if index else options, upload_bytes, *arguments, member=member)
        )
        shutil.rmtree(directory / "update")
        if options.one_trainer:
            break
    if not options.one_trainer:
        arguments = "model", "get", "--round", 1, "--wait", "--output", directory / "model-1"
        bits = genesis.config.rounds.delta_bits if genesis.config.is_masked else 32
        asyncio.run(run_command(cluster, options, length * bits / 32, *arguments))
    arguments = "update", "get", "--round", 1, "--member", "member-00", "--output", directory / "update-1"
    asyncio.run(run_command(cluster, options, length, *arguments))


def measure_repair(cluster):
    """One node loses its files and has them restored. Another is lost, and its shards move."""
    names, start_time = (
        [name for name in cluster.list_names("storage") if list_shard_files(cluster, name)],
        time.monotonic(),
    )
    for path in (paths := list_shard_files(cluster, names[0])):
        path.unlink()
    cluster.run_cli("storage", "scrub", "--node", names[0], "--timeout", 3000, home=get_owner(names[0]))
    wait_until(lambda: all(path.exists() for path in paths), 3000)
    print(f"scrub and restoration: {time.monotonic() - start_time:.1f} s", flush=True)
    start_time = time.monotonic()
    cluster.wipe(names[-1])
    set_node_states(cluster, names[-1:], "lost")
    wait_until(lambda: not get_storage_status(cluster).degraded_count, 3000, 1)
    print(f"moves: {time.monotonic() - start_time:.1f} s", flush=True)


def print_server_peaks(cluster):
    for role in ("storage", "aggregator"):
        peak = max(map(read_peak_megabytes, filter(None, map(cluster.get_pid, cluster.list_names(role)))))
        print(f"largest peak of a {role} process: {peak:.0f} MB", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--megabytes", type=int, default=60)
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--mbit", type=float, default=math.inf, help="without it, there is no proxy")
    parser.add_argument("--reset-seconds", type=float, default=math.inf)
    parser.add_argument("--kill", action="store_true")
    parser.add_argument("--repair", action="store_true")
    parser.add_argument("--one-trainer", action="store_true", help="the round does not end")
    parser.add_argument("--privacy", default="masked")
    options = parser.parse_args()
    options.directory.mkdir()
    try:
        layout = write_small_layout(options.directory, options.megabytes * 10**6 // 32)
        settings = {"aggregation": {"privacy": options.privacy}, "rounds": {"deadline_seconds": 3000}}
        with run_cluster(
            options.directory / "cluster", options.members, layout=layout, **settings
        ) as cluster:
            measure_round(cluster, options)
            print_server_peaks(cluster)
            if options.repair:
                measure_repair(cluster)
                print_server_peaks(cluster)
    finally:
        shutil.rmtree(options.directory)


if __name__ == "__main__":
    main()
