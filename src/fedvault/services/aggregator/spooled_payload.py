"""A private copy of a payload, of which only the start is in memory."""

import weakref
from bisect import bisect_right
from pathlib import Path

from fedvault.errors import UnavailableError
from fedvault.formats.encoding import Buffer
from fedvault.services.aggregator.slice_store import LostSliceError, MemoryBudget, SliceStore

MAX_MEMORY_BYTES = 2**24


class SpooledPayload:
    """PayloadBytes that grow by parts. The rest is encrypted in an unnamed file in `directory`.

    Each method raises UnavailableError if the disk fails.
    """

    def __init__(self, directory: Path) -> None:
        self._store = SliceStore(directory, MemoryBudget(MAX_MEMORY_BYTES))
        weakref.finalize(self, self._store.close)
        # The offset of each part, and then the length.
        self._offsets = [0]

    def __len__(self) -> int:
        return self._offsets[-1]

    def append_part(self, data: Buffer) -> None:
        try:
            self._store.put(len(self._offsets) - 1, memoryview(data))
        except OSError as error:
            raise UnavailableError(f"cannot keep a copy of the model: {error.__cause__}") from error
        self._offsets.append(len(self) + len(data))

    def __getitem__(self, offsets: slice, /) -> bytes:
        (start, stop, _), pieces = offsets.indices(len(self)), []
        while start < stop:
            index = bisect_right(self._offsets, start) - 1
            try:
                part = self._store.get(index)
            except LostSliceError as error:
                raise UnavailableError(str(error)) from None
            pieces.append(part[start - self._offsets[index] : stop - self._offsets[index]])
            start = self._offsets[index + 1]
        return b"".join(pieces)
