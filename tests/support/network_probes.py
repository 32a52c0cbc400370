"""`python -m tests.support.network_probes NAME` sends datagrams over a test network, and prints JSON.

Each probe needs a process of its own, because a process never returns from a test network.
"""

import json
import random
import socket
import struct
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from fedvault.local_cluster.emulation import counters
from fedvault.local_cluster.emulation.network import start_network
from fedvault.local_cluster.emulation.profile import draw_topology, load_profile

REGIONS = {"sender": "east", "neighbor": "east", "distant": "west"}
PORT, TIMEOUT_SECONDS, RESEND_SECONDS = 7000, 60, 0.05
UDP_FRAME_HEADER_BYTES = 42


class Hosts:
    """One UDP socket on each host of `network`."""

    def __init__(self, network):
        self.network, self.sockets, self._marker_count = network, {}, 0
        for host, address in network.addresses.items():
            with network.enter_host(host):
                self.sockets[host] = socket.socket(type=socket.SOCK_DGRAM)
            self.sockets[host].bind((address, PORT))

    def send_datagram(self, source, target, data):
        self.sockets[source].sendto(data, (self.network.addresses[target], PORT))

    def receive_datagram(self, target, timeout=TIMEOUT_SECONDS):
        self.sockets[target].settimeout(timeout)
        return self.sockets[target].recv(2**16)

    def count_delivered(self, source, target, data):
        """Count the datagrams equal to `data` that reach `target` before a new marker from `source`."""
        self._marker_count += 1
        marker, received = b"marker %d" % self._marker_count, []
        self.send_datagram(source, target, marker)
        while marker not in received:
            try:
                received.append(self.receive_datagram(target, RESEND_SECONDS))
            except TimeoutError:
                self.send_datagram(source, target, marker)
        return received.count(data)

    def send_burst(self, source, target, data, count):
        for _ in range(count):
            self.send_datagram(source, target, data)
        return self.count_delivered(source, target, data)


@contextmanager
def start_hosts(**overrides):
    table = {"round_trip_ms": (0, 0), "region_round_trip_ms": 0, "loss_percent": 0} | overrides
    with start_network(draw_topology(load_profile("equal", **table), REGIONS)) as network:
        yield Hosts(network)


def probe_loss():
    with start_hosts(loss_percent=10) as hosts:
        delivered_count = sum(hosts.send_burst("sender", "distant", b"data", 100) for _ in range(50))
        return {"lost": 5000 - delivered_count, "reported": hosts.network.read_relay_counters()[1]}


def probe_segment_loss():
    data = random.Random(0).randbytes(2**24)
    with start_hosts(loss_percent=1, mtu=1500) as hosts, ThreadPoolExecutor(1) as executor:
        with hosts.network.enter_host("distant"):
            listener = socket.create_server((hosts.network.addresses["distant"], PORT))
        with hosts.network.enter_host("sender"):
            sender = socket.create_connection(listener.getsockname())
        executor.submit(sender.sendall, data)
        is_intact = listener.accept()[0].recv(len(data), socket.MSG_WAITALL) == data
        # `tcpi_total_retrans` of `struct tcp_info`.
        (resent_count,) = struct.unpack("=100xI", sender.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104))
        packet_count, lost_count, _ = hosts.network.read_relay_counters()
        return {"intact": is_intact, "resent": resent_count, "packets": packet_count, "lost": lost_count}


def probe_delay():
    with start_hosts(round_trip_ms=(6000, 6000)) as hosts:
        for source in ("distant", "sender"):
            for index in range(3):
                hosts.send_datagram(source, "neighbor", f"{source} {index}".encode())
        return [hosts.receive_datagram("neighbor").decode() for _ in range(6)]


def probe_limits():
    links = {"sender": {"up_mbit": 1}, "distant": {"down_mbit": 1}}
    with start_hosts(links=links, mtu=1500, queue_ms=0) as hosts:
        paths = [("sender", "neighbor"), ("neighbor", "distant"), ("distant", "sender")]
        data = bytes(1400 - UDP_FRAME_HEADER_BYTES)
        return {
            "delivered": [hosts.send_burst(*path, data, 50) for path in paths],
            "drops": counters.read_queue_drops(hosts.network),
            "bytes": counters.read_link_bytes(hosts.network),
        }


def probe_partition():
    with start_hosts() as hosts:
        with hosts.network.partition_hosts(["sender", "neighbor"]):
            hosts.send_datagram("sender", "distant", b"data")
            hosts.send_datagram("distant", "sender", b"data")
            within_count = hosts.send_burst("sender", "neighbor", b"data", 1)
        across_count = hosts.count_delivered("sender", "distant", b"data")
        across_count += hosts.count_delivered("distant", "sender", b"data")
        return {"within": within_count, "across": across_count}


def create_bbr_socket(network, host):
    with network.enter_host(host):
        stream = socket.socket()
    with suppress(OSError):
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
    return stream


def probe_stock_host():
    with start_network(draw_topology(load_profile("stock"), REGIONS)) as network:
        listener, streams = create_bbr_socket(network, "distant"), []
        listener.bind((network.addresses["distant"], PORT))
        listener.listen()
        for host in ("sender", "distant"):
            streams.append(create_bbr_socket(network, host))
            streams[-1].connect(listener.getsockname())
            streams.append(listener.accept()[0])
        names = [stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16) for stream in streams]
        with network.enter_host("sender"):
            settings = Path("/proc/sys/net/ipv4")
            return {
                "algorithms": [name.rstrip(b"\0").decode() for name in names],
                "tcp_rmem": " ".join((settings / "tcp_rmem").read_text().split()),
                "slow_start_after_idle": (settings / "tcp_slow_start_after_idle").read_text().strip(),
            }


if __name__ == "__main__":
    print(json.dumps(globals()[f"probe_{sys.argv[1]}"]()))
