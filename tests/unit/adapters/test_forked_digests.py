"""A forked child computes a base model's digest after its parent has."""

import subprocess
import sys

import numpy as np
from safetensors.numpy import save_file

SCRIPT = """
import os, signal, sys
from pathlib import Path
from fedvault.adapters.base_model import compute_base_digest

digest = compute_base_digest(Path(sys.argv[1]))
if os.fork() == 0:
    signal.alarm(60)
    os._exit(compute_base_digest(Path(sys.argv[1])) != digest)
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""


def test_forked_child_computes_the_digest_of_its_parent(tmp_path):
    save_file({"weight": np.arange(2**20, dtype=np.float32)}, tmp_path / "model.safetensors")
    assert subprocess.run([sys.executable, "-c", SCRIPT, tmp_path]).returncode == 0
