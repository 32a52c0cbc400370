"""Queries of a full ledger that the generator and the checks share."""

from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.state import BlobEntry
from tests.support.repair import get_entry


class LedgerView:
    """The committed state of `ledger`. `name` is the lying member."""

    def __init__(self, ledger, name):
        self.ledger, self.name = ledger, name
        self.genesis, self.consortium_id = ledger.genesis, ledger.genesis.consortium_id

    @property
    def config(self):
        return self.ledger.head.config

    @property
    def state(self):
        return self.ledger.head.state

    @property
    def member(self):
        return self.config.members_by_name[self.name]

    def is_own_node(self, node_id):
        return self.config.node_owners[node_id].name == self.name

    def list_entries(self, first_round=0) -> list[BlobEntry]:
        return [
            entry
            for round_number in range(max(first_round, 0), self.state.round.number + 1)
            for member in (MODEL_MEMBER, *self.config.members_by_name)
            if (entry := get_entry(self.ledger, round_number, member))
        ]

    def list_holders(self, blob):
        entry = get_entry(self.ledger, blob.header.round_number, blob.header.member)
        return entry.holders if entry else ()

    def find_holder(self, blob, is_own):
        """Return the first holder of `blob` that is, or is not, the member's node; None if it has none."""
        return next((item for item in self.list_holders(blob) if self.is_own_node(item) == is_own), None)
