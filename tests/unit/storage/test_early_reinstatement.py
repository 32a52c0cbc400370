"""The validators end the wait of a node that they have declared lost while no new blob fits without it."""

import time
from unittest import mock

import pytest
from msgspec.structs import replace

from fedvault.errors import IntegrityError, RefusedError, UnavailableError
from fedvault.formats.encoding import Tag
from fedvault.formats.repair import NodeStateChange
from fedvault.formats.requests import Status
from fedvault.formats.storage_requests import DateNodeChange
from fedvault.network.pool import ConnectionPool
from fedvault.services.validator.storage_monitor import StorageMonitor
from tests.support.consortium import Consortium, get_key
from tests.support.repair import create_loss_record, create_own_state_record, sign_timed_votes
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

NODE_ID = 0


class LostNode:
    """Four members with two nodes each, for blobs of three shards. `declarer` has declared node 0 lost."""

    def __init__(self, declarer="validators", time_ms=0):
        self.consortium = consortium = Consortium(4)
        self.ledger = ledger = consortium.create_ledger()
        if declarer == "node":
            consortium.commit(ledger, create_own_state_record(consortium, ledger.head, NODE_ID, "lost"))
        else:
            consortium.commit(ledger, create_loss_record(consortium, ledger.head, NODE_ID, time_ms=time_ms))

    def create_early_record(self, state="active", tag=Tag.EARLY_REINSTATEMENT):
        record = create_own_state_record(self.consortium, self.ledger.head, NODE_ID, state)
        times_ms = dict.fromkeys(range(4), 0)
        votes, _ = sign_timed_votes(self.consortium, self.ledger.head.config, tag, record.change, times_ms)
        return replace(record, votes=votes, is_early=True)

    def request_vote(self, monkeypatch, faulty_node_ids, status_fields=None, is_early=True, lag_seconds=0):
        """The faulty nodes are down, unless they answer with `status_fields`.

        They lack the latest block for the first `lag_seconds`.
        """
        nodes = self.ledger.head.config.nodes

        async def call_node(pool, endpoint, *arguments, **options):
            is_faulty = any(nodes[node_id].endpoint == endpoint for node_id in faulty_node_ids)
            if is_faulty and status_fields is None:
                raise UnavailableError("the node is down")
            height = self.ledger.head.header.height - (is_faulty and read_loop_time() < lag_seconds)
            return Status("ready", height, 0, 0.0, **(status_fields if is_faulty else {}))

        async def run_monitor():
            monitor = StorageMonitor(self.ledger, mock.AsyncMock(), get_key("member-01", "validator"), None)
            request = DateNodeChange(NodeStateChange(NODE_ID, "active", 0), 0, is_early)
            try:
                return await monitor.answer(nodes[NODE_ID].endpoint.public_key, request)
            finally:
                await monitor.close()

        monkeypatch.setattr(ConnectionPool, "call", call_node)
        return run_in_virtual_time(run_monitor())[0]


def test_only_early_votes_end_the_wait():
    lost = LostNode()
    with pytest.raises(IntegrityError):
        lost.ledger.check_record(lost.create_early_record(tag=Tag.NODE_CHANGE_TIME))
    with pytest.raises(RefusedError, match="may reinstate itself in"):
        lost.ledger.check_record(replace(lost.create_early_record(), is_early=False))
    lost.consortium.commit(lost.ledger, lost.create_early_record())
    assert lost.ledger.head.config.nodes[NODE_ID].state == "active"
    with pytest.raises(RefusedError, match="no declaration by the validators"):
        lost.ledger.check_record(lost.create_early_record("lost"))


def test_node_that_has_declared_itself_lost_keeps_its_wait(monkeypatch):
    lost = LostNode("node")
    with pytest.raises(RefusedError, match="no declaration by the validators"):
        lost.ledger.check_record(lost.create_early_record())
    with pytest.raises(RefusedError, match="its wait continues"):
        lost.request_vote(monkeypatch, range(8))


@pytest.mark.parametrize(
    "status_fields",
    [None, {"disk_fault": "read-only"}, {"gauges": {"is_full": 1}}, {"gauges": {"has_stale_receipts": 1}}],
    ids=["down", "read-only", "full", "stale receipts"],
)
def test_validator_votes_only_if_its_probes_find_no_room_for_a_blob(monkeypatch, status_fields):
    lost = LostNode()
    with pytest.raises(RefusedError, match="its wait continues"):
        lost.request_vote(monkeypatch, (1, 2), status_fields)
    vote = lost.request_vote(monkeypatch, (1, 2, 3), status_fields)
    value = NodeStateChange(NODE_ID, "active", 0), vote.time_ms
    key = get_key("member-01", "validator").public_key
    assert vote.signature == lost.consortium.sign(key, Tag.EARLY_REINSTATEMENT, value)


@pytest.mark.parametrize("is_early", [False, True])
def test_validator_votes_during_the_wait_only_if_the_node_answers_its_probe(monkeypatch, is_early):
    waiting = LostNode(time_ms=int(1000 * time.time()) + 86_400_000)
    with pytest.raises(RefusedError, match="failed a probe, so its wait continues"):
        waiting.request_vote(monkeypatch, (NODE_ID, 1, 2, 3), is_early=is_early)
    assert waiting.request_vote(monkeypatch, (1, 2, 3), is_early=is_early).signature
    assert LostNode(time_ms=0).request_vote(monkeypatch, (NODE_ID, 1, 2, 3), is_early=is_early).signature


def test_node_that_cannot_follow_the_ledger_is_no_room_for_a_blob(monkeypatch):
    """A correct follower pauses for up to 3 s after a batch."""
    lost = LostNode()
    with pytest.raises(RefusedError, match="its wait continues"):
        lost.request_vote(monkeypatch, (1, 2, 3), {}, lag_seconds=4)
    assert lost.request_vote(monkeypatch, (1, 2, 3), {}, lag_seconds=3600).signature
