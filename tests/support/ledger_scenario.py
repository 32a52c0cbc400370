"""A ledger in memory with the record builders bound to it."""

import pytest

from fedvault.errors import RefusedError
from fedvault.formats.blocks import Block
from fedvault.formats.encoding import decode, encode
from fedvault.ledger.rules import apply_record
from fedvault.ledger.tables import PartialTables
from fedvault.ledger.transition import Transition
from tests.support import governance as builders
from tests.support.consortium import Consortium


class Scenario:
    """A ledger with the builders bound to it: `scenario.create_edit(...)` builds on its head."""

    def __init__(self, member_count=7, **options):
        self.consortium = Consortium(member_count, **options)
        self.ledger = self.consortium.create_ledger()

    def __getattr__(self, name):
        target = self.ledger if name.startswith("commit") else self.ledger.head
        return lambda *args, **options: getattr(builders, name)(self.consortium, target, *args, **options)

    @property
    def config(self):
        return self.ledger.head.config

    @property
    def state(self):
        return self.ledger.head.state

    def commit(self, *records):
        """Also check that the block survives encoding, and gives the same state without history."""
        parent = self.ledger.head
        snapshot = self.consortium.commit(self.ledger, *records)
        assert encode(decode(encode(snapshot.block), Block)) == encode(snapshot.block)
        transition = Transition(
            self.consortium.genesis,
            snapshot.header.height,
            parent.state,
            parent.config,
            parent.round_configs,
            PartialTables(lambda key: None),
        )
        for record in snapshot.block.records:
            apply_record(transition, record)
        assert transition.state == snapshot.state

    def commit_changes(self, *changes):
        for record in self.create_approved_proposal(*changes):
            self.commit(record)

    def approve(self, proposal, *indexes):
        for index in indexes:
            self.commit(self.create_approval(proposal, f"member-{index:02}"))

    def run_round(self):
        self.consortium.run_round(self.ledger)

    def assert_refused(self, record, error_type=RefusedError, match=None):
        with pytest.raises(error_type, match=match):
            self.ledger.check_record(record)
