"""The devices, routes and relays of a test network.

Each host is a namespace with a veth pair to the router's namespace. A packet passes the sender's tbf, the
sender's relay in the router, and the router's tbf towards the receiver.
"""

import fcntl
import os
import shutil
import socket
import struct
import subprocess
import sys
from collections.abc import Collection, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from ipaddress import IPv4Address
from pathlib import Path

from fedvault.errors import InvalidInputError, UnavailableError
from fedvault.local_cluster.emulation import namespaces, relay
from fedvault.local_cluster.emulation.profile import (
    FRAME_HEADER_BYTES,
    MAX_LINK_MBIT,
    Link,
    Profile,
    Topology,
)
from fedvault.network.proxy import DIRECT, PROXY_VARIABLE

# 198.18.0.0/15 is reserved for benchmarks.
ROUTER_ADDRESS = IPv4Address("198.18.0.1")
HOST_DEVICE = "eth0"
# An idle link sends this much at once. A smaller bucket loses rate whenever its timer is late.
BUCKET_SECONDS = 0.004
MAX_QUEUE_BYTES = 2**30
RELAY_QUEUE_PACKETS = 2**14

# All namespaces share the limit of the ARP table. Without ARP, a frame has its sender's own MAC address.
_VETH_OPTIONS = "address 02:00:00:00:00:01 arp off"
_TUNSETIFF, _IFF_TUN, _IFF_NO_PI, _IFF_VNET_HDR = 0x400454CA, 0x1, 0x1000, 0x4000
_TUNSETOFFLOAD, _TUN_F_CSUM, _TUN_F_TSO4 = 0x400454D0, 0x1, 0x2
_IFREQ = struct.Struct("16sH22x")
_IPV4_SETTINGS = Path("/proc/sys/net/ipv4")


def get_host_address(host_index: int) -> str:
    return str(ROUTER_ADDRESS + 1 + host_index)


def _find_program(name: str) -> str:
    path = shutil.which(name) or shutil.which(name, path="/usr/sbin:/sbin")
    if path is None:
        raise InvalidInputError(f"the test network needs the program `{name}`: install iproute2")
    return path


def run_commands(program: str, commands: Iterable[str], *options: str) -> str:
    """Run `commands` of `ip` or `tc` in the calling thread's namespace, and return their output."""
    arguments = [_find_program(program), *options, "-batch", "-"]
    result = subprocess.run(arguments, input="\n".join([*commands, ""]), capture_output=True, text=True)
    if result.returncode:
        raise InvalidInputError(
            f"`{program}` cannot configure the test network, which needs CAP_NET_ADMIN and a kernel with "
            f"veth, tbf and policy routing: {' '.join(result.stderr.split())}"
        )
    return result.stdout


def _write_setting(name: str, value: str) -> None:
    """Set a sysctl of the calling thread's namespace."""
    try:
        (_IPV4_SETTINGS / name).write_text(value)
    except OSError as error:
        raise InvalidInputError(
            f"this machine does not permit {_IPV4_SETTINGS / name}={value} in a network namespace: "
            f"{error.strerror}"
        ) from error


def _format_limit(device: str, rate_mbit: float, profile: Profile) -> str:
    byte_rate, min_bytes = rate_mbit * 1e6 / 8, 2 * (profile.mtu + FRAME_HEADER_BYTES)
    bucket_bytes = max(min_bytes, round(byte_rate * BUCKET_SECONDS))
    queue_bytes = min(MAX_QUEUE_BYTES, bucket_bytes + round(byte_rate * profile.queue_ms / 1000))
    rate = round(8 * byte_rate)
    return f"qdisc replace dev {device} root tbf rate {rate}bit burst {bucket_bytes} limit {queue_bytes}"


@contextmanager
def _create_tun(device: str) -> Iterator[int]:
    with ExitStack() as stack:
        try:
            descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            stack.callback(os.close, descriptor)
            fcntl.ioctl(
                descriptor, _TUNSETIFF, _IFREQ.pack(device.encode(), _IFF_TUN | _IFF_NO_PI | _IFF_VNET_HDR)
            )
            fcntl.ioctl(descriptor, _TUNSETOFFLOAD, _TUN_F_CSUM | _TUN_F_TSO4)
        except OSError as error:
            raise InvalidInputError(
                f"this machine does not permit the use of /dev/net/tun ({error.strerror}), which a test "
                "network needs unless its round_trip_ms, region_round_trip_ms and loss_percent are 0"
            ) from error
        yield descriptor


class Network:
    """A running test network. Call its methods in the router's namespace, which reaches every host."""

    def __init__(self, topology: Topology, stack: ExitStack) -> None:
        self.topology, self._stack = topology, stack
        self.addresses = {host: get_host_address(index) for index, host in enumerate(topology.links)}
        self.router_devices = {host: f"link{index}" for index, host in enumerate(topology.links)}
        self._namespaces: dict[str, int] = {}
        self._relays: list[socket.socket] = []
        self.relay_pids: list[int] = []
        # Every change of a device, route or sysctl follows this call, so none reaches the machine's network.
        namespaces.unshare_network()
        # No proxy is reachable from here. The servers and clients inherit the variable.
        os.environ[PROXY_VARIABLE] = DIRECT
        # A relay returns a packet on another device than the route to its source, which rp_filter refuses.
        for name, value in (
            ("conf/all/rp_filter", "0"),
            ("conf/default/rp_filter", "0"),
            ("ip_forward", "1"),
        ):
            _write_setting(name, value)
        run_commands("ip", ["link set lo up", f"address add {ROUTER_ADDRESS}/32 dev lo"])
        profile = topology.profile
        for index, host in enumerate(topology.links):
            self._add_host(host)
            if any((*profile.round_trip_ms, profile.region_round_trip_ms, profile.loss_percent)):
                self._add_relay(host, index)
        # The first answer shows that a relay has started.
        self.read_relay_counters()

    def _add_host(self, host: str) -> None:
        profile, address, device = self.topology.profile, self.addresses[host], self.router_devices[host]
        with namespaces.restore_namespace():
            namespaces.unshare_network()
            self._namespaces[host] = namespaces.open_current_namespace()
            self._stack.callback(os.close, self._namespaces[host])
        options = f"{_VETH_OPTIONS} mtu {profile.mtu} up"
        router_commands = [
            f"link add name {device} type veth peer name {HOST_DEVICE} netns {self.get_namespace_path(host)}",
            f"link set dev {device} {options}",
            f"route add {address}/32 dev {device} src {ROUTER_ADDRESS}",
        ]
        run_commands("ip", router_commands)
        # A locked route overrides the algorithm that a socket requests, like a host that allows no other.
        route_lock = f" congctl lock {profile.congestion_control}" if profile.congestion_control else ""
        host_commands = [
            "link set lo up",
            f"link set dev {HOST_DEVICE} {options}",
            f"address add {address}/32 dev {HOST_DEVICE}",
            f"route add default via {ROUTER_ADDRESS} dev {HOST_DEVICE} onlink{route_lock}",
            f"route replace local {address} dev {HOST_DEVICE} table local{route_lock}",
        ]
        with self.enter_host(host):
            run_commands("ip", host_commands)
            # A new namespace has the kernel's defaults, but inherits the machine's buffer sizes.
            if profile.max_receive_buffer_bytes:
                _write_setting("tcp_rmem", f"4096 131072 {profile.max_receive_buffer_bytes}")
                _write_setting("tcp_wmem", "4096 16384 4194304")
        self._limit_link(host, self.topology.links[host])

    def _limit_link(self, host: str, link: Link) -> None:
        profile = self.topology.profile
        run_commands("tc", [_format_limit(self.router_devices[host], link.down_mbit, profile)])
        with self.enter_host(host):
            run_commands("tc", [_format_limit(HOST_DEVICE, link.up_mbit, profile)])

    def _add_relay(self, host: str, index: int) -> None:
        profile, device, table = self.topology.profile, f"relay{index}", 1000 + index
        command = [sys.executable, "-I", "-S", relay.__file__]
        command += [str(profile.loss_percent / 100), f"{profile.seed}/{index}"]
        for name, seconds in self.topology.compute_round_trips(host).items():
            command.append(f"{self.addresses[name]}={seconds / 2}")
        own_end, relay_end = socket.socketpair()
        self._relays.append(self._stack.enter_context(own_end))
        with relay_end, _create_tun(device) as tun:
            process = subprocess.Popen(command, stdin=relay_end.fileno(), stdout=tun, start_new_session=True)
        self._stack.callback(process.wait)
        self._stack.callback(process.kill)
        self.relay_pids.append(process.pid)
        commands = [
            f"link set dev {device} mtu {profile.mtu} txqueuelen {RELAY_QUEUE_PACKETS} up",
            f"route add default dev {device} table {table}",
            f"rule add priority {table} iif {self.router_devices[host]} table {table}",
        ]
        run_commands("ip", commands)

    def get_namespace_path(self, host: str) -> Path:
        """Return a path by which other processes open the namespace of `host` while the network runs."""
        return Path(f"/proc/{os.getpid()}/fd/{self._namespaces[host]}")

    @contextmanager
    def enter_host(self, host: str) -> Iterator[None]:
        """Put the sockets, threads and processes that the calling thread creates on `host`."""
        with namespaces.restore_namespace():
            namespaces.set_namespace(self._namespaces[host])
            yield

    @contextmanager
    def partition_hosts(self, hosts: Collection[str]) -> Iterator[None]:
        """Silently drop every packet between `hosts` and the other hosts until the context ends."""
        rules = [
            f"priority 1 from {source_address} to {target_address} blackhole"
            for source, source_address in self.addresses.items()
            for target, target_address in self.addresses.items()
            if (source in hosts) != (target in hosts)
        ]
        run_commands("ip", [f"rule add {rule}" for rule in rules])
        try:
            yield
        finally:
            run_commands("ip", [f"rule delete {rule}" for rule in rules])

    @contextmanager
    def suspend_emulation(self) -> Iterator[None]:
        """Forward packets at the highest rate, without delay or loss, until the context ends."""
        run_commands("ip", ["rule add priority 2 table main"])
        for host, link in self.topology.links.items():
            self._limit_link(host, Link(link.region, MAX_LINK_MBIT, MAX_LINK_MBIT))
        try:
            yield
        finally:
            for host, link in self.topology.links.items():
                self._limit_link(host, link)
            run_commands("ip", ["rule delete priority 2"])

    def read_relay_counters(self) -> tuple[int, int, int]:
        """Return how many packets the relays received, dropped and released late since the last call."""
        try:
            for control in self._relays:
                control.send(b"?")
            rows = [relay.COUNTERS.unpack(control.recv(relay.COUNTERS.size)) for control in self._relays]
        except (OSError, struct.error):
            raise UnavailableError("a relay process of the test network ended") from None
        packet_count, dropped_count, late_count = map(sum, zip((0, 0, 0), *rows, strict=True))
        return packet_count, dropped_count, late_count


@contextmanager
def start_network(topology: Topology) -> Iterator[Network]:
    """Yield a test network. The calling thread moves to its router, and never returns to its own network.

    Raises InvalidInputError if the machine does not permit it or lacks a program.
    """
    with ExitStack() as stack:
        yield Network(topology, stack)
