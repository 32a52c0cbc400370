"""Known issues on links that are too slow for their transfers."""

import asyncio

from fedvault.network.client_connection import ClientConnection
from fedvault.remote.transfers import MIN_HOLDER_BYTES_PER_SECOND
from tests.known_issues.support import KnownIssueError, known_issue
from tests.unit.network.slow_bodies import BODY_BYTES, TIMEOUT, run_reads


@known_issue
def test_read_from_a_holder_below_the_minimum_rate_finishes(monkeypatch):
    """An attempt that fails thus has read no slice, and counts towards the update's exclusion."""
    monkeypatch.setattr(ClientConnection, "open_socket", lambda *_: asyncio.Event().wait())
    (failure_time,) = run_reads(MIN_HOLDER_BYTES_PER_SECOND - 500, max_bytes=BODY_BYTES)
    if failure_time == TIMEOUT:
        raise KnownIssueError("the read has timed out although its bytes keep arriving")
    assert failure_time is None
