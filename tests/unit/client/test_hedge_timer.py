import pytest

from fedvault.remote import hedging


@pytest.mark.parametrize(("completed_count", "expected_timeout"), [(6, 3.0), (7, 2.5), (11, 2.5), (12, 0.9)])
def test_timeout_shrinks_as_transfers_complete(clock, completed_count, expected_timeout):
    timer = hedging.HedgeTimer(14, transfer_bytes=0, slack_seconds=0.5, read_clock=clock.read_time)
    clock.now += 2.0
    for _ in range(completed_count):
        timer.record_completion()
    assert timer.get_timeout() == pytest.approx(expected_timeout)
