"""A behavior for `spawn_faulty` that ends a validator at a chosen step of the upgrade."""

import os

from fedvault.formats.records import get_record_kind
from fedvault.ledger.chain import Ledger
from tests.support.faulty_servers import record_fault, wrap_method


def exit_at_commit(record_kind, order):
    """Exit "before" or "after" the commit of a block with a record of `record_kind`."""

    @wrap_method(Ledger, "commit")
    def commit_block(original, ledger, snapshot, *arguments):
        records, ancestor = [], snapshot
        while ancestor and ancestor.header.height > ledger.head.header.height:
            records, ancestor = [*records, *ancestor.block.records], ancestor.parent
        if record_kind not in map(get_record_kind, records):
            return original(ledger, snapshot, *arguments)
        if order == "after":
            original(ledger, snapshot, *arguments)
        record_fault()
        os._exit(1)
