"""Properties of this machine that make fedvault slow or unreachable, for `fedvault doctor`."""

import resource
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from fedvault.network.resolver import Resolver
from fedvault.network.sockets import describe_loopback_name, parse_address
from fedvault.remote.status_probes import Probe
from fedvault.runtime.tasks import gather_all
from fedvault.runtime.text import join_names
from fedvault.shards.multiply import load_isal

# With half of the file descriptors for incoming connections, a server has 13 for each of 300 members.
MIN_DESCRIPTOR_LIMIT = 8192


@dataclass(frozen=True, slots=True)
class HostWarning:
    message: str
    fix: str


def check_host() -> Iterator[HostWarning]:
    if (hard_limit := resource.getrlimit(resource.RLIMIT_NOFILE)[1]) < MIN_DESCRIPTOR_LIMIT:
        yield HostWarning(
            f"the hard limit of open files is {hard_limit}, so a server accepts fewer connections",
            f"Raise it to at least {MIN_DESCRIPTOR_LIMIT}, with `ulimit -Hn` or systemd's LimitNOFILE",
        )
    if load_isal() is None:
        yield HostWarning(
            "ISA-L is missing, so erasure coding is about 10 times slower",
            "Install pyeclib from its wheel, or the system package that has libisal.so.2",
        )


def check_congestion_control(probes: Iterable[Probe]) -> Iterator[HostWarning]:
    """Use the servers' own reports, because the caller may have privileges that they lack."""
    names_by_algorithm = defaultdict(list)
    for probe in probes:
        if probe.status and probe.status.congestion_control not in (None, "bbr"):
            names_by_algorithm[probe.status.congestion_control].append(probe.server.name)
    for algorithm, names in names_by_algorithm.items():
        yield HostWarning(
            f"{join_names(names)}: the congestion control is {algorithm}; BBR is faster on long links",
            "Install the files of deploy/sysctl.d and deploy/modules-load.d, and restart the machine",
        )


async def check_own_addresses(addresses: Iterable[str], resolver: Resolver) -> list[HostWarning]:
    """Check what the `addresses` of the member's servers resolve to on this machine."""

    async def describe_host(host: str) -> str | None:
        try:
            return describe_loopback_name(host, await resolver.resolve_host(host))
        except OSError:
            # The probe of the server reports a failed lookup.
            return None

    hosts = sorted({parse_address(address)[0] for address in addresses})
    fix = "Correct /etc/hosts, or start the servers with --listen"
    return [HostWarning(message, fix) for message in await gather_all(map(describe_host, hosts)) if message]
