"""Which of an aggregator's ReadInput jobs share their requests."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from fedvault.coordination.jobs import ReadInput
from fedvault.errors import UnavailableError
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.services.aggregator import input_reader
from tests.support.coordinated_round import Round
from tests.unit.network.support import run_async


class Reads:
    """An InputReader whose attempts end with their `outcome`. Slice i has the square sum 2**i."""

    def __init__(self, monkeypatch):
        current, self.attempts = Round(6), []
        self._view = view = current.coordinators[current.committee[0]].view
        self._statement = next(iter(current.updates.values())).signed.statement
        context = MagicMock(
            home=view, ledger=current.ledger, definition=view.definition, machine=view.machine
        )
        context.keyring.wait_for_content_keys = AsyncMock(return_value=[bytes(32)])
        monkeypatch.setattr(input_reader, "BlobRead", self._create_attempt)
        monkeypatch.setattr(input_reader, "update_holders", AsyncMock())
        self.reader = input_reader.InputReader(context, None)
        self.reader.set_holders(self._statement, (), is_uploading=False)

    def _create_attempt(self, *arguments):
        async def read_slices(indexes, *arguments):
            attempt.indexes = indexes
            await attempt.outcome
            return {index: InputMeasurement(None, (2.0**index,)) for index in indexes}

        priorities, outcome = [], asyncio.get_running_loop().create_future()
        attempt = SimpleNamespace(
            read_slices=read_slices, update_state=priorities.append, priorities=priorities, outcome=outcome
        )
        self.attempts.append(attempt)
        return attempt

    def create_job(self, slices, priority=0, is_retry=False):
        return ReadInput(self._statement, slices, priority, is_retry)

    async def start_jobs(self, *jobs):
        tasks = [asyncio.create_task(self.reader.measure_input(job, self._view)) for job in jobs]
        await run_ready_tasks()
        return tasks


async def run_ready_tasks():
    for _ in range(10):
        await asyncio.sleep(0)


@run_async
async def test_partitions_with_one_priority_share_an_attempt_and_get_their_own_measurements(monkeypatch):
    reads = Reads(monkeypatch)
    jobs = [reads.create_job(range(2, 4)), reads.create_job(range(4, 5), 2), reads.create_job(range(2))]
    tasks = await reads.start_jobs(*jobs)
    assert [item.indexes for item in reads.attempts] == [[0, 1, 2, 3], [4]]
    for attempt in reads.attempts:
        attempt.outcome.set_result(None)
    assert [item.square_sum for item in await asyncio.gather(*tasks)] == [(12.0,), (16.0,), (3.0,)]


@run_async
async def test_failure_reaches_each_job_and_their_retries_are_separate(monkeypatch):
    reads = Reads(monkeypatch)
    tasks = await reads.start_jobs(reads.create_job(range(1)), reads.create_job(range(1, 2)))
    reads.attempts.pop().outcome.set_exception(UnavailableError("no holder answers"))
    for task in tasks:
        with pytest.raises(UnavailableError):
            await task
    await reads.start_jobs(reads.create_job(range(1), 0, True), reads.create_job(range(1, 2), 0, True))
    assert [item.indexes for item in reads.attempts] == [[0], [1]]


@run_async
async def test_attempt_ends_only_with_its_last_job(monkeypatch):
    reads, states = Reads(monkeypatch), []
    for task in await reads.start_jobs(reads.create_job(range(1)), reads.create_job(range(1, 2))):
        task.cancel()
        await run_ready_tasks()
        states.append(reads.attempts[0].outcome.cancelled())
    assert states == [False, True]


@run_async
async def test_certification_raises_the_priority_of_a_running_attempt(monkeypatch):
    reads = Reads(monkeypatch)
    await reads.start_jobs(reads.create_job(range(1), 1), reads.create_job(range(1, 2), 1))
    reads.reader.set_priority(reads.create_job(range(1), 0))
    assert reads.attempts[0].priorities == [1, 0]
