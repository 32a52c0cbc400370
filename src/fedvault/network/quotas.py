"""How a server shares its connections, calls and memory among peers.

At every limit the largest user loses a connection, so no peer can displace one that uses less.
"""

from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from fedvault.network.connection_groups import ConnectionGroups

if TYPE_CHECKING:
    from fedvault.network.dispatch import ServerConnection


@dataclass(slots=True)
class OrganizationUsage:
    """What all keys of one organization use of a server. `connections` are grouped by key.

    A closed connection adds to the two counts until its cancelled handlers have ended.
    """

    organization: str
    connections: ConnectionGroups["ServerConnection"] = field(default_factory=ConnectionGroups)
    # Those of `connections` that have joined a session, oldest first.
    data_connections: dict["ServerConnection", None] = field(default_factory=dict)
    call_count: int = 0
    buffered_bytes: int = 0

    def select_eviction(self) -> "ServerConnection":
        """The loss of a data connection fails no call."""
        return next(iter(self.data_connections), None) or self.connections.select_eviction()
