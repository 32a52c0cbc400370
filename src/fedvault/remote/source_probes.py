"""Which sources have computed their slices of a masked round's model (journal/2561).

All committees get the seeds together. So a source that still computes once most others have finished is on a
slow or busy machine, and is *lagging*. The reads avoid it, which also shortens that member's own download.
"""

import asyncio
from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import starmap

from fedvault.errors import FedvaultError
from fedvault.formats.config import Endpoint
from fedvault.formats.model_requests import ReadModelDelta
from fedvault.formats.round_ids import RoundId
from fedvault.network.pool import ConnectionPool
from fedvault.remote.transfers import compute_transfer_timeout
from fedvault.runtime.tasks import ConditionWaiters, gather_all, start_tasks
from fedvault.transfers.model_routes import COMMITTEE_COST, LAGGING_COST
from fedvault.transfers.scheduler import Job, Source

# The other sources are lagging GRACE_SECONDS after this share is ready. Up to a third may be faulty.
READY_SOURCE_FRACTION = 2 / 3
# Most of the others follow within this time. Without them, the first ones would send half as much again.
GRACE_SECONDS = 0.05


class SourceProbes:
    """One reader's probes of the sources in `probed_slices`, which has the last slice of each."""

    def __init__(
        self, pool: ConnectionPool, round_id: RoundId, probed_slices: Mapping[Endpoint, int]
    ) -> None:
        self._pool, self._round_id, self._probed_slices = pool, round_id, probed_slices
        self._ready_peers, self._failed_count = set[Endpoint](), 0
        self._is_majority_ready, self._has_grace_ended = asyncio.Event(), False
        self._waiters = ConditionWaiters()

    async def _probe_source(self, peer: Endpoint, index: int) -> None:
        request = ReadModelDelta(self._round_id, index, is_probe=True)
        with suppress(FedvaultError):
            await self._pool.call(
                peer, request, None, timeout=compute_transfer_timeout(0), is_idempotent=True
            )
            self._ready_peers.add(peer)
        self._failed_count += peer not in self._ready_peers
        reachable_count = len(self._probed_slices) - self._failed_count
        if self._ready_peers and len(self._ready_peers) >= READY_SOURCE_FRACTION * reachable_count:
            self._is_majority_ready.set()
        self._waiters.notify()

    async def _end_grace(self) -> None:
        await self._is_majority_ready.wait()
        await asyncio.sleep(GRACE_SECONDS)
        self._has_grace_ended = True
        self._waiters.notify()

    async def run(self) -> None:
        """Return once each probe has ended, and the grace too if any source is ready."""
        async with start_tasks(self._end_grace()) as (grace,):
            await gather_all(starmap(self._probe_source, self._probed_slices.items()))
            if self._ready_peers:
                await grace

    def _is_lagging(self, peer: Endpoint) -> bool:
        return self._has_grace_ended and peer in self._probed_slices and peer not in self._ready_peers

    def _has_prompt_source(self, sources: Sequence[Source]) -> bool:
        return any(item.cost <= COMMITTEE_COST and not self._is_lagging(item.peer) for item in sources)

    def rank_sources(self, sources: Sequence[Source]) -> list[Source]:
        return [
            item._replace(cost=max(item.cost, LAGGING_COST)) if self._is_lagging(item.peer) else item
            for item in sources
        ]

    async def wait_for_source(self, sources: Sequence[Source]) -> None:
        """Return once the first of `sources` is ready, or it is lagging and another one is ready.

        An earlier read would count the wait as its own duration, and cause a duplicate.
        """

        def has_source() -> bool:
            is_replaceable = self._has_grace_ended and self._has_prompt_source(sources)
            return is_replaceable or sources[0].peer in self._ready_peers

        await self._waiters.wait_until(has_source, None)

    def create_job(self, byte_count: int, sources: Sequence[Source]) -> Job:
        """Return a read that waits at its preferred source, and is hedged as soon as that one is lagging.

        That saves the round trip of `wait_for_source`, and may duplicate up to a third of the reads.
        """

        def list_sources(job: Job) -> list[Source]:
            # A Source's equality includes its cost, which `rank_sources` changes, so peers are compared.
            tried_peers = {item.peer for item in job.tried}
            return [item for item in self.rank_sources(sources) if item.peer not in tried_peers]

        def is_withdrawn(source: Source) -> bool:
            return (
                source.cost <= COMMITTEE_COST
                and self._is_lagging(source.peer)
                and self._has_prompt_source(sources)
            )

        return Job(1, byte_count, list_sources, is_withdrawn=is_withdrawn)
