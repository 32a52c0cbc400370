"""The vote log and the ledger database under power loss, corruption and failed writes."""

import errno
import itertools
import os
import random
from contextlib import closing

import pytest

from fedvault.consensus.log_entries import BlockEntry, FloorEntry, VoteEntry
from fedvault.consensus.messages import Vote, VoteKind
from fedvault.errors import DurabilityError, IntegrityError, InvalidInputError
from fedvault.services.validator.data_directory import load_vote_log
from fedvault.services.validator.ledger_database import CorruptDatabaseError, LedgerDatabase
from fedvault.services.validator.vote_log import LAST_VOTE_NAME, MIN_FILE_SIZE, SECTOR_SIZE, VoteLog
from tests.support.consortium import Consortium


def create_vote_entry(view):
    return VoteEntry(Vote(VoteKind.NOTARIZE, 0, view, bytes(32), bytes(64)))


@pytest.fixture(scope="module")
def block_entry():
    """A block of view 2 that needs several sectors."""
    consortium = Consortium()
    ledger = consortium.create_ledger()
    updates = [consortium.create_update(ledger.head, f"member-0{index}") for index in range(3)]
    return BlockEntry(consortium.commit(ledger, *updates).block)


@pytest.fixture
def log(tmp_path):
    with closing(VoteLog(tmp_path)) as log:
        log.replace([])
        yield log


def count_used_sectors(data):
    return -(-len(data.rstrip(b"\0")) // SECTOR_SIZE)


def test_missing_log_is_not_an_empty_log(tmp_path):
    assert VoteLog(tmp_path).load() is None


def test_power_loss_drops_only_the_last_batch_whichever_sectors_were_written(log, block_entry):
    first_batch, last_batch = [create_vote_entry(1)], [block_entry, create_vote_entry(2)]
    log.append(first_batch)
    first_sector = count_used_sectors(log.path.read_bytes())
    # The power fails before the fdatasync returns, and so before the second file is written.
    last_vote = log.path.with_name(LAST_VOTE_NAME).read_bytes()
    log.append(last_batch)
    data = log.path.read_bytes()
    sectors = range(first_sector, count_used_sectors(data))
    assert len(sectors) >= 3
    for is_written in itertools.product([False, True], repeat=len(sectors)):
        torn = bytearray(data)
        for index in itertools.compress(sectors, (not value for value in is_written)):
            torn[index * SECTOR_SIZE : (index + 1) * SECTOR_SIZE] = bytes(SECTOR_SIZE)
        log.path.write_bytes(torn)
        log.path.with_name(LAST_VOTE_NAME).write_bytes(last_vote)
        expected = first_batch + last_batch if all(is_written) else first_batch
        assert log.load() == expected
        log.append([create_vote_entry(3)])
        assert log.load() == [*expected, create_vote_entry(3)]


def test_durable_last_batch_that_has_become_zero_is_refused(log, block_entry):
    log.append([create_vote_entry(1)])
    earlier = log.path.read_bytes()
    log.append([block_entry, create_vote_entry(2)])
    data, end = log.path.read_bytes(), count_used_sectors(log.path.read_bytes()) * SECTOR_SIZE
    for damaged in (earlier, data[: end - SECTOR_SIZE].ljust(len(data), b"\0")):
        log.path.write_bytes(damaged)
        with pytest.raises(IntegrityError, match="lacks the vote"):
            log.load()
    log.replace([FloorEntry(0, 1)])
    assert log.load() == [FloorEntry(0, 1)]


@pytest.mark.parametrize("is_loaded", [False, True])
def test_zeroed_last_batch_is_refused_after_a_power_loss(log, monkeypatch, is_loaded):
    """With `is_loaded`, the vote is first sent after a crash between the writes of the two files."""
    path = log.path.with_name(LAST_VOTE_NAME)
    durable, sync_data = [path.read_bytes()], os.fdatasync

    def record_sync(descriptor):
        sync_data(descriptor)
        if os.path.samestat(os.fstat(descriptor), path.stat()):
            durable.append(path.read_bytes())

    earlier = log.path.read_bytes()
    if is_loaded:
        log.append([create_vote_entry(1)])
        path.write_bytes(durable[0])
    monkeypatch.setattr(os, "fdatasync", record_sync)
    if is_loaded:
        assert log.load() == [create_vote_entry(1)]
    else:
        log.append([create_vote_entry(1)])
    path.write_bytes(durable[-1])
    log.path.write_bytes(earlier)
    with pytest.raises(IntegrityError, match="lacks the vote"):
        log.load()


def test_corruption_of_any_sector_is_refused_and_never_truncated(log, block_entry):
    for batch in ([create_vote_entry(1)], [block_entry], [create_vote_entry(2)]):
        log.append(batch)
    data, generator = log.path.read_bytes(), random.Random(0)
    sector_count = count_used_sectors(data)
    damaged_files = [b"", data[:-SECTOR_SIZE], data[:1000], data + bytes(SECTOR_SIZE), bytes(len(data))]
    for index in range(sector_count):
        start, end = index * SECTOR_SIZE, (index + 1) * SECTOR_SIZE
        flipped = bytearray(data)
        flipped[generator.randrange(start, end)] ^= 1 << generator.randrange(8)
        damaged_files.append(bytes(flipped))
        if index < sector_count - 1:
            damaged_files.append(data[:start] + bytes(SECTOR_SIZE) + data[end:])
            damaged_files.append(data[:start] + data[end : end + SECTOR_SIZE] + data[end:])
    for damaged in damaged_files:
        log.path.write_bytes(damaged)
        with pytest.raises(IntegrityError):
            log.load()
        assert log.path.read_bytes() == damaged


def test_size_stays_bounded_and_compaction_keeps_everything_from_the_floor(log, monkeypatch):
    sync_calls = []
    monkeypatch.setattr(os, "fdatasync", sync_calls.append)
    view_count = 3 * MIN_FILE_SIZE // SECTOR_SIZE
    for view in range(2, view_count):
        log.append([FloorEntry(0, view - 2), create_vote_entry(view)])
    assert log.path.stat().st_size == MIN_FILE_SIZE
    assert 2 * view_count - 8 <= len(sync_calls) < 2 * view_count
    entries = log.load()
    assert FloorEntry(0, view_count - 3) in entries
    assert [entry.vote.view for entry in entries if isinstance(entry, VoteEntry)] == [
        view_count - 3,
        view_count - 2,
        view_count - 1,
    ]


def test_failed_fdatasync_is_fatal_even_if_a_retry_would_succeed(log, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as patch:
        patch.setattr(os, "fdatasync", fail_sync)
        with pytest.raises(DurabilityError, match="Input/output error"):
            log.append([create_vote_entry(1)])
    with pytest.raises(AssertionError, match="not open"):
        log.append([create_vote_entry(1)])


def test_flipped_bit_in_a_database_row_is_detected(tmp_path):
    consortium, path = Consortium(), tmp_path / "ledger.sqlite"
    with closing(LedgerDatabase(path)) as database:
        consortium.run_round(consortium.create_ledger(database))
        key, value = next(item for item in database.scan_values(b"b", b"c", 9) if b"member-01" in item[0])
    data = path.read_bytes()
    path.write_bytes(data.replace(value, value[:-1] + bytes([value[-1] ^ 1])))
    with closing(LedgerDatabase(path)) as database, pytest.raises(CorruptDatabaseError, match="checksum"):
        database.read_value(key)


def test_log_of_a_later_release_is_refused_and_kept(tmp_path, monkeypatch):
    with monkeypatch.context() as patch, closing(VoteLog(tmp_path)) as log:
        patch.setattr("fedvault.services.validator.vote_log.FORMAT_VERSION", 2)
        log.replace([create_vote_entry(1)])
    contents = log.path.read_bytes()
    with pytest.raises(InvalidInputError, match="format version 2, expected 1"):
        load_vote_log(VoteLog(tmp_path))
    assert log.path.read_bytes() == contents
