"""Answers a NotableChangesQuery."""

from fedvault.formats.encoding import decode
from fedvault.formats.notable_changes import NotableChange
from fedvault.ledger.chain import Ledger
from fedvault.ledger.tables import Table, build_end_key, build_key

# The table has at most five rows for each organization and task.
_MAX_ROW_COUNT = 2**20


def read_notable_changes(ledger: Ledger) -> list[NotableChange]:
    table = Table.NOTABLE_CHANGE
    rows = ledger.store.scan_values(build_key(table), build_end_key(table), _MAX_ROW_COUNT)
    return [decode(value, NotableChange) for _, value in rows]
