"""Relaying this node's share of the newest model from the aggregators to the members, who verify it."""

import asyncio
from collections.abc import Awaitable
from functools import partial
from typing import TypeVar

from fedvault.errors import FedvaultError, RefusedError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader
from fedvault.formats.config import Identity
from fedvault.formats.model_requests import ReadModelSlice
from fedvault.ledger.placement import select_nodes
from fedvault.network.server import Reply
from fedvault.remote.ledger_client import Head
from fedvault.remote.new_models import fetch_model_table, fetch_slice
from fedvault.remote.shard_writer import rank_upload_nodes
from fedvault.services.read_limits import ReadLimiter
from fedvault.services.storage.access import STATE_WAIT_SECONDS
from fedvault.services.storage.node import NodeContext
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import verify_shard
from fedvault.transfers.model_routes import ModelRoutes

T = TypeVar("T")


class _RelayedModel:
    """The model of the decided round of `head`. Each slice is fetched once, so no reader can add traffic."""

    def __init__(self, node: NodeContext, head: Head, routes: ModelRoutes) -> None:
        self._node, self._routes = node, routes
        code, endpoint = head.round_config.storage.code, head.config.nodes[node.node_id].endpoint
        self.header = BlobHeader(
            head.state.round.round_id,
            MODEL_MEMBER,
            node.genesis.get_definition(head.config).model_shape,
            code,
        )
        self._limiter = ReadLimiter()
        self._rotation = routes.relays.index(endpoint)
        self._fallback_slices = routes.list_relayed_slices(endpoint, as_fallback=True)
        self._table = self._start_fetch(fetch_model_table(node.downloads, node.genesis, head))
        self._slices = {index: self._fetch_slice(index) for index in routes.list_relayed_slices(endpoint)}

    def _start_fetch(self, fetch: Awaitable[T]) -> "asyncio.Future[T | None]":
        """Return the future result, which is None after a failure."""
        result: asyncio.Future[T | None] = asyncio.get_running_loop().create_future()

        async def run_fetch() -> None:
            try:
                result.set_result(await fetch)
            except FedvaultError:
                result.set_result(None)

        self._node.start_task(run_fetch())
        return result

    async def _verify_slice(self, index: int, data: memoryview) -> memoryview:
        if (attested := await asyncio.shield(self._table)) is None:
            raise RefusedError("no aggregator has sent the model's hash table", "not_found")
        for shard_index, chunk in enumerate(Geometry(self.header).split_chunks(data)):
            verify_shard(attested[1], shard_index, range(index, index + 1), chunk)
        self._node.counters["relay_received_bytes"] += len(data)
        return data

    def _fetch_slice(self, index: int) -> "asyncio.Future[memoryview | None]":
        sources = self._routes.list_aggregators(index, self._rotation)
        verify = partial(self._verify_slice, index)
        return self._start_fetch(fetch_slice(self._node.downloads, self.header, index, sources, verify))

    async def read_slice(self, organization: str, index: int) -> memoryview:
        if index not in self._slices:
            if index not in self._fallback_slices:
                raise RefusedError(f"the node does not relay slice_index={index}", "not_found")
            self._slices[index] = self._fetch_slice(index)
        if (data := await asyncio.shield(self._slices[index])) is None:
            raise UnavailableError(f"the relay cannot read slice_index={index} from its aggregators")
        self._limiter.admit_read(organization, self.header, len(data) * len(self._slices), len(data))
        return data


class Relay:
    """The handler of ReadModelSlice, and the preparations of a node that relays or holds a model."""

    def __init__(self, node: NodeContext) -> None:
        self._node = node
        # By task: its newest model, if this node relays it, and the last step that the node has taken.
        self._models: dict[str, _RelayedModel] = {}
        self._steps: dict[str, tuple[int, bool]] = {}

    def _is_decided(self, task: str, round_number: int) -> bool:
        replica = self._node.replica
        head = replica.find_task(task)
        return replica.get_round_number(task) > round_number or bool(
            head and head.state.is_decided(round_number)
        )

    async def _prepare_round(self, head: Head) -> None:
        """Connect to the aggregators, and follow the ledger without delay until the round is decided."""
        node, aggregators = self._node, head.config.active_aggregators.values()
        node.start_task(
            node.pool.connect_all(item for aggregator in aggregators for item in aggregator.endpoints)
        )
        await node.follower.wait_until(
            partial(self._is_decided, head.state.task, head.state.round.number), None
        )

    def observe_ledger(self) -> None:
        """Call after each batch of blocks, once the node is ready."""
        for head in self._node.replica.list_tasks():
            self._observe_task(head)

    def _observe_task(self, head: Head) -> None:
        node, state, config, storage = self._node, head.state, head.config, head.round_config.storage
        may_close = len(state.round.updates) >= head.round_config.rounds.min_updates
        step = state.round.number, state.decision is not None
        if self._steps.get(state.task) == step or not (may_close or state.decision):
            return
        self._steps[state.task] = step
        routes = ModelRoutes(node.genesis, config, state.absent_aggregators)
        is_relay = config.nodes[node.node_id].endpoint in routes.relays
        if state.decision:
            # A finished task's last model stays until now, for the members that were still reading it.
            kept_tasks = set(config.task_names) - {state.task}
            self._models = {task: model for task, model in self._models.items() if task in kept_tasks}
            if is_relay:
                self._models[state.task] = _RelayedModel(node, head, routes)
            return
        ranking = rank_upload_nodes(config, node.consortium_id, state.round.round_id, MODEL_MEMBER)
        if is_relay or node.node_id in select_nodes(config, storage, (), ranking, storage.code.shard_count):
            node.start_task(self._prepare_round(head))

    async def read_slice(self, peer: Identity, request: ReadModelSlice) -> Reply:
        node, task = self._node, request.task
        if peer.role not in ("member", "auditor"):
            raise RefusedError(f"{peer.name} may not read from a relay")
        await node.follower.wait_until(
            partial(self._is_decided, task, request.round_number), STATE_WAIT_SECONDS
        )
        head, model = node.replica.find_any_task(task), self._models.get(task)
        if head and peer.role == "member":
            head.config.get_trainer(peer.organization)
        if model is None or model.header.round_id != request.round_id:
            raise RefusedError(f"the node does not relay the model of round {request.round_id}", "not_found")
        data = await model.read_slice(peer.organization, request.slice_index)
        node.pacer.record_round_traffic(model.header.length, len(data))
        node.counters["relay_sent_bytes"] += len(data)
        return Reply(None, data)
