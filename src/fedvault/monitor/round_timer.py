"""The durations that the ledger does not give, from the times at which this monitor sees each head."""

import asyncio
import time
from dataclasses import dataclass

from fedvault.errors import FedvaultError
from fedvault.formats.state import RoundState
from fedvault.remote.ledger_client import LedgerClient

FOLLOW_INTERVAL_SECONDS = 0.2
RETRY_SECONDS = 5.0


@dataclass(slots=True)
class _RoundTimes:
    """The times at which the monitor saw the events of one task's current round.

    `close_to_end` is that of the round before `state`, if the monitor saw both of its events.
    """

    state: RoundState
    first_seen: float
    close_to_end: float | None = None
    closed: float | None = None


class RoundTimer:
    def __init__(self) -> None:
        self._times: dict[str, _RoundTimes] = {}

    def record_round(self, current: RoundState, now: float) -> None:
        task = current.task
        times = self._times.setdefault(task, _RoundTimes(current, now))
        if current.number > times.state.number:
            is_observed = current.number == times.state.number + 1 and times.closed is not None
            times = self._times[task] = _RoundTimes(
                current, now, now - (times.closed or 0) if is_observed else None
            )
        if (times.state.phase, current.phase) == ("open", "closed"):
            times.closed = now
        times.state = current

    def get_timings(self, now: float) -> dict[str, dict[str, float]]:
        """Return each task's "age" and, if it is known, "close_to_end", in seconds."""
        return {
            task: {"age": now - times.first_seen}
            | ({} if times.close_to_end is None else {"close_to_end": times.close_to_end})
            for task, times in self._times.items()
        }

    async def follow_ledger(self, ledger: LedgerClient) -> None:
        min_height = 0
        while True:
            try:
                head = await ledger.wait_for_head(min_height)
            except FedvaultError:
                await asyncio.sleep(RETRY_SECONDS)
                continue
            for current in head.state.current_rounds.values():
                self.record_round(current, time.monotonic())
            min_height = head.header.height + 1
            await asyncio.sleep(FOLLOW_INTERVAL_SECONDS)
