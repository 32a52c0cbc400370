import json
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import click
import numpy as np
import pytest

from fedvault.adapters.reader import create_spec
from fedvault.adapters.writer import save_adapter
from fedvault.cli.main import root, run_command
from fedvault.cli.output import format_table
from fedvault.errors import IntegrityError
from fedvault.local_cluster.reference import check_model, compute_clipped_mean
from tests.cluster.harness import SMALL_MODEL, run_cli

DOCS = Path(__file__).parents[3] / "docs"


def list_commands(group=root, path=()):
    for name in group.list_commands(click.Context(group)):
        command = group.get_command(click.Context(group), name)
        if isinstance(command, click.Group):
            yield from list_commands(command, (*path, name))
        else:
            yield (*path, name), command


COMMANDS = dict(list_commands())


def test_help_imports_no_heavy_library():
    script = (
        "import sys; from fedvault.cli.main import run_command; run_command(['--help']); print(*sys.modules)"
    )
    output = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout
    assert "submit" in output
    assert not {"numpy", "cryptography", "asyncio", "rich", "msgspec", "nacl"} & set(output.split())


@pytest.mark.parametrize("path", COMMANDS, ids=" ".join)
def test_command_has_help_with_an_example_and_a_json_option(path, capsys):
    assert run_command([*path, "--help"]) == 0
    output = capsys.readouterr().out
    assert f"fedvault {' '.join(path)}" in output.partition("Example")[2]
    assert "--json" in output or path == ("completion",)


@pytest.mark.parametrize("page", sorted(path.name for path in DOCS.glob("*.md")))
def test_documented_commands_use_existing_options(page):
    text = (DOCS / page).read_text().replace("\\\n", " ")
    code = "".join(text.split("```")[1::2])
    for line in re.findall(r"^(?:sudo .*?)?fedvault ([^#\n]*)", code, re.MULTILINE):
        words = shlex.split(line)
        command = COMMANDS.get(tuple(words[:1])) or COMMANDS[tuple(words[:2])]
        options = {option for parameter in command.params for option in parameter.opts}
        assert {word for word in words if word.startswith("--")} <= options, line


@pytest.mark.parametrize(
    ("arguments", "expected_phrase"),
    [
        ("nonsense", "No such command"),
        ("round show --bogus", "--bogus"),
        ("round show", "--home"),
        ("round show --home {missing}", "does not exist"),
        ("round show --home {empty}", "no identity.json, expected a home"),
        ("--home {empty} round show", "--home must follow the subcommand"),
        ("--timeout=3 round show", "--timeout must follow the subcommand"),
        ("round show x --home {empty}", "'x'"),
        ("round show --home {empty} --timeout nan", "--timeout"),
        ("round show --home {empty} --timeout -1", "--timeout"),
        ("submit {model} --home {empty}", "--round"),
        ("cluster init {missing}", "--model"),
        ("cluster init {missing} --model {model} --members 3", "--members"),
        ("cluster init {missing} --model {model} --members 1000", "1000"),
        ("cluster init {missing} --model {model} --base-port 65534", "base port"),
        ("cluster init {model} --model {model}", "already exists"),
        ("cluster init {model}/README.md/cluster --model {model}", "README.md"),
        ("cluster start {empty}", "cluster init"),
        ("cluster stop {missing}", "cluster init"),
        ("found member --home {missing} --name a --region b --host http://a.example", "HOST:PORT"),
        ("found show {model}/README.md", "README.md"),
    ],
)
def test_bad_input_exits_2_with_a_json_error(arguments, expected_phrase, tmp_path, capsys, monkeypatch):
    monkeypatch.delenv("FEDVAULT_HOME", raising=False)
    words = [
        word.format(empty=tmp_path, missing=tmp_path / "missing", model=SMALL_MODEL)
        for word in arguments.split()
    ]
    assert run_command([*words, "--json"]) == 2
    error = json.loads(capsys.readouterr().out)
    assert error["error"] == "invalid_input"
    assert expected_phrase in error["message"]
    assert run_command(words) == 2
    captured = capsys.readouterr()
    assert (captured.out, expected_phrase in captured.err) == ("", True)
    assert list(tmp_path.iterdir()) == []


def test_table_escapes_control_characters():
    lines = list(format_table(["reason", "count"], [("\x1b[2Jé\nforged\u202e", 1), (None, 22)]))
    assert [line.split() for line in lines] == [
        ["REASON", "COUNT"],
        ["\\x1b[2Jé\\nforged\\u202e", "1"],
        ["-", "22"],
    ]
    assert lines[0].index("COUNT") == lines[2].index("22")


def test_shell_completion():
    assert "_FEDVAULT_COMPLETE" in run_cli("completion", "zsh").stdout
    variables = {
        "_FEDVAULT_COMPLETE": "bash_complete",
        "COMP_WORDS": "fedvault cluster st",
        "COMP_CWORD": "2",
    }
    assert run_cli(env=os.environ | variables).stdout.split() == ["plain,start", "plain,status", "plain,stop"]


def test_demo_reference_clips_and_detects_a_small_error():
    updates = {"a": 2.0, "b": 2.0, "c": 11.0}
    expected = compute_clipped_mean(
        {"t": np.ones(1, np.float32)},
        {"a": 1, "b": 1, "c": 2},
        lambda member: {"t": np.full(1, updates[member], np.float32)},
    )
    check_model({"t": np.full(1, 2.5, np.float32)}, expected)
    with pytest.raises(IntegrityError, match="differs"):
        check_model({"t": np.full(1, 2.500001, np.float32)}, expected)


@pytest.mark.parametrize("options", [[], ["--json"]])
def test_standard_output_on_a_full_disk_gives_the_status_of_a_temporary_error(tmp_path, options):
    spec, payload = create_spec(SMALL_MODEL)
    save_adapter(tmp_path, payload, spec)
    with open("/dev/full", "w") as output:
        command = [sys.executable, "-m", "fedvault", "fingerprint", tmp_path, *options]
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
    assert (result.returncode, result.stderr) == (4, "Error: [Errno 28] No space left on device\n")


@pytest.mark.parametrize("arguments", [["fingerprint", "."], ["--help"], ["--version"]])
def test_closed_pipe_exits_with_4(tmp_path, arguments):
    spec, payload = create_spec(SMALL_MODEL)
    save_adapter(tmp_path, payload, spec)
    with subprocess.Popen(["true"], stdin=subprocess.PIPE) as reader:
        reader.wait()
        command = [sys.executable, "-m", "fedvault", *arguments]
        result = subprocess.run(command, cwd=tmp_path, stdout=reader.stdin, stderr=subprocess.PIPE, text=True)
    assert (result.returncode, result.stderr) == (4, "Error: [Errno 32] Broken pipe\n")


@pytest.mark.parametrize("descriptor", [0, 1, 2])
def test_event_loop_closes_in_a_process_without_a_standard_descriptor(descriptor):
    script = f"import os, fedvault.runtime.loop as m; os.close({descriptor}); m.create_event_loop().close()"
    assert subprocess.run([sys.executable, "-c", script]).returncode == 0
