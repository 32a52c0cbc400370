"""The time for which a validator accepts an outage of a node's archive as an excuse (journal/2501)."""

import math

from fedvault.formats.state import BlobEntry

# In units of `lost_after_seconds`, so a day by default.
MAX_ARCHIVE_OUTAGE_PERIODS = 48


class OutageGrace:
    """Moved shards do not come back, but an outage is only the node's claim.

    So the grace period starts with the node's first failed challenge, whatever it claims, and only as long a
    time without one renews it. If claims started it, the node could use the validators' periods in turns.
    """

    def __init__(self) -> None:
        self._start_time = self._failure_time = -math.inf
        self._start_record_count = 0

    def record_failure(self, now: float, lost_after_seconds: float, record_count: int) -> bool:
        """Return whether the challenge that has failed at `now` is within the grace period."""
        max_seconds = MAX_ARCHIVE_OUTAGE_PERIODS * lost_after_seconds
        if now > self._failure_time + max_seconds:
            self._start_time, self._start_record_count = now, record_count
        self._failure_time = now
        return now < self._start_time + max_seconds

    def may_be_archived(self, entry: BlobEntry) -> bool:
        """No shard moves to the archive during its outage, so later blobs are on the disk."""
        return entry.ledger_index < self._start_record_count
