"""The request for a new model's hash table, which waits at the whole committee for the attestation."""

import asyncio
import math
from types import SimpleNamespace

import pytest

from fedvault.aggregation.partitions import plan_partitions
from fedvault.errors import RefusedError
from fedvault.formats.model_requests import GetModelTable
from fedvault.remote.new_models import fetch_model_table
from fedvault.remote.transfers import Transfers
from tests.support.consortium import create_genesis
from tests.support.pools import UnmeasuredPool
from tests.support.resetting_relay import start_resetting_calls
from tests.unit.network.support import run_async


@run_async
async def test_requests_are_repeated_after_a_reset_of_every_connection():
    genesis, requests = create_genesis(4), []
    head = SimpleNamespace(
        config=genesis.config, state=SimpleNamespace(absent_aggregators=(), overdue_count=0)
    )

    async def read_table(call):
        if relay.reset_count:
            raise RefusedError("the request has arrived again", "not_found")
        requests.append(call.request)
        if len(requests) == len(plan_partitions(genesis, genesis.config)[0].committee):
            relay.reset_count += 1
            relay.reset_connections()
        await asyncio.Future()

    async with start_resetting_calls(read_table, GetModelTable, math.inf) as (relay, call):
        with pytest.raises(RefusedError, match="arrived again"):
            await fetch_model_table(Transfers(UnmeasuredPool(call=call)), genesis, head, 1)
