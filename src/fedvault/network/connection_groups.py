"""Sets of connections in which the largest group loses one, so no peer can displace one that uses less."""

import socket
from collections.abc import Hashable, Iterator
from typing import Generic, TypeVar

T = TypeVar("T")

_IPV4_MAPPED_PREFIX = bytes(10) + b"\xff\xff"


def get_source(family: socket.AddressFamily, ip_address: str) -> bytes:
    """Return an IPv4 address whole, and of an IPv6 address the 48-bit prefix that one site may own."""
    packed = socket.inet_pton(family, ip_address.partition("%")[0])
    return packed.removeprefix(_IPV4_MAPPED_PREFIX)[:6]


class ConnectionGroups(Generic[T]):
    """A set of connections, oldest first. Each belongs to one group, such as its key or source address."""

    def __init__(self) -> None:
        self._group_names: dict[T, Hashable] = {}
        self._groups: dict[Hashable, dict[T, None]] = {}

    def __len__(self) -> int:
        return len(self._group_names)

    def __iter__(self) -> Iterator[T]:
        return iter(self._group_names)

    def add(self, connection: T, group_name: Hashable) -> None:
        self._group_names[connection] = group_name
        self._groups.setdefault(group_name, {})[connection] = None

    def discard(self, connection: T) -> None:
        if connection in self._group_names:
            group_name = self._group_names.pop(connection)
            del self._groups[group_name][connection]
            if not self._groups[group_name]:
                del self._groups[group_name]

    def select_eviction(self) -> T:
        """Return the oldest connection of the largest group."""
        largest_group = max(self._groups.values(), key=len)
        return next(iter(largest_group))
