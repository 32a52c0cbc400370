"""The audit's process pool ends every worker, also one that starts while another dies."""

import multiprocessing
import os
import sys
import threading
from concurrent.futures import BrokenExecutor, ThreadPoolExecutor
from concurrent.futures.process import _ExecutorManagerThread
from multiprocessing.context import SpawnProcess

import pytest

from fedvault.audit.payloads import start_processes
from tests.cluster.harness import TIMEOUT


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="a lock orders `submit` and the loss of a worker")
@pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")
@pytest.mark.parametrize("has_manager_failed", [False, True])
def test_shutdown_ends_a_worker_that_started_while_another_died(monkeypatch, has_manager_failed):
    """The pool's manager thread either waits for that worker, or fails on a dict that `submit` changes."""
    workers, has_terminated_workers = [], threading.Event()

    def start_worker(worker, start=SpawnProcess.start):
        start(worker)
        workers.append(worker)
        if len(workers) == 2:
            workers[0].kill()
            assert has_terminated_workers.wait(TIMEOUT)

    def send_sentinels(manager, send=_ExecutorManagerThread.shutdown_workers):
        send(manager)
        has_terminated_workers.set()
        if has_manager_failed:
            raise RuntimeError("dictionary changed size during iteration")

    monkeypatch.setattr(SpawnProcess, "start", start_worker)
    monkeypatch.setattr(_ExecutorManagerThread, "shutdown_workers", send_sentinels)
    # With a second thread, the pool starts a worker in each `submit` that finds none idle.
    with ThreadPoolExecutor(1) as thread:
        pool = thread.submit(start_processes, None, 2, os.getpid).result()
        try:
            while len(workers) < 2:
                future = pool.submit(os.getpid)
            with pytest.raises(BrokenExecutor):
                future.result(TIMEOUT)
            thread.submit(pool.shutdown, cancel_futures=True).result(TIMEOUT)
            assert not set(workers).intersection(multiprocessing.active_children())
        finally:
            for worker in workers:
                worker.kill()
