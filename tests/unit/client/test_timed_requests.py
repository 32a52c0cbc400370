"""How often timers call the validators, in virtual time. tests/cluster/test_round_costs.py disables them."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fedvault.formats import requests
from fedvault.remote import validators as validator_calls
from fedvault.services.storage.freshness import ReplicaFreshness
from tests.support.virtual_time import read_loop_time, run_in_virtual_time
from tests.unit.client.test_read_barriers import Validators, stay_silent


@pytest.fixture(autouse=True)
def use_virtual_clock(monkeypatch):
    monkeypatch.setattr(validator_calls, "time", SimpleNamespace(monotonic=read_loop_time))


@pytest.mark.parametrize(("seconds", "expected_count"), [(0.7, 1), (3.7, 5)])
def test_unanswered_poll_adds_one_validator_every_750_ms(seconds, expected_count):
    async def run_scenario():
        validators = Validators()
        validators.faulty_count, validators.answer_faultily = len(validators.endpoints), stay_silent
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(validators.client.wait_for_head(), seconds)
        return validators.request_counts

    assert run_in_virtual_time(run_scenario())[0] == {requests.GetHead: expected_count}


def test_follower_checks_its_lag_at_most_once_a_second():
    async def run_scenario():
        validators = Validators()
        while read_loop_time() < 10.5:
            validators.client.validators.check_lag(0)
            await asyncio.sleep(0.01)
        return validators.request_counts[requests.GetHead]

    assert run_in_virtual_time(run_scenario())[0] == 10


def test_busy_node_runs_one_read_barrier_every_5_seconds():
    ledger = AsyncMock()

    async def run_scenario():
        async with asyncio.TaskGroup() as tasks:
            freshness = ReplicaFreshness(ledger, AsyncMock(), tasks.create_task)
            while read_loop_time() < 59:
                assert await freshness.wait_until_recent()
                await asyncio.sleep(0.01)

    run_in_virtual_time(run_scenario())
    assert ledger.find_confirmed_head.await_count == 12
