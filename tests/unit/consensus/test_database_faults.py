"""A failed read of the ledger database is no damage, and a lost write is."""

import sqlite3
from contextlib import closing

import pytest

from fedvault.services.validator.data_directory import DATABASE_NAME
from fedvault.services.validator.ledger_database import CorruptDatabaseError, LedgerDatabase
from tests.support.validator_cluster import run_scenario

LAST_BLOB_KEY = "SELECT max(key) FROM history WHERE key BETWEEN X'62' AND X'63'"


def execute_sql(path, statement):
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute(statement)


def list_discarded(cluster):
    return list(cluster.options[0].data_directory.glob(f"corrupt*-{DATABASE_NAME}"))


def test_validator_keeps_its_database_after_a_read_error(tmp_path, monkeypatch):
    errors, read_checkpoint = [], LedgerDatabase.read_checkpoint

    def fail_once(database):
        if errors:
            error = errors.pop()
            raise CorruptDatabaseError(str(error)) from error
        return read_checkpoint(database)

    async def scenario(cluster):
        await cluster.stop(0)
        # This is what SQLite makes of EIO.
        errors.append(sqlite3.DatabaseError("database disk image is malformed"))
        errors[0].sqlite_errorcode = sqlite3.SQLITE_CORRUPT
        cluster.start(0)
        await cluster.wait_until_ready(0)
        assert not errors and not list_discarded(cluster)

    monkeypatch.setattr(LedgerDatabase, "read_checkpoint", fail_once)
    run_scenario(tmp_path, scenario)


def test_validator_fetches_the_chain_again_if_a_row_is_missing(tmp_path):
    async def scenario(cluster):
        await cluster.run_round(0)
        await cluster.stop(0)
        path = cluster.options[0].data_directory / DATABASE_NAME
        execute_sql(path, f"DELETE FROM history WHERE key = ({LAST_BLOB_KEY})")
        cluster.start(0)
        await cluster.wait_until_ready(0)
        assert len(list_discarded(cluster)) == 1

    run_scenario(tmp_path, scenario)


def append_rows(path, rows, checkpoint, updates_sum=True):
    with closing(LedgerDatabase(path)) as database:
        if updates_sum:
            database.verify_history()
        database.append([], rows, [], checkpoint)


def test_outdated_row_with_a_valid_checksum_is_detected(tmp_path):
    path, old_path = tmp_path / "new", tmp_path / "old"
    append_rows(old_path, {b"key": b"old"}, b"1")
    append_rows(path, {b"key": b"old"}, b"1")
    append_rows(path, {b"key": b"new"}, b"2")
    append_rows(path, {}, b"3")
    with closing(sqlite3.connect(old_path)) as connection:
        ((old_value,),) = connection.execute("SELECT value FROM history")
    execute_sql(path, f"UPDATE history SET value = X'{old_value.hex()}'")
    with pytest.raises(CorruptDatabaseError, match="missing or outdated"):
        append_rows(path, {}, b"4")


def test_rows_from_a_release_that_keeps_no_sum_are_no_damage(tmp_path):
    append_rows(path := tmp_path / DATABASE_NAME, {b"a": b"1"}, b"1")
    append_rows(path, {b"b": b"2"}, b"2", updates_sum=False)
    with closing(LedgerDatabase(path)) as database:
        database.verify_history()
        assert database.read_value(b"b") == b"2"
