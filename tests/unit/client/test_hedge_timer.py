from types import SimpleNamespace

import pytest

from fedvault.remote import hedging


@pytest.mark.parametrize(("completed_count", "expected_timeout"), [(6, 3.0), (7, 2.5), (11, 2.5), (12, 0.9)])
def test_timeout_shrinks_as_transfers_complete(monkeypatch, completed_count, expected_timeout):
    clock = SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr(hedging, "time", clock)
    timer = hedging.HedgeTimer(14, transfer_bytes=0, slack_seconds=0.5)
    clock.monotonic = lambda: 2.0
    for _ in range(completed_count):
        timer.record_completion()
    assert timer.get_timeout() == pytest.approx(expected_timeout)
