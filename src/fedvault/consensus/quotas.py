"""What one organization's records may take of a validator's memory and CPU time."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

from fedvault.consensus.settings import (
    FORWARDER_QUOTA_FACTOR,
    FORWARDER_SHARE_DIVISOR,
    INVALID_BYTES_PER_SECOND,
    MAX_BACKLOG_BYTES,
    MAX_BACKLOG_RECORDS,
    MAX_INVALID_BYTES,
    MAX_PENDING_BYTES_PER_SENDER,
    MAX_PENDING_RECORDS_PER_SENDER,
    MAX_PENDING_VARIANTS,
)
from fedvault.errors import UnavailableError
from fedvault.formats.records import Record, get_record_kind, get_record_subject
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


def _get_slot(record: Record) -> object:
    return get_record_kind(record), get_record_subject(record)


def _is_limit_reached(record_count: int, byte_count: int) -> bool:
    return record_count >= MAX_BACKLOG_RECORDS or byte_count >= MAX_BACKLOG_BYTES


class PoolQuota:
    """A sender's count of pending records, and a token bucket that each failed check of a record drains."""

    def __init__(self, sender: Sender, now_ms: int) -> None:
        self.sender = sender
        self._factor = FORWARDER_QUOTA_FACTOR if sender.is_forwarder else 1
        self.record_count = self._byte_count = 0
        self._variant_counts: Counter[object] = Counter()
        # The time at which the token bucket is full again.
        self._refilled_ms = now_ms

    def is_throttled(self, now_ms: int) -> bool:
        return self._refilled_ms >= now_ms + REFILL_MS

    def charge_failed_check(self, byte_count: int, now_ms: int) -> None:
        cost_ms = 1000 * (byte_count + RECORD_OVERHEAD_BYTES) // (self._factor * INVALID_BYTES_PER_SECOND)
        self._refilled_ms = max(self._refilled_ms, now_ms) + cost_ms

    def check_capacity(self, record: Record, byte_count: int, now_ms: int) -> None:
        """Raise UnavailableError unless the sender may add `record`, which has `byte_count` bytes."""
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
        if (
            not self.sender.is_background
            and self._variant_counts[_get_slot(record)] >= self._factor * MAX_PENDING_VARIANTS
        ):
            raise UnavailableError(
                f"{self.sender.organization} has {MAX_PENDING_VARIANTS} pending variants "
                f"of this {get_record_kind(record)}"
            )

    def check_forwarder_share(self, byte_count: int, quotas: Iterable["PoolQuota"]) -> None:
        """Raise UnavailableError if `byte_count` more bytes exceed a forwarder's share of a full backlog.

        One member can give different records to every validator, and so use each forwarder's quota.
        """
        if not (self.sender.is_forwarder and self.sender.is_background) or not _is_limit_reached(
            FORWARDER_SHARE_DIVISOR * self.record_count,
            FORWARDER_SHARE_DIVISOR * (self._byte_count + byte_count),
        ):
            return
        others = [
            item
            for item in quotas
            if item is not self and item.sender.is_forwarder and item.sender.is_background
        ]
        if _is_limit_reached(
            sum(item.record_count for item in others), sum(item._byte_count for item in others)
        ):
            raise UnavailableError(
                f"{self.sender.organization} has forwarded its share of the pending records"
            )

    def add_record(self, record: Record, byte_count: int) -> None:
        self._variant_counts[_get_slot(record)] += 1
        self.record_count += 1
        self._byte_count += byte_count

    def remove_record(self, record: Record, byte_count: int) -> None:
        slot = _get_slot(record)
        self._variant_counts[slot] -= 1
        if not self._variant_counts[slot]:
            del self._variant_counts[slot]
        self.record_count -= 1
        self._byte_count -= byte_count
