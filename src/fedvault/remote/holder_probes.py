"""Probes that find the silent ones among the candidate holders of a new blob (journal/207, journal/650)."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress

from fedvault.errors import FedvaultError
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import GetStatus, Status
from fedvault.remote.node_probes import PROBE_TIMEOUT_SECONDS
from fedvault.remote.transfers import Transfers
from fedvault.runtime.tasks import gather_all

# The interval doubles after each probe, so a slow round adds only a few.
FIRST_INTERVAL_SECONDS, MAX_INTERVAL_SECONDS = 0.3, 20.0
# A node is silent once its reply has taken this much longer than a round trip.
SLACK_SECONDS = 0.3


async def probe_holder(transfers: Transfers, endpoint: Endpoint) -> None:
    """End the silence of `endpoint` if it answers, however late. So earlier congestion has no effect."""
    with suppress(FedvaultError):
        await transfers.pool.call(endpoint, GetStatus(), Status, timeout=PROBE_TIMEOUT_SECONDS)
        transfers.health.record_reply(endpoint)


async def watch_holders(transfers: Transfers, endpoints: Iterable[Endpoint]) -> None:
    """Record in `transfers.health` which of `endpoints` are silent, until cancelled."""
    loop, health = asyncio.get_running_loop(), transfers.health

    async def watch_holder(endpoint: Endpoint) -> None:
        interval = FIRST_INTERVAL_SECONDS
        while True:
            await asyncio.sleep(interval)
            now, slack_seconds = loop.time(), transfers.pool.get_round_trip(endpoint) + SLACK_SECONDS
            health.expect_reply(endpoint, now if health.is_silent(endpoint, now) else now + slack_seconds)
            await probe_holder(transfers, endpoint)
            interval = min(2 * interval, MAX_INTERVAL_SECONDS)

    await gather_all(map(watch_holder, endpoints))
