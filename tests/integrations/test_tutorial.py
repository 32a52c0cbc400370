"""Runs every block of docs/tutorial.md in one shell. Only the base model and the first port are replaced."""

import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

pytest.importorskip("peft")

import torch
from peft import AutoPeftModelForCausalLM
from tokenizers import Tokenizer, models, pre_tokenizers, trainers
from transformers import GPT2Config, GPT2LMHeadModel, PreTrainedTokenizerFast

from examples.finetune.notes import generate_held_out_notes
from fedvault.local_cluster.ports import is_port_free, reserve_ports
from tests.cluster.harness import run_cli, wait_until
from tests.integrations.training import PRETRAINED_MODEL

REPOSITORY = Path(__file__).parents[2]
PORT_COUNT = 5
SCRIPT_TIMEOUT_SECONDS = 900


def save_tiny_base_model(directory):
    """Return the tokenizer. The default adapter of this model has 3,072 values, which suffice for masks."""
    words = Tokenizer(models.WordLevel(unk_token="[UNK]"))
    words.pre_tokenizer = pre_tokenizers.Whitespace()
    words.train_from_iterator(
        generate_held_out_notes(), trainers.WordLevelTrainer(special_tokens=["[EOS]", "[UNK]"])
    )
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=words, eos_token="[EOS]", pad_token="[EOS]")
    tokenizer.save_pretrained(directory)
    torch.manual_seed(0)
    config = GPT2Config(
        vocab_size=len(tokenizer),
        n_positions=64,
        n_embd=48,
        n_layer=2,
        n_head=2,
        bos_token_id=0,
        eos_token_id=0,
    )
    GPT2LMHeadModel(config).save_pretrained(directory)
    return tokenizer


def read_script(replacements):
    page = (REPOSITORY / "docs" / "tutorial.md").read_text()
    blocks = re.findall(r"^```sh\n(.*?)^```$", page, re.DOTALL | re.MULTILINE)
    assert 2 * len(blocks) == page.count("```")
    script = "".join(blocks)
    for old, new in replacements.items():
        assert script.count(old) == 1, old
        script = script.replace(old, new)
    return script


def run_script(script, directory):
    """Run `script` on standard input, as in a terminal, and kill whatever it leaves running."""
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
    options = {"cwd": directory, "env": environment, "text": True, "start_new_session": True}
    with subprocess.Popen(["bash", "-eu"], stdin=subprocess.PIPE, **options) as shell:
        try:
            shell.communicate(script, SCRIPT_TIMEOUT_SECONDS)
        finally:
            with suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
            for path in directory.glob("pilot/*.log"):
                print(path.name, path.read_text()[-2000:], file=sys.stderr)
    assert shell.returncode == 0


def test_tutorial_ends_with_a_trained_model_of_masked_rounds_and_its_proof(tmp_path):
    tokenizer, pilot = save_tiny_base_model(tmp_path / "base"), tmp_path / "pilot"
    (tmp_path / "examples").symlink_to(REPOSITORY / "examples")
    with reserve_ports(PORT_COUNT) as port:
        replacements = {PRETRAINED_MODEL: str(tmp_path / "base"), "port=29400": f"port={port}"}
        run_script(read_script(replacements), tmp_path)
        wait_until(lambda: all(map(is_port_free, range(port, port + PORT_COUNT))))

    bundle, proof = (
        run_cli("audit", "verify", name, "--genesis", "genesis.json", "--json", cwd=pilot).json
        for name in ("bundle-3", "proof-3")
    )
    assert (bundle["matches"], proof["is_proof_only"]) == (True, True)
    (replayed,), (proven,) = bundle["rounds"], proof["rounds"]
    assert (replayed["privacy"], len(replayed["inputs"])) == ("masked", 4)
    assert proven["fingerprint"] == replayed["fingerprint"]

    batch = tokenizer(
        generate_held_out_notes(), truncation=True, max_length=24, return_tensors="pt"
    ).input_ids
    with torch.no_grad():
        initial_loss, final_loss = (
            AutoPeftModelForCausalLM.from_pretrained(pilot / name)(batch, labels=batch).loss
            for name in ("model-0", "model-3")
        )
    assert final_loss < initial_loss
