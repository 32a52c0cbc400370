"""The running sums of one round. Each update is added when it is certified, and corrected at the close."""

import asyncio
from collections.abc import Callable, Mapping
from functools import partial

from msgspec.structs import replace

from fedvault.aggregation.kernels import Measurement, merge_measurements
from fedvault.aggregation.outcome import Assessment, Outcome, get_multiplier
from fedvault.client.tasks import gather_all
from fedvault.errors import FedvaultError
from fedvault.formats.config import Config, Endpoint
from fedvault.services.aggregator import commands
from fedvault.services.aggregator.loader import BlobLoader
from fedvault.services.aggregator.worker_pool import WorkerPool
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.geometry import Geometry

RETRY_SECONDS = 1.0


class Accumulator:
    """The workers' sums start at zero. `_applied` has the multiplier with which each update is in them.

    Every method may be cancelled at any point: `_applied` changes in the same step as the commands are sent.
    """

    def __init__(
        self,
        workers: WorkerPool,
        round_config: Config,
        parent_offset: int,
        on_unreadable: Callable[[str], None],
    ) -> None:
        self._workers, self._config, self._parent_offset = workers, round_config, parent_offset
        self._on_unreadable = on_unreadable
        self._applied: dict[str, float] = {}
        self._loaders: dict[str, BlobLoader] = {}
        self._is_summed = round_config.rule != "trimmed_mean"

    async def _set_multiplier(self, member: str, offset: int, multiplier: float) -> Assessment:
        previous, self._applied[member] = self._applied.get(member), multiplier
        command = commands.Accumulate(
            self._parent_offset, offset, tuple(filter(None, (-(previous or 0), multiplier))) or (0.0,)
        )
        return Assessment(*merge_measurements(await self._workers.broadcast(command, Measurement)))

    async def _add_update(self, member: str, multiplier: float, relay: Endpoint | None) -> Assessment:
        workers = self._workers
        async with workers.reserve_slot() as offset:
            await self._loaders[member].read(offset, relay)
            if not workers.update_layout.matches(
                workers.memory[offset : offset + workers.update_layout.length]
            ):
                return Assessment(reason="spec_mismatch")
            assessment = await self._set_multiplier(member, offset, multiplier)
            if assessment.reason and multiplier:
                await self._set_multiplier(member, offset, 0.0)
            return assessment

    async def _add_with_retries(self, member: str, multiplier: float) -> Assessment:
        attempt = partial(self._add_update, member, multiplier)
        return await self._loaders[member].retry(attempt, partial(self._on_unreadable, member))

    async def assess_update(self, loader: BlobLoader) -> Assessment:
        """Read and check an update, and add it without clipping. Retries until it is readable."""
        header = loader.blob.header
        if header.length != self._workers.update_layout.length:
            return Assessment(reason="spec_mismatch")
        self._loaders[header.member] = loader
        try:
            multiplier = get_multiplier(self._config, header.member) if self._is_summed else 0.0
            return await self._add_with_retries(header.member, multiplier)
        except InvalidBlobError:
            return Assessment(reason="corrupt_payload")

    async def _correct_sums(self, multipliers: Mapping[str, float]) -> None:
        try:
            removed = [
                member for member, applied in self._applied.items() if applied and member not in multipliers
            ]
            await gather_all(self._add_update(member, 0.0, None) for member in removed)
        except FedvaultError:
            # An update that must leave the sums is no longer readable, so they are built again without it.
            self._applied.clear()
            await self._workers.broadcast(commands.ResetSums())
        changed = [
            member for member, multiplier in multipliers.items() if self._applied.get(member) != multiplier
        ]
        await gather_all(self._add_with_retries(member, multipliers[member]) for member in changed)

    async def _write_trimmed_mean(self, members: list[str], offset: int) -> None:
        """The first read verified each fingerprint, and the same shard root yields the same bytes again."""
        loaders = [self._loaders[member] for member in members]
        relays: dict[str, Endpoint | None] = {}

        async def find_route(member: str, relay: Endpoint | None) -> None:
            await self._add_update(member, 0.0, relay)
            relays[member] = relay

        while True:
            sources = tuple(
                replace(self._loaders[member].get_source(), relay=relays.get(member)) for member in members
            )
            try:
                stripe_count = Geometry(loaders[0].blob.header).stripe_count
                await self._workers.map_stripes(
                    stripe_count, partial(commands.TrimmedMean, sources, offset=offset)
                )
                return
            except FedvaultError:
                await asyncio.sleep(RETRY_SECONDS)
                await gather_all(
                    loader.retry(partial(find_route, member), partial(self._on_unreadable, member))
                    for member, loader in zip(members, loaders, strict=True)
                )

    async def write_model(self, outcome: Outcome, offset: int) -> None:
        """Write the model's payload at `offset`. No `assess_update` may run at the same time."""
        layout = self._workers.model_layout
        layout.create_buffer(self._workers.memory[offset : offset + layout.length])
        if self._is_summed:
            await self._correct_sums(outcome.multipliers)
            await self._workers.broadcast(commands.FinalizeMean(self._parent_offset, outcome.divisor, offset))
        else:
            await self._write_trimmed_mean(list(outcome.multipliers), offset)
