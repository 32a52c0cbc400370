"""Known issues of replays and of the access log."""

import asyncio
import logging
import os
from contextlib import suppress
from types import SimpleNamespace

from fedvault.errors import UnavailableError
from fedvault.formats.blobs import Blob, BlobHeader
from fedvault.formats.requests import ReadShard
from fedvault.network.server import Call, Reply
from fedvault.runtime.log_writer import NonBlockingHandler
from fedvault.services.access_log import AccessLog
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.consortium import create_genesis


@known_issue
def test_member_that_runs_an_aggregator_replays_a_round(cluster):
    cluster.run_round()
    assert "member-00" in cluster.genesis.config.aggregators
    result = cluster.run_cli("audit", "replay", "--round", 1, home="member-00", expected_status=None)
    if "may not read updates other than its own" in result.get("message", ""):
        raise KnownIssueError("the replay is refused")
    assert result["matches"]


@known_issue
def test_repair_reads_no_shard_without_a_line_in_the_access_log(monkeypatch):
    config = create_genesis(4).config
    server = SimpleNamespace(handler=lambda call: Reply(None, b"shard"))
    AccessLog(server, config, lambda: config)
    request = ReadShard(Blob(BlobHeader(1, "member-03", 1, config.storage.code), bytes(32)), 0, 0, 1, False)
    call = Call(config.nodes[0].endpoint.public_key, request, peer_address="127.0.0.1")
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open(write_descriptor, "w"), monkeypatch.context() as patch, suppress(UnavailableError):
        handler = NonBlockingHandler(write_descriptor)
        handler.setLevel(logging.CRITICAL)
        patch.setattr(logging.root, "handlers", [handler])
        assert asyncio.run(server.handler(call)).body == b"shard"
        raise KnownIssueError("the shard is sent, although the log has no reader")
