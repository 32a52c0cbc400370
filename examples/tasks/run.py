"""Four members fine-tune two base models at once on one local cluster, and one member is slow.

The text is four topics of the BSD fortune collection, by Ken Arnold and many contributors, as Debian's
package `fortunes` installs it. Prints each model's inputs and the members' held-out losses.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM

from fedvault import Client

TEXT_DIRECTORY = Path("/usr/share/games/fortunes")
# Each member is named after its topic. They have 238, 130, 57 and 19 kB.
MEMBERS = ("computers", "science", "law", "medicine")
SLOW_MEMBER = "science"
TASKS = ("default", "second")


def run_fedvault(*arguments: object) -> Any:
    command = [sys.executable, "-m", "fedvault", *map(str, arguments), "--json"]
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    if result.returncode:
        sys.exit(result.stdout)
    return json.loads(result.stdout)


def create_initial_model(base_model: str, directory: Path) -> Path:
    torch.manual_seed(0)
    config = LoraConfig(task_type="CAUSAL_LM", r=8, lora_alpha=16, target_modules="all-linear")
    get_peft_model(AutoModelForCausalLM.from_pretrained(base_model), config).save_pretrained(directory)
    return directory


def build_plan(options: argparse.Namespace) -> dict[str, object]:
    return {
        "plan.steps": options.steps,
        "plan.last_round": options.rounds,
        "plan.hyperparameters.learning_rate": 1e-3,
    }


def create_cluster(directory: Path, options: argparse.Namespace) -> Path:
    """The founding creates the task `default`."""
    lines = [f"rounds.deadline_seconds = {options.deadline}", f"rounds.min_updates = {options.min_updates}"]
    lines += [f"{key} = {value}" for key, value in build_plan(options).items()]
    for member in MEMBERS:
        weight = (TEXT_DIRECTORY / member).stat().st_size // 1000
        lines += ["[[members]]", f'name = "{member}"', f"weight = {weight}", "storage_nodes = 2"]
    (directory / "consortium.toml").write_text("\n".join(lines))
    model = create_initial_model(options.base_models[0], directory / "first-model")
    cluster = directory / "cluster"
    run_fedvault("cluster", "init", cluster, "--model", model, "--config", directory / "consortium.toml")
    return cluster


def create_second_task(cluster: Path, options: argparse.Namespace) -> None:
    model = create_initial_model(options.base_models[1], cluster.parent / "second-model")
    arguments = ["--create-task", TASKS[1], "--model", model, "--reason", "another base model"]
    settings = {"deadline_seconds": options.deadline, "min_updates": options.min_updates}
    for key, value in (settings | build_plan(options)).items():
        arguments += ["--set", key, value]
    proposal = run_fedvault("governance", "propose", *arguments, "--home", cluster / "members" / MEMBERS[0])
    for member in MEMBERS[1:3]:
        run_fedvault("governance", "approve", proposal["number"], "--home", cluster / "members" / member)


def start_member(
    cluster: Path, task: str, member: str, options: argparse.Namespace
) -> subprocess.Popen[bytes]:
    command = [sys.executable, str(Path(__file__).with_name("member.py")), f"--task={task}"]
    command += [f"--home={cluster / 'members' / member}", f"--text={TEXT_DIRECTORY / member}"]
    command += [f"--held-out-blocks={options.held_out_blocks}"]
    command += [f"--step-delay={options.step_delay}"] if member == SLOW_MEMBER else []
    return subprocess.Popen(command, env={**os.environ, "OMP_NUM_THREADS": "1"})


def wait_for_exits(processes: list[subprocess.Popen[bytes]]) -> None:
    while (statuses := {process.poll() for process in processes}) != {0}:
        if statuses - {0, None}:
            sys.exit("A member's process failed.")
        time.sleep(0.5)


def print_models(client: Client) -> None:
    reports = client.list_metrics()
    for round_number in range(client.get_model().round_number + 1):
        inputs = ",".join(sorted(item.member for item in client.get_model(round_number).manifest.inputs))
        losses = {item.member: item.metrics["loss"] for item in reports if item.round_number == round_number}
        columns = "  ".join(f"{member} {losses[member]:.4f}" for member in MEMBERS if member in losses)
        print(f"{client.task:8} model {round_number}  inputs {inputs or '-':30}  loss: {columns}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--base-models", nargs=2, default=["distilbert/distilgpt2", "HuggingFaceTB/SmolLM2-135M"]
    )
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--steps", type=int, default=10, help="optimizer steps per member and round")
    parser.add_argument("--deadline", type=float, default=60, help="seconds per round")
    parser.add_argument("--step-delay", type=float, default=8, help="seconds added to a slow member's step")
    parser.add_argument("--min-updates", type=int, default=3, help="4 makes every round wait for all members")
    parser.add_argument("--held-out-blocks", type=int, default=16, help="of 64 tokens, per member")
    options = parser.parse_args()
    if not all((TEXT_DIRECTORY / member).is_file() for member in MEMBERS):
        sys.exit(f"{TEXT_DIRECTORY} lacks the text. Install it with: apt-get install fortunes")
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fedvault-example-")))
        cluster = create_cluster(directory, options)
        stack.callback(run_fedvault, "cluster", "stop", cluster)
        run_fedvault("cluster", "start", cluster)
        create_second_task(cluster, options)
        processes = []
        for task in TASKS:
            for member in MEMBERS:
                processes.append(stack.enter_context(start_member(cluster, task, member, options)))
                stack.callback(processes[-1].terminate)
        wait_for_exits(processes)
        for task in TASKS:
            with Client(cluster / "auditors" / "auditor-0", task=task) as client:
                print_models(client)


if __name__ == "__main__":
    main()
