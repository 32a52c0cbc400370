"""The scheduler's window with jobs of two priorities, and a manual clock."""

from unittest.mock import MagicMock

import pytest

from fedvault.formats.config import Endpoint
from fedvault.remote.transfers import Transfers
from fedvault.transfers.estimates import SAMPLE_COUNT
from fedvault.transfers.scheduler import INITIAL_WINDOW_BYTES, MIN_TRANSFER_COUNT, Job, Scheduler, Source

PART_COUNT = 100


def add_job(scheduler, priority):
    sources = [Source(part, Endpoint(f"holder-{priority}:1", bytes(32))) for part in range(PART_COUNT)]
    job = Job(PART_COUNT, 10**6, lambda _: sources, get_priority=lambda: priority)
    scheduler.add_job(job)
    return job


@pytest.mark.parametrize("sample_count", [0, SAMPLE_COUNT])
def test_stalled_transfers_hold_up_no_job_with_a_higher_priority(sample_count):
    """The sender of an announced update picks its holders. With slow samples, no stalled transfer is late."""
    scheduler, now = Scheduler(lambda _: 0.05, 0.2), 0.0
    announced = add_job(scheduler, 1)
    scheduler.poll(now)
    while len(announced.completed) < sample_count:
        now += 8
        for source in list(announced.running):
            scheduler.record_completion(announced, source, now)
        scheduler.poll(now)
    certified = add_job(scheduler, 0)
    assert [job for job, _ in scheduler.poll(now + 5).started] == [certified] * MIN_TRANSFER_COUNT


@pytest.mark.parametrize(
    ("byte_rate", "expected_counts"),
    [(10**7, (6, 6)), (5 * 10**7, (10, 6)), (8 * 10**7, (12, 8)), (2 * 10**8, (20, 20))],
)
def test_window_is_doubled_after_a_pause_up_to_the_initial_one(byte_rate, expected_counts):
    scheduler, counts = Scheduler(lambda _: 0.049, 0.2), []
    assert INITIAL_WINDOW_BYTES == 12 * 10**6
    scheduler.estimates.byte_rate = byte_rate
    job = add_job(scheduler, 0)
    for now in (0.0, 1.0):
        for source in list(job.running):
            scheduler.record_completion(job, source, now)
        scheduler.estimates.byte_rate = byte_rate
        counts.append(len(scheduler.poll(now).started))
    assert tuple(counts) == expected_counts


def test_lower_priority_waits_for_a_full_window():
    scheduler = Scheduler(lambda _: 0.05, 0.2)
    add_job(scheduler, 1)
    certified = add_job(scheduler, 0)
    assert {job for job, _ in scheduler.poll(0.0).started} == {certified}
    assert scheduler.poll(1.0).started == []


@pytest.mark.parametrize(("seconds", "expected"), [(0.5, False), (1.0, True)])
def test_uploads_avoid_a_host_whose_downloads_are_far_slower_than_the_others(seconds, expected):
    downloads = Transfers(MagicMock(), read_clock=lambda: 0.0)
    uploads = Transfers(MagicMock(), read_clock=lambda: 0.0, reverse=downloads)
    for address, duration in [*SAMPLE_COUNT * [("fast:1", 0.1)], ("slow:1", seconds)]:
        downloads.estimates.record_completion(Endpoint(address, bytes(32)), 10**6, duration, 0.0)
    assert [uploads.is_slow(Endpoint(item, bytes(32))) for item in ("fast:2", "slow:2")] == [False, expected]
