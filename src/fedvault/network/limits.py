"""Every limit and timeout of the transport. Each is set well above what a consortium of 300 members needs."""

import resource
from dataclasses import dataclass, replace

# Both peers must agree on these limits, so a change needs a new protocol version.
MAX_MESSAGE_BYTES = 16 << 20
# Request body bytes that a client may send in one session before the server has accepted those bodies.
# It covers the round trip of the acceptance, and bounds what a server buffers during `allocate_body`.
BODY_WINDOW_BYTES = 2 << 20
# Of one session.
MAX_DATA_CONNECTIONS = 16
# Only the end of a body or of the window makes a piece shorter. This bounds a receiver's table of ranges.
MIN_PIECE_BYTES = 32 << 10
# Of one body: the received ranges that a later session need not send again.
MAX_KEPT_RANGES = 128
# Bytes of one stream through a gateway, in one direction, that its receiver may have to buffer.
STREAM_WINDOW_BYTES = 1 << 20
# One frame acknowledges the pieces of this many seconds. The piece that completes a body does not wait.
ACKNOWLEDGEMENT_DELAY = 0.25

# The TCP payload of a packet of 1,500 bytes.
SEGMENT_BYTES = 1448
MAX_ERROR_CHARACTERS = 2000
# A decoded request takes at most this many times its encoded length. Arrays of short names take the most.
DECODED_SIZE_FACTOR = 32


@dataclass(frozen=True, slots=True)
class Limits:
    """Local limits of one `Server` or `ConnectionPool`. Timeouts are in seconds."""

    # glibc asks its second name server after 5 s.
    lookup_timeout: float = 6.0
    # The wait for a name that has resolved before, after which its last addresses are used.
    repeated_lookup_timeout: float = 0.25
    # A server looks up its own host name at this interval, because its IP address can change.
    own_lookup_interval: float = 10.0
    # A SYN is retransmitted with exponential backoff, so a fresh attempt finds a healed link sooner.
    connect_timeout: float = 3.0
    # RFC 8305: the wait for one address of a host before its next address is also tried.
    connect_attempt_delay: float = 0.25
    handshake_timeout: float = 20.0
    # liveness.py has the rules for these three. Both peers need the same intervals.
    ping_interval: float = 2.5
    idle_ping_interval: float = 60.0
    dead_peer_timeout: float = 30.0
    min_reconnect_backoff: float = 0.05
    max_reconnect_backoff: float = 1.0
    # A pool closes a session without a call, and data connections without a large body, after this time.
    idle_timeout: float = 1800.0

    # Below this round trip one connection fills a link, so a session has no other, and sends large pieces.
    min_striped_round_trip: float = 0.005
    # A session has one data connection for this product of its body bytes in progress and its round trip,
    # or for as many times more as its segments exceed SEGMENT_BYTES.
    # CUBIC at 0.1% loss keeps about 56 kB in flight, so a connection carries its part in about 0.6 s.
    byte_seconds_per_connection: float = 32_000.0
    # A stalled data connection is closed after this time. It is below body_timeout, so its calls survive.
    data_connection_timeout: float = 7.5
    # After the loss of a data connection, its session opens none for this long.
    data_reconnect_delay: float = 10.0
    # Beyond this count, a pool closes the data connections of the idle sessions that it used least recently.
    max_data_connections: int = 2048

    # Beyond this count, a pool forgets the idle endpoints that it used least recently, and closes their
    # connections.
    max_endpoints: int = 4096
    # Further calls to the same endpoint wait in the client.
    max_client_calls: int = 512
    # This limit is per connection. It exceeds max_client_calls because a cancelled handler counts until it
    # has ended.
    max_server_calls: int = 1024
    max_calls_per_organization: int = 4096
    # Unsent message bytes of a client's connection, above which calls fail or notifications are dropped.
    max_queued_bytes: int = 32 << 20
    max_queued_notification_bytes: int = 8 << 20
    # A server's memory for incomplete messages, unaccepted bodies, requests in progress and unsent replies.
    # Above half of it a large reply becomes `no_capacity`; above all of it the largest connection is closed.
    max_buffered_bytes_per_organization: int = 64 << 20

    # The oldest request body of a connection must advance by min_body_bytes in every body_timeout.
    body_timeout: float = 15.0
    # A client's uploads to many servers can share one slow link.
    min_body_bytes: int = 16 << 10
    # A server keeps the parts of a request body after its session has ended: this long, and this much in all.
    interrupted_body_timeout: float = 300.0
    max_interrupted_bytes: int = 64 << 20
    # An unsent reply body keeps a shard or a model slice in memory after its round. A connection is closed
    # if one has waited for one to two times this long.
    reply_timeout: float = 900.0

    # RFC 8446 section 5.5 allows 2**24.5 full records (388 GB) per AES-GCM key. The binding cannot start a
    # key update, so a connection is closed once it has received this much; the next call opens another.
    max_connection_bytes: int = 1 << 38
    # Beyond each of these four limits, the organization, key or source address with the most connections
    # loses its oldest one, and an organization its data connections first. So neither dead connections nor
    # another peer's can lock a peer out.
    max_connections: int = 16384
    max_connections_per_organization: int = 256
    # This applies once to the addresses from which a key last connected, and once to all others.
    max_handshakes: int = 512
    max_refused_connections: int = 32
    # A refused connection stays open, unparsed, for this long: an immediate close could reset it before
    # the client has read the reason.
    refusal_timeout: float = 2.0

    # A gateway's streams. Beyond the second limit, the member with the most loses its oldest one.
    max_streams_per_member: int = 2048
    max_streams: int = 16384
    # tunnels.py has the rules by which a client leaves one of several gateways.
    gateway_timeout: float = 5.0
    min_gateway_byte_rate: float = 1e6


DEFAULT_LIMITS = Limits()


def fit_to_descriptor_limit(limits: Limits) -> Limits:
    """Lower the connection counts of `limits`, so that sockets leave the process descriptors for files."""
    descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return replace(
        limits,
        max_connections=min(limits.max_connections, descriptor_count // 2),
        max_streams=min(limits.max_streams, descriptor_count // 8),
        max_endpoints=min(limits.max_endpoints, descriptor_count // 4),
        max_data_connections=min(limits.max_data_connections, descriptor_count // 16),
        # A server has two sets of handshakes.
        max_handshakes=min(limits.max_handshakes, descriptor_count // 16),
    )
