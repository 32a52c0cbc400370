"""Known issues on links that are too slow for their transfers."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

from fedvault.client.signed_updates import send_shard
from fedvault.errors import UnavailableError
from fedvault.network.client_connection import ClientConnection
from fedvault.remote.transfers import MIN_HOLDER_BYTES_PER_SECOND
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.model_publication import list_pull_requests
from tests.unit.network.slow_bodies import BODY_BYTES, TIMEOUT, run_reads


@known_issue
def test_read_from_a_holder_below_the_minimum_rate_finishes(monkeypatch):
    """An attempt that fails thus has read no slice, and counts towards the update's exclusion."""
    monkeypatch.setattr(ClientConnection, "open_socket", lambda *_: asyncio.Event().wait())
    (failure_time,) = run_reads(MIN_HOLDER_BYTES_PER_SECOND - 500, max_bytes=BODY_BYTES)
    if failure_time == TIMEOUT:
        raise KnownIssueError("the read has timed out although its bytes keep arriving")
    assert failure_time is None


@known_issue
def test_upload_of_a_shard_continues_after_a_connection_reset():
    """Each connection is reset after half of a shard's bytes."""
    body_lengths = []

    async def call_node(endpoint, request, reply_type, *, body=b"", **options):
        body_lengths.append(len(body))
        if len(body) > BODY_BYTES // 2:
            raise UnavailableError("the connection is lost")

    pool, node = SimpleNamespace(call=call_node), SimpleNamespace(endpoint=None)
    shards = SimpleNamespace(table=b"", geometry=SimpleNamespace(shard_bytes=BODY_BYTES))
    shards.read_range = lambda index, start, end: bytes(end - start)
    encoded = SimpleNamespace(shards=shards)
    for _ in range(10):
        with suppress(UnavailableError):
            asyncio.run(send_shard(pool, encoded, None, node, 0))
            return
    assert body_lengths == [BODY_BYTES] * 10
    raise KnownIssueError("each attempt has sent the shard from its first byte")


@known_issue
def test_each_model_shard_is_requested_once_on_undeclared_slow_links():
    """The 3 active aggregators send 0.5 Mbit/s each, and have the default `link_mbit`."""
    shard_indexes = [shard_index for shard_index, _ in list_pull_requests(0, lambda mbit: mbit / 1.5)]
    assert set(shard_indexes) == {0, 1, 2}
    if len(shard_indexes) > 3:
        raise KnownIssueError("spare nodes were asked to pull the shards that the holders were reading")
