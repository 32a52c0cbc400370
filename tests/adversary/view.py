"""Queries of a full ledger that the generator and the checks share."""

from blake3 import blake3

from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader
from fedvault.formats.state import BlobEntry
from fedvault.formats.statements import PartitionClaim
from fedvault.ledger.storage.placement import select_nodes
from fedvault.remote.shard_writer import rank_upload_nodes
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

    @property
    def model_header(self):
        code = self.ledger.head.round_config.storage.code
        return BlobHeader(self.state.round.number, MODEL_MEMBER, self.genesis.model_shape, code)

    def create_partition_claim(self, first_slice, end_slice, rows):
        generation = self.ledger.head.round_config.get_group_key("models").generation
        digest = self.state.decision.digest if self.state.decision else bytes(32)
        return PartitionClaim(
            self.model_header, generation, digest, first_slice, end_slice, blake3(rows).digest()
        )

    def list_honest_nodes(self):
        return [node_id for node_id in self.config.nodes if not self.is_own_node(node_id)]

    def plan_holders(self, member):
        """Return the default holders of the blob of `member` in the current round."""
        parameters = self.config.storage
        ranking = rank_upload_nodes(self.config, self.consortium_id, self.state.round.number, member)
        return select_nodes(self.config, parameters, (), ranking, parameters.code.shard_count)

    def select_pulling_node(self, pull):
        """Return the honest node for the PullModelShard `pull`: the shard's holder, if it has such a one."""
        model, index, honest = pull.table.attested.manifest.model, pull.shard_index, self.list_honest_nodes()
        holders = (model and self.list_holders(model.blob)) or self.plan_holders(MODEL_MEMBER)
        return next(
            (item for item in holders[index : index + 1] if item in honest), honest[index % len(honest)]
        )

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
