"""What both ends of a connection share: the socket, the handshake, and the order in which frames are sent.

Messages are sent in order, and before any body. Bodies are sent oldest first, one fragment at a time. A
fragment is encrypted in one synchronous step, so dropping a body between two steps leaves the stream intact.
"""

import asyncio
import logging
import socket
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from fedvault.errors import DurabilityError, FedvaultError, UnavailableError
from fedvault.formats.encoding import Buffer
from fedvault.network.frames import DATA, HEADER, FrameParser, IncomingBody, OutgoingBody
from fedvault.network.limits import BODY_WINDOW_BYTES, Limits
from fedvault.network.sockets import read_round_trip
from fedvault.network.tls import CHUNK_BYTES, RECORD_BYTES, ProtocolVersionError, TlsContext, TlsSession
from fedvault.network.turns import TurnQueue
from fedvault.runtime.loop import stop_process

# Chunks that one connection moves before the event loop serves the others.
CHUNKS_PER_EVENT = 4
# The watermark is below `Limits.min_body_bytes`, so that the server sees a slow upload advance.
MAX_LOW_WATERMARK_BYTES = 128 << 10

logger = logging.getLogger(__name__)


def report_exception(error: BaseException) -> FedvaultError:
    """Return what to tell the peer about `error`. Log a bug, and stop the process on a DurabilityError."""
    if isinstance(error, DurabilityError):
        stop_process(error)
    if isinstance(error, BaseExceptionGroup):
        return [report_exception(member) for member in error.exceptions][0]  # noqa: RUF015
    if isinstance(error, FedvaultError):
        return error
    logger.error("unexpected exception in a connection", exc_info=error)
    return UnavailableError("internal error; see the node's log")


def run_callback(callback: Callable[..., object] | None, *arguments: object) -> None:
    """Call a service's `callback`, if there is one, without letting it disturb the connection."""
    if callback is not None:
        try:
            callback(*arguments)
        except Exception as error:
            report_exception(error)


class Connection(ABC):
    """One end of a TLS connection. Frames may be queued before the socket is attached.

    Once it has a `party`, its reads are charged to that party of `turns`.
    """

    def __init__(self, context: TlsContext, limits: Limits, turns: TurnQueue, party: str = "") -> None:
        self.loop = asyncio.get_running_loop()
        self.limits, self.turns, self.party = limits, turns, party
        self.is_established = False
        self.is_closed = False
        self.queued_bytes = 0
        self.received_bytes = 0
        self.parser = FrameParser()
        self.outgoing_bodies: dict[int, OutgoingBody] = {}
        self._context = context
        self._session = TlsSession(context)
        self._socket: socket.socket
        self._descriptor = -1
        self._timer: asyncio.TimerHandle | None = None
        self._queue: deque[Buffer] = deque()
        self._low_watermark = 1
        self._window_bytes = BODY_WINDOW_BYTES
        self._unsent: memoryview | None = None
        # While true, a flush is certain to follow: it is scheduled, or waits for the handshake or the socket.
        self._is_flush_pending = True
        self._is_writer_registered = False
        # Pending while reading is paused, and done while this connection uses its turn.
        self._turn: asyncio.Future[None] | None = None

    @abstractmethod
    def handle_handshake(self, peer_key: bytes) -> None:
        """Accept `peer_key`, or raise FedvaultError to close the connection before anything more is sent."""

    @abstractmethod
    def handle_frame(self, kind: int, call_id: int, payload: bytes, body_length: int) -> None: ...

    @abstractmethod
    def handle_body_progress(self, body: IncomingBody, length: int) -> None: ...

    @abstractmethod
    def update_usage(self) -> None:
        """Account for the buffers after a read or a flush. This may close the connection."""

    @abstractmethod
    def handle_close(self, error: FedvaultError) -> None: ...

    def attach_socket(self, stream: socket.socket) -> None:
        """Take ownership of the connected `stream` and start the handshake."""
        self._socket, self._descriptor = stream, stream.fileno()
        self.loop.add_reader(self._descriptor, self._read)
        timeout = self.limits.handshake_timeout
        self.close_after(timeout, UnavailableError(f"no TLS handshake within {timeout} s"))
        if not self._context.is_server:
            try:
                self._advance_handshake()
            except Exception as error:
                self._fail(error)

    def read_round_trip(self) -> float:
        return read_round_trip(self._socket)

    def set_timer(self, delay: float, callback: Callable[[], object]) -> None:
        """Replace the connection's only timer."""
        self.cancel_timer()
        self._timer = self.loop.call_later(delay, callback)

    def cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def close_after(self, delay: float, error: FedvaultError) -> None:
        self.set_timer(delay, lambda: self.close(error))

    def close(self, error: FedvaultError) -> None:
        """Close at once, and end every call with `error`."""
        if self.is_closed:
            return
        self.is_closed = self._is_flush_pending = True
        self.parser.stop()
        self.cancel_timer()
        if self._turn:
            self._turn.cancel()
        if self._descriptor >= 0:
            self.loop.remove_reader(self._descriptor)
            self.loop.remove_writer(self._descriptor)
            self._socket.close()
        self._queue.clear()
        self._unsent, self.queued_bytes = None, 0
        for call_id in list(self.outgoing_bodies):
            self.drop_body(call_id)
        self.handle_close(error)

    def _fail(self, error: Exception) -> None:
        if isinstance(error, UnavailableError | ProtocolVersionError):
            self.close(error)
        elif isinstance(error, OSError | FedvaultError):
            self.close(UnavailableError(str(error)))
        else:
            self.close(report_exception(error))

    def _advance_handshake(self) -> None:
        try:
            peer_key = self._session.advance_handshake()
        except FedvaultError:
            # The alert tells the peer why the handshake failed.
            with suppress(OSError):
                self._socket.send(self._context.output_buffer[: self._session.read_output()])
            raise
        if peer_key is not None:
            self.cancel_timer()
            self.handle_handshake(peer_key)
            self.is_established = True
        if length := self._session.read_output():
            self._unsent = memoryview(bytes(self._unsent or b"") + self._context.output_buffer[:length])
        self.flush()

    def _read(self) -> None:
        try:
            for _ in range(CHUNKS_PER_EVENT):
                if self._read_chunk_in_turn() < CHUNK_BYTES or self.is_closed:
                    break
            if not self.is_closed and (self.parser.fragment_bytes or self._low_watermark > 1):
                self._update_low_watermark()
        except Exception as error:
            self._fail(error)

    def _update_low_watermark(self) -> None:
        """Sleep until most of the current fragment has arrived, instead of waking for each packet.

        No other frame can precede the end of the fragment, so this delays nothing. OpenSSL may already hold
        up to one record of it.
        """
        low_watermark = max(1, min(self.parser.fragment_bytes - RECORD_BYTES, MAX_LOW_WATERMARK_BYTES))
        if low_watermark != self._low_watermark:
            self._low_watermark = low_watermark
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, low_watermark)

    def _read_chunk_in_turn(self) -> int:
        max_bytes = CHUNK_BYTES
        if not self.party:
            return self._read_chunk(max_bytes)
        if self._turn and self._turn.done():
            # A turn covers the rest of the current frame, and one TLS record of further frames.
            self._turn, max_bytes = None, min(max_bytes, self.parser.missing_bytes + RECORD_BYTES)
        elif self.turns.is_over_share(self.party):
            self.loop.remove_reader(self._descriptor)
            self._turn = self.turns.request_turn(self.party)
            self._turn.add_done_callback(self._resume_reading)
            return 0
        with self.turns.charge_duration(self.party):
            return self._read_chunk(max_bytes)

    def _resume_reading(self, _: asyncio.Future[None]) -> None:
        if not self.is_closed:
            self.loop.add_reader(self._descriptor, self._read)
            self._read()

    def _read_chunk(self, max_bytes: int) -> int:
        """Receive and handle up to `max_bytes`; return their count."""
        session, parser = self._session, self.parser
        try:
            length = self._socket.recv_into(self._context.input_buffer, max_bytes)
        except BlockingIOError:
            return 0
        if not length:
            raise UnavailableError("connection closed by the peer")
        self.received_bytes += length
        if self.received_bytes > self.limits.max_connection_bytes:
            raise UnavailableError("the connection has reached the usage limit of its TLS keys")
        session.set_input(length)
        if not self.is_established:
            self._advance_handshake()
        while self.is_established and not parser.is_stopped:
            destination = parser.get_destination()
            if destination is None:
                plaintext = session.decrypt_record()
                if not plaintext:
                    break
                parser.feed(plaintext, self)
            else:
                with destination:
                    count = session.decrypt_into(destination)
                if not count:
                    break
                parser.advance(count, self)
        self.update_usage()
        return length

    def send_frame(self, kind: int, call_id: int, payload: bytes = b"", body_length: int = 0) -> None:
        """Queue a frame. The frames of one loop iteration share a TLS record and a system call."""
        if self.is_closed:
            return
        length = len(payload)
        self._queue.append(HEADER.pack(kind, call_id, length, body_length))
        self._queue.append(payload)
        self.queued_bytes += HEADER.size + length
        if not self._is_flush_pending:
            self._schedule_flush()

    def _schedule_flush(self) -> None:
        if not self._is_flush_pending:
            self._is_flush_pending = True
            self.loop.call_soon(self.flush)

    def accept_body(self, call_id: int) -> None:
        """Stop counting the outgoing body of `call_id` against the window."""
        body = self.outgoing_bodies.get(call_id)
        if body is not None and not body.is_accepted:
            body.is_accepted = True
            self._window_bytes += body.offset
            if body.offset == len(body.buffer):
                self.drop_body(call_id)
            self._schedule_flush()

    def drop_body(self, call_id: int) -> None:
        """Stop sending the body of `call_id`, and release its buffer."""
        body = self.outgoing_bodies.pop(call_id, None)
        if body is not None:
            if not body.is_accepted:
                self._window_bytes += body.offset
                self._schedule_flush()
            body.buffer.release()
            run_callback(body.on_sent)

    def flush(self) -> None:
        """Send what is queued, as far as the socket takes it now."""
        if self.is_closed:
            return
        try:
            is_complete = self._send_chunks()
            self.update_usage()
        except Exception as error:
            self._fail(error)
            return
        if self.is_closed:
            return
        self._is_flush_pending = not (is_complete and self.is_established)
        if is_complete == self._is_writer_registered:
            self._is_writer_registered = not is_complete
            if is_complete:
                self.loop.remove_writer(self._descriptor)
            else:
                self.loop.add_writer(self._descriptor, self.flush)

    def _send_chunks(self) -> bool:
        """Return whether nothing is left that could be sent."""
        if self._unsent is not None:
            self._unsent = self._send(self._unsent)
            if self._unsent is not None:
                return False
        if not self.is_established:
            return True
        for _ in range(CHUNKS_PER_EVENT):
            length = self._session.encrypt(self._take_queued(), 0) if self._queue else 0
            if self.outgoing_bodies and not self._queue:
                length = self._encrypt_fragment(length)
            if not length:
                return True
            if (unsent := self._send(self._context.output_buffer[:length])) is not None:
                # The output buffer is shared with the context's other connections.
                self._unsent = memoryview(bytes(unsent))
                return False
            if not self._queue and not self.outgoing_bodies:
                return True
        return False

    def _send(self, ciphertext: memoryview) -> memoryview | None:
        """Return the part of `ciphertext` that the socket did not take, if any."""
        try:
            length = self._socket.send(ciphertext)
        except BlockingIOError:
            return ciphertext
        return ciphertext[length:] if length < len(ciphertext) else None

    def _take_queued(self) -> bytes:
        """Remove up to CHUNK_BYTES from the front of the message queue."""
        queue = self._queue
        if self.queued_bytes <= CHUNK_BYTES:
            data = b"".join(queue)
            queue.clear()
            self.queued_bytes = 0
            return data
        pieces, free_bytes = [], CHUNK_BYTES
        while len(queue[0]) <= free_bytes:
            free_bytes -= len(queue[0])
            pieces.append(queue.popleft())
        piece = memoryview(queue[0])
        pieces.append(piece[:free_bytes])
        queue[0] = piece[free_bytes:]
        self.queued_bytes -= CHUNK_BYTES
        return b"".join(pieces)

    def _encrypt_fragment(self, output_offset: int) -> int:
        """Append the next DATA frame, if any body can advance, to the output buffer; return the new end."""
        for call_id, body in self.outgoing_bodies.items():  # noqa: B007
            length = min(len(body.buffer) - body.offset, CHUNK_BYTES)
            if not body.is_accepted:
                length = min(length, self._window_bytes)
            if length:
                break
        else:
            return output_offset
        # The header has its own record, so the receiver decrypts the whole fragment into its destination.
        output_offset = self._session.encrypt(HEADER.pack(DATA, call_id, length, 0), output_offset)
        output_offset = self._session.encrypt(body.buffer[body.offset : body.offset + length], output_offset)
        body.offset += length
        if not body.is_accepted:
            self._window_bytes -= length
        elif body.offset == len(body.buffer):
            self.drop_body(call_id)
        return output_offset
