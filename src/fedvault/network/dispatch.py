"""The server's end of one connection: authorization, request bodies, handler tasks and replies."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING, Any

from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.encoding import Buffer, decode_union
from fedvault.network import frames
from fedvault.network.connection import Connection, report_exception, run_callback
from fedvault.network.frames import IncomingBody, OutgoingBody, get_byte_view
from fedvault.network.limits import BODY_WINDOW_BYTES
from fedvault.network.tls import CHUNK_BYTES

if TYPE_CHECKING:
    from fedvault.network.server import Server

_EMPTY_BODY = memoryview(b"")


@dataclass(slots=True)
class Call:
    """A request or notification. `body` is the very object that `allocate_body` returned, now filled."""

    peer_key: bytes
    request: Any
    body: memoryview = _EMPTY_BODY


@dataclass(slots=True)
class Reply:
    """A handler's result with a bulk `body`.

    `on_sent` is called exactly once, when `body` is no longer referenced, whether or not it was delivered.
    """

    value: object
    body: Buffer = b""
    on_sent: Callable[[], object] | None = None


class ServerConnection(Connection):
    def __init__(self, server: "Server") -> None:
        super().__init__(server.context, server.limits)
        self.peer_key = b""
        self._server = server
        self._last_call_id = 0
        # Notifications have no call id on the wire; negative ids identify their tasks.
        self._last_notification_id = 0
        # The allocation or handler task of each call that has not been cancelled.
        self._tasks: dict[int, asyncio.Future[Any]] = {}
        self._running_task_count = 0
        # Calls whose handler has not started because the body is incomplete.
        self._uploads: dict[int, Call] = {}
        self._spooled_bytes = 0
        self._is_body_timer_set = False

    def handle_handshake(self, peer_key: bytes) -> None:
        self.peer_key = peer_key
        if self._check_authorization():
            self._server.admit_connection(self)

    def _check_authorization(self) -> bool:
        if self._server.is_authorized(self.peer_key):
            return True
        cause = "it is replaced or not on the ledger, or its owner is suspended, removed or lacks the role"
        self.refuse(RefusedError(f"public_key={self.peer_key.hex()} is not authorized: {cause}"))
        return False

    def refuse(self, error: FedvaultError) -> None:
        """End every call, tell the client `error`, and close soon. Nothing more is parsed."""
        self.parser.is_stopped = True
        self._cancel_calls()
        self.send_frame(frames.ERROR, 0, frames.encode_error(error))
        self.close_after(self.limits.refusal_timeout, error)
        self._server.demote_connection(self)

    @property
    def buffered_bytes(self) -> int:
        return self.parser.partial_bytes + self._spooled_bytes + self.queued_bytes

    def check_buffered_bytes(self) -> None:
        byte_count = self._server.count_buffered_bytes(self.peer_key)
        if byte_count > self.limits.max_buffered_bytes_per_key:
            raise UnavailableError(f"{byte_count} bytes are already buffered for this key", "no_capacity")

    def handle_close(self, error: FedvaultError) -> None:
        self._cancel_calls()
        self._server.remove_connection(self)

    def handle_frame(self, kind: int, call_id: int, payload: bytes, body_length: int) -> None:
        if kind == frames.NOTIFICATION:
            call_id = self._last_notification_id = self._last_notification_id - 1
            body_length = 0
        elif kind == frames.REQUEST and call_id > self._last_call_id:
            self._last_call_id = call_id
            # Refusals are queued too, so a client that never reads would otherwise grow the queue forever.
            if len(self._queue) > 8 * self.limits.max_server_calls:
                raise UnavailableError("the client sends requests without reading the replies")
        elif kind == frames.CANCEL:
            self._cancel_call(call_id)
            return
        else:
            raise InvalidInputError(f"unexpected frame: kind={kind}, call_id={call_id}")
        if not self._check_authorization():
            return
        try:
            call_count = self._running_task_count + len(self._uploads) + len(self.outgoing_bodies)
            if call_count >= self.limits.max_server_calls:
                raise UnavailableError(f"{call_count} calls are already in progress", "no_capacity")
            call = Call(self.peer_key, decode_union(payload, self._server.request_type))
        except FedvaultError as error:
            self._fail_call(call_id, error)
            return
        if body_length:
            self._start_upload(call_id, call, body_length)
        else:
            self._run_handler(call_id, call)

    def _run_handler(self, call_id: int, call: Call) -> None:
        try:
            result = self._server.handler(call)
        except Exception as error:
            self._fail_call(call_id, error)
            return
        if hasattr(result, "__await__"):
            self._start_task(call_id, result, self._send_reply, _discard_result)
        elif result is not None or call_id > 0:
            self._send_reply(call_id, result)

    def _start_task(
        self,
        call_id: int,
        awaitable: Awaitable[Any],
        use_result: Callable[[int, Any], None],
        discard_result: Callable[[Any], None],
    ) -> None:
        task = self._tasks[call_id] = asyncio.ensure_future(awaitable, loop=self.loop)
        self._running_task_count += 1
        self._server.tasks.add(task)
        task.add_done_callback(partial(self._finish_task, call_id, use_result, discard_result))

    def _finish_task(
        self,
        call_id: int,
        use_result: Callable[[int, Any], None],
        discard_result: Callable[[Any], None],
        task: asyncio.Future[Any],
    ) -> None:
        self._running_task_count -= 1
        self._server.tasks.discard(task)
        is_active = self._tasks.pop(call_id, None) is not None
        error = UnavailableError("the handler was cancelled") if task.cancelled() else task.exception()
        if error is not None:
            if is_active:
                self._fail_call(call_id, error)
            else:
                report_exception(error)
        # A long poll must not deliver its result to a key that was removed while it waited.
        elif is_active and self._check_authorization():
            use_result(call_id, task.result())
        else:
            discard_result(task.result())

    def _send_reply(self, call_id: int, result: object) -> None:
        if call_id < 0 or self.parser.is_stopped:
            _discard_result(result)
            return
        reply = result if isinstance(result, Reply) else None
        try:
            payload = frames.encode_message(result if reply is None else reply.value)
            if self.queued_bytes + len(payload) > CHUNK_BYTES:
                self.check_buffered_bytes()
            body = _EMPTY_BODY if reply is None else get_byte_view(reply.body)
        except Exception as error:
            self._fail_call(call_id, error)
            _discard_result(result)
            return
        self.send_frame(frames.REPLY, call_id, payload, len(body))
        if reply is not None:
            self.outgoing_bodies[call_id] = OutgoingBody(body, is_accepted=True, on_sent=reply.on_sent)
            if not body:
                self.drop_body(call_id)

    def _fail_call(self, call_id: int, error: BaseException) -> None:
        reported_error = report_exception(error)
        if call_id > 0:
            self._cancel_call(call_id)
            self.send_frame(frames.ERROR, call_id, frames.encode_error(reported_error))

    def _cancel_calls(self) -> None:
        for call_id in (*self._tasks, *self._uploads, *self.outgoing_bodies):
            self._cancel_call(call_id)

    def _cancel_call(self, call_id: int) -> None:
        if (task := self._tasks.pop(call_id, None)) is not None:
            # A coroutine cancelled before its first step never runs its `finally`, which may free a buffer.
            self.loop.call_soon(task.cancel)
        if (call := self._uploads.pop(call_id, None)) is not None:
            body = self.parser.bodies.pop(call_id)
            if body.buffer is None:
                self._spooled_bytes -= body.offset
            else:
                body.buffer.release()
                self._abandon_buffer(call, call.body)
        self.drop_body(call_id)

    def _abandon_buffer(self, call: Call, buffer: memoryview) -> None:
        run_callback(self._server.on_body_abandoned, call.peer_key, call.request, buffer)

    def _start_upload(self, call_id: int, call: Call, length: int) -> None:
        try:
            if self._server.allocate_body is None:
                raise InvalidInputError(f"this server accepts no request body; got length={length}")
            buffer = self._server.allocate_body(call.peer_key, call.request, length)
        except Exception as error:
            self._fail_call(call_id, error)
            return
        self._uploads[call_id] = call
        self.parser.bodies[call_id] = IncomingBody(call_id, length, spool=bytearray())
        if isinstance(buffer, Awaitable):
            self._start_task(call_id, buffer, self._accept_upload, partial(self._abandon_buffer, call))
        else:
            self._accept_upload(call_id, buffer)

    def _accept_upload(self, call_id: int, buffer: memoryview) -> None:
        call, body = self._uploads[call_id], self.parser.bodies[call_id]
        try:
            view = get_byte_view(buffer)
            if len(view) != body.length:
                raise AssertionError(f"allocate_body returned {len(view)} bytes, expected {body.length}")
            view[: body.offset] = body.spool or b""
        except Exception as error:
            self._fail_call(call_id, error)
            self._abandon_buffer(call, buffer)
            return
        self._spooled_bytes -= body.offset
        call.body, body.buffer, body.spool = buffer, view, None
        self.send_frame(frames.ACCEPT_BODY, call_id)
        if not self._is_body_timer_set:
            self._check_body_rate(None, 0)
        self.handle_body_progress(body, 0)

    def handle_body_progress(self, body: IncomingBody, length: int) -> None:
        if body.buffer is None:
            self._spooled_bytes += length
            if self._spooled_bytes > BODY_WINDOW_BYTES:
                raise InvalidInputError(f"more than {BODY_WINDOW_BYTES} body bytes sent before acceptance")
            self.check_buffered_bytes()
        elif body.offset == body.length:
            body.buffer.release()
            del self.parser.bodies[body.call_id]
            call = self._uploads.pop(body.call_id)
            if self._check_authorization():
                self._run_handler(body.call_id, call)
            else:
                self._abandon_buffer(call, call.body)

    def _check_body_rate(self, previous_body: IncomingBody | None, previous_offset: int) -> None:
        """Refuse a client that holds buffers without filling them. Only its oldest body has to advance."""
        limits = self.limits
        body = next((body for body in self.parser.bodies.values() if body.buffer is not None), None)
        self._is_body_timer_set = body is not None
        if body is None:
            return
        if body is previous_body and body.offset - previous_offset < limits.min_body_bytes:
            message = f"fewer than {limits.min_body_bytes} body bytes arrived in {limits.body_timeout} s"
            self.refuse(UnavailableError(message, "timeout"))
        else:
            self.set_timer(limits.body_timeout, partial(self._check_body_rate, body, body.offset))


def _discard_result(result: object) -> None:
    if isinstance(result, Reply):
        run_callback(result.on_sent)
