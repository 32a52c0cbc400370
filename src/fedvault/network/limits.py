"""Every limit and timeout of the transport. Each is set well above what a consortium of 300 members needs."""

from dataclasses import dataclass

# Both peers must agree on these two, so a change needs a new protocol version.
MAX_MESSAGE_BYTES = 16 << 20
# Request body bytes that a client may send on one connection before the server has accepted those bodies.
# It covers the round trip of the acceptance, and bounds what a server buffers during `allocate_body`.
BODY_WINDOW_BYTES = 2 << 20

MAX_ERROR_CHARACTERS = 2000


@dataclass(frozen=True, slots=True)
class Limits:
    """Local limits of one `Server` or `ConnectionPool`. Timeouts are in seconds."""

    # A SYN is retransmitted with exponential backoff, so a fresh attempt finds a healed link sooner.
    connect_timeout: float = 3.0
    handshake_timeout: float = 20.0
    # The kernel closes a connection whose data or keepalive probes stay unacknowledged for this long.
    dead_peer_timeout: float = 10.0
    min_reconnect_backoff: float = 0.05
    max_reconnect_backoff: float = 1.0

    # Further calls to the same endpoint wait in the client.
    max_client_calls: int = 512
    # Per connection. It exceeds max_client_calls because a cancelled handler counts until it has ended.
    max_server_calls: int = 1024
    # Unsent message bytes of a client's connection, above which calls fail or notifications are dropped.
    max_queued_bytes: int = 32 << 20
    max_queued_notification_bytes: int = 8 << 20
    # A server's memory for incomplete messages, unaccepted bodies and unsent replies, over all connections
    # of one key. Above it, a large reply becomes `no_capacity` and a growing connection is closed.
    max_buffered_bytes_per_key: int = 48 << 20

    # The oldest request body of a connection must advance by min_body_bytes in every body_timeout.
    body_timeout: float = 15.0
    min_body_bytes: int = 256 << 10

    # RFC 8446 section 5.5 allows 2**24.5 full records (388 GB) per AES-GCM key. The binding cannot start a
    # key update, so a connection is closed once it has received this much; the next call opens another.
    max_connection_bytes: int = 1 << 38
    max_connections: int = 4096
    # Beyond each of these three the oldest connection is closed, so that dead ones cannot lock a peer out.
    max_connections_per_key: int = 64
    max_handshakes: int = 512
    max_refused_connections: int = 32
    # A refused connection stays open, unparsed, for this long: an immediate close could reset it before
    # the client has read the reason.
    refusal_timeout: float = 2.0


DEFAULT_LIMITS = Limits()
