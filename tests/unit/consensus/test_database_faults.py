"""A failed read of the ledger database is no damage, and a lost write is."""

import asyncio
import random
import sqlite3
from contextlib import closing, contextmanager

import pytest

from fedvault.errors import DurabilityError, UnavailableError
from fedvault.formats.requests import BlobQuery, RunQuery
from fedvault.formats.state import BlobEntry
from fedvault.ledger.chain import Ledger
from fedvault.services.validator.data_directory import DATABASE_NAME
from fedvault.services.validator.ledger_database import CorruptDatabaseError, LedgerDatabase
from tests.support.consortium import Consortium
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


def test_running_validator_detects_a_lost_write(tmp_path):
    with closing(LedgerDatabase(tmp_path / DATABASE_NAME)) as database:
        database.verify_history()
        database.append([], {b"key": b"value"}, [], b"1")
        execute_sql(database.path, "DELETE FROM history")
        with pytest.raises(CorruptDatabaseError, match="missing or outdated"):
            database.read_value(b"key")


@contextmanager
def hide_history(path):
    """Make every query of the table `history` fail."""
    execute_sql(path, "ALTER TABLE history RENAME TO hidden")
    yield
    execute_sql(path, "ALTER TABLE hidden RENAME TO history")


def test_absent_key_is_searched_once_until_it_is_written(tmp_path):
    with closing(LedgerDatabase(tmp_path / DATABASE_NAME)) as database:
        database.verify_history()
        assert database.read_value(b"key") is None
        with hide_history(database.path):
            assert database.read_value(b"key") is None
        database.append([], {b"key": b"value"}, [], b"1")
        assert database.read_value(b"key") == b"value"
        execute_sql(database.path, "DELETE FROM history")
        for _ in range(2):
            with pytest.raises(CorruptDatabaseError, match="missing or outdated"):
                database.read_value(b"key")


def test_absent_key_needs_no_query_after_a_restart(tmp_path):
    append_rows(
        path := tmp_path / DATABASE_NAME, rows := {b"%d" % index: b"row" for index in range(99)}, b"1"
    )
    with closing(LedgerDatabase(path)) as database:
        database.verify_history()
        assert {key: database.read_value(key) for key in rows} == rows
        with hide_history(path):
            assert database.read_value(b"absent") is None


def test_recent_row_is_read_without_its_range_and_an_older_one_is_not(tmp_path):
    append_rows(path := tmp_path / DATABASE_NAME, {b"lost": b"1", b"older": b"2"}, b"1")
    with closing(LedgerDatabase(path)) as database:
        database.verify_history()
        database.append([], {b"recent": b"3"}, [], b"2")
        execute_sql(path, "DELETE FROM history WHERE key = CAST('lost' AS BLOB)")
        assert database.read_value(b"recent") == b"3"
        with pytest.raises(CorruptDatabaseError, match="missing or outdated"):
            database.read_value(b"older")


def test_key_that_was_damaged_before_the_start_is_not_taken_for_absent(tmp_path):
    append_rows(path := tmp_path / DATABASE_NAME, {b"key": b"value"}, b"1")
    execute_sql(path, "UPDATE history SET key = CAST('kez' AS BLOB)")
    with closing(LedgerDatabase(path)) as database, pytest.raises(CorruptDatabaseError, match="checksum"):
        database.verify_history()
        database.read_value(b"key")


@pytest.mark.parametrize("key", [b"b", b"bb", b"c\xff"])
def test_empty_range_is_scanned_once_until_a_key_in_it_is_written(tmp_path, key):
    with closing(LedgerDatabase(tmp_path / DATABASE_NAME)) as database:
        database.verify_history()
        assert database.scan_values(b"b", b"d", 9) == []
        database.append([], {b"a": b"before", b"d": b"after"}, [], b"1")
        with hide_history(database.path):
            assert database.scan_values(b"b", b"d", 9) == []
        database.append([], {key: b"value"}, [], b"2")
        assert database.scan_values(b"b", b"d", 0) == []
        assert database.scan_values(b"b", b"d", 9) == [(key, b"value")]


@pytest.mark.parametrize("seed", range(8))
def test_reads_after_a_lost_write_are_correct_or_fail(tmp_path, seed):
    """Even seeds lose an insertion, and odd ones a replacement. The table has hundreds of key ranges."""
    generator, path = random.Random(seed), tmp_path / DATABASE_NAME
    keys = [index.to_bytes(2) for index in range(3000)]

    def create_rows(row_count):
        return {key: generator.randbytes(900) for key in generator.sample(keys, row_count)}

    append_rows(path, expected := create_rows(500), b"1")
    with closing(LedgerDatabase(path)) as database, closing(sqlite3.connect(path)) as connection:
        database.verify_history()
        for row_count in (1500, *[20] * 20):
            database.append([], rows := create_rows(row_count), [], b"2")
            expected |= rows
        assert database.scan_values(b"", b"\xff", len(keys)) == sorted(expected.items())
        lost_key = generator.choice([key for key in keys if (key in expected) == seed % 2])
        old_rows = connection.execute("SELECT * FROM history WHERE key = ?", (lost_key,)).fetchall()
        database.append([], {lost_key: b"lost"}, [], b"3")
        with connection:
            connection.execute("DELETE FROM history WHERE key = ?", (lost_key,))
            connection.executemany("INSERT INTO history VALUES (?, ?)", old_rows)
        for read_rows in (
            lambda: database.read_value(lost_key),
            lambda: database.scan_values(b"", b"\xff", len(keys)),
            lambda: database.scan_values(b"", lost_key + b"\0", len(keys)),
            lambda: database.scan_values(lost_key, b"\xff", 1),
            lambda: database.append([], {lost_key: b"next"}, [], b"4"),
        ):
            with pytest.raises(CorruptDatabaseError, match="missing or outdated"):
                read_rows()
        distant_key = keys[keys.index(lost_key) - len(keys) // 2]
        assert database.read_value(distant_key) == expected.get(distant_key)


def test_no_outdated_page_changes_a_read(tmp_path):
    """Each page that a commit has changed gets its earlier content in turn, while the database is open."""
    generator, path, page_size = random.Random(0), tmp_path / DATABASE_NAME, 4096
    keys = [index.to_bytes(2) for index in range(600)]
    old_rows, new_rows = (
        {key: generator.randbytes(200) for key in generator.sample(keys, 300)} for _ in "ab"
    )
    append_rows(path, old_rows, b"1")
    old_data, expected, error_count = path.read_bytes(), old_rows | new_rows, 0
    append_rows(path, new_rows, b"2")
    new_data = path.read_bytes()
    for offset in range(page_size, len(old_data), page_size):
        path.write_bytes(new_data)
        with closing(LedgerDatabase(path)) as database:
            database.verify_history()
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(old_data[offset : offset + page_size])
            # Another connection's commit makes SQLite drop its cached pages.
            execute_sql(path, "PRAGMA application_id = 1")
            for key in keys:
                try:
                    assert database.read_value(key) == expected.get(key)
                    expected_rows = sorted(item for item in expected.items() if item[0] >= key)[:5]
                    assert database.scan_values(key, b"\xff", 5) == expected_rows
                except CorruptDatabaseError:
                    error_count += 1
    assert error_count


def test_failed_commit_is_not_taken_for_a_damaged_database(tmp_path):
    path = tmp_path / DATABASE_NAME
    append_rows(path, {b"a": b"1"}, b"1")
    # SQLITE_TOOBIG fails the transaction after it has written its history rows.
    execute_sql(path, "CREATE TRIGGER fail AFTER INSERT ON checkpoint BEGIN SELECT zeroblob(1 << 32); END")
    with closing(LedgerDatabase(path)) as database:
        database.verify_history()
        with pytest.raises(DurabilityError):
            database.append([], {b"a": b"2"}, [], b"2")
        assert database.read_value(b"a") == b"1"


def test_running_validator_detects_the_loss_of_its_last_block(tmp_path):
    consortium = Consortium()
    with closing(LedgerDatabase(tmp_path / DATABASE_NAME)) as database:
        database.verify_history()
        ledger = Ledger(consortium.genesis, database)
        consortium.commit(ledger, consortium.create_model(ledger.head))
        assert len(list(database.read_blocks(0))) == 2
        execute_sql(database.path, "DELETE FROM blocks WHERE height = 1")
        with pytest.raises(CorruptDatabaseError, match="height=1 is missing"):
            list(database.read_blocks(0))


def test_running_validator_fetches_the_chain_again_after_a_lost_write(tmp_path):
    async def scenario(cluster):
        await cluster.run_round(0)
        request = RunQuery(BlobQuery(1, "member-03"), cluster.ledger.head.state.record_count)
        expected = await cluster.call(0, request, BlobEntry)
        path = cluster.options[0].data_directory / DATABASE_NAME
        execute_sql(path, f"DELETE FROM history WHERE key = ({LAST_BLOB_KEY})")
        with pytest.raises(UnavailableError):
            await cluster.call(0, request, BlobEntry | None)
        while not list_discarded(cluster):
            await asyncio.sleep(0.02)
        await cluster.wait_until_ready(0)
        assert await cluster.call(0, request, BlobEntry) == expected

    run_scenario(tmp_path, scenario)
