"""The reads that one aggregator's false reports of unreadable inputs cause on another."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest
from fedvault.services.aggregator.exclusions import Exclusions
from fedvault.services.aggregator.messages import ReportUnreadable

from tests.support.consortium import Consortium


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    """An event loop whose time is `now`."""

    now = 0.0

    def time(self):
        return self.now


@pytest.mark.parametrize(
    ("is_closed", "duration_seconds", "expected_counts"),
    [(False, 600, [0]), (True, 3, [0]), (True, 600, range(1, 16))],
)
def test_false_reports_cause_a_few_reads_and_only_in_a_stalled_round(
    is_closed, duration_seconds, expected_counts
):
    consortium, workers, loader = Consortium(), MagicMock(), AsyncMock()
    ledger, loader.blob.header.length = consortium.create_ledger(), workers.update_layout.length
    consortium.commit(ledger, consortium.create_update(ledger.head, "member-00"))
    if is_closed:
        consortium.commit(ledger, consortium.create_close(ledger.head))

    async def send_reports():
        async with asyncio.TaskGroup() as tasks:
            context, loop = SimpleNamespace(ledger=ledger), asyncio.get_running_loop()
            exclusions = Exclusions(context, workers, 1, AsyncMock(return_value=loader), tasks)
            for loop.now in range(duration_seconds + 10):
                if loop.now < duration_seconds:
                    exclusions.handle_report("member-01", ReportUnreadable(1, "member-00", None))
                for _ in range(3):
                    await asyncio.sleep(0)

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        runner.run(send_reports())
    assert loader.read.await_count in expected_counts
