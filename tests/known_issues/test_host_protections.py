"""Known issues of the access log and of core dumps."""

import logging
import os
import subprocess
import sys
from types import SimpleNamespace

from fedvault.errors import UnavailableError
from fedvault.formats.blobs import Blob, BlobHeader
from fedvault.formats.requests import ReadShard
from fedvault.network.server import Call, Reply
from fedvault.runtime.log_writer import NonBlockingHandler
from fedvault.services import access_log
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.consortium import create_genesis
from tests.unit.network.support import run_async


@known_issue
@run_async
async def test_no_blob_is_served_without_a_line_in_the_access_log(monkeypatch):
    """The log is a pipe whose reader has exited. It stays open for the handler's thread."""
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    handler = NonBlockingHandler(write_descriptor)
    monkeypatch.setattr(access_log.logger, "handlers", [handler])
    monkeypatch.setattr(access_log.logger, "propagate", False)
    assert access_log.logger.isEnabledFor(logging.INFO)
    config, server = create_genesis(4).config, SimpleNamespace(handler=lambda call: Reply(None, b"bytes"))
    access_log.AccessLog(server, config, lambda: config)
    blob = Blob(BlobHeader(1, "member-03", 1, config.storage.code), bytes(32))
    try:
        reply = await server.handler(Call(config.members[0].client_key, ReadShard(blob, 0, 0, 1, False)))
    except UnavailableError:
        return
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
