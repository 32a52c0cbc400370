"""An aggregator's answers to the requests of a lying proposer."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

from fedvault.formats.aggregator_requests import ConfirmGroupKey
from fedvault.remote.ledger_client import LedgerClient
from fedvault.runtime.tasks import start_tasks
from fedvault.services.aggregator.key_rotation import confirm_group_key
from tests.support.consortium import create_genesis
from tests.unit.network.support import run_async


@run_async
async def test_request_for_a_future_height_takes_no_call_to_a_validator():
    """A peer could otherwise occupy all the calls with which the aggregator follows the round."""
    genesis = create_genesis(4)
    pool = SimpleNamespace(call=AsyncMock(return_value=None), get_round_trip=lambda endpoint: 0.0)
    context = SimpleNamespace(ledger=LedgerClient(genesis, pool, "member-00"))
    request = ConfirmGroupKey(genesis.config.get_group_key("models"), 2**40)
    async with start_tasks(confirm_group_key(context, "member-01", request)) as tasks:
        finished, _ = await asyncio.wait(tasks, timeout=0.1)
        assert (len(finished), pool.call.call_count) == (0, 0)
