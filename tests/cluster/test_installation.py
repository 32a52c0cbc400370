"""Installation outside the checkout. These tests use the package index, so CI selects them explicitly."""

import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import tomllib
from functools import partial
from pathlib import Path

import pytest
from packaging.requirements import Requirement

from tests.cluster.harness import write_small_layout

CHECKOUT = Path(__file__).parents[2]

pytestmark = pytest.mark.skipif(
    not os.environ.get("FEDVAULT_TEST_INSTALLATION"), reason="set FEDVAULT_TEST_INSTALLATION=1"
)


def run_in_directory(directory, *command):
    environment = {key: value for key, value in os.environ.items() if key != "PYTHONPATH"}
    return subprocess.run(
        command, cwd=directory, env=environment, check=True, stdout=subprocess.PIPE, text=True
    ).stdout


@pytest.fixture
def run_program(tmp_path):
    """A function that runs a command in `tmp_path`, which has the new virtual environment `venv`."""
    run_in_directory(tmp_path, sys.executable, "-m", "venv", "venv")
    return partial(run_in_directory, tmp_path)


def install_as_in_dockerfile(directory, run_program):
    """Run the build stage's COPY and pip steps. That needs no container engine, and tests no image."""
    stage = (CHECKOUT / "Dockerfile").read_text().split("\nFROM ")[1]
    included = re.findall(r"^!(.+)$", (CHECKOUT / ".dockerignore").read_text(), re.MULTILINE)
    for *sources, destination in map(str.split, re.findall(r"^COPY (.+)$", stage, re.MULTILINE)):
        for source in sources:
            assert source in included
            copy = shutil.copytree if (CHECKOUT / source).is_dir() else shutil.copy
            copy(CHECKOUT / source, directory / destination)
    (arguments,) = re.findall(r"/opt/fedvault/bin/pip (.+)$", stage, re.MULTILINE)
    run_program("venv/bin/pip", *shlex.split(arguments))


@pytest.mark.parametrize("source", ["wheel", "git", "dockerfile"])
def test_installed_package_runs_the_demo(tmp_path, run_program, source):
    if source == "wheel":
        run_program("venv/bin/pip", "wheel", "--quiet", "--no-deps", CHECKOUT)
        run_program("venv/bin/pip", "install", "--quiet", *tmp_path.glob("fedvault-*-py3-none-any.whl"))
    elif source == "git":
        run_program("venv/bin/pip", "install", "--quiet", f"git+{CHECKOUT.as_uri()}")
    else:
        install_as_in_dockerfile(tmp_path, run_program)
    (package,) = tmp_path.glob("venv/lib/*/site-packages/fedvault")
    assert (package / "py.typed").exists() and (package / "monitor" / "style.css").exists()
    options = ["--members", "4", "--rounds", "1", "--layout", write_small_layout(tmp_path, 512)]
    assert "Every check passed" in run_program("venv/bin/fedvault", "demo", *options)


def test_dependencies_of_other_systems_suffice_to_verify_a_bundle(cluster, tmp_path, run_program):
    project = tomllib.loads((CHECKOUT / "pyproject.toml").read_text())["project"]
    requirements = [
        f"{item.name}{item.specifier}"
        for item in map(Requirement, project["dependencies"])
        if not item.marker or item.marker.evaluate({"sys_platform": "darwin"})
    ]
    run_program("venv/bin/pip", "install", "--quiet", *requirements)
    run_program("venv/bin/pip", "install", "--quiet", "--no-deps", CHECKOUT)
    assert not re.search("uvloop|pyeclib", run_program("venv/bin/pip", "list"))
    cluster.run_round()
    cluster.run_cli("audit", "export", "--round", 1, "--output", tmp_path / "bundle")
    verify = ["audit", "verify", "bundle", "--genesis", cluster.genesis_path, "--json"]
    assert json.loads(run_program("venv/bin/fedvault", *verify))["matches"]
