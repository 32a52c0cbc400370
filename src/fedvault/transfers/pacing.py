"""How long a storage node's background work waits for a round (journal/195, journal/230)."""

import math
from typing import Literal, TypeAlias

# `audit` is any read by a member or an auditor that the round does not need. `restoration` is the repair of
# a shard that stays with its holder.
WorkClass: TypeAlias = Literal["repair", "restoration", "audit", "maintenance"]

# The part of the node's rate that each class gets while it contends with a round.
SHARES: dict[WorkClass, float] = {"repair": 0.08, "restoration": 0.08, "audit": 0.1, "maintenance": 0.02}
# A class may use this much of its unused share at once. For audits it is a shard, so one read never waits.
BURST_SECONDS: dict[WorkClass, float] = dict.fromkeys(SHARES, 0.0) | {"audit": 2.0}
# An audit read needs only its holder's uplink, so its share grows by this factor while that is idle.
IDLE_UPLINK_FACTOR = 4
MIN_COST_BYTES = 10_000
# A round's transfer contends for this multiple of its time on an idle link, which covers its encoding, its
# parity shards and the other transfers that share the link.
CONTENTION_FACTOR = 4.0
# Round traffic that never stops must not starve a class, so each second of waiting costs one of credit.
MIN_CREDIT_SECONDS, MAX_CREDIT_SECONDS = 0.1, 40.0
CREDIT_PER_SECOND = 3.0


def compute_node_rate(link_mbit: int, node_count: int = 1) -> float:
    """Return the bytes per second of one of the `node_count` nodes that share a link."""
    return link_mbit * 10**6 / 8 / node_count


def compute_contention_seconds(byte_count: int, link_mbit: int) -> float:
    return CONTENTION_FACTOR * byte_count / compute_node_rate(link_mbit)


class PacingPolicy:
    """The share and the credit that each class has used. A class has one waiting request at a time."""

    def __init__(self) -> None:
        # The time up to which each class has used its share.
        self._used_times: dict[WorkClass, float] = dict.fromkeys(SHARES, -math.inf)
        # The end of each class's last wait, and its credit at that time.
        self._credits: dict[WorkClass, tuple[float, float]] = {}

    def _get_credit(self, work_class: WorkClass, now: float) -> float:
        end_time, credit = self._credits.get(work_class, (-math.inf, 0.0))
        return min(MAX_CREDIT_SECONDS, credit + CREDIT_PER_SECOND * (now - end_time))

    def is_exempt(self, work_class: WorkClass, now: float) -> bool:
        """A class that has used up its credit runs at full speed until it has all of it again."""
        end_time, credit = self._credits.get(work_class, (-math.inf, 0.0))
        return credit < MIN_CREDIT_SECONDS and now < end_time + MAX_CREDIT_SECONDS / CREDIT_PER_SECOND

    def reserve_share(self, work_class: WorkClass, byte_count: int, node_rate: float, now: float) -> float:
        """Return the seconds until work on `byte_count` bytes may start, if the contention lasts."""
        seconds = max(byte_count, MIN_COST_BYTES) / (SHARES[work_class] * node_rate)
        used_time = max(self._used_times[work_class], now - BURST_SECONDS[work_class]) + seconds
        self._used_times[work_class] = used_time
        return min(max(0.0, used_time - now), self._get_credit(work_class, now))

    def record_wait(self, work_class: WorkClass, start_time: float, now: float) -> None:
        self._used_times[work_class] = min(self._used_times[work_class], now)
        credit = self._get_credit(work_class, start_time) - (now - start_time)
        self._credits[work_class] = now, max(0.0, credit)
