"""A validator's votes against a storage node that answers no probe."""

import asyncio
from itertools import pairwise
from unittest import mock

import pytest

from fedvault.errors import UnavailableError
from fedvault.formats.governance import SetParameters
from fedvault.formats.storage_requests import BlobName, ReportNode
from fedvault.network.pool import ConnectionPool
from fedvault.remote import missing_shards
from fedvault.services.validator import node_check
from fedvault.services.validator.storage_monitor import StorageMonitor
from tests.support.consortium import Consortium, get_key
from tests.support.governance import commit_changes
from tests.support.repair import create_state_record, create_update_on_nodes
from tests.support.virtual_time import read_loop_time, run_in_virtual_time


def test_probes_before_a_reinstatement_give_no_vote_against_the_reinstated_node(monkeypatch):
    async def fail_call(*arguments, **options):
        raise UnavailableError("the node is down")

    monkeypatch.setattr(ConnectionPool, "call", fail_call)
    consortium = Consortium(6)
    ledger = consortium.create_ledger()
    commit_changes(consortium, ledger, SetParameters(lost_after_seconds=1))
    reporter, report = get_key("member-02", "validator").public_key, ReportNode(0, None)

    async def wait_for_vote(monitor):
        while (vote := await monitor.answer(reporter, report)) is None:
            await asyncio.sleep(0.05)
        return vote

    async def run_monitor():
        monitor = StorageMonitor(ledger, None, get_key("member-01", "validator"), None)
        assert (await wait_for_vote(monitor)).claim.sequence == 0
        for state in ("lost", "active"):
            consortium.commit(ledger, create_state_record(consortium, ledger.head, 0, state))
        assert await monitor.answer(reporter, report) is None
        assert (await wait_for_vote(monitor)).claim.sequence == 1
        await monitor.close()

    asyncio.run(run_monitor())


def find_first_vote_minute(monkeypatch, faults_by_minute):
    """A fault of None is an outage, and a number is the round of a missing shard."""

    def get_fault():
        return faults_by_minute[min(int(read_loop_time() // 60), len(faults_by_minute) - 1)]

    async def probe_node(pool, consortium_id, node, entry, includes_chunk):
        if get_fault() in (None, entry and entry.blob.header.round_id):
            raise UnavailableError("the probe failed")

    consortium = Consortium(6)
    ledger = consortium.create_ledger()
    for _ in range(4):
        head = ledger.head
        updates = [create_update_on_nodes(consortium, head, name, [0, 2, 4]) for name in head.config.trainers]
        consortium.commit(ledger, *updates, consortium.create_close(head))
        consortium.run_round(ledger)

    async def request_votes():
        monitor = StorageMonitor(ledger, None, get_key("member-01", "validator"), None)
        reporter, votes = get_key("member-02", "validator").public_key, []
        for previous, fault in pairwise((0, *faults_by_minute)):
            name = None if fault in (None, previous) else BlobName(fault, "member-00")
            votes.append(await monitor.answer(reporter, ReportNode(0, name)))
            await asyncio.sleep(60)
        await monitor.close()
        return votes

    monkeypatch.setattr(node_check, "probe_node", probe_node)
    monkeypatch.setattr(missing_shards, "find_confirming_holders", mock.AsyncMock(return_value=[2, 4, 6]))
    return next((minute for minute, vote in enumerate(run_in_virtual_time(request_votes())[0]) if vote), None)


@pytest.mark.parametrize(
    ("faults", "has_vote"),
    [((None, None), True), ((1, 1), True), ((None, 1, None, 2), False), ((1, 2, 3, 4), False)],
)
def test_vote_needs_one_fault_that_lasts_for_lost_after_seconds(monkeypatch, faults, has_vote):
    """Each fault lasts 20 of the 30 minutes."""
    faults_by_minute = [fault for fault in faults for _ in range(20)]
    assert (find_first_vote_minute(monkeypatch, faults_by_minute) is not None) == has_vote


def test_restarts_do_not_excuse_a_node_that_keeps_lacking_a_shard(monkeypatch):
    """A failed fsync stops the node at each restoration, which also resets its own timer."""
    assert find_first_vote_minute(monkeypatch, [1, None, None] * 480) == 91
