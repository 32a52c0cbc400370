"""The committed ledger in SQLite: an implementation of `LedgerStore`."""

import sqlite3
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from fedvault.errors import DurabilityError, InvalidInputError
from fedvault.formats.blocks import Block, EpochProof
from fedvault.formats.encoding import decode, encode

FORMAT_VERSION = 1
BLOCK_PAGE_SIZE = 64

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


class LedgerDatabase:
    """Reads raise sqlite3.DatabaseError if the file is corrupt."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._connection = connection = sqlite3.connect(path, isolation_level=None)
        connection.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;")
        (version,) = connection.execute("PRAGMA user_version").fetchone()
        if version == 0:
            connection.executescript(_SCHEMA)
        elif version != FORMAT_VERSION:
            raise InvalidInputError(f"{path} has format version {version}, expected {FORMAT_VERSION}")

    def close(self) -> None:
        self._connection.close()

    def read_value(self, key: bytes) -> bytes | None:
        row = self._connection.execute("SELECT value FROM history WHERE key = ?", (key,)).fetchone()
        return row[0] if row else None

    def scan_values(self, start: bytes, end: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        query = "SELECT key, value FROM history WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
        return self._connection.execute(query, (start, end, limit)).fetchall()

    def read_blocks(self, first_height: int) -> Iterator[bytes]:
        # Whole pages are fetched, because an abandoned cursor would hold its read transaction open.
        query, page_size = "SELECT data FROM blocks WHERE height >= ? ORDER BY height LIMIT ?", 1
        while rows := self._connection.execute(query, (first_height, page_size)).fetchall():
            yield from (data for (data,) in rows)
            first_height, page_size = first_height + len(rows), min(2 * page_size, BLOCK_PAGE_SIZE)

    def find_height(self, ledger_index: int) -> int:
        query = (
            "SELECT height FROM blocks WHERE first_index <= ? ORDER BY first_index DESC, height DESC LIMIT 1"
        )
        return int(self._connection.execute(query, (ledger_index,)).fetchone()[0])

    def read_epoch_proofs(self, first_epoch: int) -> list[EpochProof]:
        rows = self._connection.execute(
            "SELECT proof FROM epochs WHERE epoch >= ? ORDER BY epoch", (first_epoch,)
        )
        return [decode(proof, EpochProof) for (proof,) in rows]

    def read_checkpoint(self) -> bytes | None:
        row = self._connection.execute("SELECT data FROM checkpoint").fetchone()
        return row[0] if row else None

    def append(
        self,
        blocks: Sequence[Block],
        writes: Mapping[bytes, bytes],
        epoch_proofs: Sequence[EpochProof],
        checkpoint: bytes,
    ) -> None:
        connection = self._connection
        block_rows = [(block.header.height, block.header.first_index, encode(block)) for block in blocks]
        epoch_rows = [(proof.commit.header.epoch, encode(proof)) for proof in epoch_proofs]
        try:
            connection.execute("BEGIN")
            connection.executemany("INSERT INTO blocks VALUES (?, ?, ?)", block_rows)
            connection.executemany("INSERT OR REPLACE INTO history VALUES (?, ?)", writes.items())
            connection.executemany("INSERT OR REPLACE INTO epochs VALUES (?, ?)", epoch_rows)
            connection.execute("INSERT OR REPLACE INTO checkpoint VALUES (0, ?)", (checkpoint,))
            connection.execute("COMMIT")
        except sqlite3.OperationalError as error:
            raise DurabilityError(f"cannot commit to {self.path}: {error}") from error
