"""The aggregators that get a new task's model 0."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fedvault.aggregation.partitions import plan_partitions
from fedvault.errors import UnavailableError
from fedvault.formats.model_requests import INITIAL_MODEL_PART_BYTES
from fedvault.governance.initial_models import upload_initial_model
from tests.support.consortium import create_genesis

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


def test_upload_continues_after_a_connection_reset():
    reset_endpoints = set()

    async def call_aggregator(endpoint, request, *arguments, **options):
        if request.part_index and endpoint not in reset_endpoints:
            reset_endpoints.add(endpoint)
            raise UnavailableError("the connection is lost")

    pool = SimpleNamespace(call=call_aggregator, close=AsyncMock())
    session = SimpleNamespace(genesis=GENESIS, create_proposer_pool=lambda: pool)
    payload = memoryview(bytes(INITIAL_MODEL_PART_BYTES + 1))
    assert asyncio.run(upload_initial_model(session, GENESIS.config, bytes(32), payload)) == sorted(COMMITTEE)
