"""What a validator knows of the times of rounds: the ledger's close times, and its own commit times."""

import struct
import time
from bisect import bisect_right
from contextlib import suppress
from itertools import accumulate
from pathlib import Path

from fedvault.formats.encoding import decode
from fedvault.formats.requests import CloseBracket, ClosesQuery, CommitTimeQuery
from fedvault.formats.round_ids import build_round_id
from fedvault.formats.state import State
from fedvault.ledger.chain import Ledger
from fedvault.ledger.tables import Table, build_key
from fedvault.runtime.files import create_empty_file

COMMIT_TIMES_NAME = "commit-times"
# A record count, and the Unix time in ms.
_ENTRY = struct.Struct(">QQ")


def find_close_bracket(times_by_round: dict[int, int], time_ms: int) -> CloseBracket:
    """Return the closes around `time_ms`. Of two closes in the wrong order, either may have a wrong time."""
    times = list(times_by_round.values())
    maxima, minima = accumulate(times, max), reversed(list(accumulate(reversed(times), min)))
    ordered = [
        number for number, high, low in zip(times_by_round, maxima, minima, strict=True) if high == low
    ]
    index = bisect_right(ordered, time_ms, key=times_by_round.__getitem__)
    before, after = ordered[index - 1] if index else None, ordered[index] if index < len(ordered) else None
    is_skipped = ((before or 0) < number and (after is None or number < after) for number in times_by_round)
    return CloseBracket(before, after, any(is_skipped))


def read_close_bracket(ledger: Ledger, query: ClosesQuery) -> CloseBracket:
    start, end = (
        build_key(Table.CLOSE_TIME, item) for item in (build_round_id(query.task, 0), query.round_id)
    )
    rows = ledger.store.scan_values(start, end, query.round_number)
    return find_close_bracket(
        {int.from_bytes(key[-8:]): decode(value, int) for key, value in rows}, query.time_ms
    )


class CommitTimes:
    """When this validator first had the end of each round and each rollback, by its own clock.

    Each time is an upper bound, and much later for a round that the validator caught up with. So the file
    needs no fsync, and its loss makes no answer wrong.
    """

    def __init__(self, data_directory: Path) -> None:
        self._path, self._progress = data_directory / COMMIT_TIMES_NAME, (dict[str, int](), 0)

    def record_commit(self, state: State) -> None:
        round_numbers = {task: current.number for task, current in state.current_rounds.items()}
        if (progress := (round_numbers, len(state.all_rollbacks))) != self._progress:
            self._progress = progress
            create_empty_file(self._path)
            with suppress(OSError), self._path.open("ab") as file:
                # A crash or a full disk can leave a partial entry.
                if partial_bytes := file.tell() % _ENTRY.size:
                    file.truncate(file.tell() - partial_bytes)
                file.write(_ENTRY.pack(state.record_count, time.time_ns() // 10**6))

    def is_committed_within(self, query: CommitTimeQuery) -> bool:
        with suppress(OSError):
            data = self._path.read_bytes()
            for record_count, time_ms in _ENTRY.iter_unpack(data[: len(data) - len(data) % _ENTRY.size]):
                if record_count > query.ledger_index:
                    return bool(query.start_ms <= time_ms <= query.end_ms)
        return False
