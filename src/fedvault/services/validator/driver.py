"""Runs a replica on the event loop: collects its events into batches and executes its effects."""

import asyncio
import logging
import time
from collections.abc import Callable, Hashable, Sequence
from typing import Generic, TypeVar

from fedvault.consensus import effects
from fedvault.consensus.events import BarrierRequested, Event, PeerDisconnected, RecordSubmitted
from fedvault.consensus.replica import Replica
from fedvault.errors import FedvaultError, IntegrityError
from fedvault.formats.records import Record, compute_record_digest
from fedvault.ledger.executor import Snapshot
from fedvault.services.validator.data_directory import remove_recovery_request
from fedvault.services.validator.known_epochs import KnownEpochs
from fedvault.services.validator.peers import Peers
from fedvault.services.validator.vote_log import VoteLog

K = TypeVar("K", bound=Hashable)
V = TypeVar("V")

logger = logging.getLogger(__name__)


def get_time_ms() -> int:
    return time.monotonic_ns() // 1_000_000


class _Waiters(Generic[K, V]):
    def __init__(self) -> None:
        self.futures: dict[K, list[asyncio.Future[V]]] = {}

    async def wait_for_value(self, key: K) -> V:
        future: asyncio.Future[V] = asyncio.get_running_loop().create_future()
        futures = self.futures.setdefault(key, [])
        futures.append(future)
        try:
            return await future
        finally:
            futures.remove(future)
            if not futures:
                del self.futures[key]

    def set_value(self, key: K, value: V) -> None:
        for future in self.futures.get(key, ()):
            if not future.done():
                future.set_result(value)


class ReplicaDriver:
    """The adapter that runs a Replica on the event loop.

    Disk writes block the event loop on purpose: what arrives meanwhile forms the next batch.
    """

    def __init__(
        self,
        replica: Replica,
        log: VoteLog,
        epochs: KnownEpochs,
        peers: Peers,
        on_commit: Callable[[Sequence[Snapshot]], None],
    ) -> None:
        self._epochs = epochs
        self._replica, self._log, self._peers, self._on_commit = replica, log, peers, on_commit
        self._events: list[Event] = []
        self._wakeup = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_ms = 0
        self._submissions = _Waiters[bytes, int | FedvaultError]()
        self._barriers = _Waiters[int, None]()
        self._last_barrier_id = 0

    def add_event(self, event: Event) -> None:
        self._events.append(event)
        if not self._wakeup.is_set() and len(self._events) >= self._replica.get_batch_size(event):
            self._wakeup.set()

    async def submit_record(self, sender: bytes, record: Record) -> int:
        """Return the ledger index of `record` or an equivalent one; raise FedvaultError if it is refused."""
        self.add_event(RecordSubmitted(sender, record))
        outcome = await self._submissions.wait_for_value(compute_record_digest(record))
        if isinstance(outcome, FedvaultError):
            raise outcome
        return outcome

    async def wait_for_barrier(self) -> None:
        self._last_barrier_id += 1
        self.add_event(BarrierRequested(self._last_barrier_id))
        await self._barriers.wait_for_value(self._last_barrier_id)

    async def run(self) -> None:
        was_ready = False
        try:
            while True:
                self._wakeup.clear()
                # Disconnections come first, so that a message in the same batch overrides them.
                events = [*map(PeerDisconnected, self._peers.get_disconnected_keys()), *self._events]
                self._events = []
                now_ms = get_time_ms()
                self._replica.set_unix_offset(time.time_ns() // 1_000_000 - now_ms)
                batch = self._replica.handle_events(events, now_ms)
                self._epochs.store_new_epochs()
                await self._execute_effects(batch)
                if was_ready != self._replica.is_ready:
                    was_ready, height = self._replica.is_ready, self._replica.ledger.head.header.height
                    logger.info("%s at height %d", "ready" if was_ready else "recovering", height)
                await (asyncio.sleep(0) if self._wakeup.is_set() else self._wakeup.wait())
        finally:
            if self._timer:
                self._timer.cancel()

    async def _execute_effects(self, batch: list[effects.Effect]) -> None:
        sends: list[effects.Send] = []
        for effect in batch:
            match effect:
                case effects.Send():
                    sends.append(effect)
                case effects.AppendLog(entries):
                    if sends:
                        # A proposal travels, and is verified, during the fdatasync.
                        self._peers.send_messages(sends)
                        sends = []
                        await asyncio.sleep(0)
                    self._log.append(entries)
                case effects.CreateLog(entries):
                    remove_recovery_request(self._log.path.parent)
                    self._log.replace(entries)
                case effects.DiscardLog():
                    logger.error(
                        "discarding %s: it lacks a vote or a start of this validator", self._log.path
                    )
                    self._log.discard()
                case effects.BlocksCommitted(snapshots):
                    self._on_commit(snapshots)
                case effects.RecordCommitted(digest, outcome) | effects.RecordRefused(digest, outcome):
                    self._submissions.set_value(digest, outcome)
                case effects.BarrierReached(last_id):
                    for barrier_id in self._barriers.futures:
                        if barrier_id <= last_id:
                            self._barriers.set_value(barrier_id, None)
                case effects.ChainConflict(reason):
                    raise IntegrityError(
                        f"the chain in {self._log.path.parent} is not the consortium's: {reason}; "
                        'see "A validator has another chain" in docs/operations.md'
                    )
                case effects.SetTimer(time_ms):
                    self._set_timer(time_ms)
        self._peers.send_messages(sends)

    def _set_timer(self, time_ms: int) -> None:
        delay_ms = time_ms - get_time_ms()
        if delay_ms <= 0:
            self._wakeup.set()
        elif self._timer is None or time_ms < self._timer_ms:
            # An earlier timer stays: a call too many is cheaper than replacing the timer for each batch.
            if self._timer:
                self._timer.cancel()
            self._timer = asyncio.get_running_loop().call_later(delay_ms / 1000, self._expire_timer)
            self._timer_ms = time_ms

    def _expire_timer(self) -> None:
        self._timer = None
        self._wakeup.set()
