"""The least times that a network allows a round, if computation and disks cost nothing (journal/149).

Close-to-model is the model's transfer on the slowest link, plus an estimate of 6 longest round trips. A burst
adds 3 more, and the updates' transfer if the aggregators share it ideally.
"""

from collections.abc import Mapping
from itertools import chain
from typing import Any

from fedvault.formats.config import Config
from fedvault.founding import transfer_times
from fedvault.local_cluster.emulation.profile import Topology

# A member's target is this multiple of its own link's transfer time, plus these seconds.
LINK_TARGET_FACTOR, LINK_TARGET_SECONDS = 1.25, 1.0


def _describe_floor(transfer_seconds: float, latency_seconds: float) -> dict[str, float]:
    return {
        "seconds": round(transfer_seconds + latency_seconds, 4),
        "transfer_seconds": round(transfer_seconds, 4),
    }


def compute_floors(topology: Topology, config: Config, update_bytes: int, model_bytes: int) -> dict[str, Any]:
    """Return the floors of close-to-model time and burst round time, and each member's own transfer times."""
    hosts = [*config.members_by_name, *chain(*topology.aggregator_hosts.values())]
    bytes_per_mbit = 1 / topology.compute_transfer_seconds(1, 1)
    links = {
        host: transfer_times.LinkRates(link.up_mbit * bytes_per_mbit, link.down_mbit * bytes_per_mbit)
        for host, link in topology.links.items()
        if host in hosts
    }
    times = transfer_times.compute_transfer_times(config, links, update_bytes, model_bytes)
    round_trip = max(max(topology.compute_round_trips(name).values()) for name in links)
    return {
        "close_to_model": _describe_floor(
            max(times.model_seconds.values()), transfer_times.CLOSE_TO_MODEL_ROUND_TRIPS * round_trip
        ),
        "burst": _describe_floor(times.burst_seconds, transfer_times.BURST_ROUND_TRIPS * round_trip),
        "members": {
            name: {"upload_seconds": round(seconds, 6), "model_seconds": round(times.model_seconds[name], 6)}
            for name, seconds in times.upload_seconds.items()
        },
    }


def find_worst_link_ratios(
    member_floors: Mapping[str, Mapping[str, float]], member_times: Mapping[str, Mapping[str, float]]
) -> dict[str, dict[str, Any]]:
    """For time to saved and close-to-model time, return the member with the highest ratio to its target."""
    worst = {}
    for figure, floor_key in (("saved", "upload_seconds"), ("close_to_model", "model_seconds")):
        ratios = {
            name: times[f"{figure}_seconds"]
            / (LINK_TARGET_FACTOR * member_floors[name][floor_key] + LINK_TARGET_SECONDS)
            for name, times in member_times.items()
        }
        member = max(ratios, key=ratios.__getitem__)
        worst[figure] = {"member": member, "ratio": round(ratios[member], 4)}
    return worst
