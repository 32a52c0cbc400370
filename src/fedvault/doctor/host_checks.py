"""Properties of this machine that make fedvault slow or unreachable, for `fedvault doctor`."""

import resource
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from fedvault.network.resolver import Resolver
from fedvault.network.sockets import describe_loopback_name, is_bbr_allowed, parse_address
from fedvault.runtime.tasks import gather_all
from fedvault.shards.multiply import load_isal

# With half of the file descriptors for incoming connections, a server has 13 for each of 300 members.
MIN_DESCRIPTOR_LIMIT = 8192


@dataclass(frozen=True, slots=True)
class HostWarning:
    message: str
    fix: str


def check_host() -> Iterator[HostWarning]:
    if not is_bbr_allowed():
        yield HostWarning(
            "the kernel does not allow BBR congestion control, so links that lose packets are much slower",
            "Run `modprobe tcp_bbr`, and add bbr to the sysctl net.ipv4.tcp_allowed_congestion_control",
        )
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
