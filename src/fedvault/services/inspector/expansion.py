"""The expansion and projection of masks, in worker processes. Threads would contend (journal/2050)."""

import asyncio
import logging
from collections import deque
from collections.abc import Sequence
from functools import partial
from itertools import count
from weakref import WeakValueDictionary

from fedvault.errors import InvalidInputError
from fedvault.formats.inspector_requests import JOB_WAIT_SECONDS, ExpansionJob, ExpansionResult
from fedvault.formats.statements import Statement
from fedvault.masking.inspection import check_inspection, list_inspection_jobs, project_masks
from fedvault.masking.rounds import MaskParameters
from fedvault.runtime.host_resources import count_usable_cores
from fedvault.runtime.tasks import ConditionWaiters
from fedvault.services.workers import Worker

MAX_WORKER_COUNT = 32
# A job takes at most about 0.2 s. One that a worker machine has not returned by this time is assigned again.
LEASE_SECONDS = 1.0

logger = logging.getLogger(__name__)


def compute_worker_count(process_count: int) -> int:
    """Return the workers for each of the `process_count` inspector processes on this host."""
    return max(1, min(MAX_WORKER_COUNT, count_usable_cores() // process_count))


def run_job(state: object, job: ExpansionJob) -> bytes:
    return project_masks(job)


class Inspection:
    """The progress of one claim's expansion, which outlasts its requests.

    `is_standby` says that two other inspectors are expected to approve it. `earlier_count` counts the
    sender's earlier inspections in the round.
    """

    _arrival_numbers = count()

    def __init__(
        self,
        parameters: MaskParameters,
        statement: Statement,
        seeds: bytes,
        *,
        is_standby: bool = False,
        earlier_count: int = 0,
    ) -> None:
        assert statement.masking is not None
        self._parameters, self.member, self._masking = parameters, statement.member, statement.masking
        jobs = list_inspection_jobs(parameters, self.member, statement.fingerprint, self._masking, seeds)
        self.unassigned_jobs, self._jobs = deque(jobs), jobs
        self.challenge = jobs[0].challenge
        # By the `first_index` of the job.
        self.projections: dict[int, bytes] = {}
        self.error: BaseException | None = None
        # Worker machines get no job of a local inspection, and their results for it are ignored.
        self.is_local = self.has_remote_results = False
        # A standby starts at the end of the late inspector's queue, so that both rarely expand one update.
        number = next(self._arrival_numbers)
        self.priority = earlier_count, is_standby, -number if is_standby else number

    @property
    def is_complete(self) -> bool:
        return len(self.projections) == len(self._jobs)

    def discard_results(self) -> None:
        self.unassigned_jobs, self.projections, self.has_remote_results = deque(self._jobs), {}, False

    def find_refusal(self) -> str | None:
        """Call once it is complete."""
        try:
            check_inspection(self._parameters, self.member, self._masking, self.projections.values())
        except InvalidInputError as error:
            return str(error)
        return None


class Expander:
    """Runs the awaited inspections in the order of their priority, each on all workers.

    A burst's first senders therefore continue at once, instead of all finishing together at its end. A
    standby's inspections use only cores that would be idle, so they never lengthen a queue (journal/2521).
    `workers` are the local processes. Worker machines call `exchange_job`.
    """

    def __init__(self, workers: Sequence[Worker]) -> None:
        self.workers, self._idle_workers = workers, list(workers)
        self._awaited: set[Inspection] = set()
        self._changes = ConditionWaiters()
        # The challenge determines the results of all jobs, so a late or repeated result is correct too.
        self._by_challenge: WeakValueDictionary[bytes, Inspection] = WeakValueDictionary()

    @property
    def pending_count(self) -> int:
        return len(self._awaited)

    def _find_next_inspection(self, *, is_remote: bool = False) -> Inspection | None:
        allowed = (item for item in self._awaited if not (is_remote and item.is_local))
        candidates = (item for item in allowed if item.unassigned_jobs and not item.error)
        return min(candidates, key=lambda item: item.priority, default=None)

    def _start_jobs(self) -> None:
        while self._idle_workers and (inspection := self._find_next_inspection()):
            worker, job = self._idle_workers.pop(), inspection.unassigned_jobs.popleft()
            future = worker.submit_call(run_job, job)
            future.add_done_callback(partial(self._finish_job, worker, inspection, job))
        self._changes.notify()

    def _finish_job(
        self, worker: Worker, inspection: Inspection, job: ExpansionJob, future: "asyncio.Future[bytes]"
    ) -> None:
        if error := future.exception():
            inspection.error = error
            inspection.unassigned_jobs.appendleft(job)
        else:
            inspection.projections[job.first_index] = future.result()
        self._idle_workers.append(worker)
        self._start_jobs()

    def _end_lease(self, inspection: Inspection, job: ExpansionJob) -> None:
        if job.first_index not in inspection.projections:
            inspection.unassigned_jobs.appendleft(job)
            self._start_jobs()

    async def exchange_job(self, result: ExpansionResult | None) -> ExpansionJob | None:
        """Record a worker machine's `result`, and return its next job."""
        if result and (inspection := self._by_challenge.get(result.challenge)) and not inspection.is_local:
            inspection.projections[result.first_index] = result.projection
            inspection.has_remote_results = True
            self._changes.notify()
        find_inspection = partial(self._find_next_inspection, is_remote=True)
        await self._changes.wait_until(lambda: find_inspection() is not None, JOB_WAIT_SECONDS)
        if (inspection := find_inspection()) is None:
            return None
        job = inspection.unassigned_jobs.popleft()
        asyncio.get_running_loop().call_later(LEASE_SECONDS, self._end_lease, inspection, job)
        return job

    async def complete_inspection(self, inspection: Inspection) -> None:
        """Raise the error of a failed job. A cancellation pauses `inspection`, and loses no finished job.

        Only one call at a time may await an inspection.
        """
        inspection.error, self._by_challenge[inspection.challenge] = None, inspection
        self._awaited.add(inspection)
        try:
            self._start_jobs()
            await self._changes.wait_until(lambda: inspection.is_complete or bool(inspection.error), None)
        finally:
            self._awaited.remove(inspection)
        if inspection.error:
            raise inspection.error
        inspection.is_local = True
        # A refusal is permanent and blames the sender, so it must not depend on a worker machine's result.
        if inspection.has_remote_results and inspection.find_refusal():
            logger.warning(
                "repeating a failed inspection without worker machines", extra={"member": inspection.member}
            )
            inspection.discard_results()
            await self.complete_inspection(inspection)
