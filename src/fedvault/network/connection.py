"""What every connection shares: the socket, the handshake, and the order in which frames are sent.

Messages are sent in order, and before any piece of a body. A piece is encrypted in one synchronous step, so
dropping a body between two steps leaves the stream intact.
"""

import asyncio
import socket
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TYPE_CHECKING

from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats.encoding import Buffer
from fedvault.network import sockets
from fedvault.network.body_sender import BodySender
from fedvault.network.callbacks import report_exception
from fedvault.network.frames import DATA, HEADER, FrameParser
from fedvault.network.incoming_body import IncomingBody
from fedvault.network.limits import MIN_PIECE_BYTES, SEGMENT_BYTES, Limits
from fedvault.network.tls import (
    CHUNK_BYTES,
    RECORD_BYTES,
    RECORD_OVERHEAD_BYTES,
    ProtocolVersionError,
    TlsContext,
    TlsSession,
)
from fedvault.network.turns import TurnQueue

if TYPE_CHECKING:
    from fedvault.network.session import ControlConnection

# Chunks that one connection moves before the event loop serves the others.
CHUNKS_PER_EVENT = 4
# The watermark is below `Limits.min_body_bytes`, so that the server sees a slow upload advance.
MAX_LOW_WATERMARK_BYTES = 128 << 10
# A piece costs each end a wakeup, and occupies its connection for about this many round trips.
WINDOWS_PER_PIECE = 4


class Connection(ABC):
    """One end of a TLS connection. Frames may be queued before the socket is attached.

    Once it has a `party`, its reads are charged to that party of `turns`. `control` is the control
    connection of its session, which may be this one. It is None before the handshake, and once closed.
    """

    def __init__(self, context: TlsContext, limits: Limits, turns: TurnQueue, party: str = "") -> None:
        self.loop = asyncio.get_running_loop()
        self.limits, self.turns, self.party = limits, turns, party
        self.is_established = False
        self.is_closed = False
        self.queued_bytes = 0
        self.received_bytes = 0
        self.parser = FrameParser()
        self.context = context
        self.control: ControlConnection | None = None
        # The index of a data connection in its session, or 0, and the count of its acknowledged pieces.
        self.index = self.acknowledged_count = 0
        # Pending while reading is paused, and done while this connection uses its turn.
        self.turn: asyncio.Future[None] | None = None
        self._tls = TlsSession(context)
        self._socket: socket.socket
        self._descriptor = -1
        # A session through a gateway has one end of a socket pair.
        self._is_tcp = True
        self._timer: asyncio.TimerHandle | None = None
        self._queue: deque[Buffer] = deque()
        self._low_watermark = 1
        # The least `received_bytes` at which the current piece can end.
        self._piece_end = 0
        self._max_unsent_bytes = sockets.MAX_UNSENT_BYTES
        self._unsent: memoryview | None = None
        # While true, a flush is certain to follow: it is scheduled, or waits for the handshake or the socket.
        self._is_flush_pending = True
        self._is_writer_registered = False

    @abstractmethod
    def handle_handshake(self, peer_key: bytes) -> None:
        """Accept `peer_key`, or raise FedvaultError to close the connection before anything more is sent."""

    @abstractmethod
    def handle_frame(self, kind: int, call_id: int, payload: bytes, body_length: int) -> None: ...

    @abstractmethod
    def handle_close(self, error: FedvaultError) -> None: ...

    def find_body(self, call_id: int, end: int) -> IncomingBody | None:
        return self.control.find_session_body(call_id, end) if self.control else None

    def handle_body_progress(self, body: IncomingBody, length: int) -> None:
        if control := self.control:
            if self.index and body.received_bytes == body.length:
                control.acknowledge_pieces(self, at_once=True)
            control.handle_session_body_progress(body, length)

    def update_usage(self) -> None:  # noqa: B027
        """Account for the buffers after a read or a flush. This may close the connection."""

    def join_session(self, control: "ControlConnection", index: int) -> None:
        """Become the data connection `index` of the session of `control`."""
        sockets.configure_data_socket(self._socket)
        self.control, self.index, self.parser.max_message_bytes = control, index, 0
        control.add_data_connection(self)

    def export_session_id(self) -> bytes:
        return self._tls.export_session_id()

    def attach_socket(self, stream: socket.socket, hello: bytes = b"") -> None:
        """Take ownership of the connected `stream` and start the handshake, with a server's input `hello`."""
        self._socket, self._descriptor = stream, stream.fileno()
        self._is_tcp = stream.family != socket.AF_UNIX
        self.loop.add_reader(self._descriptor, self._read)
        timeout = self.limits.handshake_timeout
        self.close_after(timeout, UnavailableError(f"no TLS handshake within {timeout} s"))
        try:
            if hello:
                self.context.input_buffer[: len(hello)] = hello
                self._tls.set_input(len(hello))
            if hello or not self.context.is_server:
                self._advance_handshake()
        except Exception as error:
            self._fail(error)

    def detach_socket(self) -> socket.socket:
        """End this connection and its TLS session, but not the TCP connection, which the caller then owns."""
        stream = self._socket.dup()
        self.close(UnavailableError("the connection has become a tunnel"))
        return stream

    def set_routes(self, routes: Sequence[bytes]) -> None:
        """Name the server behind a shared port, before `attach_socket`."""
        self._tls.set_routes(routes)

    @property
    def has_socket(self) -> bool:
        """Whether TCP has connected, even if the connection has since closed."""
        return self._descriptor >= 0

    def read_round_trip(self) -> float:
        return sockets.read_round_trip(self._socket) if self._is_tcp else 0.0

    def read_segment_bytes(self) -> int:
        return (
            self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) if self._is_tcp else SEGMENT_BYTES
        )

    def read_acknowledged_bytes(self) -> int:
        return sockets.read_acknowledged_bytes(self._socket)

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
        if self.turn:
            self.turn.cancel()
        if self._descriptor >= 0:
            self.loop.remove_reader(self._descriptor)
            self.loop.remove_writer(self._descriptor)
            self._socket.close()
        self._queue.clear()
        self._unsent, self.queued_bytes = None, 0
        control, self.control = self.control, None
        if control is not None:
            control.remove_connection(self)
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
            peer_key = self._tls.advance_handshake()
        except FedvaultError:
            # The alert tells the peer why the handshake failed.
            with suppress(OSError):
                self._socket.send(self.context.output_buffer[: self._tls.read_output()])
            raise
        if peer_key is not None:
            self.cancel_timer()
            self.handle_handshake(peer_key)
            self.is_established = True
        if length := self._tls.read_output():
            self._unsent = memoryview(bytes(self._unsent or b"") + self.context.output_buffer[:length])
        self.flush()

    def _read(self) -> None:
        try:
            watermark_end = self.received_bytes + self._low_watermark
            for _ in range(CHUNKS_PER_EVENT):
                length = self._read_chunk_in_turn()
                # A wakeup below the watermark may be for a reset, which uvloop reports only once.
                is_early = length and self.received_bytes < watermark_end
                if self.is_closed or not (length == CHUNK_BYTES or is_early):
                    break
            if (
                self._is_tcp
                and not self.is_closed
                and (self.parser.missing_piece_bytes or self._low_watermark > 1)
            ):
                self._update_low_watermark()
        except Exception as error:
            self._fail(error)

    def read_below_watermark(self) -> None:
        """Handle the start of a piece that arrives slowly."""
        if self._low_watermark > 1 and self.turn is None and not self.is_closed:
            self._read()

    def _update_low_watermark(self) -> None:
        """Sleep until the current piece has arrived, instead of waking for each packet.

        No other frame can precede the end of the piece, so this delays nothing.
        """
        missing_bytes = self._piece_end - self.received_bytes if self.parser.missing_piece_bytes else 1
        low_watermark = max(1, min(missing_bytes, 2 * CHUNK_BYTES if self.index else MAX_LOW_WATERMARK_BYTES))
        if low_watermark != self._low_watermark:
            self._low_watermark = low_watermark
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, low_watermark)

    def _read_chunk_in_turn(self) -> int:
        max_bytes, party = CHUNK_BYTES, self.party
        if not party:
            return self._read_chunk(max_bytes)
        if has_turn := self.turn is not None and self.turn.done():
            # A turn covers the rest of the current frame, and one TLS record of further frames.
            self.turn, max_bytes = None, min(max_bytes, self.parser.missing_bytes + RECORD_BYTES)
        if (start_time := self.turns.start_step(party, has_turn)) is None:
            self.loop.remove_reader(self._descriptor)
            self.turn = self.turns.request_turn(party)
            self.turn.add_done_callback(self._resume_reading)
            if self.control:
                self.control.liveness.record_input()
            return 0
        try:
            return self._read_chunk(max_bytes)
        finally:
            self.turns.finish_step(party, start_time)

    def _resume_reading(self, _: asyncio.Future[None]) -> None:
        if not self.is_closed:
            # After a socket error, uvloop keeps a closed handle that refuses a reader, until this removes it.
            self.loop.remove_reader(self._descriptor)
            self.loop.add_reader(self._descriptor, self._read)
            self._read()

    def _read_chunk(self, max_bytes: int) -> int:
        """Receive and handle up to `max_bytes`; return their count."""
        tls, parser = self._tls, self.parser
        try:
            length = self._socket.recv_into(self.context.input_buffer, max_bytes)
        except BlockingIOError:
            return 0
        if not length:
            raise UnavailableError("connection closed by the peer")
        self.received_bytes += length
        if self.control:
            self.control.liveness.record_input()
        if self.received_bytes > self.limits.max_connection_bytes:
            raise UnavailableError("the connection has reached the usage limit of its TLS keys")
        tls.set_input(length)
        if not self.is_established:
            self._advance_handshake()
        piece_count = parser.piece_count
        while self.is_established and not parser.is_stopped:
            if parser.missing_piece_bytes and (destination := parser.get_destination()) is not None:
                with destination:
                    count = tls.decrypt_into(destination)
                if not count:
                    break
                parser.advance(count, self)
                continue
            if not (plaintext := tls.decrypt_record()):
                break
            parser.feed(plaintext, self)
            unread_bytes = tls.count_unread_input()
            if missing_bytes := parser.missing_piece_bytes:
                missing_bytes += RECORD_OVERHEAD_BYTES * -(-missing_bytes // RECORD_BYTES)
                self._piece_end = self.received_bytes - unread_bytes + missing_bytes
            if not unread_bytes:
                break
        if self.index and self.control and parser.piece_count > piece_count:
            self.control.acknowledge_pieces(self, at_once=False)
        self.update_usage()
        return length

    def send_frame(self, kind: int, call_id: int, payload: bytes = b"", body_length: int = 0) -> None:
        """Queue a frame. The frames of one loop iteration share a TLS record and a system call."""
        if self.is_closed:
            return
        length = len(payload)
        self._queue += (HEADER.pack(kind, call_id, length, body_length), payload)
        self.queued_bytes += HEADER.size + length
        if self.control is self:
            self.control.liveness.record_output()
        if not self._is_flush_pending:
            self.schedule_flush()

    def schedule_flush(self) -> None:
        if not self._is_flush_pending:
            self._is_flush_pending = True
            self.loop.call_soon(self.flush)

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
        if self._max_unsent_bytes != sockets.MAX_UNSENT_BYTES:
            self._limit_unsent_bytes(sockets.MAX_UNSENT_BYTES)
        if self._unsent is not None:
            self._unsent = self._send(self._unsent)
            if self._unsent is not None:
                return False
        if not self.is_established:
            return True
        for _ in range(CHUNKS_PER_EVENT):
            length = self._tls.encrypt(self._take_queued(), 0) if self._queue else 0
            control, limit_bytes = self.control, 0
            has_piece = control and control.sender.bodies and control.sender.has_piece(self)
            if has_piece and control and not self._queue:
                piece_bytes = CHUNK_BYTES
                if self.index or control.round_trip >= self.limits.min_striped_round_trip:
                    piece_bytes, limit_bytes = self._measure_room()
                if piece_bytes:
                    length = self._encrypt_piece(control.sender, piece_bytes, length)
            if length and (unsent := self._send(self.context.output_buffer[:length])) is not None:
                # The output buffer is shared with the context's other connections.
                self._unsent = memoryview(bytes(unsent))
                return False
            if not self._queue and not (has_piece and control and control.sender.has_piece(self)):
                return True
            if limit_bytes:
                self._limit_unsent_bytes(limit_bytes)
                return False
        return False

    def _measure_room(self) -> tuple[int, int]:
        """Return the maximum length of the next piece, and the limit of unsent bytes while it waits.

        The length is 0 until the socket holds less than half of that limit.
        """
        if not self._is_tcp:
            return 2 * MIN_PIECE_BYTES, 0
        window_bytes, unsent_bytes = sockets.read_send_state(self._socket)
        limit_bytes = min(max(window_bytes, MIN_PIECE_BYTES), CHUNK_BYTES)
        if 2 * unsent_bytes >= limit_bytes:
            return 0, limit_bytes
        record_count = -(-WINDOWS_PER_PIECE * window_bytes // RECORD_BYTES)
        return min(max(record_count * RECORD_BYTES, MIN_PIECE_BYTES), CHUNK_BYTES), limit_bytes

    def _limit_unsent_bytes(self, byte_count: int) -> None:
        self._max_unsent_bytes = byte_count
        sockets.limit_unsent_bytes(self._socket, byte_count)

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

    def _encrypt_piece(self, sender: BodySender, max_bytes: int, output_offset: int) -> int:
        """Append the next DATA frame to the output buffer; return the new end."""
        piece = sender.take_piece(self, max_bytes)
        body, start, end = piece.body, piece.start, piece.end
        # The header has its own record, so the receiver decrypts the whole piece into its destination.
        output_offset = self._tls.encrypt(HEADER.pack(DATA, body.call_id, end - start, start), output_offset)
        output_offset = self._tls.encrypt(body.buffer[start:end], output_offset)
        sender.record_sent(self, piece)
        return output_offset
