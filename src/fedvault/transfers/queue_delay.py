"""The queueing delay of the local link in one direction, from echoes with several peers (journal/680)."""

from collections import deque

from fedvault.formats.config import Endpoint

# An echo also includes its peer's queues, so the estimate is the second lowest among this many peers.
ECHO_PEER_COUNT = 4
ECHO_MEMORY_SECONDS = 1.0
MAX_CLOCK_COUNT = 256


class QueueDelay:
    """An estimate that one of three or more peers can neither raise nor lower.

    More liars can, but only move the link's limit between its minimum and its maximum.
    """

    def __init__(self, *, is_outbound: bool) -> None:
        self._is_outbound = is_outbound
        # The peer's clock minus the local one.
        self._clock_offsets: dict[Endpoint, float] = {}
        # The peer, time and delay of the latest echoes. A busy event loop or a lost packet only adds delay,
        # so each peer counts with the lower of two.
        self._samples: deque[tuple[Endpoint, float, float]] = deque(maxlen=2 * ECHO_PEER_COUNT)

    def record_echo(self, peer: Endpoint, times: tuple[float, float, float], min_round_trip: float) -> None:
        """`times` are those at which the echo was sent, was answered by the peer's clock, and returned.

        The echo confines the offset of the clocks to an interval as long as both queues together. An idle
        link therefore reveals the offset, which divides a later delay between the directions. Until then,
        the whole delay counts for the measured direction.
        """
        send_time, peer_time, receive_time = times
        total_delay = max(0.0, receive_time - send_time - min_round_trip)
        min_offset = peer_time - receive_time + min_round_trip / 2
        offset = self._clock_offsets.pop(peer, min_offset + (0.0 if self._is_outbound else total_delay))
        inbound_delay = min(max(0.0, offset - min_offset), total_delay)
        self._clock_offsets[peer] = min_offset + inbound_delay
        if len(self._clock_offsets) > MAX_CLOCK_COUNT:
            del self._clock_offsets[next(iter(self._clock_offsets))]
        delay = total_delay - inbound_delay if self._is_outbound else inbound_delay
        self._samples.append((peer, receive_time, delay))

    def get_seconds(self, now: float) -> float:
        """Return the delay, or 0 without recent echoes of two peers."""
        delays: dict[Endpoint, float] = {}
        for peer, time, delay in self._samples:
            if now < time + ECHO_MEMORY_SECONDS:
                delays[peer] = min(delay, delays.get(peer, delay))
        return sorted(delays.values())[1] if len(delays) > 1 else 0.0
