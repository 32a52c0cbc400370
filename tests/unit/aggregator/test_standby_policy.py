"""Which aggregators consider themselves active, on a clock that the test advances."""

import asyncio
from types import SimpleNamespace

import pytest
from fedvault.services.aggregator.messages import AggregatorHeartbeat

from fedvault.services.aggregator import standby_policy

NAMES = ["a", "b", "c", "d", "e"]
LATE_SECONDS = standby_policy.REPORT_TIMEOUT_SECONDS + 0.01


@pytest.fixture(autouse=True)
def enable_standbys(monkeypatch):
    monkeypatch.delenv(standby_policy.ALL_ACTIVE_VARIABLE, raising=False)


def create_policy(clock, own_name, notify=None):
    aggregators = {name: SimpleNamespace(endpoint=name) for name in NAMES}
    config = SimpleNamespace(active_aggregators=aggregators, aggregator_threshold=3)
    context = SimpleNamespace(
        home=SimpleNamespace(name=own_name),
        ledger=SimpleNamespace(head=SimpleNamespace(config=config)),
        pool=SimpleNamespace(is_down=lambda endpoint: False, notify=notify),
    )
    return standby_policy.StandbyPolicy(context, asyncio.Event(), clock.read_time)


def report(standbys, senders, is_busy=True):
    for standby in standbys:
        for sender in senders:
            standby.handle_report(sender, is_busy)


def test_only_the_first_standby_replaces_an_aggregator_whose_reports_stop(clock):
    standbys = [create_policy(clock, "d"), create_policy(clock, "e")]
    report(standbys, "abc")
    assert [standby.is_active for standby in standbys] == [False, False]
    clock.now += LATE_SECONDS
    report(standbys, "bc")
    assert [standby.is_active for standby in standbys] == [True, False]
    report(standbys, "a")
    assert [standby.is_active for standby in standbys] == [False, False]


def test_an_aggregator_that_has_finished_is_not_replaced(clock):
    standby = create_policy(clock, "d")
    report([standby], "abc")
    report([standby], "abc", is_busy=False)
    clock.now += LATE_SECONDS
    assert not standby.is_active


def test_further_announcements_do_not_postpone_a_missing_first_report(clock):
    standby = create_policy(clock, "d")
    for _ in range(2):
        assert not standby.is_active
        standby.expect_reports()
        clock.now += LATE_SECONDS / 2
        report([standby], "ab")
    assert standby.is_active


def test_later_aggregators_get_a_last_report_after_the_last_job(clock):
    async def run_job():
        reports = asyncio.Queue()
        with create_policy(clock, "d", lambda *arguments: reports.put_nowait(arguments)).report_busy():
            pass
        return [await reports.get(), await reports.get()]

    assert asyncio.run(run_job()) == [("e", AggregatorHeartbeat(True)), ("e", AggregatorHeartbeat(False))]
