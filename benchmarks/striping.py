"""Time one host's upload of 14 shards and download of 77 slices on a test network, without a scheduler.

All calls of a transfer start at once, and the time is that of the last. Each transfer follows a pause.
"""

import argparse
import asyncio
import math
import multiprocessing
import random
import time
from statistics import median

from fedvault.formats.config import Endpoint, Identity
from fedvault.formats.signatures import SigningKey
from fedvault.local_cluster.creation import REGION_COUNT
from fedvault.local_cluster.emulation.network import run_commands, start_network
from fedvault.local_cluster.emulation.profile import LinkOverride, Topology, draw_topology, load_profile
from fedvault.network.limits import Limits
from fedvault.network.pool import ConnectionPool
from fedvault.network.server import Reply, Server
from fedvault.runtime.loop import run_event_loop
from fedvault.runtime.tasks import gather_all, start_tasks

SERVER_KEY, CLIENT_KEY = SigningKey(bytes([1]) * 32), SigningKey(bytes([2]) * 32)
HOST_COUNT, PORT, OWN_HOST, PAUSE_SECONDS = 39, 7001, "own", 1.5
SHARD_COUNT, SHARD_BYTES, SLICE_COUNT, SLICE_BYTES = 14, 6_000_000, 77, 780_000
SHARD = memoryview(random.Random(0).randbytes(SHARD_BYTES))


class StarTopology(Topology):
    """Each other host's relay delays both directions. One relay for the own host would be the limit."""

    def compute_round_trips(self, host):
        round_trips = super().compute_round_trips(host)
        return round_trips | {host: round_trips[OWN_HOST]}


async def serve_host(address, limits, ready):
    buffer = memoryview(bytearray(SHARD_BYTES))
    await Server(
        SERVER_KEY,
        lambda call: Reply(call.body.tobytes() == SHARD.obj[: len(call.body)], SHARD[: call.request]),
        int,
        find_identity={CLIENT_KEY.public_key: Identity("member", "own", "own")}.get,
        allocate_body=lambda peer_key, request, length: buffer,
        limits=limits,
    ).start(f"{address}:{PORT}")
    ready.release()
    await asyncio.Event().wait()


async def time_transfers(workload, endpoints, limits, arguments):
    pool, delays, durations = ConnectionPool(CLIENT_KEY, limits=limits), [], []
    if workload == "upload":
        targets, body_bytes = endpoints[:SHARD_COUNT], SHARD_BYTES
    else:
        targets, body_bytes = (2 * endpoints)[:SLICE_COUNT], 2 * SLICE_BYTES
    buffers = [memoryview(bytearray(SLICE_BYTES)) for _ in targets]

    async def transfer(endpoint, buffer):
        if workload == "upload":
            assert await pool.call(endpoint, 0, bool, body=SHARD)
        else:
            await pool.call(endpoint, SLICE_BYTES, bool, into=buffer)
            assert buffer.obj == SHARD.obj[:SLICE_BYTES]

    async def time_small_calls():
        while True:
            await asyncio.sleep(0.05)
            start = time.monotonic()
            await pool.call(endpoints[REGION_COUNT - 1], 0, bool)
            delays.append(time.monotonic() - start)

    cpu_seconds = 0.0
    for _ in range(arguments.repeats):
        if arguments.connections != "kept":
            await pool.close()
            pool = ConnectionPool(CLIENT_KEY, limits=limits)
        await pool.connect_all(set(targets), 0 if arguments.connections == "cold" else body_bytes)
        await asyncio.sleep(PAUSE_SECONDS)
        async with start_tasks(time_small_calls()):
            start, cpu_start = time.monotonic(), time.process_time()
            await gather_all(map(transfer, targets, buffers))
            durations.append(time.monotonic() - start)
            cpu_seconds += time.process_time() - cpu_start
    await pool.close()
    print(
        f"{workload}: median {median(durations):.2f} s of {' '.join(f'{item:.2f}' for item in durations)};",
        f"CPU {cpu_seconds / arguments.repeats:.2f} s;",
        f"small call {1000 * median(delays):.0f} ms, at most {1000 * max(delays):.0f}",
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", choices=["upload", "download"])
    parser.add_argument("--network", default="stock")
    parser.add_argument("--loss-percent", type=float)
    parser.add_argument("--own-mbit", type=float, default=1000)
    parser.add_argument("--repeats", type=int, default=7)
    parser.add_argument("--byte-seconds", type=float, default=Limits().byte_seconds_per_connection)
    parser.add_argument("--single", action="store_true", help="use one connection to each host")
    parser.add_argument(
        "--connections",
        choices=["kept", "new", "cold"],
        default="kept",
        help="open the data connections once, before each transfer, or only with its calls",
    )
    arguments, context = parser.parse_args(), multiprocessing.get_context("fork")
    limits = Limits(
        byte_seconds_per_connection=arguments.byte_seconds,
        min_striped_round_trip=math.inf if arguments.single else Limits().min_striped_round_trip,
    )
    own_link = {OWN_HOST: LinkOverride(arguments.own_mbit, arguments.own_mbit)}
    profile = load_profile(arguments.network, loss_percent=arguments.loss_percent, links=own_link)
    regions = {f"host-{index}": f"region-{index % REGION_COUNT}" for index in range(HOST_COUNT)}
    links = draw_topology(profile, regions | {OWN_HOST: "region-0"}).links
    with start_network(StarTopology(profile, links)) as network:
        rule = f"rule add priority 10 iif {network.router_devices[OWN_HOST]} to"
        addresses = [network.addresses[host] for host in regions]
        run_commands("ip", [f"{rule} {item} table {index}" for index, item in enumerate(addresses, 1000)])
        ready = context.Semaphore(0)
        for host, address in zip(regions, addresses, strict=True):
            with network.enter_host(host):
                coroutine = serve_host(address, limits, ready)
                context.Process(target=run_event_loop, args=(coroutine,), daemon=True).start()
                coroutine.close()
            ready.acquire()
        endpoints = [Endpoint(f"{address}:{PORT}", SERVER_KEY.public_key) for address in addresses]
        for workload in arguments.workloads:
            with network.enter_host(OWN_HOST):
                run_event_loop(time_transfers(workload, endpoints, limits, arguments))
        packet_count, _, late_count = network.read_relay_counters()
        print(f"{late_count / packet_count:.0%} of {packet_count} packets were late")


if __name__ == "__main__":
    main()
