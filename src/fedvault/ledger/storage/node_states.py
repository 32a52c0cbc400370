"""Rules for a storage node's state.

The owner's admin key sets any state, which then stays. The validators declare a node lost that fails their
probes, or that loses shards beyond SHARD_LOSSES, and it reinstates itself once it passes their probes.
`ledger.v3.node_states` has the rules of version 3.
"""

from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.config import Config, Declarer, LossHistory, Member, StorageNode
from fedvault.formats.encoding import Tag
from fedvault.formats.repair import (
    EmptyStartRecord,
    ExpiringNodeLossRecord,
    LossClaim,
    NodeLossRecord,
    NodeState,
    NodeStateChange,
    NodeStateRecord,
    OwnNodeStateRecord,
    TimedNodeLossRecord,
)
from fedvault.formats.statements import ValidatorSignatures
from fedvault.ledger.budgets import CONFIG_CHANGES, EMPTY_STARTS, NODE_CHANGES, SHARED_STARTS
from fedvault.ledger.config_rules import check_config, count_missing_slots
from fedvault.ledger.proofs import verify_votes
from fedvault.ledger.transition import Transition

# A loss period is `lost_after_seconds`. With its default, RESET_LOSS_PERIODS last RESET_SECONDS.
RESET_SECONDS, RESET_LOSS_PERIODS = 7 * 86_400, 336


def get_node_owner(config: Config, node_id: int) -> Member:
    if node_id not in config.node_owners:
        raise RefusedError(f"no storage node has node_id={node_id}", "not_found")
    return config.node_owners[node_id]


def _replace_member(config: Config, member: Member, **fields: object) -> Config:
    members = (replace(item, **fields) if item.name == member.name else item for item in config.members)
    return replace(config, members=tuple(members))


def _replace_node(config: Config, changed: StorageNode) -> Config:
    owner = config.node_owners[changed.node_id]
    nodes = tuple(changed if item.node_id == changed.node_id else item for item in owner.storage_nodes)
    return _replace_member(config, owner, storage_nodes=nodes)


def replace_node_state(
    config: Config, node_id: int, state: NodeState, history: LossHistory | None = None
) -> Config:
    node = config.nodes[node_id]
    reinstatement_count = node.reinstatement_count + (state == "active" and node.state != "active")
    changed = replace(node, state=state, reinstatement_count=reinstatement_count, loss_history=history)
    return _replace_node(config, changed)


def check_sequence(change: NodeStateChange, expected: int) -> None:
    if change.sequence != expected:
        raise RefusedError(f"the change has sequence={change.sequence}, expected {expected}", "replay")


def _check_state_change(config: Config, changed: Config, node_id: int) -> None:
    """Check that the node's owner may have a node in the state that `changed` gives it."""
    owner, state = config.node_owners[node_id], changed.nodes[node_id].state
    if state == "lost":
        return
    if owner.state == "removed":
        raise RefusedError(f"{owner.name!r} is removed, so it can only declare its nodes lost")
    if state == "active":
        owner.check_role("storage")
    if config.nodes[node_id].state == "lost":
        # Before version 4, no two servers share an address, and another may have taken the lost node's.
        check_config(changed, config)


def apply_node_state(transition: Transition, record: NodeStateRecord) -> None:
    change, config = record.change, transition.config
    owner, node = get_node_owner(config, change.node_id), config.nodes[change.node_id]
    transition.check_signature([owner.admin_key], Tag.NODE_STATE, change, record.signature)
    transition.claim_unique(0, f"node_state/{change.node_id}/{change.sequence}/{change.state}")
    check_sequence(change, owner.sequence)
    if config.version > 2 and owner.state == "suspended":
        raise RefusedError(f"{owner.name!r} is suspended, so its admin key cannot change {node.name}")
    CONFIG_CHANGES.charge(transition, owner.name)
    changed = replace_node_state(config, change.node_id, change.state)
    _check_state_change(config, changed, change.node_id)
    # Only a reinstatement voids the votes that declared a node lost, so no other change may follow them.
    if config.version > 1 and (node.state, change.state) == ("lost", "draining"):
        raise RefusedError(f"{node.name} is lost, so its shards are already being rebuilt elsewhere")
    transition.put_config(_replace_member(changed, owner, sequence=owner.sequence + 1))


def check_declaration(config: Config, node_id: int, declarer: Declarer = "validators") -> None:
    """Raise RefusedError unless the node may be declared lost automatically.

    Enough active nodes must remain for a blob. From version 3, the validators may declare every node whose
    shards can move: only one that a blob of the narrowest stored code needs stays active.
    """
    get_node_owner(config, node_id)
    node, storage = config.nodes[node_id], config.storage
    if node.state == "lost":
        raise RefusedError(f"{node.name} is already lost", "replay")
    code, max_missing_count = storage.code, 0
    if config.version > 2 and declarer == "validators":
        code = min((code, *config.earlier_codes), key=lambda item: item.shard_count)
        max_missing_count = count_missing_slots(config, storage, code)
    if count_missing_slots(replace_node_state(config, node_id, "lost"), storage, code) > max_missing_count:
        raise RefusedError(
            f"without {node.name}, the active nodes cannot hold {code.shard_count} shards of a blob"
        )


def compute_history(
    config: Config, node: StorageNode, declarer: Declarer, time_ms: int
) -> LossHistory | None:
    """Return the history after a declaration. A draining node has none: it must not become active."""
    if node.state != "active":
        return None
    reset_ms = 1000 * min(RESET_SECONDS, RESET_LOSS_PERIODS * config.storage.lost_after_seconds)
    if (previous := node.loss_history) is None or time_ms >= previous.changed_ms + reset_ms:
        return LossHistory(declarer, 1, time_ms)
    return LossHistory(declarer, previous.declaration_count + 1, max(time_ms, previous.changed_ms))


def create_loss_claim(config: Config, epoch: int, node_id: int) -> LossClaim:
    """Return what validators sign to declare the node lost; raise RefusedError if they must not."""
    check_declaration(config, node_id)
    owner, node = config.node_owners[node_id], config.nodes[node_id]
    return LossClaim(node_id, epoch, owner.sequence if config.version == 1 else node.reinstatement_count)


def check_votes(transition: Transition, tag: Tag, values: list[object], votes: ValidatorSignatures) -> None:
    if transition.verify_signatures:
        verify_votes(transition.config.validator_keys, tag, transition.genesis.consortium_id, values, votes)


def check_vote_period(transition: Transition, vote_period: int) -> None:
    if (period := transition.state.period) not in (vote_period, vote_period + 1):
        raise RefusedError(f"the loss votes are from period {vote_period}, not {period}", "replay")


def apply_node_loss(transition: Transition, record: NodeLossRecord) -> None:
    """Before version 3 the record has no time, and only the admin key reinstates the node."""
    claim, config = record.claim, transition.config
    suffix = "" if config.version == 1 else f"/{claim.epoch}"
    transition.claim_unique(0, f"node_loss/{claim.node_id}/{claim.sequence}{suffix}")
    if claim != create_loss_claim(config, transition.state.epoch, claim.node_id):
        raise RefusedError(f"the votes against node {claim.node_id} are outdated", "replay")
    value: object = claim
    if isinstance(record, ExpiringNodeLossRecord):
        check_vote_period(transition, record.period)
        value = claim, record.period
    values = [value] * len(record.votes.signers)
    history = None
    if isinstance(record, TimedNodeLossRecord):
        values = [(value, time_ms) for time_ms in record.times_ms]
        history = compute_history(config, config.nodes[claim.node_id], "validators", record.time_ms)
    check_votes(transition, Tag.NODE_LOSS, values, record.votes)
    transition.put_config(replace_node_state(config, claim.node_id, "lost", history))


def check_own_change(transition: Transition, record: OwnNodeStateRecord) -> StorageNode:
    """Return the node that has signed `record` for its current sequence; raise FedvaultError."""
    change, config = record.change, transition.config
    get_node_owner(config, change.node_id)
    node = config.nodes[change.node_id]
    transition.check_signature([node.endpoint.public_key], Tag.OWN_NODE_STATE, change, record.signature)
    transition.claim_unique(0, f"own_node_state/{change.node_id}/{change.sequence}/{change.state}")
    check_sequence(change, node.reinstatement_count)
    return node


def reinstate_node(config: Config, node: StorageNode, time_ms: int) -> Config:
    """Return `config` after the node's own reinstatement at `time_ms`; raise FedvaultError."""
    if node.state != "lost" or node.loss_history is None:
        raise RefusedError(f"{node.name} is {node.state}, and no automatic declaration made it so")
    changed = replace_node_state(
        config, node.node_id, "active", replace(node.loss_history, changed_ms=time_ms)
    )
    _check_state_change(config, changed, node.node_id)
    return changed


def apply_reinstatement(transition: Transition, record: OwnNodeStateRecord) -> None:
    """The node's budget pays for the declaration too, and alone limits how often the node returns."""
    change, node = record.change, check_own_change(transition, record)
    if change.state != "active" or record.is_early:
        raise InvalidInputError(f"the key of {node.name} may only reinstate it, with is_early=False")
    changed = reinstate_node(transition.config, node, record.time_ms)
    check_votes(transition, Tag.NODE_CHANGE_TIME, [(change, item) for item in record.times_ms], record.votes)
    NODE_CHANGES.charge(transition, node.name, 2)
    transition.put_config(changed)


def apply_empty_start(transition: Transition, record: EmptyStartRecord) -> None:
    """The node keeps its state and the votes against it."""
    config, value = transition.config, (record.node_id, record.sequence)
    owner, node = get_node_owner(config, record.node_id), config.nodes[record.node_id]
    transition.check_signature([node.endpoint.public_key], Tag.EMPTY_START, value, record.signature)
    transition.claim_unique(0, f"empty_start/{record.node_id}/{record.sequence}")
    if record.sequence != node.empty_start_count:
        message = f"the record has sequence={record.sequence}, expected {node.empty_start_count}"
        raise RefusedError(message, "replay")
    tables, period = transition.tables, transition.state.period
    has_shared_start = SHARED_STARTS.get_balance(tables, period, owner.name) > 0
    if has_shared_start or not EMPTY_STARTS.get_balance(tables, period, node.name):
        SHARED_STARTS.charge(transition, owner.name)
    else:
        EMPTY_STARTS.charge(transition, node.name)
    transition.put_config(_replace_node(config, replace(node, empty_start_count=record.sequence + 1)))
