"""A server and a pool on loopback, a TCP relay that can stall, and a raw client that writes any bytes."""

import asyncio
import functools
import subprocess
import sys
from contextlib import asynccontextmanager
from pathlib import Path
from types import SimpleNamespace

import pytest

from fedvault.errors import FedvaultError
from fedvault.formats.config import Identity
from fedvault.formats.encoding import Struct
from fedvault.formats.signatures import SigningKey
from fedvault.network.limits import DEFAULT_LIMITS, MAX_DATA_CONNECTIONS, Limits
from fedvault.network.pool import ConnectionPool
from fedvault.network.server import Server
from fedvault.runtime.loop import run_event_loop

SERVER_KEY, CLIENT_KEY, OTHER_KEY = (SigningKey(bytes([index]) * 32) for index in (1, 2, 3))
CLIENT = Identity("member", "north", "north")
# Any body on loopback gets every data connection, and none is closed because the test's process is slow.
STRIPED_LIMITS = Limits(
    min_striped_round_trip=0, byte_seconds_per_connection=1e-9, data_connection_timeout=600
)


class Echo(Struct, tag=1):
    value: bytes = b""


class Transfer(Struct, tag=2):
    length: int = 0


def run_async(test):
    @functools.wraps(test)
    def run_test(*arguments, **keywords):
        async def run_checked():
            loop_errors = []
            asyncio.get_running_loop().set_exception_handler(lambda _, context: loop_errors.append(context))
            async with asyncio.timeout(120):
                await test(*arguments, **keywords)
            assert not loop_errors, loop_errors

        run_event_loop(run_checked())

    return run_test


def run_script(script, prefix=()):
    """Run `script` in a new interpreter that can import this module, and require a silent success."""
    command = [*prefix, sys.executable, "-c", script]
    result = subprocess.run(
        command, cwd=Path(__file__).parents[3], capture_output=True, text=True, timeout=120
    )
    assert (result.returncode, result.stderr) == (0, "")


async def wait_until(predicate):
    while not predicate():
        await asyncio.sleep(0.002)


async def take_turns_forever(turns, organization):
    while True:
        await turns.request_turn(organization)


async def expect_error(awaitable, code, match=None):
    with pytest.raises(FedvaultError, match=match) as caught:
        await awaitable
    assert caught.value.code == code


def handle_echo(call):
    return call.request.value


def allocate_bytearray(peer_key, request, length):
    return memoryview(bytearray(length))


def create_endpoint(address, key=SERVER_KEY):
    return SimpleNamespace(address=address, public_key=key.public_key)


def create_server(handler=handle_echo, **options):
    options.setdefault("find_identity", {CLIENT_KEY.public_key: CLIENT}.get)
    return Server(SERVER_KEY, handler, Echo | Transfer, **options)


@asynccontextmanager
async def start_pair(handler=handle_echo, client_limits=DEFAULT_LIMITS, **options):
    """Yield (pool, endpoint, server)."""
    server, pool = create_server(handler, **options), ConnectionPool(CLIENT_KEY, limits=client_limits)
    await server.start("127.0.0.1:0")
    try:
        yield pool, create_endpoint(server.address), server
    finally:
        await pool.close()
        await server.close()


async def get_raw_connection(pool, endpoint):
    """Return the pool's connection, on which a test may send frames that the pool never would."""
    await pool.connect(endpoint)
    return pool.get_peer(endpoint).connection


async def join_data_connections(pool, endpoint, server):
    """Open all data connections of a pool with STRIPED_LIMITS; return both ends of the session."""
    await pool.connect(endpoint, 1)
    control = pool.get_peer(endpoint).connection
    await wait_until(lambda: control.export_session_id() in server.sessions)
    remote = server.sessions[control.export_session_id()]
    await wait_until(lambda: len(remote.data_connections) == MAX_DATA_CONNECTIONS)
    return control, remote


async def open_stream(address, **options):
    host, port = address.split(":")
    return await asyncio.open_connection(host, int(port), **options)


class Relay:
    """A relay that forwards TCP to `address`.

    Each direction passes only as many bytes as its `budgets` entry allows.
    """

    def __init__(self, address):
        self.address = address
        self.budgets = {"request": 1 << 60, "reply": 1 << 60}
        self.transform = lambda data: data
        self.tasks = []

    async def __aenter__(self):
        self.listener = await asyncio.start_server(self.accept_connection, "127.0.0.1", 0)
        self.endpoint = create_endpoint(f"127.0.0.1:{self.listener.sockets[0].getsockname()[1]}")
        return self

    async def __aexit__(self, *_):
        self.listener.close()
        for task in self.tasks:
            task.cancel()
        await asyncio.gather(*self.tasks, return_exceptions=True)

    async def accept_connection(self, reader, writer):
        server_reader, server_writer = await open_stream(self.address)
        self.tasks.append(asyncio.create_task(self.forward(reader, server_writer, "request")))
        self.tasks.append(asyncio.create_task(self.forward(server_reader, writer, "reply")))

    async def forward(self, reader, writer, direction):
        try:
            while data := await reader.read(50_000):
                await wait_until(lambda: self.budgets[direction] > 0)
                self.budgets[direction] -= len(data)
                writer.write(self.transform(data))
                await writer.drain()
        finally:
            writer.close()
