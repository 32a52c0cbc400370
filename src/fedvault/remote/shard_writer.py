"""Uploads of a blob's shards to the best nodes within the caps, replacing those that fail or are slow."""

from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER, Blob, Receipt, ReceiptClaim
from fedvault.formats.config import Config, StorageNode, StorageParameters
from fedvault.formats.round_ids import RoundId
from fedvault.ledger.authorization import check_receipt
from fedvault.ledger.placement import count_by_owner, rank_nodes, select_nodes, sort_by_owner_failures
from fedvault.network.sockets import parse_address
from fedvault.remote.transfers import Transfers
from fedvault.shards.errors import describe_blob
from fedvault.shards.geometry import Geometry
from fedvault.transfers.scheduler import Job, Source

# Avoiding the aggregators' hosts may put this much more data on the other nodes.
MAX_ADDED_SHARE = 0.15
# Faster links are preferred among this many ranked nodes for each shard, which bounds their disk use.
CANDIDATES_PER_SHARD = 2
NEAREST_FIRST_COUNT = 4
# With this many silent nodes and no receipt, later uploads avoid the whole region.
MIN_SILENT_NODES = 2


def _sort_candidates(config: Config, ranking: list[int], key: Callable[[int], int]) -> None:
    count = CANDIDATES_PER_SHARD * config.storage.code.shard_count
    ranking[:count] = sorted(ranking[:count], key=key)


def rank_upload_nodes(config: Config, consortium_id: bytes, round_id: RoundId, member: str) -> list[int]:
    """Like `rank_nodes`, but prefer fast links, because an upload waits for its slowest shard.

    An update also avoids the nodes that share a host with an aggregator, whose reads fill that link.
    """
    ranking = rank_nodes(config, consortium_id, round_id, member)
    machines = (endpoint for item in config.active_aggregators.values() for endpoint in item.endpoints)
    hosts = {parse_address(endpoint.address)[0] for endpoint in machines}
    avoided = {item for item in ranking if parse_address(config.nodes[item].endpoint.address)[0] in hosts}
    if member != MODEL_MEMBER and len(avoided) <= MAX_ADDED_SHARE * (len(ranking) - len(avoided)):
        ranking.sort(key=avoided.__contains__)
    _sort_candidates(config, ranking, lambda node_id: -config.link_rates[config.node_owners[node_id].name])
    return ranking


def _get_node_id(source: Source) -> int:
    assert isinstance(source.route, int)
    return source.route


@dataclass(slots=True)
class Upload:
    """The placement and transfer of one blob's shards.

    `send(node, shard_index)` transfers one shard. `receipts` persists across calls of `complete`.

    If the nodes pull their shards from elsewhere, `uses_own_link` is False, and all are asked at once.
    """

    consortium_id: bytes
    blob: Blob
    storage: StorageParameters
    transfers: Transfers
    send: Callable[[StorageNode, int], Awaitable[Receipt]]
    uses_own_link: bool = True
    receipts: dict[int, Receipt] = field(default_factory=dict)
    # The owners of discarded receipts. Their nodes rank last, since each could invalidate its receipt too.
    _avoided_members: set[str] = field(default_factory=set)

    def _check_receipt(self, config: Config, shard_index: int, receipt: Receipt) -> None:
        check_receipt(self.consortium_id, config, ReceiptClaim(self.blob, shard_index, 0), receipt)

    def discard_invalid_receipts(self, config: Config) -> bool:
        """Drop the receipts that the ledger no longer accepts, and return whether there were any."""
        previous_count = len(self.receipts)
        for shard_index, receipt in list(self.receipts.items()):
            try:
                self._check_receipt(config, shard_index, receipt)
            except UnavailableError:
                del self.receipts[shard_index]
                self._avoided_members.add(config.node_owners[receipt.node_id].name)
        return len(self.receipts) < previous_count

    async def _store_shard(self, config: Config, source: Source) -> None:
        node = config.nodes[_get_node_id(source)]
        receipt = Receipt(node.node_id, (await self.send(node, source.part)).signature)
        self._check_receipt(config, source.part, receipt)
        self.receipts.setdefault(source.part, receipt)

    def _adjust_ranking(self, config: Config, ranking: list[int]) -> None:
        transfers = self.transfers
        _sort_candidates(config, ranking, lambda node_id: transfers.is_slow(config.nodes[node_id].endpoint))
        ranking.sort(key=lambda node_id: transfers.is_suspect(config.nodes[node_id].endpoint))
        ranking.sort(key=lambda node_id: config.node_owners[node_id].name in self._avoided_members)

    def _select_node(
        self, config: Config, node_ids: list[int], default_holders: list[int], shard_index: int
    ) -> int:
        """Return the node of `node_ids` that gets the next shard."""
        if self.uses_own_link:
            # The nearest nodes give the aggregators something to read early. A distant node that started
            # last would finish alone on an idle link (journal/38).
            select = min if shard_index < NEAREST_FIRST_COUNT else max
            return select(
                node_ids, key=lambda item: self.transfers.pool.get_round_trip(config.nodes[item].endpoint)
            )
        # Several aggregators ask at once, and a node would pull one shard for each index that they name.
        indexes = {node_id: index for index, node_id in enumerate(default_holders)}
        return min(node_ids, key=lambda item: (indexes.get(item) != shard_index, item in indexes))

    def _list_sources(
        self, config: Config, ranking: list[int], default_holders: list[int], job: Job
    ) -> list[Source]:
        """Return the next shard to send, with its node. Unsent shards precede the late ones."""
        tried, started = set(map(_get_node_id, job.tried)), {source.part for source in job.running}
        missing = (
            set(range(self.blob.header.code.shard_count)) - job.list_covered_parts() - self.receipts.keys()
        )
        # A region that is cut off sends no resets, so each of its nodes would cost another timeout.
        late_regions = {
            config.node_owners[_get_node_id(source)].region
            for source, item in job.running.items()
            if item.is_late
        }
        failed = tried.difference(
            (receipt.node_id for receipt in self.receipts.values()),
            (_get_node_id(source) for source, item in job.running.items() if not item.is_late),
        )
        untried = [node_id for node_id in ranking if node_id not in tried]
        untried.sort(key=lambda node_id: config.node_owners[node_id].region in late_regions)
        sort_by_owner_failures(config, untried, failed)
        for shard_index in [*sorted(missing - started)[:1], *sorted(missing & started)]:
            # Any attempt for another shard may win, so each one counts against the caps.
            holders = [receipt.node_id for receipt in self.receipts.values()]
            holders += [_get_node_id(source) for source in job.running if source.part != shard_index]
            node_ids = select_nodes(config, self.storage, holders, untried, max(1, len(missing - started)))
            if node_ids:
                node_id = self._select_node(config, node_ids, default_holders, shard_index)
                return [Source(shard_index, config.nodes[node_id].endpoint, route=node_id)]
        return []

    def _record_silent_regions(self, config: Config, node_ids: Iterable[int]) -> None:
        """`node_ids` were asked, and sent no error."""
        counts = Counter(config.node_owners[node_id].region for node_id in node_ids)
        for receipt in self.receipts.values():
            del counts[config.node_owners[receipt.node_id].region]
        for node_id, owner in config.node_owners.items():
            if counts[owner.region] >= MIN_SILENT_NODES:
                self.transfers.record_failure(config.nodes[node_id].endpoint)

    async def complete(self, config: Config) -> tuple[Receipt, ...]:
        """Return a valid receipt for every shard.

        Raise UnavailableError when no candidate is left. Once more nodes refuse than may lie, raise their
        RefusedError; it has no proof, so the caller must check it against the ledger. At most `member_cap`
        refusals of one member count.
        """
        self.discard_invalid_receipts(config)
        header, errors = self.blob.header, dict[Source, FedvaultError]()

        def record_error(source: Source, error: FedvaultError) -> None:
            errors[source] = error
            # A refusal also counts as a failure: a retry with the same nodes would end before any receipt.
            self.transfers.record_failure(source.peer)
            refusing = (
                key for key, item in errors.items() if isinstance(item, RefusedError | InvalidInputError)
            )
            counts = count_by_owner(config, map(_get_node_id, refusing)).values()
            if sum(min(count, self.storage.member_cap) for count in counts) > header.code.parity_shards:
                raise error

        size = Geometry(header).shard_bytes
        ranking = rank_upload_nodes(config, self.consortium_id, header.round_id, header.member)
        default_holders = select_nodes(config, self.storage, (), ranking, header.code.shard_count)
        self._adjust_ranking(config, ranking)
        list_sources = partial(self._list_sources, config, ranking, default_holders)
        job = Job(
            header.code.shard_count - len(self.receipts), size, list_sources, uses_link=self.uses_own_link
        )
        await self.transfers.run_job(job, partial(self._store_shard, config), record_error)
        if len(self.receipts) < header.code.shard_count:
            raise self._create_error(list(errors.values()))
        self._record_silent_regions(config, map(_get_node_id, job.tried - errors.keys()))
        return tuple(self.receipts[shard_index] for shard_index in range(header.code.shard_count))

    def _create_error(self, errors: list[FedvaultError]) -> UnavailableError:
        header = self.blob.header
        full_errors = [error for error in errors if error.code == "no_capacity"]
        is_full = 2 * len(full_errors) > len(errors)
        message = (
            f"storage nodes took {len(self.receipts)} of the {header.code.shard_count} shards "
            f"of {describe_blob(header)}"
        )
        if errors:
            message += f"; last failure: {(full_errors if is_full else errors)[-1]}"
        return UnavailableError(message, "no_capacity" if is_full else "unavailable")
