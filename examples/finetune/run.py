"""Members fine-tune distilgpt2 through a local cluster. Prints the held-out loss of each global model."""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import torch
from member import compute_loss, load_base_model, load_tokenizer
from notes import generate_held_out_notes
from peft import LoraConfig, PeftModel, get_peft_model

from fedvault import Client, UnavailableError


def run_fedvault(*arguments: object) -> None:
    subprocess.run([sys.executable, "-m", "fedvault", *map(str, arguments)], check=True, stdout=sys.stderr)


def create_cluster(directory: Path, options: argparse.Namespace) -> Path:
    torch.manual_seed(0)
    lora_config = LoraConfig(
        task_type="CAUSAL_LM", r=8, lora_alpha=16, target_modules=["c_attn"], fan_in_fan_out=True
    )
    get_peft_model(load_base_model(), lora_config).save_pretrained(directory / "initial")
    members = "".join(f'[[members]]\nname = "member-{index:02}"\n' for index in range(options.members))
    config_path = directory / "consortium.toml"
    # Every round waits for all members, so the result does not depend on their speed.
    config_path.write_text(
        f"[rounds]\nmin_updates = {options.members}\n"
        f'[aggregation]\nrule = "{options.rule}"\nprivacy = "{options.privacy}"\n{members}'
    )
    cluster = directory / "cluster"
    run_fedvault("cluster", "init", cluster, "--model", directory / "initial", "--config", config_path)
    return cluster


def start_member(cluster: Path, index: int, options: argparse.Namespace) -> subprocess.Popen[bytes]:
    update_scale = options.update_scale if index == options.members - 1 else 1.0
    command = [sys.executable, str(Path(__file__).with_name("member.py"))]
    command += [f"--home={cluster}/members/member-{index:02}", f"--index={index}"]
    command += [f"--rounds={options.rounds}", f"--steps={options.steps}", f"--update-scale={update_scale}"]
    return subprocess.Popen(command, env={**os.environ, "OMP_NUM_THREADS": "1"})


def wait_for_model(client: Client, round_number: int, members: list[subprocess.Popen[bytes]]) -> Any:
    while not any(member.poll() for member in members):
        try:
            return client.wait_for_model(round_number, timeout=10)
        except UnavailableError:
            continue
    sys.exit("A member's process failed.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--steps", type=int, default=10, help="optimizer steps per member and round")
    parser.add_argument("--rule", default="scaled_clipped_mean", help="the aggregation rule")
    parser.add_argument("--privacy", default="masked", help="plaintext, for the rules mean and trimmed_mean")
    parser.add_argument("--update-scale", type=float, default=1.0, help="multiplies the last member's delta")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    torch.set_num_threads(2)

    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fedvault-example-")))
        cluster = create_cluster(directory, options)
        stack.callback(run_fedvault, "cluster", "stop", cluster)
        run_fedvault("cluster", "start", cluster)
        members = []
        for index in range(options.members):
            members.append(stack.enter_context(start_member(cluster, index, options)))
            stack.callback(members[-1].terminate)

        client = stack.enter_context(Client(cluster / "auditors" / "auditor-0"))
        tokenizer, notes = load_tokenizer(), generate_held_out_notes()
        for round_number in range(options.rounds + 1):
            global_model = wait_for_model(client, round_number, members)
            global_model.save(directory / "global")
            model = PeftModel.from_pretrained(load_base_model(), directory / "global")
            with torch.no_grad():
                loss = compute_loss(model, tokenizer, notes).item()
            print(
                f"model {round_number}  {global_model.fingerprint[:16]}  held-out loss {loss:.4f}", flush=True
            )
        for member in members:
            member.wait()


if __name__ == "__main__":
    main()
