"""Relaying this node's share of the newest model from the aggregators to the members, who verify it."""

import asyncio
from functools import cached_property, partial

from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.blobs import BlobHeader, PayloadShape
from fedvault.formats.config import Identity
from fedvault.formats.model_requests import ReadModelDelta, ReadModelSlice
from fedvault.formats.statements import StoredModel
from fedvault.network.server import Reply
from fedvault.remote.ledger_client import Head
from fedvault.remote.new_models import (
    check_early_read,
    fetch_chunks,
    fetch_model_table,
    read_early,
    start_fetch,
)
from fedvault.services.read_limits import ReadLimiter
from fedvault.services.storage.access import STATE_WAIT_SECONDS, AuditorApprovals
from fedvault.services.storage.node import NodeContext
from fedvault.shards.cipher import count_encrypted_delta_bytes
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedTable, verify_shard
from fedvault.transfers.model_routes import ModelRoutes
from fedvault.transfers.scheduler import Job


def is_round_decided(node: NodeContext, task: str, round_number: int) -> bool:
    head = node.replica.find_task(task)
    return node.replica.get_round_number(task) > round_number or bool(
        head and head.state.is_decided(round_number)
    )


class _RelayedModel:
    """The model of the decided round of `head`. Each slice is fetched once, so no reader can add traffic.

    In a masked round the relay starts with the deltas, and fetches a whole slice only for a reader that asks.
    """

    def __init__(self, node: NodeContext, head: Head, header: BlobHeader, routes: ModelRoutes) -> None:
        self._node, self._head, self.header, self._routes = node, head, header, routes
        self._geometry, self._limiter = Geometry(header), ReadLimiter()
        self._endpoint = head.config.nodes[node.node_id].endpoint
        own_slices = routes.list_relayed_slices(self._endpoint)
        self._served_slices = {*own_slices, *routes.list_relayed_slices(self._endpoint, as_fallback=True)}
        self._has_deltas = head.state.masked_round is not None
        # By the slice index, and whether it is the delta.
        self._slices = {
            (index, self._has_deltas): self._start_fetch(index, self._has_deltas) for index in own_slices
        }

    @cached_property
    def _table(self) -> "asyncio.Future[tuple[StoredModel, VerifiedTable] | None]":
        """A relay that only waits as a fallback does not need it."""
        node = self._node
        return start_fetch(node.start_task, fetch_model_table(node.downloads, node.genesis, self._head))

    def _verify_slice(self, table: VerifiedTable, index: int, data: memoryview) -> memoryview:
        for shard_index, chunk in enumerate(self._geometry.split_chunks(data)):
            verify_shard(table, shard_index, range(index, index + 1), chunk)
        self._node.counters["relay_received_bytes"] += len(data)
        return data

    async def _fetch_slice(self, index: int) -> memoryview:
        downloads, request, pending_table = (
            self._node.downloads,
            ReadModelSlice(self.header.round_id, index),
            self._table,
        )
        sources = self._routes.list_relay_sources(index, self._endpoint)
        create_job = partial(
            Job, 1, self._geometry.data_shards * self._geometry.chunk_bytes, lambda _: sources
        )
        early = await read_early(downloads, create_job(), request)
        if (attested := await asyncio.shield(pending_table)) is None:
            raise RefusedError("no aggregator has sent the model's hash table", "not_found")
        verify = partial(self._verify_slice, attested[1], index)
        return check_early_read(downloads, early, verify) or await fetch_chunks(
            downloads, create_job(), lambda _: request, verify
        )

    async def _fetch_delta(self, index: int) -> memoryview:
        """Only a reader with the key and the parent can verify a delta. It has other sources."""
        assert isinstance(self.header.size, PayloadShape)
        sources = self._routes.list_relay_sources(index, self._endpoint)
        delta_bits = self._head.round_config.rounds.delta_bits
        job = Job(1, count_encrypted_delta_bytes(self.header.size, index, delta_bits), lambda _: sources)
        read = await read_early(self._node.downloads, job, ReadModelDelta(self.header.round_id, index))
        self._node.counters["relay_received_bytes"] += len(read.body)
        return read.body

    def _start_fetch(self, index: int, is_delta: bool) -> "asyncio.Future[memoryview | None]":
        return start_fetch(
            self._node.start_task, (self._fetch_delta if is_delta else self._fetch_slice)(index)
        )

    async def read_slice(self, organization: str, request: ReadModelSlice) -> memoryview:
        index, is_delta = key = request.slice_index, isinstance(request, ReadModelDelta)
        if index not in self._served_slices or (is_delta and not self._has_deltas):
            raise RefusedError(f"the node does not relay slice_index={index}", "not_found")
        if key not in self._slices:
            self._slices[key] = self._start_fetch(*key)
        if (data := await asyncio.shield(self._slices[key])) is None:
            raise UnavailableError(f"the relay cannot read slice_index={index} from its aggregators")
        if isinstance(request, ReadModelDelta) and request.is_probe:
            return data[:0]
        slice_bytes = self._geometry.data_shards * self._geometry.chunk_bytes
        self._limiter.admit_read(organization, self.header, slice_bytes * len(self._slices), len(data))
        return data


class Relay:
    """The handler of ReadModelSlice."""

    def __init__(self, node: NodeContext) -> None:
        self._node, self._approvals = node, AuditorApprovals(node)
        # By task: its newest model, if this node relays it.
        self._models: dict[str, _RelayedModel] = {}

    def start_model(self, head: Head, header: BlobHeader, routes: ModelRoutes) -> None:
        """Replace the task's model by that of the decided round of `head`."""
        # A finished task's last model stays until now, for the members that were still reading it.
        kept_tasks = set(head.config.task_names) - {header.task}
        self._models = {task: model for task, model in self._models.items() if task in kept_tasks}
        if head.config.nodes[self._node.node_id].endpoint in routes.relays:
            self._models[header.task] = _RelayedModel(self._node, head, header, routes)

    async def read_slice(self, peer: Identity, request: ReadModelSlice) -> Reply:
        node, task = self._node, request.task
        if peer.role not in ("member", "auditor"):
            raise RefusedError(f"{peer.name} may not read from a relay")
        await node.follower.wait_until(
            partial(is_round_decided, node, task, request.round_number), STATE_WAIT_SECONDS
        )
        if peer.role == "auditor":
            await self._approvals.check_approval(peer.organization, task)
        head, model = node.replica.find_any_task(task), self._models.get(task)
        if head and peer.role == "member":
            head.config.get_trainer(peer.organization)
        if model is None or model.header.round_id != request.round_id:
            raise RefusedError(f"the node does not relay the model of round {request.round_id}", "not_found")
        data = await model.read_slice(peer.organization, request)
        node.pacer.record_round_traffic(model.header.length)
        node.counters["relay_sent_bytes"] += len(data)
        return Reply(None, data)
