"""The CPU time of the members' and auditors' commands and `Client` calls, for several kinds of model.

python -m benchmarks.command_costs [--members 4] CASE...

Each case runs four masked rounds on loopback. One member uses the commands in odd rounds, and a long-lived
Client in even ones. The CPU time is that of the command or of this process, without the servers'.
"""

import argparse
import json
import resource
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import ml_dtypes
import numpy as np
from safetensors.numpy import save_file

from tests.cluster.harness import run_cluster


def list_lora_shapes(module_count, rank, get_size):
    shapes = {}
    for index in range(module_count):
        module = f"base_model.model.layers.{index}.q_proj"
        shapes[f"{module}.lora_A.weight"] = (rank, get_size(index))
        shapes[f"{module}.lora_B.weight"] = (get_size(index + 1), rank)
    return shapes


def list_checkpoint_shapes():
    shapes = {"embeddings.weight": (50257, 768)}
    for index in range(15):
        shapes |= {f"layers.{index}.mlp.weight": (3072, 768), f"layers.{index}.mlp.bias": (3072,)}
    return shapes


CASES = {
    "tiny": (list_lora_shapes(2, 4, lambda index: 300), np.float32),
    "many-tensors": (list_lora_shapes(4000, 3, lambda index: 17 + 37 * index % 211), np.float32),
    "bfloat16": (list_lora_shapes(100, 24, lambda index: 4099), ml_dtypes.bfloat16),
    "checkpoint": (list_checkpoint_shapes(), np.float32),
}


def write_model(directory, case, seed):
    """Write model 0 for seed 0, and otherwise model 0 with noise that depends on the seed."""
    shapes, dtype = CASES[case]
    initial, noise = np.random.default_rng(0), np.random.default_rng(seed)
    tensors = {}
    for name, shape in shapes.items():
        values = 0.02 * (initial.random(shape, np.float32) - 0.5)
        if seed:
            values += 0.004 * (noise.random(shape, np.float32) - 0.5)
        tensors[name] = values.astype(dtype)
    directory.mkdir(exist_ok=True)
    if case == "checkpoint":
        prefix, config = "", {"model_type": "benchmark"}
    else:
        rank = next(iter(shapes.values()))[0]
        prefix, config = "adapter_", {"peft_type": "LORA", "r": rank, "lora_alpha": rank}
        config["target_modules"] = ["q_proj"]
    save_file(tensors, directory / f"{prefix}model.safetensors")
    (directory / f"{prefix}config.json").write_text(json.dumps(config))
    return directory


@contextmanager
def measure_step(label, usage_scope):
    before, start_time = resource.getrusage(usage_scope), time.monotonic()
    yield
    after, seconds = resource.getrusage(usage_scope), time.monotonic() - start_time
    user_seconds, system_seconds = after.ru_utime - before.ru_utime, after.ru_stime - before.ru_stime
    print(
        f"{label:44} CPU {user_seconds + system_seconds:5.2f} s (system {system_seconds:4.2f}), "
        f"wall {seconds:5.2f} s",
        flush=True,
    )


def measure_case(directory, case, options):
    def run_command(label, *arguments):
        wrapper = shlex.split(options.wrapper.format(name=f"{case}-{label.replace(' ', '-')}"))
        command = [*wrapper, sys.executable, "-m", "fedvault", *label.split(), *map(str, arguments)]
        with measure_step(f"{case}: {label}", resource.RUSAGE_CHILDREN):
            result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr

    def run_call(label, call):
        with measure_step(f"{case}: Client.{label}", resource.RUSAGE_SELF):
            call()

    def run_round(cluster, round_number):
        *others, member = cluster.members
        adapter, output, opened = directory / "adapter", directory / "output", directory / "own.safetensors"
        for index, name in enumerate(others):
            client = cluster.get_client(name)
            write_model(adapter, case, 1000 * round_number + index)
            client.submit_update(adapter, parent=client.get_model(round_number - 1))
        write_model(adapter, case, round_number)
        selection = ("--round", round_number, "--home", cluster.get_home(member))
        if round_number % 2 == 0:
            client = cluster.get_client(member)
            parent = client.get_model(round_number - 1)
            run_call("submit_update", lambda: client.submit_update(adapter, parent=parent))
            run_call("wait_for_model, save", lambda: client.wait_for_model(round_number).save(output))
            run_call("open_update, save", lambda: client.open_update(round_number).save(opened))
            return
        if round_number == 1:
            run_command("model get", "--home", cluster.get_home(member), "--output", output)
        run_command("submit", adapter, "--parent", output, "--home", cluster.get_home(member))
        run_command("model get", *selection, "--wait", "--output", output)
        run_command("update open", *selection, "--output", opened)
        selection, bundle = ("--round", round_number, "--home", cluster.get_home()), directory / "bundle"
        run_command("audit replay", *selection)
        run_command("audit export", *selection, "--output", bundle)
        run_command("audit verify", bundle, "--genesis", cluster.get_home() / "genesis.json")
        shutil.rmtree(bundle)

    model = write_model(directory / "initial", case, 0)
    size = sum(path.stat().st_size for path in model.iterdir())
    print(f"{case}: {len(CASES[case][0])} tensors, {size / 1e6:.2f} MB, {options.members} members")
    with run_cluster(directory / "cluster", options.members, model=model) as cluster:
        for round_number in range(1, options.rounds + 1):
            run_round(cluster, round_number)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--wrapper", default="", help="a profiler's command; {name} becomes the step's name")
    options = parser.parse_args()
    for case in options.cases:
        with tempfile.TemporaryDirectory() as directory:
            measure_case(Path(directory), case, options)


if __name__ == "__main__":
    main()
