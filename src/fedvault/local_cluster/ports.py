"""Free ranges of loopback ports."""

import random
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from ipaddress import IPv4Address

from fedvault.errors import UnavailableError

HOST = "127.0.0.1"
MAX_PORT_COUNT = 1000
# Linux assigns ports from 32768 to outgoing connections, which could take the port of a stopped server.
FIRST_PORT, END_PORT = 10_000, 32_000
BLOCK_SIZE = 20


def get_loopback_address(host_index: int) -> str:
    """Return a distinct loopback address for each `host_index`; the first is HOST."""
    return str(IPv4Address(HOST) + host_index)


def is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind((HOST, port))
        except OSError:
            return False
    return True


def _reserve_block(stack: ExitStack, first_port: int) -> bool:
    # An abstract socket name has the scope of the ports, the network namespace, and ends with its process.
    reservation = stack.enter_context(socket.socket(socket.AF_UNIX))
    try:
        reservation.bind(f"\0fedvault-ports-{first_port}")
    except OSError:
        return False
    return True


@contextmanager
def reserve_ports(port_count: int) -> Iterator[int]:
    """Yield the first of `port_count` free ports, which no other caller gets until the context ends."""
    candidates = list(range(FIRST_PORT, END_PORT - port_count, BLOCK_SIZE))
    random.SystemRandom().shuffle(candidates)
    for base_port in candidates:
        ports = range(base_port, base_port + port_count)
        with ExitStack() as stack:
            if all(_reserve_block(stack, port) for port in ports[::BLOCK_SIZE]) and all(
                map(is_port_free, ports)
            ):
                yield base_port
                return
    raise UnavailableError(f"no {port_count} consecutive ports are free from {FIRST_PORT} to {END_PORT}")
