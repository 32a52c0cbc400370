"""Known issues of replays and of the access log."""

import asyncio
import logging
import os
from contextlib import suppress
from types import SimpleNamespace

import pytest

from fedvault.audit.checks import CheckError
from fedvault.audit.verify import verify_export
from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.blobs import Blob, BlobHeader
from fedvault.formats.requests import ReadShard
from fedvault.network.server import Call, Reply
from fedvault.runtime.log_writer import NonBlockingHandler
from fedvault.services.access_log import AccessLog
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT
from tests.cluster.task_support import OUTSIDER, PARTICIPANT_OPTIONS, PARTICIPANTS, create_task
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.bundles import AuditedConsortium
from tests.support.consortium import create_genesis


@known_issue
@pytest.mark.plaintext("any participant may replay a masked round")
def test_member_that_runs_an_aggregator_replays_a_round(cluster):
    cluster.run_round()
    assert "member-00" in cluster.genesis.config.aggregators
    result = cluster.run_cli("audit", "replay", "--round", 1, home="member-00", expected_status=None)
    if "may not read updates other than its own" in result.get("message", ""):
        raise KnownIssueError("the replay is refused")
    assert result["matches"]


@known_issue
def test_repair_reads_no_shard_without_a_line_if_neither_log_nor_disk_takes_it(monkeypatch, tmp_path):
    config = create_genesis(4).config
    server = SimpleNamespace(handler=lambda call: Reply(None, b"shard"))
    AccessLog(server, config, lambda: config, data_directory=tmp_path / "missing")
    request = ReadShard(Blob(BlobHeader(1, "member-03", 1, config.storage.code), bytes(32)), 0, 0, 1, False)
    call = Call(config.nodes[0].endpoint.public_key, request, peer_address="127.0.0.1")
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open(write_descriptor, "w"), monkeypatch.context() as patch, suppress(UnavailableError):
        handler = NonBlockingHandler(write_descriptor)
        handler.setLevel(logging.CRITICAL)
        patch.setattr(logging.root, "handlers", [handler])
        assert asyncio.run(server.handler(call)).body == b"shard"
        raise KnownIssueError(
            "the shard is sent, although neither the log nor the data directory takes its line"
        )


@known_issue
def test_bundle_with_a_false_exclusion_as_unreadable_fails(tmp_path):
    """The aggregators sign the exclusion without a failed read."""
    consortium = AuditedConsortium()
    for index in range(4):
        consortium.submit(index)
    consortium.close()
    consortium.exclude_unreadable("member-03")
    consortium.certify(consortium.aggregate())
    bundle = consortium.export_rounds(tmp_path / "bundle", 1)
    with suppress(CheckError):
        report = verify_export(bundle, consortium.genesis)
        assert (report.matches, report.rounds[0].excluded[0].status) == (None, "attested")
        raise KnownIssueError("the exclusion is neither verified nor refuted")


@known_issue
def test_participant_that_joined_later_reads_an_earlier_model(create_cluster):
    cluster = create_cluster(rounds={"key_rotation_rounds": 1})
    expected = create_task(cluster, "private", *PARTICIPANT_OPTIONS).fingerprint
    for _ in range(2):
        cluster.run_round(PARTICIPANTS, "private")
    execute_proposal(cluster, "--task", "private", "--participant", OUTSIDER)
    cluster.run_cli("keys", "sync")
    try:
        assert cluster.get_client(OUTSIDER, "private").get_model(0, timeout=TIMEOUT).fingerprint == expected
    except RefusedError as error:
        assert "lacks generation" in str(error)
        raise KnownIssueError("no reader may share the model's key with the participant") from error
