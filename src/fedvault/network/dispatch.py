"""The server's end of one connection: authorization, request bodies, handler tasks and replies."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING, Any

from blake3 import blake3

from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.encoding import Buffer, decode_typed, encode
from fedvault.network import frames
from fedvault.network.body_sender import OutgoingBody
from fedvault.network.callbacks import report_exception, run_callback
from fedvault.network.frames import get_byte_view
from fedvault.network.incoming_body import IncomingBody, Parts, count_bytes
from fedvault.network.limits import BODY_WINDOW_BYTES, DECODED_SIZE_FACTOR, MAX_DATA_CONNECTIONS
from fedvault.network.quotas import OrganizationUsage
from fedvault.network.session import ControlConnection
from fedvault.network.tls import RECORD_BYTES, ProtocolVersionError

if TYPE_CHECKING:
    from fedvault.network.server import Server

MAX_MISSED_IDLE_PINGS = 3
# Of one session: the bodies of which a piece has overtaken the request.
MAX_EARLY_BODIES = 64
_EMPTY_BODY = memoryview(b"")
# The memory of one `bytes` object in the send queue, apart from its contents.
_QUEUE_ENTRY_BYTES = 64


@dataclass(slots=True)
class Call:
    """A request or notification. `body` is the very object that `allocate_body` returned, now filled.

    `request_bytes` is an upper bound on the memory of `request`. The client has the `kept_ranges` of the
    reply's body, which the connection therefore skips.
    """

    peer_key: bytes
    request: Any
    body: memoryview = _EMPTY_BODY
    request_bytes: int = 0
    peer_address: str = ""
    kept_ranges: list[range] = field(default_factory=list)


@dataclass(slots=True)
class Reply:
    """A handler's result with a bulk `body`.

    `on_sent` is called exactly once, when `body` is no longer referenced, whether or not it was delivered.
    """

    value: object
    body: Buffer = b""
    on_sent: Callable[[], object] | None = None


class ServerConnection(ControlConnection):
    """An accepted connection. `source` identifies the network that `peer_address` belongs to.

    It starts a session of its own, which it gives up if its first frame is JOIN.
    """

    def __init__(self, server: "Server", source: bytes, peer_address: str) -> None:
        super().__init__(server.context, server.limits, server.turns)
        self.source, self._peer_address = source, peer_address
        self.peer_key = self.session_id = b""
        self.may_forward = False
        # The organization's shared usage replaces this one when the connection is admitted.
        self.usage = OrganizationUsage("")
        # This connection's parts of the counts in `usage`.
        self._call_count = self._buffered_bytes = 0
        self._server = server
        self._last_call_id = 0
        # Notifications have no call id on the wire; negative ids identify their tasks.
        self._last_notification_id = 0
        # The allocation or handler task of each call that has not been cancelled.
        self._tasks: dict[int, asyncio.Future[Any]] = {}
        self._running_task_count = 0
        # The sum of `Call.request_bytes` over the running tasks and `_uploads`.
        self._request_bytes = 0
        # Calls whose handler has not started because the body is incomplete.
        self._uploads: dict[int, Call] = {}
        self._spooled_bytes = 0
        self._can_join = True
        # From the latest RESUME.
        self._resumed_call_id, self._kept_ranges = 0, list[range]()
        self._is_body_timer_set = False
        self._reply_timer: asyncio.TimerHandle | None = None

    def handle_handshake(self, peer_key: bytes) -> None:
        self.peer_key = peer_key
        self.start_session()
        version, versions = self._tls.get_version(), self.context.versions
        if version not in versions:
            message = f"the server uses protocol {versions[0].decode()} and this client {version.decode()}"
            self.refuse(ProtocolVersionError(f"{message}; install the same fedvault release on both"))
        elif identity := self._server.find_identity(peer_key):
            self.usage, self.party = self._server.get_usage(identity.organization), identity.organization
            self.session_id = self.export_session_id()
            self._server.admit_connection(self)
            return
        else:
            self._refuse_key()
        self._server.add_refused_connection(self)

    def _check_authorization(self) -> bool:
        identity = self._server.find_identity(self.peer_key)
        if identity and identity.organization == self.usage.organization:
            return True
        self._refuse_key()
        return False

    def _refuse_key(self) -> None:
        cause = self._server.explain_refusal(self.peer_key)
        self.refuse(RefusedError(f"public_key={self.peer_key.hex()} is not authorized: {cause}"))

    def refuse(self, error: FedvaultError) -> None:
        """End every call, tell the client `error`, and close soon. Nothing more is parsed."""
        run_callback(self._server.on_refusal, self.peer_key, self._peer_address, error)
        self.parser.stop()
        self._cancel_calls()
        self.close_data_connections()
        self.send_frame(frames.ERROR, 0, frames.encode_error(error))
        if self.multiplexer:
            self.multiplexer.close(str(error))
        self.close_after(self.limits.refusal_timeout, error)

    def update_usage(self) -> None:
        super().update_usage()
        if self.index and self.control:
            self.control.update_usage()
        usage, partial_frame = self.usage, self.parser.partial
        call_count = self._running_task_count + len(self._uploads) + len(self.sender.bodies)
        buffered_bytes = self._spooled_bytes + self._request_bytes
        if self.multiplexer:
            buffered_bytes += self.multiplexer.buffered_bytes
        if partial_frame:
            buffered_bytes += len(partial_frame)
        if self.queued_bytes:
            buffered_bytes += self.queued_bytes + _QUEUE_ENTRY_BYTES * len(self._queue)
        usage.call_count += call_count - self._call_count
        usage.buffered_bytes += buffered_bytes - self._buffered_bytes
        self._call_count, self._buffered_bytes = call_count, buffered_bytes
        limit = self.limits.max_buffered_bytes_per_organization
        if usage.buffered_bytes > limit and not self.is_closed:
            # The requests of connections that are already closed are freed without closing any other.
            connections = sorted(self.usage.connections, key=lambda connection: connection._buffered_bytes)
            while sum(connection._buffered_bytes for connection in connections) > limit:
                connections.pop().close(UnavailableError(f"the organization has over {limit} bytes buffered"))

    def _check_capacity(self) -> None:
        """Raise UnavailableError if the connection may not start another call."""
        usage, limits = self.usage, self.limits
        if self._call_count >= limits.max_server_calls:
            raise UnavailableError(f"{self._call_count} calls are already in progress", "no_capacity")
        if usage.call_count >= limits.max_calls_per_organization:
            message = f"{usage.organization} already has {usage.call_count} calls in progress"
            raise UnavailableError(message, "no_capacity")
        self._check_buffered_bytes(limits.max_buffered_bytes_per_organization)

    def _check_buffered_bytes(self, limit: int) -> None:
        if self.usage.buffered_bytes > limit:
            message = f"{self.usage.buffered_bytes} bytes are already buffered for {self.usage.organization}"
            raise UnavailableError(message, "no_capacity")

    @property
    def is_waiting_for_peer(self) -> bool:
        """An unsent reply holds memory, and a slot of the client's organization."""
        return bool(self.sender.bodies or self.queued_bytes)

    def is_peer_dead(self) -> bool:
        return self.liveness.silent_seconds >= self.limits.dead_peer_timeout or (
            self.liveness.idle_check_count >= MAX_MISSED_IDLE_PINGS
        )

    def handle_close(self, error: FedvaultError) -> None:
        if self._reply_timer:
            self._reply_timer.cancel()
        self._cancel_calls()
        self._server.remove_connection(self)
        self.update_usage()

    def handle_frame(self, kind: int, call_id: int, payload: bytes, body_length: int) -> None:
        can_join, self._can_join = self._can_join, False
        if kind == frames.PING:
            return
        if self.index:
            raise InvalidInputError(f"unexpected frame kind={kind} on a data connection")
        if kind == frames.NOTIFICATION:
            call_id = self._last_notification_id = self._last_notification_id - 1
            body_length = 0
        elif kind == frames.REQUEST and call_id > self._last_call_id:
            self._last_call_id = call_id
        elif kind == frames.RESUME:
            self._resumed_call_id, self._kept_ranges = call_id, frames.decode_ranges(payload)
            return
        elif kind == frames.CANCEL:
            self._cancel_call(call_id)
            return
        elif kind == frames.ECHO:
            if self._check_authorization():
                self.send_frame(frames.REPLY, call_id, frames.CLOCK.pack(time.monotonic_ns()))
            return
        elif kind == frames.ACKNOWLEDGE:
            self.handle_acknowledgement(payload)
            return
        elif kind in frames.STREAM_KINDS:
            self._handle_stream_frame(kind, call_id, payload, body_length)
            return
        elif kind == frames.TUNNEL and can_join:
            self._start_tunnel()
            return
        elif kind == frames.JOIN and can_join:
            self._join(payload, call_id)
            return
        else:
            raise InvalidInputError(f"unexpected frame: kind={kind}, call_id={call_id}")
        self.update_usage()
        if self.is_closed or not self._check_authorization():
            return
        try:
            self._check_capacity()
            request = decode_typed(payload, self._server.request_type)
        except FedvaultError as error:
            self._fail_call(call_id, error)
            return
        call = Call(
            self.peer_key, request, _EMPTY_BODY, DECODED_SIZE_FACTOR * len(payload), self._peer_address
        )
        if call_id == self._resumed_call_id:
            call.kept_ranges = self._kept_ranges
            call.request_bytes += DECODED_SIZE_FACTOR * frames.RANGE.size * len(call.kept_ranges)
        if body_length:
            self._start_upload(call_id, call, body_length)
        else:
            self._run_handler(call_id, call)

    def _handle_stream_frame(self, kind: int, stream_id: int, payload: bytes, body_length: int) -> None:
        try:
            if (gateway := self._server.gateway) is None:
                raise UnavailableError("this server is no gateway")
            if not self.may_forward:
                raise UnavailableError("this port forwards only through the gateway route")
            member = gateway.check_member(self.peer_key)
        except FedvaultError as error:
            self.refuse(error)
            return
        self.multiplexer = self.multiplexer or gateway.create_multiplexer(self, member)
        if kind == frames.STREAM_OPEN:
            gateway.open_stream(self.multiplexer, member, stream_id, payload)
        else:
            self.multiplexer.handle_frame(kind, stream_id, payload, body_length)

    def _start_tunnel(self) -> None:
        """A gateway has checked this server's key. Its client then authenticates like any new peer."""
        self.send_frame(frames.TUNNEL, 0)
        self.flush()
        if not self.is_closed:
            self._server.accept_connection(self.detach_socket())

    def _join(self, session_id: bytes, index: int) -> None:
        self._server.sessions.pop(self.session_id, None)
        control = self._server.sessions.get(session_id)
        if control is None or control.peer_key != self.peer_key or control.parser.is_stopped:
            raise InvalidInputError("this key has no session with the id of the JOIN")
        joined = control.data_connections
        if not index or index in joined or len(joined) >= MAX_DATA_CONNECTIONS:
            raise InvalidInputError(f"index={index} cannot join {len(joined)} data connections")
        if control._check_authorization():
            self.liveness.stop()
            control._can_join = False
            self.usage.data_connections[self] = None
            self.join_session(control, index)
        else:
            self._refuse_key()

    def _run_handler(self, call_id: int, call: Call) -> None:
        try:
            result = self._server.handler(call)
        except Exception as error:
            self._fail_call(call_id, error)
            return
        if hasattr(result, "__await__"):
            self._start_task(
                call_id, call, result, partial(self._send_reply, call.kept_ranges), _discard_result
            )
        elif result is not None or call_id > 0:
            self._send_reply(call.kept_ranges, call_id, result)

    def _start_task(
        self,
        call_id: int,
        call: Call,
        awaitable: Awaitable[Any],
        use_result: Callable[[int, Any], None],
        discard_result: Callable[[Any], None],
    ) -> None:
        task = self._tasks[call_id] = asyncio.ensure_future(awaitable, loop=self.loop)
        self._running_task_count += 1
        self._request_bytes += call.request_bytes
        self._server.tasks.add(task)
        task.add_done_callback(
            partial(self._finish_task, call_id, call.request_bytes, use_result, discard_result)
        )

    def _finish_task(
        self,
        call_id: int,
        request_bytes: int,
        use_result: Callable[[int, Any], None],
        discard_result: Callable[[Any], None],
        task: asyncio.Future[Any],
    ) -> None:
        self._running_task_count -= 1
        self._request_bytes -= request_bytes
        self._server.tasks.discard(task)
        start_time = self.turns.read_clock()
        try:
            self._deliver_outcome(call_id, use_result, discard_result, task)
        except Exception as error:
            self._fail(error)
        self.turns.finish_step(self.party, start_time)
        self.update_usage()

    def _deliver_outcome(
        self,
        call_id: int,
        use_result: Callable[[int, Any], None],
        discard_result: Callable[[Any], None],
        task: asyncio.Future[Any],
    ) -> None:
        is_active = self._tasks.pop(call_id, None) is not None
        error = UnavailableError("the handler was cancelled") if task.cancelled() else task.exception()
        # A key that was removed while the handler waited gets no result. It gets no error either, because
        # the removal may have caused that, and only the key's refusal makes the client offer its next key.
        is_deliverable = is_active and self._check_authorization()
        if error is not None:
            if is_deliverable:
                self._fail_call(call_id, error)
            else:
                report_exception(error)
        elif is_deliverable:
            use_result(call_id, task.result())
        else:
            discard_result(task.result())

    def _send_reply(self, kept_ranges: list[range], call_id: int, result: object) -> None:
        if call_id < 0 or self.parser.is_stopped:
            _discard_result(result)
            return
        reply = result if isinstance(result, Reply) else None
        try:
            payload = frames.encode_message(result if reply is None else reply.value)
            if len(payload) > RECORD_BYTES:
                # The other half is left for requests, so that slow readers get no connection closed.
                self._check_buffered_bytes(self.limits.max_buffered_bytes_per_organization // 2)
            body = _EMPTY_BODY if reply is None else get_byte_view(reply.body)
        except Exception as error:
            self._fail_call(call_id, error)
            _discard_result(result)
            return
        self.send_frame(frames.REPLY, call_id, payload, len(body))
        if reply is not None:
            if not body:
                run_callback(reply.on_sent)
                return
            self.sender.add_body(
                OutgoingBody(
                    call_id, body, is_accepted=True, on_released=reply.on_sent, kept_ranges=kept_ranges
                )
            )
            if self._reply_timer is None:
                self._check_reply_age(set())

    def _check_reply_age(self, previous_call_ids: set[int]) -> None:
        """Close the connection if a reply body of the previous check is still unsent."""
        timeout, call_ids, self._reply_timer = self.limits.reply_timeout, set(self.sender.bodies), None
        if call_ids & previous_call_ids:
            self.close(UnavailableError(f"a reply body was not read within {timeout} s", "timeout"))
        elif call_ids and not self.is_closed:
            self._reply_timer = self.loop.call_later(timeout, self._check_reply_age, call_ids)

    def _fail_call(self, call_id: int, error: BaseException) -> None:
        reported_error = report_exception(error)
        run_callback(self._server.on_refusal, self.peer_key, self._peer_address, reported_error)
        if call_id > 0:
            self._cancel_call(call_id)
            self.send_frame(frames.ERROR, call_id, frames.encode_error(reported_error))

    def _compute_body_id(self, call: Call, length: int) -> bytes:
        return blake3(encode((self.peer_key, self._server.identify_body(call.request), length))).digest()

    def _take_kept_parts(self, call: Call, length: int) -> Parts:
        """Return what another session has received. The client may see its end long before this server."""
        interrupted = self._server.interrupted_bodies
        others = [
            (other_call, body)
            for other in self.usage.connections
            if other is not self and other.peer_key == self.peer_key
            for call_id, other_call in other._uploads.items()
            if (body := other.incoming_bodies[call_id]).buffer is not None and body.length == length
        ]
        if not others and self.usage.organization not in interrupted.byte_counts:
            return []
        body_id = self._compute_body_id(call, length)
        parts = interrupted.take_parts(body_id)
        for other_call, body in reversed(others):
            if (
                body.received_bytes > count_bytes(parts)
                and self._compute_body_id(other_call, length) == body_id
            ):
                parts = body.copy_parts()
        return parts

    def _cancel_calls(self) -> None:
        for call_id, call in self._uploads.items():
            if (body := self.incoming_bodies[call_id]).buffer is not None and body.received_bytes:
                body_id = self._compute_body_id(call, len(body.buffer))
                self._server.interrupted_bodies.put_parts(self.usage.organization, body_id, body.copy_parts())
        for call_id in (*self._tasks, *self.incoming_bodies, *self.sender.bodies):
            self._cancel_call(call_id)

    def _cancel_call(self, call_id: int) -> None:
        if (task := self._tasks.pop(call_id, None)) is not None:
            # A coroutine cancelled before its first step never runs its `finally`, which may free a buffer.
            self.loop.call_soon(task.cancel)
        if (body := self.incoming_bodies.pop(call_id, None)) is not None:
            has_buffer = body.buffer is not None
            self._spooled_bytes -= len(body.spool or b"")
            body.close()
            if (call := self._uploads.pop(call_id, None)) is not None:
                self._request_bytes -= call.request_bytes
                if has_buffer:
                    self._abandon_buffer(call, call.body)
        self.sender.drop_body(call_id)

    def _abandon_buffer(self, call: Call, buffer: memoryview) -> None:
        run_callback(self._server.on_body_abandoned, call.peer_key, call.request, buffer)

    def _start_upload(self, call_id: int, call: Call, length: int) -> None:
        body = self.incoming_bodies.setdefault(call_id, IncomingBody(call_id, length, spool=bytearray()))
        body.length = length
        body.check_piece(len(body.spool or b""))
        try:
            if self._server.allocate_body is None:
                raise InvalidInputError(f"this server accepts no request body; got length={length}")
            buffer = self._server.allocate_body(call.peer_key, call.request, length)
        except Exception as error:
            self._fail_call(call_id, error)
            return
        self._uploads[call_id] = call
        self._request_bytes += call.request_bytes
        if isinstance(buffer, Awaitable):
            self._start_task(call_id, call, buffer, self._accept_upload, partial(self._abandon_buffer, call))
        else:
            self._accept_upload(call_id, buffer)

    def _accept_upload(self, call_id: int, buffer: memoryview) -> None:
        call, body = self._uploads[call_id], self.incoming_bodies[call_id]
        try:
            view = get_byte_view(buffer)
            if len(view) != body.length:
                raise AssertionError(f"allocate_body returned {len(view)} bytes, expected {body.length}")
            spool = body.spool or b""
            view[: len(spool)] = spool
            kept_ranges = []
            for start, part in self._take_kept_parts(call, len(view)):
                view[start : start + len(part)] = part
                body.add_range(start, start + len(part))
                kept_ranges.append(range(start, start + len(part)))
        except Exception as error:
            self._fail_call(call_id, error)
            self._abandon_buffer(call, buffer)
            return
        self._spooled_bytes -= len(spool)
        call.body, body.buffer, body.spool = buffer, view, None
        self.send_acknowledgements()
        self.send_frame(frames.ACCEPT_BODY, call_id, frames.encode_ranges(kept_ranges))
        if not self._is_body_timer_set:
            self._check_body_rate(None, 0)
        self.handle_session_body_progress(body, 0)

    def find_session_body(self, call_id: int, end: int) -> IncomingBody | None:
        self._can_join = False
        body = self.incoming_bodies.get(call_id)
        if body is None:
            if call_id <= self._last_call_id:
                return None
            if len(self.incoming_bodies) - len(self._uploads) >= MAX_EARLY_BODIES:
                raise InvalidInputError(f"more than {MAX_EARLY_BODIES} bodies precede their requests")
            body = self.incoming_bodies[call_id] = IncomingBody(call_id, None, spool=bytearray())
        body.check_piece(end)
        if body.spool is not None and (added_bytes := end - len(body.spool)) > 0:
            # A correct client's pieces exceed the window if they overtake a CANCEL. It then repeats them.
            if self._spooled_bytes + added_bytes > BODY_WINDOW_BYTES:
                raise InvalidInputError(f"more than {BODY_WINDOW_BYTES} body bytes sent before acceptance")
            self._spooled_bytes += added_bytes
            body.spool += bytes(added_bytes)
        return body

    def handle_session_body_progress(self, body: IncomingBody, length: int) -> None:
        if body.received_bytes == body.length and body.buffer is not None:
            body.close()
            del self.incoming_bodies[body.call_id]
            call = self._uploads.pop(body.call_id)
            self._request_bytes -= call.request_bytes
            if self._check_authorization():
                self._run_handler(body.call_id, call)
            else:
                self._abandon_buffer(call, call.body)

    def _check_body_rate(self, previous_body: IncomingBody | None, previous_bytes: int) -> None:
        """Refuse a client that holds buffers without filling them. Only its oldest body has to advance."""
        limits = self.limits
        if previous_body is not None:
            for connection in list(self.data_connections.values()):
                connection.read_below_watermark()
        body = next((body for body in self.incoming_bodies.values() if body.buffer is not None), None)
        self._is_body_timer_set = body is not None
        if body is None:
            return
        is_slow = body is previous_body and body.received_bytes - previous_bytes < limits.min_body_bytes
        # While the connection waits for a turn, the missing bytes may be in this server's socket.
        if is_slow and not self.is_waiting_for_turn:
            message = f"fewer than {limits.min_body_bytes} body bytes arrived in {limits.body_timeout} s"
            self.refuse(UnavailableError(message, "timeout"))
        else:
            self.set_timer(limits.body_timeout, partial(self._check_body_rate, body, body.received_bytes))


def _discard_result(result: object) -> None:
    if isinstance(result, Reply):
        run_callback(result.on_sent)
