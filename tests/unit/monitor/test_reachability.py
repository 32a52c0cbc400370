"""One organization's requests cause a bounded number of probes, of its own servers only."""

import asyncio
import time

import pytest

from fedvault.errors import RefusedError
from fedvault.remote.status_probes import Probe
from fedvault.services.validator import reachability
from tests.support.consortium import Consortium, get_key

INTERVAL_SECONDS = 0.05


def test_concurrent_requests_share_a_probe_and_later_ones_wait(monkeypatch):
    probe_times = []

    async def fail_probes(pool, servers, timeout):
        probe_times.append(time.monotonic())
        return [Probe(server, None) for server in servers]

    async def send_requests():
        prober = reachability.ReachabilityProber(
            Consortium().create_ledger(), get_key("member-00", "validator")
        )
        keys = [get_key("member-03", name).public_key for name in ("client", "admin", "storage-0")]
        with pytest.raises(RefusedError):
            await prober.list_unreachable_servers(bytes(32), 1)
        return [
            await asyncio.gather(*(prober.list_unreachable_servers(key, 1) for key in keys)) for _ in range(3)
        ]

    monkeypatch.setattr(reachability, "probe_servers", fail_probes)
    monkeypatch.setattr(reachability, "MIN_PROBE_INTERVAL_SECONDS", INTERVAL_SECONDS)
    start_time, names = (
        time.monotonic(),
        ["member-03-validator", "member-03-storage-0", "member-03-storage-1"],
    )
    assert asyncio.run(send_requests()) == [[names] * 3] * 3
    assert len(probe_times) == 3 and probe_times[-1] - start_time > 1.9 * INTERVAL_SECONDS
