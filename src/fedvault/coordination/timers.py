"""The clock of one poll."""

import math
from dataclasses import dataclass


@dataclass(slots=True)
class Timers:
    """`deadline` is the earliest time that the poll has found not to be reached, so the next is due then."""

    now: float
    deadline: float = math.inf

    def has_reached(self, time: float) -> bool:
        if time > self.now:
            self.deadline = min(self.deadline, time)
        return time <= self.now
