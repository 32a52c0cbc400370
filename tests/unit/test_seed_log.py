"""An inspector's files after torn writes, a full disk and a replaced key."""

import os

import pytest

from fedvault.errors import DurabilityError, UnavailableError
from fedvault.formats.round_ids import TaskRound
from fedvault.services.inspector.seed_log import ReleaseEntry, SeedStore, VerdictEntry

ROUND_ID, CONTEXT, CLAIM, SEEDS = TaskRound("second", 7), bytes(32), b"c" * 32, bytes(range(96))


@pytest.fixture
def secrets():
    return [b"1" * 32]


@pytest.fixture
def store(tmp_path, secrets):
    return SeedStore(tmp_path / "seeds", lambda: secrets)


def open_log(store):
    log = store.get_log(ROUND_ID, CONTEXT)
    return log, log.recover_entries()


@pytest.mark.parametrize("padding", [b"", bytes(64), b"\xff" * 64])
def test_torn_entry_is_dropped_and_later_ones_are_kept(store, padding):
    log, first, last = open_log(store)[0], store.encrypt_seeds(CLAIM, "north", SEEDS), ReleaseEntry(CLAIM)
    log.append_entry(first)
    intact_size = log.path.stat().st_size
    log.append_entry(VerdictEntry(CLAIM, "refused"))
    data = log.path.read_bytes()
    for size in range(intact_size, len(data)):
        log.path.write_bytes(data[:size] + padding)
        log, entries = open_log(store)
        log.append_entry(last)
        assert (entries, open_log(store)[1]) == ([first], [first, last])


def test_partial_write_hides_no_later_entry(store, monkeypatch):
    log, write = open_log(store)[0], os.pwrite
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="the disk is full"):
        patch.setattr(os, "pwrite", lambda descriptor, data, offset: write(descriptor, data[:-1], offset))
        log.append_entry(store.encrypt_seeds(CLAIM, "north", SEEDS))
    log.append_entry(ReleaseEntry(CLAIM))
    assert open_log(store)[1] == [ReleaseEntry(CLAIM)]


def test_log_that_was_replaced_while_open_takes_no_entry(store):
    log = open_log(store)[0]
    log.append_entry(ReleaseEntry(CLAIM))
    log.path.write_bytes(b"")
    with pytest.raises(DurabilityError):
        log.append_entry(ReleaseEntry(CONTEXT))
    log.path.unlink()
    with pytest.raises(UnavailableError):
        log.append_entry(ReleaseEntry(CONTEXT))


def test_seeds_open_only_while_the_key_file_has_their_secret(store, secrets):
    open_log(store)[0].append_entry(store.encrypt_seeds(CLAIM, "north", SEEDS))
    secrets.append(b"2" * 32)
    assert store.find_seeds(ROUND_ID, CONTEXT, CLAIM) == SEEDS
    assert store.find_seeds(ROUND_ID, CONTEXT, CONTEXT) is store.find_seeds(7, CONTEXT, CLAIM) is None
    del secrets[0]
    assert store.find_seeds(ROUND_ID, CONTEXT, CLAIM) is None
