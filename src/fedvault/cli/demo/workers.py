"""The processes in which the demo's members submit."""

import multiprocessing
from collections.abc import Iterator
from concurrent.futures import BrokenExecutor, Executor, ProcessPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from fedvault.client.api import Client
from fedvault.errors import UnavailableError
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.local_cluster.synthetic import generate_update
from fedvault.runtime.worker_processes import initialize_worker


def run_member(home: Path, member_index: int, round_number: int, timeout: float) -> None:
    """Take one member's steps in a round, with generated noise in place of training."""
    with Client(home, task=DEFAULT_TASK) as client:
        parent = client.get_model(round_number - 1, timeout=timeout)
        update = generate_update(parent.spec, parent.tensors, member_index, round_number)
        client.submit_update(update, parent=parent, timeout=timeout)


def kill_workers() -> None:
    for process in multiprocessing.active_children():
        process.kill()
        process.join()


@contextmanager
def start_workers(worker_count: int) -> Iterator[Executor]:
    """Fork the workers now. The caller must have no threads yet."""
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(worker_count, context, initialize_worker) as executor:
        try:
            executor.submit(int).result()
            yield executor
        except BrokenExecutor as error:
            raise UnavailableError("a submitting process was killed; memory may have run out") from error
        finally:
            kill_workers()
