"""Builders of node state and relocation records, for a `Consortium`."""

from fedvault.formats.blobs import Receipt
from fedvault.formats.encoding import Tag
from fedvault.formats.repair import (
    LossClaim,
    Move,
    NodeLossRecord,
    NodeStateChange,
    NodeStateRecord,
    Relocation,
    RelocationRecord,
)
from fedvault.formats.state import BlobEntry
from fedvault.ledger.repair import create_move_claim
from fedvault.ledger.tables import Table, build_key


def get_entry(ledger, round_number, member):
    return ledger.tables.get(build_key(Table.BLOB, round_number, member), BlobEntry)


def create_state_record(consortium, snapshot, node_id, state):
    owner = snapshot.config.node_owners[node_id]
    change = NodeStateChange(node_id, state, owner.sequence)
    return NodeStateRecord(change, consortium.sign(owner.admin_key, Tag.NODE_STATE, change))


def create_loss_record(consortium, snapshot, node_id, signers=None):
    config = snapshot.config
    claim = LossClaim(node_id, snapshot.state.epoch, config.node_owners[node_id].sequence)
    return NodeLossRecord(claim, consortium.sign_quorum(config.validator_keys, Tag.NODE_LOSS, claim, signers))


def create_move(consortium, snapshot, entry, shard_index, node_id):
    key = snapshot.config.nodes[node_id].endpoint.public_key
    claim = create_move_claim(snapshot.config, entry, shard_index)
    return Move(shard_index, Receipt(node_id, consortium.sign(key, Tag.RECEIPT, claim)))


def create_relocation_record(consortium, snapshot, entry, *moves, repairer_id=0):
    relocations = (Relocation(entry, moves),)
    key = snapshot.config.nodes[repairer_id].endpoint.public_key
    return RelocationRecord(relocations, repairer_id, consortium.sign(key, Tag.RELOCATION, relocations))
