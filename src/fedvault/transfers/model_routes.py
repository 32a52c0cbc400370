"""From whom a member reads each slice of a new model (journal/178).

A few aggregators cannot send the model to every trainer in the time that one download takes. So the first
active storage node of each member is a relay: it reads a share of the slices once, and serves it to all.
"""

import math
from bisect import bisect_right
from collections.abc import Sequence
from itertools import accumulate

from fedvault.aggregation.partitions import Partition, plan_partitions
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.genesis import Genesis
from fedvault.transfers.scheduler import Source

# Below either of these thresholds, the aggregators send the model to every trainer in less time than the
# extra hop takes.
MIN_RELAYED_BYTES_PER_MACHINE = 8 * 10**6
MIN_RELAY_CAPACITY_RATIO = 1.5
# A relay keeps its share in memory, and also its predecessor's if that one fails.
MAX_BYTES_PER_RELAY = 128 * 10**6
# The aggregators send about 3 models to the relays and the holders, and must do so in half of the time.
AGGREGATOR_MODEL_COUNT = 6
# Each fallback uses a link that has a full share of its own.
SECOND_RELAY_COST, COMMITTEE_COST, STANDBY_COST = 3.0, 8.0, 64.0
# If the trainers' links exceed the senders' by this ratio, the reads of all of them together are limited to
# this much of the senders' time.
MAX_RECEIVER_CAPACITY_RATIO, SENDER_QUEUE_SECONDS = 2.0, 0.12
# The fractional parts of consecutive multiples of the golden ratio are evenly spread.
GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


def list_committee_sources(config: Config, partition: Partition, rotation: int) -> list[Source]:
    """Return the partition's machines. Readers with different values of `rotation` prefer different ones."""
    endpoints = [machine.get_endpoint(config) for machine in partition.committee]
    threshold = config.aggregator_threshold
    active = [
        Source(0, endpoints[(rotation + index) % threshold], COMMITTEE_COST) for index in range(threshold)
    ]
    return active + [Source(0, endpoint, STANDBY_COST) for endpoint in endpoints[threshold:]]


def _weigh_relays(genesis: Genesis, config: Config) -> dict[Endpoint, float]:
    """Return the number of models that each relay sends, so that all links finish together."""
    relays = {}
    for name, member in config.active_members.items():
        if node := next((node for node in member.storage_nodes if node.state == "active"), None):
            relays[name] = node.endpoint
    rates, trainer_count = config.link_rates, len(config.trainers)
    machine_counts = {name: len(item.endpoints) for name, item in config.active_aggregators.items()}
    relay_rate = sum(rates[name] for name in relays)
    aggregator_rate = sum(rates[name] * count for name, count in machine_counts.items())
    sent_bytes = trainer_count * genesis.get_definition(config).model_shape.length
    if (
        relay_rate < MIN_RELAY_CAPACITY_RATIO * aggregator_rate
        or sent_bytes < MIN_RELAYED_BYTES_PER_MACHINE * sum(machine_counts.values())
    ):
        return {}
    share = (trainer_count + AGGREGATOR_MODEL_COUNT) / relay_rate
    aggregator_share = AGGREGATOR_MODEL_COUNT / aggregator_rate
    weights = {
        endpoint: rates[name] * (share - aggregator_share * (name in machine_counts))
        for name, endpoint in relays.items()
    }
    return {endpoint: weight for endpoint, weight in weights.items() if weight > 0}


def _limit_shares(weights: dict[Endpoint, float], max_share: float) -> dict[Endpoint, float]:
    """Divide 1 in proportion to `weights`, with no share above `max_share`, or else return {}."""
    if len(weights) * max_share < 1:
        return {}
    shares, remaining_share, relays = dict(weights), 1.0, sorted(weights, key=weights.__getitem__)
    remaining_weights = list(accumulate(weights[relay] for relay in relays))
    for relay in reversed(relays):
        shares[relay] = min(max_share, remaining_share * (weights[relay] / remaining_weights.pop()))
        remaining_share -= shares[relay]
    return shares


def _estimate_sending_seconds(genesis: Genesis, config: Config, relays: Sequence[Endpoint]) -> float:
    """Return the time in which all trainers get the model if the senders' links are the limit, or else 0."""
    rates, length = config.link_rates, genesis.get_definition(config).model_shape.length
    senders = relays or [machine for item in config.active_aggregators.values() for machine in item.endpoints]
    sender_mbit = sum(rates[config.identities[item.public_key].organization] for item in senders)
    if sum(rates[name] for name in config.trainers) <= MAX_RECEIVER_CAPACITY_RATIO * sender_mbit:
        return 0.0
    return len(config.trainers) * length * 8 / (sender_mbit * 10**6)


class ModelRoutes:
    """The routes under one config. Each relay has a part of the line of all pairs (slice, receiver)."""

    def __init__(self, genesis: Genesis, config: Config, absent: tuple[str, ...]) -> None:
        shape = genesis.get_definition(config).model_shape
        self._config, self._slice_count = config, shape.slice_count
        self._partitions = [item for item in plan_partitions(genesis, config, absent) for _ in item.slices]
        weights = _limit_shares(_weigh_relays(genesis, config), MAX_BYTES_PER_RELAY / shape.length)
        self.relays, total_weight = list(weights), sum(weights.values())
        # The position, in slices, at which each relay's part starts, and then the end of the last part.
        self._bounds = [value / total_weight * self._slice_count for value in accumulate(weights.values())]
        self._bounds = [0.0, *self._bounds[:-1], self._slice_count]
        self._receiver_indexes = {name: index for index, name in enumerate(config.trainers)}
        # Each trainer would fill its own link, and duplicate the reads that wait behind the other trainers'.
        seconds = _estimate_sending_seconds(genesis, config, self.relays)
        self.max_wait_seconds = seconds / 2
        self.max_concurrent_reads = math.ceil(
            shape.slice_count * (SENDER_QUEUE_SECONDS / max(seconds, SENDER_QUEUE_SECONDS))
        )

    def _get_offset(self, receiver: str) -> float:
        return self._receiver_indexes.get(receiver, 0) / len(self._receiver_indexes)

    def _find_relay(self, slice_index: int, receiver: str) -> int:
        return bisect_right(self._bounds, slice_index + self._get_offset(receiver)) - 1

    def list_relayed_slices(self, relay: Endpoint, *, as_fallback: bool = False) -> range:
        """Return the slices that receivers ask `relay` for first or, `as_fallback`, second."""
        if relay not in self.relays:
            return range(0)
        index = (self.relays.index(relay) - as_fallback) % len(self.relays)
        return range(math.floor(self._bounds[index]), math.ceil(self._bounds[index + 1]))

    def list_aggregators(self, slice_index: int, rotation: int) -> list[Source]:
        return list_committee_sources(self._config, self._partitions[slice_index], rotation)

    def list_sources(self, slice_index: int, receiver: str) -> list[Source]:
        sources = self.list_aggregators(slice_index, self._receiver_indexes.get(receiver, 0))
        if not self.relays:
            return sources
        index = self._find_relay(slice_index, receiver)
        fallback = self.relays[(index + 1) % len(self.relays)]
        return [Source(0, self.relays[index]), Source(0, fallback, SECOND_RELAY_COST), *sources]

    def order_slices(self, receiver: str) -> list[int]:
        """Return the order of the reads, in which consecutive ones have distant relays.

        Relays or receivers that are neighbours often share a region, and their transfers would bunch up.
        """
        shift = self._receiver_indexes.get(receiver, 0)
        return sorted(range(self._slice_count), key=lambda index: (index + shift) * GOLDEN_RATIO % 1)
