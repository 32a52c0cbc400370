"""The kernel's byte counts of other processes' TCP connections, through Linux's sock_diag.

They cover a server's worker processes and the clients alike, and cost the measured processes nothing.
"""

import os
import socket
import struct
from collections.abc import Iterable, Iterator
from contextlib import suppress

_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_DUMP_REQUEST, _INET_DIAG_INFO = 4, 20, 0x301, 2
_ESTABLISHED_STATES = 1 << 1
# `nlmsghdr`, `inet_diag_req_v2`, the inode of `inet_diag_msg`, `rtattr`, and two counts of `tcp_info`.
_HEADER, _REQUEST = struct.Struct("=IHH8x"), struct.Struct("=BBBxI48x")
_INODE, _ATTRIBUTE, _BYTE_COUNTS = struct.Struct("=68xI"), struct.Struct("=HH"), struct.Struct("=120xQQ")


def _split_entries(data: bytes, header: struct.Struct) -> Iterator[tuple[int, bytes]]:
    """Yield the type and the content of each netlink message or attribute in `data`."""
    offset = 0
    while offset < len(data):
        length, kind, *_ = header.unpack_from(data, offset)
        yield kind, data[offset + header.size : offset + length]
        offset += length + -length % 4


def read_socket_bytes() -> Iterator[tuple[int, tuple[int, int]]]:
    """Yield the inode and the sent and received bytes of each IPv4 connection in this thread's namespace."""
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(
            _HEADER.pack(_HEADER.size + _REQUEST.size, _SOCK_DIAG_BY_FAMILY, _NLM_F_DUMP_REQUEST)
            + _REQUEST.pack(socket.AF_INET, socket.IPPROTO_TCP, 1 << _INET_DIAG_INFO - 1, _ESTABLISHED_STATES)
        )
        while True:
            for kind, message in _split_entries(netlink.recv(2**16), _HEADER):
                # The dump ends with NLMSG_DONE, or with NLMSG_ERROR on a kernel without sock_diag.
                if kind != _SOCK_DIAG_BY_FAMILY:
                    return
                if info := dict(_split_entries(message[_INODE.size :], _ATTRIBUTE)).get(_INET_DIAG_INFO):
                    yield _INODE.unpack_from(message)[0], _BYTE_COUNTS.unpack_from(info)


def _list_socket_inodes(pid: int) -> Iterator[int]:
    with suppress(OSError):
        for name in os.listdir(f"/proc/{pid}/fd"):
            with suppress(OSError):
                if (target := os.readlink(f"/proc/{pid}/fd/{name}")).startswith("socket:["):
                    yield int(target[8:-1])


def sum_socket_bytes(
    processes: Iterable[tuple[str, int]],
    before: dict[int, tuple[int, int]],
    after: dict[int, tuple[int, int]],
) -> dict[str, dict[str, int]]:
    """Return each role's bytes between two readings, on the connections that are still open.

    `processes` has roles and pids.
    """
    totals: dict[str, dict[str, int]] = {}
    for role, pid in processes:
        total = totals.setdefault(role, {"sent_bytes": 0, "received_bytes": 0, "connection_count": 0})
        for inode in after.keys() & set(_list_socket_inodes(pid)):
            initial_sent, initial_received = before.get(inode, (0, 0))
            total["sent_bytes"] += after[inode][0] - initial_sent
            total["received_bytes"] += after[inode][1] - initial_received
            total["connection_count"] += 1
    return totals
