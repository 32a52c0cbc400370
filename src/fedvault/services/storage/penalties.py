"""How long a repairer avoids a member that has wasted its time. One member can have dozens of nodes."""

from collections.abc import Callable

# A penalty lasts this many times the wasted time, so 4 faulty members take under half of a repairer's time.
PENALTY_FACTOR = 8
# A refusal is immediate, but the blob has been read for nothing.
FAILED_REPAIR_SECONDS = 8.0


class MemberPenalties:
    """A penalty only orders work: a penalized member is still used when nothing else can be done."""

    def __init__(self, read_clock: Callable[[], float]) -> None:
        self._read_clock = read_clock
        self._end_times: dict[str, float] = {}

    def add_penalty(self, member: str, wasted_seconds: float) -> None:
        end_time = self._read_clock() + PENALTY_FACTOR * wasted_seconds
        self._end_times[member] = max(end_time, self._end_times.get(member, end_time))

    def get_end_times(self) -> dict[str, float]:
        """Return the end of each current penalty, by member."""
        now = self._read_clock()
        return {member: end_time for member, end_time in self._end_times.items() if end_time > now}
