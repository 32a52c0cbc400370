"""The tables in a node's database that record which shards are in the archive, and which on the disk.

Only a node with an archive has them. The bucket's listing and the inventory of the disk derive them again.
"""

import math
import sys
from typing import NamedTuple

from fedvault.formats.encoding import decode
from fedvault.formats.round_ids import RoundId, build_round_id, split_round_id
from fedvault.services.storage.assignments import (
    KEY_CLAUSE,
    KEY_COLUMNS,
    Assignment,
    AssignmentDatabase,
    Position,
    decode_key,
    decode_round,
)
from fedvault.services.storage.shard_files import ShardKey

_UNLISTED_PROPERTY = "archive_unlisted_records"
_LOSS_TIME_PROPERTY = "archive_loss_time"
_POSITION = "round = {0}.round AND member = {0}.member"
_KEY = (
    "round = {0}.round AND root = {0}.root AND shard_index = {0}.shard_index AND generation = {0}.generation"
)
_TOTALS = {
    "unarchived": "local_count = local_count {1} 1, local_bytes = local_bytes {1} {0}.size",
    "archived": "object_count = object_count {1} ({0}.size > 0), object_bytes = object_bytes {1} {0}.size,"
    " spare_bytes = spare_bytes {1} ({0}.size > 0)"
    f" * ifnull((SELECT size FROM unassigned WHERE {_KEY}), 0)",
    "unassigned": "spare_bytes = spare_bytes {1} {0}.size"
    f" * EXISTS (SELECT 1 FROM archived WHERE size > 0 AND {_KEY})",
}
_ENQUEUE = "INSERT INTO unarchived SELECT new.round, new.member, new.size WHERE NOT new.is_damaged"
_DEQUEUE = f"DELETE FROM unarchived WHERE {_POSITION.format('old')}"
_SCHEMA = (
    # A size of 0 means that no read returns the object, but that some version of it may exist.
    "CREATE TABLE archived (round INTEGER, root BLOB, shard_index INTEGER, generation INTEGER,"
    f" size INTEGER NOT NULL, PRIMARY KEY ({KEY_COLUMNS})) WITHOUT ROWID",
    # The assignments whose intact file is on the disk.
    "CREATE TABLE unarchived (round INTEGER, member TEXT, size INTEGER NOT NULL,"
    " PRIMARY KEY (round, member)) WITHOUT ROWID",
    "CREATE TABLE archive_totals (object_count, object_bytes, local_count, local_bytes, spare_bytes)",
    "INSERT INTO archive_totals VALUES (0, 0, 0, 0, 0)",
    *(
        f"CREATE TRIGGER archive_totals_{table}_{event} AFTER {event} ON {table}"
        f" BEGIN UPDATE archive_totals SET {changes.format(row, sign)}; END"
        for table, changes in _TOTALS.items()
        for event, sign, row in (("INSERT", "+", "new"), ("DELETE", "-", "old"))
    ),
    f"CREATE TRIGGER unarchived_insert AFTER INSERT ON assigned BEGIN {_ENQUEUE}; END",
    f"CREATE TRIGGER unarchived_delete AFTER DELETE ON assigned BEGIN {_DEQUEUE}; END",
    "CREATE TRIGGER unarchived_update AFTER UPDATE ON assigned WHEN old.is_damaged != new.is_damaged"
    f" BEGIN {_DEQUEUE}; {_ENQUEUE}; END",
    "INSERT INTO unarchived SELECT round, member, size FROM assigned WHERE NOT is_damaged",
)


class ArchiveTotals(NamedTuple):
    """The local shards are the assigned ones on the disk. `spare_bytes` are unassigned and archived."""

    object_count: int
    object_bytes: int
    local_count: int
    local_bytes: int
    spare_bytes: int


class ArchiveIndex:
    def __init__(self, database: AssignmentDatabase) -> None:
        self._database = database
        if not database.has_table("archived"):
            if database.get_property("checkpoint") is None:
                database.put_property(_UNLISTED_PROPERTY, sys.maxsize >> 11)
            database.extend_schema(_SCHEMA)
        stored = database.get_property(_UNLISTED_PROPERTY)
        # The blobs of this many first records may have objects that a new database does not know.
        self.unlisted_record_count = decode(stored, int) if stored else 0

    def limit_unlisted_records(self, record_count: int) -> None:
        if record_count < self.unlisted_record_count:
            self.unlisted_record_count = record_count
            self._database.put_property(_UNLISTED_PROPERTY, record_count)

    def get_totals(self) -> ArchiveTotals:
        return ArchiveTotals(*self._database.execute("SELECT * FROM archive_totals").fetchone())

    def get_object_size(self, key: ShardKey) -> int | None:
        row = self._database.execute(f"SELECT size FROM archived WHERE {KEY_CLAUSE}", key).fetchone()
        return row[0] if row else None

    def list_object_sizes(self, first_round: RoundId, end_round: RoundId) -> dict[ShardKey, int]:
        query = f"SELECT {KEY_COLUMNS}, size FROM archived WHERE round >= ? AND round < ?"
        rows = self._database.execute(query, (first_round, end_round))
        return {decode_key(key): size for *key, size in rows}

    def put_object(self, key: ShardKey, size: int) -> None:
        self._database.execute("INSERT OR REPLACE INTO archived VALUES (?, ?, ?, ?, ?)", (*key, size))

    def delete_object(self, key: ShardKey) -> None:
        self._database.execute(f"DELETE FROM archived WHERE {KEY_CLAUSE}", key)

    def find_last_round(self, task: str, end_round: int) -> int:
        """Return the task's last round before `end_round` that has an object, or -1."""
        query = "SELECT round FROM archived WHERE round >= ? AND round < ? ORDER BY round DESC LIMIT 1"
        row = self._database.execute(
            query, (build_round_id(task, 0), build_round_id(task, end_round))
        ).fetchone()
        return split_round_id(decode_round(row[0]))[1] if row else -1

    def is_local(self, position: Position) -> bool:
        query = "SELECT 1 FROM unarchived WHERE round = ? AND member = ?"
        return bool(self._database.execute(query, position).fetchone())

    def add_local(self, position: Position, size: int) -> None:
        self._database.execute("INSERT OR REPLACE INTO unarchived VALUES (?, ?, ?)", (*position, size))

    def delete_local(self, position: Position) -> None:
        self._database.execute("DELETE FROM unarchived WHERE round = ? AND member = ?", position)

    def list_local(self, task: str, end_round: int, max_size: int, limit: int) -> list[Assignment]:
        """Return the task's first assignments before `end_round` with a local file of up to `max_size`."""
        return self._database.select_assignments(
            "(round, member) IN (SELECT round, member FROM unarchived WHERE round >= ? AND round < ?"
            " AND size <= ? ORDER BY round, member LIMIT ?) ORDER BY round, member",
            build_round_id(task, 0),
            build_round_id(task, end_round),
            max_size,
            limit,
        )

    def list_archived_positions(self, limit: int) -> list[Position]:
        """Return assignments that are not known to be damaged, and whose only copy is in the archive."""
        return self._database.select_positions(
            "SELECT round, member FROM assigned WHERE NOT is_damaged AND NOT EXISTS"
            f" (SELECT 1 FROM unarchived WHERE {_POSITION.format('assigned')}) LIMIT ?",
            limit,
        )

    def get_loss_time(self) -> float:
        """Return the Unix time at which the node last found an object lost, or -inf."""
        stored = self._database.get_property(_LOSS_TIME_PROPERTY)
        return decode(stored, float) if stored else -math.inf

    def put_loss_time(self, unix_time: float) -> None:
        self._database.put_property(_LOSS_TIME_PROPERTY, unix_time)
