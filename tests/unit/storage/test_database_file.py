"""A node's database continues in memory while its file cannot be written, and loses no statement."""

import shutil
import sqlite3
from contextlib import closing

import pytest

from fedvault.errors import UnavailableError
from fedvault.services.storage import database_file
from fedvault.services.storage.database_file import DatabaseFile, is_corruption
from tests.support.write_failures import refuse_writes

SCHEMA = "BEGIN; CREATE TABLE items (key INTEGER PRIMARY KEY, value BLOB); PRAGMA user_version = 1; COMMIT;"


def open_database(directory):
    return closing(DatabaseFile(directory / "database", SCHEMA, 1))


def insert_items(database, keys, value_bytes=1):
    with database.open_transaction():
        for key in keys:
            database.execute("INSERT INTO items VALUES (?, ?)", (key, bytes(value_bytes)))


def list_keys(database):
    return [key for (key,) in database.execute("SELECT key FROM items")]


# The large values exceed SQLite's cache, so the failure precedes the commit.
@pytest.mark.parametrize("value_bytes", [1, 2**20])
def test_transaction_that_meets_a_write_failure_commits_in_memory_and_reaches_the_file_later(
    tmp_path, value_bytes
):
    with open_database(tmp_path) as database:
        insert_items(database, [0])
        with refuse_writes():
            insert_items(database, range(1, 6), value_bytes)
            with pytest.raises(UnavailableError, match="cannot write"):
                database.check_writes()
        assert database.is_in_memory and list_keys(database) == list(range(6))
        database.check_writes()
        insert_items(database, [6])
    with open_database(tmp_path) as database:
        assert list_keys(database) == list(range(7))


def test_failed_transaction_is_rolled_back_after_the_move_to_memory(tmp_path):
    with open_database(tmp_path) as database:
        insert_items(database, [0])
        with refuse_writes(), pytest.raises(sqlite3.IntegrityError):
            insert_items(database, [1, 2, 3, 4, 5, 0], 2**20)
        assert database.is_in_memory and list_keys(database) == [0]


@pytest.mark.parametrize("state", ["missing", "closed", "killed"])
def test_database_on_a_read_only_disk_opens_with_its_last_commit(tmp_path, monkeypatch, state):
    def refuse_file(path):
        return sqlite3.connect(tmp_path / "missing" / path.name)

    directory = tmp_path / "copy"
    directory.mkdir()
    with open_database(directory if state == "closed" else tmp_path) as database:
        insert_items(database, [0])
        for path in tmp_path.glob("database*") if state == "killed" else ():
            shutil.copy(path, directory)
    expected = {path: path.read_bytes() for path in directory.iterdir()}
    monkeypatch.setattr(database_file, "create_empty_file", refuse_file)
    with open_database(directory) as database:
        insert_items(database, [1])
        assert list_keys(database) == ([1] if state == "missing" else [0, 1])
    assert {path: path.read_bytes() for path in directory.iterdir()} == expected


def test_only_a_damaged_file_counts_as_corruption(tmp_path):
    with open_database(tmp_path) as database:
        for statement in ("INSERT INTO items VALUES (0, 0), (0, 0)", "SELECT ?", "SELECT * FROM missing"):
            with pytest.raises(sqlite3.DatabaseError) as caught:
                database.execute(statement)
            assert not is_corruption(caught.value)
    (tmp_path / "database").write_bytes(b"\xff" * 8192)
    with pytest.raises(sqlite3.DatabaseError) as caught:
        open_database(tmp_path)
    assert is_corruption(caught.value)
