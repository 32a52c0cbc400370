"""Byte streams that share one connection between a client and a gateway (journal/2401-gateways.md).

Each end copies between a local socket and these frames, whose call_id is the stream's id:

    kind           sender   payload
    STREAM_OPEN    client   a StreamTarget; ids increase
    STREAM_READY   gateway  none; the target has proved its key
    STREAM_BYTES   either   the next bytes
    STREAM_CREDIT  either   none; body_length more bytes have left for the local socket
    STREAM_CLOSE   either   the reason; the stream's later frames are discarded

At most STREAM_WINDOW_BYTES of a stream are without credit, so a socket that stalls delays no other stream.
"""

import asyncio
import socket
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from fedvault.errors import InvalidInputError
from fedvault.formats.encoding import Struct
from fedvault.network import frames
from fedvault.network.connection import Connection
from fedvault.network.limits import STREAM_WINDOW_BYTES

# The streams take turns in frames of this size, while the connection has fewer bytes queued than the limit.
QUANTUM_BYTES = 64 << 10
MAX_QUEUED_BYTES = 128 << 10
# After STREAM_CLOSE, the local socket has this long to take the last bytes.
LINGER_SECONDS = 5.0
MAX_REASON_BYTES = 300


class StreamTarget(Struct, frozen=True):
    """The client's view of a server. The gateway takes the address and the key from its own ledger."""

    address: str
    public_key: bytes
    server_name: str


class RateLimit:
    """A token bucket that holds one second of `bytes_per_second`, and can go into debt."""

    def __init__(self, bytes_per_second: float) -> None:
        self._bytes_per_second, self._full_time = bytes_per_second, 0.0
        self.byte_count = 0

    def compute_delay(self, now: float) -> float:
        return max(0.0, self._full_time - 1.0 - now)

    def charge_bytes(self, byte_count: int, now: float) -> None:
        self.byte_count += byte_count
        self._full_time = max(self._full_time, now) + byte_count / self._bytes_per_second


class Stream:
    """One end of a stream. `on_close` is called once, with the reason."""

    def __init__(self, owner: "Multiplexer", stream_id: int, on_close: Callable[[str], object]) -> None:
        self.stream_id, self.is_closed = stream_id, False
        self._owner, self._connection, self._on_close = owner, owner.connection, on_close
        self._loop = owner.connection.loop
        self._socket: socket.socket | None = None
        self._send_credit = self._receive_credit = STREAM_WINDOW_BYTES
        self._unwritten: deque[memoryview] = deque()
        # Written bytes for which no credit has been sent yet.
        self._written_bytes = 0
        self._is_reading = self._is_writing = False
        self._remote_reason: str | None = None
        self._linger_timer: asyncio.TimerHandle | None = None

    def attach_socket(self, stream: socket.socket) -> None:
        """Take ownership of the non-blocking `stream`, and start to copy."""
        self._socket = stream
        self.resume()

    def resume(self) -> None:
        self._write()
        self._read()

    def _read(self) -> None:
        stream, is_reading = self._socket, False
        if stream is None:
            return
        # uvloop reports a socket's error only once, and bytes may precede it, so read until none is left.
        while (
            not is_reading
            and self._send_credit
            and self._remote_reason is None
            and self._owner.admit_stream(self, is_sending=True)
        ):
            try:
                data = stream.recv(min(self._send_credit, QUANTUM_BYTES))
            except BlockingIOError:
                is_reading = True
                continue
            except OSError:
                data = b""
            if not data:
                self.close("the other end has closed the connection")
                return
            self._send_credit -= len(data)
            self._owner.charge_bytes(len(data))
            self._connection.send_frame(frames.STREAM_BYTES, self.stream_id, data)
        if is_reading != self._is_reading:
            self._is_reading = is_reading
            # After a socket error, uvloop keeps a closed handle that refuses a reader, until this removes it.
            self._loop.remove_reader(stream.fileno())
            if is_reading:
                self._loop.add_reader(stream.fileno(), self._read)

    def _write(self) -> None:
        stream, is_full = self._socket, False
        if stream is None:
            return
        while self._unwritten and not is_full and self._owner.admit_stream(self, is_sending=False):
            data = self._unwritten.popleft()
            try:
                length = stream.send(data)
            except BlockingIOError:
                length = 0
            except OSError:
                # The socket may still have input, such as a refusal. Its end closes the stream.
                length = len(data)
            if is_full := length < len(data):
                self._unwritten.appendleft(data[length:])
            self._written_bytes += length
            self._owner.buffered_bytes -= length
            self._owner.charge_bytes(length)
        if self._written_bytes >= STREAM_WINDOW_BYTES // 8:
            self._connection.send_frame(frames.STREAM_CREDIT, self.stream_id, b"", self._written_bytes)
            self._receive_credit += self._written_bytes
            self._written_bytes = 0
        if is_full != self._is_writing:
            self._is_writing = is_full
            self._loop.remove_writer(stream.fileno())
            if is_full:
                self._loop.add_writer(stream.fileno(), self._write)
        if self._remote_reason is not None and not self._unwritten:
            self.close(self._remote_reason)

    def handle_frame(self, kind: int, payload: bytes, body_length: int) -> None:
        if self._remote_reason is not None:
            return
        if kind == frames.STREAM_BYTES and self._socket and 0 < len(payload) <= self._receive_credit:
            self._receive_credit -= len(payload)
            self._owner.buffered_bytes += len(payload)
            # Merging bounds the entries of the queue, each of which takes more memory than a tiny payload.
            if self._unwritten and len(self._unwritten[-1]) + len(payload) <= QUANTUM_BYTES // 16:
                payload = bytes(self._unwritten.pop()) + payload
            self._unwritten.append(memoryview(payload))
            if not self._is_writing:
                self._write()
        elif kind == frames.STREAM_CREDIT and self._send_credit + body_length <= STREAM_WINDOW_BYTES:
            self._send_credit += body_length
            if not self._is_reading:
                self._read()
        elif kind == frames.STREAM_CLOSE:
            reason = self._remote_reason = payload[:MAX_REASON_BYTES].decode(errors="replace")
            if self._unwritten:
                self._linger_timer = self._loop.call_later(LINGER_SECONDS, self.close, reason)
            else:
                self.close(reason)
        else:
            raise InvalidInputError(f"unexpected frame kind={kind} with {len(payload)} bytes on a stream")

    def close(self, reason: str) -> None:
        if self.is_closed:
            return
        self.is_closed = True
        if self._remote_reason is None:
            self._connection.send_frame(frames.STREAM_CLOSE, self.stream_id, reason.encode())
        if self._linger_timer:
            self._linger_timer.cancel()
        if self._socket is not None:
            self._loop.remove_reader(self._socket.fileno())
            self._loop.remove_writer(self._socket.fileno())
            with suppress(OSError):
                self._socket.close()
            self._socket = None
        self._owner.buffered_bytes -= sum(map(len, self._unwritten))
        self._unwritten.clear()
        self._owner.remove_stream(self)
        self._on_close(reason)


class Multiplexer:
    """The streams of `connection`. `rate_limit` is charged for the bytes of both directions."""

    def __init__(self, connection: Connection, rate_limit: RateLimit | None = None) -> None:
        self.connection, self._rate_limit = connection, rate_limit
        self.streams: dict[int, Stream] = {}
        self.last_stream_id = 0
        # What has arrived, and the local sockets have not taken.
        self.buffered_bytes = 0
        # The streams that wait for the connection or the rate limit, in the order of their turns.
        self._waiting: dict[Stream, None] = {}
        self._resumed: Stream | None = None
        self._resumption: asyncio.Handle | None = None

    def add_stream(self, stream_id: int, on_close: Callable[[str], object]) -> Stream:
        if stream_id <= self.last_stream_id:
            raise InvalidInputError(f"stream_id={stream_id} does not exceed {self.last_stream_id}")
        self.last_stream_id = stream_id
        stream = self.streams[stream_id] = Stream(self, stream_id, on_close)
        return stream

    def remove_stream(self, stream: Stream) -> None:
        del self.streams[stream.stream_id]
        self._waiting.pop(stream, None)

    def handle_frame(self, kind: int, stream_id: int, payload: bytes, body_length: int) -> None:
        if stream := self.streams.get(stream_id):
            stream.handle_frame(kind, payload, body_length)

    def charge_bytes(self, byte_count: int) -> None:
        if self._rate_limit:
            self._rate_limit.charge_bytes(byte_count, self.connection.loop.time())

    def compute_delay(self) -> float:
        return self._rate_limit.compute_delay(self.connection.loop.time()) if self._rate_limit else 0.0

    def admit_stream(self, stream: Stream, *, is_sending: bool) -> bool:
        """Return whether `stream` may copy now. If not, it is resumed in its turn."""
        has_turn = not self._waiting or stream is self._resumed
        if not self.compute_delay() and (not is_sending or (has_turn and self._has_room())):
            return True
        self._waiting[stream] = None
        self.schedule_resumption()
        return False

    def _has_room(self) -> bool:
        return self.connection.queued_bytes < MAX_QUEUED_BYTES

    def schedule_resumption(self) -> None:
        """Call after each flush of the connection."""
        if self._waiting and self._resumption is None and self._has_room():
            loop, delay = self.connection.loop, self.compute_delay()
            # uvloop's timers have a resolution of a millisecond.
            self._resumption = (
                loop.call_later(delay + 0.001, self._resume_streams)
                if delay
                else loop.call_soon(self._resume_streams)
            )

    def _resume_streams(self) -> None:
        while self._waiting and self._has_room() and not self.compute_delay():
            self._resumed = next(iter(self._waiting))
            del self._waiting[self._resumed]
            self._resumed.resume()
        self._resumed = self._resumption = None
        self.schedule_resumption()

    def close(self, reason: str) -> None:
        for stream in list(self.streams.values()):
            stream.close(reason)
