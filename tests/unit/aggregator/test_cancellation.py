"""A key rotation or SIGTERM cancels the aggregator, possibly with the very head that ends a round."""

import asyncio
from types import SimpleNamespace

from fedvault.services.aggregator import service
from tests.unit.network.support import run_async


def create_head(round_number):
    state = SimpleNamespace(round=SimpleNamespace(number=round_number))
    round_config = SimpleNamespace(awaits_keys=False)
    return SimpleNamespace(
        state=state, round_config=round_config, header=SimpleNamespace(height=round_number)
    )


@run_async
async def test_cancellation_at_the_end_of_a_round_is_not_lost(monkeypatch):
    async def fetch_head(min_height):
        await asyncio.sleep(0)
        return create_head(2)

    def create_runner(*arguments):
        return SimpleNamespace(run=asyncio.Event().wait)

    monkeypatch.setattr(service, "RoundRunner", create_runner)
    ledger = SimpleNamespace(head=create_head(1), wait_for_head=fetch_head)
    aggregator = service.AggregatorService(SimpleNamespace(ledger=ledger))
    task = asyncio.create_task(aggregator.run_round())
    await aggregator.wait_for_change()
    assert task.cancel()
    await asyncio.wait([task])
    assert task.cancelled()
