"""Builders of node state and relocation records, for a `Consortium`."""

from msgspec.structs import replace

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
from fedvault.ledger.repair import create_move_claim, find_movable_shards
from fedvault.ledger.repairers import select_repairers
from fedvault.ledger.tables import Table, build_key


def get_entry(ledger, round_number, member):
    return ledger.tables.get(build_key(Table.BLOB, round_number, member), BlobEntry)


def create_update_on_nodes(consortium, snapshot, member, holders):
    update = consortium.create_update(snapshot, member)
    receipts = consortium.create_receipts(snapshot, update.signed.statement.blob, holders)
    return consortium.sign_holders(snapshot, replace(update, receipts=receipts))


def create_state_record(consortium, snapshot, node_id, state):
    owner = snapshot.config.node_owners[node_id]
    change = NodeStateChange(node_id, state, owner.sequence)
    return NodeStateRecord(change, consortium.sign(owner.admin_key, Tag.NODE_STATE, change))


def create_loss_record(consortium, snapshot, node_id, signers=None):
    config = snapshot.config
    claim = LossClaim(node_id, snapshot.state.epoch, config.nodes[node_id].reinstatement_count)
    return NodeLossRecord(claim, consortium.sign_quorum(config.validator_keys, Tag.NODE_LOSS, claim, signers))


def create_move(consortium, snapshot, entry, shard_index, node_id):
    key = snapshot.config.nodes[node_id].endpoint.public_key
    claim = create_move_claim(snapshot.config, entry, shard_index)
    return Move(shard_index, Receipt(node_id, consortium.sign(key, Tag.RECEIPT, claim)))


def create_relocation_record(consortium, snapshot, entry, *moves, repairer_id=None):
    """By default the repairer is the first one of a member that takes none of the shards."""
    config = snapshot.config
    if repairer_id is None:
        recipients = [config.node_owners[move.receipt.node_id] for move in moves]
        repairers = select_repairers(config, entry, find_movable_shards(config, entry)) or entry.holders
        repairer_id = min(repairers, key=lambda node_id: config.node_owners[node_id] in recipients)
    relocations = (Relocation(entry, moves),)
    key = snapshot.config.nodes[repairer_id].endpoint.public_key
    return RelocationRecord(relocations, repairer_id, consortium.sign(key, Tag.RELOCATION, relocations))
