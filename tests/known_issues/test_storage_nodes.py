"""Known issues of the storage nodes' checks and background work."""

import asyncio
from unittest import mock

from fedvault.errors import UnavailableError
from fedvault.formats.encoding import Tag
from fedvault.formats.repair import TimedNodeLossRecord
from fedvault.formats.statements import ValidatorSignatures
from fedvault.formats.storage_requests import ReportNode
from fedvault.network.pool import ConnectionPool
from fedvault.services.validator.storage_monitor import StorageMonitor
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.consortium import Consortium, get_key
from tests.support.node_faults import find_first_vote_minute
from tests.support.virtual_time import read_loop_time, run_in_virtual_time
from tests.unit.ledger.support import get_outcome


@known_issue
def test_node_that_has_its_shard_only_for_a_challenge_is_declared_lost(monkeypatch):
    """For a day, the node has its shard of round 1 rebuilt every 20 minutes, and then discards it."""
    assert find_first_vote_minute(monkeypatch, [1] * 60) is not None
    if find_first_vote_minute(monkeypatch, ([1] * 19 + [0]) * 72) is None:
        raise KnownIssueError("a node that lacks its shard 95% of the time gets no vote in a day")


def is_loss_record_valid(monkeypatch, outage_minutes):
    """Validator 0 lies, and keeps the votes of validators 1 and 2, which are each cut off on another day."""
    consortium = Consortium(4)
    ledger, keys = (
        consortium.create_ledger(),
        [get_key(f"member-0{index}", "validator") for index in range(3)],
    )

    async def request_votes(index):
        async def call_node(*arguments, **options):
            if 0 <= read_loop_time() - start_time < 60 * outage_minutes:
                raise UnavailableError("the validator cannot reach the node")
            return mock.Mock(state="ready")

        monkeypatch.setattr(ConnectionPool, "call", call_node)
        monitor, start_time, votes = StorageMonitor(ledger, None, keys[index], None), read_loop_time(), []
        for _ in range(24 * 60):
            votes.append(await monitor.answer(keys[0].public_key, ReportNode(0, None)))
            await asyncio.sleep(60)
        await monitor.close()
        assert votes[-1] is None
        return next(filter(None, votes), None)

    async def collect_votes():
        return [await request_votes(index) for index in (1, 2)]

    first, second = run_in_virtual_time(collect_votes())[0]
    if not (first and second):
        return False
    assert first.claim == second.claim
    # The monitors date their votes by the real clock, so these signatures add the day between the outages.
    times_ms = (second.time_ms, second.time_ms - 86_400_000, second.time_ms)
    signatures = {
        index: keys[index].sign(Tag.NODE_LOSS, consortium.consortium_id, (first.claim, time_ms))
        for index, time_ms in enumerate(times_ms)
    }
    record = TimedNodeLossRecord(first.claim, ValidatorSignatures.from_mapping(signatures), times_ms)
    return get_outcome(ledger, record) == "valid"


@known_issue
def test_loss_votes_from_separate_outages_get_no_node_declared_lost(monkeypatch):
    """`lost_after_seconds` is 30 minutes."""
    assert not is_loss_record_valid(monkeypatch, outage_minutes=20)
    if is_loss_record_valid(monkeypatch, outage_minutes=35):
        raise KnownIssueError("a node that a quorum could always reach can be declared lost")
