"""The peak memory and the time of each command that reads or writes a sharded checkpoint.

python -m benchmarks.checkpoint_memory [--megabytes 2000]

It needs about 12 times the checkpoint's size on disk. Prints one JSON line per command.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

from fedvault.local_cluster.ports import reserve_ports

SHARD_MEGABYTES = 20


def write_checkpoint(directory, megabytes, change):
    """A child's peak includes its parent's memory at the fork, so this holds one small shard at a time."""
    directory.mkdir()
    count, weight_map = max(megabytes // SHARD_MEGABYTES, 1), {}
    for index in range(count):
        name, file_name = f"layers.{index}.weight", f"model-{index + 1:05}-of-{count:05}.safetensors"
        values = np.random.default_rng(index).random((SHARD_MEGABYTES * 250, 1000), np.float32)
        save_file({name: values * np.float32(1 + change)}, directory / file_name)
        weight_map[name] = file_name
    (directory / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    (directory / "config.json").write_text(json.dumps({"model_type": "benchmark"}))


def measure_command(label, *arguments):
    start_time = time.monotonic()
    process = subprocess.Popen(
        [sys.executable, "-m", "fedvault", *map(str, arguments)], stdout=subprocess.DEVNULL
    )
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    assert process.returncode == 0, arguments
    row = {"command": label, "peak_megabytes": round(usage.ru_maxrss * 1024 / 10**6)}
    row |= {"seconds": round(time.monotonic() - start_time, 1)}
    print(json.dumps(row | {"cpu_seconds": round(usage.ru_utime + usage.ru_stime, 1)}), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, default=2000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, reserve_ports(40) as base_port:
        cluster, initial, update, output = (
            Path(name, item) for item in ("cluster", "initial", "update", "global")
        )
        write_checkpoint(initial, options.megabytes, 0)
        measure_command(
            "cluster init",
            "cluster",
            "init",
            cluster,
            "--model",
            initial,
            "--members",
            4,
            "--base-port",
            base_port,
        )
        client_options = "--home", cluster / "members" / "member-00", "--timeout", 900
        try:
            measure_command("cluster start", "cluster", "start", cluster, "--timeout", 900)
            measure_command(
                "model get", "model", "get", "--round", 0, "--wait", "--output", output, *client_options
            )
            measure_command("model verify", "model", "verify", output, "--round", 0, *client_options)
            write_checkpoint(update, options.megabytes, 1e-3)
            measure_command("submit", "submit", update, "--parent", output, *client_options)
            measure_command(
                "update open",
                "update",
                "open",
                "--round",
                1,
                "--output",
                Path(name, "opened"),
                *client_options,
            )
        finally:
            measure_command("cluster stop", "cluster", "stop", cluster)


if __name__ == "__main__":
    main()
