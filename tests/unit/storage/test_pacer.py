from types import SimpleNamespace

from fedvault.services.storage import pacer


def test_continuous_round_traffic_leaves_repair_a_share(monkeypatch):
    clock = SimpleNamespace(now=1000.0)
    monkeypatch.setattr(pacer, "time", SimpleNamespace(monotonic=lambda: clock.now))
    instance, busy = pacer.Pacer(), []
    assert not instance.is_busy
    for _ in range(320):
        instance.record_round_traffic()
        busy.append(instance.is_busy)
        clock.now += 0.25
    assert busy == ([True] * 120 + [False] * 40) * 2
    clock.now += 35
    instance.record_round_traffic()
    assert instance.is_busy
    clock.now += pacer.QUIET_SECONDS
    assert not instance.is_busy
