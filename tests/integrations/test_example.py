import os
import subprocess
import sys
from pathlib import Path

import pytest

pytest.importorskip("peft")

EXAMPLES = Path(__file__).parents[2] / "examples"


def test_example_lowers_the_loss_although_one_member_scales_its_update(tmp_path):
    command = [
        sys.executable,
        EXAMPLES / "finetune" / "run.py",
        "--rounds=1",
        "--steps=2",
        "--update-scale=100",
    ]
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    result = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=True)
    initial_loss, final_loss = (float(line.split()[-1]) for line in result.stdout.splitlines())
    assert final_loss < initial_loss
    assert not list(tmp_path.glob("fedvault-example-*"))


@pytest.mark.skipif(not Path("/usr/share/games/fortunes/law").exists(), reason="needs Debian's `fortunes`")
def test_two_base_models_are_fine_tuned_at_once_and_every_script_exits(tmp_path):
    """Every round needs all 4 updates, so that the result does not depend on the host's speed."""
    command = [
        sys.executable,
        EXAMPLES / "tasks" / "run.py",
        "--rounds=2",
        "--steps=3",
        "--held-out-blocks=2",
    ]
    command += ["--deadline=3", "--step-delay=3", "--min-updates=4"]
    command += ["--base-models", "distilbert/distilgpt2", "openai-community/gpt2"]
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    result = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=True)
    rows = [line.split() for line in result.stdout.splitlines()]
    assert [(row[0], row[2], row[4]) for row in rows] == [
        (task, str(number), "computers,law,medicine,science" if number else "-")
        for task in ("default", "second")
        for number in range(3)
    ]
    losses = [[float(value) for value in row[7::2]] for row in rows]
    assert all(len(values) == 4 for values in losses)
    assert sum(losses[2]) < sum(losses[0]) and sum(losses[5]) < sum(losses[3])
    assert not list(tmp_path.glob("fedvault-example-*"))
