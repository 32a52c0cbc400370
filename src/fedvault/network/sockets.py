"""TCP sockets with the transport's options."""

import asyncio
import os
import socket
import struct
from contextlib import suppress
from typing import Any

from fedvault.errors import InvalidInputError
from fedvault.network.limits import Limits
from fedvault.network.resolver import Resolver

# Unsent bytes in the kernel, which a small message cannot overtake.
MAX_UNSENT_BYTES = 512 << 10
INITIAL_RECEIVE_WINDOW_BYTES = 4 << 20
MAX_RECEIVE_WINDOW_BYTES = 1 << 30
# From linux/tcp.h. A Python that was built against old headers, as conda-forge's is, lacks the name.
_TCP_NOTSENT_LOWAT = 25
# `tcpi_min_rtt` of Linux's `struct tcp_info`, in microseconds.
_MIN_ROUND_TRIP = struct.Struct("=148xI")


def parse_address(address: str) -> tuple[str, int]:
    """Split "host:port" or "[IPv6 address]:port"; raise InvalidInputError if it is neither."""
    host, _, port = address.rpartition(":")
    if not (host and port.isascii() and port.isdigit() and len(port) <= 5 and int(port) < 65536):
        raise InvalidInputError(f"address={address!r} is not of the form host:port")
    return host.removeprefix("[").removesuffix("]"), int(port)


def is_loopback(host: str) -> bool:
    return host.startswith("127.") or host in ("::1", "localhost")


def get_remote_host(address: str) -> str | None:
    """Return the host of `address`, or None for loopback, which has no link to share."""
    host = parse_address(address)[0]
    return None if is_loopback(host) else host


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


def configure_socket(stream: socket.socket, peer_host: str, limits: Limits) -> None:
    """Set the options of `stream`, whose peer has the IP address `peer_host`."""
    stream.setblocking(False)
    if is_loopback(peer_host):
        # Loopback has no queue to protect, and the pacing timers of BBR cost a sixth of the transport's CPU
        # time there (journal/22-socket-options.md). Reno is always available. Other links keep the default.
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES)
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, max(1, int(limits.dead_peer_timeout / 2)))
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(limits.dead_peer_timeout * 1000))


def read_round_trip(stream: socket.socket) -> float:
    """Return the shortest recent round trip of the connected `stream`, in seconds."""
    info = stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _MIN_ROUND_TRIP.size)
    return float(_MIN_ROUND_TRIP.unpack(info)[0]) / 1e6


async def create_listener(address: str, limits: Limits) -> socket.socket:
    """Return a listening socket; raise OSError if `address` cannot be bound."""
    host, port = parse_address(address)
    ip_address = (await Resolver(limits=limits).resolve_host(host))[0]
    family, socket_address = _get_family(ip_address), (ip_address, port)
    listener = socket.create_server(socket_address, family=family, backlog=limits.max_connections)
    listener.setblocking(False)
    if not is_loopback(socket_address[0]):
        _enlarge_receive_buffer(listener)
    return listener


async def _connect_stream(stream: socket.socket, socket_address: Any, timeout: float) -> None:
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


async def connect_socket(address: str, limits: Limits, resolver: Resolver) -> socket.socket:
    """Connect to the first address of the host that answers; raise OSError if none does."""
    failure = OSError("the host has no address")
    host, port = parse_address(address)
    for ip_address in await resolver.resolve_host(host):
        stream, socket_address = socket.socket(_get_family(ip_address)), (ip_address, port)
        try:
            configure_socket(stream, socket_address[0], limits)
            if not is_loopback(socket_address[0]):
                _enlarge_receive_buffer(stream)
            # Lets a restarting server bind its port although the kernel chose it as this socket's source.
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            await _connect_stream(stream, socket_address, limits.connect_timeout)
            return stream
        except BaseException as error:
            stream.close()
            if not isinstance(error, OSError):
                raise
            failure = error
    raise failure
