"""The limit on the bytes that a process has outstanding on the local link, in one direction (journal/680).

The limit grows while the link's queue is short, and shrinks only while the queue is long. Each traffic class
accepts a shorter queue than the one before it. All processes on a link see the same queue, so they keep that
order without a message.
"""

from enum import IntEnum


class TrafficClass(IntEnum):
    # The member's own update and model.
    OWN = 0
    # Aggregation and relaying.
    ROUND = 1
    STANDBY = 2
    # Repair and audits.
    BACKGROUND = 3


TARGET_DELAY_SECONDS = dict(zip(TrafficClass, (0.03, 0.025, 0.012, 0.008), strict=True))
# Other applications can keep the queue long. A class may always have this much outstanding.
MIN_LIMIT_BYTES = dict(zip(TrafficClass, (8e6, 6e6, 2e6, 2e6), strict=True))
INITIAL_LIMIT_BYTES, MAX_LIMIT_BYTES = 16e6, 256e6
# A full link may drop packets without a long queue, so the limit grows only to the bytes of this duration.
MAX_BACKLOG_SECONDS = 4.0
INITIAL_BYTE_RATE = 125e6
# The time constant of the measured rate.
RATE_SECONDS = 0.1
# The time constant of the estimated capacity while the link is full.
CAPACITY_SECONDS = 0.5


def _move_towards(value: float, target: float, seconds: float, time_constant: float) -> float:
    return value + (target - value) * min(1.0, seconds / time_constant)


class LinkLimit:
    """The limit of each class. `share` is this process's part of the link if equal processes use it."""

    def __init__(self) -> None:
        self.share = 1.0
        # The recent rate of this process, and its rate on a full link.
        self.byte_rate = 0.0
        self._capacity = INITIAL_BYTE_RATE
        # The highest rate that this process has sustained.
        self.peak_byte_rate = self.sustained_rate = 0.0
        # Like the capacity, these are for a `share` of 1.
        self._limits = dict.fromkeys(TrafficClass, INITIAL_LIMIT_BYTES)

    def get_min_bytes(self, traffic_class: TrafficClass) -> float:
        return self.share * MIN_LIMIT_BYTES[traffic_class]

    def get_bytes(self, traffic_class: TrafficClass) -> float:
        return self.share * self._limits[traffic_class]

    def record_delivery(self, byte_count: int, seconds: float) -> None:
        self.byte_rate = _move_towards(self.byte_rate, byte_count / seconds, seconds, RATE_SECONDS)
        self.sustained_rate = _move_towards(
            self.sustained_rate, byte_count / seconds, seconds, CAPACITY_SECONDS
        )
        self.peak_byte_rate = max(self.peak_byte_rate, self.sustained_rate)

    def adjust_limit(self, traffic_class: TrafficClass, queue_delay: float, seconds: float) -> None:
        """Account for `seconds` during which transfers of `traffic_class` waited for its limit."""
        rate, limit = self.byte_rate / self.share, self._limits[traffic_class]
        error = max(-1.0, 1 - queue_delay / TARGET_DELAY_SECONDS[traffic_class])
        if error > 0:
            # Transfers then start at the link's rate or above, although those in slow start deliver little.
            self._capacity = max(self._capacity, rate)
            limit = max(limit, min(limit + error * seconds * self._capacity, MAX_BACKLOG_SECONDS * rate))
        else:
            self._capacity = _move_towards(self._capacity, rate, seconds, CAPACITY_SECONDS)
            limit = _move_towards(limit, 0.0, -error * seconds, CAPACITY_SECONDS)
        self._limits[traffic_class] = min(max(limit, MIN_LIMIT_BYTES[traffic_class]), MAX_LIMIT_BYTES)
