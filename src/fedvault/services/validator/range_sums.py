"""The expected sums of a table's row checksums, by key range. They are in memory, where no write is lost."""

from bisect import bisect_right
from collections.abc import Iterable

# Each read verifies a whole range, so this trades the time of a read against memory.
RANGE_BYTES = 2**14
ROW_OVERHEAD_BYTES = 512

# A row's key, checksum and size in bytes.
RowSummary = tuple[bytes, int, int]


def is_oversized(row_count: int, byte_count: int, max_row_bytes: int) -> bool:
    """The largest row does not count, because no split makes it smaller."""
    return row_count * ROW_OVERHEAD_BYTES + byte_count - max_row_bytes > 2 * RANGE_BYTES


def _partition_rows(start_key: bytes, rows: Iterable[RowSummary]) -> tuple[list[bytes], list[int]]:
    """Return the start keys and sums of ranges with about RANGE_BYTES each. `rows` are in key order."""
    start_keys, sums, byte_count = [start_key], [0], 0
    for key, checksum, size in rows:
        if byte_count >= RANGE_BYTES:
            start_keys.append(key)
            sums.append(0)
            byte_count = 0
        sums[-1] += checksum
        byte_count += size + ROW_OVERHEAD_BYTES
    return start_keys, sums


class RangeSums:
    """A partition of all keys into ranges. `total` is the sum of their sums."""

    def __init__(self, rows: Iterable[RowSummary]) -> None:
        self._start_keys, self._sums = _partition_rows(b"", rows)
        self.total = sum(self._sums)

    def _find_index(self, key: bytes) -> int:
        return bisect_right(self._start_keys, key) - 1

    def find_range(self, key: bytes) -> tuple[bytes, bytes | None]:
        """Return the start and the exclusive end of the range with `key`. The last range has no end."""
        index = self._find_index(key)
        is_last = index + 1 == len(self._start_keys)
        return self._start_keys[index], None if is_last else self._start_keys[index + 1]

    def add_change(self, key: bytes, checksum_change: int) -> None:
        self._sums[self._find_index(key)] += checksum_change
        self.total += checksum_change

    def get_sum(self, key: bytes) -> int:
        return self._sums[self._find_index(key)]

    def split_range(self, start_key: bytes, rows: Iterable[RowSummary]) -> None:
        """Replace the range at `start_key` by smaller ones, unless its `rows` have another sum."""
        index = self._find_index(start_key)
        start_keys, sums = _partition_rows(start_key, rows)
        if sum(sums) == self._sums[index]:
            self._start_keys[index : index + 1], self._sums[index : index + 1] = start_keys, sums
