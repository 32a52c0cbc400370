"""The kernel's counts of the bytes and dropped packets of a test network's links."""

import json
from pathlib import Path

from fedvault.local_cluster.emulation.network import HOST_DEVICE, Network, run_commands

# Columns of /proc/net/dev.
_RECEIVED_BYTES, _SENT_BYTES, _SEND_DROPS = 0, 8, 11


def _read_devices() -> dict[str, list[str]]:
    lines = Path("/proc/thread-self/net/dev").read_text().splitlines()[2:]
    return {name.strip(): values.split() for name, _, values in (line.partition(":") for line in lines)}


def read_link_bytes(network: Network) -> list[tuple[int, int]]:
    """Return the bytes that each host has sent and received, with headers, in the topology's order."""
    devices = _read_devices()
    rows = (devices[name] for name in network.router_devices.values())
    return [(int(row[_RECEIVED_BYTES]), int(row[_SENT_BYTES])) for row in rows]


def read_overflow_count() -> int:
    """Return the packets that the router dropped outside the profile, as when a relay does not keep up."""
    return sum(int(row[_SEND_DROPS]) for row in _read_devices().values())


def _read_device_drops() -> dict[str, int]:
    entries = json.loads(run_commands("tc", ["qdisc show"], "-statistics", "-json"))
    return {entry["dev"]: entry["drops"] for entry in entries if entry["kind"] == "tbf"}


def read_queue_drops(network: Network) -> list[tuple[int, int]]:
    """Return the packets that each host's full queues have dropped, up and down, in the topology's order."""
    router_drops, drops = _read_device_drops(), []
    for host, device in network.router_devices.items():
        with network.enter_host(host):
            drops.append((_read_device_drops()[HOST_DEVICE], router_drops[device]))
    return drops
