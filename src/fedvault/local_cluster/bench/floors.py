"""The least times that a network allows a round, if computation and disks cost nothing (journal/149)."""

from typing import Any

from fedvault.formats.config import Config
from fedvault.local_cluster.emulation.profile import Topology

# Estimates of the sequential message delays, in round trips between the most distant hosts.
CLOSE_TO_MODEL_ROUND_TRIPS = 6
SUBMISSION_ROUND_TRIPS = 3


def _describe_floor(transfer_seconds: float, latency_seconds: float) -> dict[str, float]:
    return {
        "seconds": round(transfer_seconds + latency_seconds, 4),
        "transfer_seconds": round(transfer_seconds, 4),
    }


def compute_floors(topology: Topology, config: Config, update_bytes: int, model_bytes: int) -> dict[str, Any]:
    """Return the floors of close-to-model time and burst round time, and each member's own transfer times."""
    compute_seconds, code = topology.compute_transfer_seconds, config.storage.code
    links = {member.name: topology.links[member.name] for member in config.members}
    coded_bytes = update_bytes * code.shard_count / code.data_shards
    upload_seconds = {name: compute_seconds(coded_bytes, link.up_mbit) for name, link in links.items()}
    model_seconds = {name: compute_seconds(model_bytes, link.down_mbit) for name, link in links.items()}
    # Each byte of an update reaches the threshold of aggregators, however they divide the work.
    aggregated_bytes = config.aggregator_threshold * len(links) * update_bytes
    total_bytes = aggregated_bytes + len(links) * coded_bytes
    input_seconds = max(
        *upload_seconds.values(),
        compute_seconds(aggregated_bytes, sum(links[name].down_mbit for name in config.aggregators)),
        compute_seconds(total_bytes, sum(link.down_mbit for link in links.values())),
        compute_seconds(total_bytes, sum(link.up_mbit for link in links.values())),
    )
    round_trip = max(max(topology.compute_round_trips(name).values()) for name in links)
    output_seconds, close_latency = max(model_seconds.values()), CLOSE_TO_MODEL_ROUND_TRIPS * round_trip
    burst_latency = close_latency + SUBMISSION_ROUND_TRIPS * round_trip
    return {
        "close_to_model": _describe_floor(output_seconds, close_latency),
        "burst": _describe_floor(input_seconds + output_seconds, burst_latency),
        "members": {
            name: {
                "upload_seconds": round(upload_seconds[name], 6),
                "model_seconds": round(model_seconds[name], 6),
            }
            for name in links
        },
    }
