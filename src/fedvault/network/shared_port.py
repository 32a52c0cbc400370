"""A server's side of a shared port: it attaches to the port's front, and starts one if there is none."""

import asyncio
import errno
import hashlib
import logging
import os
import socket
import subprocess
import sys
from collections.abc import Awaitable, Callable, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from fedvault.network import front
from fedvault.network.routes import MAX_HELLO_BYTES
from fedvault.network.sockets import close_in_forked_children
from fedvault.runtime.tasks import cancel_tasks, start_background_task

# Another server may be starting the front on an overloaded host.
ATTACH_TIMEOUT_SECONDS = 60.0
ATTACH_RETRY_SECONDS = 0.01
REATTACH_DELAY_SECONDS = 1.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class PortClaim:
    """Servers share a port if they have the same address, user and `owner`.

    No two of them may have the same route, except GATEWAY_ROUTE, which the lowest `gateway_rank` gets.
    """

    owner: str
    routes: Sequence[bytes]
    gateway_rank: str = "0"


def format_channel_name(address: str, owner: str) -> bytes:
    """An abstract name has the scope of the port, the network namespace, and ends with its socket."""
    digest = hashlib.sha256(f"{os.geteuid()} {owner} {address.lower()}".encode()).hexdigest()
    return f"\0fedvault-front-{digest}".encode()


def _create_channel() -> socket.socket:
    channel = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    channel.setblocking(False)
    close_in_forked_children(channel)
    return channel


def is_front_running(address: str, owner: str) -> bool:
    with _create_channel() as channel:
        return channel.connect_ex(format_channel_name(address, owner)) != errno.ECONNREFUSED


class SharedPort:
    """Calls `on_connection(stream, hello)` for each connection that names a route of `claim`.

    `create_listeners` binds `address`, and is called only by the server that starts the front.
    `on_gateway_moved` is called when another server has taken GATEWAY_ROUTE.
    """

    def __init__(
        self,
        address: str,
        claim: PortClaim,
        create_listeners: Callable[[], Awaitable[list[socket.socket]]],
        on_connection: Callable[[socket.socket, bytes], None],
        on_gateway_moved: Callable[[], None],
    ) -> None:
        self._on_gateway_moved = on_gateway_moved
        self._address, self._claim = address, claim
        self._create_listeners, self._on_connection = create_listeners, on_connection
        self._channel: socket.socket | None = None
        self._reattach_task: asyncio.Task[None] | None = None

    async def attach(self) -> None:
        """Raise OSError if another program has the port, or another process has one of the routes."""
        try:
            async with asyncio.timeout(ATTACH_TIMEOUT_SECONDS):
                while not await self._attempt_attachment():
                    await asyncio.sleep(ATTACH_RETRY_SECONDS)
        except TimeoutError:
            raise OSError(f"the port's front gave no answer within {ATTACH_TIMEOUT_SECONDS:g} s") from None

    async def _attempt_attachment(self) -> bool:
        """Return False if the front is being started by another server, or is exiting."""
        loop, claim = asyncio.get_running_loop(), self._claim
        name = format_channel_name(self._address, claim.owner)
        with ExitStack() as stack:
            channel = stack.enter_context(_create_channel())
            if channel.connect_ex(name) and not await self._start_front(name, channel):
                return False
            if (user_id := front.read_peer_user(channel)) != os.geteuid():
                raise OSError(f"a process of uid={user_id} has the name of the port's front")
            try:
                channel.send(b" ".join([claim.gateway_rank.encode(), *claim.routes]))
                reply = await _receive_reply(channel)
            except ConnectionError:
                return False
            if reply == front.CONFLICT:
                raise OSError(errno.EADDRINUSE, "another process already runs this server at that address")
            if not reply.startswith(front.ATTACHED):
                return False
            stack.pop_all()
        logger.info("attached to the front of address=%s, pid=%d", self._address, int(reply.split()[1]))
        self._channel = channel
        loop.add_reader(channel.fileno(), self._receive_connections, channel)
        return True

    async def _start_front(self, name: bytes, channel: socket.socket) -> bool:
        """Connect `channel` to a new front. Return False if another server has bound `name` first."""
        with ExitStack() as stack:
            channel_listener = stack.enter_context(_create_channel())
            try:
                channel_listener.bind(name)
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
                return False
            channel_listener.listen()
            channel.connect(name)
            listeners = [stack.enter_context(item) for item in await self._create_listeners()]
            descriptors = [item.fileno() for item in (channel_listener, *listeners)]
            # The front outlives this server, so it keeps neither its pipes nor its directory open.
            process = subprocess.Popen(
                [sys.executable, "-P", "-S", "-m", front.__name__, self._address, *map(str, descriptors)],
                env={**os.environ, "PYTHONPATH": str(Path(__file__).absolute().parents[2])},
                cwd="/",
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                pass_fds=descriptors,
                start_new_session=True,
            )
        if exit_status := await asyncio.to_thread(process.wait):
            raise OSError(f"`python -m {front.__name__}` exited with status {exit_status}")
        return True

    def add_listener(self, listener: socket.socket) -> None:
        """Give `listener` to the front; raise OSError if none is attached."""
        with listener:
            if self._channel is None:
                raise OSError("the port has no front")
            socket.send_fds(self._channel, [front.LISTENER], [listener.fileno()])

    def _receive_connections(self, channel: socket.socket) -> None:
        for _ in range(front.ACCEPTS_PER_EVENT):
            try:
                hello, descriptors, _, _ = socket.recv_fds(channel, MAX_HELLO_BYTES, 1)
            except BlockingIOError:
                return
            except ConnectionError:
                hello = b""
            if not hello:
                logger.warning("the front of address=%s has exited; starting another", self._address)
                self._close_channel()
                self._reattach_task = start_background_task(self._reattach())
                return
            if hello == front.GATEWAY_MOVED:
                self._on_gateway_moved()
            elif descriptors:
                os.set_inheritable(descriptors[0], False)
                self._on_connection(socket.socket(fileno=descriptors[0]), hello)
            else:
                logger.warning("cannot accept a connection: the process has no free file descriptor")

    async def _reattach(self) -> None:
        while True:
            try:
                return await self.attach()
            except OSError as error:
                logger.error("cannot listen on address=%s: %s", self._address, error)
            await asyncio.sleep(REATTACH_DELAY_SECONDS)

    def _close_channel(self) -> None:
        if self._channel:
            asyncio.get_running_loop().remove_reader(self._channel.fileno())
            self._channel.close()
            self._channel = None

    async def close(self) -> None:
        await cancel_tasks([self._reattach_task] if self._reattach_task else [])
        self._close_channel()


async def _receive_reply(channel: socket.socket) -> bytes:
    """Read exactly one message. The next may have a descriptor, which a plain read would discard."""
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(channel.fileno(), is_readable.set)
    try:
        while True:
            await is_readable.wait()
            is_readable.clear()
            with suppress(BlockingIOError):
                return channel.recv(MAX_HELLO_BYTES)
    finally:
        loop.remove_reader(channel.fileno())
