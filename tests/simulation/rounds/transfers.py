"""The simulated driver of a production Scheduler. It checks the result of every poll."""

import math
from collections import Counter
from dataclasses import dataclass, field
from functools import partial

from fedvault.errors import RefusedError, UnavailableError
from fedvault.remote.transfers import compute_transfer_timeout
from fedvault.transfers import scheduler
from fedvault.transfers.link_limit import TrafficClass
from tests.simulation.rounds.network import CORRUPT_REPLY, get_delay
from tests.simulation.rounds.runtime import Future

POLL_DELAY_SECONDS = 0.004


@dataclass
class _Run:
    handle_request: object
    on_request: object
    ended: Future = field(default_factory=Future)
    tasks: dict = field(default_factory=dict)
    results: dict = field(default_factory=dict)
    started: set = field(default_factory=set)


class Transfers:
    """The transfers of `process` in one direction, until it stops."""

    def __init__(self, process, direction=scheduler.DOWNLOAD, traffic_class=TrafficClass.OWN):
        self._process, self._clock, self._network = process, process.clock, process.network
        self._counters = process.simulation.counters
        self._scheduler = scheduler.Scheduler(self, direction.slack_seconds, None, traffic_class)
        self._runs, self._poll_time, self._traffic_class = {}, math.inf, traffic_class
        self._body_bytes = Counter()

    def get_round_trip(self, peer):
        return 2 * get_delay(self._process, self._network.servers[peer])

    def count_body_bytes(self, peer):
        return self._body_bytes[peer]

    def measure_queue_delay(self):
        return max(0.0, self._process.link.receive_end_time - self._clock.now)

    def request_poll(self, delay=POLL_DELAY_SECONDS):
        if (time := self._clock.now + delay) < self._poll_time:
            self._poll_time = time
            self._process.schedule_call(delay, self._poll_scheduler, time)

    def _poll_scheduler(self, time):
        if time != self._poll_time:
            return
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
        if limited := [job for job, _ in decisions.started if job.link_bytes]:
            self._check_window([item for item in in_flight if item[0].link_bytes], limited[-1])

    def _get_rank(self, job):
        return max(self._traffic_class, job.get_traffic_class()), job.get_priority()

    def _check_window(self, transfers, last_job):
        """The last transfer to start may end beyond the limit. Later ranks leave it the minimum."""
        sizes = [
            (job.byte_count - job.running[source].delivered_bytes, self._get_rank(job))
            for job, source in transfers
        ]
        last_bytes, last_rank, limit = last_job.byte_count, self._get_rank(last_job), self._scheduler.limit
        total_bytes, window_bytes = sum(size for size, _ in sizes), limit.get_bytes(last_rank[0])
        preceding_bytes = sum(size for size, rank in sizes if rank <= last_rank)
        assert total_bytes == self._scheduler.outstanding_bytes.total(), f"{self._process} miscounts bytes"
        assert (
            preceding_bytes - last_bytes < limit.get_min_bytes(last_rank[0])
            or total_bytes - last_bytes < window_bytes
        ), f"{self._process} exceeds its window of {window_bytes:.0f} bytes with {total_bytes}"

    def _count_segment(self, peer, byte_count):
        self._body_bytes[peer] += byte_count
        self._counters["transferred bytes"] += byte_count

    def _start_transfer(self, job, source):
        run, server = self._runs[job], self._network.servers[source.peer]
        assert source not in run.started and source.part not in run.results, (
            f"{self._process} repeats the transfer of part {source.part}"
        )
        run.started.add(source)
        run.on_request()
        handle_request, byte_count = (
            partial(run.handle_request, server, source),
            job.byte_count * job.uses_link,
        )
        task = run.tasks[source] = self._process.start_task(
            self._network.call_server(
                self._process, server, handle_request, byte_count, partial(self._count_segment, source.peer)
            )
        )
        task.callbacks.append(partial(self._finish_transfer, job, run, source))
        self._process.schedule_call(compute_transfer_timeout(job.byte_count), task.cancel)
        self._counters["transfers"] += 1

    def _finish_transfer(self, job, run, source, task):
        if run.tasks.pop(source, None) is None:
            return
        if task.error or task.result is CORRUPT_REPLY:
            is_peer_at_fault = not isinstance(task.error, RefusedError)
            self._scheduler.record_failure(job, source, self._clock.now, is_peer_at_fault=is_peer_at_fault)
        else:
            run.results[source.part] = task.result
            self._counters["required bytes"] += job.byte_count * job.uses_link
            for redundant in self._scheduler.record_completion(job, source, self._clock.now):
                run.tasks.pop(redundant).cancel()
        self.request_poll()

    async def run_job(self, job, handle_request, on_request=bool):
        """Return the replies of `handle_request(server, source)` in part order; raise UnavailableError."""
        run = self._runs[job] = _Run(handle_request, on_request)
        self._scheduler.add_job(job)
        self.request_poll()
        try:
            await run.ended
        finally:
            if self._runs.pop(job, None):
                self._scheduler.remove_job(job)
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
