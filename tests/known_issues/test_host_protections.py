"""Known issues of the access log and of core dumps."""

import logging
import os
import subprocess
import sys

from fedvault.errors import UnavailableError
from fedvault.runtime.log_writer import NonBlockingHandler
from fedvault.services import access_log
from tests.known_issues.support import KnownIssueError, known_issue
from tests.unit.network.support import run_async, wait_until
from tests.unit.test_access_log import FIRST, LoggedServer, create_read


@known_issue
@run_async
async def test_no_blob_is_served_without_a_line_in_the_access_log(caplog, clock, monkeypatch):
    """The log is a pipe whose reader has exited."""
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    handler = NonBlockingHandler(write_descriptor)
    monkeypatch.setattr(access_log.logger, "handlers", [handler])
    monkeypatch.setattr(access_log.logger, "propagate", False)
    assert access_log.logger.isEnabledFor(logging.INFO)
    try:
        reply = await LoggedServer(caplog, clock).read(FIRST.client_key, create_read(1))
    except UnavailableError:
        return
    finally:
        # The handler's thread must not write to a later file with the same descriptor.
        await wait_until(lambda: not handler._backlog)
        os.close(write_descriptor)
    assert reply.body == b"bytes"
    raise KnownIssueError("the shard is sent, and its line is lost")


@known_issue
def test_process_with_a_client_dumps_no_memory(create_cluster):
    """The kernel ignores RLIMIT_CORE if it pipes a dump to a program, so only the filter applies."""
    script = """
import sys
from pathlib import Path
from fedvault import Client
path = Path("/proc/self/coredump_filter")
path.write_text("0x33")
with Client(sys.argv[1]):
    print(path.read_text())
"""
    command = [sys.executable, "-c", script, create_cluster(start=False).get_home("member-00")]
    dump_filter = int(subprocess.run(command, check=True, capture_output=True, text=True).stdout, 16)
    if dump_filter == 0x33:
        raise KnownIssueError("a core dump has the process's keys and plaintext")
    assert dump_filter == 0
