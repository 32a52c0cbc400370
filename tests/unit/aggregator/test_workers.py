"""Calls to an aggregator's worker processes."""

import asyncio
import os
import signal
import time
import weakref

import pytest

from fedvault.errors import UnavailableError
from fedvault.services import workers
from fedvault.services.aggregator.slice_store import MemoryBudget
from fedvault.services.workers import start_workers, watch_workers
from fedvault.shards.errors import InvalidBlobError
from tests.unit.network.support import run_async


class UnloadableResult:
    def __reduce__(self):
        return int, ("not a number",)


class Recorder:
    def __init__(self, worker_index):
        self._items = [worker_index]

    def add_item(self, item):
        self._items.append(item)
        return self._items

    def call_function(self, function, *arguments):
        return function(*arguments)

    def reverse_bytes(self, data):
        return memoryview(bytes(data)[::-1])

    async def raise_error(self, error):
        raise error

    async def wait_for_cancellation(self):
        try:
            await asyncio.Event().wait()
        finally:
            self._items.append("cancelled")


@run_async
async def test_each_worker_has_its_own_state_and_keeps_the_order_of_its_calls():
    with start_workers(2, Recorder) as pool:
        calls = (pool[index % 2].submit_call(Recorder.add_item, index) for index in range(2, 30))
        assert (await asyncio.gather(*calls))[-2:] == [list(range(0, 30, 2)), list(range(1, 30, 2))]


@run_async
async def test_buffers_and_errors_cross_the_process_boundary():
    inputs = [os.urandom(size) for size in (0, 1, 2**20, 5, 2**24, 2**16)]
    with start_workers(1, Recorder) as (worker,):
        calls = (worker.submit_call(Recorder.reverse_bytes, memoryview(data)) for data in inputs)
        assert await asyncio.gather(*calls) == [data[::-1] for data in inputs]
        with pytest.raises(InvalidBlobError, match="bad chunk"):
            await worker.submit_call(Recorder.raise_error, InvalidBlobError("bad chunk"))
        assert await worker.submit_call(Recorder.add_item, 1) == [0, 1]


@pytest.mark.parametrize(
    ("call", "expected_type"),
    [((len, (item for item in ())), TypeError), ((UnloadableResult,), ValueError)],
    ids=["argument", "result"],
)
@run_async
async def test_pickling_error_fails_only_its_own_call(call, expected_type):
    with start_workers(1, Recorder) as (worker,):
        futures = [worker.submit_call(Recorder.call_function, *item) for item in [(abs, -1), call, (abs, -2)]]
        first, error, last = await asyncio.wait_for(asyncio.gather(*futures, return_exceptions=True), 20)
        assert (first, type(error), last) == (1, expected_type, 2)


@run_async
async def test_cancellation_drops_an_unsent_call_and_reaches_a_coroutine():
    with start_workers(1, Recorder) as (worker,):
        waiting = worker.submit_call(Recorder.wait_for_cancellation)
        worker.submit_call(Recorder.add_item, "unsent").cancel()
        assert await worker.submit_call(Recorder.add_item, 1) == [0, 1]
        await worker.submit_call(Recorder.call_function, asyncio.sleep, 0)
        waiting.cancel()
        for _ in range(2):
            await worker.submit_call(Recorder.call_function, asyncio.sleep, 0)
        assert await worker.submit_call(Recorder.add_item, 2) == [0, 1, "cancelled", 2]


@run_async
async def test_exit_of_a_worker_is_an_error():
    with start_workers(2, Recorder) as pool:
        os.kill(pool[1].pid, signal.SIGKILL)
        pool[1].submit_call(Recorder.add_item, bytes(2**24))
        with pytest.raises(UnavailableError, match="worker process"):
            await watch_workers(pool)


@run_async
async def test_worker_keeps_no_descriptor_of_the_aggregator(tmp_path):
    with (tmp_path / "lock").open("w"), start_workers(1, Recorder) as (worker,):
        await worker.submit_call(Recorder.add_item, 1)
        directory = f"/proc/{worker.pid}/fd"
        assert str(tmp_path / "lock") not in {
            os.readlink(f"{directory}/{name}") for name in os.listdir(directory)
        }


@run_async
async def test_workers_share_one_memory_budget():
    def create_state(worker_index):
        budget.worker_index = worker_index
        return budget

    budget = MemoryBudget(100, 2)
    with start_workers(2, create_state) as pool:
        for worker in pool:
            await worker.submit_call(MemoryBudget.add_usage, 40)
        assert [await pool[0].submit_call(MemoryBudget.has_room, size) for size in (20, 21)] == [True, False]


def loop_forever():
    while True:
        pass


@pytest.fixture
def short_timeouts(monkeypatch):
    for name, seconds in {"WATCH_INTERVAL_SECONDS": 0.01, "HUNG_SECONDS": 0.2, "EXIT_SECONDS": 0.4}.items():
        monkeypatch.setattr(workers, name, seconds)


@pytest.mark.parametrize(
    "call",
    [(signal.raise_signal, signal.SIGSTOP), (time.sleep, 3600), (loop_forever,)],
    ids=["stop", "block", "loop"],
)
@run_async
async def test_hung_worker_is_logged_and_then_an_error(short_timeouts, caplog, call):
    with start_workers(2, Recorder) as pool:
        pool[1].submit_call(Recorder.call_function, *call)
        with pytest.raises(UnavailableError, match="has hung"):
            await watch_workers(pool)
        assert [worker.is_hung for worker in pool] == [False, True]
        assert caplog.text.count(f"pid={pool[1].pid} has hung") == 1


@pytest.mark.parametrize(
    ("is_runnable", "cpu_share", "expected"), [(True, 0, False), (False, 0.01, False), (False, 0, True)]
)
@run_async
async def test_starved_or_throttled_worker_is_not_hung(monkeypatch, is_runnable, cpu_share, expected):
    samples = ((is_runnable, cpu_share * second) for second in range(1, 1001))
    monkeypatch.setattr(workers, "read_process_activity", lambda pid: next(samples))
    with start_workers(1, Recorder) as (worker,):
        os.kill(worker.pid, signal.SIGSTOP)
        result = worker.submit_call(Recorder.call_function, abs, -1)
        await asyncio.sleep(0)
        for _ in range(1000):
            worker.measure_stall(1.0)
        assert worker.is_hung == expected
        os.kill(worker.pid, signal.SIGCONT)
        assert (await result, worker.is_hung) == (1, False)


@run_async
async def test_worker_whose_read_waits_is_not_hung(monkeypatch):
    monkeypatch.setattr(workers, "read_process_activity", lambda pid: (False, 0.0))
    with start_workers(1, Recorder) as (worker,):
        worker.submit_call(Recorder.wait_for_cancellation)
        for _ in range(3):
            worker.measure_stall(workers.HUNG_SECONDS)
            assert not worker.is_hung
            await worker.submit_call(Recorder.add_item, 1)


@run_async
async def test_stopped_worker_keeps_no_argument_of_a_cancelled_call():
    with start_workers(1, Recorder) as (worker,):
        os.kill(worker.pid, signal.SIGSTOP)
        worker.submit_call(Recorder.add_item, bytes(4 * workers.SEND_BUFFER_BYTES))
        argument = Recorder(0)
        reference, call = weakref.ref(argument), worker.submit_call(Recorder.add_item, argument)
        del argument
        await asyncio.sleep(0)
        assert reference() is not None
        call.cancel()
        await asyncio.sleep(0)
        assert reference() is None


def test_aggregators_on_one_host_divide_its_cores(monkeypatch):
    monkeypatch.setattr(workers, "count_usable_cores", lambda: 12)
    assert [workers.compute_worker_count(count) for count in (1, 5, 40)] == [8, 2, 1]
