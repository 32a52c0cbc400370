"""The database reads for an update. No block commits if its leader outlasts the longest view timeout."""

from contextlib import closing
from unittest import mock

import pytest

from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.training.copies import check_no_copy
from fedvault.services.validator.ledger_database import LedgerDatabase
from tests.support.consortium import Consortium, create_digest
from tests.support.memory_store import MemoryStore

UPDATE_COUNT = 4
FINGERPRINT = create_digest("one update")


def build_block(ledger, updates):
    snapshot = ledger.build_block(ledger.head, 0, ledger.head.header.view + 1, updates)
    assert len(snapshot.block.records) == len(updates)
    return snapshot


def execute_block(ledger, updates):
    ledger.execute_block(ledger.head, build_block(ledger, updates).block)


def check_records(ledger, updates):
    for update in updates:
        ledger.check_record(update)


def check_reservations(ledger, updates):
    head = ledger.head
    for update in updates:
        check_no_copy(ledger.tables, head.state.round, update.signed.statement.fingerprint)


def count_reads(member_count, run_check):
    consortium, store = Consortium(member_count), mock.Mock(wraps=MemoryStore())
    ledger = consortium.create_ledger(store)
    updates = [consortium.create_update(ledger.head, f"member-{index:02}") for index in range(UPDATE_COUNT)]
    store.reset_mock()
    run_check(ledger, updates)
    return len(store.method_calls)


@pytest.mark.parametrize("run_check", [build_block, execute_block, check_records, check_reservations])
def test_read_count_does_not_grow_with_the_members(run_check):
    assert count_reads(40, run_check) == count_reads(UPDATE_COUNT, run_check) > 0


def test_scanned_rows_include_the_database_and_every_uncommitted_write(tmp_path):
    consortium = Consortium(7)
    with closing(LedgerDatabase(tmp_path / "ledger.db")) as database:
        database.verify_history()
        ledger = consortium.create_ledger(database)
        names = list(ledger.head.config.trainers)
        updates = [consortium.create_update(ledger.head, name, fingerprint=FINGERPRINT) for name in names]
        consortium.commit(ledger, *updates[:2])
        parent = build_block(ledger, updates[2:3])
        tables = ledger.open_tables(ledger.build_block(parent, 0, parent.header.view + 1, updates[3:4]))
        overlay, keys = tables.create_overlay(), [build_key(Table.FINGERPRINT, FINGERPRINT, n) for n in names]
        tables.put(keys[4], "in the block")
        overlay.put(keys[1], "replaced by the record")
        rows = overlay.scan_values(build_key(Table.FINGERPRINT, FINGERPRINT))
        expected = list(map(overlay.read_value, keys))
        assert list(map(rows.get, keys)) == expected
        assert [value is None for value in expected] == [False] * 5 + [True] * 2
