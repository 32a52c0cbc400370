"""How a server shares its connections, calls and memory among peers.

At every limit the largest user loses a connection, so no peer can displace one that uses less.
"""

from collections.abc import Hashable, Iterator
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from fedvault.network.dispatch import ServerConnection


class ConnectionGroups:
    """A set of connections, each of which belongs to one group, such as its key or its source address."""

    def __init__(self) -> None:
        self._group_names: dict[ServerConnection, Hashable] = {}
        self._groups: dict[Hashable, dict[ServerConnection, None]] = {}

    def __len__(self) -> int:
        return len(self._group_names)

    def __iter__(self) -> Iterator["ServerConnection"]:
        return iter(self._group_names)

    def add(self, connection: "ServerConnection", group_name: Hashable) -> None:
        self._group_names[connection] = group_name
        self._groups.setdefault(group_name, {})[connection] = None

    def discard(self, connection: "ServerConnection") -> None:
        if connection in self._group_names:
            group_name = self._group_names.pop(connection)
            del self._groups[group_name][connection]
            if not self._groups[group_name]:
                del self._groups[group_name]

    def select_eviction(self) -> "ServerConnection":
        """Return the oldest connection of the largest group."""
        largest_group = max(self._groups.values(), key=len)
        return next(iter(largest_group))


@dataclass(slots=True)
class OrganizationUsage:
    """What all keys of one organization use of a server. `connections` are grouped by key.

    A closed connection adds to the two counts until its cancelled handlers have ended.
    """

    organization: str
    connections: ConnectionGroups = field(default_factory=ConnectionGroups)
    # Those of `connections` that have joined a session, oldest first.
    data_connections: dict["ServerConnection", None] = field(default_factory=dict)
    call_count: int = 0
    buffered_bytes: int = 0

    def select_eviction(self) -> "ServerConnection":
        """The loss of a data connection fails no call."""
        return next(iter(self.data_connections), None) or self.connections.select_eviction()
