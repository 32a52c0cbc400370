"""TCP sockets with the transport's options."""

import asyncio
import errno
import ipaddress
import logging
import os
import socket
import struct
import weakref
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from itertools import chain, zip_longest

from fedvault.errors import InvalidInputError
from fedvault.network.limits import Limits
from fedvault.network.resolver import Resolver
from fedvault.runtime.tasks import cancel_tasks

# Unsent bytes in the kernel, which a small message cannot overtake.
MAX_UNSENT_BYTES = 512 << 10
INITIAL_RECEIVE_WINDOW_BYTES = 4 << 20
MAX_RECEIVE_WINDOW_BYTES = 1 << 30
# The kernel finds the vanished host of an idle connection sooner than a ping does, and wakes no process.
KEEPALIVE_IDLE_SECONDS = 5
KEEPALIVE_PROBE_COUNT = 5
# A server never selects a peer by its connections. Its probes only free those of a vanished client, after
# `Limits.dead_peer_timeout` in all (journal/2171).
SERVER_KEEPALIVE_IDLE_SECONDS = 25
# The value is from linux/tcp.h. A Python that was built against old headers, as conda-forge's is, lacks the
# name.
_TCP_NOTSENT_LOWAT = 25
# `tcpi_min_rtt` of Linux's `struct tcp_info`, in microseconds.
_MIN_ROUND_TRIP = struct.Struct("=148xI")
# Its `tcpi_snd_mss`, `tcpi_snd_cwnd` and `tcpi_notsent_bytes`.
_SEND_STATE = struct.Struct("=16xI60xI60xI")
# Its `tcpi_bytes_acked`.
_ACKNOWLEDGED_BYTES = struct.Struct("=120xQ")
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
# The errors of binding an address that belongs to another machine, or to a family that this kernel lacks.
_FOREIGN_ADDRESS_ERRORS = (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT)

logger = logging.getLogger(__name__)

_private_streams: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def _close_inherited_streams() -> None:
    """A forked child's copy of a socket would keep the connection open after the parent has closed it."""
    for stream in _private_streams:
        stream.close()


os.register_at_fork(after_in_child=_close_inherited_streams)


def close_in_forked_children(stream: socket.socket) -> None:
    _private_streams.add(stream)


def parse_address(address: str) -> tuple[str, int]:
    """Split "host:port" or "[IPv6 address]:port"; raise InvalidInputError if it is neither."""
    host, _, port = address.rpartition(":")
    if not (host and port.isascii() and port.isdigit() and len(port) <= 5 and int(port) < 65536):
        raise InvalidInputError(f"address={address!r} is not of the form host:port")
    return host.removeprefix("[").removesuffix("]"), int(port)


def is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower() == "localhost"


def describe_loopback_name(host: str, ip_addresses: Sequence[str]) -> str | None:
    """Return a warning if `host` is a name for other machines to use, and all `ip_addresses` are loopback."""
    if is_loopback(host) or not all(map(is_loopback, ip_addresses)):
        return None
    return f"host={host} resolves to loopback ({', '.join(ip_addresses)}), which no other machine can reach"


def _get_family(ip_address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in ip_address else socket.AF_INET


def _enlarge_receive_buffer(stream: socket.socket) -> None:
    """Call before the TCP handshake. A shard is over before autotuning has grown the buffer (journal/38).

    SO_RCVBUF would end autotuning, and is limited by net.core.rmem_max. Linux instead grows the buffer to fit
    a low watermark, and keeps it afterwards. That also lowers the window clamp and so the window scale.
    """
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, INITIAL_RECEIVE_WINDOW_BYTES)
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, MAX_RECEIVE_WINDOW_BYTES)


def configure_socket(stream: socket.socket, limits: Limits) -> None:
    """Set the options of `stream` before it connects or listens. An accepted socket inherits them."""
    stream.setblocking(False)
    # The kernel may not allow BBR, which, unlike CUBIC, keeps its rate under random packet loss.
    with suppress(OSError):
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
    _enlarge_receive_buffer(stream)
    # A client's socket gets this option too, so that a restarting server can bind a port that the kernel
    # chose as a source port.
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    limit_unsent_bytes(stream, MAX_UNSENT_BYTES)
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, KEEPALIVE_PROBE_COUNT)


def configure_data_socket(stream: socket.socket) -> None:
    """The control connection's probes find a vanished host. A closed connection's pieces take another."""
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)


def limit_unsent_bytes(stream: socket.socket, byte_count: int) -> None:
    """Let `stream` take no more above `byte_count` unsent bytes, and be writable below half as many."""
    stream.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, byte_count)


def read_acknowledged_bytes(stream: socket.socket) -> int:
    """Return how many bytes the other end of `stream`, which may be a proxy, has acknowledged to TCP."""
    info = stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _ACKNOWLEDGED_BYTES.size)
    return int(_ACKNOWLEDGED_BYTES.unpack(info)[0])


def read_send_state(stream: socket.socket) -> tuple[int, int]:
    """Return the congestion window of `stream` and its unsent bytes. An idle one has its last window."""
    info = stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _SEND_STATE.size)
    segment_bytes, segment_count, unsent_bytes = _SEND_STATE.unpack(info)
    return segment_count * segment_bytes, unsent_bytes


def read_congestion_control(stream: socket.socket) -> str:
    return stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\0").decode()


def read_round_trip(stream: socket.socket) -> float:
    """Return the shortest recent round trip of the connected `stream`, in seconds."""
    info = stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _MIN_ROUND_TRIP.size)
    return float(_MIN_ROUND_TRIP.unpack(info)[0]) / 1e6


def create_listener(ip_address: str, port: int, limits: Limits) -> socket.socket:
    with ExitStack() as stack:
        listener = stack.enter_context(socket.socket(_get_family(ip_address)))
        configure_socket(listener, limits)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, SERVER_KEEPALIVE_IDLE_SECONDS)
        if listener.family == socket.AF_INET6:
            listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        listener.bind((ip_address, port))
        listener.listen(limits.max_connections)
        stack.pop_all()
    return listener


async def create_listeners(address: str, limits: Limits, resolver: Resolver) -> list[socket.socket]:
    """Listen on one port at each of the host's addresses that this machine has; raise OSError on failure."""
    host, port = parse_address(address)
    ip_addresses = await resolver.resolve_host(host)
    listeners, errors = [], []
    with ExitStack() as stack:
        for ip_address in ip_addresses:
            try:
                listeners.append(stack.enter_context(create_listener(ip_address, port, limits)))
                port = listeners[0].getsockname()[1]
            except OSError as error:
                if error.errno not in _FOREIGN_ADDRESS_ERRORS:
                    raise
                errors.append(error)
        if not listeners:
            raise errors[0]
        stack.pop_all()
    if warning := describe_loopback_name(host, [listener.getsockname()[0] for listener in listeners]):
        logger.warning("%s; correct /etc/hosts, or use --listen", warning)
    return listeners


def _interleave_families(ip_addresses: Sequence[str]) -> list[str]:
    """Alternate between IPv6 and IPv4, starting with the family of the first of `ip_addresses`."""
    by_family: dict[socket.AddressFamily, list[str]] = {}
    for ip_address in ip_addresses:
        by_family.setdefault(_get_family(ip_address), []).append(ip_address)
    return list(filter(None, chain.from_iterable(zip_longest(*by_family.values()))))


async def _connect_stream(stream: socket.socket, socket_address: tuple[str, int], timeout: float) -> None:
    """Unlike `loop.sock_connect`, this does not pass a numeric address through the loop's thread pool."""
    # The socket's state decides, not the timer: after a stall of this process the timer runs first,
    # although the kernel has long connected.
    with suppress(BlockingIOError):
        stream.connect(socket_address)
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    loop.add_writer(stream.fileno(), ready.set)
    timer = loop.call_later(timeout, ready.set)
    try:
        await ready.wait()
    finally:
        timer.cancel()
        loop.remove_writer(stream.fileno())
    if error_number := stream.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
        raise OSError(error_number, os.strerror(error_number))
    try:
        stream.getpeername()
    except OSError:
        raise TimeoutError(f"no answer within {timeout} s") from None


async def _attempt_connection(
    socket_address: tuple[str, int], limits: Limits, streams: set[socket.socket]
) -> socket.socket | OSError:
    """Return the connected socket or the failure. The caller closes what this adds to `streams`."""
    try:
        with ExitStack() as stack:
            stream = stack.enter_context(socket.socket(_get_family(socket_address[0])))
            close_in_forked_children(stream)
            configure_socket(stream, limits)
            await _connect_stream(stream, socket_address, limits.connect_timeout)
            stack.pop_all()
    except OSError as error:
        return error
    streams.add(stream)
    return stream


async def connect_socket(address: str, limits: Limits, resolver: Resolver) -> socket.socket:
    """Connect to the address of the host that answers first; raise OSError if none does.

    As in RFC 8305, the next attempt starts after a failure or `connect_attempt_delay`, beside the others.
    """
    host, port = parse_address(address)
    untried = _interleave_families(await resolver.resolve_host(host))
    attempts: set[asyncio.Task[socket.socket | OSError]] = set()
    streams: set[socket.socket] = set()
    failure = OSError("the host has no address")
    try:
        while untried or attempts:
            if untried:
                attempt = _attempt_connection((untried.pop(0), port), limits, streams)
                attempts.add(asyncio.create_task(attempt))
            timeout = limits.connect_attempt_delay if untried else None
            done, attempts = await asyncio.wait(
                attempts, timeout=timeout, return_when=asyncio.FIRST_COMPLETED
            )
            for outcome in [task.result() for task in done]:
                if isinstance(outcome, socket.socket):
                    await cancel_tasks(attempts)
                    attempts.clear()
                    streams.remove(outcome)
                    return outcome
                failure = outcome
        raise failure
    finally:
        # An attempt that is cancelled closes its own socket, so `streams` does not grow after this.
        for stream in streams:
            stream.close()
        await cancel_tasks(attempts)
