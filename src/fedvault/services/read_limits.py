"""How often one organization may read the same bytes of a round from a server (journal/231)."""

import math
import time
from collections import Counter
from collections.abc import Callable, Hashable

from fedvault.errors import RefusedError

# The limit allows, for example, a relay, a client, its retry and a second client.
MAX_READS_PER_PERIOD = 4
PERIOD_SECONDS = 60.0


class ReadLimiter:
    """The bytes of each subject, such as a shard or a model, that each organization read in this period."""

    def __init__(self, read_clock: Callable[[], float] = time.monotonic) -> None:
        self._read_clock, self._period_end_time = read_clock, -math.inf
        self._totals: Counter[tuple[str, Hashable]] = Counter()

    def record_read(self, organization: str, subject: Hashable, byte_count: int) -> None:
        self._totals[organization, subject] += byte_count

    def is_within_limit(self, organization: str, subject: Hashable, subject_bytes: int) -> bool:
        if (now := self._read_clock()) >= self._period_end_time:
            self._period_end_time = now + PERIOD_SECONDS
            self._totals.clear()
        return self._totals[organization, subject] < MAX_READS_PER_PERIOD * subject_bytes

    def check_limit(self, organization: str, subject: Hashable, subject_bytes: int) -> None:
        """Raise RefusedError beyond the limit, after which a reader asks its next source."""
        if not self.is_within_limit(organization, subject, subject_bytes):
            raise RefusedError(
                f"{organization} has read these bytes {MAX_READS_PER_PERIOD} times in {PERIOD_SECONDS:g} s"
            )

    def admit_read(self, organization: str, subject: Hashable, subject_bytes: int, byte_count: int) -> None:
        """Record a read of `byte_count` bytes, or raise the error of `check_limit`."""
        self.check_limit(organization, subject, subject_bytes)
        self.record_read(organization, subject, byte_count)
