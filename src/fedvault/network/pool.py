"""The client side: calls and notifications, multiplexed on one kept connection per endpoint."""

import asyncio
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, Protocol, TypeVar, overload

from fedvault.errors import FedvaultError, InvalidInputError, UnavailableError
from fedvault.formats.encoding import Buffer, decode_union
from fedvault.formats.signatures import SigningKey
from fedvault.network import frames
from fedvault.network.connection import Connection
from fedvault.network.frames import IncomingBody, OutgoingBody, get_byte_view
from fedvault.network.limits import DEFAULT_LIMITS, Limits
from fedvault.network.sockets import connect_socket
from fedvault.network.tls import PROTOCOL_VERSIONS, TlsContext

__all__ = ["ANY_SERVER_KEY", "ConnectionPool", "Endpoint", "UnexpectedServerKeyError"]

T = TypeVar("T")

# As an endpoint's public_key, accepts any server. Only for replies that verify themselves (epoch proofs).
ANY_SERVER_KEY = b"any server key"


class UnexpectedServerKeyError(UnavailableError):
    """The server at the endpoint's address has another key, which may be newer than the caller's config."""


class _KeyRefusedError(UnavailableError):
    """The server refused one of the identity's keys, and the next call uses another."""


class Endpoint(Protocol):
    @property
    def address(self) -> str: ...

    @property
    def public_key(self) -> bytes: ...


@dataclass(slots=True)
class _Peer:
    address: str
    public_key: bytes
    client_key: SigningKey
    refused_keys: set[bytes] = field(default_factory=set)
    connection: "_ClientConnection | None" = None
    is_down: bool = False
    backoff: float = 0.0
    reconnect_time: float = 0.0


class _PendingCall(asyncio.Future[bytes]):
    """The future of a reply's payload."""

    connection: "_ClientConnection"
    call_id: int
    into: memoryview | None
    payload: bytes | None

    def cancel(self, msg: Any = None) -> bool:
        # Task.cancel calls this synchronously, so the buffers are free before the task has resumed.
        self.connection.end_call(self, cancel_remote=True)
        return super().cancel(msg)


class _ClientConnection(Connection):
    def __init__(
        self, context: TlsContext, limits: Limits, peer: _Peer, switch_key: Callable[[_Peer], bool]
    ) -> None:
        super().__init__(context, limits)
        self._switch_key = switch_key
        self.call_slots = asyncio.Semaphore(limits.max_client_calls)
        self.handshake_ended = asyncio.Event()
        self.close_error: FedvaultError | None = None
        self.connect_task = self.loop.create_task(self._connect())
        self._peer = peer
        self._calls: dict[int, _PendingCall] = {}
        self._last_call_id = 0
        self._start_time = self.loop.time()

    async def _connect(self) -> None:
        try:
            stream = await connect_socket(self._peer.address, self.limits)
        except (OSError, ValueError, InvalidInputError) as error:
            self.close(UnavailableError(f"cannot connect: {error}"))
        else:
            self.attach_socket(stream)

    def handle_handshake(self, peer_key: bytes) -> None:
        expected = self._peer.public_key
        if expected not in (peer_key, ANY_SERVER_KEY):
            raise UnexpectedServerKeyError(
                f"the server has public_key={peer_key.hex()}, expected {expected.hex()}"
            )
        self._peer.is_down = False
        self.handshake_ended.set()

    def check_buffered_bytes(self) -> None:
        """A client has one connection per endpoint, so MAX_MESSAGE_BYTES is bound enough."""

    def handle_close(self, error: FedvaultError) -> None:
        peer, limits, now = self._peer, self.limits, self.loop.time()
        # A server that accepts the handshake and then closes must not reset the backoff.
        if self.is_established and now - self._start_time > limits.max_reconnect_backoff:
            peer.backoff = 0.0
        peer.backoff = min(max(2 * peer.backoff, limits.min_reconnect_backoff), limits.max_reconnect_backoff)
        peer.connection, peer.is_down, peer.reconnect_time = None, True, now + peer.backoff
        if error.code == "unauthorized" and self._switch_key(peer):
            error, peer.reconnect_time = _KeyRefusedError(f"{error}; the next call uses another key"), now
        self.close_error = error
        self.connect_task.cancel()
        self.handshake_ended.set()
        for call in list(self._calls.values()):
            self.fail_call(call, self.create_close_error())

    def create_close_error(self) -> FedvaultError:
        assert self.close_error is not None
        return type(self.close_error)(f"{self._peer.address}: {self.close_error}", self.close_error.code)

    def start_call(
        self,
        payload: bytes,
        body: Buffer,
        into: memoryview | None,
        on_sent: Callable[[], object] | None,
    ) -> _PendingCall:
        if self.is_closed:
            raise self.create_close_error()
        if self.queued_bytes > self.limits.max_queued_bytes:
            raise UnavailableError(f"{self._peer.address}: {self.queued_bytes} bytes are already queued")
        call = _PendingCall(loop=self.loop)
        call.connection, call.payload = self, None
        call.into = None if into is None else get_byte_view(into)
        call.call_id = self._last_call_id = self._last_call_id + 1
        body_length = 0
        if len(body):
            view = get_byte_view(body)
            body_length = len(view)
            self.outgoing_bodies[call.call_id] = OutgoingBody(view, is_accepted=False, on_sent=on_sent)
        self._calls[call.call_id] = call
        self.send_frame(frames.REQUEST, call.call_id, payload, body_length)
        return call

    def end_call(self, call: _PendingCall, *, cancel_remote: bool) -> None:
        """Stop using the buffers of `call`."""
        if self._calls.pop(call.call_id, None) is None:
            return
        if cancel_remote:
            self.send_frame(frames.CANCEL, call.call_id)
        if call.into is not None:
            self.parser.bodies.pop(call.call_id, None)
            call.into.release()
        if self.outgoing_bodies:
            self.drop_body(call.call_id)

    def fail_call(self, call: _PendingCall, error: FedvaultError, *, cancel_remote: bool = True) -> None:
        self.end_call(call, cancel_remote=cancel_remote)
        if not call.done():
            call.set_exception(error)

    def expire_call(self, call: _PendingCall, timeout: float) -> None:
        self.fail_call(call, _create_timeout_error(self._peer.address, timeout))

    def handle_frame(self, kind: int, call_id: int, payload: bytes, body_length: int) -> None:
        call = self._calls.get(call_id)
        if kind == frames.REPLY:
            if call is not None:
                self._peer.refused_keys.clear()
                self._handle_reply(call, payload, body_length)
        elif kind == frames.ACCEPT_BODY:
            self.accept_body(call_id)
        elif kind != frames.ERROR:
            raise InvalidInputError(f"unexpected frame kind={kind}")
        elif call is not None:
            self.fail_call(call, frames.decode_error(payload), cancel_remote=False)
        elif call_id == 0:
            self.close(frames.decode_error(payload))

    def _handle_reply(self, call: _PendingCall, payload: bytes, body_length: int) -> None:
        if call.payload is not None:
            raise InvalidInputError(f"second reply to call_id={call.call_id}")
        expected_length = 0 if call.into is None else len(call.into)
        if body_length != expected_length:
            message = f"{self._peer.address}: reply body has {body_length} bytes, expected {expected_length}"
            self.fail_call(call, UnavailableError(message))
        elif body_length:
            call.payload = payload
            body = IncomingBody(call.call_id, body_length, call.into)
            self.parser.bodies[call.call_id] = body
        else:
            self.end_call(call, cancel_remote=False)
            call.set_result(payload)

    def handle_body_progress(self, body: IncomingBody, length: int) -> None:
        if body.offset == body.length:
            call = self._calls[body.call_id]
            assert call.payload is not None
            self.end_call(call, cancel_remote=False)
            call.set_result(call.payload)


def _create_timeout_error(address: str, timeout: float | None) -> UnavailableError:
    return UnavailableError(f"{address}: no reply within the timeout of {timeout:.3g} s", "timeout")


class ConnectionPool:
    """Connections of the identity `key`. It may be created anywhere, and then belongs to one event loop.

    `load_keys` returns all of the identity's keys, oldest first. During a rotation only a server knows which
    one it accepts, so its refusal is `unauthorized` only once it has refused them all.
    """

    def __init__(
        self,
        key: SigningKey,
        *,
        load_keys: Callable[[], Sequence[SigningKey]] = tuple,
        limits: Limits = DEFAULT_LIMITS,
        versions: tuple[bytes, ...] = PROTOCOL_VERSIONS,
    ) -> None:
        self._key, self._load_keys, self._versions = key, load_keys, versions
        self._contexts = {key.public_key: TlsContext(key, is_server=False, versions=versions)}
        self._limits = limits
        self._peers: dict[tuple[str, bytes], _Peer] = {}
        self._is_closed = False

    def _get_peer(self, endpoint: Endpoint) -> _Peer:
        identity = (endpoint.address, endpoint.public_key)
        peer = self._peers.get(identity)
        if peer is None:
            peer = self._peers[identity] = _Peer(*identity, self._key)
        return peer

    def _get_connection(self, peer: _Peer) -> _ClientConnection:
        if peer.connection is None:
            if self._is_closed:
                raise UnavailableError("the connection pool is closed")
            key = peer.client_key
            if key.public_key not in self._contexts:
                self._contexts[key.public_key] = TlsContext(key, is_server=False, versions=self._versions)
            peer.connection = _ClientConnection(
                self._contexts[key.public_key], self._limits, peer, self._switch_key
            )
        return peer.connection

    def _switch_key(self, peer: _Peer) -> bool:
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

    def _reconnect_after_backoff(self, peer: _Peer) -> _ClientConnection | None:
        if self._is_closed or asyncio.get_running_loop().time() < peer.reconnect_time:
            return peer.connection
        return self._get_connection(peer)

    @overload
    async def call(
        self,
        endpoint: Endpoint,
        request: object,
        response_type: type[T],
        *,
        body: Buffer = b"",
        into: memoryview | None = None,
        timeout: float | None = None,
        on_sent: Callable[[], object] | None = None,
    ) -> T: ...

    @overload
    async def call(
        self,
        endpoint: Endpoint,
        request: object,
        response_type: Any,
        *,
        body: Buffer = b"",
        into: memoryview | None = None,
        timeout: float | None = None,
        on_sent: Callable[[], object] | None = None,
    ) -> Any: ...

    async def call(
        self,
        endpoint: Endpoint,
        request: object,
        response_type: Any,
        *,
        body: Buffer = b"",
        into: memoryview | None = None,
        timeout: float | None = None,
        on_sent: Callable[[], object] | None = None,
    ) -> Any:
        """Send `request` and `body`, and return the reply, whose body must exactly fill `into`.

        Once the call has ended or its task's `cancel` has been called, `body` and `into` are not touched
        again. Raise the handler's FedvaultError, or UnavailableError for a transport failure, a malformed
        reply or (with code `timeout`) after `timeout` seconds. A call is repeated only if it has no `body`
        and the server refuses the key while another is untried.
        """
        payload = frames.encode_message(request)
        deadline = None if timeout is None else asyncio.get_running_loop().time() + timeout
        while True:
            try:
                reply = await self._send_call(endpoint, payload, body, into, timeout, deadline, on_sent)
                break
            except _KeyRefusedError:
                if len(body):
                    raise
        try:
            return decode_union(reply, response_type)
        except InvalidInputError as error:
            raise UnavailableError(f"{endpoint.address}: {error}") from error

    async def _send_call(
        self,
        endpoint: Endpoint,
        payload: bytes,
        body: Buffer,
        into: memoryview | None,
        timeout: float | None,
        deadline: float | None,
        on_sent: Callable[[], object] | None,
    ) -> bytes:
        connection = self._get_connection(self._get_peer(endpoint))
        if connection.call_slots.locked():
            try:
                async with asyncio.timeout_at(deadline):
                    await connection.call_slots.acquire()
            except TimeoutError:
                raise _create_timeout_error(endpoint.address, timeout) from None
        else:
            await connection.call_slots.acquire()
        call = timer = None
        try:
            call = connection.start_call(payload, body, into, on_sent)
            if deadline is not None:
                timer = connection.loop.call_at(deadline, connection.expire_call, call, timeout or 0.0)
            return await call
        finally:
            # A failed future references this frame through its traceback. The cycle would keep the caller's
            # buffers alive until the next garbage collection.
            call = None
            connection.call_slots.release()
            if timer is not None:
                timer.cancel()

    def notify(self, endpoint: Endpoint, message: object) -> None:
        """Queue a one-way `message`, or its encoding if it is `bytes`. Notifications keep their order.

        The message is dropped if the peer is down or its queue is full.
        """
        payload = message if isinstance(message, bytes) else frames.encode_message(message)
        frames.check_message_length(len(payload))
        peer = self._get_peer(endpoint)
        connection = peer.connection or self._reconnect_after_backoff(peer)
        if connection is not None and connection.queued_bytes <= self._limits.max_queued_notification_bytes:
            connection.send_frame(frames.NOTIFICATION, 0, payload)

    def is_down(self, endpoint: Endpoint) -> bool:
        """Return whether the last connection to `endpoint` failed or was lost.

        If so, and the backoff has passed, reconnect in the background: a caller that avoids the peer
        still learns when it is back.
        """
        peer = self._get_peer(endpoint)
        if peer.is_down:
            self._reconnect_after_backoff(peer)
        return peer.is_down

    async def _wait_for_handshake(self, endpoint: Endpoint) -> _ClientConnection:
        connection = self._get_connection(self._get_peer(endpoint))
        await connection.handshake_ended.wait()
        if connection.is_closed:
            raise connection.create_close_error()
        return connection

    async def connect(self, endpoint: Endpoint) -> None:
        """Complete the handshake with `endpoint` ahead of a call; raise UnavailableError if it fails."""
        await self._wait_for_handshake(endpoint)

    async def measure_round_trip(self, endpoint: Endpoint) -> float:
        """Like `connect`, and return the kernel's measurement of the round trip, in seconds."""
        return (await self._wait_for_handshake(endpoint)).read_round_trip()

    async def connect_all(self, endpoints: Iterable[Endpoint]) -> None:
        """Connect to one endpoint after another, skipping those that fail or take over a second."""
        for endpoint in endpoints:
            with suppress(FedvaultError, TimeoutError):
                async with asyncio.timeout(1.0):
                    await self.connect(endpoint)

    async def close(self) -> None:
        """Send what the sockets take without waiting, close them, and fail every call."""
        self._is_closed = True
        connections = [peer.connection for peer in self._peers.values() if peer.connection is not None]
        for connection in connections:
            if connection.is_established:
                connection.flush()
            connection.close(UnavailableError("the connection pool is closed"))
        await asyncio.gather(*(connection.connect_task for connection in connections), return_exceptions=True)
