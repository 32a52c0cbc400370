"""Which piece of a session's outgoing bodies each connection sends next (journal/600).

Bodies are sent oldest first. A connection takes a piece only when its socket is about to run empty, so a fast
connection takes more. The control connection takes pieces only while the session has no data connection.

A piece on the control connection counts as delivered at once, because the session ends with that connection.
A piece on a data connection is kept until the peer acknowledges it. If that connection closes or stalls, the
piece is sent again on another.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from fedvault.errors import InvalidInputError, UnavailableError
from fedvault.network.callbacks import run_callback
from fedvault.network.limits import (
    ACKNOWLEDGEMENT_DELAY,
    BODY_WINDOW_BYTES,
    MAX_DATA_CONNECTIONS,
    SEGMENT_BYTES,
    Limits,
)

if TYPE_CHECKING:
    from fedvault.network.connection import Connection
    from fedvault.network.session import ControlConnection

# The last pieces shrink to this length, so that the connections finish together.
TAIL_PIECE_BYTES = 128 << 10
# A connection is stalled once its oldest piece has waited this many times the usual time to acknowledgement,
# and TCP has made no progress since the last check. A slow link alone therefore causes no copies.
STALL_LATENCY_FACTOR = 2.0
LATENCY_SMOOTHING = 1 / 8
# The estimate before the first sample, which allows for a slow start.
INITIAL_LATENCY_ROUND_TRIPS = 4
# Copies beside other pieces add at most this fraction to the bytes sent, beyond MAX_COPY_CREDIT_BYTES.
COPY_FRACTION = 1 / 8
MAX_COPY_CREDIT_BYTES = 1 << 20
# Of one data connection.
MAX_UNACKNOWLEDGED_PIECES = 64


def compute_connection_count(
    body_bytes: int, round_trip: float, limits: Limits, segment_bytes: int = SEGMENT_BYTES
) -> int:
    """Return how many connections share `body_bytes` in progress. TCP counts its window in segments."""
    if round_trip < limits.min_striped_round_trip:
        return 1
    window_ratio = max(1.0, segment_bytes / SEGMENT_BYTES)
    count = math.ceil(body_bytes * round_trip / limits.byte_seconds_per_connection / window_ratio)
    return min(max(1, count), MAX_DATA_CONNECTIONS)


@dataclass(slots=True, eq=False)
class OutgoingBody:
    """A body being sent. Until it `is_accepted`, its first `offset` bytes count against BODY_WINDOW_BYTES.

    `on_written` is called when the last byte first goes to a socket, and `on_released` when `buffer` is no
    longer referenced. Each is called once, at the latest when the body is dropped.

    The peer may have a part of a body that `is_repeated`, so none is sent before the acceptance. The
    ranges in `kept_ranges` are that part, and are skipped.
    """

    call_id: int
    buffer: memoryview
    is_accepted: bool
    on_written: Callable[[], object] | None = None
    on_released: Callable[[], object] | None = None
    is_repeated: bool = False
    kept_ranges: list[range] = field(default_factory=list)
    offset: int = 0
    delivered_bytes: int = 0


@dataclass(slots=True, eq=False)
class Piece:
    """A range of `body`. The open data `connections` have sent it without an acknowledgement."""

    body: OutgoingBody
    start: int
    end: int
    connections: set["Connection"] = field(default_factory=set)
    is_delivered: bool = False


@dataclass(slots=True, eq=False)
class SentPieces:
    """The unacknowledged pieces of one data connection with their send times, oldest first."""

    entries: deque[tuple[Piece, float]] = field(default_factory=deque)
    acknowledged_count: int = 0
    # TCP's acknowledged bytes at the last check, and when they grew or a piece was acknowledged.
    socket_bytes: int = 0
    progress_time: float = 0.0
    # A stalled connection takes no piece until its next acknowledgement.
    is_stalled: bool = False


class BodySender:
    """The outgoing bodies of the session of `control`."""

    def __init__(self, control: "ControlConnection") -> None:
        self.bodies: dict[int, OutgoingBody] = {}
        self.window_bytes = BODY_WINDOW_BYTES
        self._control = control
        self._sent: dict[Connection, SentPieces] = {}
        # The connections that take pieces, as an ordered set. Fewer of them have larger pieces and windows.
        self._active: dict[Connection, None] = {control: None}
        self._body_bytes = self._unsent_bytes = 0
        # The pieces of stalled and closed connections, as an ordered set.
        self._repeats: dict[Piece, None] = {}
        self._copy_credit_bytes = float(MAX_COPY_CREDIT_BYTES)
        self._latency = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def add_body(self, body: OutgoingBody) -> None:
        self.bodies[body.call_id] = body
        self._body_bytes += len(body.buffer)
        self._unsent_bytes += len(body.buffer)
        if body.kept_ranges:
            self._skip_kept_ranges(body)
            self._drop_if_delivered(body)
        self._wake_connections()

    def _skip_kept_ranges(self, body: OutgoingBody) -> None:
        while body.kept_ranges and body.kept_ranges[0].start <= body.offset:
            skipped_bytes = max(0, min(body.kept_ranges.pop(0).stop, len(body.buffer)) - body.offset)
            body.offset += skipped_bytes
            body.delivered_bytes += skipped_bytes
            self._unsent_bytes -= skipped_bytes

    def accept_body(self, call_id: int, kept_ranges: list[range]) -> None:
        """Stop counting the body of `call_id` against the window."""
        body = self.bodies.get(call_id)
        if body is not None and not body.is_accepted:
            body.is_accepted = True
            self.window_bytes += body.offset
            body.kept_ranges = kept_ranges
            self._skip_kept_ranges(body)
            self._drop_if_delivered(body)
            self._wake_connections()

    def drop_body(self, call_id: int) -> None:
        """Stop sending the body of `call_id`, and release its buffer."""
        body = self.bodies.pop(call_id, None)
        if body is None:
            return
        self._body_bytes -= len(body.buffer)
        self._unsent_bytes -= len(body.buffer) - body.offset
        if self._repeats:
            self._repeats = {piece: None for piece in self._repeats if piece.body is not body}
        if not body.is_accepted:
            self.window_bytes += body.offset
            self._wake_connections()
        body.buffer.release()
        callbacks, body.on_written, body.on_released = (body.on_written, body.on_released), None, None
        for callback in callbacks:
            run_callback(callback)

    def add_connection(self, connection: "Connection") -> None:
        self._sent[connection] = SentPieces()
        self._wake_connections()

    def remove_connection(self, connection: "Connection") -> None:
        """Queue the undelivered pieces of the closed data `connection` again."""
        if (sent := self._sent.pop(connection, None)) is not None:
            for piece, _ in sent.entries:
                piece.connections.remove(connection)
                self._queue_repeat(piece)
            self._wake_connections()
            self._cancel_unused_timer()

    def _wake_connections(self) -> None:
        """Select the connections for the bodies in progress, and let them take pieces."""
        if not (self._unsent_bytes or self._repeats):
            return
        control, limits = self._control, self._control.limits
        if not self._sent:
            self._active = {control: None}
        else:
            connections = [item for item, sent in self._sent.items() if not sent.is_stalled]
            # With a proxy near this end, only the peer knows the round trip.
            if control.round_trip >= limits.min_striped_round_trip:
                del connections[control.compute_connection_count(self._body_bytes) :]
            self._active = dict.fromkeys(connections)
        for connection in self._active:
            connection.schedule_flush()

    def has_piece(self, connection: "Connection") -> bool:
        """Return whether `take_piece` has a piece for `connection`."""
        if not (self._unsent_bytes or self._repeats) or connection not in self._active:
            return False
        if (sent := self._sent.get(connection)) and len(sent.entries) >= MAX_UNACKNOWLEDGED_PIECES:
            return False
        return bool(self._find_repeat(connection) or self._find_unsent_body())

    def _find_repeat(self, connection: "Connection") -> Piece | None:
        for piece in self._repeats:
            if not piece.connections or (connection not in piece.connections and self._may_copy()):
                return piece
        return None

    def _may_copy(self) -> bool:
        """Without credit, a session that has nothing else in flight still sends one copy at a time."""
        return self._copy_credit_bytes > 0 or all(
            sent.is_stalled or not sent.entries for sent in self._sent.values()
        )

    def _find_unsent_body(self) -> OutgoingBody | None:
        for body in self.bodies.values():
            may_send = body.is_accepted or (self.window_bytes and not body.is_repeated)
            if may_send and body.offset < len(body.buffer):
                return body
        return None

    def take_piece(self, connection: "Connection", max_bytes: int) -> Piece:
        """Return the next piece, which the caller must encrypt and pass to `record_sent` in the same step.

        A repeated piece keeps its length, which may exceed `max_bytes`.
        """
        if piece := self._find_repeat(connection):
            del self._repeats[piece]
            if piece.connections and self._copy_credit_bytes > 0:
                self._copy_credit_bytes -= piece.end - piece.start
            return piece
        body = self._find_unsent_body()
        assert body is not None
        length = min(len(body.buffer) - body.offset, max_bytes)
        if self._sent:
            length = min(length, max(TAIL_PIECE_BYTES, self._unsent_bytes // len(self._active)))
            credit_bytes = self._copy_credit_bytes + COPY_FRACTION * length
            self._copy_credit_bytes = min(credit_bytes, MAX_COPY_CREDIT_BYTES)
        if not body.is_accepted:
            length = min(length, self.window_bytes)
            self.window_bytes -= length
        if body.kept_ranges:
            length = min(length, body.kept_ranges[0].start - body.offset)
        piece = Piece(body, body.offset, body.offset + length)
        body.offset += length
        self._unsent_bytes -= length
        self._skip_kept_ranges(body)
        return piece

    def record_sent(self, connection: "Connection", piece: Piece) -> None:
        body = piece.body
        callback = None
        if body.offset == len(body.buffer):
            callback, body.on_written = body.on_written, None
        if (sent := self._sent.get(connection)) is None:
            self._deliver_piece(piece)
        else:
            piece.connections.add(connection)
            sent.entries.append((piece, connection.loop.time()))
            if self._timer is None:
                self._schedule_stall_check()
        run_callback(callback)

    def acknowledge_pieces(self, connection: "Connection", piece_count: int) -> None:
        """Record that the peer has received the first `piece_count` pieces of the data `connection`."""
        if (sent := self._sent.get(connection)) is None:
            return
        new_count, now = piece_count - sent.acknowledged_count, connection.loop.time()
        if not 0 < new_count <= len(sent.entries):
            raise InvalidInputError(f"acknowledgement of {new_count} of {len(sent.entries)} pieces")
        was_blocked = sent.is_stalled or len(sent.entries) >= MAX_UNACKNOWLEDGED_PIECES
        sent.acknowledged_count, sent.is_stalled, sent.progress_time = piece_count, False, now
        max_sample = 2 * self._compute_stall_seconds()
        for _ in range(new_count):
            piece, send_time = sent.entries.popleft()
            piece.connections.remove(connection)
            # A pause of either process is not the path's latency.
            self._latency += LATENCY_SMOOTHING * (min(now - send_time, max_sample) - self._latency)
            self._deliver_piece(piece)
        if was_blocked or self._repeats:
            self._wake_connections()
        self._cancel_unused_timer()

    def _cancel_unused_timer(self) -> None:
        if self._timer and not any(sent.entries for sent in self._sent.values()):
            self._timer.cancel()
            self._timer = None

    def _is_pending(self, piece: Piece) -> bool:
        return not piece.is_delivered and piece.body.call_id in self.bodies

    def _deliver_piece(self, piece: Piece) -> None:
        if self._is_pending(piece):
            piece.is_delivered = True
            self._repeats.pop(piece, None)
            piece.body.delivered_bytes += piece.end - piece.start
            self._control.count_sent_bytes(piece.end - piece.start)
            self._drop_if_delivered(piece.body)

    def _drop_if_delivered(self, body: OutgoingBody) -> None:
        if body.is_accepted and body.delivered_bytes == len(body.buffer):
            self.drop_body(body.call_id)

    def _queue_repeat(self, piece: Piece) -> None:
        if self._is_pending(piece):
            self._repeats[piece] = None

    def _compute_stall_seconds(self) -> float:
        self._latency = self._latency or INITIAL_LATENCY_ROUND_TRIPS * self._control.round_trip
        seconds = STALL_LATENCY_FACTOR * self._latency + ACKNOWLEDGEMENT_DELAY
        return min(seconds, self._control.limits.data_connection_timeout / 2)

    def _schedule_stall_check(self) -> None:
        self._timer = self._control.loop.call_later(self._compute_stall_seconds() / 2, self._check_stalls)

    def _check_stalls(self) -> None:
        now, stall_seconds = self._control.loop.time(), self._compute_stall_seconds()
        self._timer, timeout = None, self._control.limits.data_connection_timeout
        for connection, sent in list(self._sent.items()):
            if not sent.entries or connection.is_closed:
                continue
            if (socket_bytes := connection.read_acknowledged_bytes()) > sent.socket_bytes:
                sent.socket_bytes, sent.progress_time = socket_bytes, now
            elif sent.is_stalled:
                if now - max(sent.progress_time, sent.entries[0][1]) > timeout:
                    self._close_stalled_connection(connection)
            elif now - sent.entries[0][1] > stall_seconds:
                sent.is_stalled = True
                for piece, _ in sent.entries:
                    self._queue_repeat(piece)
                self._wake_connections()
        if any(sent.entries for sent in self._sent.values()):
            self._schedule_stall_check()

    def _close_stalled_connection(self, connection: "Connection") -> None:
        """If no copy has arrived, the idle connections may be lost too, and each would take the timeout."""
        entries, connections = self._sent[connection].entries, [connection]
        if any(self._is_pending(piece) for piece, _ in entries):
            connections += [item for item, sent in self._sent.items() if sent.progress_time < entries[0][1]]
        for item in connections:
            item.close(UnavailableError("the data connection makes no progress"))
