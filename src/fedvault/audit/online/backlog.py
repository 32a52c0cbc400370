"""The order in which one auditor replays one task's rounds."""

import math
from collections.abc import Mapping
from typing import NamedTuple

MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 2.0, 3600.0
NEW_PRIORITY, RETRY_PRIORITY, HISTORY_PRIORITY = range(3)


class _Retry(NamedTuple):
    due_time: float
    delay: float


class Backlog:
    """The rounds from `first_round` on that lack a final result. `results` are the auditor's, by round.

    Rounds after the auditor's earliest result go in order, so a result implies one for each round since then.
    The first run starts with the latest round, and takes the earlier ones backwards while no other is due.
    """

    def __init__(self, first_round: int, end_round: int, results: Mapping[int, str]) -> None:
        self._first_round, self._signed = first_round, set(results)
        self._next_round = max(min(results, default=end_round - 1), first_round)
        self._previous_round = min(self._next_round, end_round) - 1
        self._retries = {
            number: _Retry(-math.inf, 0.0) for number, item in results.items() if item == "incomplete"
        }

    @property
    def next_retry_time(self) -> float:
        return min((retry.due_time for retry in self._retries.values()), default=math.inf)

    def select_round(self, end_round: int, now: float) -> tuple[int, int] | None:
        """Return the priority and the number of the most urgent round before `end_round`, if one is due."""
        while self._next_round in self._signed:
            self._next_round += 1
        if self._next_round < end_round:
            return NEW_PRIORITY, self._next_round
        if due := [number for number, retry in self._retries.items() if retry.due_time <= now]:
            return RETRY_PRIORITY, min(due, key=lambda number: self._retries[number].due_time)
        while self._previous_round in self._signed:
            self._previous_round -= 1
        return (HISTORY_PRIORITY, self._previous_round) if self._previous_round >= self._first_round else None

    def record_attempt(self, round_number: int, now: float, *, needs_retry: bool) -> None:
        self._signed.add(round_number)
        previous = self._retries.pop(round_number, _Retry(now, 0.0))
        if needs_retry:
            delay = min(max(2 * previous.delay, MIN_RETRY_SECONDS), MAX_RETRY_SECONDS)
            self._retries[round_number] = _Retry(now + delay, delay)
