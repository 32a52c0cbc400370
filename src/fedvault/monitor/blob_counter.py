"""The count of degraded blobs. It scans the whole history, so it is repeated mainly when a node changes."""

import asyncio
import time
from collections.abc import Callable, Sequence
from dataclasses import replace

from fedvault.client.queries.storage_status import get_storage_status
from fedvault.client.session import Session
from fedvault.errors import FedvaultError
from fedvault.formats.config import Config
from fedvault.monitor.observation import BlobCount
from fedvault.remote.status_probes import Probe
from fedvault.runtime.tasks import run_with_timeout, start_background_task

SCAN_TIMEOUT_SECONDS = 600.0
# A validator's time for one blob. A measured duration would let a stalling node delay the next count.
SCAN_SECONDS_PER_BLOB = 5e-6
# By the state of the store: the least interval, and the largest share of the validators' time.
CHANGED_LIMITS, DEGRADED_LIMITS, HEALTHY_LIMITS = (0.0, 0.1), (5.0, 0.1), (30.0, 0.001)


def _summarize_nodes(config: Config, probes: Sequence[Probe]) -> object:
    """Return the inputs of a count, apart from the ledger's table of holders."""
    return [node.state for node in config.nodes.values()], [
        (probe.state, probe.status and probe.status.gauges.get("damaged_shard_count"))
        for probe in probes
        if probe.server.role == "storage"
    ]


class BlobCounter:
    """The scheduler of the counts. While there is no count, `error` has the cause."""

    def __init__(self, session: Session, clock: Callable[[], float] = time.monotonic) -> None:
        self._session, self._clock = session, clock
        self._count: BlobCount | None = None
        self.error = "the blobs have not been counted yet"
        self._counted_nodes: object = None
        self._end_time = 0.0
        self._task: asyncio.Task[None] | None = None

    async def _run_count(self, nodes: object) -> None:
        try:
            status = await run_with_timeout(get_storage_status(self._session), SCAN_TIMEOUT_SECONDS)
            self._count = BlobCount(status, time.time())
        except FedvaultError as error:
            self._count, self.error = None, f"the blobs cannot be counted: {error}"
        self._counted_nodes, self._end_time = nodes, self._clock()

    def _is_due(self, config: Config, nodes: object) -> bool:
        if self._count is None:
            return True
        status = self._count.status
        is_degraded = status.degraded_count or status.repair.pending_shard_count
        limits = DEGRADED_LIMITS if is_degraded else HEALTHY_LIMITS
        min_interval, max_share = limits if nodes == self._counted_nodes else CHANGED_LIMITS
        scan_count = 1 if self._session.home.name in config.validator_endpoints else len(config.validators)
        scan_seconds = scan_count * status.blob_count * SCAN_SECONDS_PER_BLOB
        return self._clock() - self._end_time >= max(min_interval, scan_seconds / max_share)

    async def get_count(self, config: Config, probes: Sequence[Probe], timeout: float) -> BlobCount | None:
        """A slow count continues in the background. The last one stands, so a flapping node hides nothing."""
        nodes = _summarize_nodes(config, probes)
        if (self._task is None or self._task.done()) and self._is_due(config, nodes):
            self._task = start_background_task(self._run_count(nodes))
        if self._task:
            await asyncio.wait([self._task], timeout=timeout)
        return self._count and replace(self._count, is_outdated=nodes != self._counted_nodes)
