"""The expansion and projection of masks, in worker processes. Threads would contend (journal/2050)."""

import asyncio
from collections.abc import Callable, Sequence

from fedvault.formats.statements import Statement
from fedvault.masking.inspection import check_inspection, list_inspection_jobs
from fedvault.masking.rounds import MaskParameters
from fedvault.runtime.host_resources import count_usable_cores
from fedvault.runtime.tasks import gather_all
from fedvault.services.workers import Worker

MAX_WORKER_COUNT = 32


def compute_worker_count(process_count: int) -> int:
    """Return the workers for each of the `process_count` inspector processes on this host."""
    return max(1, min(MAX_WORKER_COUNT, count_usable_cores() // process_count))


def _run_job(state: object, job: Callable[[], bytes]) -> bytes:
    return job()


class Expander:
    """Runs inspections in the order of their arrival, each on all of `workers`.

    A burst's first senders therefore continue at once, instead of all finishing together at its end.
    """

    def __init__(self, workers: Sequence[Worker]) -> None:
        self.workers, self.pending_count = workers, 0
        self._idle_workers = list(workers)
        # A semaphore, unlike a queue, serves its waiters strictly in order.
        self._slots = asyncio.Semaphore(len(workers))

    async def _submit_job(self, job: Callable[[], bytes]) -> bytes:
        async with self._slots:
            worker = self._idle_workers.pop()
            try:
                projection: bytes = await worker.submit_call(_run_job, job)
            finally:
                self._idle_workers.append(worker)
        return projection

    async def inspect_update(self, parameters: MaskParameters, statement: Statement, seeds: bytes) -> None:
        """Raise InvalidInputError for an update that exceeds its limit."""
        member, masking = statement.member, statement.masking
        assert masking is not None
        jobs = list_inspection_jobs(parameters, member, statement.fingerprint, masking, seeds)
        self.pending_count += 1
        try:
            parts = await gather_all(map(self._submit_job, jobs))
        finally:
            self.pending_count -= 1
        check_inspection(parameters, member, masking, parts)
