"""A TCP relay on loopback that counts bytes, and resets all of its connections at intervals of bytes."""

import asyncio
import math
import socket
import struct
from collections import Counter
from contextlib import asynccontextmanager, suppress

from fedvault.network.pool import ConnectionPool
from fedvault.network.server import Server
from tests.unit.network.support import CLIENT, CLIENT_KEY, SERVER_KEY, allocate_bytearray, create_endpoint

BUFFER_BYTES = 2**14


class ResettingRelay:
    """One link to many servers. `byte_counts` has the bytes that entered it, also those that a reset lost.

    It reads no faster than `byte_rate`, and resets every connection after each `reset_bytes`.
    """

    def __init__(self, reset_bytes=math.inf, byte_rate=math.inf):
        self.reset_bytes, self.byte_rate = reset_bytes, byte_rate
        self.byte_counts, self.reset_count = Counter(), 0
        self._listeners, self._writers, self._tasks = [], set(), set()
        self._free_time, self._recent_bytes = 0.0, 0

    async def __aenter__(self):
        return self

    async def __aexit__(self, *_):
        for listener in self._listeners:
            listener.close()
        self.reset_connections()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def listen(self, address=None):
        """Return an address that leads to `address`, or without one, that of an HTTP CONNECT proxy."""

        def accept_connection(reader, writer):
            self._tasks.add(asyncio.create_task(self._run_tunnel(address, reader, writer)))

        self._listeners.append(await asyncio.start_server(accept_connection, "127.0.0.1", 0))
        return f"127.0.0.1:{self._listeners[-1].sockets[0].getsockname()[1]}"

    def reset_connections(self):
        for writer in self._writers:
            with suppress(OSError):
                linger = struct.pack("ii", 1, 0)
                writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
            writer.transport.abort()
        self._writers.clear()

    async def _run_tunnel(self, address, reader, writer):
        with suppress(OSError, asyncio.IncompleteReadError):
            try:
                target = address or (await reader.readuntil(b"\r\n\r\n")).split()[1].decode()
                upstream = await asyncio.open_connection("127.0.0.1", int(target.rpartition(":")[2]))
                if address is None:
                    writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
                self._writers.update((writer, upstream[1]))
                await asyncio.gather(
                    self._forward(reader, upstream[1], "request"), self._forward(upstream[0], writer, "reply")
                )
            finally:
                writer.transport.abort()

    async def _forward(self, reader, writer, direction):
        loop = asyncio.get_running_loop()
        try:
            while (data := await reader.read(BUFFER_BYTES)) and not writer.is_closing():
                self.byte_counts[direction] += len(data)
                self._recent_bytes += len(data)
                if self._recent_bytes >= self.reset_bytes:
                    self._recent_bytes, self.reset_count = 0, self.reset_count + 1
                    self.reset_connections()
                    return
                writer.write(data)
                await writer.drain()
                self._free_time = max(self._free_time, loop.time() - 0.02) + len(data) / self.byte_rate
                await asyncio.sleep(max(0, self._free_time - loop.time()))
        except (OSError, RuntimeError):
            pass
        finally:
            self._writers.discard(writer)
            writer.close()


@asynccontextmanager
async def start_resetting_calls(handler, request_type, reset_bytes):
    """Yield a relay, and a `pool.call` that reaches `handler` through it, whichever endpoint it is given."""
    server = Server(
        SERVER_KEY, handler, request_type, find_identity=lambda _: CLIENT, allocate_body=allocate_bytearray
    )
    await server.start("127.0.0.1:0")
    pool = ConnectionPool(CLIENT_KEY)
    try:
        async with ResettingRelay(reset_bytes) as relay:
            target = create_endpoint(await relay.listen(server.address))
            yield relay, lambda endpoint, *arguments, **options: pool.call(target, *arguments, **options)
    finally:
        await pool.close()
        await server.close()
