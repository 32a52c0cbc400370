"""Builders of node state and relocation records, for a `Consortium`."""

from msgspec.structs import replace

from fedvault.formats.encoding import Tag
from fedvault.formats.repair import (
    EmptyStartRecord,
    ExpiringNodeLossRecord,
    LossClaim,
    Move,
    NodeLossRecord,
    NodeStateChange,
    NodeStateRecord,
    OwnNodeStateRecord,
    Relocation,
    RelocationRecord,
    ShardLossClaim,
    ShardLossRecord,
    TimedNodeLossRecord,
)
from fedvault.formats.state import BlobEntry
from fedvault.formats.statements import ValidatorSignatures
from fedvault.ledger.storage.repair import create_move_claim, find_movable_shards
from fedvault.ledger.storage.repairers import select_repairers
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


def sign_timed_votes(consortium, config, tag, value, times_ms):
    """`times_ms` has the time of each signing validator index. Return a record's `votes` and `times_ms`."""
    keys = config.validator_keys
    signatures = {index: consortium.sign(keys[index], tag, (value, item)) for index, item in times_ms.items()}
    return ValidatorSignatures.from_mapping(signatures), tuple(map(times_ms.get, sorted(times_ms)))


def create_loss_record(consortium, snapshot, node_id, signers=None, time_ms=0):
    config = snapshot.config
    claim = LossClaim(node_id, snapshot.state.epoch, config.nodes[node_id].reinstatement_count)
    if config.version < 3:
        return NodeLossRecord(
            claim, consortium.sign_quorum(config.validator_keys, Tag.NODE_LOSS, claim, signers)
        )
    times_ms = dict.fromkeys(signers or range(len(config.validators)), time_ms)
    if config.version == 3:
        return TimedNodeLossRecord(
            claim, *sign_timed_votes(consortium, config, Tag.NODE_LOSS, claim, times_ms)
        )
    period = snapshot.state.period
    votes = sign_timed_votes(consortium, config, Tag.NODE_LOSS, (claim, period), times_ms)
    return ExpiringNodeLossRecord(claim, *votes, period)


def create_shard_loss_record(consortium, snapshot, entry, shard_index, signers=None):
    claim, period = ShardLossClaim(entry, shard_index, snapshot.state.epoch), snapshot.state.period
    times_ms = dict.fromkeys(signers or range(len(snapshot.config.validators)), 0)
    votes = sign_timed_votes(consortium, snapshot.config, Tag.SHARD_LOSS, (claim, period), times_ms)
    return ShardLossRecord(claim, *votes, period)


def create_own_state_record(consortium, snapshot, node_id, state, time_ms=0):
    config, node = snapshot.config, snapshot.config.nodes[node_id]
    change = NodeStateChange(node_id, state, node.reinstatement_count)
    times_ms = dict.fromkeys(range(len(config.validators)), time_ms)
    votes = sign_timed_votes(consortium, config, Tag.NODE_CHANGE_TIME, change, times_ms)
    return OwnNodeStateRecord(
        change, consortium.sign(node.endpoint.public_key, Tag.OWN_NODE_STATE, change), *votes
    )


def create_empty_start_record(consortium, snapshot, node_id):
    node = snapshot.config.nodes[node_id]
    value = node_id, node.empty_start_count
    return EmptyStartRecord(*value, consortium.sign(node.endpoint.public_key, Tag.EMPTY_START, value))


def create_move(consortium, snapshot, entry, shard_index, node_id):
    claim = create_move_claim(snapshot.config, entry, shard_index)
    return Move(shard_index, consortium.sign_receipt(snapshot.config.nodes[node_id], claim))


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
