"""Founding refuses what the consortium could not use, and reads no more of a file than its limit."""

import json
import subprocess
import sys

import pytest

from fedvault.adapters import reader
from fedvault.cli import main
from fedvault.errors import InvalidInputError
from fedvault.founding.settings import convert_settings
from fedvault.local_cluster.synthetic import load_layout
from tests.cluster.harness import SMALL_MODEL, run_cli, write_small_layout

MAX_DATA_BYTES = 2**30


def test_layout_whose_updates_submit_refuses_is_refused(tmp_path):
    tensors = [[f"{'a' * 200}.{index}.lora_A.weight", [1, 1]] for index in range(70_000)]
    (path := tmp_path / "layout.json").write_text(json.dumps({"dtype": "float32", "tensors": tensors}))
    with pytest.raises(InvalidInputError, match="70000 tensors need a safetensors header"):
        load_layout(path)


def test_adapter_whose_float32_header_exceeds_the_limit_is_refused(monkeypatch):
    monkeypatch.setattr(reader, "MAX_HEADER_BYTES", 64)
    with pytest.raises(InvalidInputError, match="need a safetensors header"):
        reader.create_spec(SMALL_MODEL)


def test_member_has_at_most_64_storage_nodes(tmp_path):
    convert_settings({"members": [{"name": "north", "storage_nodes": 64}]})
    with pytest.raises(InvalidInputError, match="64"):
        convert_settings({"members": [{"name": "north", "storage_nodes": 65}]})
    options = ["--name", "north", "--region", "eu", "--host", "127.0.0.1", "--storage-nodes", 65]
    assert "64" in run_cli("found", "member", *options, "--home", tmp_path / "home", expected_status=2).stderr


def run_with_data_limit(*arguments):
    script = (
        f"import resource; resource.setrlimit(resource.RLIMIT_DATA, ({MAX_DATA_BYTES},) * 2);"
        "from fedvault.cli.main import main; main()"
    )
    return subprocess.run([sys.executable, "-c", script, *arguments], capture_output=True, text=True)


def test_oversized_layout_of_a_task_is_refused_before_its_allocation(tmp_path):
    tensors = [["layer.lora_A.weight", [1, 2**29]], ["layer.lora_B.weight", [8, 1]]]
    (path := tmp_path / "layout.json").write_text(json.dumps({"dtype": "float32", "tensors": tensors}))
    options = ["--create-task", "large", "--layout", path, "--reason", "test", "--home", tmp_path]
    result = run_with_data_limit("governance", "propose", *options)
    assert result.returncode == 2 and f"expected at most {2**29}" in result.stderr


@pytest.mark.parametrize("option", ["--config", "--layout"])
def test_endless_file_is_refused(tmp_path, option):
    options = {"--layout": write_small_layout(tmp_path)} | {option: "/dev/zero"}
    arguments = [
        "cluster",
        "init",
        tmp_path / "cluster",
        *(item for pair in options.items() for item in pair),
    ]
    result = run_with_data_limit(*arguments)
    assert result.returncode == 2 and "/dev/zero: expected a file of at most" in result.stderr


def test_command_without_memory_reports_one_line(monkeypatch, capsys):
    monkeypatch.setattr(main.root, "main", lambda *arguments, **options: bytes(2**62))
    assert main.run_command(["--json"]) == 4
    assert "out of memory" in json.loads(capsys.readouterr().out)["message"]
