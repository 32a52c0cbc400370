"""A flipped bit in a key of the ledger database gives an error, and never makes a row look absent."""

import sqlite3
from contextlib import closing, suppress

import pytest

from fedvault.formats.blocks import Block, Header
from fedvault.formats.encoding import ZERO_DIGEST
from fedvault.services.validator.ledger_database import CorruptDatabaseError, LedgerDatabase

# The rows fill several pages, so some keys are in an inner page of the B-tree.
ROWS = {b"key-%03d" % index: bytes(200) for index in range(0, 120, 2)}


@pytest.fixture
def path(tmp_path):
    """A database with ROWS, and 4 blocks whose headers each count 2 records."""
    blocks = [
        Block(Header(0, height, height, ZERO_DIGEST, 2 * height, 2, *[ZERO_DIGEST] * 3), ())
        for height in range(4)
    ]
    with closing(LedgerDatabase(tmp_path / "ledger.sqlite")) as database:
        database.append(blocks, ROWS, [], b"")
        return database.path


def flip_each_key(path):
    """Yield each key with a database in which it sorts first, last, or next to its right position."""
    data = path.read_bytes()
    for key in ROWS:
        for index, mask in ((0, 0x20), (0, 0x10), (6, 0x01)):
            damaged_key = bytearray(key)
            damaged_key[index] ^= mask
            path.write_bytes(data.replace(key, damaged_key))
            with closing(LedgerDatabase(path)) as database:
                yield key, database


def test_read_returns_the_stored_value_or_fails(path):
    for damaged_key, database in flip_each_key(path):
        with pytest.raises(CorruptDatabaseError):
            database.read_value(damaged_key)
        for key, value in ROWS.items():
            with suppress(CorruptDatabaseError):
                assert database.read_value(key) == value


def test_scan_returns_every_stored_row_or_fails(path):
    rows = list(ROWS.items())
    for _, database in flip_each_key(path):
        for index in range(len(rows) - 3):
            for limit in (1, 9):
                with suppress(CorruptDatabaseError):
                    scanned = database.scan_values(rows[index][0], rows[index + 3][0], limit)
                    assert scanned == rows[index : index + 3][:limit]


def test_write_that_a_damaged_key_misdirects_hides_no_row(path):
    for damaged_key, database in flip_each_key(path):
        with suppress(CorruptDatabaseError):
            database.append([], {damaged_key + b"+": b"", damaged_key[:-1]: b""}, [], b"")
        with pytest.raises(CorruptDatabaseError):
            database.read_value(damaged_key)


@pytest.mark.parametrize(
    ("change", "read"),
    [
        ("height = 66 WHERE height = 2", lambda database: list(database.read_blocks(0))),
        ("height = 66 WHERE height = 2", lambda database: next(database.read_blocks(2))),
        ("height = -3 WHERE height = 3", lambda database: database.find_height(6)),
        ("first_index = 68 WHERE height = 2", lambda database: database.find_height(4)),
        ("first_index = 2 WHERE height = 3", lambda database: database.find_height(3)),
    ],
)
def test_damaged_height_or_first_index_gives_no_other_block(path, change, read):
    with closing(LedgerDatabase(path)) as database:
        assert read(database)
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute(f"UPDATE blocks SET {change}")
    with closing(LedgerDatabase(path)) as database, pytest.raises(CorruptDatabaseError):
        read(database)
