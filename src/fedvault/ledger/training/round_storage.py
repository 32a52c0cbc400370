"""The end of a round whose storage parameters the nodes cannot meet, once a proposal has replaced them."""

from fedvault.errors import RefusedError
from fedvault.formats.config import Config, StorageParameters
from fedvault.ledger.config_rules import count_missing_slots, count_surviving_slots
from fedvault.ledger.transition import Transition


def _count_shortage(config: Config, storage: StorageParameters) -> int:
    """Return the slots that a blob may lack.

    After one automatic declaration, a further faulty node stays active if the code in force has no slot to
    spare (`check_declaration`), so one more member may then take no shard.
    """
    if any(node.is_temporarily_lost for node in config.nodes.values()):
        return max(storage.code.shard_count - count_surviving_slots(config, storage), 0)
    return count_missing_slots(config, storage)


def is_storage_outdated(config: Config, round_config: Config) -> bool:
    """Return whether a round that opened now could store its blobs where that of `round_config` may not."""
    old, new = round_config.storage, config.storage
    return old != new and (
        count_missing_slots(config, old) > count_missing_slots(config, new)
        or _count_shortage(config, old) > _count_shortage(config, new)
    )


def end_outdated_rounds(transition: Transition, previous: Config, node_id: int) -> None:
    """After a change of that node's state, end each round with outdated storage parameters without a model.

    A drain that would halt round 0 or a decided round raises RefusedError. Round 0 cannot end, and the inputs
    of a decided round cannot be submitted again, so only a loss ends it.
    """
    for _ in transition.iterate_tasks():
        state, config, round_config = transition.state, transition.config, transition.round_config
        if state.is_finished or not is_storage_outdated(config, round_config):
            continue
        if state.round.parent and (not state.decision or config.nodes[node_id].state == "lost"):
            transition.end_round(state.round.parent)
        elif config.nodes[node_id].state == "draining" and (
            count_missing_slots(config, round_config.storage)
            > count_missing_slots(previous, round_config.storage)
        ):
            raise RefusedError(
                f"without {config.nodes[node_id].name}, the active nodes cannot hold the model of round "
                f"{state.round.round_id}; retry once it is certified"
            )
