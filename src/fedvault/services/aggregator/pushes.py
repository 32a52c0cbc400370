"""The chunks that senders push to this machine."""

import asyncio
import math
import time
from collections.abc import Iterable
from dataclasses import dataclass, field

from fedvault.adapters.payload import allocate_buffer
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.blobs import Blob
from fedvault.formats.requests import PushChunks
from fedvault.remote.shard_reader import split_windows
from fedvault.runtime.tasks import wait_at_most
from fedvault.shards.geometry import Geometry

# A certified update is pulled once no push of it has completed for this long.
PUSH_TIMEOUT_SECONDS = 1.0
POLL_SECONDS = 0.05


@dataclass(slots=True)
class _Window:
    """The data shards of one window: the indexes that have a buffer, and the complete buffers by index."""

    admitted: set[int] = field(default_factory=set)
    shards: dict[int, memoryview] = field(default_factory=dict)
    ended: asyncio.Event = field(default_factory=asyncio.Event)


@dataclass(slots=True)
class _Update:
    """The windows of one update that no read has taken. `missing_count` pushes are still expected."""

    geometry: Geometry
    windows: dict[range, _Window]
    missing_count: int
    push_time: float = -math.inf
    certification_time: float = math.inf


class PushInbox:
    """One round's pushes. The link counts as busy while at least `busy_sender_count` senders are pushing."""

    def __init__(self) -> None:
        self.busy_sender_count = 1
        self._updates: dict[Blob, _Update] = {}

    def expect_update(self, blob: Blob, partitions: Iterable[range]) -> None:
        if blob not in self._updates:
            windows = {
                item: _Window() for slices in partitions for item in split_windows(blob.header, slices)
            }
            geometry = Geometry(blob.header)
            self._updates[blob] = _Update(geometry, windows, len(windows) * geometry.data_shards)

    def record_certification(self, blob: Blob) -> None:
        if update := self._updates.get(blob):
            update.certification_time = time.monotonic()

    def clear(self) -> None:
        """End every wait, and refuse the remaining pushes."""
        for blob in self._updates:
            self.abandon_update(blob)
        self._updates.clear()

    def _get_window(self, request: PushChunks) -> tuple[_Update, _Window]:
        update = self._updates.get(request.blob)
        stripes = range(request.first_stripe, request.first_stripe + request.stripe_count)
        if update is None or stripes not in update.windows:
            raise RefusedError(f"this machine expects no push of stripes={stripes}")
        return update, update.windows[stripes]

    def admit_push(self, request: PushChunks, length: int) -> memoryview:
        """Return the buffer for the body. Each data shard of an expected window gets at most one."""
        (update, window), index = self._get_window(request), request.shard_index
        expected_length = request.stripe_count * update.geometry.chunk_bytes
        if index in window.admitted or index >= update.geometry.data_shards or length != expected_length:
            raise InvalidInputError(
                f"got shard_index={index} with {length} bytes, expected a new data shard of {expected_length}"
            )
        window.admitted.add(index)
        return allocate_buffer(length)

    def add_push(self, request: PushChunks, body: memoryview) -> None:
        update, window = self._get_window(request)
        if not body:
            raise InvalidInputError("the request has no chunks as its body")
        window.shards[request.shard_index], update.push_time = body, time.monotonic()
        update.missing_count -= 1
        if len(window.shards) == update.geometry.data_shards:
            window.ended.set()

    def abandon_update(self, blob: Blob) -> None:
        """End the waits for a sender that has cancelled a push or closed its connection."""
        if update := self._updates.get(blob):
            update.missing_count = 0
            for window in update.windows.values():
                window.ended.set()

    def _is_link_busy(self) -> bool:
        min_time = time.monotonic() - PUSH_TIMEOUT_SECONDS
        count = sum(item.missing_count > 0 and item.push_time > min_time for item in self._updates.values())
        return count >= self.busy_sender_count

    async def take_window(self, blob: Blob, stripes: range) -> dict[int, memoryview]:
        """Return the pushed shards by index, unverified: all data shards, or fewer once a pull is due.

        The download scheduler does not see pushes, so a pull waits here while they fill the link.
        """
        update = self._updates.get(blob)
        if update is None or (window := update.windows.get(stripes)) is None:
            while self._is_link_busy():
                await asyncio.sleep(POLL_SECONDS)
            return {}
        while not window.ended.is_set():
            idle_seconds = max(0.0, time.monotonic() - max(update.push_time, update.certification_time))
            if idle_seconds >= PUSH_TIMEOUT_SECONDS and not self._is_link_busy():
                break
            await wait_at_most(window.ended.wait(), max(POLL_SECONDS, PUSH_TIMEOUT_SECONDS - idle_seconds))
        update.windows.pop(stripes, None)
        return window.shards
