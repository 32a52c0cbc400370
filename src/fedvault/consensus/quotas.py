"""What one organization's records may take of a validator's memory and CPU time."""

from dataclasses import dataclass

from fedvault.consensus.settings import (
    FORWARDER_QUOTA_FACTOR,
    INVALID_BYTES_PER_SECOND,
    MAX_INVALID_BYTES,
    MAX_PENDING_BYTES_PER_SENDER,
    MAX_PENDING_RECORDS_PER_SENDER,
)
from fedvault.errors import UnavailableError
from fedvault.ledger.budgets import RECORD_OVERHEAD_BYTES

REFILL_MS = 1000 * MAX_INVALID_BYTES // INVALID_BYTES_PER_SECOND


@dataclass(frozen=True, slots=True)
class Sender:
    """The owner of a quota: all keys of `organization`, which is None for a key that has just been replaced.

    What its validator forwards comes from other members, and so does not use the quota of its own clients.
    Nor do its background records use the quota of its round's records.
    """

    organization: str | None
    is_forwarder: bool
    is_background: bool


class Quota:
    """A sender's count of pending records, and a token bucket that each failed check of a record drains."""

    def __init__(self, sender: Sender, now_ms: int) -> None:
        self.sender = sender
        self._factor = FORWARDER_QUOTA_FACTOR if sender.is_forwarder else 1
        self.record_count = self._byte_count = 0
        # The time at which the token bucket is full again.
        self._refilled_ms = now_ms

    def is_throttled(self, now_ms: int) -> bool:
        return self._refilled_ms >= now_ms + REFILL_MS

    def charge_failed_check(self, byte_count: int, now_ms: int) -> None:
        cost_ms = 1000 * (byte_count + RECORD_OVERHEAD_BYTES) // (self._factor * INVALID_BYTES_PER_SECOND)
        self._refilled_ms = max(self._refilled_ms, now_ms) + cost_ms

    def check_capacity(self, byte_count: int, now_ms: int) -> None:
        """Raise UnavailableError unless the sender may add a record of `byte_count` bytes."""
        if self.is_throttled(now_ms):
            raise UnavailableError(
                f"{self.sender.organization} has exceeded its limit of {INVALID_BYTES_PER_SECOND} bytes "
                "of invalid records per second"
            )
        if (
            self.record_count >= self._factor * MAX_PENDING_RECORDS_PER_SENDER
            or self._byte_count + byte_count > self._factor * MAX_PENDING_BYTES_PER_SENDER
        ):
            raise UnavailableError(
                f"{self.sender.organization} has reached its limit of {MAX_PENDING_RECORDS_PER_SENDER} "
                f"pending records or {MAX_PENDING_BYTES_PER_SENDER} pending bytes"
            )

    def add_record(self, byte_count: int) -> None:
        self.record_count += 1
        self._byte_count += byte_count

    def remove_record(self, byte_count: int) -> None:
        self.record_count -= 1
        self._byte_count -= byte_count
