"""Runs the jobs of a transfer scheduler on the event loop."""

import asyncio
import math
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from typing import Any, TypeVar

from fedvault.errors import FedvaultError, RefusedError, UnavailableError
from fedvault.formats.config import Endpoint
from fedvault.network.pool import ConnectionPool
from fedvault.remote.local_link import LocalLink
from fedvault.runtime.tasks import cancel_tasks
from fedvault.transfers.link_limit import TrafficClass
from fedvault.transfers.peer_health import PeerHealth
from fedvault.transfers.scheduler import DOWNLOAD, Direction, Job, Scheduler, Source

T = TypeVar("T")

MIN_TRANSFER_BYTES_PER_SECOND = 100_000
# A holder's transfers outlast their timeout at this rate, because many can share either end's slow link.
MIN_HOLDER_BYTES_PER_SECOND = 5_000
# The event loop rounds its timers to this resolution.
TIMER_RESOLUTION_SECONDS = 0.001


def compute_transfer_timeout(byte_count: int) -> float:
    """Return the timeout of a transfer. The scheduler replaces a slow one much sooner."""
    return 20.0 + byte_count / MIN_TRANSFER_BYTES_PER_SECOND


@dataclass(slots=True)
class _Run:
    transfer: Callable[[Source], Coroutine[Any, Any, Any]]
    on_error: Callable[[Source, FedvaultError], object]
    ended: "asyncio.Future[None]"
    tasks: dict[Source, "asyncio.Task[Any]"] = field(default_factory=dict)
    results: dict[int, Any] = field(default_factory=dict)


class Transfers:
    """The transfers of one process in one direction. All that use one `pool` share one `health`."""

    def __init__(
        self,
        pool: ConnectionPool,
        direction: Direction = DOWNLOAD,
        read_clock: Callable[[], float] = time.monotonic,
        health: PeerHealth | None = None,
        traffic_class: TrafficClass = TrafficClass.OWN,
    ) -> None:
        self.pool, self._read_clock, self.health = pool, read_clock, health or PeerHealth()
        link = LocalLink(pool, read_clock, is_outbound=direction.is_outbound)
        self._scheduler = Scheduler(
            link, direction.slack_seconds, self.health, traffic_class, link.has_tunnels
        )
        self.limit = self._scheduler.limit
        self._runs: dict[Job, _Run] = {}
        self._timer: asyncio.Handle | None = None
        self._is_poll_due = False

    def record_failure(self, peer: Endpoint) -> None:
        self.health.record_failure(peer, self._read_clock())

    def request_poll(self) -> None:
        """Call when the sources or the priority of a running job have changed."""
        if not self._is_poll_due:
            self._is_poll_due = True
            asyncio.get_running_loop().call_soon(self._poll_scheduler)

    def _poll_scheduler(self) -> None:
        self._is_poll_due = False
        try:
            self._execute_decisions(self._read_clock())
        except Exception as error:
            # The poll's decisions are lost, and any job may have had one.
            for job in self._runs:
                self._fail_job(job, error)

    def _fail_job(self, job: Job, error: Exception) -> None:
        self._scheduler.remove_job(job)
        if not (ended := self._runs[job].ended).done():
            ended.set_exception(error)

    def _execute_decisions(self, now: float) -> None:
        decisions = self._scheduler.poll(now)
        for job, source in decisions.started:
            run = self._runs[job]
            task = run.tasks[source] = asyncio.create_task(run.transfer(source))
            task.add_done_callback(partial(self._finish_transfer, job, source))
        for job in decisions.ended:
            if not (ended := self._runs[job].ended).done():
                ended.set_result(None)
        if self._timer:
            self._timer.cancel()
        if decisions.deadline < math.inf:
            delay = decisions.deadline - now + TIMER_RESOLUTION_SECONDS
            self._timer = asyncio.get_running_loop().call_later(delay, self.request_poll)

    def _record_outcome(self, job: Job, source: Source, run: _Run, task: "asyncio.Task[Any]") -> None:
        now = self._read_clock()
        if isinstance(error := task.exception(), FedvaultError):
            self._scheduler.record_failure(
                job, source, now, is_peer_at_fault=not isinstance(error, RefusedError)
            )
            run.on_error(source, error)
            return
        run.results[source.part] = task.result()
        for redundant in self._scheduler.record_completion(job, source, now):
            run.tasks[redundant].cancel()

    def _finish_transfer(self, job: Job, source: Source, task: "asyncio.Task[Any]") -> None:
        if source not in job.running or task.cancelled() or (run := self._runs[job]).ended.done():
            return
        try:
            self._record_outcome(job, source, run, run.tasks.pop(source))
        except Exception as error:
            self._fail_job(job, error)
        self.request_poll()

    async def run_job(
        self,
        job: Job,
        transfer: Callable[[Source], Coroutine[Any, Any, T]],
        on_error: Callable[[Source, FedvaultError], object],
    ) -> dict[int, T]:
        """Return the results of `transfer` by part: fewer than the job requires if no source is left.

        `transfer` verifies what it returns. `on_error` gets each FedvaultError, and may raise to end the job.
        """
        run = self._runs[job] = _Run(transfer, on_error, asyncio.get_running_loop().create_future())
        self._scheduler.add_job(job)
        self.request_poll()
        try:
            await run.ended
            return run.results
        finally:
            del self._runs[job]
            if job.running:
                self.request_poll()
            self._scheduler.remove_job(job)
            await cancel_tasks(run.tasks.values())

    async def fetch_one(self, job: Job, transfer: Callable[[Source], Coroutine[Any, Any, T]]) -> T:
        """Return the result of a job that requires one part, or raise the error of its last source."""
        errors: list[FedvaultError] = [UnavailableError("the transfer has no source")]
        for result in (await self.run_job(job, transfer, lambda _, error: errors.append(error))).values():
            return result
        raise errors[-1]
