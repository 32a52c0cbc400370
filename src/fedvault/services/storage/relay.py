"""Relaying this node's share of the newest model from the aggregators to the members, who verify it."""

import asyncio
from collections.abc import Awaitable
from functools import partial
from typing import TypeVar

from fedvault.errors import FedvaultError, RefusedError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader
from fedvault.formats.config import Identity
from fedvault.formats.model_requests import ReadModelSlice
from fedvault.formats.round_ids import DEFAULT_TASK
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
        self.header = BlobHeader(head.state.round.number, MODEL_MEMBER, node.genesis.model_shape, code)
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
        sources, verify = (
            self._routes.list_aggregators(index, self._rotation),
            partial(self._verify_slice, index),
        )
        return self._start_fetch(fetch_slice(self._node.downloads, self.header, index, sources, verify))

    async def read_slice(self, organization: str, index: int) -> memoryview:
        if index not in self._slices:
            if index not in self._fallback_slices:
                raise RefusedError(f"the node does not relay slice_index={index}", "not_found")
            self._slices[index] = self._fetch_slice(index)
        if (data := await asyncio.shield(self._slices[index])) is None:
            raise UnavailableError(f"the relay cannot read slice_index={index} from its aggregators")
        self._limiter.check_limit(organization, self.header, len(data) * len(self._slices))
        self._limiter.record_read(organization, self.header, len(data))
        return data


class Relay:
    """The handler of ReadModelSlice, and the preparations of a node that relays or holds a model."""

    def __init__(self, node: NodeContext) -> None:
        self._node = node
        self._model: _RelayedModel | None = None
        self._prepared_round = self._decided_round = -1

    async def _prepare_round(self, round_number: int) -> None:
        """Connect to the aggregators, and follow the ledger without delay until the round is decided."""
        node, replica = self._node, self._node.replica
        aggregators = replica.config.active_aggregators.values()
        node.start_task(
            node.pool.connect_all(item for aggregator in aggregators for item in aggregator.endpoints)
        )
        await node.follower.wait_until(lambda: replica.state.is_decided(round_number), None)

    def observe_ledger(self) -> None:
        """Call after each batch of blocks, once the node is ready."""
        node, replica = self._node, self._node.replica
        head = replica.for_task(DEFAULT_TASK)
        config, number, storage = head.config, head.state.round.number, head.round_config.storage
        may_close = len(head.state.round.updates) >= head.round_config.rounds.min_updates
        if number == (self._decided_round if head.state.decision else self._prepared_round) or not (
            may_close or head.state.decision
        ):
            return
        routes = ModelRoutes(node.genesis, config, head.state.absent_aggregators)
        is_relay = config.nodes[node.node_id].endpoint in routes.relays
        if head.state.decision:
            self._decided_round, self._model = number, _RelayedModel(node, head, routes) if is_relay else None
            return
        self._prepared_round = number
        ranking = rank_upload_nodes(config, node.consortium_id, number, MODEL_MEMBER)
        if is_relay or node.node_id in select_nodes(config, storage, (), ranking, storage.code.shard_count):
            node.start_task(self._prepare_round(number))

    async def read_slice(self, peer: Identity, request: ReadModelSlice) -> Reply:
        node, number = self._node, request.round_number
        if peer.role not in ("member", "auditor"):
            raise RefusedError(f"{peer.name} may not read from a relay")
        await node.follower.wait_until(lambda: node.replica.state.is_decided(number), STATE_WAIT_SECONDS)
        if self._model is None or self._model.header.round_number != number:
            raise RefusedError(f"the node does not relay the model of round {number}", "not_found")
        data = await self._model.read_slice(peer.organization, request.slice_index)
        node.pacer.record_round_traffic(len(data))
        node.counters["relay_sent_bytes"] += len(data)
        return Reply(None, data)
