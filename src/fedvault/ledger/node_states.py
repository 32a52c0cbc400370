"""Rules for a storage node's state.

The owner's admin key sets any state, which then stays. The validators and the node's own key declare it lost
automatically, and the node then reinstates itself after a wait.
"""

from collections.abc import Iterable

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
from fedvault.ledger.config_rules import check_config, count_missing_slots, count_slots, list_surviving_slots
from fedvault.ledger.proofs import verify_votes
from fedvault.ledger.transition import Transition

# A loss period is `lost_after_seconds`. With its default, each count of periods equals the time before it.
MAX_WAIT_SECONDS, MAX_WAIT_LOSS_PERIODS = 86_400, 48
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


def _replace_node_state(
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
    changed = _replace_node_state(config, change.node_id, change.state)
    _check_state_change(config, changed, change.node_id)
    # Only a reinstatement voids the votes that declared a node lost, so no other change may follow them.
    if config.version > 1 and (node.state, change.state) == ("lost", "draining"):
        raise RefusedError(f"{node.name} is lost, so its shards are already being rebuilt elsewhere")
    transition.put_config(_replace_member(changed, owner, sequence=owner.sequence + 1))


def _has_spare_slot(config: Config, node_id: int) -> bool:
    """Return whether a new blob needs the node once one further member is down.

    That counts only while another member's node is temporarily lost. Otherwise every node of a small store
    would be needed, and none would ever wait.
    """
    owner, storage = config.node_owners[node_id], config.storage
    slot_count = count_slots(config.members, storage.member_cap, storage.region_cap)
    if slot_count > storage.code.shard_count + storage.member_cap or not any(
        item.is_temporarily_lost and config.node_owners[item.node_id] is not owner
        for item in config.nodes.values()
    ):
        return False
    lost_counts = list_surviving_slots(_replace_node_state(config, node_id, "lost"), storage)
    active_counts = list_surviving_slots(_replace_node_state(config, node_id, "active"), storage)
    return any(
        lost_count < min(active_count, storage.code.shard_count)
        for lost_count, active_count in zip(lost_counts, active_counts, strict=True)
    )


def check_declaration(config: Config, node_id: int, declarer: Declarer = "node") -> None:
    """Raise RefusedError unless the node may be declared lost automatically.

    Enough active nodes must remain for a blob. A node's own declaration always has a wait, so it must also
    leave the spare slots. From version 3, the validators may declare every node whose shards can move: only
    one that a blob of the narrowest stored code needs stays active.
    """
    get_node_owner(config, node_id)
    node, storage = config.nodes[node_id], config.storage
    if node.state == "lost":
        raise RefusedError(f"{node.name} is already lost", "replay")
    code, max_missing_count = storage.code, 0
    if config.version > 2 and declarer == "validators":
        code = min((code, *config.earlier_codes), key=lambda item: item.shard_count)
        max_missing_count = count_missing_slots(config, storage, code)
    message = f"without {node.name}, the active nodes cannot hold {code.shard_count} shards of a blob"
    if count_missing_slots(_replace_node_state(config, node_id, "lost"), storage, code) > max_missing_count:
        raise RefusedError(message)
    if declarer == "node" and _has_spare_slot(config, node_id):
        raise RefusedError(f"{message} while one further member is down")


def _compute_history(
    config: Config, node: StorageNode, declarer: Declarer, time_ms: int
) -> LossHistory | None:
    """Return the history after a declaration. A draining node has none: it must not become active."""
    if node.state != "active":
        return None
    reset_ms = 1000 * min(RESET_SECONDS, RESET_LOSS_PERIODS * config.storage.lost_after_seconds)
    if (previous := node.loss_history) is None or time_ms >= previous.changed_ms + reset_ms:
        return LossHistory(declarer, 1, time_ms)
    return LossHistory(declarer, previous.declaration_count + 1, max(time_ms, previous.changed_ms))


def compute_wait_end_time(config: Config, history: LossHistory) -> float:
    """Return the Unix time at which a temporarily lost node's wait ends, unless it is waived."""
    period_count = min(1 << (history.declaration_count - 1), MAX_WAIT_LOSS_PERIODS)
    wait_seconds = min(period_count * config.storage.lost_after_seconds, MAX_WAIT_SECONDS)
    return history.changed_ms / 1000 + wait_seconds


def compute_reinstatement_time(config: Config, node: StorageNode) -> float | None:
    """Return the Unix time from which the node may reinstate itself, if it is temporarily lost.

    The validators' declaration has no wait while no new blob fits, because no round could end meanwhile.
    Nor has it while the node has a spare slot, so that the next failure does not stop submissions.
    """
    if node.loss_history is None or not node.is_temporarily_lost:
        return None
    if node.loss_history.declared_by == "validators" and (
        count_missing_slots(config, config.storage) or _has_spare_slot(config, node.node_id)
    ):
        return node.loss_history.changed_ms / 1000
    return compute_wait_end_time(config, node.loss_history)


def allows_early_reinstatement(node: StorageNode) -> bool:
    return (
        node.is_temporarily_lost
        and node.loss_history is not None
        and node.loss_history.declared_by == "validators"
    )


def has_room_without(config: Config, node_ids: Iterable[int]) -> bool:
    """Return whether a new blob fits on the active nodes other than `node_ids`."""
    for node_id in node_ids:
        config = _replace_node_state(config, node_id, "lost")
    return not count_missing_slots(config, config.storage)


def reinstate_nodes(config: Config, node_ids: Iterable[int]) -> Config:
    """Return `config` with the nodes `node_ids` active, without the checks of a record."""
    for node_id in node_ids:
        config = _replace_node_state(config, node_id, "active")
    return config


def get_vote_tag(is_early: bool) -> Tag:
    return Tag.EARLY_REINSTATEMENT if is_early else Tag.NODE_CHANGE_TIME


def create_loss_claim(config: Config, epoch: int, node_id: int) -> LossClaim:
    """Return what validators sign to declare the node lost; raise RefusedError if they must not."""
    check_declaration(config, node_id, "validators")
    owner, node = config.node_owners[node_id], config.nodes[node_id]
    return LossClaim(node_id, epoch, owner.sequence if config.version == 1 else node.reinstatement_count)


def _check_votes(transition: Transition, tag: Tag, values: list[object], votes: ValidatorSignatures) -> None:
    if transition.verify_signatures:
        verify_votes(transition.config.validator_keys, tag, transition.genesis.consortium_id, values, votes)


def apply_node_loss(transition: Transition, record: NodeLossRecord) -> None:
    """Before version 3 the record has no time, and only the admin key reinstates the node."""
    claim, config = record.claim, transition.config
    suffix = "" if config.version == 1 else f"/{claim.epoch}"
    transition.claim_unique(0, f"node_loss/{claim.node_id}/{claim.sequence}{suffix}")
    if claim != create_loss_claim(config, transition.state.epoch, claim.node_id):
        raise RefusedError(f"the votes against node {claim.node_id} are outdated", "replay")
    value: object = claim
    if isinstance(record, ExpiringNodeLossRecord):
        value, period = (claim, record.period), transition.state.period
        if period not in (record.period, record.period + 1):
            message = f"the votes against node {claim.node_id} are from period {record.period}, not {period}"
            raise RefusedError(message, "replay")
    values = [value] * len(record.votes.signers)
    history = None
    if isinstance(record, TimedNodeLossRecord):
        values = [(value, time_ms) for time_ms in record.times_ms]
        history = _compute_history(config, config.nodes[claim.node_id], "validators", record.time_ms)
    _check_votes(transition, Tag.NODE_LOSS, values, record.votes)
    transition.put_config(_replace_node_state(config, claim.node_id, "lost", history))


def change_own_state(
    config: Config, node_id: int, state: NodeState, time_ms: int, is_early: bool = False
) -> Config:
    """Return `config` after the node's own change at `time_ms`; raise FedvaultError if that is refused."""
    node = config.nodes[node_id]
    if state == "draining":
        raise InvalidInputError(f"only the admin key may drain {node.name}")
    if is_early and not (state == "active" and allows_early_reinstatement(node)):
        raise RefusedError(f"{node.name} has no declaration by the validators whose wait they could end")
    if state == "lost":
        if node.state != "active":
            raise RefusedError(f"{node.name} is already {node.state}", "replay")
        check_declaration(config, node_id)
        return _replace_node_state(config, node_id, state, _compute_history(config, node, "node", time_ms))
    if node.loss_history is None or (due_time := compute_reinstatement_time(config, node)) is None:
        raise RefusedError(f"{node.name} is {node.state}, and no automatic declaration made it so")
    if (remaining_seconds := due_time - time_ms / 1000) > 0 and not is_early:
        raise RefusedError(f"{node.name} may reinstate itself in {remaining_seconds:.1f} s")
    changed = _replace_node_state(config, node_id, state, replace(node.loss_history, changed_ms=time_ms))
    _check_state_change(config, changed, node_id)
    return changed


def apply_own_node_state(transition: Transition, record: OwnNodeStateRecord) -> None:
    change, config = record.change, transition.config
    get_node_owner(config, change.node_id)
    node = config.nodes[change.node_id]
    transition.check_signature([node.endpoint.public_key], Tag.OWN_NODE_STATE, change, record.signature)
    transition.claim_unique(0, f"own_node_state/{change.node_id}/{change.sequence}/{change.state}")
    check_sequence(change, node.reinstatement_count)
    changed = change_own_state(config, change.node_id, change.state, record.time_ms, record.is_early)
    values: list[object] = [(change, item) for item in record.times_ms]
    _check_votes(transition, get_vote_tag(record.is_early), values, record.votes)
    NODE_CHANGES.charge(transition, node.name)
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
