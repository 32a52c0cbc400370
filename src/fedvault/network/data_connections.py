"""The client's data connections: how many a session has, and when they close (journal/600)."""

import asyncio
from typing import TYPE_CHECKING

from fedvault.errors import FedvaultError, InvalidInputError, UnavailableError
from fedvault.network import frames
from fedvault.network.connection import Connection

if TYPE_CHECKING:
    from fedvault.network.client_connection import ClientConnection


class DataConnection(Connection):
    """The client's end of a connection that carries only pieces of the bodies of `control`."""

    def __init__(self, owner: "DataConnections", control: "ClientConnection", index: int) -> None:
        super().__init__(control.context, control.limits, control.turns, control.party)
        self._owner, self._control, self._index = owner, control, index
        self.connect_task = self.loop.create_task(control.open_socket(self))

    def handle_handshake(self, peer_key: bytes) -> None:
        if peer_key != self._control.server_key:
            raise UnavailableError(f"another server answered, with public_key={peer_key.hex()}")
        self.send_frame(frames.JOIN, self._index, self._control.export_session_id())
        self.join_session(self._control, self._index)

    def handle_frame(self, kind: int, call_id: int, payload: bytes, body_length: int) -> None:
        raise InvalidInputError(f"unexpected frame kind={kind} on a data connection")

    def handle_close(self, error: FedvaultError) -> None:
        self.connect_task.cancel()
        self._owner.remove_connection(self)


class DataConnectionLimit:
    """The count of a pool's data connections, and their owners, least recently used first."""

    def __init__(self) -> None:
        self.connection_count = 0
        self.owners: dict[DataConnections, None] = {}


class DataConnections:
    """The data connections of the session of `control`, including those that have not joined it yet."""

    def __init__(self, control: "ClientConnection", limit: DataConnectionLimit) -> None:
        self.connections: list[DataConnection] = []
        self._control, self._limit = control, limit
        self._last_index = 0
        self._use_time = self._open_time = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def open_connections(self, body_bytes: int) -> None:
        """Open as many more as `body_bytes` in progress need, if the pool's limit permits."""
        control, limit, limits = self._control, self._limit, self._control.limits
        count = control.compute_connection_count(body_bytes)
        if count == 1:
            return
        self._use_time = control.loop.time()
        if count > len(self.connections) and self._use_time >= self._open_time:
            # The first samples may have waited in a queue.
            control.round_trip = control.read_round_trip()
            count = control.compute_connection_count(body_bytes)
            count = count - len(self.connections) if count > 1 else 0
            for _ in range(min(count, self._reserve_connections(count))):
                self._last_index += 1
                self.connections.append(DataConnection(self, control, self._last_index))
                limit.connection_count += 1
        if self.connections:
            limit.owners[self] = limit.owners.pop(self, None)
            self._timer = self._timer or control.loop.call_later(limits.idle_ping_interval, self._check_idle)

    def _reserve_connections(self, count: int) -> int:
        """Close those of idle sessions until `count` more fit the pool's limit; return how many fit."""
        limit, max_count = self._limit, self._control.limits.max_data_connections
        if limit.connection_count + count > max_count:
            for owner in list(limit.owners):
                if owner is not self and not owner._control.has_bodies:
                    owner.close_connections()
                    if limit.connection_count + count <= max_count:
                        break
        return max_count - limit.connection_count

    def _check_idle(self) -> None:
        control, limits = self._control, self._control.limits
        self._timer = control.loop.call_later(limits.idle_ping_interval, self._check_idle)
        if control.loop.time() - self._use_time > limits.idle_timeout and not control.has_bodies:
            self.close_connections()
        # The ping keeps the state of proxies and firewalls. It has no answer.
        for connection in self.connections:
            if connection.is_established and not connection.queued_bytes:
                connection.send_frame(frames.PING, 0)

    def close_connections(self) -> None:
        open_time = self._open_time
        for connection in list(self.connections):
            connection.close(UnavailableError("the client has closed this data connection"))
        self._open_time = open_time

    def remove_connection(self, connection: DataConnection) -> None:
        self.connections.remove(connection)
        self._limit.connection_count -= 1
        self._open_time = connection.loop.time() + connection.limits.data_reconnect_delay
        if not self.connections and self._timer:
            del self._limit.owners[self]
            self._timer.cancel()
            self._timer = None
