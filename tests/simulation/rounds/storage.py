"""A storage node: a holder of updates and models, and a relay on the production ModelRoutes."""

from fedvault.errors import RefusedError
from fedvault.transfers.model_routes import ModelRoutes
from tests.simulation.rounds.network import CORRUPT_REPLY
from tests.simulation.rounds.reads import WAIT_SECONDS, fetch_model_table, fetch_slice
from tests.simulation.rounds.runtime import Process
from tests.simulation.rounds.transfers import Transfers


class _RelayedModel:
    def __init__(self, node, routes):
        self._node, self._routes, self.head = node, routes, node.head
        self._table = node.start_task(fetch_model_table(node, self.head))
        self._slices = {
            index: node.start_task(self._fetch_slice(index))
            for index in routes.list_relayed_slices(node.endpoint)
        }

    async def _fetch_slice(self, index):
        sources = self._routes.list_relay_sources(index, self._node.endpoint)
        rows = await fetch_slice(self._node, self.head, index, sources)
        await self._table
        return rows

    async def read_slice(self, reader_head, index):
        node = self._node
        if index not in self._slices:
            if index not in self._routes.list_relayed_slices(node.endpoint, as_fallback=True):
                assert reader_head.config.digest != self.head.config.digest, (
                    f"a route leads to {node}, which does not relay slice {index}"
                )
                raise RefusedError(f"{node} does not relay slice {index}")
            self._slices[index] = node.start_task(self._fetch_slice(index))
        rows = await self._slices[index]
        node.simulation.counters["relayed slices"] += 1
        return rows


class StorageNode(Process):
    """A simulated storage node, whose shards survive a restart."""

    def __init__(self, simulation, member, link):
        (node,) = member.storage_nodes
        super().__init__(simulation, node.name, member.name, link)
        self.endpoint, self.node_id, self._model_shards = node.endpoint, node.node_id, set()

    def start(self):
        super().start()
        self.downloads, self._pulls, self._relayed, self._decided_round = Transfers(self), {}, None, None

    def _create_routes(self):
        config, state = self.head.config, self.head.state
        return ModelRoutes(self.simulation.genesis, config, state.absent_aggregators, state.overdue_count)

    def observe_head(self):
        state = self.head.state
        if state.decision and state.round.number != self._decided_round:
            routes = self._create_routes()
            self._decided_round = state.round.number
            self._relayed = _RelayedModel(self, routes) if self.endpoint in routes.relays else None

    async def _wait_for_decision(self, number):
        await self.wait_until(lambda: self.head and self.head.state.is_decided(number))

    async def read_slice(self, reader_head, index):
        await self._wait_for_decision(number := reader_head.state.round.number)
        if self._relayed is None or self._decided_round != number:
            raise RefusedError(f"{self} does not relay the model of round {number}")
        return await self._relayed.read_slice(reader_head, index)

    async def read_shard(self, reader, blob, shard_index, stripes):
        if blob.header.is_model:
            assert (blob, shard_index) in self._model_shards, f"{self} lacks its shard of a certified model"
            return None
        stored_shards = self.simulation.updates[blob].stored_shards
        await self.wait_until(lambda: not stripes or shard_index in stored_shards, WAIT_SECONDS)
        if stripes and shard_index not in stored_shards:
            raise RefusedError(f"{self} has not received shard {shard_index}")
        return (
            CORRUPT_REPLY
            if self.simulation.faults.is_lost(blob.header, stripes, reader=reader.member)
            else None
        )

    async def _pull_partitions(self, blob, shard_index):
        number, chunk_bytes = blob.header.round_number, self.simulation.model_geometry.chunk_bytes

        async def pull_partition(slices, machines):
            await self.downloads.fetch_one(
                machines, len(slices) * chunk_bytes, lambda server: server.read_chunks(number, slices)
            )

        sources = self._create_routes().list_holder_sources(shard_index)
        await self.gather_all(pull_partition(*item) for item in sources.items())
        self._model_shards.add((blob, shard_index))

    async def pull_shard(self, blob, shard_index):
        """Return the node's id once it has the shard. All requests for one shard share a pull."""
        await self._wait_for_decision(blob.header.round_number)
        if (key := (blob, shard_index)) not in self._model_shards:
            if key not in self._pulls or self._pulls[key].is_done:
                self._pulls[key] = self.start_task(self._pull_partitions(*key))
            await self._pulls[key]
        return self.node_id
