"""The committed ledger in SQLite: an implementation of `LedgerStore`."""

import sqlite3
import struct
import zlib
from bisect import bisect_left
from collections import OrderedDict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import msgspec

from fedvault.errors import DurabilityError, InvalidInputError
from fedvault.formats.blocks import Block, EpochProof, Header
from fedvault.formats.encoding import decode, decode_typed, encode
from fedvault.runtime.files import create_empty_file
from fedvault.services.validator.key_filter import KeyFilter
from fedvault.services.validator.range_sums import RangeSums, RowSummary, is_oversized

FORMAT_VERSION = 1
BLOCK_PAGE_SIZE = 64
CHECKSUM_SIZE = 4
READ_SIZE = 2**20
MAX_EMPTY_RANGES = 256
# A round writes about ten rows for each update, and its decision and model read them again.
MAX_RECENT_ROWS = 8192

_ACCESS_ERROR_CODES = (sqlite3.SQLITE_BUSY, sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_READONLY)
_MALFORMED_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
# The sum of the checksums in `history`, and the checksum of the checkpoint that it belongs to. Releases up to
# 0.2 neither create nor update this table.
_SUM_SCHEMA = (
    "CREATE TABLE IF NOT EXISTS history_sum (id INTEGER PRIMARY KEY CHECK (id = 0), data BLOB NOT NULL)"
)
_CHECKSUM_COLUMN = f"substr(CAST(value AS BLOB), 1, {CHECKSUM_SIZE})"
# A key whose type has become TEXT keeps its bytes but not its order. As NULL, it fails its checksum.
_ROW_QUERY = "SELECT CASE typeof(key) WHEN 'blob' THEN key END, value FROM history"
_RANGE_QUERY = (
    f"SELECT group_concat(hex({_CHECKSUM_COLUMN}), ''), total(length(value)), max(length(value)) FROM history"
)
_SCHEMA = f"""
BEGIN;
CREATE TABLE blocks (height INTEGER PRIMARY KEY, first_index INTEGER NOT NULL, data BLOB NOT NULL);
CREATE INDEX blocks_by_index ON blocks (first_index);
CREATE TABLE history (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;
CREATE TABLE epochs (epoch INTEGER PRIMARY KEY, proof BLOB NOT NULL);
CREATE TABLE checkpoint (id INTEGER PRIMARY KEY CHECK (id = 0), data BLOB NOT NULL);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""


class CorruptDatabaseError(Exception):
    """The error for a damaged page or row of the ledger database.

    It is not a FedvaultError, so that no handler mistakes it for an invalid record.
    """


def _get_error_code(error: BaseException | None) -> int:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF


def _add_checksum(key: bytes | int, value: bytes) -> bytes:
    """SQLite has no checksums, and a flipped bit in a row would change which records are valid."""
    return zlib.crc32(value, zlib.crc32(encode(key))).to_bytes(CHECKSUM_SIZE) + value


def _get_checksum(data: bytes) -> int:
    return int.from_bytes(data[:CHECKSUM_SIZE])


def _run_integrity_check(path: Path) -> list[Any]:
    try:
        with closing(sqlite3.connect(path)) as connection:
            connection.text_factory = bytes
            return connection.execute("PRAGMA integrity_check").fetchall()
    except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
        if isinstance(error, sqlite3.DatabaseError) and _get_error_code(error) not in (
            *_MALFORMED_CODES,
            sqlite3.SQLITE_ERROR,
        ):
            raise InvalidInputError(f"cannot read {path}: {error}") from error
        return [repr(error)]


def is_damage_confirmed(path: Path, error: CorruptDatabaseError) -> bool:
    """Return False if `error` came from a failed read of the closed database, which SQLite calls malformed.

    Raise InvalidInputError if the file is still unreadable.
    """
    if _get_error_code(error.__cause__) not in _MALFORMED_CODES:
        return True
    if (report := _run_integrity_check(path)) == [(b"ok",)]:
        return False
    for file_path in filter(Path.exists, (path, Path(f"{path}-wal"))):
        try:
            with file_path.open("rb") as file:
                while file.read(READ_SIZE):
                    pass
        except OSError as read_error:
            raise InvalidInputError(f"cannot read {file_path}: {read_error.strerror}") from read_error
    return _run_integrity_check(path) == report


class LedgerDatabase:
    """The database at `path`. Every method raises CorruptDatabaseError if it meets a damaged page or row.

    The constructor raises InvalidInputError for a file that is inaccessible, locked or of another version.
    """

    def __init__(self, path: Path) -> None:
        self.path = path
        self._range_sums: RangeSums | None = None
        self._block_count = 0
        # Every key that `verify_history` has read or `append` has written. Most reads are of absent keys.
        # Rows are not cached, so every returned row is verified on disk (journal/2600).
        self._key_filter: KeyFilter | None = None
        # By key, oldest first: the checksums of the rows that `append` has written last.
        self._recent_checksums = OrderedDict[bytes, int]()
        # The (start, end) of the verified scans without a row, in which `append` has not written since.
        self._empty_ranges: set[tuple[bytes, bytes]] = set()
        create_empty_file(path)
        try:
            self._connection = sqlite3.connect(path, isolation_level=None)
        except sqlite3.OperationalError as error:
            raise InvalidInputError(f"cannot open {path}: {error}") from error
        # A damaged type code must reach the checksum test, and not fail in the text decoder.
        self._connection.text_factory = bytes
        try:
            self._run_query("PRAGMA journal_mode = WAL")
            self._run_query("PRAGMA synchronous = FULL")
            ((version,),) = self._run_query("PRAGMA user_version")
            if version == 0:
                self._create_schema()
            elif version != FORMAT_VERSION:
                raise InvalidInputError(f"{path} has format version {version}, expected {FORMAT_VERSION}")
        except BaseException as error:
            self.close()
            if _get_error_code(error.__cause__) in _ACCESS_ERROR_CODES:
                raise InvalidInputError(f"cannot open {path}: {error.__cause__}") from error
            raise

    def _create_schema(self) -> None:
        try:
            self._connection.executescript(_SCHEMA)
        except sqlite3.DatabaseError as error:
            raise self._translate_error(error) from error

    def close(self) -> None:
        self._connection.close()

    def _translate_error(self, error: sqlite3.DatabaseError) -> Exception:
        # Our statements are constant, so SQLITE_ERROR ("no such table") also means a damaged file.
        if _get_error_code(error) in (*_MALFORMED_CODES, sqlite3.SQLITE_ERROR, sqlite3.SQLITE_CONSTRAINT):
            return CorruptDatabaseError(f"{self.path}: {error}")
        return DurabilityError(f"cannot access {self.path}: {error}")

    def _run_query(self, query: str, *parameters: object) -> list[Any]:
        # All rows are fetched, because an abandoned cursor would hold its read transaction open.
        try:
            return self._connection.execute(query, parameters).fetchall()
        except sqlite3.DatabaseError as error:
            raise self._translate_error(error) from error
        except UnicodeDecodeError as error:
            raise CorruptDatabaseError(f"{self.path}: the schema is not UTF-8") from error

    def _read_rows(self, query: str, *parameters: object) -> list[tuple[Any, bytes]]:
        """Return the (key, value) rows of `query`, each verified against its checksum."""
        return [(key, self._verify_row(key, data)) for key, data in self._run_query(query, *parameters)]

    def _verify_row(self, key: Any, data: object) -> bytes:
        """Return the value in `data`, without its checksum."""
        if not isinstance(data, bytes) or data != _add_checksum(key, value := data[CHECKSUM_SIZE:]):
            raise CorruptDatabaseError(f"{self.path}: checksum mismatch in the row with key={key!r}")
        return value

    def _check_neighbors(self, key: bytes) -> None:
        """Verify the rows of `history` on both sides of `key`.

        A binary search that a damaged key has misdirected ends next to that key. So if these rows are intact,
        a search for `key` ends at the right position, and a row that it does not find does not exist.
        """
        self._read_rows(f"{_ROW_QUERY} WHERE key < ? ORDER BY key DESC LIMIT 1", key)
        self._read_rows(f"{_ROW_QUERY} WHERE key >= ? ORDER BY key LIMIT 2", key)

    def _iterate_summaries(self, condition: str = "", *parameters: bytes) -> Iterator[RowSummary]:
        """Each row is verified, because the checksum is all that protects its key."""
        try:
            query = f"{_ROW_QUERY} {condition} ORDER BY key"
            with closing(self._connection.execute(query, parameters)) as cursor:
                for key, data in cursor:
                    self._verify_row(key, data)
                    yield key, _get_checksum(data), len(data)
        except sqlite3.DatabaseError as error:
            raise self._translate_error(error) from error

    def _verify_range(self, key: bytes) -> None:
        """Verify that no row of `history` in the range with `key` is missing or outdated.

        Call it after the read that it covers: a lost write can appear whenever a cache drops its page.
        """
        if (range_sums := self._range_sums) is None:
            return
        start, end = range_sums.find_range(key)
        condition = "WHERE key >= ?" if end is None else "WHERE key >= ? AND key < ?"
        bounds = (start,) if end is None else (start, end)
        ((text, byte_count, max_row_bytes),) = self._run_query(f"{_RANGE_QUERY} {condition}", *bounds)
        data = bytes.fromhex((text or b"").decode())
        checksums = struct.unpack_from(f">{len(data) // CHECKSUM_SIZE}I", data)
        if sum(checksums) != range_sums.get_sum(start):
            raise CorruptDatabaseError(f"{self.path}: rows from key={start!r} are missing or outdated")
        if is_oversized(len(checksums), int(byte_count), max_row_bytes or 0):
            range_sums.split_range(start, self._iterate_summaries(condition, *bounds))

    def verify_history(self) -> None:
        """Compare the table `history` with its stored sum. Every later read verifies the sum of its range.

        A page whose write the disk has lost has valid checksums in its rows, and only changes their sum.
        """
        key_filter = KeyFilter()

        def add_key(row: RowSummary) -> RowSummary:
            key_filter.add_key(row[0])
            return row

        range_sums = RangeSums(map(add_key, self._iterate_summaries()))
        self._run_query(_SUM_SCHEMA)
        for _, data in self._read_rows("SELECT id, data FROM history_sum"):
            stored_sum, checkpoint_checksum = decode(data, tuple[int, int])
            is_current = checkpoint_checksum == zlib.crc32(self.read_checkpoint() or b"")
            if is_current and stored_sum != range_sums.total:
                raise CorruptDatabaseError(f"{self.path}: rows of the table history are missing or outdated")
        self._range_sums, self._key_filter = range_sums, key_filter
        ((self._block_count,),) = self._run_query("SELECT coalesce(max(height) + 1, 0) FROM blocks")

    def read_value(self, key: bytes) -> bytes | None:
        if self._is_known_absent(key):
            return None
        rows = self._run_query(f"{_ROW_QUERY} WHERE key = ?", key)
        value = self._verify_row(*rows[0]) if rows else None
        # A row with the checksum of its latest write is current, whatever the rest of its range is.
        if value is None or _get_checksum(rows[0][1]) != self._recent_checksums.get(key):
            self._verify_range(key)
        if value is None:
            self._check_neighbors(key)
        return value

    def _is_known_absent(self, key: bytes) -> bool:
        return self._key_filter is not None and not self._key_filter.may_contain(key)

    def _read_replaced_checksums(self, keys: Sequence[bytes]) -> dict[bytes, int]:
        """Verify the position and the range of each of `keys`; return the checksums of those that exist."""
        checksums, keys_by_range = {}, {}
        for key in keys:
            if (value := self.read_value(key)) is not None:
                checksums[key] = _get_checksum(_add_checksum(key, value))
            elif self._range_sums and self._is_known_absent(key):
                # A row that a damaged key misplaces would hide that key from `_check_neighbors`.
                self._check_neighbors(key)
                keys_by_range[self._range_sums.find_range(key)] = key
        for key in keys_by_range.values():
            self._verify_range(key)
        return checksums

    def scan_values(self, start: bytes, end: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        if (start, end) in self._empty_ranges:
            return []
        query = f"{_ROW_QUERY} WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
        rows: list[tuple[bytes, bytes]] = []
        next_key = start
        # One query across ranges could read an outdated page's copies of rows that another page now has.
        while next_key < end and len(rows) < limit:
            range_end = self._range_sums.find_range(next_key)[1] if self._range_sums else None
            first_key, next_key = next_key, min(range_end or end, end)
            rows += self._read_rows(query, first_key, next_key, limit - len(rows))
            self._verify_range(first_key)
        self._check_neighbors(start)
        if rows:
            self._check_neighbors(rows[-1][0])
        elif limit > 0:
            if len(self._empty_ranges) >= MAX_EMPTY_RANGES:
                self._empty_ranges.clear()
            self._empty_ranges.add((start, end))
        return rows

    def read_blocks(self, first_height: int) -> Iterator[bytes]:
        query, page_size = "SELECT height, data FROM blocks WHERE height >= ? ORDER BY height LIMIT ?", 1
        next_height = first_height
        while rows := self._read_rows(query, next_height, page_size):
            for height, data in rows:
                if height != next_height:
                    raise CorruptDatabaseError(f"{self.path}: the block at height={next_height} is missing")
                yield data
                next_height += 1
            page_size = min(2 * page_size, BLOCK_PAGE_SIZE)
        if next_height < self._block_count:
            raise CorruptDatabaseError(f"{self.path}: the block at height={next_height} is missing")

    def find_height(self, ledger_index: int) -> int:
        # The column first_index has no checksum, so the block's own header must confirm it.
        query = (
            "SELECT height, data FROM blocks WHERE first_index <= ? ORDER BY first_index DESC, height DESC"
        )
        for _, data in self._read_rows(f"{query} LIMIT 1", ledger_index):
            header: Header = decode_typed(data, tuple[Header, msgspec.Raw])[0]
            if 0 <= ledger_index - header.first_index < header.record_count:
                return header.height
        raise CorruptDatabaseError(f"{self.path}: no block holds the committed ledger_index={ledger_index}")

    def read_epoch_proofs(self, first_epoch: int) -> list[EpochProof]:
        rows = self._read_rows("SELECT epoch, proof FROM epochs WHERE epoch >= ? ORDER BY epoch", first_epoch)
        return [decode(proof, EpochProof) for _, proof in rows]

    def read_checkpoint(self) -> bytes | None:
        rows = self._read_rows("SELECT id, data FROM checkpoint")
        return rows[0][1] if rows else None

    def append(
        self,
        blocks: Sequence[Block],
        writes: Mapping[bytes, bytes],
        epoch_proofs: Sequence[EpochProof],
        checkpoint: bytes,
    ) -> None:
        connection = self._connection
        history_rows = [(key, _add_checksum(key, value)) for key, value in writes.items()]
        keys = sorted(writes)
        self._empty_ranges = {
            (start, end)
            for start, end in self._empty_ranges
            if bisect_left(keys, start) == bisect_left(keys, end)
        }
        block_rows = [
            (block.header.height, block.header.first_index, _add_checksum(block.header.height, encode(block)))
            for block in blocks
        ]
        epoch_rows = [
            (proof.commit.header.epoch, _add_checksum(proof.commit.header.epoch, encode(proof)))
            for proof in epoch_proofs
        ]
        try:
            # The reads are inside the transaction, which saves each of them its own file locks.
            connection.execute("BEGIN")
            old_checksums = self._read_replaced_checksums(keys)
            sum_changes = {key: _get_checksum(data) - old_checksums.get(key, 0) for key, data in history_rows}
            connection.executemany("INSERT INTO blocks VALUES (?, ?, ?)", block_rows)
            connection.executemany("INSERT OR REPLACE INTO history VALUES (?, ?)", history_rows)
            connection.executemany("INSERT OR REPLACE INTO epochs VALUES (?, ?)", epoch_rows)
            connection.execute(
                "INSERT OR REPLACE INTO checkpoint VALUES (0, ?)", (_add_checksum(0, checkpoint),)
            )
            if self._range_sums is not None:
                total = self._range_sums.total + sum(sum_changes.values())
                data = _add_checksum(0, encode((total, zlib.crc32(checkpoint))))
                connection.execute("INSERT OR REPLACE INTO history_sum VALUES (0, ?)", (data,))
            connection.execute("COMMIT")
        except sqlite3.DatabaseError as error:
            raise self._translate_error(error) from error
        finally:
            # After a failure, a read before the process stops would take uncommitted rows for damage.
            with suppress(sqlite3.DatabaseError):
                connection.rollback()
        if self._range_sums is not None and self._key_filter is not None:
            for key, change in sum_changes.items():
                self._range_sums.add_change(key, change)
                self._key_filter.add_key(key)
        for key, data in history_rows:
            self._recent_checksums[key] = _get_checksum(data)
            self._recent_checksums.move_to_end(key)
        while len(self._recent_checksums) > MAX_RECENT_ROWS:
            self._recent_checksums.popitem(last=False)
        if blocks:
            self._block_count = blocks[-1].header.height + 1
