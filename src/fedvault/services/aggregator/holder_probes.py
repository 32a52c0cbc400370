"""Finding the silent ones among a model's candidate holders before the model exists (journal/207)."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress

from fedvault.errors import FedvaultError
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import GetStatus, Status
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import PROBE_TIMEOUT_SECONDS
from fedvault.runtime.tasks import gather_all

INTERVAL_SECONDS = 0.3
# A node is silent once its reply has taken this much longer than a round trip.
SLACK_SECONDS = 0.3


class HolderProbes:
    """Repeated status requests. A late reply clears the suspicion, so earlier congestion has no effect."""

    def __init__(self, pool: ConnectionPool) -> None:
        self._pool = pool
        # For each node, the deadline of its first request since its last reply.
        self._deadlines: dict[Endpoint, float] = {}

    def list_silent_nodes(self) -> list[Endpoint]:
        now = asyncio.get_running_loop().time()
        return [endpoint for endpoint, deadline in self._deadlines.items() if now > deadline]

    async def _probe_node(self, endpoint: Endpoint) -> None:
        while True:
            await asyncio.sleep(INTERVAL_SECONDS)
            seconds = self._pool.get_round_trip(endpoint) + SLACK_SECONDS
            self._deadlines.setdefault(endpoint, asyncio.get_running_loop().time() + seconds)
            with suppress(FedvaultError):
                await self._pool.call(endpoint, GetStatus(), Status, timeout=PROBE_TIMEOUT_SECONDS)
                del self._deadlines[endpoint]

    async def probe_nodes(self, endpoints: Iterable[Endpoint]) -> None:
        """Run until cancelled."""
        await gather_all(map(self._probe_node, endpoints))
