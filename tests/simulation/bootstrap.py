"""A model of services/validator/bootstrap.py: fetching blocks outside the validators' own connections."""

from fedvault.consensus import sync
from fedvault.consensus.events import BatchFetched
from fedvault.ledger.prover import create_batch

STALL_MS = 2000
FETCH_MS = 10


class Bootstrap:
    """The catch-up of `node` during one of its starts."""

    def __init__(self, node):
        self.node, self.replica, self.simulation = node, node.replica, node.simulation
        self._attempt = self.replica.validators.own_index or 0
        self._wait_for_stall()

    def _wait_for_stall(self):
        self.simulation.schedule_call(self.simulation.now_ms + STALL_MS, self._check_stall, self.node.height)

    def _check_stall(self, height):
        if self.node.replica is not self.replica:
            return
        self._attempt += 1
        members = self.replica.list_bootstrap_sources()
        if not members or self.node.height != height:
            return self._wait_for_stall()
        name = members[self._attempt % len(members)].name
        self._fetch_batch(next(node for node in self.simulation.nodes if node.member == name), None)

    def _fetch_batch(self, server, previous_position):
        node, simulation = self.node, self.simulation
        if node.replica is not self.replica:
            return
        epoch = self.replica.ledger.verifier.epoch
        if (node.height, epoch) == previous_position or not self._is_serving(server):
            return self._wait_for_stall()
        # A Byzantine server proves its head with a single block, and then stops.
        max_bytes = 1 if server.behavior else sync.MAX_SYNC_BATCH_BYTES
        if batch := create_batch(server.replica.ledger, node.height + 1, epoch, max_bytes):
            node.deliver_event(simulation.now_ms + 1, BatchFetched(batch))
        if server.behavior:
            return self._wait_for_stall()
        simulation.schedule_call(
            simulation.now_ms + FETCH_MS, self._fetch_batch, server, (node.height, epoch)
        )

    def _is_serving(self, server):
        return (
            server.replica
            and not server.replica.ledger.is_catching_up
            and self.simulation.network.is_connected(self.node, server)
            and not server.replica.validators.indexes.keys().isdisjoint(self.node.keys)
        )
