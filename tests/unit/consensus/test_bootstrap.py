"""A slow source does not keep a validator's bootstrap from asking the others."""

import asyncio
import math
from types import SimpleNamespace
from unittest import mock

import pytest

from fedvault.runtime.tasks import gather_all, wait_at_most
from fedvault.services.validator import bootstrap
from tests.support.consortium import create_genesis, get_key
from tests.support.virtual_time import run_in_virtual_time


def test_source_that_sends_one_block_at_a_time_is_replaced(monkeypatch):
    config, addresses = create_genesis(4).config, set()
    ledger = SimpleNamespace(verifier=SimpleNamespace(epoch=0), is_catching_up=True)
    replica = SimpleNamespace(
        ledger=ledger,
        validators=SimpleNamespace(own_index=0),
        list_bootstrap_sources=lambda: config.validators,
    )

    def set_height(height):
        ledger.head = SimpleNamespace(config=config, header=SimpleNamespace(height=height))

    async def send_one_block(pool, endpoint, request, response_type, timeout, min_message_rate):
        addresses.add(endpoint.address)
        await asyncio.sleep(0.9 * timeout)
        return request.first_height

    set_height(0)
    monkeypatch.setattr(bootstrap.ConnectionPool, "call", send_one_block)
    fetch = bootstrap.fetch_blocks_when_stalled(
        replica, lambda: [get_key("member-00", "validator")], lambda event: set_height(event.batch)
    )
    run_in_virtual_time(wait_at_most(fetch, 300))
    assert addresses == {endpoint.address for endpoint in config.validator_endpoints.values()}


def test_every_source_is_asked_while_a_peer_sends_each_block_just_in_time(monkeypatch):
    config, call = create_genesis(5).config, mock.AsyncMock(return_value=None)
    ledger = SimpleNamespace(verifier=SimpleNamespace(epoch=0), is_catching_up=True)
    replica = SimpleNamespace(
        ledger=ledger,
        is_ready=False,
        validators=SimpleNamespace(own_index=0),
        list_bootstrap_sources=lambda: config.validators,
    )

    async def send_blocks():
        for height in range(1000):
            ledger.head = SimpleNamespace(config=config, header=SimpleNamespace(height=height))
            await asyncio.sleep(0.9 * bootstrap.STALL_SECONDS)

    monkeypatch.setattr(bootstrap.ConnectionPool, "call", call)
    fetch = bootstrap.fetch_blocks_when_stalled(replica, lambda: [get_key("member-00", "validator")], print)
    run_in_virtual_time(wait_at_most(gather_all([send_blocks(), fetch]), 5.5 * bootstrap.MAX_SOURCE_SECONDS))
    assert [item.args[0].address for item in call.call_args_list] == [
        endpoint.address for endpoint in config.validator_endpoints.values()
    ]


@pytest.mark.parametrize("byte_rate", [10_000, 100_000])
def test_blocks_arrive_on_a_slow_link(monkeypatch, byte_rate):
    config, byte_counts = create_genesis(4).config, []
    ledger = SimpleNamespace(verifier=SimpleNamespace(epoch=0), is_catching_up=True)
    replica = SimpleNamespace(
        ledger=ledger,
        is_ready=True,
        validators=SimpleNamespace(own_index=0),
        list_bootstrap_sources=lambda: config.validators,
    )

    def add_batch(byte_count):
        byte_counts.append(byte_count)
        ledger.head = SimpleNamespace(config=config, header=SimpleNamespace(height=len(byte_counts)))

    async def send_batch(pool, endpoint, request, response_type, timeout, min_message_rate=math.inf):
        async with asyncio.timeout(None if byte_rate >= min_message_rate else timeout):
            await asyncio.sleep(request.max_bytes / byte_rate)
        return request.max_bytes

    add_batch(0)
    monkeypatch.setattr(bootstrap.ConnectionPool, "call", send_batch)
    fetch = bootstrap.fetch_blocks_when_stalled(
        replica, lambda: [get_key("member-00", "validator")], lambda event: add_batch(event.batch)
    )
    run_in_virtual_time(wait_at_most(fetch, 300))
    assert sum(byte_counts) >= 150 * byte_rate
