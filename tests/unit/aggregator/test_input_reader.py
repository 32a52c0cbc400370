"""The jobs of adjacent partitions share one read, and each keeps its own outcome."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

from fedvault.coordination.jobs import ReadInput
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.services.aggregator import input_reader
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.hashes import VerifiedShard
from tests.support.consortium import Consortium
from tests.unit.network.support import run_async

INVALID_SLICE = 3


class Harness:
    """An InputReader whose reads wait for `is_readable`. A slice's squared norm is its index."""

    def __init__(self, monkeypatch):
        consortium = Consortium()
        ledger = consortium.create_ledger()
        self.statement = consortium.create_update(ledger.head, "member-00").signed.statement
        self.running, self.ranges, self.is_readable = [], [], asyncio.Event()
        context = MagicMock(definition=SimpleNamespace(update_shape=self.statement.blob.header.size))
        self.reader = input_reader.InputReader(context, self)
        self.reader.set_holders(self.statement, (), is_uploading=False)
        monkeypatch.setattr(input_reader.ForwardingReader, "open", AsyncMock(return_value=self))
        monkeypatch.setattr(self.reader, "_open_update", AsyncMock())

    async def read_windows(self, source, stripes, consume):
        self.ranges.append(stripes)
        self.running.append(stripes)
        try:
            await self.is_readable.wait()
            await consume([VerifiedShard(None, 0, stripes, memoryview(bytes(len(stripes))))])
        finally:
            self.running.remove(stripes)

    async def call_method(self, method, index, *arguments):
        if index == INVALID_SLICE:
            raise InvalidBlobError("not a valid encoding")
        return InputMeasurement(None, (float(index),))

    async def start_jobs(self, *options):
        jobs = (ReadInput(self.statement, *item) for item in options)
        tasks = [asyncio.create_task(self.reader.measure_input(job)) for job in jobs]
        while sum(map(len, self.ranges)) < sum(len(item[0]) for item in options):
            await asyncio.sleep(0)
        return tasks


@run_async
async def test_invalid_slice_gives_a_verdict_only_in_its_partition(monkeypatch):
    harness = Harness(monkeypatch)
    tasks = await harness.start_jobs(*((range(start, start + 2), 0, False) for start in (0, 2, 4)))
    harness.is_readable.set()
    assert await asyncio.gather(*tasks) == [
        InputMeasurement(None, (1.0,)),
        InputMeasurement("corrupt_payload"),
        InputMeasurement(None, (9.0,)),
    ]
    assert harness.ranges == [range(6)]


@run_async
async def test_gap_other_priority_or_retry_starts_another_read(monkeypatch):
    harness = Harness(monkeypatch)
    options = [(0, 0, False), (2, 0, False), (3, 2, False), (4, 2, True), (5, 2, False)]
    tasks = await harness.start_jobs(*((range(start, start + 1), *rest) for start, *rest in options))
    assert len(harness.ranges) == len(options)
    harness.is_readable.set()
    await asyncio.gather(*tasks)


@run_async
async def test_shared_read_is_cancelled_with_its_last_job(monkeypatch):
    harness = Harness(monkeypatch)
    tasks = await harness.start_jobs((range(1), 0, False), (range(1, 2), 0, False))
    for task, expected in zip(tasks, ([range(2)], []), strict=True):
        task.cancel()
        await asyncio.wait([task])
        assert harness.running == expected
