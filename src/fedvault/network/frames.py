"""The frames inside a TLS connection, and their incremental parser. No I/O.

A frame is a header (kind u8, call_id u64, payload_length u32, body_length u64; little-endian) and a payload.

    kind          sender  payload
    REQUEST       client  the message; body_length bytes of DATA follow
    NOTIFICATION  client  the message; it has no reply
    CANCEL        client  none
    REPLY         server  the message; body_length bytes of DATA follow
    ERROR         server  [code, message]; call_id 0 refuses the whole connection
    ACCEPT_BODY   server  none; the request's body no longer counts against BODY_WINDOW_BYTES
    DATA          either  the next fragment of the call's body

Call ids increase within a connection. Frames of a call that has ended are discarded.
"""

import struct
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from fedvault.errors import FedvaultError, InvalidInputError, create_error
from fedvault.formats.encoding import Buffer, decode_typed, encode
from fedvault.network.limits import MAX_ERROR_CHARACTERS, MAX_MESSAGE_BYTES

REQUEST, NOTIFICATION, CANCEL, REPLY, ERROR, ACCEPT_BODY, DATA = range(1, 8)
HEADER = struct.Struct("<BQIQ")
_HEADER_BYTES = HEADER.size


def encode_message(message: object) -> bytes:
    """Encode a frame's payload; raise InvalidInputError if it exceeds MAX_MESSAGE_BYTES."""
    payload = encode(message)
    check_message_length(len(payload))
    return payload


def check_message_length(length: int) -> None:
    if length > MAX_MESSAGE_BYTES:
        raise InvalidInputError(f"message length={length} exceeds the limit of {MAX_MESSAGE_BYTES} bytes")


def encode_error(error: FedvaultError) -> bytes:
    # A message may quote a file name with surrogate escapes, which MessagePack cannot encode.
    return encode((error.code, str(error)[:MAX_ERROR_CHARACTERS].encode(errors="replace").decode()))


def decode_error(payload: bytes) -> FedvaultError:
    code, message = decode_typed(payload, tuple[str, str])
    return create_error(code, message[:MAX_ERROR_CHARACTERS])


def get_byte_view(buffer: Buffer) -> memoryview:
    """Return a one-dimensional view of the bytes of a contiguous `buffer`."""
    return memoryview(buffer).cast("B")


@dataclass(slots=True, eq=False)
class IncomingBody:
    """A body being received: into `buffer`, or into `spool` while there is no buffer yet."""

    call_id: int
    length: int
    buffer: memoryview | None = None
    spool: bytearray | None = None
    offset: int = 0


@dataclass(slots=True, eq=False)
class OutgoingBody:
    """A body being sent. Until it `is_accepted`, its `offset` bytes count against BODY_WINDOW_BYTES."""

    buffer: memoryview
    is_accepted: bool
    on_sent: Callable[[], object] | None = None
    offset: int = 0


class FrameReceiver(Protocol):
    def handle_frame(self, kind: int, call_id: int, payload: bytes, body_length: int) -> None:
        """Handle a complete frame other than DATA."""

    def handle_body_progress(self, body: IncomingBody, length: int) -> None:
        """Handle the arrival of `length` more bytes of `body`."""


class FrameParser:
    """The incremental parser of a connection's frames.

    Splits a plaintext stream into frames, and writes DATA into the entries of `bodies`.

    Removing an entry from `bodies` stops all writes to it at once, even in the middle of a fragment.
    """

    __slots__ = (
        "_fragment_bytes",
        "_fragment_call_id",
        "_partial",
        "_required_bytes",
        "bodies",
        "is_stopped",
    )

    def __init__(self) -> None:
        self.bodies: dict[int, IncomingBody] = {}
        self.is_stopped = False
        # The start of an incomplete frame. It grows with the bytes received, not with the announced length.
        self._partial: bytearray | None = None
        self._required_bytes = 0
        self._fragment_call_id = 0
        self._fragment_bytes = 0

    def stop(self) -> None:
        """Parse nothing more, and free the incomplete frame."""
        self.is_stopped, self._partial = True, None

    @property
    def partial_bytes(self) -> int:
        return len(self._partial or b"")

    @property
    def fragment_bytes(self) -> int:
        """The bytes of the current DATA frame that have yet to arrive."""
        return self._fragment_bytes

    @property
    def missing_bytes(self) -> int:
        """The bytes of the current frame, of any kind, that have yet to arrive."""
        return self._required_bytes - len(self._partial) if self._partial else self._fragment_bytes

    def get_destination(self) -> memoryview | None:
        """Return the buffer for the next bytes of the stream, if they can bypass `feed`."""
        if self._fragment_bytes:
            body = self.bodies.get(self._fragment_call_id)
            if body is not None and body.buffer is not None:
                return body.buffer[body.offset : body.offset + self._fragment_bytes]
        return None

    def advance(self, length: int, receiver: FrameReceiver) -> None:
        """Account for `length` bytes of the current fragment, which have been written to its destination."""
        self._fragment_bytes -= length
        body = self.bodies.get(self._fragment_call_id)
        if body is not None:
            body.offset += length
            receiver.handle_body_progress(body, length)

    def feed(self, data: bytes, receiver: FrameReceiver) -> None:
        """Parse the next bytes of the stream; raise InvalidInputError if they violate the protocol."""
        if self._partial is not None:
            self._partial += data
            if len(self._partial) < self._required_bytes:
                return
            data, self._partial = bytes(self._partial), None
        offset, end = 0, len(data)
        while offset < end and not self.is_stopped:
            if self._fragment_bytes:
                length = min(self._fragment_bytes, end - offset)
                self._copy_fragment(data[offset : offset + length])
                offset += length
                self.advance(length, receiver)
                continue
            start = offset + _HEADER_BYTES
            if start > end:
                self._partial, self._required_bytes = bytearray(data[offset:]), _HEADER_BYTES
                return
            kind, call_id, length, body_length = HEADER.unpack_from(data, offset)
            check_message_length(length)
            if kind == DATA:
                self._start_fragment(call_id, length)
                offset = start
            elif start + length > end:
                self._partial, self._required_bytes = bytearray(data[offset:]), _HEADER_BYTES + length
                return
            else:
                offset = start + length
                receiver.handle_frame(kind, call_id, data[start:offset], body_length)

    def _start_fragment(self, call_id: int, length: int) -> None:
        body = self.bodies.get(call_id)
        if body is not None and body.offset + length > body.length:
            raise InvalidInputError(f"body of call_id={call_id} exceeds its announced length={body.length}")
        self._fragment_call_id, self._fragment_bytes = call_id, length

    def _copy_fragment(self, data: bytes) -> None:
        body = self.bodies.get(self._fragment_call_id)
        if body is None:
            return
        if body.buffer is not None:
            body.buffer[body.offset : body.offset + len(data)] = data
        elif body.spool is not None:
            body.spool += data
