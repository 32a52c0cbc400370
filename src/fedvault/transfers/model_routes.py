"""From whom a member reads each slice of a new model (journal/178).

A few aggregators cannot send the model to every trainer in the time that one download takes. So each member
with storage nodes reads a share of the slices once, and serves it to all. Its nodes, the relays, divide that
share, so that each slice has its own connections and its own process. If most members aggregate, there are no
relays, and each trainer reads from all committees (journal/2111).
"""

import math
from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from itertools import accumulate

from fedvault.aggregation.partitions import Partition, plan_partitions
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.genesis import Genesis
from fedvault.formats.masking import count_delta_bytes
from fedvault.transfers.scheduler import Source

# Below either of these thresholds, the aggregators send the model to every trainer in less time than the
# extra hop takes.
MIN_RELAYED_BYTES_PER_MACHINE = 8 * 10**6
MIN_RELAY_CAPACITY_RATIO = 1.5
# A member keeps its share in memory, and also those of the members for which it is a fallback.
MAX_BYTES_PER_MEMBER = 128 * 10**6
# Each relay reads the hash table, so a member with more nodes would use more of the aggregators' links.
MAX_RELAYS_PER_MEMBER = 8
# The aggregators send about 3 models to the relays and the holders, and must do so in half of the time.
AGGREGATOR_MODEL_COUNT = 6
# Each fallback uses a link that has a full share of its own.
RELAY_COST, FALLBACK_COST, COMMITTEE_COST, STANDBY_COST = 1.0, 3.0, 8.0, 64.0
# A reader's own aggregator needs no link, and a near one has a short slow start.
NEAR_COST = COMMITTEE_COST / 4
# An active machine that computes later than most others.
LAGGING_COST = COMMITTEE_COST * 4
# If the trainers' links exceed the senders' by this ratio, the reads of all of them together are limited to
# this much of the senders' time.
MAX_RECEIVER_CAPACITY_RATIO, SENDER_QUEUE_SECONDS = 2.0, 1.2
# A member has at most this much in transfer, apart from hedges. It fills 5 Gbit/s at a round trip of 0.1 s.
MAX_CONCURRENT_BYTES = 64 * 10**6
# Each hop through a relay starts on idle connections, and lasts as many round trips as their slow start. So
# it gets this many times the connections that its size alone would need (journal/630).
RELAY_CONNECTION_FACTOR = 3
# The fractional parts of consecutive multiples of the golden ratio are evenly spread.
GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


def _list_committee_sources(config: Config, partition: Partition, rotation: int) -> list[Source]:
    """Return the partition's machines. Readers with different values of `rotation` prefer different ones."""
    endpoints = [machine.get_endpoint(config) for machine in partition.committee]
    # A suspension can leave a task with fewer machines, which pauses it.
    threshold = min(config.aggregator_threshold, len(endpoints))
    active = [
        Source(0, endpoints[(rotation + index) % threshold], COMMITTEE_COST) for index in range(threshold)
    ]
    return active + [Source(0, endpoint, STANDBY_COST) for endpoint in endpoints[threshold:]]


def _prefer_source(sources: list[Source], get_distance: Callable[[Endpoint], float]) -> list[Source]:
    """Return `sources` with the nearest active machine first, unless all distances are infinite."""
    active = (item for item in sources if item.cost == COMMITTEE_COST and get_distance(item.peer) < math.inf)
    if (nearest := min(active, key=lambda item: get_distance(item.peer), default=None)) is None:
        return sources
    return [nearest._replace(cost=NEAR_COST), *(item for item in sources if item != nearest)]


def _list_relays(config: Config) -> dict[str, list[Endpoint]]:
    """Return the nodes that can relay, for each member that has one."""
    relays = {
        name: [node.endpoint for node in member.storage_nodes if node.state == "active"]
        for name, member in config.active_members.items()
    }
    return {name: nodes[:MAX_RELAYS_PER_MEMBER] for name, nodes in relays.items() if nodes}


def _weigh_members(genesis: Genesis, config: Config, names: Collection[str]) -> dict[str, float]:
    """Return the number of models that each of `names` relays, so that all links finish together."""
    rates, trainer_count = config.link_rates, len(config.trainers)
    machine_counts = {name: len(item.endpoints) for name, item in config.active_aggregators.items()}
    relay_rate = sum(rates[name] for name in names)
    aggregator_rate = sum(rates[name] * count for name, count in machine_counts.items())
    sent_bytes = trainer_count * genesis.get_definition(config).model_shape.length
    if (
        relay_rate < MIN_RELAY_CAPACITY_RATIO * aggregator_rate
        or sent_bytes < MIN_RELAYED_BYTES_PER_MACHINE * sum(machine_counts.values())
    ):
        return {}
    share = (trainer_count + AGGREGATOR_MODEL_COUNT) / relay_rate
    aggregator_share = AGGREGATOR_MODEL_COUNT / aggregator_rate
    weights = {name: rates[name] * (share - aggregator_share * (name in machine_counts)) for name in names}
    return {name: weight for name, weight in weights.items() if weight > 0}


def _limit_shares(weights: dict[str, float], max_share: float) -> dict[str, float]:
    """Divide 1 in proportion to `weights`, with no share above `max_share`, or else return {}."""
    if len(weights) * max_share < 1:
        return {}
    shares, remaining_share, names = dict(weights), 1.0, sorted(weights, key=weights.__getitem__)
    remaining_weights = list(accumulate(weights[name] for name in names))
    for name in reversed(names):
        shares[name] = min(max_share, remaining_share * (weights[name] / remaining_weights.pop()))
        remaining_share -= shares[name]
    return shares


def _estimate_sending_seconds(genesis: Genesis, config: Config, relaying_members: Collection[str]) -> float:
    """Return the time in which all trainers get the model if the senders' links are the limit, or else 0."""
    rates, length = config.link_rates, genesis.get_definition(config).model_shape.length
    machines = [name for name, item in config.active_aggregators.items() for _ in item.endpoints]
    sender_mbit = sum(rates[name] for name in relaying_members or machines)
    if sum(rates[name] for name in config.trainers) <= MAX_RECEIVER_CAPACITY_RATIO * sender_mbit:
        return 0.0
    return len(config.trainers) * length * 8 / (sender_mbit * 10**6)


class ModelRoutes:
    """The routes under one config.

    Each relaying member has a part of the line of all pairs (slice, receiver). Its fallbacks are the next
    member and the opposite one, of which one is probably in another region.
    """

    def __init__(
        self, genesis: Genesis, config: Config, absent: tuple[str, ...], overdue_count: int = 0
    ) -> None:
        shape, relays = genesis.get_definition(config).model_shape, _list_relays(config)
        self._config, self._slice_count = config, shape.slice_count
        # The expected size of a reply to a trainer or a relay.
        self.slice_bytes = (
            count_delta_bytes(min(shape.slice_elements, shape.element_count), config.rounds.delta_bits)
            if config.is_masked
            else math.ceil(shape.length / shape.slice_count)
        )
        partitions = plan_partitions(genesis, config, absent, overdue_count)
        self._partitions = [item for item in partitions for _ in item.slices]
        shares = _limit_shares(_weigh_members(genesis, config, relays), MAX_BYTES_PER_MEMBER / shape.length)
        # By the index of the relaying member: its relays, and its link rate.
        self._nodes, self._rates = (
            [relays[name] for name in shares],
            [config.link_rates[name] for name in shares],
        )
        self._member_indexes = {node: index for index, nodes in enumerate(self._nodes) for node in nodes}
        self.relays, total_share = list(self._member_indexes), sum(shares.values())
        self._fallback_steps = sorted({1, len(shares) // 2} - {0}) if len(shares) > 1 else []
        # The position, in slices, at which each member's part starts, and then the end of the last part.
        self._bounds = [value / total_share * self._slice_count for value in accumulate(shares.values())]
        self._bounds = [0.0, *self._bounds[:-1], self._slice_count]
        self._receiver_indexes = {name: index for index, name in enumerate(config.trainers)}
        # Whether the aggregators send far more to the trainers than to the holders.
        self._is_holder_load_minor = (
            not self.relays and len(config.trainers) >= config.storage.code.shard_count
        )
        # Each trainer would fill its own link, and duplicate the reads that wait behind the other trainers'.
        seconds = _estimate_sending_seconds(genesis, config, shares)
        self.max_wait_seconds = seconds / 2
        fraction = min(
            SENDER_QUEUE_SECONDS / max(seconds, SENDER_QUEUE_SECONDS), MAX_CONCURRENT_BYTES / shape.length
        )
        self.max_concurrent_reads = math.ceil(fraction * shape.slice_count)

    def _get_relay(self, member_index: int, slice_index: int) -> Endpoint:
        nodes = self._nodes[member_index]
        return nodes[slice_index % len(nodes)]

    def list_relayed_slices(self, relay: Endpoint, *, as_fallback: bool = False) -> list[int]:
        """Return the slices that receivers ask `relay` for first or, `as_fallback`, in place of another."""
        member_index = self._member_indexes[relay]
        parts = (
            (member_index - step) % len(self._nodes)
            for step in (self._fallback_steps if as_fallback else [0])
        )
        return [
            index
            for part in parts
            for index in range(math.floor(self._bounds[part]), math.ceil(self._bounds[part + 1]))
            if self._get_relay(member_index, index) == relay
        ]

    def list_relay_sources(self, slice_index: int, relay: Endpoint) -> list[Source]:
        """Return the machines from which `relay` reads the slice."""
        rotation = self._member_indexes[relay] - slice_index
        return _list_committee_sources(self._config, self._partitions[slice_index], rotation)

    def list_holder_sources(
        self, shard_index: int, get_round_trip: Callable[[Endpoint], float] = lambda _: 0.0
    ) -> dict[range, list[Source]]:
        """Return the machines from which the shard's holder reads the slices of each partition.

        Holders with a minor load need not spread their reads evenly, and prefer the shortest round trip. That
        is 0 without a connection.
        """
        sources = {
            partition.slices: _list_committee_sources(self._config, partition, rotation)
            for rotation, partition in enumerate(dict.fromkeys(self._partitions), shard_index)
        }
        if not self._is_holder_load_minor:
            return sources
        return {
            slices: _prefer_source(items, lambda peer: get_round_trip(peer) or math.inf)
            for slices, items in sources.items()
        }

    def list_sources(self, slice_index: int, receiver: str) -> list[Source]:
        """Return the slice's sources, the preferred one first. A relay's `route` identifies its member."""
        receiver_index = self._receiver_indexes.get(receiver, 0)
        aggregators = _list_committee_sources(self._config, self._partitions[slice_index], receiver_index)
        if not self.relays:
            own = self._config.active_aggregators.get(receiver)
            return _prefer_source(aggregators, lambda peer: 0 if own and peer in own.endpoints else math.inf)
        first = bisect_right(self._bounds, slice_index + receiver_index / len(self._receiver_indexes)) - 1
        sources = [Source(0, self._get_relay(first, slice_index), RELAY_COST, first)]
        # Half of the receivers prefer each fallback. One with a slower link has less capacity to spare.
        for step in self._fallback_steps[:: -1 if receiver_index % 2 else 1]:
            member_index = (first + step) % len(self._nodes)
            cost = FALLBACK_COST * max(1.0, self._rates[first] / self._rates[member_index])
            sources.append(Source(0, self._get_relay(member_index, slice_index), cost, member_index))
        return sources + aggregators

    def plan_probes(self, receiver: str) -> dict[Endpoint, int]:
        """Return the receiver's preferred relays or else all active machines, each with its last slice."""
        max_cost = RELAY_COST if self.relays else COMMITTEE_COST
        return {
            source.peer: index
            for index in range(self._slice_count)
            for source in self.list_sources(index, receiver)
            if source.cost <= max_cost
        }

    def plan_holder_probes(self) -> dict[Endpoint, int]:
        """Return all active machines, each with its last slice, if a holder can afford to avoid some."""
        if not (self._config.is_masked and self._is_holder_load_minor):
            return {}
        return {
            source.peer: slices[-1]
            for slices, sources in self.list_holder_sources(0).items()
            for source in sources
            if source.cost <= COMMITTEE_COST
        }

    def _plan_connections(
        self, peers: Iterable[Endpoint], bytes_per_read: float, min_bytes: int
    ) -> dict[Endpoint, int]:
        machines = (item.get_endpoint(self._config) for value in self._partitions for item in value.committee)
        counts = dict.fromkeys(machines, 0) | Counter(peers)
        factor = RELAY_CONNECTION_FACTOR if self.relays else 1
        return {
            peer: max(min_bytes, round(factor * count * bytes_per_read)) for peer, count in counts.items()
        }

    def plan_member_connections(self, receiver: str) -> dict[Endpoint, int]:
        """Return the aggregators and the preferred relays, each with the body bytes to connect for."""
        peers = (self.list_sources(index, receiver)[0].peer for index in self.order_slices(receiver))
        concurrent_fraction = self.max_concurrent_reads / self._slice_count
        return self._plan_connections(peers, concurrent_fraction * self.slice_bytes, self.slice_bytes)

    def plan_relay_connections(self, relay: Endpoint) -> dict[Endpoint, int]:
        peers = (self.list_relay_sources(index, relay)[0].peer for index in self.list_relayed_slices(relay))
        return self._plan_connections(peers, self.slice_bytes, 0)

    def plan_holder_connections(self, shard_index: int, chunk_bytes: int) -> dict[Endpoint, int]:
        sources = self.list_holder_sources(shard_index)
        return self._plan_connections(
            (sources[slices][0].peer for slices in sources for _ in slices), chunk_bytes, 0
        )

    def order_slices(self, receiver: str) -> list[int]:
        """Return the order of the reads, in which consecutive ones have distant relays.

        Relays or receivers that are neighbours often share a region, and their transfers would bunch up.
        """
        shift = self._receiver_indexes.get(receiver, 0)
        return sorted(range(self._slice_count), key=lambda index: (index + shift) * GOLDEN_RATIO % 1)
