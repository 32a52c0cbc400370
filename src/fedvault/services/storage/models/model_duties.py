"""When a node starts to read a round's model, as a relay or as a default holder (journal/630)."""

from functools import partial

from fedvault.errors import RefusedError
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader
from fedvault.formats.config import Identity
from fedvault.formats.model_requests import ExpectModel
from fedvault.ledger.storage.model_holders import ModelHolders
from fedvault.remote.ledger_client import Head
from fedvault.remote.new_models import connect_sources
from fedvault.services.storage.models.model_pulls import ModelPulls
from fedvault.services.storage.models.relay import Relay, is_round_decided
from fedvault.services.storage.node import NodeContext
from fedvault.shards.geometry import Geometry
from fedvault.transfers.model_routes import ModelRoutes

# A node follows the ledger without delay for at most this long after a round's close.
DECISION_WAIT_SECONDS = 120.0


class ModelDuties:
    """The handler of ExpectModel, and the observer of the ledger that starts `relay` and `pulls`."""

    def __init__(self, node: NodeContext, relay: Relay, pulls: ModelPulls) -> None:
        self._node, self._relay, self._pulls = node, relay, pulls
        # By task: the round's number and whether it was decided, when this node last acted on it.
        self._steps: dict[str, tuple[int, bool]] = {}
        self._expected_rounds: set[tuple[str, int]] = set()

    def _plan_round(self, head: Head) -> tuple[BlobHeader, ModelRoutes, ModelHolders]:
        node, state, config, storage = self._node, head.state, head.config, head.round_config.storage
        round_id, shape = state.round.round_id, node.genesis.get_definition(config).model_shape
        return (
            BlobHeader(round_id, MODEL_MEMBER, shape, storage.code),
            ModelRoutes(node.genesis, config, state.absent_aggregators, state.overdue_count),
            ModelHolders(config, storage, node.consortium_id, round_id),
        )

    def _connect_aggregators(self, head: Head) -> None:
        node, (header, routes, holders) = self._node, self._plan_round(head)
        if (endpoint := head.config.nodes[node.node_id].endpoint) in routes.relays:
            node.start_task(connect_sources(node.pool, routes.plan_relay_connections(endpoint)))
        if node.node_id in holders.prepared_node_ids:
            shard_index = holders.prepared_node_ids.index(node.node_id)
            body_bytes = routes.plan_holder_connections(shard_index, Geometry(header).chunk_bytes)
            node.start_task(connect_sources(node.pool, body_bytes))

    def _start_reads(self, head: Head) -> None:
        node_id, (header, routes, holders) = self._node.node_id, self._plan_round(head)
        self._relay.start_model(head, header, routes)
        if node_id in holders.default_node_ids:
            self._pulls.start_early_reads(header, routes, holders.default_node_ids.index(node_id))

    async def _follow_until_decided(self, task: str, round_number: int) -> None:
        """The follower otherwise pauses between batches, for longer than a decision takes."""
        is_decided = partial(is_round_decided, self._node, task, round_number)
        await self._node.follower.wait_until(is_decided, DECISION_WAIT_SECONDS)
        self._expected_rounds.remove((task, round_number))

    def expect_model(self, peer: Identity, request: ExpectModel) -> None:
        head, key = self._node.replica.find_task(request.task), (request.task, request.round_number)
        if (
            head is None
            or peer.role != "aggregator"
            or peer.organization not in head.config.active_aggregators
        ):
            raise RefusedError(f"{peer.name} is not an aggregator of the task {request.task!r}")
        # The replica may not have seen the end of the previous round yet.
        is_pending = request.round_number <= head.state.round.number + 1 and not is_round_decided(
            self._node, *key
        )
        if is_pending and key not in self._expected_rounds:
            self._expected_rounds.add(key)
            self._connect_aggregators(head)
            self._node.start_task(self._follow_until_decided(*key))

    def observe_ledger(self) -> None:
        """Call after each batch of blocks, once the node is ready."""
        for head in self._node.replica.list_tasks():
            state = head.state
            step = state.round.number, state.decision is not None
            # A paused or finished task may have no aggregator.
            has_begun = head.config.active_aggregators and (state.round.updates or state.decision)
            if has_begun and self._steps.get(state.task) != step:
                self._steps[state.task] = step
                (self._start_reads if state.decision else self._connect_aggregators)(head)
        self._pulls.discard_early_reads()
