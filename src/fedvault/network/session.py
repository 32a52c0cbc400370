"""What both ends of a control connection share: its data connections, its bodies and its pings."""

import asyncio
from abc import abstractmethod

from fedvault.errors import InvalidInputError, UnavailableError
from fedvault.network.body_sender import BodySender, compute_connection_count
from fedvault.network.connection import Connection
from fedvault.network.frames import ACKNOWLEDGE, PIECE_COUNT, PING
from fedvault.network.incoming_body import IncomingBody
from fedvault.network.limits import ACKNOWLEDGEMENT_DELAY, MAX_DATA_CONNECTIONS, SEGMENT_BYTES, Limits
from fedvault.network.liveness import Liveness
from fedvault.network.streams import Multiplexer
from fedvault.network.tls import TlsContext
from fedvault.network.turns import TurnQueue


class ControlConnection(Connection):
    """The connection that carries a session's messages. The session ends with it."""

    def __init__(self, context: TlsContext, limits: Limits, turns: TurnQueue, party: str = "") -> None:
        super().__init__(context, limits, turns, party)
        self.liveness = Liveness(limits)
        self.sender = BodySender(self)
        # The streams, if this connection is between a client and its gateway.
        self.multiplexer: Multiplexer | None = None
        self.incoming_bodies: dict[int, IncomingBody] = {}
        self.data_connections: dict[int, Connection] = {}
        # In seconds, as last read. Reading it for each body would cost a system call.
        self.round_trip, self.segment_bytes = 0.0, SEGMENT_BYTES
        # The data connections with new pieces, as an ordered set.
        self._unacknowledged: dict[Connection, None] = {}
        self._acknowledgement_timer: asyncio.TimerHandle | None = None

    @abstractmethod
    def find_session_body(self, call_id: int, end: int) -> IncomingBody | None:
        """Do `FrameReceiver.find_body` for any connection of the session."""

    @abstractmethod
    def handle_session_body_progress(self, body: IncomingBody, length: int) -> None:
        """Do `FrameReceiver.handle_body_progress` for any connection of the session."""

    def count_sent_bytes(self, length: int) -> None:
        """Called once for each piece that counts as delivered."""

    @property
    @abstractmethod
    def is_waiting_for_peer(self) -> bool:
        """Whether a correct peer sends something within a few `ping_interval`."""

    @property
    def is_ping_due(self) -> bool:
        return not self.liveness.has_sent_last

    @abstractmethod
    def is_peer_dead(self) -> bool:
        """Decide from `liveness.silent_seconds`. Called at each check."""

    def start_session(self) -> None:
        """Call when the handshake has ended."""
        self.control, self.round_trip = self, self.read_round_trip()
        self.segment_bytes = self.read_segment_bytes()
        self.liveness.start(self.check_peer)
        self.liveness.record_input()

    def update_usage(self) -> None:
        if self.multiplexer:
            self.multiplexer.schedule_resumption()

    def compute_connection_count(self, body_bytes: int) -> int:
        return compute_connection_count(body_bytes, self.round_trip, self.limits, self.segment_bytes)

    def add_data_connection(self, connection: Connection) -> None:
        self.data_connections[connection.index] = connection
        self.sender.add_connection(connection)

    def remove_connection(self, connection: Connection) -> None:
        """Forget the closed `connection`. If it is this one, end the session."""
        if connection is not self:
            del self.data_connections[connection.index]
            self._unacknowledged.pop(connection, None)
            self.sender.remove_connection(connection)
            self.update_usage()
            return
        self.liveness.stop()
        if self.multiplexer:
            self.multiplexer.close("the connection to the gateway has ended")
        if self._acknowledgement_timer:
            self._acknowledgement_timer.cancel()
        self.close_data_connections()

    def _fail(self, error: Exception) -> None:
        # A reset ends the data connections too, whose last bytes may wait below their watermarks.
        if isinstance(error, OSError | UnavailableError):
            for connection in list(self.data_connections.values()):
                connection.read_below_watermark()
        super()._fail(error)

    def close_data_connections(self) -> None:
        for connection in list(self.data_connections.values()):
            connection.close(UnavailableError("the session has ended"))

    def acknowledge_pieces(self, connection: Connection, *, at_once: bool) -> None:
        """Tell the peer how many pieces have arrived on the data `connection`."""
        if connection.parser.piece_count > connection.acknowledged_count:
            self._unacknowledged[connection] = None
        if at_once:
            self.send_acknowledgements()
        elif self._unacknowledged and self._acknowledgement_timer is None:
            self._delay_acknowledgements()

    def _delay_acknowledgements(self) -> None:
        self._acknowledgement_timer = self.loop.call_later(ACKNOWLEDGEMENT_DELAY, self.send_acknowledgements)

    def send_acknowledgements(self) -> None:
        if self._acknowledgement_timer:
            self._acknowledgement_timer.cancel()
            self._acknowledgement_timer = None
        if not self._unacknowledged:
            return
        # The counts are cumulative, so those for a peer that does not read can wait without using memory.
        if self.queued_bytes > self.limits.max_queued_bytes:
            self._delay_acknowledgements()
            return
        entries = []
        for connection in self._unacknowledged:
            connection.acknowledged_count = connection.parser.piece_count
            entries.append(PIECE_COUNT.pack(connection.index, connection.acknowledged_count))
        self._unacknowledged.clear()
        self.send_frame(ACKNOWLEDGE, 0, b"".join(entries))

    def handle_acknowledgement(self, payload: bytes) -> None:
        if len(payload) % PIECE_COUNT.size or len(payload) > MAX_DATA_CONNECTIONS * PIECE_COUNT.size:
            raise InvalidInputError(f"an acknowledgement has {len(payload)} bytes")
        for index, piece_count in PIECE_COUNT.iter_unpack(payload):
            if connection := self.data_connections.get(index):
                self.sender.acknowledge_pieces(connection, piece_count)

    @property
    def is_waiting_for_turn(self) -> bool:
        """Whether the peer's bytes wait in a socket of the session."""
        return self.turn is not None or any(item.turn is not None for item in self.data_connections.values())

    @property
    def is_receiving_message(self) -> bool:
        """Whether a part of a message has arrived, and its rest has not."""
        return bool(self.parser.partial)

    @property
    def _has_unread_input(self) -> bool:
        return bool(self.parser.missing_bytes) or self.turn is not None

    def check_peer(self) -> None:
        self.read_below_watermark()
        if self.turn is not None:
            # The peer's bytes wait in the socket, and it cannot send more.
            self.liveness.record_input()
        if self.is_closed:
            return
        self.liveness.count_silence()
        if self.is_peer_dead():
            self.close(UnavailableError(f"timed out after {self.liveness.silent_seconds:g} s of silence"))
            return
        if self.is_ping_due:
            self.send_frame(PING, 0)
        self.liveness.schedule_check(is_idle=not (self.is_waiting_for_peer or self._has_unread_input))
