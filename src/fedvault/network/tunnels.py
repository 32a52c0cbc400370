"""A client's sessions through gateways, none of which it trusts (journal/2401-gateways.md).

A session's TLS runs end to end in a stream, so a gateway can only delay or end it. The rules are:

1. A session takes the first gateway that has not failed for its server. Once all have, each gets a new turn.
   The gateway on the server's own port is first, because any other would add a crossing of two links.
   A gateway to which the last connection attempt has failed comes last, and is retried in the background.
2. A gateway fails for a server if it opens no stream, or if the session breaks or ends before its calls.
   A gateway can imitate a proxy's reset and a server's restart, so those count too, except for the end of a
   session with a server on the gateway's own port that was old or productive enough for the bytes it lost.
3. It also fails if a handshake or an echo is late while few bodies arrive through it. That covers a stall,
   a delay and a throttle. The server's timeout then doubles, since the server or the link may be the cause.
4. When a handshake ends, the gateways that had failed for that server move to the end of the order.
"""

import asyncio
import math
import os
import socket
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import cycle

from fedvault.errors import FedvaultError, InvalidInputError, UnavailableError
from fedvault.formats.config import Endpoint
from fedvault.formats.encoding import encode
from fedvault.network import frames
from fedvault.network.client_connection import ANY_SERVER_KEY, ClientConnection, Peer, PendingCall
from fedvault.network.limits import DEFAULT_LIMITS, STREAM_WINDOW_BYTES, Limits
from fedvault.network.pool import ConnectionPool
from fedvault.network.routes import GATEWAY_NAME
from fedvault.network.sockets import close_in_forked_children, parse_address
from fedvault.network.streams import Multiplexer, Stream, StreamTarget
from fedvault.runtime.tasks import cancel_tasks, set_timeout_cause, start_background_task

GATEWAY_VARIABLE = "FEDVAULT_GATEWAY"
# TCP connections to one gateway. A single one cannot fill a link that loses packets.
LINKS_PER_GATEWAY = 4
MAX_TIMEOUT_FACTOR = 16
# A slow gateway is kept if the others were no faster within this time, but never below this rate.
RATE_LIFETIME_SECONDS = 300.0
MIN_SLOW_BYTE_RATE = 50e3
# The end of a session can lose one stream window, which is a small part of this many bytes of bodies.
MIN_PRODUCTIVE_BYTES = 8 * STREAM_WINDOW_BYTES


def parse_gateways(text: str | None) -> list[str]:
    """Return the addresses of "HOST:PORT[,...]", by default those of GATEWAY_VARIABLE. "" has none."""
    name, text = (
        (GATEWAY_VARIABLE, os.environ.get(GATEWAY_VARIABLE, "")) if text is None else ("gateway", text)
    )
    addresses = [item.strip() for item in text.split(",")] if text.strip() else []
    for address in addresses:
        try:
            is_valid = parse_address(address)[1] and address.isprintable() and not set(address) & set(" /@")
        except InvalidInputError:
            is_valid = False
        if not is_valid:
            raise InvalidInputError(f"{name} has the entry {address!r}, expected HOST:PORT[,HOST:PORT...]")
    return list(dict.fromkeys(addresses))


class _ClientMultiplexer(Multiplexer):
    connection: ClientConnection

    def __init__(self, connection: ClientConnection) -> None:
        super().__init__(connection)
        self.ready_callbacks: dict[int, Callable[[], None]] = {}

    def handle_frame(self, kind: int, stream_id: int, payload: bytes, body_length: int) -> None:
        if kind != frames.STREAM_READY:
            super().handle_frame(kind, stream_id, payload, body_length)
        elif callback := self.ready_callbacks.pop(stream_id, None):
            callback()


class _Gateway:
    def __init__(self, address: str, create_pool: Callable[..., ConnectionPool]) -> None:
        self.endpoint = Endpoint(address, ANY_SERVER_KEY)
        self.pools = [create_pool() for _ in range(LINKS_PER_GATEWAY)]
        self._next_pools = cycle(self.pools)
        # What the sessions through this gateway have sent and verified of bodies.
        self.body_bytes = 0
        # Their rate when an echo was last late, and the time of that.
        self.late_byte_rate, self.late_time = 0.0, -math.inf
        self.is_unreachable = False
        self.retry_task: asyncio.Task[None] | None = None
        # The gateway's refusal of the client's key, if it has opened no stream since. Nothing proves it.
        self.refusal: str | None = None

    def retry_if_unreachable(self) -> None:
        async def retry_connection() -> None:
            with suppress(FedvaultError):
                await self.connect()

        if self.is_unreachable and (self.retry_task is None or self.retry_task.done()):
            self.retry_task = start_background_task(retry_connection())

    async def connect(self) -> _ClientMultiplexer:
        try:
            link = await next(self._next_pools).open_session(self.endpoint, GATEWAY_NAME)
        except BaseException:
            # This includes the cancellation by a timeout.
            self.is_unreachable = True
            raise
        self.is_unreachable = False
        if not isinstance(link.multiplexer, _ClientMultiplexer):
            link.multiplexer = _ClientMultiplexer(link)
        return link.multiplexer


@dataclass(slots=True)
class _Route:
    """What is known about the ways to one server."""

    failed: set[_Gateway] = field(default_factory=set)
    timeout_factor: int = 1


class Tunnel:
    """The stream of one session. The session owns `socket` once `open` has returned."""

    socket: socket.socket

    def __init__(self, owner: "Gateways", gateway: _Gateway, route: _Route, peer: Peer) -> None:
        self._owner, self._gateway, self._route, self._peer = owner, gateway, route, peer
        self._loop = asyncio.get_running_loop()
        self._stream: Stream | None = None
        self._counted_bytes = self._start_bytes = peer.body_bytes
        self._start_time = self._loop.time()
        self._echo: PendingCall | None = None
        self._echo_check_count = self._echo_start_bytes = 0
        self._has_failed = self._has_handshake = False
        # Without a pinned key, the gateway itself can end the handshake and answer the echoes.
        self._is_pinned = peer.public_key != ANY_SERVER_KEY

    @property
    def gateway_address(self) -> str:
        return self._gateway.endpoint.address

    @property
    def timeout(self) -> float:
        """Of opening the stream, of the handshake in it, and of an echo."""
        limits = self._owner.limits
        if len(self._owner.addresses) == 1:
            return limits.handshake_timeout
        return limits.gateway_timeout * self._route.timeout_factor

    async def open(self) -> None:
        multiplexer, peer = await self._gateway.connect(), self._peer
        stream_id, outcome = multiplexer.last_stream_id + 1, asyncio.Queue[str | None]()

        def handle_ready() -> None:
            self.socket, far_end = socket.socketpair()
            for item in (self.socket, far_end):
                item.setblocking(False)
                close_in_forked_children(item)
            stream.attach_socket(far_end)
            self._gateway.refusal = None
            outcome.put_nowait(None)

        def handle_close(reason: str) -> None:
            multiplexer.ready_callbacks.pop(stream_id, None)
            outcome.put_nowait(reason)

        stream = multiplexer.add_stream(stream_id, handle_close)
        self._stream, multiplexer.ready_callbacks[stream_id] = stream, handle_ready
        target = StreamTarget(
            peer.address, peer.public_key, peer.server_name or ("" if self._is_pinned else "validator")
        )
        multiplexer.connection.send_frame(frames.STREAM_OPEN, stream_id, encode(target))
        try:
            if (reason := await outcome.get()) is not None:
                if (error := multiplexer.connection.close_error) and error.code == "unauthorized":
                    self._gateway.refusal = str(error)
                raise UnavailableError(str(error or reason))
        except BaseException:
            stream.close("the client has cancelled the stream")
            if hasattr(self, "socket"):
                self.socket.close()
            raise

    def record_handshake(self) -> None:
        if self._is_pinned:
            self._has_handshake = True
            self._owner.demote_gateways(self._route.failed - {self._gateway})

    def record_failure(self, *, is_timeout: bool = False) -> None:
        """Send the server's next session through another gateway."""
        is_own_port = self._has_handshake and self.gateway_address == self._peer.address
        is_loss_minor = (
            self._peer.body_bytes - self._start_bytes >= MIN_PRODUCTIVE_BYTES
            or self._loop.time() - self._start_time >= self._owner.limits.gateway_timeout
        )
        if self._has_failed or (is_own_port and is_loss_minor and not is_timeout):
            return
        route, self._has_failed = self._route, True
        route.failed.add(self._gateway)
        if len(route.failed) == len(self._owner.addresses):
            route.failed.clear()
        if is_timeout:
            route.timeout_factor = min(2 * route.timeout_factor, MAX_TIMEOUT_FACTOR)

    def _count_body_bytes(self) -> None:
        self._gateway.body_bytes += self._peer.body_bytes - self._counted_bytes
        self._counted_bytes = self._peer.body_bytes

    def check_progress(self, session: ClientConnection, *, is_in_use: bool) -> None:
        """Apply rule 3 at each `ping_interval`. It counts checks, so a pause of this process adds one."""
        self._count_body_bytes()
        limits = self._owner.limits
        if self._echo is None or (self._echo.done() and self._is_pinned):
            if (
                is_in_use
                and len(self._owner.addresses) > 1
                and session.queued_bytes < limits.max_queued_bytes
            ):
                self._echo = session.start_call(b"", b"", None, None, frames.ECHO)
                self._echo.add_done_callback(lambda call: call.cancelled() or call.exception())
                self._echo_check_count, self._echo_start_bytes = 0, self._gateway.body_bytes
            return
        self._echo_check_count += 1
        if (seconds := self._echo_check_count * limits.ping_interval) < self.timeout:
            return
        if self._owner.assess_rate(
            self._gateway, (self._gateway.body_bytes - self._echo_start_bytes) / seconds
        ):
            self._echo_check_count, self._echo_start_bytes = 0, self._gateway.body_bytes
            return
        self.end_late_session(session, "echo")

    def end_late_session(self, session: ClientConnection, expected: str) -> None:
        message = f"no {expected} within {self.timeout:g} s"
        self.record_failure(is_timeout=True)
        session.close(UnavailableError(message))

    def close(self) -> None:
        """Send what the session has last written, such as a notification, if the link has room."""
        self._count_body_bytes()
        if self._stream:
            self._stream.resume()
            self._stream.close("the client has closed the connection")


class Gateways:
    """The only addresses to which some pools connect. `create_pool` takes ConnectionPool's options."""

    def __init__(
        self,
        addresses: Sequence[str],
        create_pool: Callable[..., ConnectionPool],
        limits: Limits = DEFAULT_LIMITS,
    ) -> None:
        self.addresses, self.create_pool, self.limits = tuple(addresses), create_pool, limits
        self._gateways = [_Gateway(address, create_pool) for address in addresses]
        self._routes: dict[tuple[str, bytes], _Route] = {}

    def get_refusals(self) -> dict[str, str]:
        """Return each gateway's refusal of the client's key by its address, or nothing unless all refuse."""
        refusals = {item.endpoint.address: item.refusal for item in self._gateways if item.refusal}
        return refusals if len(refusals) == len(self._gateways) else {}

    def demote_gateways(self, gateways: set[_Gateway]) -> None:
        self._gateways.sort(key=gateways.__contains__)

    def assess_rate(self, gateway: _Gateway, byte_rate: float) -> bool:
        """Record the rate of bodies during a late echo, and return whether a full link explains the delay."""
        now = asyncio.get_running_loop().time()
        gateway.late_byte_rate, gateway.late_time = byte_rate, now
        best_rate = max(
            item.late_byte_rate if now - item.late_time < RATE_LIFETIME_SECONDS else math.inf
            for item in self._gateways
        )
        return byte_rate >= min(self.limits.min_gateway_byte_rate, max(best_rate / 2, MIN_SLOW_BYTE_RATE))

    async def open_tunnel(self, peer: Peer) -> Tunnel:
        """Raise OSError if no gateway opens a stream to `peer`. No error of a gateway is final."""
        route = self._routes[peer.address, peer.public_key] = self._routes.pop(
            (peer.address, peer.public_key), _Route()
        )
        if len(self._routes) > self.limits.max_endpoints:
            del self._routes[next(iter(self._routes))]
        causes = []
        for gateway in self._gateways:
            gateway.retry_if_unreachable()

        def get_rank(gateway: _Gateway) -> tuple[bool, ...]:
            is_own_port = gateway.endpoint.address == peer.address and peer.public_key != ANY_SERVER_KEY
            return gateway.is_unreachable, gateway in route.failed, not is_own_port

        for gateway in sorted(self._gateways, key=get_rank):
            tunnel = Tunnel(self, gateway, route, peer)
            try:
                async with asyncio.timeout(timeout := tunnel.timeout):
                    await tunnel.open()
                return tunnel
            except TimeoutError:
                causes.append(f"gateway {gateway.endpoint.address}: no stream within {timeout:g} s")
                tunnel.record_failure(is_timeout=True)
            except FedvaultError as error:
                causes.append(f"gateway {gateway.endpoint.address}: {error}")
                tunnel.record_failure()
        set_timeout_cause(message := "; ".join(causes))
        raise OSError(message)

    async def close(self) -> None:
        await cancel_tasks([gateway.retry_task for gateway in self._gateways if gateway.retry_task])
        await asyncio.gather(*(pool.close() for gateway in self._gateways for pool in gateway.pools))
