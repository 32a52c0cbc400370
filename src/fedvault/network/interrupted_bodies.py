"""The received parts of request bodies whose sessions have ended. A repeated call sends only the rest."""

import asyncio
from collections import Counter
from typing import NamedTuple

from fedvault.network.incoming_body import Parts, count_bytes
from fedvault.network.limits import MIN_PIECE_BYTES, Limits


class _Entry(NamedTuple):
    organization: str
    parts: Parts
    timer: asyncio.TimerHandle

    @property
    def byte_count(self) -> int:
        """The minimum bounds the number of entries."""
        return max(count_bytes(self.parts), MIN_PIECE_BYTES)


class InterruptedBodies:
    """One server's bodies. Beyond the limit, the organization with the most bytes loses its oldest one.

    An id must depend on the client's key, so that no peer can put bytes into another's body.
    """

    def __init__(self, limits: Limits) -> None:
        self._limits = limits
        self._entries: dict[bytes, _Entry] = {}
        self.byte_counts: Counter[str] = Counter()

    def put_parts(self, organization: str, body_id: bytes, parts: Parts) -> None:
        parts = max(parts, self.take_parts(body_id), key=count_bytes)
        timeout = self._limits.interrupted_body_timeout
        timer = asyncio.get_running_loop().call_later(timeout, self.take_parts, body_id)
        entry = self._entries[body_id] = _Entry(organization, parts, timer)
        self.byte_counts[organization] += entry.byte_count
        while self.byte_counts.total() > self._limits.max_interrupted_bytes:
            ((largest, _),) = self.byte_counts.most_common(1)
            self.take_parts(next(key for key, item in self._entries.items() if item.organization == largest))

    def take_parts(self, body_id: bytes) -> Parts:
        if (entry := self._entries.pop(body_id, None)) is None:
            return []
        entry.timer.cancel()
        self.byte_counts -= Counter({entry.organization: entry.byte_count})
        return entry.parts

    def discard_bodies(self) -> None:
        for body_id in list(self._entries):
            self.take_parts(body_id)
