"""The client side: calls and notifications, multiplexed on one kept session per endpoint."""

import asyncio
import math
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence
from contextlib import asynccontextmanager, suppress
from copy import copy
from dataclasses import replace
from itertools import islice
from typing import TYPE_CHECKING, Any, Protocol, TypeVar, overload

from fedvault.errors import FedvaultError, IntegrityError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.encoding import Buffer, decode_typed
from fedvault.formats.signatures import SigningKey
from fedvault.network import frames
from fedvault.network.call_progress import CallProgress, PeerRates
from fedvault.network.client_connection import (
    ANY_SERVER_KEY,
    ClientConnection,
    KeyRefusedError,
    Peer,
    UnexpectedServerKeyError,
    create_timeout_error,
)
from fedvault.network.data_connections import DataConnectionLimit
from fedvault.network.limits import DEFAULT_LIMITS, MAX_MESSAGE_BYTES, Limits, fit_to_descriptor_limit
from fedvault.network.resolver import Resolver
from fedvault.network.tls import PROTOCOL_VERSIONS, TlsContext
from fedvault.network.turns import TurnQueue
from fedvault.runtime.tasks import gather_all

if TYPE_CHECKING:
    from fedvault.network.tunnels import Gateways

__all__ = ["ANY_SERVER_KEY", "ConnectionPool", "UnexpectedServerKeyError"]

T = TypeVar("T")

CONCURRENT_HANDSHAKES = 8


class EndpointLike(Protocol):
    @property
    def address(self) -> str: ...

    @property
    def public_key(self) -> bytes: ...


async def _acquire_call_slot(
    connection: ClientConnection, endpoint: EndpointLike, progress: CallProgress
) -> None:
    if not connection.call_slots.locked() or progress.deadline == math.inf:
        await connection.call_slots.acquire()
        return
    try:
        async with asyncio.timeout_at(progress.deadline):
            await connection.call_slots.acquire()
    except TimeoutError:
        raise create_timeout_error(endpoint.address, progress.timeout) from None


class ConnectionPool:
    """Connections of the identity `key`. It may be created anywhere, and then belongs to one event loop.

    `load_keys` returns all of the identity's keys, oldest first. During a rotation only a server knows which
    one it accepts, so its refusal is `unauthorized` only once it has refused them all.
    With `gateways`, which the caller closes, the pool opens no connection of its own.
    """

    def __init__(
        self,
        key: SigningKey,
        *,
        load_keys: Callable[[], Sequence[SigningKey]] = tuple,
        limits: Limits = DEFAULT_LIMITS,
        versions: tuple[bytes, ...] = PROTOCOL_VERSIONS,
        resolver: Resolver | None = None,
        gateways: "Gateways | None" = None,
    ) -> None:
        self._gateways = gateways
        self._key, self._load_keys, self._versions = key, load_keys, versions
        self._contexts = {key.public_key: TlsContext(key, is_server=False, versions=versions)}
        self._limits = fit_to_descriptor_limit(limits)
        self._resolver = resolver or Resolver(limits=limits)
        # The least recently used peer is first.
        self._peers: OrderedDict[tuple[str, bytes], Peer] = OrderedDict()
        self._turns, self._rates = TurnQueue(), PeerRates()
        self._data_limit = DataConnectionLimit()
        self._is_closed = False

    @property
    def signing_key(self) -> SigningKey:
        return self._key

    @asynccontextmanager
    async def open_temporary_pool(self) -> AsyncIterator["ConnectionPool"]:
        """Yield a pool that shares all but its connections with this one. They end with the block."""
        pool = copy(self)
        pool._peers = OrderedDict()
        try:
            yield pool
        finally:
            await pool.close()

    def has_connection(self, endpoint: EndpointLike) -> bool:
        """Return whether a connection to `endpoint` is established or being opened."""
        peer = self._peers.get((endpoint.address, endpoint.public_key))
        return bool(peer and peer.connection)

    def get_peer(self, endpoint: EndpointLike) -> Peer:
        """Return the pool's entry for `endpoint`, which has its connection, if there is one."""
        identity = (endpoint.address, endpoint.public_key)
        peer = self._peers.get(identity)
        if peer is None:
            self._evict_idle_peers(max(0, len(self._peers) + 1 - self._limits.max_endpoints))
            peer = self._peers[identity] = Peer(
                *identity, self._key, gateways=self._gateways, rates=self._rates
            )
        self._peers.move_to_end(identity)
        return peer

    def _evict_idle_peers(self, peer_count: int) -> None:
        idle_peers = (peer for peer in self._peers.values() if not peer.connection or peer.connection.is_idle)
        for peer in list(islice(idle_peers, peer_count)):
            del self._peers[peer.address, peer.public_key]
            self._turns.remove_party(peer.address)
            if peer.connection:
                peer.connection.close(UnavailableError("the pool has closed this idle connection"))

    def _get_connection(self, peer: Peer) -> ClientConnection:
        if peer.connection is None:
            if self._is_closed:
                raise UnavailableError("the connection pool is closed")
            key = peer.client_key
            if key.public_key not in self._contexts:
                self._contexts[key.public_key] = TlsContext(key, is_server=False, versions=self._versions)
            peer.connection = ClientConnection(
                self._contexts[key.public_key],
                self._limits,
                peer,
                self._switch_key,
                self._resolver,
                self._turns,
                self._data_limit,
            )
        peer.connection.is_used = True
        return peer.connection

    def _switch_key(self, peer: Peer) -> bool:
        """`peer` has refused its `client_key`. Select the next, and return whether it is untried."""
        keys = [self._key]
        with suppress(InvalidInputError):
            keys = [*self._load_keys()] or keys
        peer.refused_keys.add(peer.client_key.public_key)
        untried = [key for key in keys if key.public_key not in peer.refused_keys]
        self._key, peer.client_key = keys[-1], (untried or keys)[-1]
        if not untried:
            peer.refused_keys.clear()
        return bool(untried)

    def _reconnect_after_backoff(self, peer: Peer) -> ClientConnection | None:
        if self._is_closed or asyncio.get_running_loop().time() < peer.reconnect_time:
            return peer.connection
        return self._get_connection(peer)

    @overload
    async def call(
        self,
        endpoint: EndpointLike,
        request: object,
        response_type: type[T],
        *,
        body: Buffer = b"",
        into: memoryview | None = None,
        timeout: float | None = None,
        min_byte_rate: float = math.inf,
        min_message_rate: float = math.inf,
        max_reply_bytes: int = MAX_MESSAGE_BYTES,
        on_sent: Callable[[], object] | None = None,
        server_name: str = "",
        is_idempotent: bool = False,
        may_omit_body: bool = False,
    ) -> T: ...

    @overload
    async def call(
        self,
        endpoint: EndpointLike,
        request: object,
        response_type: Any,
        *,
        body: Buffer = b"",
        into: memoryview | None = None,
        timeout: float | None = None,
        min_byte_rate: float = math.inf,
        min_message_rate: float = math.inf,
        max_reply_bytes: int = MAX_MESSAGE_BYTES,
        on_sent: Callable[[], object] | None = None,
        server_name: str = "",
        is_idempotent: bool = False,
        may_omit_body: bool = False,
    ) -> Any: ...

    async def call(
        self,
        endpoint: EndpointLike,
        request: object,
        response_type: Any,
        *,
        body: Buffer = b"",
        into: memoryview | None = None,
        timeout: float | None = None,
        min_byte_rate: float = math.inf,
        min_message_rate: float = math.inf,
        max_reply_bytes: int = MAX_MESSAGE_BYTES,
        on_sent: Callable[[], object] | None = None,
        server_name: str = "",
        is_idempotent: bool = False,
        may_omit_body: bool = False,
    ) -> Any:
        """Send `request` and `body`, and return the reply, whose body must exactly fill `into`.

        Once the call has ended or its task's `cancel` has been called, `body` and `into` are not touched
        again. Raise the handler's FedvaultError, or UnavailableError for a transport failure, a malformed
        reply or (with code `timeout`) after `timeout` seconds. A call without a `body` is repeated if the
        server refuses the key while another is untried.

        A call that has a `body` or `into`, or `is_idempotent`, is repeated after a lost connection, and its
        body's missing bytes alone are sent. It fails if two sessions in a row end before any body of
        the server has advanced, or if the server cannot be reached. The server keeps no body that was
        complete, so with `may_omit_body`, a call that has sent its last byte is first repeated without the
        body. A handler that lacks it must raise InvalidInputError.

        The `timeout` starts again if the server's bodies, which share one queue, have advanced at
        `min_byte_rate` during it, or at a lower rate that is usual among the pool's peers. They also delay a
        reply without a body. It also starts again if a message of the server is incomplete, and the
        connection has received `min_message_rate` bytes per second.

        A reply above `max_reply_bytes`, without its body, is not decoded, and raises IntegrityError.

        If no server on a shared port has the endpoint's key, the one with `server_name` answers. The call
        then raises UnexpectedServerKeyError, unless the endpoint has ANY_SERVER_KEY.
        """
        if server_name:
            self.get_peer(endpoint).server_name = server_name
        payload = frames.encode_message(request)
        progress = CallProgress(
            min_byte_rate=min_byte_rate, min_message_rate=min_message_rate, may_omit_body=may_omit_body
        )
        if timeout is not None:
            progress.timeout, progress.deadline = timeout, asyncio.get_running_loop().time() + timeout
        is_idempotent, first_refusal = is_idempotent or into is not None or len(body) > 0, None
        while True:
            try:
                reply = await self._send_call(endpoint, payload, body, into, progress, on_sent, is_idempotent)
                break
            except KeyRefusedError as error:
                if len(body):
                    raise
                first_refusal = first_refusal or str(error)
            except RefusedError as error:
                if first_refusal is None or error.code != "unauthorized":
                    raise
                # The preferred key's refusal has the cause. The last key may only be an old one.
                raise RefusedError(f"{first_refusal}, which is refused too: {error}") from error
        if len(reply) > max_reply_bytes:
            raise IntegrityError(f"{endpoint.address}: reply has {len(reply)} bytes, over {max_reply_bytes=}")
        try:
            return decode_typed(reply, response_type)
        except InvalidInputError as error:
            raise UnavailableError(f"{endpoint.address}: {error}") from error

    async def _send_call(
        self,
        endpoint: EndpointLike,
        payload: bytes,
        body: Buffer,
        into: memoryview | None,
        progress: CallProgress,
        on_sent: Callable[[], object] | None,
        is_idempotent: bool,
    ) -> bytes:
        peer = self.get_peer(endpoint)
        progress.previous_bytes = start_bytes = peer.body_bytes
        while True:
            connection, call = self._get_connection(peer), None
            await _acquire_call_slot(connection, endpoint, progress)
            try:
                call = connection.start_call(payload, body, into, on_sent, progress=progress)
                connection.start_timer(call)
                return await call
            except UnavailableError as error:
                is_stuck = progress.is_repeated and peer.body_bytes == start_bytes
                if is_stuck or not (
                    is_idempotent and connection.is_interrupted and error.code == "unavailable"
                ):
                    raise
            finally:
                # A failed future references this frame through its traceback. The cycle would keep the
                # caller's buffers alive until the next garbage collection.
                call = None
                connection.call_slots.release()
            progress.is_repeated, start_bytes, on_sent = True, peer.body_bytes, None
            await asyncio.sleep(self._limits.min_reconnect_backoff)
            if progress.may_omit_body and progress.has_sent_body:
                query = replace(progress, is_repeated=False, may_omit_body=False)
                with suppress(InvalidInputError):
                    return await self._send_call(endpoint, payload, b"", into, query, None, True)
            peer = self.get_peer(endpoint)

    def notify(self, endpoint: EndpointLike, message: object) -> None:
        """Queue a one-way `message`, or its encoding if it is `bytes`. Notifications keep their order.

        The message is dropped if the peer is down or its queue is full.
        """
        payload = message if isinstance(message, bytes) else frames.encode_message(message)
        frames.check_message_length(len(payload))
        peer = self.get_peer(endpoint)
        connection = peer.connection or self._reconnect_after_backoff(peer)
        if connection is not None and connection.queued_bytes <= self._limits.max_queued_notification_bytes:
            connection.is_used = True
            connection.send_frame(frames.NOTIFICATION, 0, payload)

    def is_down(self, endpoint: EndpointLike) -> bool:
        """Return whether the last connection to `endpoint` failed or was lost.

        If so, and the backoff has passed, reconnect in the background: a caller that avoids the peer
        still learns when it is back.
        """
        peer = self._peers.get((endpoint.address, endpoint.public_key))
        if peer is None or not peer.is_down:
            return False
        self._reconnect_after_backoff(self.get_peer(endpoint))
        return True

    def list_down_peers(self) -> list[Peer]:
        """Return the peers for which `is_down` holds, without its reconnection."""
        return [peer for peer in self._peers.values() if peer.is_down]

    def is_receiving_message(self, endpoint: EndpointLike) -> bool:
        """Return whether a part of a message has arrived from `endpoint`, which is not down."""
        peer = self._peers.get((endpoint.address, endpoint.public_key))
        return bool(peer and peer.connection and not peer.is_down and peer.connection.is_receiving_message)

    async def open_session(self, endpoint: EndpointLike, server_name: str = "") -> ClientConnection:
        """Return the established connection to `endpoint`; raise FedvaultError if its handshake fails."""
        peer = self.get_peer(endpoint)
        peer.server_name = server_name or peer.server_name
        connection = self._get_connection(peer)
        await connection.handshake_ended.wait()
        if connection.is_closed:
            raise connection.create_close_error()
        return connection

    async def connect(self, endpoint: EndpointLike, body_bytes: int = 0) -> None:
        """Complete the handshake with `endpoint` ahead of a call; raise UnavailableError if it fails.

        Also start to open the data connections for calls whose bodies have `body_bytes` together.
        """
        (await self.open_session(endpoint)).opener.open_connections(body_bytes)

    def get_round_trip(self, endpoint: EndpointLike) -> float:
        """Return the kernel's measurement of the round trip in seconds, or 0 without a connection."""
        peer = self._peers.get((endpoint.address, endpoint.public_key))
        connection = peer.connection if peer else None
        return connection.read_round_trip() if connection and connection.is_established else 0.0

    def has_tunnels(self) -> bool:
        """Return whether a session passes a proxy or a gateway."""
        return any(peer.connection and peer.connection.is_tunneled for peer in self._peers.values())

    def count_received_bytes(self) -> int:
        """Return the bytes of reply bodies from the peers that the pool has an entry for."""
        return sum(peer.received_body_bytes for peer in self._peers.values())

    def iterate_quiet_peers(self) -> Iterator[Peer]:
        """Yield the connected peers without a body in either direction, the most recently used first.

        A peer is an endpoint. Finish with the iterator before any other use of the pool.
        """
        for peer in reversed(self._peers.values()):
            connection = peer.connection
            if connection and connection.is_established and not (peer.is_down or connection.has_bodies):
                yield peer

    async def measure_echo(self, endpoint: EndpointLike, timeout: float = 5.0) -> tuple[float, float, float]:
        """Return the monotonic times at which an echo was sent, was answered, and returned, in seconds.

        The second is on the peer's clock, and may be any number. Raise FedvaultError if there is no
        established connection, or no answer within `timeout`.
        """
        peer = self._peers.get((endpoint.address, endpoint.public_key))
        connection = peer.connection if peer else None
        if connection is None or not connection.is_established:
            raise UnavailableError(f"{endpoint.address}: no established connection")
        progress = CallProgress(timeout, connection.loop.time() + timeout)
        call = connection.start_call(b"", b"", None, None, frames.ECHO, progress)
        connection.start_timer(call)
        send_time = time.monotonic()
        connection.flush()
        payload = await call
        if len(payload) != frames.CLOCK.size:
            raise UnavailableError(f"{endpoint.address}: an echo has {len(payload)} bytes")
        return send_time, frames.CLOCK.unpack(payload)[0] / 1e9, call.reply_time

    async def connect_all(self, endpoints: Iterable[EndpointLike], body_bytes: int = 0) -> None:
        """Connect to a few endpoints at a time, skipping those that fail or take over a second."""
        remaining = islice(endpoints, self._limits.max_endpoints)

        async def connect_remaining() -> None:
            for endpoint in remaining:
                with suppress(FedvaultError, TimeoutError):
                    async with asyncio.timeout(1.0):
                        await self.connect(endpoint, body_bytes)

        await gather_all(connect_remaining() for _ in range(CONCURRENT_HANDSHAKES))

    async def close(self) -> None:
        """Send what the sockets take without waiting, close them, and fail every call."""
        self._is_closed = True
        connections = [peer.connection for peer in self._peers.values() if peer.connection is not None]
        tasks = [item.connect_task for control in connections for item in control.opener.connections]
        for connection in connections:
            tasks.append(connection.connect_task)
            if connection.is_established:
                connection.flush()
            connection.close(UnavailableError("the connection pool is closed"))
        await asyncio.gather(*tasks, return_exceptions=True)
