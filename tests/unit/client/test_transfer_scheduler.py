"""The scheduler's order and its deadlines, with a manual clock."""

import asyncio
from collections import Counter
from dataclasses import replace
from itertools import count

import pytest

from fedvault.formats.config import Endpoint
from fedvault.formats.signatures import SigningKey
from fedvault.network.pool import ConnectionPool
from fedvault.remote.transfers import Transfers
from fedvault.transfers.link_limit import TrafficClass
from fedvault.transfers.peer_health import PeerHealth
from fedvault.transfers.queue_delay import QueueDelay
from fedvault.transfers.scheduler import Job, Scheduler, Source
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

PART_COUNT, PART_BYTES = 100, 10**6


class Link:
    def __init__(self, queue_delay=0.0):
        self.queue_delay, self.body_bytes = queue_delay, Counter()

    def get_round_trip(self, peer):
        return 0.05

    def count_body_bytes(self, peer):
        return self.body_bytes[peer]

    def measure_queue_delay(self):
        return self.queue_delay


def create_peer(name):
    return Endpoint(f"holder-{name}:1", bytes(32))


def add_job(scheduler, priority, **options):
    sources = [Source(part, create_peer(priority)) for part in range(PART_COUNT)]
    job = Job(PART_COUNT, PART_BYTES, lambda _: sources, get_priority=lambda: priority, **options)
    scheduler.add_job(job)
    return job


def find_hedge_time(scheduler, link, job, rates, start_time=0.0):
    """Deliver each peer's bytes at its rate, and return the seconds until a hedge, or None."""
    scheduler.add_job(job)
    scheduler.poll(start_time)
    for step in range(1, 2000):
        now = start_time + step / 100
        for source, transfer in list(job.running.items()):
            link.body_bytes[source.peer] += round(rates[source.part] / 100)
            if (now - transfer.start_time) * rates[source.part] >= PART_BYTES:
                scheduler.record_completion(job, source, now)
        if (decisions := scheduler.poll(now)).started or decisions.ended:
            scheduler.remove_job(job)
            return step / 100 if decisions.started else None
    raise AssertionError("the job has neither a hedge nor an end")


def create_read(**options):
    sources = [Source(part, create_peer(part)) for part in range(14)]
    return Job(10, PART_BYTES, lambda _: sources, **options)


@pytest.mark.parametrize(("sample_count", "seconds"), [(0, 1), (16, 5)])
def test_stalled_transfers_hold_up_no_job_with_a_higher_priority(sample_count, seconds):
    """The sender of an announced update picks its holders. With slow samples, no stalled transfer is late."""
    scheduler, now = Scheduler(Link(queue_delay=1.0), 0.2), 0.0
    announced = add_job(scheduler, 1)
    scheduler.poll(now)
    while len(announced.completed) < sample_count:
        now += 8
        for source in list(announced.running):
            scheduler.record_completion(announced, source, now)
        scheduler.poll(now)
    certified = add_job(scheduler, 0)
    assert [job for job, _ in scheduler.poll(now + seconds).started] == [certified] * 8
    assert announced.running and not any(transfer.is_late for transfer in announced.running.values())


@pytest.mark.parametrize(
    ("priority", "traffic_class"),
    [(1, TrafficClass.OWN), (-1, TrafficClass.STANDBY)],
    ids=["priority", "class"],
)
def test_later_rank_waits_for_a_full_link(priority, traffic_class):
    scheduler = Scheduler(Link(queue_delay=1.0), 0.2)
    add_job(scheduler, priority, get_traffic_class=lambda: traffic_class)
    certified = add_job(scheduler, 0)
    assert {job for job, _ in scheduler.poll(0.0).started} == {certified}
    assert scheduler.poll(1.0).started == []


@pytest.mark.parametrize("slow_count", [1, 4])
@pytest.mark.parametrize("byte_rate", [0, 10**5, 5 * 10**5])
def test_slow_minority_is_replaced_soon_after_the_others_complete(slow_count, byte_rate):
    link, rates = Link(), slow_count * [byte_rate] + 14 * [PART_BYTES / 0.4]
    assert 0.4 < find_hedge_time(Scheduler(link, 0.2), link, create_read(), rates) <= 0.7


def test_full_link_without_a_queue_delay_causes_no_duplicate():
    """Four peers share 12.5 MB/s behind a proxy. Each sends its parts in order, and one has twice as many."""
    scheduler = Scheduler(link := Link(), 0.2, is_queue_hidden=lambda: True)
    peers = list(map(create_peer, (0, 1, 2, 3, 0)))
    for index in range(80):
        sources = [Source(0, peers[index % 5]), Source(0, create_peer("spare"), cost=100)]
        scheduler.add_job(Job(1, 400_000, lambda _, sources=sources: sources))
    queues, started_count = {peer: [] for peer in peers}, 0
    for step in range(300):
        for job, source in scheduler.poll(now := step / 100).started:
            queues.setdefault(source.peer, []).append((job, source))
            started_count += 1
        for peer in (busy := [peer for peer in peers[:4] if queues[peer]]):
            previous_count = link.body_bytes[peer] // 400_000
            link.body_bytes[peer] += 125_000 // len(busy)
            if link.body_bytes[peer] // 400_000 > previous_count:
                scheduler.record_completion(*queues[peer].pop(0), now)
    assert started_count == 80 and not any(queues.values())


def test_bursts_and_a_connection_that_waits_on_a_full_slow_link_cause_no_duplicate():
    """A gateway passes 0.5 MB/s in frames of 125 kB. Peer 0 gets its turn after the other 12."""
    scheduler = Scheduler(link := Link(), 0.2, is_queue_hidden=lambda: True)
    for index in range(13):
        sources = [Source(0, create_peer(index)), Source(0, create_peer("spare"), cost=100)]
        scheduler.add_job(Job(1, 125_000, lambda _, sources=sources: sources))
    running = scheduler.poll(0.0).started
    for step in range(1, 326):
        if step % 25 == 0:
            job, source = running.pop()
            link.body_bytes[source.peer] += 125_000
            scheduler.record_completion(job, source, step / 100)
        assert not scheduler.poll(step / 100).started


@pytest.mark.parametrize(("completed_count", "expected_seconds"), [(4, (2, 4.6)), (28, (7, 9))])
def test_bursts_do_not_overstate_a_slow_link_and_a_silent_peer_is_still_replaced(
    completed_count, expected_seconds
):
    """A gateway passes 250 kB/s, as four frames at once in each second. Peer 0 never gets its turn."""
    scheduler, indexes = Scheduler(link := Link(), 0.2, is_queue_hidden=lambda: True), count()

    def add_frame():
        sources = [Source(0, create_peer(next(indexes))), Source(0, create_peer("spare"), cost=100)]
        scheduler.add_job(Job(1, 62_500, lambda _: sources))

    for _ in range(8):
        add_frame()
    running = scheduler.poll(0.0).started[1:]
    for step in range(1, 2000):
        for _ in range(4 if step % 100 == 0 and step <= 25 * completed_count else 0):
            job, source = running.pop(0)
            link.body_bytes[source.peer] += 62_500
            scheduler.record_completion(job, source, step / 100)
            add_frame()
        running += scheduler.poll(step / 100).started
        if any(source.cost == 100 for _, source in running):
            break
    assert expected_seconds[0] < step / 100 < expected_seconds[1]


@pytest.mark.parametrize(("slow_seconds", "is_hedged"), [(5.2, False), (7.5, True)])
def test_last_transfer_is_compared_with_a_duplicate_on_the_idle_link(slow_seconds, is_hedged):
    """The other 13 share the link for 4 s, so one alone would take 0.3 s."""
    sources = [Source(part, create_peer(part)) for part in range(15)]
    link, rates = Link(), [PART_BYTES / slow_seconds] + 14 * [PART_BYTES / 4]
    seconds = find_hedge_time(Scheduler(link, 0.5), link, Job(14, PART_BYTES, lambda _: sources), rates)
    assert 4 < seconds < 5 if is_hedged else seconds is None


@pytest.mark.parametrize(
    ("is_hidden", "byte_rate", "backs_off"), [(True, 10**4, True), (True, 0, False), (False, 10**4, False)]
)
def test_hedges_of_delivering_peers_lengthen_the_deadlines_behind_a_proxy(is_hidden, byte_rate, backs_off):
    """Each job has one slow peer. The deadlines grow at most eightfold, and shrink with the completions."""
    scheduler, times = Scheduler(link := Link(), 0.2, is_queue_hidden=lambda: is_hidden), count(0, 100)

    def run_job(first_rate):
        sources = [Source(part, create_peer(part)) for part in range(3)]
        job, rates = Job(2, PART_BYTES, lambda _: sources), [first_rate, *2 * [PART_BYTES / 0.4]]
        scheduler.health = PeerHealth()
        return find_hedge_time(scheduler, link, job, rates, next(times))

    assert run_job(PART_BYTES / 0.4) is None
    first, *_, last = (run_job(byte_rate) for _ in range(6))
    assert 6 * first < last < 9 * first if backs_off else last < 1.2 * first
    for _ in range(48):
        assert run_job(PART_BYTES / 0.4) is None
    assert run_job(byte_rate) < 1.2 * first


def test_transfer_that_a_duplicate_would_not_overtake_is_not_replaced():
    link, rates = Link(), [PART_BYTES / 0.9] + 13 * [PART_BYTES / 0.4]
    assert find_hedge_time(Scheduler(link, 0.2), link, create_read(), rates) is None


@pytest.mark.parametrize("liar_count", [1, 4])
def test_liars_that_send_their_last_bytes_one_at_a_time_are_replaced(liar_count):
    scheduler, job = Scheduler(link := Link(), 0.2), create_read()
    scheduler.add_job(job)
    sources = [source for _, source in scheduler.poll(0.0).started]
    for step in range(1, 131):
        for source in sources[:liar_count]:
            link.body_bytes[source.peer] = PART_BYTES - 5000 + step
        for source in sources[liar_count:] if step == 40 else ():
            scheduler.record_completion(job, source, step / 100)
        scheduler.poll(step / 100)
    assert len(job.tried) == 10 + liar_count


@pytest.mark.parametrize("is_refused", [False, True], ids=["hedge", "failover"])
def test_liars_that_replace_other_liars_do_not_set_their_own_deadline(is_refused):
    """Each job's first source is silent or refuses, and its second one sends a byte at a time."""
    scheduler = Scheduler(link := Link(), 0.2)
    assert find_hedge_time(scheduler, link, create_read(), 14 * [PART_BYTES / 0.4]) is None
    sources = [[Source(0, create_peer(f"{rank}-{index}")) for rank in range(3)] for index in range(4)]
    jobs = [Job(1, PART_BYTES, lambda _, items=items: items) for items in sources]
    for job in jobs:
        scheduler.add_job(job)
    for job, source in scheduler.poll(1.0).started if is_refused else ():
        scheduler.record_failure(job, source, 1.0, is_peer_at_fault=False)
    for step in range(100, 240 if is_refused else 430):
        link.body_bytes.update(items[1].peer for items in sources)
        scheduler.poll(step / 100)
    assert all(len(job.tried) == 3 for job in jobs)


def test_nothing_is_replaced_when_all_transfers_become_slow():
    scheduler = Scheduler(link := Link(), 0.2)
    assert find_hedge_time(scheduler, link, create_read(), 14 * [PART_BYTES / 0.1]) is None
    assert find_hedge_time(scheduler, link, create_read(), 14 * [PART_BYTES / 10], 600.0) is None


def test_slow_transfers_of_one_peer_lengthen_no_deadline():
    scheduler, now = Scheduler(link := Link(queue_delay=1.0), 0.2), 1.0
    assert find_hedge_time(scheduler, link, create_read(), 14 * [PART_BYTES / 0.4]) is None
    slow_job = add_job(scheduler, 99)
    while not scheduler.poll(now).ended:
        now += 10
        for source in list(slow_job.running):
            scheduler.record_completion(slow_job, source, now)
    link.queue_delay, scheduler.limit = 0.0, type(scheduler.limit)()
    assert find_hedge_time(scheduler, link, create_read(), [0] + 13 * [PART_BYTES / 0.4], now) <= 0.7


def test_slow_download_makes_uploads_avoid_its_host():
    scheduler = Scheduler(link := Link(), 0.2)
    find_hedge_time(scheduler, link, create_read(), 14 * [PART_BYTES / 0.1])
    for part, seconds in enumerate([0.5, 1.0]):
        source = Source(0, create_peer(part))
        scheduler.add_job(job := Job(1, PART_BYTES, lambda _, source=source: [source]))
        scheduler.poll(10.0 * (part + 1))
        scheduler.record_completion(job, source, 10.0 * (part + 1) + seconds)
    assert [scheduler.health.is_slow(create_peer(part), 30.0) for part in range(3)] == [False, True, False]


def test_withdrawn_source_is_replaced_at_once():
    link, job = Link(), create_read(is_withdrawn=lambda source: source.part == 3)
    assert find_hedge_time(Scheduler(link, 0.2), link, job, 14 * [PART_BYTES / 0.4]) <= 0.06


@pytest.mark.parametrize("callback", ["list_sources", "get_priority", "admit"])
def test_exception_in_a_poll_ends_the_jobs_and_leaves_the_scheduler_usable(callback):
    async def run_jobs():
        transfers = Transfers(ConnectionPool(SigningKey(bytes(32))), read_clock=read_loop_time)
        jobs = [create_read(), replace(create_read(), **{callback: lambda *_: 1 / 0})]
        async with asyncio.timeout(10):
            runs = (transfers.run_job(job, lambda _: asyncio.sleep(0.1), print) for job in jobs)
            errors = await asyncio.gather(*runs, return_exceptions=True)
            return errors, await transfers.run_job(create_read(), lambda _: asyncio.sleep(0.1), print)

    (errors, results), _ = run_in_virtual_time(run_jobs())
    assert [type(error) for error in errors] == 2 * [ZeroDivisionError] and len(results) == 10


@pytest.mark.parametrize(("is_outbound", "expected"), [(True, 0.04), (False, 0.01)])
@pytest.mark.parametrize("false_delay", [0.0, 5.0])
def test_queue_delay_is_that_of_one_direction_whatever_one_peer_says(is_outbound, expected, false_delay):
    queue_delay = QueueDelay(is_outbound=is_outbound)
    for send_time, delays in ((0.0, (0.0, 0.0)), (10.0, (0.04, 0.01))):
        for index in range(4):
            outbound, inbound = (false_delay, false_delay) if index == 0 else delays
            arrival_time = send_time + 0.01 + outbound
            times = send_time, 1000 * index + arrival_time, arrival_time + 0.01 + inbound
            queue_delay.record_echo(create_peer(index), times, 0.02)
    assert queue_delay.get_seconds(10.1) == pytest.approx(expected)
    assert queue_delay.get_seconds(100.0) == 0
