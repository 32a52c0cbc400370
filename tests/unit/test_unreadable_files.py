"""A file that cannot be read now, or that a later release wrote, is not corrupt: it is refused and kept."""

import os
import resource
import sqlite3
from contextlib import closing, contextmanager

import pytest

from fedvault.consensus.log_entries import FloorEntry
from fedvault.errors import InvalidInputError
from fedvault.services.storage.assignments import AssignmentDatabase
from fedvault.services.validator.data_directory import DATABASE_NAME, discard_database, load_vote_log
from fedvault.services.validator.ledger_database import LedgerDatabase
from fedvault.services.validator.vote_log import VoteLog


@contextmanager
def exhaust_descriptors(path):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


@contextmanager
def deny_access(path):
    """Root ignores file modes, so it acts as another user meanwhile."""
    user_id = os.geteuid()
    path.chmod(0)
    try:
        os.seteuid(user_id or 54321)
    except OSError as error:
        pytest.skip(f"root cannot act as another user here: {error}")
    try:
        yield
    finally:
        os.seteuid(user_id)
        path.chmod(0o600)


@pytest.mark.parametrize("fault", [exhaust_descriptors, deny_access])
def test_unreadable_vote_log_is_refused_and_kept(tmp_path, fault):
    with closing(VoteLog(tmp_path)) as log:
        log.replace([FloorEntry(0, 7)])
        with pytest.raises(InvalidInputError, match="cannot read"), fault(log.path):
            load_vote_log(log)
        assert load_vote_log(log) == [FloorEntry(0, 7)]


def test_vote_log_with_an_unknown_entry_type_is_refused_and_kept(tmp_path):
    class LaterEntry(FloorEntry, frozen=True, tag=99):
        pass

    with closing(VoteLog(tmp_path)) as log:
        log.replace([LaterEntry(0, 7)])
        expected = log.path.read_bytes()
        with pytest.raises(InvalidInputError, match="another release"):
            load_vote_log(log)
        assert log.path.read_bytes() == expected


@pytest.mark.parametrize("fault", [exhaust_descriptors, deny_access])
def test_unreadable_ledger_database_is_refused(tmp_path, fault):
    path = tmp_path / DATABASE_NAME
    LedgerDatabase(path).close()
    with pytest.raises(InvalidInputError, match="cannot open"), fault(path):
        LedgerDatabase(path)


def test_locked_ledger_database_is_refused(tmp_path):
    path = tmp_path / DATABASE_NAME
    LedgerDatabase(path).close()
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript("PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE")
        with pytest.raises(InvalidInputError, match="locked"):
            LedgerDatabase(path)


@pytest.mark.parametrize("database_type", [AssignmentDatabase, LedgerDatabase])
def test_database_of_a_later_release_is_refused(tmp_path, database_type):
    path = tmp_path / "database"
    with closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA user_version = 99")
    with pytest.raises(InvalidInputError, match="format version 99"):
        database_type(path)


def test_discarded_file_never_replaces_an_earlier_one(tmp_path):
    expected = set()
    for index in range(3):
        for name in ("votes.log", DATABASE_NAME, f"{DATABASE_NAME}-wal"):
            (tmp_path / name).write_text(f"{name} {index}")
            expected.add(f"{name} {index}")
        assert load_vote_log(VoteLog(tmp_path)) is None
        discard_database(tmp_path)
    assert {path.read_text() for path in tmp_path.iterdir()} == expected
