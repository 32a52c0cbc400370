"""Serving a decided round's model to members, relays and holders."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Mapping
from typing import TypeVar

from fedvault.coordination.view import RoundView
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.config import Identity
from fedvault.formats.encoding import Tag
from fedvault.formats.model_requests import (
    GetModelTable,
    ModelTable,
    ReadModelDelta,
    ReadModelShard,
    ReadModelSlice,
    count_shard_read_slices,
)
from fedvault.network.server import Reply
from fedvault.remote.keyring import check_auditor_approval
from fedvault.runtime.tasks import ConditionWaiters, run_with_timeout
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.model_spool import SpooledBytes
from fedvault.services.aggregator.round_runner import RoundRunner
from fedvault.services.aggregator.workspace import ModelSlice
from fedvault.services.read_limits import ReadLimiter
from fedvault.services.reply_slots import acquire_reply_slot
from fedvault.shards.geometry import Geometry
from fedvault.transfers.model_routes import MAX_RELAYS_PER_MEMBER

T = TypeVar("T")

WAIT_SECONDS = 15.0
# The unsent replies to one peer with a model's shard, or with a slice from the disk. A further read waits.
MAX_REPLIES_PER_PEER = 4
# A lying aggregator could otherwise have every node pull every shard over the others' links.
MODELS_PER_PERMIT_PERIOD = 3
PERMIT_PERIOD_SECONDS = 10.0


class ModelServer:
    """The handler of the requests for the model of any of `runners`, which the service keeps by round."""

    def __init__(
        self, context: AggregatorContext, runners: Mapping[int, RoundRunner], progress: ConditionWaiters
    ) -> None:
        self._context, self._runners, self._progress = context, runners, progress
        self._reply_slots: defaultdict[bytes | str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_REPLIES_PER_PEER)
        )
        # By auditor, so that each causes at most one query to the validators at a time.
        self._approval_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._period, self._limiter = 0.0, ReadLimiter()
        # By signer and round: the permits that have been used in this period.
        self._permits: defaultdict[tuple[str, int], set[tuple[int, bytes]]] = defaultdict(set)

    def _authorize_reader(self, peer: Identity, round_number: int) -> None:
        """An organization that has stopped being a reader within the round has its key, and may not relay."""
        config, runner = self._context.ledger.head.config, self._runners.get(round_number)
        round_config = runner.coordinator.view.round_config if runner else config
        was_reader, is_reader = (
            peer.organization in item.trainers or peer.organization in item.active_aggregators
            for item in (round_config, config)
        )
        is_active = peer.organization in config.active_members
        is_relay = peer.role == "storage" and is_active and (is_reader or not was_reader)
        if not (is_relay or peer.role == "auditor" or (peer.role == "member" and is_reader)):
            raise RefusedError(f"{peer.name} may not read a model")

    async def _check_auditor_approval(self, name: str) -> None:
        """An auditor from which a finished task is withheld may have its keys from an earlier term."""
        async with self._approval_locks[name]:
            await self._context.ledger.resolve_task()
            await check_auditor_approval(self._context.ledger, name)

    async def _authorize_reply(self, peer: Identity, round_number: int) -> None:
        """Governance may have suspended the reader, or taken its role, during the wait for the result."""
        if peer.role == "auditor":
            await run_with_timeout(self._check_auditor_approval(peer.organization), WAIT_SECONDS)
        self._authorize_reader(peer, round_number)

    async def _wait_for_result(
        self,
        round_number: int,
        get_result: Callable[[RoundRunner], T | None],
        is_expected: Callable[[RoundRunner], bool],
    ) -> T:
        """The reader may have seen the round's decision before this machine has."""

        def is_settled() -> bool:
            if any(number > round_number for number in self._runners):
                return True
            runner = self._runners.get(round_number)
            return runner is not None and (not is_expected(runner) or get_result(runner) is not None)

        await self._progress.wait_until(is_settled, WAIT_SECONDS)
        runner = self._runners.get(round_number)
        if runner is None or (result := get_result(runner)) is None:
            raise RefusedError(
                f"this aggregator lacks that part of the model of round {round_number}", "not_found"
            )
        return result

    async def _wait_for_slices(self, round_number: int, slices: range) -> tuple[RoundView, list[ModelSlice]]:
        def get_slices(runner: RoundRunner) -> tuple[RoundView, list[ModelSlice]] | None:
            published = runner.list_published_slices()
            if not all(index in published for index in slices):
                return None
            return runner.coordinator.view, [published[index] for index in slices]

        return await self._wait_for_result(
            round_number, get_slices, lambda runner: runner.may_compute(slices.start)
        )

    async def _wait_for_chunks(self, round_number: int, slices: range) -> tuple[Geometry, list[SpooledBytes]]:
        view, results = await self._wait_for_slices(round_number, slices)
        return Geometry(view.model_header), [item.chunks for item in results]

    async def read_table(self, peer: Identity, request: GetModelTable) -> ModelTable | None:
        self._authorize_reader(peer, request.round_number)
        table = await self._wait_for_result(
            request.round_number, lambda runner: runner.coordinator.model_table, bool
        )
        await self._authorize_reply(peer, request.round_number)
        if request.is_probe:
            return None
        # The unit is one reply, because the table of a round without a model has no bytes.
        is_relay = peer.role == "storage"
        subject, reader_count = (
            ("table", is_relay, request.round_number),
            MAX_RELAYS_PER_MEMBER if is_relay else 1,
        )
        self._limiter.admit_read(peer.organization, subject, reader_count, 1)
        return table

    async def _wait_for_body(self, request: ReadModelSlice) -> tuple[SpooledBytes, int, int]:
        """Return the bytes that start with the reply's body, its length, and that of the whole model."""
        slices = range(request.slice_index, request.slice_index + 1)
        view, (result,) = await self._wait_for_slices(request.round_number, slices)
        geometry = Geometry(view.model_header)
        size = geometry.data_shards * geometry.chunk_bytes
        if not isinstance(request, ReadModelDelta):
            return result.chunks, size, size * geometry.stripe_count
        if result.delta is None:
            raise RefusedError(f"the model of round {request.round_id} has no delta", "not_found")
        return result.delta, 0 if request.is_probe else len(result.delta), size * geometry.stripe_count

    async def read_slice(self, peer: Identity, request: ReadModelSlice) -> Reply:
        self._authorize_reader(peer, request.round_number)
        source, size, model_bytes = await self._wait_for_body(request)
        await self._authorize_reply(peer, request.round_number)
        self._limiter.admit_read(peer.organization, request.round_number, model_bytes, size)
        if isinstance(source, memoryview) or not size:
            return Reply(None, source[:size])
        # Bytes from the disk are a copy, as in `read_shard`.
        del source
        async with acquire_reply_slot(self._reply_slots[peer.name]) as release:
            return Reply(None, (await self._wait_for_body(request))[0][:size], release)

    def _charge_permit(self, signer: str, peer_key: bytes, request: ReadModelShard, shard_count: int) -> None:
        """A holder keeps its permits of earlier rounds, so they must not count against a later round."""
        if (period := time.monotonic() // PERMIT_PERIOD_SECONDS) != self._period:
            self._period = period
            self._permits.clear()
        read = request.shard_index, peer_key
        used, limit = self._permits[signer, request.round_number], MODELS_PER_PERMIT_PERIOD * shard_count
        if read not in used and len(used) >= limit:
            raise RefusedError(f"{signer} has already permitted {limit} reads of a shard")
        used.add(read)

    def _authorize_holder(self, peer_key: bytes, request: ReadModelShard) -> None:
        if permit := request.permit:
            value = request.round_id, request.shard_index, peer_key
            if self._context.is_signed_by(permit.member, Tag.SHARD_PERMIT, value, permit.signature):
                return
        elif runner := self._runners.get(request.round_number):
            view = runner.coordinator.view
            node_ids = view.model_holders.default_node_ids[request.shard_index :][:1]
            if any(view.config.nodes[node_id].endpoint.public_key == peer_key for node_id in node_ids):
                return
        raise RefusedError(f"no aggregator has permitted this node to read shard {request.shard_index}")

    async def read_shard(self, peer_key: bytes, request: ReadModelShard) -> Reply:
        self._authorize_holder(peer_key, request)
        slices, signer = (
            range(request.first_slice, request.end_slice),
            request.permit.member if request.permit else None,
        )
        geometry = (await self._wait_for_chunks(request.round_number, slices))[0]
        if request.shard_index >= geometry.shard_count:
            raise InvalidInputError(f"shard_index={request.shard_index} is not below {geometry.shard_count}")
        if len(slices) > (max_count := count_shard_read_slices(geometry.chunk_bytes)):
            raise InvalidInputError(f"the request has {len(slices)} slices, expected at most {max_count}")
        if signer is not None:
            self._charge_permit(signer, peer_key, request, geometry.shard_count)
        # Each permit has its own limit, so a lying aggregator cannot use up that of a correct holder.
        subject = signer, request.round_number, request.shard_index
        self._limiter.admit_read(
            peer_key.hex(), subject, geometry.shard_bytes, len(slices) * geometry.chunk_bytes
        )
        # The reply is a copy, so a reader that does not take it must not get any number of them. A request
        # that waits for a slot references no chunk, because it can outlast any number of rounds.
        async with acquire_reply_slot(self._reply_slots[peer_key]) as release:
            _, stripes = await self._wait_for_chunks(request.round_number, slices)
            start = request.shard_index * geometry.chunk_bytes
            body = b"".join(chunks[start : start + geometry.chunk_bytes] for chunks in stripes)
        return Reply(None, body, release)
