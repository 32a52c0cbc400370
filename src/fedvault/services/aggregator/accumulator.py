"""The running sums of one round. Each update is added when it arrives, and corrected at the close."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Mapping
from contextlib import AsyncExitStack
from functools import partial

from fedvault.aggregation.kernels import Measurement, merge_measurements
from fedvault.aggregation.outcome import Assessment, Outcome, get_multiplier
from fedvault.errors import FedvaultError
from fedvault.formats.config import Config, Endpoint
from fedvault.runtime.tasks import gather_all
from fedvault.services.aggregator import commands
from fedvault.services.aggregator.loader import BlobLoader
from fedvault.services.aggregator.read_limiter import ReadLimiter
from fedvault.services.aggregator.standby_policy import StandbyPolicy
from fedvault.services.aggregator.worker_pool import WorkerPool
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.geometry import Geometry

RETRY_SECONDS = 1.0
# The sender of an update that was only announced chose its holders, which may never answer a second read.
REMOVAL_SECONDS = 3.0
REMOVAL_BYTES_PER_SECOND = 20e6

logger = logging.getLogger(__name__)


class Accumulator:
    """The sums are zero once `preparation` is done. `_applied` has each update's multiplier in them.

    Every method may be cancelled at any point: `_applied` changes in the same step as the commands are sent.
    """

    def __init__(
        self,
        workers: WorkerPool,
        standby_policy: StandbyPolicy,
        round_config: Config,
        parent_offset: int,
        preparation: Awaitable[None],
        on_unreadable: Callable[[str], None],
    ) -> None:
        self._workers, self._standby_policy, self._config = workers, standby_policy, round_config
        self._parent_offset, self._preparation, self._on_unreadable = (
            parent_offset,
            preparation,
            on_unreadable,
        )
        self._applied: dict[BlobLoader, float] = {}
        self._admission = asyncio.Lock()
        self._read_limiter = ReadLimiter(workers.update_layout.length)
        self._is_summed = round_config.rule != "trimmed_mean"

    async def _set_multiplier(self, update: BlobLoader, offset: int, multiplier: float) -> Assessment:
        previous, self._applied[update] = self._applied.get(update), multiplier
        multipliers = (-previous, multiplier) if previous else (multiplier,)
        command = commands.Accumulate(self._parent_offset, offset, multipliers)
        return Assessment(*merge_measurements(await self._workers.broadcast(command, Measurement)))

    async def _add_update(self, update: BlobLoader, multiplier: float, relay: Endpoint | None) -> Assessment:
        workers = self._workers
        async with AsyncExitStack() as stack, AsyncExitStack() as read_stack:
            # One update at a time waits for its turn, so that a standby can yield again between two.
            async with self._admission:
                await self._standby_policy.wait_for_activation()
                stack.enter_context(self._standby_policy.report_busy())
                await asyncio.shield(self._preparation)
                await read_stack.enter_async_context(self._read_limiter.reserve_permit())
                offset = await stack.enter_async_context(workers.reserve_slot())
            logger.debug("reading an update")
            await update.read(offset, relay)
            await read_stack.aclose()
            if not workers.update_layout.matches(
                workers.memory[offset : offset + workers.update_layout.length]
            ):
                return Assessment(reason="spec_mismatch")
            assessment = await self._set_multiplier(update, offset, multiplier)
            if assessment.reason and multiplier:
                await self._set_multiplier(update, offset, 0.0)
            logger.debug("added an update")
            return assessment

    async def _add_with_retries(self, update: BlobLoader, multiplier: float) -> Assessment:
        on_failure = partial(self._on_unreadable, update.blob.header.member)
        return await update.retry(partial(self._add_update, update, multiplier), on_failure)

    async def assess_update(self, update: BlobLoader, *, is_certified: bool) -> Assessment:
        """Read and check an update, and add it without clipping. Only a certified one is retried."""
        header = update.blob.header
        if header.length != self._workers.update_layout.length:
            return Assessment(reason="spec_mismatch")
        multiplier = get_multiplier(self._config, header.member) if self._is_summed else 0.0
        try:
            if is_certified:
                return await self._add_with_retries(update, multiplier)
            return await self._add_update(update, multiplier, None)
        except InvalidBlobError:
            return Assessment(reason="corrupt_payload")

    async def _correct_sums(self, multipliers: Mapping[BlobLoader, float]) -> None:
        removed = [
            update for update, applied in self._applied.items() if applied and update not in multipliers
        ]
        timeout = REMOVAL_SECONDS + self._workers.update_layout.length / REMOVAL_BYTES_PER_SECOND
        try:
            async with asyncio.timeout(timeout):
                await gather_all(self._add_update(update, 0.0, None) for update in removed)
        except (FedvaultError, TimeoutError) as error:
            logger.warning("an update to subtract is unreadable; building the sums again: %r", error)
            self._applied.clear()
            await self._workers.broadcast(commands.ResetSums())
        changed = [
            update for update, multiplier in multipliers.items() if self._applied.get(update) != multiplier
        ]
        await gather_all(self._add_with_retries(update, multipliers[update]) for update in changed)

    async def _write_trimmed_mean(self, updates: list[BlobLoader], offset: int) -> None:
        """The first read verified each fingerprint, and the same shard root yields the same bytes again."""
        relays: dict[BlobLoader, Endpoint | None] = {}

        async def find_route(update: BlobLoader, relay: Endpoint | None) -> None:
            await self._add_update(update, 0.0, relay)
            relays[update] = relay

        while True:
            sources = tuple([await update.create_update_source(relays.get(update)) for update in updates])
            try:
                stripe_count = Geometry(updates[0].blob.header).stripe_count
                await self._workers.map_stripes(
                    stripe_count, partial(commands.TrimmedMean, sources, offset=offset)
                )
                return
            except FedvaultError:
                await asyncio.sleep(RETRY_SECONDS)
                await gather_all(
                    update.retry(
                        partial(find_route, update), partial(self._on_unreadable, update.blob.header.member)
                    )
                    for update in updates
                )

    async def write_model(self, outcome: Outcome, updates: Mapping[str, BlobLoader], offset: int) -> None:
        """Write the model's payload at `offset`. No `assess_update` may run at the same time."""
        layout = self._workers.model_layout
        layout.create_buffer(self._workers.memory[offset : offset + layout.length])
        multipliers = {updates[member]: multiplier for member, multiplier in outcome.multipliers.items()}
        if self._is_summed:
            await self._correct_sums(multipliers)
            await self._workers.broadcast(commands.FinalizeMean(self._parent_offset, outcome.divisor, offset))
        else:
            await self._write_trimmed_mean(list(multipliers), offset)
