"""The simulated driver of a production Scheduler. It checks the result of every poll."""

import math
from dataclasses import dataclass, field
from functools import partial

from fedvault.errors import RefusedError, UnavailableError
from fedvault.remote.transfers import DOWNLOAD_SLACK_SECONDS, compute_transfer_timeout
from fedvault.transfers import scheduler
from tests.simulation.rounds.network import CORRUPT_REPLY, get_delay
from tests.simulation.rounds.runtime import Future

POLL_DELAY_SECONDS = 0.004


@dataclass
class _Run:
    handle_request: object
    ended: Future = field(default_factory=Future)
    tasks: dict = field(default_factory=dict)
    results: dict = field(default_factory=dict)
    started: set = field(default_factory=set)


class Transfers:
    """The transfers of `process` in one direction, until it stops."""

    def __init__(self, process, slack_seconds=DOWNLOAD_SLACK_SECONDS):
        self._process, self._clock, self._network = process, process.clock, process.network
        self._counters = process.simulation.counters
        self._scheduler = scheduler.Scheduler(self._get_round_trip, slack_seconds)
        self._runs, self._poll_time, self._idle_time = {}, math.inf, -math.inf
        self._completion_time = -math.inf

    def _get_round_trip(self, peer):
        return 2 * get_delay(self._process, self._network.servers[peer])

    def request_poll(self, delay=POLL_DELAY_SECONDS):
        if (time := self._clock.now + delay) < self._poll_time:
            self._poll_time = time
            self._process.schedule_call(delay, self._poll_scheduler, time)

    def _detect_pause(self):
        """Only PROBE_SECONDS without a completion, and nothing in flight, permit a doubled window."""
        running = (
            item for job in self._runs if job.byte_count for item in job.running.values() if not item.is_late
        )
        if next(running, None) is None and self._clock.now > self._completion_time + scheduler.PROBE_SECONDS:
            self._idle_time = self._clock.now

    def _poll_scheduler(self, time):
        if time != self._poll_time:
            return
        self._detect_pause()
        self._poll_time, decisions = math.inf, self._scheduler.poll(self._clock.now)
        for job, source in decisions.started:
            self._start_transfer(job, source)
        for job in decisions.ended:
            run = self._runs.pop(job)
            assert len(run.results) >= job.required_count or not (
                run.tasks or job.expects_sources() or self._has_unused_source(job, run)
            ), f"{self._process} ends a job that can still complete"
            run.ended.set_outcome()
        self._check_decisions(decisions)
        self.request_poll(max(decisions.deadline - self._clock.now, 0) + POLL_DELAY_SECONDS)

    @staticmethod
    def _has_unused_source(job, run):
        return any(item not in run.started and item.part not in run.results for item in job.list_sources(job))

    def _check_decisions(self, decisions):
        in_flight = [
            (job, source)
            for job, run in self._runs.items()
            for source in run.tasks
            if not job.running[source].is_late
        ]
        if in_flight:
            assert decisions.deadline < math.inf, f"{self._process} has transfers in flight, but no deadline"
        else:
            for job, run in self._runs.items():
                is_waiting = (run.tasks or job.expects_sources()) and len(run.results) < job.required_count
                assert is_waiting and not self._has_unused_source(job, run), f"{self._process} has lost a job"
        if limited := [job for job, _ in decisions.started if job.byte_count and job.uses_link]:
            self._check_window([item for item in in_flight if item[0].byte_count], limited[-1].get_priority())

    def _check_window(self, transfers, last_priority):
        """The last transfer to start may end beyond the window. Lower priorities leave it a minimum count."""
        sizes, peers = [job.byte_count for job, _ in transfers], [source.peer for _, source in transfers]
        count = sum(job.get_priority() <= last_priority for job, _ in transfers)
        window_bytes = scheduler.INITIAL_WINDOW_BYTES
        if byte_rate := self._scheduler.estimates.byte_rate:
            window_bytes = byte_rate * (max(map(self._get_round_trip, peers)) + scheduler.QUEUE_SECONDS)
            if self._clock.now < self._idle_time + scheduler.PROBE_SECONDS:
                window_bytes = max(window_bytes, min(2 * window_bytes, scheduler.INITIAL_WINDOW_BYTES))
        assert count <= scheduler.MIN_TRANSFER_COUNT or sum(sizes) - max(sizes) <= window_bytes, (
            f"{self._process} exceeds its window of {window_bytes:.0f} bytes with {sum(sizes)}"
        )

    def _count_segment(self, byte_count):
        self._counters["transferred bytes"] += byte_count

    def _start_transfer(self, job, source):
        run, server = self._runs[job], self._network.servers[source.peer]
        assert source not in run.started and source.part not in run.results, (
            f"{self._process} repeats the transfer of part {source.part}"
        )
        run.started.add(source)
        handle_request, byte_count = (
            partial(run.handle_request, server, source),
            job.byte_count * job.uses_link,
        )
        task = run.tasks[source] = self._process.start_task(
            self._network.call_server(self._process, server, handle_request, byte_count, self._count_segment)
        )
        task.callbacks.append(partial(self._finish_transfer, job, run, source))
        self._process.schedule_call(compute_transfer_timeout(job.byte_count), task.cancel)
        self._counters["transfers"] += 1

    def _finish_transfer(self, job, run, source, task):
        if run.tasks.pop(source, None) is None:
            return
        self._detect_pause()
        if task.error or task.result is CORRUPT_REPLY:
            is_peer_at_fault = not isinstance(task.error, RefusedError)
            self._scheduler.record_failure(job, source, self._clock.now, is_peer_at_fault=is_peer_at_fault)
        else:
            run.results[source.part] = task.result
            if job.byte_count:
                self._completion_time = self._clock.now
            self._counters["required bytes"] += job.byte_count * job.uses_link
            for redundant in self._scheduler.record_completion(job, source, self._clock.now):
                run.tasks.pop(redundant).cancel()
        self.request_poll()

    async def run_job(self, job, handle_request):
        """Return the replies of `handle_request(server, source)` in part order; raise UnavailableError."""
        run = self._runs[job] = _Run(handle_request)
        self._scheduler.add_job(job)
        self.request_poll()
        try:
            await run.ended
        finally:
            if self._runs.pop(job, None):
                self._scheduler.remove_job(job, self._clock.now)
                self.request_poll()
            while run.tasks:
                run.tasks.popitem()[1].cancel()
        if len(run.results) < job.required_count:
            raise UnavailableError(f"the job has {len(run.results)} parts, expected {job.required_count}")
        return [run.results[part] for part in sorted(run.results)]

    async def fetch_one(self, sources, byte_count, handle_request, hedge_seconds=math.inf):
        """Return the first valid reply of `handle_request(server)`."""
        job = scheduler.Job(1, byte_count, lambda _: sources, hedge_seconds)
        return (await self.run_job(job, lambda server, _: handle_request(server)))[0]
