"""A server's work as a gateway: it connects a member's streams to the servers of the ledger.

Members choose their own addresses, so one could name any host of the gateway's private network. The gateway
therefore makes its own TLS handshake first, and forwards only if that proves the ledger's key on the same TCP
connection. Both ends then discard that TLS session, and the client's own begins.
"""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.config import Endpoint
from fedvault.formats.encoding import decode_typed
from fedvault.formats.signatures import SigningKey
from fedvault.network import frames
from fedvault.network.connection import Connection
from fedvault.network.connection_groups import ConnectionGroups
from fedvault.network.limits import STREAM_WINDOW_BYTES, Limits
from fedvault.network.proxy import find_proxy, open_tunnel
from fedvault.network.resolver import Resolver
from fedvault.network.routes import format_key_route
from fedvault.network.sockets import connect_socket
from fedvault.network.streams import Multiplexer, RateLimit, Stream, StreamTarget
from fedvault.network.tls import PROTOCOL_VERSIONS, TlsContext
from fedvault.network.turns import TurnQueue

# The charge for opening a stream, which bounds the rate of the gateway's handshakes.
OPENING_BYTES = 64 << 10
MAX_TARGET_BYTES = 1024
# A more exact reason would tell a member which ports of the gateway's network are open.
UNPROVED_REASON = "the gateway reached no server with that key"


class _TargetConnection(Connection):
    """The gateway's own connection. `on_socket` gets its socket once the target has ended its TLS session."""

    def __init__(self, context: TlsContext, limits: Limits, turns: TurnQueue, party: str, key: bytes) -> None:
        super().__init__(context, limits, turns, party)
        self._expected_key, self.parser.max_message_bytes = key, MAX_TARGET_BYTES * 16
        self.on_socket: Callable[[socket.socket], object] = socket.socket.close
        self.ended = asyncio.Event()
        self.set_routes([format_key_route(key)])
        self.send_frame(frames.TUNNEL, 0)

    def handle_handshake(self, peer_key: bytes) -> None:
        if peer_key != self._expected_key:
            raise UnavailableError(UNPROVED_REASON)

    def handle_frame(self, kind: int, call_id: int, payload: bytes, body_length: int) -> None:
        if kind == frames.TUNNEL:
            self.on_socket(self.detach_socket())
        elif kind != frames.PING:
            raise UnavailableError(UNPROVED_REASON)

    def handle_close(self, error: FedvaultError) -> None:
        self.ended.set()


class Gateway:
    """`find_member(peer_key)` returns the name of the member that has the key, if any.

    `find_target` returns the ledger's endpoint for a client's request, if any.
    Each member gets `bytes_per_second`, for both directions together.
    """

    def __init__(
        self,
        key: SigningKey,
        find_member: Callable[[bytes], str | None],
        find_target: Callable[[StreamTarget], Endpoint | None],
        bytes_per_second: float,
        limits: Limits,
    ) -> None:
        self._context = TlsContext(key, is_server=False, versions=PROTOCOL_VERSIONS)
        self._find_member, self._find_target = find_member, find_target
        self._bytes_per_second, self._limits = bytes_per_second, limits
        self._resolver = Resolver(limits=limits)
        self._rate_limits: dict[str, RateLimit] = {}
        self._streams = ConnectionGroups[Stream]()
        self._stream_counts: dict[str, int] = {}
        self._openings: dict[Stream, asyncio.Task[None]] = {}

    @property
    def stream_count(self) -> int:
        return len(self._streams)

    @property
    def charged_bytes(self) -> int:
        return sum(item.byte_count for item in self._rate_limits.values())

    def check_member(self, peer_key: bytes) -> str:
        if (member := self._find_member(peer_key)) is None:
            raise RefusedError("a gateway forwards only for active members")
        return member

    def create_multiplexer(self, connection: Connection, member: str) -> Multiplexer:
        return Multiplexer(
            connection, self._rate_limits.setdefault(member, RateLimit(self._bytes_per_second))
        )

    def open_stream(self, multiplexer: Multiplexer, member: str, stream_id: int, payload: bytes) -> None:
        frames.check_message_length(len(payload), MAX_TARGET_BYTES)
        endpoint = self._find_target(decode_typed(payload, StreamTarget))
        stream = multiplexer.add_stream(stream_id, lambda _: self._remove_stream(stream, member))
        self._streams.add(stream, member)
        count = self._stream_counts[member] = self._stream_counts.get(member, 0) + 1
        if endpoint is None:
            stream.close("the gateway's ledger has no such server")
        elif count > self._limits.max_streams_per_member:
            stream.close(f"{member} already has {self._limits.max_streams_per_member} streams at the gateway")
        else:
            self._openings[stream] = asyncio.create_task(self._connect_stream(multiplexer, stream, endpoint))
            if len(self._streams) > self._limits.max_streams:
                self._streams.select_eviction().close("replaced by a newer stream")

    def _remove_stream(self, stream: Stream, member: str) -> None:
        self._streams.discard(stream)
        self._stream_counts[member] -= 1
        if task := self._openings.pop(stream, None):
            task.cancel()

    async def _connect_stream(self, multiplexer: Multiplexer, stream: Stream, endpoint: Endpoint) -> None:
        link, limits, address = multiplexer.connection, self._limits, endpoint.address
        multiplexer.charge_bytes(OPENING_BYTES)
        await asyncio.sleep(multiplexer.compute_delay())
        connection = _TargetConnection(self._context, limits, link.turns, link.party, endpoint.public_key)
        connection.on_socket = partial(self._start_forwarding, link, stream)
        try:
            with suppress(OSError, UnicodeError, InvalidInputError):
                async with asyncio.timeout(limits.handshake_timeout):
                    if proxy := find_proxy(address):
                        connection.attach_socket(await open_tunnel(proxy, address, limits, self._resolver))
                    else:
                        connection.attach_socket(await connect_socket(address, limits, self._resolver))
                    await connection.ended.wait()
        finally:
            connection.close(UnavailableError(UNPROVED_REASON))
            if self._openings.pop(stream, None):
                stream.close(UNPROVED_REASON)

    def _start_forwarding(self, link: Connection, stream: Stream, target: socket.socket) -> None:
        if self._openings.pop(stream, None) is None:
            target.close()
            return
        # A message waits behind what this socket holds, and the bytes of a cancelled body are wasted.
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, STREAM_WINDOW_BYTES)
        link.send_frame(frames.STREAM_READY, stream.stream_id)
        stream.attach_socket(target)
