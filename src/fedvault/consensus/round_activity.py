"""When a validator postpones relocations, so that they do not come between the blocks of a round."""

from fedvault.consensus.settings import MAX_POSTPONEMENT_MS, POSTPONEMENT_CYCLE_MS, ROUND_IDLE_MS


class RoundActivity:
    """A validator's record of whether a round is advancing.

    A round is active until ROUND_IDLE_MS after one of its records was accepted or committed.

    Uninterrupted activity postpones relocations only for the first MAX_POSTPONEMENT_MS of each cycle.
    """

    def __init__(self, now_ms: int) -> None:
        self._start_ms = self._end_ms = now_ms

    def record_activity(self, now_ms: int) -> None:
        if now_ms >= self._end_ms:
            self._start_ms = now_ms
        self._end_ms = now_ms + ROUND_IDLE_MS

    def get_resume_time_ms(self, now_ms: int) -> int:
        """Return the time until which relocations are postponed; at most `now_ms` if they are not."""
        cycle_start_ms = now_ms - (now_ms - self._start_ms) % POSTPONEMENT_CYCLE_MS
        return min(self._end_ms, cycle_start_ms + MAX_POSTPONEMENT_MS)
