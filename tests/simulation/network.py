"""One-way messages with delay, reordering, loss, duplication and partitions.

As with the service's TLS connections, each end's key must be a validator's in the other end's ledger.
"""

from fedvault.consensus.events import MessageReceived, PeerDisconnected
from fedvault.consensus.messages import Envelope
from fedvault.formats.encoding import decode, encode
from tests.simulation.node import get_message_kind
from tests.simulation.scenario import DropMessages, NetworkConditions, Partition


class Network:
    def __init__(self, simulation, encodes_messages):
        self.simulation, self.encodes_messages = simulation, encodes_messages
        self.nodes_by_key = {}
        self.heal()

    def heal(self):
        self.conditions, self.message_filter = NetworkConditions(), DropMessages(0, (), ())
        self.set_partition(Partition(0, ()))

    def set_partition(self, partition):
        """Twins are on opposite sides, so each side sees a consistent but different validator."""
        self.is_one_way = partition.is_one_way
        self.side = {
            node
            for nodes in self.nodes_by_key.values()
            for node, is_twin in zip(nodes, (False, True), strict=False)
            if partition.side and (node.index in partition.side) != is_twin
        }

    def is_connected(self, sender, recipient):
        is_inside = sender in self.side
        return is_inside == (recipient in self.side) or (self.is_one_way and not is_inside)

    def send_message(self, sender, recipients, message):
        simulation, conditions, known_keys = (
            self.simulation,
            self.conditions,
            sender.replica.validators.indexes,
        )
        draw, tick_ms = simulation.generator.random, simulation.scenario.tick_ms
        if self.encodes_messages:
            (message,) = decode(encode(Envelope((message,))), Envelope).messages
        event, next_tick = MessageReceived(sender.key.public_key, message), simulation.now_ms // tick_ms + 1
        kinds = self.message_filter.kinds
        filtered = self.message_filter.recipients if kinds and get_message_kind(message) in kinds else ()
        for key in recipients:
            for node in self.nodes_by_key.get(key, ()):
                if node.replica is None or node.key.public_key != key or key not in known_keys:
                    continue
                if event.sender not in node.replica.validators.indexes or not self.is_connected(sender, node):
                    continue
                if node.index in filtered or draw() < conditions.loss_rate:
                    continue
                for _ in range(1 + (draw() < conditions.duplication_rate)):
                    tick = next_tick + int(draw() ** 2 * conditions.max_delay_ms) // tick_ms
                    node.deliver_event(tick * tick_ms, event)

    def report_disconnection(self, crashed):
        """A killed process closes its connections; one that loses power does not."""
        if self.simulation.generator.random() < 0.5:
            for node in self.simulation.nodes:
                node.deliver_event(self.simulation.now_ms + 1, PeerDisconnected(crashed.key.public_key))
