"""A validator's votes against a storage node that answers no probe."""

import asyncio
import time
from contextlib import suppress
from unittest import mock

import pytest

from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.governance import SetParameters
from fedvault.formats.repair import NodeStateChange
from fedvault.formats.storage_requests import DateNodeChange, ReportNode
from fedvault.network.pool import ConnectionPool
from fedvault.services.validator.storage_monitor import StorageMonitor
from tests.support.consortium import Consortium, get_key
from tests.support.governance import commit_changes
from tests.support.node_faults import find_first_vote_minute
from tests.support.repair import create_loss_record, create_state_record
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


@pytest.mark.parametrize(("ready_minutes", "expected_minute"), [((), 35), ((22, 23), 55)])
def test_owner_cannot_restart_the_timer_of_a_dead_node(monkeypatch, ready_minutes, expected_minute):
    """The owner declares the node lost after 20 minutes, and reinstates it 5 minutes later."""

    async def call_node(*arguments, **options):
        if read_loop_time() // 60 not in ready_minutes:
            raise UnavailableError("the node is down")
        return mock.Mock(state="ready")

    monkeypatch.setattr(ConnectionPool, "call", call_node)
    consortium = Consortium(6)
    ledger, reporter = consortium.create_ledger(), get_key("member-02", "validator").public_key

    async def find_vote_minute():
        monitor = StorageMonitor(ledger, None, get_key("member-01", "validator"), None)
        for minute in range(90):
            if state := {20: "lost", 25: "active"}.get(minute):
                consortium.commit(ledger, create_state_record(consortium, ledger.head, 0, state))
            with suppress(RefusedError):
                if await monitor.answer(reporter, ReportNode(0, None)):
                    break
            await asyncio.sleep(60.01)
        await monitor.close()
        return minute

    assert run_in_virtual_time(find_vote_minute())[0] == expected_minute


def test_probe_for_a_reinstatement_ends_the_outage(monkeypatch):
    """The node is declared after 30 minutes, and is ready only between two probes, 4 minutes later."""
    call_node = mock.AsyncMock(side_effect=UnavailableError("the node is down"))
    monkeypatch.setattr(ConnectionPool, "call", call_node)
    consortium = Consortium(6)
    ledger, reporter = consortium.create_ledger(), get_key("member-02", "validator").public_key

    async def count_minutes_until_vote(monitor):
        for minute in range(90):
            if await monitor.answer(reporter, ReportNode(0, None)):
                return minute
            await asyncio.sleep(60.01)

    async def time_second_outage():
        monitor = StorageMonitor(ledger, mock.AsyncMock(), get_key("member-01", "validator"), None)
        assert await count_minutes_until_vote(monitor) == 30
        time_ms = int(1000 * time.time()) + 86_400_000
        consortium.commit(ledger, create_loss_record(consortium, ledger.head, 0, time_ms=time_ms))
        await asyncio.sleep(270)
        request = DateNodeChange(NodeStateChange(0, "active", 0), 0, False)
        with mock.patch.object(ConnectionPool, "call", mock.AsyncMock(return_value=mock.Mock(state="ready"))):
            await monitor.answer(ledger.head.config.nodes[0].endpoint.public_key, request)
        consortium.commit(ledger, create_state_record(consortium, ledger.head, 0, "active"))
        minute_count = await count_minutes_until_vote(monitor)
        await monitor.close()
        return minute_count

    assert run_in_virtual_time(time_second_outage())[0] == 31
