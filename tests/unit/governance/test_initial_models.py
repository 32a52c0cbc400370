"""The aggregators that get a new task's model 0."""

import asyncio
import random
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fedvault.aggregation.partitions import plan_partitions
from fedvault.errors import UnavailableError
from fedvault.formats.model_requests import INITIAL_MODEL_PART_BYTES, StoreInitialModel
from fedvault.governance.initial_models import upload_initial_model
from tests.support.consortium import create_genesis
from tests.support.resetting_relay import start_resetting_calls
from tests.unit.network.support import run_async

GENESIS = create_genesis(7, aggregator_count=7)
COMMITTEE = [machine.organization for machine in plan_partitions(GENESIS, GENESIS.config)[0].committee]


def upload_model(down_members):
    """Return the members that take the model."""
    down_endpoints = [GENESIS.config.active_aggregators[name].endpoint for name in down_members]

    async def call_aggregator(endpoint, *arguments, **options):
        if endpoint in down_endpoints:
            raise UnavailableError("connection refused")

    pool = SimpleNamespace(call=call_aggregator, close=AsyncMock())
    session = SimpleNamespace(genesis=GENESIS, create_proposer_pool=lambda: pool)
    return asyncio.run(upload_initial_model(session, GENESIS.config, bytes(32), memoryview(b"model")))


def test_other_aggregators_replace_those_of_the_committee_that_are_down():
    assert upload_model(()) == sorted(COMMITTEE)
    assert upload_model(COMMITTEE[:4]) == sorted(set(GENESIS.config.aggregators) - set(COMMITTEE[:4]))
    with pytest.raises(UnavailableError, match="2 aggregators took model 0, expected 3"):
        upload_model(COMMITTEE)


@run_async
async def test_upload_continues_after_a_connection_reset():
    """No connection outlasts a part."""
    payload, parts = random.Random(0).randbytes(INITIAL_MODEL_PART_BYTES + 1), {}
    config = create_genesis(4, aggregator_count=3).config

    def store_part(call):
        parts[call.request.part_index] = bytes(call.body)

    async with start_resetting_calls(store_part, StoreInitialModel, len(payload) // 2) as (relay, call):
        pool = SimpleNamespace(call=call, close=AsyncMock())
        session = SimpleNamespace(genesis=GENESIS, create_proposer_pool=lambda: pool)
        holders = await upload_initial_model(session, config, bytes(32), memoryview(payload))
    assert len(holders) >= config.aggregator_threshold and relay.reset_count >= 2
    assert parts[0] + parts[1] == payload
