"""Calls to an aggregator's worker processes."""

import asyncio
import os
import signal
from functools import partial

import pytest

from fedvault.errors import UnavailableError
from fedvault.services.aggregator import workers
from fedvault.services.aggregator.workers import WorkerObject, start_workers, watch_workers
from fedvault.shards.errors import InvalidBlobError
from tests.unit.network.support import run_async


class UnloadableResult:
    def __reduce__(self):
        return int, ("not a number",)


class Recorder:
    def __init__(self, path):
        self._path, self._indexes = path, []

    def add_index(self, index):
        self._indexes.append(index)
        return self._indexes

    def reverse_bytes(self, index, data):
        return memoryview(bytes(data)[::-1])

    def raise_error(self, index, error):
        raise error

    def close(self):
        with self._path.open("a") as file:
            file.write(f"closed {self._indexes}\n")


@run_async
async def test_each_slice_stays_with_one_worker_until_the_object_is_closed(tmp_path):
    with start_workers(2) as pool:
        first, second = (WorkerObject(pool, partial(Recorder, tmp_path / name)) for name in "ab")
        results = await asyncio.gather(*(first.call_method(Recorder.add_index, index) for index in range(30)))
        assert results[-2:] == [list(range(0, 30, 2)), list(range(1, 30, 2))]
        first.close()
        assert [await second.call_method(Recorder.add_index, index) for index in (0, 1)] == [[0], [1]]
    assert set((tmp_path / "a").read_text().splitlines()) == {f"closed {item}" for item in results[-2:]}
    assert not (tmp_path / "b").exists()


@run_async
async def test_buffers_and_errors_cross_the_process_boundary(tmp_path):
    inputs = [os.urandom(size) for size in (0, 1, 2**20, 5, 2**22, 2**16)]
    with start_workers(1) as pool:
        recorder = WorkerObject(pool, partial(Recorder, tmp_path))
        calls = (recorder.call_method(Recorder.reverse_bytes, 0, memoryview(data)) for data in inputs)
        assert await asyncio.gather(*calls) == [data[::-1] for data in inputs]
        with pytest.raises(InvalidBlobError, match="bad chunk"):
            await recorder.call_method(Recorder.raise_error, 0, InvalidBlobError("bad chunk"))
        assert await recorder.call_method(Recorder.add_index, 0) == [0]


@pytest.mark.parametrize(
    ("call", "expected_type"),
    [((len, (item for item in ())), TypeError), ((UnloadableResult,), ValueError)],
    ids=["argument", "result"],
)
@run_async
async def test_pickling_error_fails_only_its_own_call(call, expected_type):
    with start_workers(1) as (worker,):
        futures = [worker.submit_call(*item) for item in [(abs, -1), call, (abs, -2)]]
        first, error, last = await asyncio.wait_for(asyncio.gather(*futures, return_exceptions=True), 20)
        assert (first, type(error), last) == (1, expected_type, 2)


@run_async
async def test_cancelled_call_runs_only_if_it_had_a_slot(tmp_path):
    with start_workers(1) as pool:
        recorder = WorkerObject(pool, partial(Recorder, tmp_path))
        await recorder.call_method(Recorder.add_index, -1)
        os.kill(pool[0].pid, signal.SIGSTOP)
        tasks = [asyncio.create_task(recorder.call_method(Recorder.add_index, index)) for index in range(20)]
        for _ in range(3):
            await asyncio.sleep(0)
        for task in tasks:
            task.cancel()
        os.kill(pool[0].pid, signal.SIGCONT)
        assert await recorder.call_method(Recorder.add_index, 99) == [-1, *range(workers.SLOT_COUNT), 99]


@run_async
async def test_exit_of_a_worker_is_an_error():
    with start_workers(2) as pool:
        os.kill(pool[1].pid, signal.SIGKILL)
        with pytest.raises(UnavailableError, match="worker process"):
            await watch_workers(pool)


def test_aggregators_on_one_host_divide_its_cores(monkeypatch):
    monkeypatch.setattr(workers, "count_usable_cores", lambda: 12)
    assert [workers.compute_worker_count(count) for count in (1, 5, 40)] == [4, 2, 1]
