"""The client side of one session: its pending calls, and what its failure says about the server."""

import asyncio
import math
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING, Any

from fedvault.errors import FedvaultError, InvalidInputError, UnavailableError
from fedvault.formats.encoding import Buffer
from fedvault.formats.signatures import SigningKey
from fedvault.network import frames
from fedvault.network.body_sender import OutgoingBody
from fedvault.network.call_progress import CallProgress, PeerRates
from fedvault.network.callbacks import report_exception
from fedvault.network.connection import Connection
from fedvault.network.data_connections import DataConnectionLimit, DataConnections
from fedvault.network.frames import get_byte_view
from fedvault.network.incoming_body import IncomingBody
from fedvault.network.limits import MAX_MESSAGE_BYTES, Limits
from fedvault.network.proxy import find_proxy, open_tunnel
from fedvault.network.resolver import Resolver
from fedvault.network.routes import format_key_route, format_name_route
from fedvault.network.session import ControlConnection
from fedvault.network.sockets import connect_socket
from fedvault.network.tls import ProtocolVersionError, ServerAbsentError, TlsContext
from fedvault.network.turns import TurnQueue
from fedvault.runtime.tasks import set_timeout_cause

if TYPE_CHECKING:
    from fedvault.network.tunnels import Gateways, Tunnel

# As an endpoint's public_key, this value accepts any server. It is only for replies that verify themselves
# (epoch proofs). Of a shared port, it selects the validator unless the call has a `server_name`.
ANY_SERVER_KEY = b"any server key"
# A busy server prolongs a handshake, which is the only sample of a tunnel's round trip.
MAX_TUNNEL_ROUND_TRIP_SECONDS = 0.3
# The client has asked for a reply's body, so its download is charged only as far as it costs more than this.
FREE_SECONDS_PER_BODY_BYTE = 1e-8
# A server answers within one `ping_interval`. After this many, it counts as down until it answers.
SUSPICION_INTERVAL_COUNT = 3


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
    # The server that answers on a shared port if none has `public_key`.
    server_name: str = ""
    # All peers of a pool share these.
    gateways: "Gateways | None" = None
    rates: PeerRates = field(default_factory=PeerRates)
    refused_keys: set[bytes] = field(default_factory=set)
    connection: "ClientConnection | None" = None
    is_down: bool = False
    backoff: float = 0.0
    reconnect_time: float = 0.0
    # Cumulative counts of distinct body bytes, over all connections.
    received_body_bytes: int = 0
    sent_body_bytes: int = 0

    def list_routes(self) -> list[bytes]:
        if self.public_key == ANY_SERVER_KEY:
            return [format_name_route(self.server_name or "validator")]
        names = [format_name_route(self.server_name)] if self.server_name else []
        return [format_key_route(self.public_key), *names]

    @property
    def body_bytes(self) -> int:
        return self.received_body_bytes + self.sent_body_bytes


class PendingCall(asyncio.Future[bytes]):
    """The future of a reply's payload."""

    connection: "ClientConnection"
    call_id: int
    # The length of the request's body and of the reply's.
    body_bytes: int
    payload: bytes | None
    reply_time: float
    progress: CallProgress
    timer: asyncio.TimerHandle | None = None
    # The timeout starts again while messages arrive, up to this count of the connection's bytes.
    end_message_bytes: float = math.inf

    def cancel(self, msg: Any = None) -> bool:
        # Task.cancel calls this synchronously, so the buffers are free before the task has resumed.
        self.connection.end_call(self, cancel_remote=True)
        return super().cancel(msg)


class ClientConnection(ControlConnection):
    def __init__(
        self,
        context: TlsContext,
        limits: Limits,
        peer: Peer,
        switch_key: Callable[[Peer], bool],
        resolver: Resolver,
        turns: TurnQueue,
        data_limit: DataConnectionLimit,
    ) -> None:
        super().__init__(context, limits, turns, peer.address)
        self._switch_key, self._resolver = switch_key, resolver
        self.call_slots = asyncio.Semaphore(limits.max_client_calls)
        self.handshake_ended = asyncio.Event()
        self.close_error: FedvaultError | None = None
        # Whether the session has ended although its server may still be reachable. A refusal or a violation
        # of the protocol is final.
        self.is_interrupted = self._is_failure_final = False
        self.connect_task = self.loop.create_task(self.open_socket(self))
        self.server_key = b""
        self.opener = DataConnections(self, data_limit)
        self._data_limit = data_limit
        # The sum of `body_bytes` over `_calls`.
        self._body_bytes = 0
        self._peer = peer
        self._calls: dict[int, PendingCall] = {}
        self._last_call_id = 0
        self._start_time = self._use_time = self.loop.time()
        # The pool sets this for each use but an echo, and the next check of the peer clears it.
        self.is_used = False
        # When a proxy opened the tunnel, and the duration of the TLS handshake through it.
        self._tunnel_time: float | None = None
        self._tunnel_round_trip = 0.0
        self._gateway_tunnel: Tunnel | None = None
        # A second connection to a silent server, and the checks since its handshake.
        self._probe: ClientConnection | None = None
        self._probe_check_count = 0

    @property
    def is_idle(self) -> bool:
        has_streams = self.multiplexer and self.multiplexer.streams
        return self.is_established and not (self._calls or self.queued_bytes or has_streams)

    @property
    def is_refused(self) -> bool:
        """Whether the connection has failed before it reached a server."""
        return self.is_closed and (not self.has_socket or isinstance(self.close_error, ServerAbsentError))

    @property
    def is_tunneled(self) -> bool:
        return self._tunnel_time is not None

    @property
    def has_bodies(self) -> bool:
        """Whether a body is being sent, or a call expects one."""
        return bool(self.sender.bodies or self.incoming_bodies)

    @property
    def is_waiting_for_peer(self) -> bool:
        return self.liveness.has_sent_last

    @property
    def is_ping_due(self) -> bool:
        return super().is_ping_due and bool(self._calls or self._has_unread_input or self.liveness.is_idle)

    def is_peer_dead(self) -> bool:
        """A paused or starved server also delays a new handshake. If that ends, this connection is stale."""
        silent_seconds, limits, peer = self.liveness.silent_seconds, self.limits, self._peer
        if round(silent_seconds / limits.ping_interval) < SUSPICION_INTERVAL_COUNT:
            self._close_probe()
            return False
        if self.multiplexer:
            # A silent connection to a gateway delays all its streams, so it is closed without a probe,
            # which would double the connections through a proxy.
            return True
        if self._probe is None:
            peer.is_down, self._probe_check_count = True, 0
            copy = Peer(peer.address, peer.public_key, peer.client_key, peer.server_name, peer.gateways)
            if self._gateway_tunnel:
                self._gateway_tunnel.record_failure()
            self._probe = ClientConnection(
                self.context, limits, copy, lambda _: False, self._resolver, self.turns, self._data_limit
            )
        self._probe_check_count += self._probe.is_established
        return (
            self._probe_check_count >= SUSPICION_INTERVAL_COUNT
            or self._probe.is_refused
            or silent_seconds >= limits.dead_peer_timeout
        )

    def check_peer(self) -> None:
        now, peer = self.loop.time(), self._peer
        if self._gateway_tunnel:
            self._gateway_tunnel.check_progress(self, is_in_use=self.is_used or bool(self._calls))
        if self.is_used or not self.is_idle:
            self.is_used, self._use_time = False, now
        if now - self._use_time < self.limits.idle_timeout or peer.is_down:
            super().check_peer()
        else:
            self.close(UnavailableError("the pool has closed this idle connection"))
            peer.is_down, peer.backoff, peer.reconnect_time = False, 0.0, 0.0

    def _close_probe(self) -> None:
        if self._probe:
            self._probe.close(UnavailableError("the probe has ended"))
            self._probe = None

    async def open_socket(self, connection: Connection) -> None:
        """Attach a socket to `connection`, which is this one or a data connection, or close it."""
        try:
            if self._peer.gateways:
                tunnel = self._gateway_tunnel = await self._peer.gateways.open_tunnel(self._peer)
                self._tunnel_time = self.loop.time()
                self.attach_socket(tunnel.socket)
                if not self.is_closed:
                    self.set_timer(tunnel.timeout, partial(tunnel.end_late_session, self, "TLS handshake"))
                return
            if proxy := find_proxy(address := self._peer.address):
                stream = await open_tunnel(proxy, address, self.limits, self._resolver)
                self._tunnel_time = self.loop.time()
            else:
                stream = await connect_socket(address, self.limits, self._resolver)
            connection.set_routes(self._peer.list_routes())
            connection.attach_socket(stream)
        except (OSError, UnicodeError, InvalidInputError) as error:
            connection.close(UnavailableError(f"cannot connect: {error}"))
        except Exception as error:
            report_exception(error)
            connection.close(UnavailableError(f"cannot connect: {error!r}"))

    def handle_handshake(self, peer_key: bytes) -> None:
        expected = self._peer.public_key
        if expected not in (peer_key, ANY_SERVER_KEY):
            raise UnexpectedServerKeyError(
                f"the server has public_key={peer_key.hex()}, expected {expected.hex()}"
            )
        self._peer.is_down = False
        if self._gateway_tunnel:
            self._gateway_tunnel.record_handshake()
        if self._tunnel_time is not None:
            self._tunnel_round_trip = min(self.loop.time() - self._tunnel_time, MAX_TUNNEL_ROUND_TRIP_SECONDS)
        self.server_key = peer_key
        self.start_session()
        self.opener.open_connections(self._body_bytes)
        self.handshake_ended.set()

    def read_round_trip(self) -> float:
        """The kernel measures only the way to a proxy. A TLS 1.3 handshake takes one whole round trip."""
        return self._tunnel_round_trip or super().read_round_trip()

    def compute_connection_count(self, body_bytes: int) -> int:
        """A proxy may limit a host's tunnels, and data connections would then lock out other sessions."""
        return super().compute_connection_count(body_bytes) if self._tunnel_time is None else 1

    def _fail(self, error: Exception) -> None:
        if self._gateway_tunnel:
            self._gateway_tunnel.record_failure()
            # The gateway can forge the alert of another release, and none of its errors may be final.
            if isinstance(error, ProtocolVersionError):
                error = UnavailableError(str(error))
        self._is_failure_final = isinstance(error, InvalidInputError)
        super()._fail(error)

    def handle_close(self, error: FedvaultError) -> None:
        peer, limits, now = self._peer, self.limits, self.loop.time()
        # A server that accepts the handshake and then closes must not reset the backoff.
        if self.is_established and now - self._start_time > limits.max_reconnect_backoff:
            peer.backoff = 0.0
        peer.backoff = min(max(2 * peer.backoff, limits.min_reconnect_backoff), limits.max_reconnect_backoff)
        is_reachable = self._probe.is_established if self._probe else self.is_established
        self.is_interrupted = is_reachable and error.code == "unavailable" and not self._is_failure_final
        peer.connection, peer.is_down, peer.reconnect_time = None, True, now + peer.backoff
        try:
            if error.code == "unauthorized" and self._switch_key(peer):
                error, peer.reconnect_time = KeyRefusedError(f"{error}; the next call uses another key"), now
        except Exception as switch_error:
            report_exception(switch_error)
        self.close_error = error
        self._close_probe()
        if tunnel := self._gateway_tunnel:
            if self._calls or not self.is_established:
                tunnel.record_failure()
            if self._calls and error.code == "unavailable":
                set_timeout_cause(str(self.create_close_error()))
            tunnel.close()
        self.opener.close_connections()
        self.connect_task.cancel()
        self.handshake_ended.set()
        for call in list(self._calls.values()):
            outgoing = self.sender.bodies.get(call.call_id)
            call.progress.has_sent_body = outgoing is None or outgoing.offset >= len(outgoing.buffer)
            if body := self.incoming_bodies.get(call.call_id):
                call.progress.reply_ranges = body.list_ranges()
                call.progress.record_kept_bytes(body.received_bytes)
            self.fail_call(call, self.create_close_error())

    def create_close_error(self) -> FedvaultError:
        assert self.close_error is not None
        error, route = self.close_error, self._peer.address
        # A gateway causes no refusal, and callers compare the servers' refusals. So only this error names it.
        if self._gateway_tunnel and error.code == "unavailable":
            route += f" through the gateway {self._gateway_tunnel.gateway_address}"
        return type(error)(f"{route}: {error}", error.code)

    def start_call(
        self,
        payload: bytes,
        body: Buffer,
        into: memoryview | None,
        on_sent: Callable[[], object] | None,
        kind: int = frames.REQUEST,
        progress: CallProgress | None = None,
    ) -> PendingCall:
        if self.is_closed:
            raise self.create_close_error()
        if self.queued_bytes > self.limits.max_queued_bytes:
            raise UnavailableError(f"{self._peer.address}: {self.queued_bytes} bytes are already queued")
        call = PendingCall(loop=self.loop)
        call.connection, call.payload = self, None
        call.progress = progress = progress or CallProgress()
        call.call_id = call_id = self._last_call_id = self._last_call_id + 1
        reply_view = None if into is None else get_byte_view(into)
        request_view = get_byte_view(body) if len(body) else None
        call.body_bytes = 0 if request_view is None else len(request_view)
        self._calls[call_id] = call
        if progress.reply_ranges:
            self.send_frame(frames.RESUME, call_id, frames.encode_ranges(progress.reply_ranges))
        self.send_frame(kind, call_id, payload, call.body_bytes)
        if request_view is not None:
            self.sender.add_body(
                OutgoingBody(call_id, request_view, False, on_sent, is_repeated=progress.is_repeated)
            )
        if reply_view:
            reply_body = self.incoming_bodies[call_id] = IncomingBody(call_id, len(reply_view), reply_view)
            for item in progress.reply_ranges:
                reply_body.add_range(item.start, item.stop)
            call.body_bytes += len(reply_view)
        if call.body_bytes:
            if not self._body_bytes:
                self._peer.rates.start_period(self._peer, self.loop.time())
            self._body_bytes += call.body_bytes
            if self.is_established:
                self.opener.open_connections(self._body_bytes)
        return call

    def end_call(self, call: PendingCall, *, cancel_remote: bool) -> None:
        """Stop using the buffers of `call`."""
        if self._calls.pop(call.call_id, None) is None:
            return
        if call.timer:
            call.timer.cancel()
        if cancel_remote:
            self.send_frame(frames.CANCEL, call.call_id)
        if call.body_bytes:
            self._body_bytes -= call.body_bytes
            if not self._body_bytes:
                self._peer.rates.end_period(self._peer, self.loop.time())
            if body := self.incoming_bodies.pop(call.call_id, None):
                body.close()
            self.sender.drop_body(call.call_id)

    def fail_call(self, call: PendingCall, error: FedvaultError, *, cancel_remote: bool = True) -> None:
        self.end_call(call, cancel_remote=cancel_remote)
        if not call.done():
            call.set_exception(error)

    def start_timer(self, call: PendingCall) -> None:
        if not call.done() and call.progress.deadline < math.inf:
            call.timer = self.loop.call_at(
                call.progress.deadline, self._check_deadline, call, self.received_bytes
            )

    def _have_bodies_advanced(self, progress: CallProgress) -> bool:
        """Only the bodies in progress at the first deadline extend it, so a server cannot starve one call."""
        peer, now = self._peer, self.loop.time()
        for connection in (self, *self.data_connections.values()):
            connection.read_below_watermark()
        byte_rate = (peer.body_bytes - progress.previous_bytes) / max(progress.timeout, 1e-9)
        if progress.end_bytes == math.inf:
            # The minimum rate is fixed at the first timeout. Later, a slow server may be the only peer
            # with a body, and would set its own minimum.
            min_rate = peer.rates.compute_min_rate(now - 2 * progress.timeout, now)
            progress.min_byte_rate = min(progress.min_byte_rate, min_rate)
            progress.end_bytes = peer.body_bytes + self._body_bytes
        return byte_rate >= progress.min_byte_rate and peer.body_bytes <= progress.end_bytes

    def _has_message_advanced(self, call: PendingCall, previous_bytes: int) -> bool:
        if not self.is_receiving_message:
            return False
        # The reply is the current message, or follows it.
        limit_bytes = self.received_bytes + self.parser.missing_bytes + MAX_MESSAGE_BYTES
        call.end_message_bytes = min(call.end_message_bytes, limit_bytes)
        min_bytes = previous_bytes + call.progress.min_message_rate * call.progress.timeout
        return min_bytes <= self.received_bytes <= call.end_message_bytes

    def _check_deadline(self, call: PendingCall, previous_message_bytes: int) -> None:
        progress = call.progress
        if (
            progress.min_byte_rate < math.inf and self._have_bodies_advanced(progress)
        ) or self._has_message_advanced(call, previous_message_bytes):
            progress.deadline, progress.previous_bytes = (
                self.loop.time() + progress.timeout,
                self._peer.body_bytes,
            )
            self.start_timer(call)
        else:
            self.fail_call(call, create_timeout_error(self._peer.address, progress.timeout))

    def handle_frame(self, kind: int, call_id: int, payload: bytes, body_length: int) -> None:
        call, self._peer.is_down = self._calls.get(call_id), False
        if kind == frames.PING:
            return
        if kind == frames.REPLY:
            if call is not None:
                self._peer.refused_keys.clear()
                self._handle_reply(call, payload, body_length)
        elif kind == frames.ACCEPT_BODY:
            if call is not None and call_id in self.sender.bodies:
                ranges = frames.decode_ranges(payload)
                kept_bytes = sum(item.stop - item.start for item in ranges)
                call.progress.record_kept_bytes(min(kept_bytes, call.body_bytes))
                self.sender.accept_body(call_id, ranges)
        elif kind == frames.ACKNOWLEDGE:
            self.handle_acknowledgement(payload)
        elif kind in frames.STREAM_KINDS and self.multiplexer:
            self.multiplexer.handle_frame(kind, call_id, payload, body_length)
        elif kind != frames.ERROR:
            raise InvalidInputError(f"unexpected frame kind={kind}")
        elif call is not None:
            self.fail_call(call, frames.decode_error(payload), cancel_remote=False)
        elif call_id == 0:
            self._is_failure_final = True
            self.close(frames.decode_error(payload))

    def _handle_reply(self, call: PendingCall, payload: bytes, body_length: int) -> None:
        if call.payload is not None:
            raise InvalidInputError(f"second reply to call_id={call.call_id}")
        body = self.incoming_bodies.get(call.call_id)
        expected_length = body.length if body else 0
        if body_length != expected_length:
            message = f"{self._peer.address}: reply body has {body_length} bytes, expected {expected_length}"
            self.fail_call(call, UnavailableError(message))
        elif body and body.received_bytes < body_length:
            call.payload = payload
        else:
            self.end_call(call, cancel_remote=False)
            call.reply_time = time.monotonic()
            call.set_result(payload)

    def count_sent_bytes(self, length: int) -> None:
        self._peer.sent_body_bytes += length

    def find_session_body(self, call_id: int, end: int) -> IncomingBody | None:
        body = self.incoming_bodies.get(call_id)
        # A correct server's piece may precede a REPLY of another length, which will fail only its call.
        if body is None or (end > (body.length or 0) and self._calls[call_id].payload is None):
            return None
        body.check_piece(end)
        return body

    def handle_session_body_progress(self, body: IncomingBody, length: int) -> None:
        self._peer.received_body_bytes += length
        self.turns.charge_time(self.party, -FREE_SECONDS_PER_BODY_BYTE * length)
        if body.received_bytes == body.length and (call := self._calls[body.call_id]).payload is not None:
            self.end_call(call, cancel_remote=False)
            call.set_result(call.payload)


def create_timeout_error(address: str, timeout: float | None) -> UnavailableError:
    return UnavailableError(f"{address}: no reply within the timeout of {timeout:.3g} s", "timeout")
