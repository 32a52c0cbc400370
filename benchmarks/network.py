"""Measure a test network with plain TCP and UDP, beside the rates, round trips and loss of its profile."""

import argparse
import multiprocessing
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from statistics import median

from fedvault.local_cluster.creation import REGION_COUNT
from fedvault.local_cluster.emulation.counters import read_overflow_count
from fedvault.local_cluster.emulation.network import start_network
from fedvault.local_cluster.emulation.profile import draw_topology, load_profile

PING_COUNT = 10
RAMP_SECONDS, FLOW_SECONDS = 2.0, 3.0
DATAGRAM_COUNT, DATAGRAMS_PER_MILLISECOND = 200_000, 40


def connect_hosts(network, source, target):
    with network.enter_host(target):
        listener = socket.create_server((network.addresses[target], 0))
    with listener, network.enter_host(source):
        return socket.create_connection(listener.getsockname()), listener.accept()[0]


def measure_round_trip(network, source, target):
    sender, receiver = connect_hosts(network, source, target)
    samples = []
    with sender, receiver:
        for _ in range(PING_COUNT):
            start = time.monotonic()
            sender.send(b"x")
            receiver.send(receiver.recv(1))
            sender.recv(1)
            samples.append(time.monotonic() - start)
    return median(samples)


def send_until_reset(sender):
    block = bytes(2**20)
    with sender, suppress(ConnectionError):
        while True:
            sender.sendall(block)


def run_flow(network, source, target, start, results):
    """Put the count of the bytes that arrive within FLOW_SECONDS from `start` in `results`."""
    sender, receiver = connect_hosts(network, source, target)
    buffer, byte_count = bytearray(2**20), 0
    with ThreadPoolExecutor(1) as executor, receiver:
        executor.submit(send_until_reset, sender)
        while (now := time.monotonic()) < start + FLOW_SECONDS:
            byte_count += receiver.recv_into(buffer) * (now >= start)
    results.put(byte_count)


def print_rate(network, label, pairs, limit_mbit):
    """Run one TCP flow for each pair of hosts, and compare their total with `limit_mbit`."""
    context = multiprocessing.get_context("fork")
    network.read_relay_counters()
    results, start = context.Queue(), time.monotonic() + RAMP_SECONDS
    for pair in pairs:
        context.Process(target=run_flow, args=(network, *pair, start, results), daemon=True).start()
    byte_count = sum(results.get(timeout=60) for _ in pairs)
    share = network.topology.compute_transfer_seconds(byte_count, limit_mbit) / FLOW_SECONDS
    packet_count, _, late_count = network.read_relay_counters()
    print(f"{label}: {share:.1%} of {limit_mbit:g} Mbit/s; {late_count} of {packet_count} packets late")


def count_datagrams(receiver):
    datagram_count = 0
    with receiver, suppress(TimeoutError):
        while receiver.recv(1):
            datagram_count += 1
    return datagram_count


def measure_loss(network, source, target):
    with network.enter_host(target):
        receiver = socket.socket(type=socket.SOCK_DGRAM)
    receiver.bind((network.addresses[target], 0))
    receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**22)
    receiver.settimeout(0.5 + network.topology.compute_round_trips(source)[target])
    with network.enter_host(source), socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.connect(receiver.getsockname())
        with ThreadPoolExecutor(1) as executor:
            received = executor.submit(count_datagrams, receiver)
            for index in range(DATAGRAM_COUNT):
                sender.send(b"x")
                if index % DATAGRAMS_PER_MILLISECOND == 0:
                    time.sleep(0.001)
    return DATAGRAM_COUNT - received.result()


def print_measurements(network):
    topology = network.topology
    first, *others = links = topology.links
    round_trips = topology.compute_round_trips(first)
    samples = (
        f"{1000 * measure_round_trip(network, first, host):.1f} ({1000 * round_trips[host]:g})"
        for host in others[:REGION_COUNT]
    )
    print("round trips in ms, measured (profile):", ", ".join(samples))
    farthest = max(others, key=round_trips.get)
    lost_count = measure_loss(network, first, farthest)
    expected_count = DATAGRAM_COUNT * topology.profile.loss_percent / 100
    print(f"loss: {lost_count} of {DATAGRAM_COUNT} datagrams, expected {expected_count:g}")

    def sum_limits(pairs):
        return sum(min(links[source].up_mbit, links[target].down_mbit) for source, target in pairs)

    single, ring = [(first, farthest)], list(zip(links, [*others, first], strict=True))
    print_rate(network, "one flow, farthest", single, sum_limits(single))
    print_rate(network, "one to all", [(first, host) for host in others], links[first].up_mbit)
    print_rate(network, "all to one", [(host, first) for host in others], links[first].down_mbit)
    print_rate(network, "each to the next", ring, sum_limits(ring))
    print(f"lost by overflow: {read_overflow_count()}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--network", default="equal")
    parser.add_argument("--members", type=int, default=40)
    parser.add_argument("--scale", type=int, default=4)
    parser.add_argument("--mtu", type=int)
    parser.add_argument("--loss-percent", type=float)
    arguments = parser.parse_args()
    profile = load_profile(arguments.network, mtu=arguments.mtu, loss_percent=arguments.loss_percent)
    regions = {f"member-{index:02}": f"region-{index % REGION_COUNT}" for index in range(arguments.members)}
    start = time.monotonic()
    with start_network(draw_topology(profile, regions, arguments.scale)) as network:
        print(f"{len(regions)} hosts started in {time.monotonic() - start:.1f} s")
        print_measurements(network)


if __name__ == "__main__":
    main()
