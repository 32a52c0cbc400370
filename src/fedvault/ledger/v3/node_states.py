"""In version 3 a storage node's own key also declares it lost, and a wait precedes its reinstatement."""

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.config import Config, LossHistory, StorageNode
from fedvault.formats.encoding import Tag
from fedvault.formats.repair import NodeState, OwnNodeStateRecord
from fedvault.ledger.budgets import NODE_CHANGES
from fedvault.ledger.config_rules import count_missing_slots, count_slots, list_surviving_slots
from fedvault.ledger.storage.node_states import (
    check_declaration,
    check_own_change,
    check_votes,
    compute_history,
    reinstate_node,
    replace_node_state,
)
from fedvault.ledger.transition import Transition

# A loss period is `lost_after_seconds`. With its default, both limits are equal.
MAX_WAIT_SECONDS, MAX_WAIT_LOSS_PERIODS = 86_400, 48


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
    lost_counts = list_surviving_slots(replace_node_state(config, node_id, "lost"), storage)
    active_counts = list_surviving_slots(replace_node_state(config, node_id, "active"), storage)
    return any(
        lost_count < min(active_count, storage.code.shard_count)
        for lost_count, active_count in zip(lost_counts, active_counts, strict=True)
    )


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


def get_vote_tag(is_early: bool) -> Tag:
    return Tag.EARLY_REINSTATEMENT if is_early else Tag.NODE_CHANGE_TIME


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
        check_declaration(config, node_id, "node")
        if _has_spare_slot(config, node_id):
            raise RefusedError(f"a new blob needs {node.name} while one further member is down")
        return replace_node_state(config, node_id, state, compute_history(config, node, "node", time_ms))
    due_time = compute_reinstatement_time(config, node)
    if due_time is not None and (remaining_seconds := due_time - time_ms / 1000) > 0 and not is_early:
        raise RefusedError(f"{node.name} may reinstate itself in {remaining_seconds:.1f} s")
    return reinstate_node(config, node, time_ms)


def apply_own_node_state(transition: Transition, record: OwnNodeStateRecord) -> None:
    change, node = record.change, check_own_change(transition, record)
    changed = change_own_state(
        transition.config, change.node_id, change.state, record.time_ms, record.is_early
    )
    values: list[object] = [(change, item) for item in record.times_ms]
    check_votes(transition, get_vote_tag(record.is_early), values, record.votes)
    NODE_CHANGES.charge(transition, node.name)
    transition.put_config(changed)
