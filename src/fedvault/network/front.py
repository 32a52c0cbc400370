"""The front: the process that owns a port, and hands each accepted socket to the server that it names.

It reads only the ClientHello, has no key, and exits with its last server (journal/2400-one-port.md). It
imports only the standard library, because `shared_port.py` starts it without site-packages.

A server attaches through a SOCK_SEQPACKET *channel*, which has these messages:

    server  its rank as a gateway and its routes, separated by spaces
    front   ATTACHED and its pid, or CONFLICT if another server has one of the routes
    server  LISTENER, with the descriptor of one more TCP listener
    front   a ClientHello, with the descriptor of its connection
    front   GATEWAY_MOVED, when another server has taken GATEWAY_ROUTE from it
"""

import os
import resource
import select
import socket
import struct
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from fedvault.network.connection_groups import ConnectionGroups, get_source
from fedvault.network.routes import (
    GATEWAY_ROUTE,
    MAX_HELLO_BYTES,
    NO_ROUTE_ALERT,
    count_missing_bytes,
    parse_routes,
)

ATTACHED, CONFLICT, LISTENER = b"attached ", b"conflict", b"listener"
GATEWAY_MOVED = b"gateway moved"
ACCEPTS_PER_EVENT = 32
# Of the connections without a whole ClientHello, and of those that wait for one busy or paused server.
MAX_WAITING_CONNECTIONS = 4096
# `Limits.handshake_timeout`, after which a correct client has closed its end.
WAITING_TIMEOUT_SECONDS = 20.0
_RETRY_SECONDS = 0.01
_CREDENTIALS = struct.Struct("3i")


def read_peer_user(channel: socket.socket) -> int:
    return int(_CREDENTIALS.unpack(channel.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[1])


class _Arrival:
    """An accepted connection. `queue` has it while it waits for its ClientHello or for its server."""

    __slots__ = ("deadline", "hello", "queue", "source", "stream")

    def __init__(self, stream: socket.socket, source: bytes) -> None:
        self.stream, self.source, self.hello = stream, source, b""
        self.deadline = time.monotonic() + WAITING_TIMEOUT_SECONDS
        self.queue: ConnectionGroups[_Arrival] | None = None


class _Attachment:
    """A server's channel. Its `routes` are empty until the front has accepted its first message."""

    def __init__(self, channel: socket.socket) -> None:
        self.channel, self.rank = channel, b""
        self.routes: list[bytes] = []
        self.backlog = ConnectionGroups[_Arrival]()


class Front:
    """No socket blocks, and each server has its own backlog, so no peer or server can delay another."""

    def __init__(self, channel_listener: socket.socket, listeners: list[socket.socket]) -> None:
        self._poller = select.epoll()
        self._handlers: dict[int, Callable[[], None]] = {}
        self._channel_listener = channel_listener
        self._listeners: list[socket.socket] = []
        self._attachments: list[_Attachment] = []
        self._routes: dict[bytes, _Attachment] = {}
        self._incomplete = ConnectionGroups[_Arrival]()
        self._descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._watch(channel_listener, self._accept_channel)
        for listener in listeners:
            self._add_listener(listener)

    def run(self) -> None:
        """Return when no server is left. The server that started the front has already connected."""
        self._accept_channel()
        while self._attachments:
            queues = [self._incomplete, *(item.backlog for item in self._attachments)]
            timeout = _RETRY_SECONDS if any(queues[1:]) else 1.0 if self._incomplete else -1
            for descriptor, _ in self._poller.poll(timeout):
                if handler := self._handlers.get(descriptor):
                    handler()
            for attachment in self._attachments:
                self._send_backlog(attachment)
            for queue in queues:
                while queue and (oldest := next(iter(queue))).deadline < time.monotonic():
                    self._close_arrival(oldest)
        # A server that finds the channel's name free must also find the port free.
        for listener in (*self._listeners, self._channel_listener):
            listener.close()

    def _watch(self, stream: socket.socket, handler: Callable[[], None]) -> None:
        stream.setblocking(False)
        self._poller.register(stream, select.EPOLLIN)
        self._handlers[stream.fileno()] = handler

    def _unwatch(self, stream: socket.socket) -> None:
        if self._handlers.pop(stream.fileno(), None):
            self._poller.unregister(stream)

    def _add_listener(self, listener: socket.socket) -> None:
        self._listeners.append(listener)
        self._watch(listener, partial(self._accept_connections, listener, listener.family))

    def _accept_channel(self) -> None:
        with suppress(OSError):
            channel = self._channel_listener.accept()[0]
            # An abstract socket has no file permissions.
            if read_peer_user(channel) != os.geteuid():
                channel.close()
                return
            self._attachments.append(attachment := _Attachment(channel))
            self._watch(channel, partial(self._handle_channel, attachment))

    def _handle_channel(self, attachment: _Attachment) -> None:
        try:
            message, descriptors, _, _ = socket.recv_fds(attachment.channel, MAX_HELLO_BYTES, 1)
            if not message:
                self._detach(attachment)
            elif not attachment.routes:
                self._attach(attachment, *message.split())
            elif descriptors:
                self._add_listener(socket.socket(fileno=descriptors[0]))
        except BlockingIOError:
            pass
        except OSError:
            self._detach(attachment)

    def _attach(self, attachment: _Attachment, rank: bytes, *routes: bytes) -> None:
        for route in routes:
            # A restarted server's message may be handled before the end of its earlier channel.
            if route != GATEWAY_ROUTE and (owner := self._routes.get(route)):
                self._handle_channel(owner)
        if any(route in self._routes for route in routes if route != GATEWAY_ROUTE):
            attachment.channel.send(CONFLICT)
            self._detach(attachment)
            return
        attachment.rank, attachment.routes = rank, list(routes)
        self._update_routes()
        attachment.channel.send(b"%s%d" % (ATTACHED, os.getpid()))

    def _detach(self, attachment: _Attachment) -> None:
        if attachment in self._attachments:
            self._attachments.remove(attachment)
            self._update_routes()
            self._unwatch(attachment.channel)
            attachment.channel.close()
            for arrival in list(attachment.backlog):
                self._refuse_arrival(arrival)

    def _update_routes(self) -> None:
        """GATEWAY_ROUTE belongs to the server with the lowest rank, so that one process keeps the quotas."""
        ranked = sorted(self._attachments, key=lambda item: item.rank, reverse=True)
        previous_gateway = self._routes.get(GATEWAY_ROUTE)
        self._routes = {route: item for item in ranked for route in item.routes}
        if previous_gateway and previous_gateway is not self._routes.get(GATEWAY_ROUTE):
            with suppress(OSError):
                previous_gateway.channel.send(GATEWAY_MOVED)

    def _accept_connections(self, listener: socket.socket, family: socket.AddressFamily) -> None:
        for _ in range(ACCEPTS_PER_EVENT):
            try:
                stream, peer_address = listener.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError:
                # The host lacks memory or descriptors. The listener stays readable, so polling would spin.
                time.sleep(_RETRY_SECONDS)
                return
            self._read_hello(_Arrival(stream, get_source(family, peer_address[0])))

    def _read_hello(self, arrival: _Arrival) -> None:
        try:
            with suppress(BlockingIOError):
                if not (
                    data := arrival.stream.recv(MAX_HELLO_BYTES - len(arrival.hello), socket.MSG_DONTWAIT)
                ):
                    raise ConnectionResetError
                arrival.hello += data
            if count_missing_bytes(arrival.hello):
                if arrival.queue is None:
                    self._watch(arrival.stream, partial(self._read_hello, arrival))
                    self._enqueue(arrival, self._incomplete)
                return
            routes = parse_routes(arrival.hello)
        except (OSError, ValueError):
            self._close_arrival(arrival)
            return
        self._dequeue(arrival)
        # A client of release 0.3 or earlier names no route. Any server can tell it to upgrade.
        candidates = map(self._routes.get, routes) if routes else self._routes.values()
        if (attachment := next(filter(None, candidates), None)) is None:
            self._refuse_arrival(arrival)
        elif attachment.backlog or not self._pass_socket(arrival, attachment):
            self._enqueue(arrival, attachment.backlog)

    def _pass_socket(self, arrival: _Arrival, attachment: _Attachment) -> bool:
        """Return False if `arrival` has to wait. Otherwise the front has closed its own descriptor."""
        try:
            socket.send_fds(attachment.channel, [arrival.hello], [arrival.stream.fileno()])
        except ConnectionError:
            self._refuse_arrival(arrival)
            return True
        except OSError:
            # The channel is full, or the user has too many descriptors in flight, which no event reports.
            return False
        self._close_arrival(arrival)
        return True

    def _send_backlog(self, attachment: _Attachment) -> None:
        while attachment.backlog and self._pass_socket(next(iter(attachment.backlog)), attachment):
            pass

    def _enqueue(self, arrival: _Arrival, queue: ConnectionGroups[_Arrival]) -> None:
        """The queues together use at most half of the descriptors."""
        arrival.queue = queue
        queue.add(arrival, arrival.source)
        limit = min(MAX_WAITING_CONNECTIONS, self._descriptor_limit // (2 * len(self._attachments) + 2))
        while len(queue) > limit:
            self._close_arrival(queue.select_eviction())

    def _dequeue(self, arrival: _Arrival) -> None:
        if arrival.queue is not None:
            arrival.queue.discard(arrival)
            arrival.queue = None
            self._unwatch(arrival.stream)

    def _refuse_arrival(self, arrival: _Arrival) -> None:
        with suppress(OSError):
            arrival.stream.send(NO_ROUTE_ALERT, socket.MSG_DONTWAIT)
        self._close_arrival(arrival)

    def _close_arrival(self, arrival: _Arrival) -> None:
        self._dequeue(arrival)
        arrival.stream.close()


def main() -> None:
    """The arguments are the address, for `ps`, and the descriptors of the channels' and TCP listeners."""
    channel_listener, *listeners = [socket.socket(fileno=int(item)) for item in sys.argv[2:]]
    # As an orphan, the front gets no signal that is meant for the process tree of one server.
    if os.fork() == 0:
        Front(channel_listener, listeners).run()
    os._exit(0)


if __name__ == "__main__":
    main()
