"""The client side of one connection: its pending calls, and what its failure says about the server."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from fedvault.errors import FedvaultError, InvalidInputError, UnavailableError
from fedvault.formats.encoding import Buffer
from fedvault.formats.signatures import SigningKey
from fedvault.network import frames
from fedvault.network.connection import Connection, report_exception
from fedvault.network.frames import IncomingBody, OutgoingBody, get_byte_view
from fedvault.network.limits import Limits
from fedvault.network.proxy import find_proxy, open_tunnel
from fedvault.network.resolver import Resolver
from fedvault.network.sockets import connect_socket
from fedvault.network.tls import TlsContext
from fedvault.network.turns import TurnQueue

# As an endpoint's public_key, this value accepts any server. It is only for replies that verify themselves
# (epoch proofs).
ANY_SERVER_KEY = b"any server key"
# A busy server prolongs a handshake, which is the only sample of a tunnel's round trip.
MAX_TUNNEL_ROUND_TRIP_SECONDS = 0.3
# The client has asked for a reply's body, so its download is charged only as far as it costs more than this.
FREE_SECONDS_PER_BODY_BYTE = 1e-8


class UnexpectedServerKeyError(UnavailableError):
    """The error for an unexpected server.

    The server at the endpoint's address has another key, which may be newer than the caller's config.
    """


class KeyRefusedError(UnavailableError):
    """The error for a refused client key.

    The server refused one of the identity's keys, and the next call uses another.
    """


@dataclass(slots=True)
class Peer:
    address: str
    public_key: bytes
    client_key: SigningKey
    refused_keys: set[bytes] = field(default_factory=set)
    connection: "ClientConnection | None" = None
    is_down: bool = False
    backoff: float = 0.0
    reconnect_time: float = 0.0


class PendingCall(asyncio.Future[bytes]):
    """The future of a reply's payload."""

    connection: "ClientConnection"
    call_id: int
    into: memoryview | None
    payload: bytes | None

    def cancel(self, msg: Any = None) -> bool:
        # Task.cancel calls this synchronously, so the buffers are free before the task has resumed.
        self.connection.end_call(self, cancel_remote=True)
        return super().cancel(msg)


class ClientConnection(Connection):
    def __init__(
        self,
        context: TlsContext,
        limits: Limits,
        peer: Peer,
        switch_key: Callable[[Peer], bool],
        resolver: Resolver,
        turns: TurnQueue,
    ) -> None:
        super().__init__(context, limits, turns, peer.address)
        self._switch_key = switch_key
        self.call_slots = asyncio.Semaphore(limits.max_client_calls)
        self.handshake_ended = asyncio.Event()
        self.close_error: FedvaultError | None = None
        self.connect_task = self.loop.create_task(self._connect(resolver))
        self._peer = peer
        self._calls: dict[int, PendingCall] = {}
        self._last_call_id = 0
        self._start_time = self.loop.time()
        # When a proxy opened the tunnel, and the duration of the TLS handshake through it.
        self._tunnel_time: float | None = None
        self._tunnel_round_trip = 0.0

    @property
    def is_idle(self) -> bool:
        return self.is_established and not self._calls and not self.queued_bytes

    async def _connect(self, resolver: Resolver) -> None:
        try:
            if proxy := find_proxy(address := self._peer.address):
                stream = await open_tunnel(proxy, address, self.limits, resolver)
                self._tunnel_time = self.loop.time()
            else:
                stream = await connect_socket(address, self.limits, resolver)
            self.attach_socket(stream)
        except (OSError, UnicodeError, InvalidInputError) as error:
            self.close(UnavailableError(f"cannot connect: {error}"))
        except Exception as error:
            report_exception(error)
            self.close(UnavailableError(f"cannot connect: {error!r}"))

    def handle_handshake(self, peer_key: bytes) -> None:
        expected = self._peer.public_key
        if expected not in (peer_key, ANY_SERVER_KEY):
            raise UnexpectedServerKeyError(
                f"the server has public_key={peer_key.hex()}, expected {expected.hex()}"
            )
        self._peer.is_down = False
        if self._tunnel_time is not None:
            self._tunnel_round_trip = min(self.loop.time() - self._tunnel_time, MAX_TUNNEL_ROUND_TRIP_SECONDS)
        self.handshake_ended.set()

    def read_round_trip(self) -> float:
        """The kernel measures only the way to a proxy. A TLS 1.3 handshake takes one whole round trip."""
        return self._tunnel_round_trip or super().read_round_trip()

    def update_usage(self) -> None:
        """A client has one connection per endpoint, so MAX_MESSAGE_BYTES is bound enough."""

    def handle_close(self, error: FedvaultError) -> None:
        peer, limits, now = self._peer, self.limits, self.loop.time()
        # A server that accepts the handshake and then closes must not reset the backoff.
        if self.is_established and now - self._start_time > limits.max_reconnect_backoff:
            peer.backoff = 0.0
        peer.backoff = min(max(2 * peer.backoff, limits.min_reconnect_backoff), limits.max_reconnect_backoff)
        peer.connection, peer.is_down, peer.reconnect_time = None, True, now + peer.backoff
        try:
            if error.code == "unauthorized" and self._switch_key(peer):
                error, peer.reconnect_time = KeyRefusedError(f"{error}; the next call uses another key"), now
        except Exception as switch_error:
            report_exception(switch_error)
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
    ) -> PendingCall:
        if self.is_closed:
            raise self.create_close_error()
        if self.queued_bytes > self.limits.max_queued_bytes:
            raise UnavailableError(f"{self._peer.address}: {self.queued_bytes} bytes are already queued")
        call = PendingCall(loop=self.loop)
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

    def end_call(self, call: PendingCall, *, cancel_remote: bool) -> None:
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

    def fail_call(self, call: PendingCall, error: FedvaultError, *, cancel_remote: bool = True) -> None:
        self.end_call(call, cancel_remote=cancel_remote)
        if not call.done():
            call.set_exception(error)

    def expire_call(self, call: PendingCall, timeout: float) -> None:
        self.fail_call(call, create_timeout_error(self._peer.address, timeout))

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

    def _handle_reply(self, call: PendingCall, payload: bytes, body_length: int) -> None:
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
        self.turns.charge_time(self.party, -FREE_SECONDS_PER_BODY_BYTE * length)
        if body.offset == body.length:
            call = self._calls[body.call_id]
            assert call.payload is not None
            self.end_call(call, cancel_remote=False)
            call.set_result(call.payload)


def create_timeout_error(address: str, timeout: float | None) -> UnavailableError:
    return UnavailableError(f"{address}: no reply within the timeout of {timeout:.3g} s", "timeout")
