import os
import subprocess
import sys
from pathlib import Path

import pytest

pytest.importorskip("peft")

EXAMPLE = Path(__file__).parents[2] / "examples" / "finetune" / "run.py"


def test_example_lowers_the_loss_although_one_member_scales_its_update(tmp_path):
    command = [sys.executable, EXAMPLE, "--rounds=1", "--steps=2", "--update-scale=100"]
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    result = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=True)
    initial_loss, final_loss = (float(line.split()[-1]) for line in result.stdout.splitlines())
    assert final_loss < initial_loss
    assert not list(tmp_path.glob("fedvault-example-*"))
