"""The cost of the front for each connection, and of a gateway for each byte, on loopback.

`python -m benchmarks.shared_port` alternates between the cases, and prints one line for each run.
"""

import asyncio
import multiprocessing
import os
import statistics
import time
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import click

from fedvault.errors import UnavailableError
from fedvault.formats.config import Endpoint, Identity
from fedvault.formats.signatures import SigningKey
from fedvault.local_cluster.ports import reserve_ports
from fedvault.network.gateway import Gateway
from fedvault.network.limits import DEFAULT_LIMITS
from fedvault.network.pool import ConnectionPool
from fedvault.network.routes import format_key_route
from fedvault.network.server import Reply, Server
from fedvault.network.shared_port import PortClaim
from fedvault.network.tunnels import Gateways
from fedvault.runtime.loop import run_event_loop

SERVER_KEY, CLIENT_KEY = SigningKey(bytes(32)), SigningKey(b"\1" * 32)
BODY_BYTES, CONCURRENCY = 8 << 20, 16


async def serve(address, is_shared, target, ready):
    body = bytes(BODY_BYTES)
    server = Server(
        SERVER_KEY,
        lambda call: Reply(None, memoryview(body)[: call.request]),
        int,
        find_identity=lambda key: Identity("member", "north", "north"),
    )
    server.port_claim = (
        PortClaim("benchmark", [format_key_route(SERVER_KEY.public_key)]) if is_shared else None
    )
    server.gateway = Gateway(SERVER_KEY, lambda key: "north", lambda _: target, 1e12, DEFAULT_LIMITS)
    await server.start(address)
    ready.set()
    await asyncio.Event().wait()


def run_server(*arguments):
    run_event_loop(serve(*arguments))


@contextmanager
def start_server(*, is_shared=False, target=None):
    """Yield its endpoint, and the pids of the server and of its front, if it has one."""
    context = multiprocessing.get_context("spawn")
    with reserve_ports(1) as port:
        address, ready = f"127.0.0.1:{port}", context.Event()
        process = context.Process(target=run_server, args=(address, is_shared, target, ready), daemon=True)
        process.start()
        try:
            ready.wait()
            yield Endpoint(address, SERVER_KEY.public_key), [process.pid, *find_fronts(address)]
        finally:
            process.kill()
            process.join()


def find_fronts(address):
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if f"fedvault.network.front\0{address}\0".encode() in path.read_bytes():
                yield int(path.parent.name)


def read_cpu_seconds(pid):
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


async def measure_cpu_seconds(pids, function):
    """Return the wall time, and then the CPU time of this process and of each of `pids`."""
    clocks = [time.perf_counter, *(partial(read_cpu_seconds, pid) for pid in (os.getpid(), *pids))]
    starts = [clock() for clock in clocks]
    await asyncio.gather(*(function() for _ in range(CONCURRENCY)))
    return [clock() - start for clock, start in zip(clocks, starts, strict=True)]


async def measure_connections(is_shared, count):
    pool = ConnectionPool(CLIENT_KEY)

    async def call_once(endpoint):
        async with pool.open_temporary_pool() as temporary:
            await temporary.call(endpoint, 0, type(None))

    async def call_repeatedly():
        for _ in range(count // CONCURRENCY):
            await call_once(endpoint)

    with start_server(is_shared=is_shared) as (endpoint, pids), reserve_ports(1) as closed_port:
        closed_address = f"127.0.0.1:{closed_port}"
        _, *seconds = await measure_cpu_seconds(pids, call_repeatedly)
        absent = Endpoint(endpoint.address if is_shared else closed_address, CLIENT_KEY.public_key)
        refusals = []
        for _ in range(200):
            start_time = time.perf_counter()
            with suppress(UnavailableError):
                await call_once(absent)
            refusals.append(time.perf_counter() - start_time)
    names = ["client", "server", "front"]
    costs = ", ".join(
        f"{name} {value / count * 1e6:.0f}" for name, value in zip(names, seconds, strict=False)
    )
    name, refusal = "shared port" if is_shared else "own port", statistics.median(refusals) * 1e6
    print(f"{name}: CPU microseconds a connection: {costs}; a refusal takes {refusal:.0f} microseconds")


async def measure_download(uses_gateway, body_count):
    with start_server() as (target, _), start_server(target=target) as (gateway, pids):
        create_pool = partial(ConnectionPool, CLIENT_KEY)
        gateways = Gateways([gateway.address], create_pool) if uses_gateway else None

        async def download_bodies():
            pool, buffer = create_pool(gateways=gateways), memoryview(bytearray(BODY_BYTES))
            for _ in range(body_count):
                await pool.call(target, BODY_BYTES, type(None), into=buffer)
            await pool.close()

        gigabytes = CONCURRENCY * body_count * BODY_BYTES / 1e9
        wall, client, forwarder = await measure_cpu_seconds(pids, download_bodies)
        if gateways:
            await gateways.close()
    print(
        f"{'gateway' if uses_gateway else 'direct'}: {gigabytes / wall:.2f} GB/s; CPU seconds a GB: "
        f"client {client / gigabytes:.2f}, gateway {forwarder / gigabytes:.2f}"
    )


@click.command()
@click.option("--connections", default=3200, show_default=True)
@click.option("--repeats", default=3, show_default=True)
def main(connections, repeats):
    for is_shared in [False, True] * repeats:
        run_event_loop(measure_connections(is_shared, connections))
    for uses_gateway in [False, True] * repeats:
        run_event_loop(measure_download(uses_gateway, 8))


if __name__ == "__main__":
    main()
