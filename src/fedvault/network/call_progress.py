"""What the attempts of one call share: how much of its body has arrived, and when it times out."""

import math
import statistics
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from fedvault.network.client_connection import Peer

# A peer is too slow only below this fraction of the median rate, since a slow local link slows all peers.
MIN_FRACTION_OF_MEDIAN_RATE = 1 / 4
# This bounds the duration of a call even if no faster peer is known.
MIN_BYTES_PER_SECOND = 250
MAX_RATE_SAMPLES = 256


@dataclass(slots=True)
class CallProgress:
    """`ConnectionPool.call` describes `timeout` and both rates."""

    timeout: float = math.inf
    deadline: float = math.inf
    min_byte_rate: float = math.inf
    min_message_rate: float = math.inf
    is_repeated: bool = False
    may_omit_body: bool = False
    # Whether the last byte of the request's body had left when the latest session ended.
    has_sent_body: bool = False
    # What earlier attempts have delivered: the ranges of the reply's body, and the most bytes of a body.
    reply_ranges: list[range] = field(default_factory=list)
    kept_bytes: int = 0
    # The peer's count of body bytes when the timeout last started.
    previous_bytes: int = 0
    # That count, by which a correct server has delivered this call's body.
    end_bytes: float = math.inf

    def record_kept_bytes(self, byte_count: int) -> None:
        """Some other bytes are sent again. A server gains at most the body's length by claiming so."""
        if byte_count > self.kept_bytes:
            self.end_bytes += byte_count - self.kept_bytes
            self.kept_bytes = byte_count


@dataclass(slots=True)
class _Period:
    """A time during which a peer has had bodies in progress."""

    peer: "Peer"
    start_time: float
    start_bytes: int
    end_time: float = math.inf


class PeerRates:
    """The latest period of each of a pool's recent peers. A peer has one vote in the median."""

    def __init__(self) -> None:
        self._periods: dict[tuple[str, bytes], _Period] = {}

    def start_period(self, peer: "Peer", now: float) -> None:
        self._periods.pop((peer.address, peer.public_key), None)
        self._periods[peer.address, peer.public_key] = _Period(peer, now, peer.body_bytes)
        if len(self._periods) > MAX_RATE_SAMPLES:
            del self._periods[next(iter(self._periods))]

    def end_period(self, peer: "Peer", now: float) -> None:
        """A peer that has refused, or was replaced before its first byte, says nothing about the link."""
        if period := self._periods.get((peer.address, peer.public_key)):
            period.end_time = now
            if peer.body_bytes == period.start_bytes:
                del self._periods[peer.address, peer.public_key]

    def compute_min_rate(self, start_time: float, now: float) -> float:
        """Return the least acceptable rate, from the periods that have not ended before `start_time`."""
        rates = [
            (item.peer.body_bytes - item.start_bytes) / max(min(item.end_time, now) - item.start_time, 1e-3)
            for item in self._periods.values()
            if item.end_time >= start_time
        ]
        return max(
            MIN_BYTES_PER_SECOND, MIN_FRACTION_OF_MEDIAN_RATE * statistics.median_high(rates or [math.inf])
        )
