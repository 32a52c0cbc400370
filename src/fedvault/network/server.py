"""The server side: accepts connections within the limits and passes their requests to one handler."""

import asyncio
import inspect
import logging
import socket
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import Any

from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats.config import Identity
from fedvault.formats.signatures import SigningKey
from fedvault.network.connection_groups import ConnectionGroups, get_source
from fedvault.network.dispatch import Call, Reply, ServerConnection
from fedvault.network.gateway import Gateway
from fedvault.network.interrupted_bodies import InterruptedBodies
from fedvault.network.limits import DEFAULT_LIMITS, Limits, fit_to_descriptor_limit
from fedvault.network.quotas import OrganizationUsage
from fedvault.network.resolver import Resolver
from fedvault.network.routes import is_gateway_hello
from fedvault.network.shared_port import PortClaim, SharedPort
from fedvault.network.sockets import (
    create_listener,
    create_listeners,
    is_ip_address,
    parse_address,
    read_congestion_control,
)
from fedvault.network.tls import PROTOCOL_VERSIONS, TlsContext
from fedvault.network.turns import TurnQueue
from fedvault.runtime.tasks import start_background_task

__all__ = ["Call", "Reply", "Server"]

ACCEPTS_PER_EVENT = 32
ACCEPT_RETRY_DELAY = 0.5

UNSPECIFIED_REFUSAL_CAUSE = (
    "it is replaced or not on the ledger, or its owner is suspended, removed or lacks the role"
)

_Connections = ConnectionGroups[ServerConnection]

logger = logging.getLogger(__name__)


class Server:
    """An RPC server over mutual TLS.

    Serves requests of `request_type` as the identity `key`.

    `handler(call)` returns a value, a `Reply` or an awaitable of either; a notification's result is ignored.
    Its task is cancelled when the caller cancels or the connection closes, but always starts if the call has
    a body. A FedvaultError goes to the caller, a DurabilityError stops the process, and any other exception
    is logged and answered as `unavailable`.

    `find_identity(peer_key)` is asked after the handshake, before each request and before a deferred reply.
    A key without an identity loses the connection with code `unauthorized`, and the cause that
    `explain_refusal(peer_key)` returns. The keys of one organization share its limits.

    `turns` is charged for reading a request, for each step of `handler` and `allocate_body`, and for encoding
    the result. A step may wait for a turn, so see `run_outside_turns` before a handler takes a shared lock.

    `allocate_body(peer_key, request, length)` returns, or resolves to, a writable buffer of exactly `length`
    bytes for a request's body, or raises FedvaultError. The peer chooses `length`, so it must be checked.
    Each buffer is then passed to exactly one of `handler` and
    `on_body_abandoned(peer_key, request, buffer)`, and the server never touches it again.

    A client repeats a call with a body after a lost connection, and only the missing bytes are transferred.
    So a key's requests with an equal `identify_body(request)` must have equal bodies, and a handler must
    answer a repeated request with the same body.
    """

    def __init__(
        self,
        key: SigningKey,
        handler: Callable[[Call], object],
        request_type: Any,
        *,
        find_identity: Callable[[bytes], Identity | None],
        explain_refusal: Callable[[bytes], str] = lambda peer_key: UNSPECIFIED_REFUSAL_CAUSE,
        allocate_body: Callable[[bytes, Any, int], memoryview | Awaitable[memoryview]] | None = None,
        on_body_abandoned: Callable[[bytes, Any, memoryview], object] | None = None,
        identify_body: Callable[[Any], object] = lambda request: request,
        limits: Limits = DEFAULT_LIMITS,
        versions: tuple[bytes, ...] = PROTOCOL_VERSIONS,
        resolver: Resolver | None = None,
    ) -> None:
        # The count of calls with a body is limited by `allocate_body`, and their handlers must free it.
        self.handler: Callable[[Call], object] = lambda call: self._run_in_turns(
            call.peer_key, handler(call), starts_at_once=bool(len(call.body))
        )
        self.request_type = request_type
        self.find_identity = find_identity
        self.explain_refusal = explain_refusal
        # `on_refusal` is called with the key, the IP address and the error of each refused connection and
        # failed request.
        self.on_refusal: Callable[[bytes, str, FedvaultError], object] | None = None
        self.allocate_body = allocate_body and (
            lambda peer_key, request, length: self._run_in_turns(
                peer_key, allocate_body(peer_key, request, length)
            )
        )
        self.on_body_abandoned = on_body_abandoned
        self.limits = fit_to_descriptor_limit(limits)
        self.identify_body, self.interrupted_bodies = identify_body, InterruptedBodies(limits)
        self.context = TlsContext(key, is_server=True, versions=versions)
        self.turns = TurnQueue()
        self.tasks: set[asyncio.Future[Any]] = set()
        # The bound "host:port", which has the actual port if `start` was given port 0.
        self.address = ""
        # The algorithm of the last accepted socket. A route may override the one that the listener requested.
        self.congestion_control: str | None = None
        self._resolver = resolver or Resolver(limits=limits)
        # Set these before `start`.
        self.port_claim: PortClaim | None = None
        self.gateway: Gateway | None = None
        self._shared_port: SharedPort | None = None
        self._listeners: list[socket.socket] = []
        self._lookup_task: asyncio.Task[None] | None = None
        # Each connection is in exactly one of these sets. The first three are grouped by source address, and
        # the last by organization. The handshakes from `_known_sources` have their own set and limit.
        self._handshaking, self._reconnecting = _Connections(), _Connections()
        self._refused, self._admitted = _Connections(), _Connections()
        # By key: the source address of its latest admitted connection.
        self._known_sources: dict[bytes, bytes] = {}
        self._usages: dict[str, OrganizationUsage] = {}
        # The admitted connections that a data connection may join, by session id.
        self.sessions: dict[bytes, ServerConnection] = {}

    def _run_in_turns(self, peer_key: bytes, result: Any, *, starts_at_once: bool = False) -> Any:
        if inspect.iscoroutine(result) and (identity := self.find_identity(peer_key)):
            return self.turns.run_in_turns(identity.organization, result, starts_at_once=starts_at_once)
        return result

    @property
    def connection_count(self) -> int:
        return len(self._handshaking) + len(self._reconnecting) + len(self._refused) + len(self._admitted)

    def is_receiving_message(self, peer_key: bytes) -> bool:
        """Return whether a part of a message has arrived on a connection of `peer_key`."""
        return any(item.peer_key == peer_key and item.is_receiving_message for item in self.sessions.values())

    def get_usage(self, organization: str) -> OrganizationUsage:
        return self._usages.setdefault(organization, OrganizationUsage(organization))

    async def start(self, address: str) -> None:
        """Listen on "host:port"; raise UnavailableError if it cannot be bound.

        With a `port_claim`, the port is shared with the other servers of its owner.
        """
        bind = partial(create_listeners, address, self.limits, self._resolver)
        host, port = parse_address(address)
        try:
            if self.port_claim and port:
                self._shared_port = SharedPort(
                    address, self.port_claim, bind, self.accept_connection, self._close_gateway_links
                )
                await self._shared_port.attach()
            else:
                for listener in await bind():
                    self._add_listener(listener)
                port = self._listeners[0].getsockname()[1]
        except OSError as error:
            raise UnavailableError(f"cannot listen on address={address}: {error}") from error
        self.address = f"{address.rpartition(':')[0]}:{port}"
        if not is_ip_address(host):
            self._lookup_task = start_background_task(self._listen_on_new_addresses(host, port))

    def _add_listener(self, listener: socket.socket) -> None:
        if self._shared_port:
            self._shared_port.add_listener(listener)
        else:
            self._listeners.append(listener)
            self._resume_accepting(listener)

    async def _listen_on_new_addresses(self, host: str, port: int) -> None:
        """Run forever. Earlier listeners stay, because peers may still have those addresses of `host`."""
        while True:
            await asyncio.sleep(self.limits.own_lookup_interval)
            try:
                ip_addresses = await self._resolver.resolve_host(host)
            except OSError:
                continue
            for ip_address in ip_addresses:
                # The address can be bound already, another machine's, or not assigned yet.
                with suppress(OSError):
                    self._add_listener(create_listener(ip_address, port, self.limits))
                    logger.info("host=%s has the new address %s, which is now served", host, ip_address)

    async def close(self) -> None:
        """Close every connection, and wait for the cancelled handlers to end."""
        if self._lookup_task:
            self._lookup_task.cancel()
        if self._shared_port:
            await self._shared_port.close()
        while self._listeners:
            with self._listeners.pop() as listener:
                asyncio.get_running_loop().remove_reader(listener.fileno())
        for connection in (*self._handshaking, *self._reconnecting, *self._refused, *self._admitted):
            connection.flush()
            connection.close(UnavailableError("the server is closing"))
        self.interrupted_bodies.discard_bodies()
        if self.tasks:
            await asyncio.wait(self.tasks)

    def _resume_accepting(self, listener: socket.socket) -> None:
        if listener in self._listeners:
            asyncio.get_running_loop().add_reader(listener.fileno(), self._accept, listener)

    def _accept(self, listener: socket.socket) -> None:
        for _ in range(ACCEPTS_PER_EVENT):
            try:
                stream = listener.accept()[0]
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:
                # The process has no free file descriptor: the listener stays readable, so polling it would
                # spin.
                logger.warning("cannot accept a connection: %s", error)
                loop = asyncio.get_running_loop()
                loop.remove_reader(listener.fileno())
                loop.call_later(ACCEPT_RETRY_DELAY, self._resume_accepting, listener)
                return
            self.accept_connection(stream)

    def accept_connection(self, stream: socket.socket, hello: bytes = b"") -> None:
        """Take ownership of the accepted `stream`, from which `hello` has already been read."""
        try:
            stream.setblocking(False)
            self.congestion_control, ip_address = read_congestion_control(stream), stream.getpeername()[0]
            connection = ServerConnection(self, get_source(stream.family, ip_address), ip_address)
        except BaseException as error:
            stream.close()
            # The peer has already reset the connection.
            if isinstance(error, OSError):
                return
            raise
        # Every server of a port has its own quotas, so only the one that the front selects may forward.
        connection.may_forward = self._shared_port is None or is_gateway_hello(hello)
        is_known = connection.source in self._known_sources.values()
        handshakes = self._reconnecting if is_known else self._handshaking
        _add_unauthorized_connection(handshakes, connection, self.limits.max_handshakes)
        connection.attach_socket(stream, hello)

    def _close_gateway_links(self) -> None:
        for connection in (*self._handshaking, *self._reconnecting, *self._admitted):
            if connection.may_forward:
                connection.close(UnavailableError("another server of the port is now its gateway"))

    def _end_handshake(self, connection: ServerConnection) -> None:
        self._handshaking.discard(connection)
        self._reconnecting.discard(connection)

    def admit_connection(self, connection: ServerConnection) -> None:
        """Count `connection` against the limits of the organization that its `usage` names."""
        usage = connection.usage
        self._end_handshake(connection)
        self._known_sources[connection.peer_key] = connection.source
        self.sessions[connection.session_id] = connection
        self._admitted.add(connection, usage.organization)
        usage.connections.add(connection, connection.peer_key)
        if len(usage.connections) > self.limits.max_connections_per_organization:
            _evict_connection(usage)
        elif len(self._admitted) > self.limits.max_connections:
            _evict_connection(self._admitted.select_eviction().usage)

    def add_refused_connection(self, connection: ServerConnection) -> None:
        """Count `connection`, whose handshake has ended, among those that were never admitted."""
        self._end_handshake(connection)
        _add_unauthorized_connection(self._refused, connection, self.limits.max_refused_connections)

    def remove_connection(self, connection: ServerConnection) -> None:
        self._end_handshake(connection)
        for connections in (self._refused, self._admitted, connection.usage.connections):
            connections.discard(connection)
        connection.usage.data_connections.pop(connection, None)
        self.sessions.pop(connection.session_id, None)


def _evict_connection(connections: _Connections | OrganizationUsage) -> None:
    connections.select_eviction().close(UnavailableError("replaced by a newer connection"))


def _add_unauthorized_connection(connections: _Connections, connection: ServerConnection, limit: int) -> None:
    connections.add(connection, connection.source)
    if len(connections) > limit:
        _evict_connection(connections)
