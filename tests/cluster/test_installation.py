"""Installation outside the checkout. These tests use the package index, so CI selects them explicitly."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cluster.harness import write_small_layout

CHECKOUT = Path(__file__).parents[2]


@pytest.mark.skipif(
    not os.environ.get("FEDVAULT_TEST_INSTALLATION"), reason="set FEDVAULT_TEST_INSTALLATION=1"
)
@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installed_package_runs_the_demo(tmp_path, source):
    environment = {key: value for key, value in os.environ.items() if key != "PYTHONPATH"}

    def run_program(*command):
        return subprocess.run(
            command, cwd=tmp_path, env=environment, check=True, stdout=subprocess.PIPE, text=True
        ).stdout

    run_program(sys.executable, "-m", "venv", "venv")
    requirement = f"git+{CHECKOUT.as_uri()}"
    if source == "wheel":
        run_program("venv/bin/pip", "wheel", "--quiet", "--no-deps", CHECKOUT)
        (requirement,) = tmp_path.glob("fedvault-*-py3-none-any.whl")
    run_program("venv/bin/pip", "install", "--quiet", requirement)
    (package,) = tmp_path.glob("venv/lib/*/site-packages/fedvault")
    assert (package / "py.typed").exists() and (package / "monitor" / "style.css").exists()
    output = run_program(
        "venv/bin/fedvault",
        "demo",
        "--members",
        "4",
        "--rounds",
        "1",
        "--layout",
        write_small_layout(tmp_path),
    )
    assert "Every check passed" in output
