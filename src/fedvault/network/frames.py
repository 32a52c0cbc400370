"""The frames inside a TLS connection, and their incremental parser. No I/O.

A frame is a header (kind u8, call_id u64, payload_length u32, body_length u64; little-endian) and a payload.

    kind          sender  payload
    REQUEST       client  the message; body_length bytes of DATA follow
    RESUME        client  RANGE entries: what the client has of the reply's body; the REQUEST follows
    NOTIFICATION  client  the message; it has no reply
    CANCEL        client  none
    REPLY         server  the message; body_length bytes of DATA follow
    ERROR         server  [code, message]; call_id 0 refuses the whole connection
    ACCEPT_BODY   server  RANGE entries: what the server has of the request's body, from an earlier session;
                          the body no longer counts against BODY_WINDOW_BYTES
    DATA          either  a piece of the call's body; body_length is its offset
    PING          either  none; see liveness.py
    ECHO          client  none; the connection itself sends a REPLY with the server's monotonic time (CLOCK)
    JOIN          client  a session id; call_id is an index that the session has not used before
    ACKNOWLEDGE   either  PIECE_COUNT entries: a data connection's index, and its count of received pieces
    TUNNEL        either  none; a gateway's first frame, and the answer, which a new TLS handshake follows

A session is a control connection, and the data connections that have joined it. A connection whose first
frame is JOIN is a data connection, and carries only DATA and PING. A piece may therefore precede its REQUEST
or REPLY, and may arrive twice. Call ids increase within a session. Frames of an ended call are discarded.
"""

import struct
from collections.abc import Iterable
from typing import Protocol

from fedvault.errors import FedvaultError, InvalidInputError, create_error
from fedvault.formats.encoding import Buffer, decode_typed, encode
from fedvault.network.incoming_body import IncomingBody
from fedvault.network.limits import MAX_ERROR_CHARACTERS, MAX_KEPT_RANGES, MAX_MESSAGE_BYTES

REQUEST, NOTIFICATION, CANCEL, REPLY, ERROR, ACCEPT_BODY, DATA, PING, ECHO, JOIN, ACKNOWLEDGE = range(1, 12)
RESUME, TUNNEL = 12, 13
# streams.py describes these.
STREAM_KINDS = STREAM_OPEN, STREAM_READY, STREAM_BYTES, STREAM_CREDIT, STREAM_CLOSE = range(32, 37)
# The start and the end. A sender ignores the ranges that are out of order.
RANGE = struct.Struct("<QQ")
PIECE_COUNT = struct.Struct("<QQ")
# Nanoseconds.
CLOCK = struct.Struct("<q")
HEADER = struct.Struct("<BQIQ")
_HEADER_BYTES = HEADER.size


def encode_message(message: object) -> bytes:
    """Encode a frame's payload; raise InvalidInputError if it exceeds MAX_MESSAGE_BYTES."""
    payload = encode(message)
    check_message_length(len(payload))
    return payload


def check_message_length(length: int, limit: int = MAX_MESSAGE_BYTES) -> None:
    if length > limit:
        raise InvalidInputError(f"message length={length} exceeds the limit of {limit} bytes")


def encode_error(error: FedvaultError) -> bytes:
    # A message may quote a file name with surrogate escapes, which MessagePack cannot encode.
    return encode((error.code, str(error)[:MAX_ERROR_CHARACTERS].encode(errors="replace").decode()))


def decode_error(payload: bytes) -> FedvaultError:
    code, message = decode_typed(payload, tuple[str, str])
    return create_error(code, message[:MAX_ERROR_CHARACTERS])


def encode_ranges(ranges: Iterable[range]) -> bytes:
    return b"".join(RANGE.pack(item.start, item.stop) for item in ranges)


def decode_ranges(payload: bytes) -> list[range]:
    if len(payload) % RANGE.size or len(payload) > MAX_KEPT_RANGES * RANGE.size:
        raise InvalidInputError(f"a list of ranges has {len(payload)} bytes")
    return [range(*item) for item in RANGE.iter_unpack(payload)]


def get_byte_view(buffer: Buffer) -> memoryview:
    """Return a one-dimensional view of the bytes of a contiguous `buffer`."""
    return memoryview(buffer).cast("B")


class FrameReceiver(Protocol):
    def handle_frame(self, kind: int, call_id: int, payload: bytes, body_length: int) -> None:
        """Handle a complete frame other than DATA."""

    def find_body(self, call_id: int, end: int) -> IncomingBody | None:
        """Return the body, with room up to offset `end`, for a piece that starts, or None to discard it."""

    def handle_body_progress(self, body: IncomingBody, length: int) -> None:
        """Handle the arrival of `length` new bytes of `body`."""


class FrameParser:
    """The incremental parser of a connection's frames.

    Splits a plaintext stream into frames, and writes pieces into their bodies. `missing_piece_bytes` of the
    current piece have yet to arrive, and `piece_count` pieces have arrived whole.
    """

    __slots__ = (
        "_body",
        "_offset",
        "_required_bytes",
        "is_stopped",
        "max_message_bytes",
        "missing_piece_bytes",
        "partial",
        "piece_count",
    )

    def __init__(self) -> None:
        self.is_stopped = False
        self.max_message_bytes = MAX_MESSAGE_BYTES
        self.missing_piece_bytes = self.piece_count = 0
        # The start of an incomplete frame. It grows with the bytes received, not with the announced length.
        self.partial: bytearray | None = None
        self._required_bytes = 0
        # Where the next bytes of the current piece belong.
        self._body: IncomingBody | None = None
        self._offset = 0

    def stop(self) -> None:
        """Parse nothing more, and free the incomplete frame."""
        self.is_stopped, self.partial = True, None

    @property
    def missing_bytes(self) -> int:
        """The bytes of the current frame, of any kind, that have yet to arrive."""
        return self._required_bytes - len(self.partial) if self.partial else self.missing_piece_bytes

    def get_destination(self) -> memoryview | None:
        """Return the buffer for the next bytes of the stream, if they can bypass `feed`."""
        body = self._body
        if body is None or body.buffer is None:
            return None
        return body.buffer[self._offset : self._offset + self.missing_piece_bytes]

    def advance(self, length: int, receiver: FrameReceiver) -> None:
        """Account for `length` bytes of the current piece, which have been written to its destination."""
        body = self._body
        self._offset += length
        self.missing_piece_bytes -= length
        if not self.missing_piece_bytes:
            self._body = None
            self.piece_count += 1
        if body is not None and (body.buffer is not None or body.spool is not None):
            receiver.handle_body_progress(body, body.add_range(self._offset - length, self._offset))

    def feed(self, data: bytes, receiver: FrameReceiver) -> None:
        """Parse the next bytes of the stream; raise InvalidInputError if they violate the protocol."""
        if self.partial is not None:
            self.partial += data
            if len(self.partial) < self._required_bytes:
                return
            data, self.partial = bytes(self.partial), None
        offset, end = 0, len(data)
        while offset < end and not self.is_stopped:
            if self.missing_piece_bytes:
                length = min(self.missing_piece_bytes, end - offset)
                self._copy_to_body(data[offset : offset + length])
                offset += length
                self.advance(length, receiver)
                continue
            start = offset + _HEADER_BYTES
            if start > end:
                self.partial, self._required_bytes = bytearray(data[offset:]), _HEADER_BYTES
                return
            kind, call_id, length, body_length = HEADER.unpack_from(data, offset)
            check_message_length(length, MAX_MESSAGE_BYTES if kind == DATA else self.max_message_bytes)
            if kind == DATA:
                if length:
                    self._body = receiver.find_body(call_id, body_length + length)
                    self._offset, self.missing_piece_bytes = body_length, length
                offset = start
            elif start + length > end:
                self.partial, self._required_bytes = bytearray(data[offset:]), _HEADER_BYTES + length
                return
            else:
                offset = start + length
                receiver.handle_frame(kind, call_id, data[start:offset], body_length)

    def _copy_to_body(self, data: bytes) -> None:
        if (body := self._body) is not None:
            destination = body.spool if body.buffer is None else body.buffer
            if destination is not None:
                destination[self._offset : self._offset + len(data)] = data
