"""CPU cost of the transport between two processes on loopback: bulk bodies, small messages and handshakes.

Usage: python benchmarks/transport.py [--loop asyncio] [--repeats 5] [--only download]
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import statistics
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace

from fedvault.formats.config import Identity
from fedvault.formats.encoding import Struct, encode
from fedvault.formats.signatures import SigningKey
from fedvault.network.limits import Limits
from fedvault.network.pool import ConnectionPool
from fedvault.network.server import Reply, Server
from fedvault.runtime.loop import run_event_loop

SERVER_KEY, CLIENT_KEY = SigningKey(bytes([1]) * 32), SigningKey(bytes([2]) * 32)
# Bodies rotate through this many bytes, so that they do not stay in the CPU cache.
ARENA_BYTES = 120_000_000
TRANSFER_BYTES = 600_000_000
FAN_OUT = 39


class Download(Struct, tag=1):
    length: int


class Upload(Struct, tag=2):
    pass


class Vote(Struct, tag=3):
    signature: bytes


class GetUsage(Struct, tag=4):
    pass


VOTE = Vote(bytes(120))


class Arena:
    def __init__(self):
        self.view = memoryview(bytearray(os.urandom(1_000_000)) * (ARENA_BYTES // 1_000_000))
        self.offset = 0

    def take_buffer(self, length):
        self.offset = length if self.offset + length > ARENA_BYTES else self.offset + length
        return self.view[self.offset - length : self.offset]


def get_usage():
    resident_pages = int(Path("/proc/self/statm").read_text().split()[1])
    return time.process_time(), resident_pages * os.sysconf("SC_PAGE_SIZE")


async def serve(pipe):
    arena = Arena()

    def handle_call(call):
        if isinstance(call.request, Download):
            return Reply(None, arena.take_buffer(call.request.length))
        return get_usage() if isinstance(call.request, GetUsage) else None

    server = Server(
        SERVER_KEY,
        handle_call,
        Download | Upload | Vote | GetUsage,
        find_identity={CLIENT_KEY.public_key: Identity("member", "client", "client")}.get,
        allocate_body=lambda peer_key, request, length: arena.take_buffer(length),
        limits=Limits(max_connections_per_organization=4096),
    )
    await server.start("127.0.0.1:0")
    pipe.send(server.address)
    await asyncio.Event().wait()


async def run_scenarios(address, repeat_count, name_filter):
    pool, arena = ConnectionPool(CLIENT_KEY), Arena()

    endpoint = SimpleNamespace(address=address, public_key=SERVER_KEY.public_key)
    fan_out_pools = [ConnectionPool(CLIENT_KEY) for _ in range(FAN_OUT)]
    call_vote = partial(ConnectionPool.call, endpoint=endpoint, request=VOTE, response_type=None, timeout=60)

    async def transfer(length, is_upload):
        async def run_worker():
            for _ in range(TRANSFER_BYTES // length // 4):
                buffer = arena.take_buffer(length)
                if is_upload:
                    await pool.call(endpoint, Upload(), None, body=buffer)
                else:
                    await pool.call(endpoint, Download(length), None, into=buffer)

        await asyncio.gather(*(run_worker() for _ in range(4)))
        return TRANSFER_BYTES / 1e9

    async def call_in_parallel(worker_count):
        async def run_worker():
            for _ in range(6400 // worker_count):
                await call_vote(pool)

        await asyncio.gather(*(run_worker() for _ in range(worker_count)))
        return 6400 / 1e6

    async def broadcast():
        payload = encode(VOTE)
        for _ in range(200):
            for other_pool in fan_out_pools:
                other_pool.notify(endpoint, payload)
            await call_vote(pool)
        return 200 * (FAN_OUT + 1) / 1e6

    async def connect(pools):
        for other_pool in pools:
            await call_vote(other_pool)
        return len(pools) / 1e3

    async def measure(run):
        server_start, client_start = await pool.call(endpoint, GetUsage(), list[float]), get_usage()
        start_time = time.perf_counter()
        unit_count = await run()
        wall_time, client_end = time.perf_counter() - start_time, get_usage()
        server_end = await pool.call(endpoint, GetUsage(), list[float])
        costs = (client_end[0] - client_start[0], server_end[0] - server_start[0], wall_time)
        return [cost / unit_count for cost in costs], server_end[1] - server_start[1]

    def report(name, runs):
        client, server, wall = (round(statistics.median(column), 3) for column in zip(*runs, strict=True))
        totals = [round(run[0] + run[1], 2) for run in runs]
        print(json.dumps({"name": name, "client": client, "server": server, "wall": wall, "totals": totals}))

    await connect(fan_out_pools)
    scenarios = {
        "download 6 MB, s/GB": partial(transfer, 6_000_000, False),
        "download 0.75 MB, s/GB": partial(transfer, 750_000, False),
        "upload 6 MB, s/GB": partial(transfer, 6_000_000, True),
        "upload 0.75 MB, s/GB": partial(transfer, 750_000, True),
        "small call, sequential, us": partial(call_in_parallel, 1),
        "small call, 32 concurrent, us": partial(call_in_parallel, 32),
        f"small notification to {FAN_OUT} connections, us": broadcast,
    }
    for name, run in scenarios.items():
        if name_filter in name:
            report(name, [(await measure(run))[0] for _ in range(repeat_count)])
    if name_filter in "handshake":
        batches = [[ConnectionPool(CLIENT_KEY) for _ in range(100)] for _ in range(repeat_count)]
        results = [await measure(partial(connect, batch)) for batch in batches]
        report("handshake and first call, ms", [costs for costs, _ in results])
        print(json.dumps({"name": "server bytes per idle connection", "value": results[-1][1] // 100}))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loop", choices=["default", "asyncio"], default="default")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--only", default="", help="run the scenarios whose name contains this text")
    arguments = parser.parse_args()
    run = asyncio.run if arguments.loop == "asyncio" else run_event_loop
    receiver, sender = multiprocessing.Pipe(duplex=False)
    process = multiprocessing.get_context("fork").Process(target=lambda: run(serve(sender)), daemon=True)
    process.start()
    try:
        run(run_scenarios(receiver.recv(), arguments.repeats, arguments.only))
    finally:
        process.kill()


if __name__ == "__main__":
    main()
