"""The table of failed, silent and slow peers, which a process's transfers share (journal/650).

An entry only changes the order in which peers are tried. It never excludes a peer, and it expires. It comes
from the behavior of its own node, host or member, so liars cannot cause an entry for a correct one.
"""

from collections import defaultdict
from typing import Literal, TypeAlias, TypeVar

from fedvault.formats.config import Endpoint

K = TypeVar("K")
V = TypeVar("V")
# Why a repairer avoids a member. One that cannot serve shards may still be the only one to take them.
Cause: TypeAlias = Literal["failed_read", "failed_upload", "slow_upload"]

MAX_ENTRY_COUNT = 4096
FAILURE_MEMORY_SECONDS = 30.0
FAILURE_COST = 100.0
# A slow link outlasts the pause between two rounds.
SLOWNESS_MEMORY_SECONDS = 1800.0
# Below this ratio to the typical duration, a difference between peers is noise.
MIN_SLOWNESS = 2.0
# A holder that is avoided loses its share of the shards, so a lost packet must not suffice.
MIN_AVOIDED_SLOWNESS = 4.0
SLOWNESS_SAMPLE_WEIGHT = 0.5
# A penalty lasts this many times the wasted time, so 4 faulty members take under half of a repairer's time.
PENALTY_FACTOR = 8
# The least time that a failed repair wastes. A refusal is immediate, but the blob has been read for nothing.
FAILED_REPAIR_SECONDS = 8.0


def _get_host(peer: Endpoint) -> str:
    return peer.address.rpartition(":")[0]


def _put_entry(entries: dict[K, V], key: K, value: V) -> None:
    entries.pop(key, None)
    entries[key] = value
    if len(entries) > MAX_ENTRY_COUNT:
        del entries[next(iter(entries))]


class PeerHealth:
    """Failures and silence by endpoint, slowness by host, and penalties by member.

    A host's processes share a link, and a member can register dozens of nodes on as many hosts.
    """

    def __init__(self) -> None:
        self._failure_times: dict[Endpoint, float] = {}
        self._reply_deadlines: dict[Endpoint, float] = {}
        # The time of the latest sample, and the moving average.
        self._slowness: dict[str, tuple[float, float]] = {}
        self._penalty_end_times: dict[Cause, dict[str, float]] = defaultdict(dict)

    def record_failure(self, peer: Endpoint, now: float) -> None:
        _put_entry(self._failure_times, peer, now)

    def has_failed(self, peer: Endpoint, now: float) -> bool:
        failure_time = self._failure_times.get(peer)
        return failure_time is not None and now < failure_time + FAILURE_MEMORY_SECONDS

    def expect_reply(self, peer: Endpoint, deadline: float) -> None:
        """Make `peer` silent from `deadline` until `record_reply`."""
        _put_entry(self._reply_deadlines, peer, deadline)

    def record_reply(self, peer: Endpoint) -> None:
        """A peer can answer probes and stall transfers, so its failure stays."""
        self._reply_deadlines.pop(peer, None)

    def is_silent(self, peer: Endpoint, now: float) -> bool:
        deadline = self._reply_deadlines.get(peer)
        return deadline is not None and deadline <= now < deadline + FAILURE_MEMORY_SECONDS

    def is_suspect(self, peer: Endpoint, now: float) -> bool:
        return self.has_failed(peer, now) or self.is_silent(peer, now)

    def record_slowness(self, peer: Endpoint, ratio: float, now: float) -> None:
        """Record that a transfer with `peer` has taken at least `ratio` times as long as the typical one."""
        average = self._get_slowness(peer, now)
        average += SLOWNESS_SAMPLE_WEIGHT * (ratio - average)
        _put_entry(self._slowness, _get_host(peer), (now, average))

    def _get_slowness(self, peer: Endpoint, now: float) -> float:
        sample_time, slowness = self._slowness.get(_get_host(peer), (now, 1.0))
        return slowness if now < sample_time + SLOWNESS_MEMORY_SECONDS else 1.0

    def is_slow(self, peer: Endpoint, now: float) -> bool:
        """Return whether new shards should avoid `peer`."""
        return self._get_slowness(peer, now) >= MIN_AVOIDED_SLOWNESS

    def get_cost(self, peer: Endpoint, now: float) -> float:
        """Return the expected duration of a transfer with `peer`, relative to the typical one."""
        slowness = self._get_slowness(peer, now)
        cost = slowness if slowness >= MIN_SLOWNESS else 1.0
        # A silent peer makes its whole host look slow, and must still cost more than the host's other peers.
        return cost * FAILURE_COST if self.has_failed(peer, now) else cost

    def add_penalty(self, cause: Cause, member: str, wasted_seconds: float, now: float) -> None:
        end_times = self._penalty_end_times[cause]
        _put_entry(end_times, member, max(end_times.get(member, now), now + PENALTY_FACTOR * wasted_seconds))

    def get_penalties(self, cause: Cause, now: float) -> dict[str, float]:
        """Return the end time of each current penalty, by member."""
        return {member: time for member, time in self._penalty_end_times[cause].items() if time > now}
