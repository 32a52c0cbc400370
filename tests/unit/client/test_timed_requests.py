"""How often timers call the validators. tests/cluster/test_round_costs.py disables them."""

import asyncio
import time
from unittest.mock import AsyncMock

import pytest

from fedvault.remote.ledger_client import LedgerClient
from fedvault.remote.validators import ValidatorPool
from fedvault.services.storage.freshness import ReplicaFreshness
from tests.support.consortium import create_genesis
from tests.support.pools import UnmeasuredPool
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

GENESIS = create_genesis(7)


@pytest.mark.parametrize(("seconds", "expected_count"), [(0.7, 1), (3.7, 5)])
def test_unanswered_poll_adds_one_validator_every_750_ms(seconds, expected_count):
    async def stay_silent(*arguments, **options):
        await asyncio.Future()

    pool = UnmeasuredPool(call=AsyncMock(side_effect=stay_silent), is_down=lambda endpoint: False)
    with pytest.raises(TimeoutError):
        run_in_virtual_time(
            asyncio.wait_for(LedgerClient(GENESIS, pool, "auditor-0").wait_for_head(), seconds)
        )
    assert pool.call.call_count == expected_count


def test_follower_checks_its_lag_at_most_once_a_second():
    """This timer reads the real clock. The bound is a lower one, so load cannot violate it."""
    adopt_head, start_time = AsyncMock(), time.monotonic()

    async def run_checks():
        pool = ValidatorPool(UnmeasuredPool(), "auditor-0", GENESIS.config, adopt_head)
        while adopt_head.await_count < 2:
            pool.check_lag(0)
            await asyncio.sleep(0.01)

    asyncio.run(run_checks())
    assert adopt_head.call_count <= time.monotonic() - start_time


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
