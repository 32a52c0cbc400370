"""What a long-running monitor remembers about the ledger."""

import asyncio
import time
from contextlib import suppress
from dataclasses import dataclass, field

from fedvault.client import ledger_reads, results
from fedvault.client.session import Session
from fedvault.errors import FedvaultError
from fedvault.remote.ledger_client import Head
from fedvault.remote.status_probes import PROBE_TIMEOUT_SECONDS, Probe, list_servers, probe_servers
from fedvault.runtime.tasks import run_with_timeout

FOLLOW_INTERVAL_SECONDS = 0.2
MAX_TIMED_ROUND_COUNT = 200


@dataclass(slots=True)
class RoundTimes:
    """When this monitor saw each event, in Unix time. The ledger itself has no clock.

    A time is None if the event has not happened, or happened while the monitor was not following.
    """

    first_seen: float
    opened: float | None = None
    closed: float | None = None
    ended: float | None = None
    saved: dict[str, float] = field(default_factory=dict)


class Observer:
    """Belongs to the session's event loop."""

    def __init__(self, session: Session) -> None:
        self.session, self.ledger = session, session.ledger
        self.round_times: dict[int, RoundTimes] = {}
        self._evidence: list[results.Evidence] = []
        self._evidence_record_count = 0
        self._evidence_lock = asyncio.Lock()

    def get_round_times(self, round_number: int) -> RoundTimes:
        return self.round_times.setdefault(round_number, RoundTimes(time.time()))

    def _record_times(self, previous: Head | None, head: Head) -> None:
        now, current = time.time(), head.state.round
        earlier = previous.state.round if previous else None
        times = self.get_round_times(current.number)
        if earlier is None or current.number > earlier.number + 1:
            return
        if current.number > earlier.number:
            ended = self.get_round_times(earlier.number)
            times.opened = ended.ended = now
            if earlier.phase == "open":
                ended.closed = now
        elif current.phase == "closed" and earlier.phase == "open":
            times.closed = now
        for entry in current.updates:
            if current.number > earlier.number or not earlier.find_update(entry.member):
                times.saved[entry.member] = now

    async def follow_ledger(self) -> None:
        """Fill `round_times` until cancelled."""
        previous = None
        while True:
            with suppress(FedvaultError):
                head = await self.ledger.wait_for_head(previous.header.height + 1 if previous else 0)
                self._record_times(previous, head)
                previous = head
            if len(self.round_times) > MAX_TIMED_ROUND_COUNT:
                del self.round_times[min(self.round_times)]
            await asyncio.sleep(FOLLOW_INTERVAL_SECONDS)

    async def probe_own_servers(self) -> list[Probe]:
        servers = [
            item for item in list_servers(self.ledger.head.config) if item.member == self.session.home.name
        ]
        return await probe_servers(self.session.pool, servers)

    async def list_evidence(self, head: Head) -> list[results.Evidence]:
        """Return the evidence up to `head`; if too few validators answer, what is known so far."""

        async def fetch_new_entries() -> None:
            async with self._evidence_lock:
                if head.state.record_count > self._evidence_record_count:
                    self._evidence += await ledger_reads.list_evidence(
                        self.ledger, self._evidence_record_count, head
                    )
                    self._evidence_record_count = head.state.record_count

        with suppress(FedvaultError):
            await run_with_timeout(fetch_new_entries(), PROBE_TIMEOUT_SECONDS)
        return self._evidence
