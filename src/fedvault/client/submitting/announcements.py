"""When a sender tells each active aggregator the holders of its update, so that reads overlap the upload."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from fedvault.aggregation.partitions import plan_partitions
from fedvault.formats import requests
from fedvault.formats.config import Config, Endpoint, StorageNode
from fedvault.formats.encoding import encode
from fedvault.formats.genesis import Genesis
from fedvault.formats.statements import Statement
from fedvault.network.pool import ConnectionPool

# The multiples of this fraction are evenly spread modulo 1, also those of any consecutive factors.
GOLDEN_FRACTION = (5**0.5 - 1) / 2


def compute_first_stripe(config: Config, member: str, stripe_count: int) -> int:
    """Return where a forwarded upload starts, so that no committee gets all trainers' slices at once."""
    return int(list(config.trainers).index(member) * GOLDEN_FRACTION % 1 * stripe_count)


class Announcer:
    """The announcements of one update, whose hash table is `table`. None precedes `set_statement`."""

    def __init__(self, pool: ConnectionPool, genesis: Genesis, config: Config, table: bytes) -> None:
        self._pool, self._table = pool, table
        self._statement: Statement | None = None
        self._slices: defaultdict[Endpoint, set[int]] = defaultdict(set)
        for partition in plan_partitions(genesis, config):
            for machine in partition.committee[: config.aggregator_threshold]:
                self._slices[machine.get_endpoint(config)].update(partition.slices)
        # By shard index: the nodes that have been sent a whole shard, and those that get forwarded chunks.
        self._holders: dict[int, int] = {}
        self._recipients: dict[int, int] = {}
        self._forwarded_stripes: set[int] = set()
        self._announced_count = 0
        self._announced_holders: dict[Endpoint, tuple[int | None, ...]] = {}

    def set_statement(self, statement: Statement) -> None:
        self._statement = statement
        self._announce_progress()

    def add_shard(self, shard_index: int, node_id: int) -> None:
        self._holders[shard_index] = node_id
        self._announce_progress()

    def add_stripes(self, stripes: range, recipients: Mapping[int, StorageNode]) -> None:
        self._recipients = {index: node.node_id for index, node in recipients.items()}
        self._forwarded_stripes.update(stripes)
        self._announce_progress()

    def _notify_aggregators(self, statement: Statement, endpoints: Iterable[Endpoint], table: bytes) -> None:
        node_ids = self._recipients | self._holders
        holders = tuple(map(node_ids.get, range(statement.blob.header.code.shard_count)))
        if endpoints := [item for item in endpoints if self._announced_holders.get(item) != holders]:
            announcement = encode(requests.AnnounceUpdate(statement, holders, table))
            for endpoint in endpoints:
                self._announced_holders[endpoint] = holders
                self._pool.notify(endpoint, announcement)

    def _announce_progress(self) -> None:
        """A forwarded upload reaches each aggregator once the holders get its slices (journal/2542).

        Its link is slow, so the table comes from the holders. A direct upload sends whole shards. Its first
        announcement starts the reads, the second has enough shards, and the last has all sources.
        """
        if (statement := self._statement) is None:
            return
        code, sent_count = statement.blob.header.code, len(self._holders)
        counts = (code.data_shards + 1) // 2, code.data_shards + 1, code.shard_count
        if self._recipients:
            stripes, is_readable = self._forwarded_stripes, sent_count >= code.data_shards
            endpoints = (key for key, slices in self._slices.items() if is_readable or slices <= stripes)
            self._notify_aggregators(statement, endpoints, b"")
        elif any(self._announced_count < count <= sent_count for count in counts):
            self._notify_aggregators(statement, self._slices, b"" if self._announced_count else self._table)
            self._announced_count = sent_count
