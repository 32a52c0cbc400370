"""A validator's probes of a member's servers, which tell that member whether the others can reach them."""

import asyncio
import math
import time

from fedvault.errors import RefusedError
from fedvault.formats.signatures import SigningKey
from fedvault.ledger.chain import Ledger
from fedvault.network.pool import ConnectionPool
from fedvault.remote.status_probes import list_servers, probe_servers
from fedvault.runtime.tasks import cancel_tasks

# One organization's requests cause at most one probe of each of its servers in this time.
MIN_PROBE_INTERVAL_SECONDS = 1.0


class ReachabilityProber:
    def __init__(self, ledger: Ledger, key: SigningKey) -> None:
        self._ledger, self._key = ledger, key
        self._probes: dict[str, tuple[float, asyncio.Task[list[str]]]] = {}

    async def close(self) -> None:
        await cancel_tasks([task for _, task in self._probes.values()])

    async def _probe_organization(self, organization: str, timeout: float, start_time: float) -> list[str]:
        await asyncio.sleep(start_time - time.monotonic())
        servers = [item for item in list_servers(self._ledger.head.config) if item.member == organization]
        # A kept connection would still work after a firewall has begun to refuse new ones.
        pool = ConnectionPool(self._key)
        try:
            return [
                probe.server.name
                for probe in await probe_servers(pool, servers, timeout)
                if probe.status is None
            ]
        finally:
            await pool.close()

    async def list_unreachable_servers(self, sender: bytes, timeout: float) -> list[str]:
        """Join the organization's probe in progress, or wait for the next. An old result could be wrong."""
        if (peer := self._ledger.head.config.identities.get(sender)) is None:
            raise RefusedError(f"public_key={sender.hex()} is not authorized")
        start_time, task = self._probes.get(peer.organization, (-math.inf, None))
        if task is None or task.done():
            start_time = max(time.monotonic(), start_time + MIN_PROBE_INTERVAL_SECONDS)
            task = asyncio.create_task(self._probe_organization(peer.organization, timeout, start_time))
            self._probes[peer.organization] = start_time, task
        return await asyncio.shield(task)
