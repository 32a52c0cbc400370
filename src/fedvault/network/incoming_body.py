"""A body whose pieces arrive in any order, and possibly more than once."""

from bisect import bisect_left, bisect_right
from dataclasses import dataclass, field
from typing import TypeAlias

from fedvault.errors import InvalidInputError
from fedvault.network.limits import MAX_DATA_CONNECTIONS, MAX_KEPT_RANGES, MIN_PIECE_BYTES

# Bytes of a body, each with its offset.
Parts: TypeAlias = list[tuple[int, bytes]]


def count_bytes(parts: Parts) -> int:
    return sum(len(part) for _, part in parts)


@dataclass(slots=True, eq=False)
class IncomingBody:
    """A body being received: into `buffer`, or into `spool` while there is no buffer yet.

    `received_bytes` counts each offset once, so it reaches `length` only when every byte has been written.
    `length` is None while the pieces precede their request.
    """

    call_id: int
    length: int | None
    buffer: memoryview | None = None
    spool: bytearray | None = None
    received_bytes: int = 0
    # The start and end of each received range, in ascending order. No two ranges touch.
    _bounds: list[int] = field(default_factory=list)

    def list_ranges(self) -> list[range]:
        """Return the first MAX_KEPT_RANGES received ranges."""
        bounds = self._bounds[: 2 * MAX_KEPT_RANGES]
        return list(map(range, bounds[::2], bounds[1::2]))

    def copy_parts(self) -> Parts:
        assert self.buffer is not None
        return [(item.start, bytes(self.buffer[item.start : item.stop])) for item in self.list_ranges()]

    def check_piece(self, end: int) -> None:
        """Raise InvalidInputError unless a piece that ends at offset `end` may start."""
        if self.length is not None and end > self.length:
            raise InvalidInputError(f"body of call_id={self.call_id} exceeds its length={self.length}")
        bounds = self._bounds
        if bounds and len(bounds) // 2 > MAX_DATA_CONNECTIONS + bounds[-1] // MIN_PIECE_BYTES:
            raise InvalidInputError(f"body of call_id={self.call_id} has {len(bounds) // 2} separate ranges")

    def add_range(self, start: int, end: int) -> int:
        """Record that the non-empty range has been written; return the count of its new bytes."""
        bounds, new_bytes = self._bounds, end - start
        if bounds and bounds[-1] == start:
            bounds[-1] = end
        else:
            first, last = bisect_left(bounds, start), bisect_right(bounds, end)
            for index in range(first - first % 2, last, 2):
                new_bytes -= min(bounds[index + 1], end) - max(bounds[index], start)
            # An odd index is inside a range, which supplies that bound of the union.
            bounds[first:last] = [start, end][first % 2 : 2 - last % 2]
        self.received_bytes += new_bytes
        return new_bytes

    def close(self) -> None:
        """Stop all writes at once, even in the middle of a piece, and release the buffer."""
        if self.buffer is not None:
            self.buffer.release()
        self.buffer = self.spool = None
