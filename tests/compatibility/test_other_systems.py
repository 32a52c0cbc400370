"""Offline verification without what only Linux has. No test runs on another system."""

import os
from pathlib import Path

from tests.cluster.harness import run_cli

ENVIRONMENT = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1] / "support" / "other_systems")}


def test_export_verifies_and_other_commands_name_what_they_need(cluster, tmp_path):
    cluster.run_round()
    cluster.run_cli("audit", "export", "--round", 1, "--output", tmp_path / "bundle")
    verify = ["audit", "verify", tmp_path / "bundle", "--genesis", cluster.genesis_path, "--json"]
    assert run_cli(*verify, env=ENVIRONMENT).json["matches"]
    assert "audit" in run_cli("--help", env=ENVIRONMENT).stdout
    result = run_cli("round", "show", "--home", cluster.get_home(), env=ENVIRONMENT, expected_status=2)
    assert "needs Linux" in result.stderr
