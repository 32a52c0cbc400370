"""A key rotation or SIGTERM cancels the aggregator, possibly with the very head that ends a round."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from fedvault.aggregation.partitions import Machine
from fedvault.formats.aggregator_requests import RoundReport
from fedvault.runtime.tasks import ConditionWaiters
from fedvault.services.aggregator import task_service
from fedvault.services.aggregator.round_runner import RoundRunner
from tests.support.consortium import Consortium
from tests.unit.network.support import run_async


def create_head(round_number):
    state = SimpleNamespace(round=SimpleNamespace(number=round_number), is_finished=False)
    round_config = SimpleNamespace(awaits_keys=False)
    return SimpleNamespace(
        state=state, round_config=round_config, header=SimpleNamespace(height=round_number)
    )


@run_async
async def test_cancellation_at_the_end_of_a_round_is_not_lost(monkeypatch):
    async def wait_for_known_height(min_height, timeout):
        await asyncio.sleep(0)
        ledger.head = create_head(2)
        has_ended.set()

    def create_runner(*arguments):
        return SimpleNamespace(run=asyncio.Event().wait, set_head=lambda head: None)

    monkeypatch.setattr(task_service, "RoundRunner", create_runner)
    ledger = SimpleNamespace(
        head=create_head(1), wait_for_known_height=wait_for_known_height, resolve_task=AsyncMock()
    )
    has_ended = asyncio.Event()
    task = asyncio.create_task(task_service.TaskService(SimpleNamespace(ledger=ledger)).run_round())
    await has_ended.wait()
    assert task.cancel()
    await asyncio.wait([task])
    assert task.cancelled()


@pytest.mark.parametrize("step_count", range(4))
@run_async
async def test_cancellation_is_not_lost_when_a_report_arrives_with_it(step_count):
    """The aggregator would otherwise wait for ever for the task of an ended round."""
    consortium = Consortium()
    context = MagicMock(
        home=SimpleNamespace(genesis=consortium.genesis),
        machine=Machine("member-00", 0),
        workers=[MagicMock()],
        timeout_factor=1.0,
        read_round_clock=time.monotonic,
    )
    runner = RoundRunner(context, consortium.create_ledger().head, {}, ConditionWaiters())
    task = asyncio.create_task(runner.run())
    await asyncio.sleep(0)
    runner.add_report("member-01", RoundReport(1, 0, ()))
    for _ in range(step_count):
        await asyncio.sleep(0)
    assert task.cancel()
    for _ in range(20):
        await asyncio.sleep(0)
    assert task.cancelled()
