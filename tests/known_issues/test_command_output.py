"""Known issues of where a command writes, and of which claims it prints."""

import asyncio
import os
import stat
import subprocess
import sys
from contextlib import suppress
from types import SimpleNamespace

from fedvault.client import ledger_reads
from fedvault.errors import InvalidInputError
from fedvault.formats.requests import Status
from fedvault.runtime.files import write_file
from tests.cluster.harness import SMALL_MODEL
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.consortium import Consortium


@known_issue
def test_output_replaces_no_fifo(tmp_path):
    """`update get --output` writes in this way, also to a device such as /dev/null."""
    os.mkfifo(path := tmp_path / "output")
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK)), suppress(OSError, InvalidInputError):
        write_file(path, b"plaintext", mode=0o600, is_private=True)
    if stat.S_ISREG(path.stat().st_mode):
        raise KnownIssueError("the FIFO is now a file with the plaintext")


@known_issue
def test_unwritable_json_output_is_no_integrity_failure():
    command = [sys.executable, "-m", "fedvault", "fingerprint", SMALL_MODEL, "--json"]
    with open("/dev/full", "w") as output:
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
    if "Traceback" in result.stderr and "No space left" in result.stderr:
        raise KnownIssueError(f"a traceback, and the exit status {result.returncode}")
    assert result.returncode == 4


@known_issue
def test_one_validator_does_not_choose_the_printed_deadline():
    async def get_status(endpoint, *arguments, **options):
        return Status("ready", 1, 1, 0.0, deadline_at=5.0 if endpoint == "liar" else 600.0)

    endpoints, pool = ["liar", "north", "south", "west"], SimpleNamespace(call=get_status)
    validators = SimpleNamespace(endpoints=endpoints, honest_count=2, pool=pool)
    ledger, head = SimpleNamespace(validators=validators, task="default"), Consortium().create_ledger().head
    deadline = asyncio.run(ledger_reads.get_round(ledger, 1, head)).deadline_at
    if deadline == 5:
        raise KnownIssueError("`round show` prints the first validator's claim")
    assert deadline == 600
