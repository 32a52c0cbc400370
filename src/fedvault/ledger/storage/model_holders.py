"""Which members may hold a new model's shards (journal/543).

A *slot* is a member's first shard of the model, its second, and so on. The best ranked slots within the caps
are the default. The others are *substitutes*, and need the approval of the threshold of aggregators.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import zip_longest

from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.config import Config, StorageParameters
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.round_ids import RoundId
from fedvault.ledger.storage.placement import rank_nodes, select_nodes

# Faster links are preferred among this many ranked nodes for each shard, which bounds their disk use.
CANDIDATES_PER_SHARD = 2
# This many substitutes connect to the aggregators beforehand, because a slow holder is common (journal/2562).
PREPARED_SUBSTITUTE_COUNT = 3


def prefer_fast_links(config: Config, ranking: list[int]) -> None:
    """An upload waits for its slowest shard."""
    count = CANDIDATES_PER_SHARD * config.storage.code.shard_count
    ranking[:count] = sorted(
        ranking[:count], key=lambda node_id: -config.link_rates[config.node_owners[node_id].name]
    )


def rank_model_nodes(config: Config, consortium_id: bytes, round_id: RoundId) -> list[int]:
    """Return each member's best active node, then its second, and so on. More nodes raise no rank."""
    node_ids = defaultdict(list)
    for node_id in rank_nodes(config, consortium_id, round_id, MODEL_MEMBER):
        node_ids[config.node_owners[node_id].name].append(node_id)
    owners = sorted(
        node_ids, key=lambda name: compute_digest(Tag.MODEL_PLACEMENT, (consortium_id, round_id, name))
    )
    ranking = [
        item for row in zip_longest(*(node_ids[name] for name in owners)) for item in row if item is not None
    ]
    prefer_fast_links(config, ranking)
    return ranking


class ModelHolders:
    """The default holders of one round's model by shard index, and the substitutes in order of rank."""

    def __init__(
        self, config: Config, storage: StorageParameters, consortium_id: bytes, round_id: RoundId
    ) -> None:
        self._config, ranking = config, rank_model_nodes(config, consortium_id, round_id)
        self.default_node_ids = select_nodes(config, storage, (), ranking, storage.code.shard_count)
        # The default holders and their likely substitutes. No rule of the ledger depends on them.
        self.prepared_node_ids = self.default_node_ids + select_nodes(
            config, storage, self.default_node_ids, ranking, PREPARED_SUBSTITUTE_COUNT
        )
        default = set(self._iterate_slots(self.default_node_ids))
        slots = (
            slot
            for slot in self._iterate_slots(ranking)
            if slot not in default and slot[1] <= storage.member_cap
        )
        self._positions = {slot: position for position, slot in enumerate(slots, 1)}

    def _iterate_slots(self, node_ids: Iterable[int]) -> Iterator[tuple[str, int]]:
        counts: Counter[str] = Counter()
        for owner in filter(None, map(self._config.node_owners.get, node_ids)):
            counts[owner.name] += 1
            yield owner.name, counts[owner.name]

    def count_substitutes(self, holders: Iterable[int]) -> int:
        """Return the length of the shortest prefix of the substitutes that has all those in `holders`.

        Prefixes are nested, so of several aggregators' choices, the shortest has the approval of all.
        """
        return max((self._positions.get(slot, 0) for slot in self._iterate_slots(holders)), default=0)
