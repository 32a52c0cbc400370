"""The server side: accepts connections within the limits and passes their requests to one handler."""

import asyncio
import logging
import socket
from collections.abc import Awaitable, Callable
from typing import Any

from fedvault.errors import UnavailableError
from fedvault.formats.signatures import SigningKey
from fedvault.network.dispatch import Call, Reply, ServerConnection
from fedvault.network.limits import DEFAULT_LIMITS, Limits
from fedvault.network.sockets import configure_socket, create_listener
from fedvault.network.tls import PROTOCOL_VERSIONS, TlsContext

__all__ = ["Call", "Reply", "Server"]

ACCEPTS_PER_EVENT = 32
ACCEPT_RETRY_DELAY = 0.5

logger = logging.getLogger(__name__)


class Server:
    """Serves requests of `request_type` as the identity `key`.

    `handler(call)` returns a value, a `Reply` or an awaitable of either; a notification's result is ignored.
    Its task always starts, and is cancelled when the caller cancels or the connection closes. A
    FedvaultError goes to the caller, a DurabilityError stops the process, and any other exception is logged
    and answered as `unavailable`.

    `is_authorized(peer_key)` is asked after the handshake, before each request and before a deferred reply.
    A key that fails it loses the connection with code `unauthorized`.

    `allocate_body(peer_key, request, length)` returns, or resolves to, a writable buffer of exactly `length`
    bytes for a request's body, or raises FedvaultError. The peer chooses `length`, so it must be checked.
    Each buffer is then passed to exactly one of `handler` and
    `on_body_abandoned(peer_key, request, buffer)`, and the server never touches it again.
    """

    def __init__(
        self,
        key: SigningKey,
        handler: Callable[[Call], object],
        request_type: Any,
        *,
        is_authorized: Callable[[bytes], bool],
        allocate_body: Callable[[bytes, Any, int], memoryview | Awaitable[memoryview]] | None = None,
        on_body_abandoned: Callable[[bytes, Any, memoryview], object] | None = None,
        limits: Limits = DEFAULT_LIMITS,
        versions: tuple[bytes, ...] = PROTOCOL_VERSIONS,
    ) -> None:
        self.handler = handler
        self.request_type = request_type
        self.is_authorized = is_authorized
        self.allocate_body = allocate_body
        self.on_body_abandoned = on_body_abandoned
        self.limits = limits
        self.context = TlsContext(key, is_server=True, versions=versions)
        self.tasks: set[asyncio.Future[Any]] = set()
        # The bound "host:port", which has the actual port if `start` was given port 0.
        self.address = ""
        self._listener: socket.socket | None = None
        # Each connection is in exactly one of these three ordered sets.
        self._handshaking: dict[ServerConnection, None] = {}
        self._refused: dict[ServerConnection, None] = {}
        self._admitted: dict[ServerConnection, None] = {}
        self._admitted_by_key: dict[bytes, dict[ServerConnection, None]] = {}

    @property
    def connection_count(self) -> int:
        return len(self._handshaking) + len(self._refused) + len(self._admitted)

    def count_buffered_bytes(self, peer_key: bytes) -> int:
        return sum(connection.buffered_bytes for connection in self._admitted_by_key.get(peer_key, ()))

    async def start(self, address: str) -> None:
        """Listen on "host:port"; raise UnavailableError if it cannot be bound."""
        try:
            self._listener = await create_listener(address, self.limits)
        except OSError as error:
            raise UnavailableError(f"cannot listen on address={address}: {error}") from error
        self.address = f"{address.rpartition(':')[0]}:{self._listener.getsockname()[1]}"
        self._resume_accepting()

    async def close(self) -> None:
        """Close every connection, and wait for the cancelled handlers to end."""
        if self._listener is not None:
            asyncio.get_running_loop().remove_reader(self._listener.fileno())
            self._listener.close()
            self._listener = None
        for connection in (*self._handshaking, *self._refused, *self._admitted):
            connection.flush()
            connection.close(UnavailableError("the server is closing"))
        if self.tasks:
            await asyncio.wait(self.tasks)

    def _resume_accepting(self) -> None:
        if self._listener is not None:
            asyncio.get_running_loop().add_reader(self._listener.fileno(), self._accept, self._listener)

    def _accept(self, listener: socket.socket) -> None:
        for _ in range(ACCEPTS_PER_EVENT):
            try:
                stream, peer_address = listener.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:
                # Out of file descriptors: the listener stays readable, so polling it would spin.
                logger.warning("cannot accept a connection: %s", error)
                loop = asyncio.get_running_loop()
                loop.remove_reader(listener.fileno())
                loop.call_later(ACCEPT_RETRY_DELAY, self._resume_accepting)
                return
            configure_socket(stream, peer_address[0], self.limits)
            connection = ServerConnection(self)
            _add_connection(self._handshaking, connection, self.limits.max_handshakes)
            connection.attach_socket(stream)

    def admit_connection(self, connection: ServerConnection) -> None:
        """Count an authorized `connection` against the limits, or refuse it."""
        self.remove_connection(connection)
        same_key = self._admitted_by_key.setdefault(connection.peer_key, {})
        self._admitted[connection] = None
        _add_connection(same_key, connection, self.limits.max_connections_per_key)
        if len(self._admitted) > self.limits.max_connections:
            message = f"the server has reached its limit of {self.limits.max_connections} connections"
            connection.refuse(UnavailableError(message, "no_capacity"))

    def demote_connection(self, connection: ServerConnection) -> None:
        """Count `connection` as refused."""
        self.remove_connection(connection)
        _add_connection(self._refused, connection, self.limits.max_refused_connections)

    def remove_connection(self, connection: ServerConnection) -> None:
        self._handshaking.pop(connection, None)
        self._refused.pop(connection, None)
        if connection in self._admitted:
            del self._admitted[connection]
            same_key = self._admitted_by_key[connection.peer_key]
            del same_key[connection]
            if not same_key:
                del self._admitted_by_key[connection.peer_key]


def _add_connection(group: dict[ServerConnection, None], connection: ServerConnection, limit: int) -> None:
    """Add `connection` to `group`, and close the group's oldest connection if it then exceeds `limit`."""
    group[connection] = None
    if len(group) > limit:
        next(iter(group)).close(UnavailableError("replaced by a newer connection"))
