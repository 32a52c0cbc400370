"""A storage node's SQLite database: its position in the ledger and the shards that concern it.

Everything here can be derived again from the ledger and the shard files, so commits are atomic but not
synchronous, and a corrupt database is discarded. Python uses the system's SQLite, so the statements need only
version 3.24.
"""

import sqlite3
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import Blob, BlobHeader
from fedvault.formats.encoding import decode, decode_typed, encode
from fedvault.formats.round_ids import RoundId, TaskRound, format_round_id, parse_round_id
from fedvault.formats.state import BlobEntry
from fedvault.services.storage.database_file import DatabaseFile
from fedvault.services.storage.shard_files import ShardKey
from fedvault.shards.file_layout import compute_file_size

FORMAT_VERSION = 1
MEMORY_PATH = ":memory:"
NEVER = 1e300
PAGE_SIZE = 256

# In a `round` column, a TaskRound is text, which sorts after the numbers of `default`.
sqlite3.register_adapter(TaskRound, partial(format_round_id, width=16))

# (round, member), the order of assignments.
Position: TypeAlias = tuple[RoundId, str]
FIRST_POSITION: Position = (-1, "")

KEY_COLUMNS = "round, root, shard_index, generation"
KEY_CLAUSE = "round = ? AND root = ? AND shard_index = ? AND generation = ?"
_TOTAL_TRIGGERS = "".join(
    f"CREATE TRIGGER {table}_{event} AFTER {event} ON {table} BEGIN UPDATE totals"
    f" SET {table}_count = {table}_count {sign} 1, {table}_bytes = {table}_bytes {sign} {row}.size; END;"
    for table in ("assigned", "unassigned")
    for event, sign, row in (("INSERT", "+", "new"), ("DELETE", "-", "old"))
)
_SCHEMA = f"""
BEGIN;
CREATE TABLE properties (name TEXT PRIMARY KEY, value BLOB NOT NULL);
CREATE TABLE assigned (
    round INTEGER, member TEXT, entry BLOB NOT NULL, shard_index INTEGER NOT NULL, size INTEGER NOT NULL,
    is_damaged INTEGER NOT NULL, redundancy INTEGER, retry_at REAL NOT NULL DEFAULT 0,
    PRIMARY KEY (round, member)
) WITHOUT ROWID;
CREATE INDEX repair_queue ON assigned (redundancy) WHERE redundancy IS NOT NULL;
CREATE INDEX damaged ON assigned (is_damaged) WHERE is_damaged;
CREATE INDEX invalid ON assigned (retry_at) WHERE retry_at = {NEVER};
CREATE TABLE unassigned (
    round INTEGER, root BLOB, shard_index INTEGER, generation INTEGER, size INTEGER NOT NULL,
    sender TEXT, entry BLOB, check_at REAL NOT NULL,
    PRIMARY KEY (round, root, shard_index, generation)
) WITHOUT ROWID;
CREATE INDEX collection_queue ON unassigned (check_at);
CREATE INDEX senders ON unassigned (sender, round) WHERE sender IS NOT NULL;
CREATE TABLE totals (assigned_count, assigned_bytes, unassigned_count, unassigned_bytes);
INSERT INTO totals VALUES (0, 0, 0, 0);
{_TOTAL_TRIGGERS}
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""


@dataclass(frozen=True, slots=True)
class Assignment:
    """A shard that the ledger assigns to this node.

    `redundancy` is the number of further losses that the blob survives, and None if it needs no repair.
    `retry_at` is the monotonic time of the next repair attempt, and NEVER for an invalid blob.
    """

    entry: BlobEntry
    shard_index: int
    is_damaged: bool
    redundancy: int | None
    retry_at: float = 0.0

    @property
    def position(self) -> Position:
        return get_position(self.entry.blob.header)

    @property
    def key(self) -> ShardKey:
        return ShardKey.from_blob(self.entry.blob, self.shard_index, self.entry.generations[self.shard_index])


class UnassignedShard(NamedTuple):
    """A file that is not yet, or no longer, assigned to this node. `entry` is its blob's, if seen."""

    key: ShardKey
    entry: BlobEntry | None


class Totals(NamedTuple):
    assigned_count: int
    assigned_bytes: int
    unassigned_count: int
    unassigned_bytes: int


def get_position(header: BlobHeader) -> Position:
    return header.round_id, header.member


def format_property_name(prefix: str, position: Position) -> str:
    return f"{prefix}/{format_round_id(position[0])}/{position[1]}"


def decode_round(column: int | str) -> RoundId:
    try:
        return parse_round_id(str(column))
    except ValueError as error:
        raise sqlite3.DatabaseError(f"a row is corrupt: {error}") from error


def decode_key(columns: Sequence[Any]) -> ShardKey:
    return ShardKey(decode_round(columns[0]), *columns[1:])


def _decode_entry(data: bytes) -> BlobEntry:
    try:
        return decode(data, BlobEntry)
    except (InvalidInputError, TypeError) as error:
        raise sqlite3.DatabaseError(f"a row is corrupt: {error}") from error


class AssignmentDatabase(DatabaseFile):
    """A storage node's database of its ledger position and its shards."""

    def __init__(self, path: Path | str) -> None:
        super().__init__(None if path == MEMORY_PATH else Path(path), _SCHEMA, FORMAT_VERSION)

    def get_property(self, name: str) -> bytes | None:
        row = self.execute("SELECT value FROM properties WHERE name = ?", (name,)).fetchone()
        return row[0] if row else None

    def list_properties(self, prefix: str) -> list[bytes]:
        return [
            value
            for (value,) in self.execute("SELECT value FROM properties WHERE name GLOB ?", (f"{prefix}*",))
        ]

    def put_property(self, name: str, value: object) -> None:
        self.execute("INSERT OR REPLACE INTO properties VALUES (?, ?)", (name, encode(value)))

    def record_attempt(self, position: Position, unix_time: float) -> None:
        """Note the start of a repair, until `delete_attempts`. The time only orders the attempts."""
        self.put_property(format_property_name("attempt", position), (unix_time, position))

    def list_attempts(self) -> list[Position]:
        """Return the blobs of `record_attempt`, the oldest attempt first."""
        attempts = [decode_typed(row, tuple[float, Position]) for row in self.list_properties("attempt/")]
        return [position for _, position in sorted(attempts, key=lambda attempt: attempt[0])]

    def delete_attempts(self, positions: Iterable[Position]) -> None:
        for position in positions:
            self.execute(
                "DELETE FROM properties WHERE name = ?", (format_property_name("attempt", position),)
            )

    def get_totals(self) -> Totals:
        return Totals(*self.execute("SELECT * FROM totals").fetchone())

    def select_assignments(self, clause: str, *parameters: Any) -> list[Assignment]:
        query = f"SELECT entry, shard_index, is_damaged, redundancy, retry_at FROM assigned WHERE {clause}"
        return [
            Assignment(_decode_entry(entry), shard_index, bool(is_damaged), redundancy, retry_at)
            for entry, shard_index, is_damaged, redundancy, retry_at in self.execute(query, parameters)
        ]

    def find_assignment(self, position: Position) -> Assignment | None:
        return next(iter(self.select_assignments("round = ? AND member = ?", *position)), None)

    def find_damaged(self, position: Position) -> Assignment | None:
        assignment = self.find_assignment(position)
        return assignment if assignment and assignment.is_damaged else None

    def list_assignments(self, after: Position, limit: int = PAGE_SIZE) -> list[Assignment]:
        return self.select_assignments(
            "(round, member) > (?, ?) ORDER BY round, member LIMIT ?", *after, limit
        )

    def list_damaged_assignments(self, after: Position) -> list[Assignment]:
        # The first term selects the partial index, and the second lets SQLite seek in it.
        clause = "is_damaged AND is_damaged = 1 AND (round, member) > (?, ?) ORDER BY round, member LIMIT ?"
        return self.select_assignments(clause, *after, PAGE_SIZE)

    def list_latest_damaged(self) -> list[Assignment]:
        """Return the last page of the damaged assignments."""
        clause = "is_damaged AND is_damaged = 1 ORDER BY round DESC, member DESC LIMIT ?"
        return self.select_assignments(clause, PAGE_SIZE)

    def list_round_range(self, first_round: RoundId, end_round: RoundId) -> list[Assignment]:
        return self.select_assignments("round >= ? AND round < ?", first_round, end_round)

    def list_repair_queue(self, after: Assignment | None, limit: int = PAGE_SIZE) -> list[Assignment]:
        """Return the next page of the blobs that need repair, those with the least redundancy first."""
        return self.select_assignments(
            "redundancy IS NOT NULL AND (redundancy, round, member) > (?, ?, ?)"
            " ORDER BY redundancy, round, member LIMIT ?",
            *((after.redundancy, *after.position) if after else (-NEVER, *FIRST_POSITION)),
            limit,
        )

    def select_positions(self, query: str, limit: int) -> list[Position]:
        return [(decode_round(column), member) for column, member in self.execute(query, (limit,))]

    def list_damaged(self, limit: int) -> list[Position]:
        query = "SELECT round, member FROM assigned INDEXED BY damaged WHERE is_damaged LIMIT ?"
        return self.select_positions(query, limit)

    def count_damaged(self) -> int:
        query = "SELECT count(*) FROM assigned INDEXED BY damaged WHERE is_damaged"
        return int(self.execute(query).fetchone()[0])

    def list_invalid(self, limit: int) -> list[Position]:
        query = f"SELECT round, member FROM assigned WHERE retry_at = {NEVER} LIMIT ?"
        return self.select_positions(query, limit)

    def put_assignment(self, assignment: Assignment) -> None:
        self.execute(
            "INSERT INTO assigned VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8) ON CONFLICT (round, member)"
            " DO UPDATE SET entry = ?3, shard_index = ?4, is_damaged = ?6, redundancy = ?7, retry_at = ?8",
            (
                *assignment.position,
                encode(assignment.entry),
                assignment.shard_index,
                compute_file_size(assignment.entry.blob.header),
                assignment.is_damaged,
                assignment.redundancy,
                assignment.retry_at,
            ),
        )

    def delete_assignment(self, position: Position) -> None:
        self.execute("DELETE FROM assigned WHERE round = ? AND member = ?", position)

    def _select_unassigned(self, clause: str, *parameters: Any) -> list[UnassignedShard]:
        query = f"SELECT {KEY_COLUMNS}, entry FROM unassigned WHERE {clause}"
        return [
            UnassignedShard(decode_key(key), entry and _decode_entry(entry))
            for *key, entry in self.execute(query, parameters)
        ]

    def find_unassigned(self, round_id: RoundId, shard_root: bytes, index: int) -> UnassignedShard | None:
        """Return the latest generation of that shard."""
        clause = "round = ? AND root = ? AND shard_index = ? ORDER BY generation DESC LIMIT 1"
        return next(iter(self._select_unassigned(clause, round_id, shard_root, index)), None)

    def list_keys_without_entry(self) -> set[ShardKey]:
        """Return the unassigned files for whose blob this node has recorded no certificate."""
        return {shard.key for shard in self._select_unassigned("entry IS NULL")}

    def find_entry(self, blob: Blob) -> BlobEntry | None:
        """Return the latest entry of a blob of which this node has an assigned shard or a spare copy."""
        if assignment := self.find_assignment(get_position(blob.header)):
            entry: BlobEntry | None = assignment.entry
        else:
            clause = "round = ? AND root = ? AND entry IS NOT NULL LIMIT 1"
            shards = self._select_unassigned(clause, blob.header.round_id, blob.shard_root)
            entry = shards[0].entry if shards else None
        return entry if entry and entry.blob == blob else None

    def list_collection_queue(self, now: float, current_rounds: Collection[RoundId]) -> list[UnassignedShard]:
        """Return the files that are due for a check, except those of `current_rounds`."""
        placeholders = ", ".join("?" * len(current_rounds))
        clause = f"check_at <= ? AND +round NOT IN ({placeholders}) ORDER BY check_at LIMIT ?"
        return self._select_unassigned(clause, now, *current_rounds, PAGE_SIZE)

    def list_sender_shards(self, sender: str, first_round: RoundId) -> list[tuple[ShardKey, int]]:
        """Return the key and size of each file that counts against the limit of `sender`."""
        query = f"SELECT {KEY_COLUMNS}, size FROM unassigned WHERE sender = ? AND round >= ?"
        return [(decode_key(key), size) for *key, size in self.execute(query, (sender, first_round))]

    def count_sender_shards(self, key: ShardKey) -> int:
        """Return the number of files from the sender of the file `key`, or 0 if it has no sender."""
        sender = f"SELECT sender FROM unassigned WHERE {KEY_CLAUSE}"
        query = f"SELECT count(*) FROM unassigned WHERE sender = ({sender})"
        return int(self.execute(query, key).fetchone()[0])

    def add_unassigned(self, key: ShardKey, size: int, sender: str | None, check_at: float) -> None:
        query = "INSERT INTO unassigned VALUES (?, ?, ?, ?, ?, ?, NULL, ?) ON CONFLICT DO NOTHING"
        self.execute(query, (*key, size, sender, check_at))

    def replace_sender(self, key: ShardKey, sender: str) -> None:
        """Count the file against the limits of `sender` instead. A file without a sender gets none."""
        self.execute(
            f"UPDATE unassigned SET sender = ? WHERE sender IS NOT NULL AND {KEY_CLAUSE}", (sender, *key)
        )

    def put_unassigned_entry(self, entry: BlobEntry) -> None:
        """Record the blob's new entry with its files. After a move, that also makes them due for a check."""
        self.execute(
            "UPDATE unassigned SET entry = ?, check_at = CASE WHEN ? THEN 0 ELSE check_at END"
            " WHERE round = ? AND root = ?",
            (encode(entry), any(entry.generations), entry.blob.header.round_id, entry.blob.shard_root),
        )

    def expedite_unassigned(self, blob: Blob) -> None:
        """Make the blob's files due for a check."""
        query = "UPDATE unassigned SET check_at = 0 WHERE round = ? AND root = ?"
        self.execute(query, (blob.header.round_id, blob.shard_root))

    def reset_check_times(self) -> None:
        """Make the postponed files due. Their times are those of another process's monotonic clock."""
        self.execute(f"UPDATE unassigned SET check_at = 0 WHERE check_at > 0 AND check_at < {NEVER}")

    def postpone_unassigned(self, key: ShardKey, check_at: float) -> None:
        self.execute(f"UPDATE unassigned SET check_at = ? WHERE {KEY_CLAUSE}", (check_at, *key))

    def delete_unassigned(self, key: ShardKey) -> None:
        self.execute(f"DELETE FROM unassigned WHERE {KEY_CLAUSE}", key)
