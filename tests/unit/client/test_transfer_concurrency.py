"""The scheduler's count of transfers on a simulated link whose connections have rate limits of their own."""

import random
import statistics

import pytest

from fedvault.formats.config import Endpoint
from fedvault.transfers.scheduler import Job, Scheduler, Source

PART_BYTES = 700_000
ROUND_TRIP_SECONDS = 0.055
STEP_SECONDS = 0.005
GIGABIT = 125e6


class Link:
    """A link that its transfers share unequally, each up to about `connection_rate` bytes a second."""

    def __init__(self, link_rate, connection_rate, seed):
        self.link_rate, self.connection_rate, self.random = link_rate, connection_rate, random.Random(seed)
        self.scheduler, self.now = Scheduler(lambda _: ROUND_TRIP_SECONDS, 0.2), 0.0

    def download_parts(self, part_count):
        """Return the used share of the link, and the mean count of transfers."""
        sources = [Source(part, Endpoint(f"holder-{part}:1", bytes(32))) for part in range(part_count)]
        job = Job(part_count, PART_BYTES, lambda job: sources[len(job.tried) : len(job.tried) + 1])
        self.scheduler.add_job(job)
        self.now += 600
        remaining_bytes, rate_limits, weights, counts = {}, {}, {}, []
        while not (decisions := self.scheduler.poll(self.now)).ended:
            for _, source in decisions.started:
                remaining_bytes[source], weights[source] = PART_BYTES, self.random.uniform(1, 5)
                rate_limits[source] = self.connection_rate / self.random.uniform(0.4, 1.6)
            self.now += STEP_SECONDS
            counts.append(len(job.running))
            sending = [
                key for key, item in job.running.items() if self.now > item.start_time + ROUND_TRIP_SECONDS
            ]
            unused_rate, total_weight = self.link_rate, sum(map(weights.get, sending))
            for source in sorted(sending, key=lambda source: rate_limits[source] / weights[source]):
                rate = min(rate_limits[source], unused_rate * weights[source] / total_weight)
                unused_rate, total_weight = unused_rate - rate, total_weight - weights[source]
                remaining_bytes[source] -= rate * STEP_SECONDS
                if remaining_bytes[source] <= 0:
                    self.scheduler.record_completion(job, source, self.now)
        capacity_bytes = len(counts) * STEP_SECONDS * self.link_rate
        return part_count * PART_BYTES / capacity_bytes, statistics.fmean(counts)


@pytest.mark.parametrize("seed", range(3))
def test_slow_connections_together_fill_the_link(seed):
    used_share, _ = Link(GIGABIT, 3e6, seed).download_parts(2000)
    assert used_share > 0.75


@pytest.mark.parametrize("seed", range(3))
def test_short_downloads_keep_the_count_that_earlier_ones_found(seed):
    link = Link(GIGABIT, 3e6, seed)
    counts = [link.download_parts(80)[1] for _ in range(4)]
    assert counts[-1] > 12


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("link_rate", "max_count"), [(GIGABIT, 20), (GIGABIT / 10, 9)])
def test_link_that_is_the_limit_keeps_a_short_queue(link_rate, max_count, seed):
    link = Link(link_rate, 60e6, seed)
    assert max(link.download_parts(part_count)[1] for part_count in (80, 80, 500, 80)) < max_count


def test_count_falls_within_two_rounds_of_reads_when_the_link_becomes_the_limit():
    link = Link(GIGABIT, 3e6, 0)
    assert link.download_parts(1000)[1] > 40
    link.link_rate = GIGABIT / 10
    link.download_parts(4000)
    assert link.download_parts(300)[1] < 12
