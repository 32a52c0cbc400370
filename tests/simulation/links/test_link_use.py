"""The share of a link that the scheduler uses, in virtual time."""

import statistics

import pytest

from fedvault.transfers.link_limit import INITIAL_LIMIT_BYTES, LinkLimit, TrafficClass
from tests.simulation.links.model import Link, Network, Process, add_model_download, add_update_reads


def measure_link_use(network, update_count=30):
    link = Link(network)
    add_update_reads(process := Process(link, TrafficClass.ROUND), update_count)
    return update_count * 36e6 / link.run_jobs(process) / link.byte_rate


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("loss_probability", [0.0001, 0.001])
def test_slow_connections_leave_no_link_idle(loss_probability, seed):
    assert measure_link_use(Network(loss_probability=loss_probability, seed=seed)) > 0.8


def test_limit_that_never_grows_leaves_the_link_idle(monkeypatch):
    monkeypatch.setattr(LinkLimit, "adjust_limit", lambda *_: None)
    assert measure_link_use(Network(loss_probability=0.001)) < 0.6


@pytest.mark.parametrize("link_mbit", [100, 1000])
@pytest.mark.parametrize("keeps_window", [False, True])
def test_model_download_takes_little_more_than_the_link_needs(link_mbit, keeps_window):
    process = Process(link := Link(Network(link_mbit, keeps_window=keeps_window)))
    for _ in range(3):
        add_model_download(process)
        assert link.run_jobs(process, pause_seconds=600) < 1.25 * 60e6 / link.byte_rate + 0.5


def test_queue_of_a_link_with_a_large_buffer_stays_short():
    link = Link(Network(link_mbit=250, queue_seconds=2.0))
    add_update_reads(process := Process(link, TrafficClass.ROUND), 10)
    link.run_jobs(process)
    assert statistics.median(link.queue_delays) < 0.1


def test_background_process_progresses_and_lengthens_a_rounds_reads_by_at_most_15_percent():
    durations = []
    for background_count in (0, 40):
        link = Link(Network())
        add_update_reads(background := Process(link, TrafficClass.BACKGROUND), background_count)
        while link.now < 2:
            link.advance_step()
        previous_bytes = background.completed_bytes
        add_update_reads(process := Process(link, TrafficClass.ROUND), 30)
        durations.append(link.run_jobs(process))
    assert durations[1] < 1.15 * durations[0]
    assert background.completed_bytes - previous_bytes > 0.02 * link.byte_rate * durations[1]


def test_slow_third_of_the_relays_delays_a_download_by_less_than_1500_ms():
    durations = []
    for max_byte_rate in (float("inf"), 1.2e6, 0.8e6, 0.4e6, 0.0):
        process = Process(link := Link(Network()))
        for peer in list(process.peers.values())[::3]:
            peer.max_byte_rate = max_byte_rate
        add_model_download(process)
        durations.append(link.run_jobs(process))
    assert max(durations) < durations[0] + 1.5


@pytest.mark.parametrize("link_mbit", [5, 20])
def test_limit_stays_small_on_a_slow_link_with_a_short_queue(link_mbit):
    link = Link(Network(link_mbit, queue_seconds=0.005))
    add_update_reads(process := Process(link, TrafficClass.ROUND), 20)
    while link.now < 10:
        link.advance_step()
        assert process.scheduler.limit.get_bytes(TrafficClass.ROUND) <= INITIAL_LIMIT_BYTES
