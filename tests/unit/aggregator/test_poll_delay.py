"""The batching of a coordinator's events."""

import pytest

from fedvault.services.aggregator.round_runner import POLL_SECONDS, compute_poll_delay


def test_cheap_poll_delays_no_event():
    assert compute_poll_delay(0.001) == 0


@pytest.mark.parametrize("cpu_seconds", [0.003, 0.006, 0.02])
def test_expensive_polls_use_under_a_fifth_of_the_event_loop(cpu_seconds):
    assert cpu_seconds / (cpu_seconds + compute_poll_delay(cpu_seconds)) < 0.2


def test_delay_is_at_most_the_poll_interval():
    assert compute_poll_delay(10.0) == POLL_SECONDS
