"""Runs the quick start from the README's own text."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

pytest.importorskip("peft")

import torch
from peft import AutoPeftModelForCausalLM
from transformers import AutoTokenizer

from tests.cluster.harness import run_cli
from tests.integrations.training import PRETRAINED_MODEL

README = Path(__file__).parents[2] / "README.md"


def test_quick_start_ends_with_a_trained_model_1(tmp_path):
    script = re.search(r"^## Quick start$.*?^```sh$(.*?)^```$", README.read_text(), re.DOTALL | re.MULTILINE)[
        1
    ]
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
    try:
        # On standard input, as in a terminal, where a command could consume the following lines.
        subprocess.run(["bash", "-e"], input=script, text=True, cwd=tmp_path, env=environment, check=True)
        processes = run_cli("cluster", "status", tmp_path / "cluster", "--json").json["processes"]
        assert {process["state"] for process in processes} == {"down"}
    finally:
        run_cli("cluster", "stop", tmp_path / "cluster", expected_status=None)

    tokenizer = AutoTokenizer.from_pretrained(PRETRAINED_MODEL)
    tokens = tokenizer("The patient was given aspirin.", return_tensors="pt").input_ids
    with torch.no_grad():
        initial_loss, final_loss = (
            AutoPeftModelForCausalLM.from_pretrained(tmp_path / name)(tokens, labels=tokens).loss
            for name in ("model-0", "model-1")
        )
    assert final_loss < initial_loss
