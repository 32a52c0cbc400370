"""The least times that the links allow a round's transfers, if everything else is free (journal/172)."""

from collections.abc import Mapping
from dataclasses import dataclass

from fedvault.formats.config import Config

# Estimates of the sequential message delays, in round trips between the most distant hosts.
CLOSE_TO_MODEL_ROUND_TRIPS = 6
BURST_ROUND_TRIPS = CLOSE_TO_MODEL_ROUND_TRIPS + 3
# A genesis states no round trip or packet size, so a prediction assumes a wide-area network with packets of
# 1,500 bytes.
ASSUMED_ROUND_TRIP_SECONDS = 0.09
ASSUMED_PAYLOAD_FRACTION = 1448 / 1514


@dataclass(frozen=True, slots=True)
class LinkRates:
    """The bytes of TCP payload that one host can send and receive in a second."""

    up: float
    down: float


@dataclass(frozen=True, slots=True)
class TransferTimes:
    """Each trainer's seconds for its own coded update and for the model, and those of a whole burst round."""

    upload_seconds: dict[str, float]
    model_seconds: dict[str, float]
    burst_seconds: float


def compute_transfer_times(
    config: Config, links: Mapping[str, LinkRates], update_bytes: int, model_bytes: int
) -> TransferTimes:
    """`links` has each member's link by name, and each separate aggregator machine's by process name."""
    code, threshold = config.storage.code, config.aggregator_threshold
    coded_bytes = update_bytes * code.shard_count / code.data_shards
    upload_seconds = {name: coded_bytes / links[name].up for name in config.trainers}
    model_seconds = {name: model_bytes / links[name].down for name in config.trainers}
    round_bytes = len(config.trainers) * update_bytes
    total_bytes = threshold * round_bytes + len(config.trainers) * coded_bytes
    aggregator_rates = sorted(
        (
            sum(
                links.get(host, links[name]).down for host in config.members_by_name[name].aggregator_machines
            )
            for name in config.aggregators
        ),
        reverse=True,
    )
    input_seconds = max(
        *upload_seconds.values(),
        # Each byte reaches `threshold` aggregators, so each of the fastest `count` takes one round at most.
        *((threshold - count) * round_bytes / sum(aggregator_rates[count:]) for count in range(threshold)),
        total_bytes / sum(link.down for link in links.values()),
        total_bytes / sum(link.up for link in links.values()),
    )
    return TransferTimes(upload_seconds, model_seconds, input_seconds + max(model_seconds.values()))


def predict_burst_seconds(config: Config, update_bytes: int, model_bytes: int) -> float:
    """Return the floor of a round whose updates arrive at once, on the links that `config` declares."""
    links: dict[str, LinkRates] = {}
    for member in config.members:
        byte_rate = config.link_rates[member.name] * 1e6 / 8 * ASSUMED_PAYLOAD_FRACTION
        machines = member.aggregator_machines if member.name in config.aggregators else {}
        hosts = [member.name, *machines] if len(machines) > 1 else [member.name]
        links |= dict.fromkeys(hosts, LinkRates(byte_rate, byte_rate))
    times = compute_transfer_times(config, links, update_bytes, model_bytes)
    return times.burst_seconds + BURST_ROUND_TRIPS * ASSUMED_ROUND_TRIP_SECONDS
