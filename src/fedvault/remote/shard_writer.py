"""Uploads of a blob's shards to the best nodes within the caps, replacing those that fail or are slow."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import starmap

from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER, Blob, Receipt, ReceiptClaim, list_holders
from fedvault.formats.config import Config, StorageNode, StorageParameters
from fedvault.formats.round_ids import RoundId
from fedvault.ledger.access.authorization import check_receipt
from fedvault.ledger.storage.model_holders import CANDIDATES_PER_SHARD, prefer_fast_links, rank_model_nodes
from fedvault.ledger.storage.placement import count_by_owner, rank_update_nodes, select_nodes
from fedvault.ledger.storage.repairers import list_former_readers
from fedvault.network.sockets import parse_address
from fedvault.remote.holder_probes import probe_holder
from fedvault.remote.ledger_client import Head
from fedvault.remote.stored_shards import find_stored_shards
from fedvault.remote.transfers import Transfers
from fedvault.runtime.tasks import (
    gather_all,
    run_without_stage,
    start_background_task,
    wait_at_most,
    wait_for_first,
)
from fedvault.shards.errors import describe_blob
from fedvault.shards.geometry import Geometry
from fedvault.transfers.link_limit import TrafficClass
from fedvault.transfers.scheduler import MIN_BUSY_FRACTION, UPDATE_SECONDS, Job, Source

# Avoiding the aggregators' hosts may put this much more data on the other nodes.
MAX_ADDED_SHARE = 0.15
NEAREST_FIRST_COUNT = 4
# A hedge must not win by distance alone, or the distant regions would get no shards (journal/650).
SLOW_START_ROUND_TRIPS = 8
# The last shards start when the others have this long left, which covers their slow start (journal/2581).
LAST_SHARDS_LEAD_SECONDS = 0.4
# With this many silent nodes and no receipt, the whole region is probed.
MIN_SILENT_NODES = 2
# All renewals of an upload's receipts together may take this long.
RENEWAL_TIMEOUT_SECONDS = 5.0

ForwardFunction = Callable[[Mapping[int, StorageNode], Callable[[int], bool]], Awaitable[dict[int, Receipt]]]


def rank_upload_nodes(config: Config, consortium_id: bytes, round_id: RoundId, member: str) -> list[int]:
    """Return the active nodes, best first.

    An update avoids the nodes that share a host with an aggregator, whose reads fill that link.
    """
    if member == MODEL_MEMBER:
        return rank_model_nodes(config, consortium_id, round_id)
    ranking = rank_update_nodes(config, consortium_id, round_id, member)
    machines = (endpoint for item in config.active_aggregators.values() for endpoint in item.endpoints)
    hosts = {parse_address(endpoint.address)[0] for endpoint in machines}
    avoided = {item for item in ranking if parse_address(config.nodes[item].endpoint.address)[0] in hosts}
    if len(avoided) <= MAX_ADDED_SHARE * (len(ranking) - len(avoided)):
        ranking.sort(key=avoided.__contains__)
    prefer_fast_links(config, ranking)
    return ranking


def _get_node_id(source: Source) -> int:
    assert isinstance(source.route, int)
    return source.route


@dataclass(slots=True)
class Upload:
    """The placement and transfer of one blob's shards.

    `send(node, shard_index)` transfers one shard. `receipts` persists across calls of `complete`.

    If the nodes pull their shards from elsewhere, `uses_own_link` is False, and all are asked at once.
    The default holders are then asked first, because they have begun to read. One that has failed or was
    slow is hedged at once.
    A transfer is not hedged while its source `is_excused`.

    An upload that `is_parallel` sends all shards at once, and does not yield to other traffic on its link.

    A node's refusal proves nothing, so it only starts `check_refusal` beside the transfers. That ends the
    upload by raising the ledger's reason, if there is one.

    A receipt counts its node's starts, so one that seems invalid is checked again with `read_head`.
    `renew(node, shard_index)` gets a new receipt, without a transfer, from a node that has the shard.

    `forward(holders, replace_holder)` runs once before any `send`, and returns the receipts that it got.
    `holders` and the receipts are by shard index. `replace_holder(shard_index)` changes `holders` if it can,
    and returns whether it has.
    """

    consortium_id: bytes
    blob: Blob
    storage: StorageParameters
    transfers: Transfers
    send: Callable[[StorageNode, int], Awaitable[Receipt]]
    uses_own_link: bool = True
    check_refusal: Callable[[], Awaitable[object]] | None = None
    read_head: Callable[[], Awaitable[Head | None]] | None = None
    renew: Callable[[StorageNode, int], Awaitable[Receipt]] | None = None
    is_excused: Callable[[Source], bool] = lambda _: False
    forward: ForwardFunction | None = None
    is_parallel: bool = False
    receipts: dict[int, Receipt] = field(default_factory=dict)
    # By shard index: the nodes whose receipts were discarded since the last call of `complete`.
    _former_holders: dict[int, int] = field(default_factory=dict)
    _renewed_indexes: set[int] = field(default_factory=set)
    _renewal_seconds: float = 0.0
    # The owners of discarded receipts. Their nodes rank last, since each could invalidate its receipt too.
    _avoided_members: set[str] = field(default_factory=set)
    # After `resume`: by node id, the shards that each node that answered has or has begun, unless it is full.
    _stored_indexes: dict[int, set[int]] | None = None
    _complete_indexes: dict[int, set[int]] = field(default_factory=dict)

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
                self._former_holders[shard_index] = receipt.node_id
                self._avoided_members.add(config.node_owners[receipt.node_id].name)
        return len(self.receipts) < previous_count

    async def resume(self, config: Config) -> None:
        """Prepare a repeated upload: offer each node the shard that it has, and drop receipts of lost ones.

        A node takes only a few uncertified shards of a member. So nothing more may be sent, and this raises
        UnavailableError, while the nodes that answer cannot hold the whole blob.
        """
        header, full_nodes, partial_indexes = self.blob.header, set[int](), dict[int, set[int]]()

        def count_slots(node_ids: Iterable[int]) -> int:
            holders = list_holders(self.receipts.values())
            missing_count = header.code.shard_count - len(holders)
            return len(holders) + len(select_nodes(config, self.storage, holders, node_ids, missing_count))

        self.discard_invalid_receipts(config)
        stored = await find_stored_shards(
            self.transfers.pool,
            (node for node in config.nodes.values() if node.state == "active"),
            self.blob,
            lambda indexes: count_slots(indexes.keys() - full_nodes) == header.code.shard_count,
            full_nodes,
            partial_indexes,
        )
        self._stored_indexes = {
            key: item | partial_indexes[key] for key, item in stored.items() if key not in full_nodes
        }
        self._complete_indexes = stored
        for shard_index, receipt in list(self.receipts.items()):
            if shard_index not in stored.get(receipt.node_id, {shard_index}):
                del self.receipts[shard_index]
        if (slot_count := count_slots(self._stored_indexes)) < header.code.shard_count:
            raise UnavailableError(
                f"the storage nodes that answer can take {slot_count} of the {header.code.shard_count} "
                f"shards of {describe_blob(header)}; {len(full_nodes)} are full",
                "no_capacity" if count_slots(stored) == header.code.shard_count else "unavailable",
            )

    async def _add_receipt(self, config: Config, node_id: int, shard_index: int, reply: Receipt) -> None:
        receipt = Receipt(node_id, reply.signature)
        try:
            self._check_receipt(config, shard_index, receipt)
        except UnavailableError:
            if not (self.read_head and (head := await run_without_stage(self.read_head()))):
                raise
            self._check_receipt(head.config, shard_index, receipt)
        self.receipts.setdefault(shard_index, receipt)

    def _is_resumed(self, source: Source) -> bool:
        return source.part in (self._stored_indexes or {}).get(_get_node_id(source), ())

    async def _store_shard(self, config: Config, source: Source) -> None:
        node = config.nodes[_get_node_id(source)]
        if self.renew and source.part in self._complete_indexes.get(node.node_id, ()):
            with suppress(FedvaultError):
                return await self._add_receipt(
                    config, node.node_id, source.part, await self.renew(node, source.part)
                )
        await self._add_receipt(config, node.node_id, source.part, await self.send(node, source.part))

    async def _renew_receipts(self, config: Config) -> None:
        """Only once for each shard, because a liar can void its new receipt too."""
        holders = {
            key: item for key, item in self._former_holders.items() if key not in self._renewed_indexes
        }
        self._former_holders.clear()
        if not holders or (renew := self.renew) is None:
            return
        self._renewed_indexes.update(holders)

        async def renew_receipt(shard_index: int, node_id: int) -> None:
            with suppress(FedvaultError):
                if (node := config.nodes.get(node_id)) and node.state == "active":
                    await self._add_receipt(config, node_id, shard_index, await renew(node, shard_index))

        loop, timeout = asyncio.get_running_loop(), RENEWAL_TIMEOUT_SECONDS - self._renewal_seconds
        start_time = loop.time()
        await wait_at_most(gather_all(starmap(renew_receipt, holders.items())), timeout)
        self._renewal_seconds += loop.time() - start_time

    def _rank_candidates(self, config: Config, default_ranking: list[int]) -> list[int]:
        """Return `default_ranking` in the order that this process's experience gives.

        Slowness only reorders the first candidates, which bounds the disk use of the fast nodes.
        """
        health, now = self.transfers.health, asyncio.get_running_loop().time()
        candidates = set(default_ranking[: CANDIDATES_PER_SHARD * config.storage.code.shard_count])
        stored = self._stored_indexes or {}

        def get_rank(node_id: int) -> tuple[bool, ...]:
            endpoint = config.nodes[node_id].endpoint
            return (
                config.node_owners[node_id].name in self._avoided_members,
                node_id not in stored,
                not stored.get(node_id),
                health.is_suspect(endpoint, now),
                node_id not in candidates,
                node_id in candidates and health.is_slow(endpoint, now),
            )

        return sorted(default_ranking, key=get_rank)

    def _list_early_readers(self, config: Config, default_holders: list[int]) -> dict[int, bool]:
        """Return the nodes that pull their shard before the request, and whether to hedge each at once."""
        health, now, nodes = self.transfers.health, asyncio.get_running_loop().time(), config.nodes
        return {
            node_id: health.is_suspect(nodes[node_id].endpoint, now)
            or health.is_slow(nodes[node_id].endpoint, now)
            for node_id in default_holders
            if not self.uses_own_link and config.node_owners[node_id].name not in self._avoided_members
        }

    def plan_holders(self, config: Config) -> list[int]:
        """Return the holders that this process expects if the upload starts now."""
        header = self.blob.header
        ranking = rank_upload_nodes(config, self.consortium_id, header.round_id, header.member)
        return select_nodes(
            config, self.storage, (), self._rank_candidates(config, ranking), header.code.shard_count
        )

    def _select_node(
        self, config: Config, node_ids: list[int], default_holders: list[int], shard_index: int
    ) -> int:
        """Return the node of `node_ids` that gets the next shard."""
        if self.uses_own_link and self._stored_indexes is None:
            # The nearest nodes give the aggregators something to read early. A distant node that started
            # last would finish alone on an idle link (journal/38).
            select = min if shard_index < NEAREST_FIRST_COUNT else max
            return select(
                node_ids, key=lambda item: self.transfers.pool.get_round_trip(config.nodes[item].endpoint)
            )
        # Several processes may send at once, and a node would store one shard for each index that they name.
        indexes = {node_id: index for index, node_id in enumerate(default_holders)}

        def get_rank(node_id: int) -> tuple[int, ...]:
            stored = (self._stored_indexes or {}).get(node_id, set())
            later_count = sum(index > shard_index and index not in self.receipts for index in stored)
            return (
                shard_index not in stored,
                later_count,
                indexes.get(node_id) != shard_index,
                node_id in indexes,
            )

        return min(node_ids, key=get_rank)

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
        # A faulty member can register dozens of nodes, and a former reader could decrypt its shard.
        failure_counts = count_by_owner(config, failed)
        former_readers = list_former_readers(config, self.blob.header)

        def get_rank(node_id: int) -> tuple[int, bool, bool]:
            owner = config.node_owners[node_id]
            return failure_counts[owner.name], owner.name in former_readers, owner.region in late_regions

        untried = sorted((node_id for node_id in ranking if node_id not in tried), key=get_rank)
        for shard_index in [*sorted(missing - started)[:1], *sorted(missing & started)]:
            # Any attempt for another shard may win, so each one counts against the caps.
            holders = [receipt.node_id for receipt in self.receipts.values()]
            holders += [_get_node_id(source) for source in job.running if source.part != shard_index]
            node_ids = select_nodes(config, self.storage, holders, untried, max(1, len(missing - started)))
            if node_ids:
                node_id = self._select_node(config, node_ids, default_holders, shard_index)
                return [Source(shard_index, config.nodes[node_id].endpoint, route=node_id)]
        return []

    def _admit_shard(self, job: Job, source: Source) -> float:
        """Hold the last shards back while the first ones fill the link, since readers need only those.

        The first ones include a spare for the sender's own node, whose link the upload fills.
        """
        limit, first_count = self.transfers.limit, self.blob.header.code.data_shards + 1
        remaining_bytes = sum(
            job.link_bytes - transfer.delivered_bytes
            for other, transfer in job.running.items()
            if other.part < first_count <= source.part and not transfer.is_late
        )
        is_link_full = limit.sustained_rate >= MIN_BUSY_FRACTION * limit.peak_byte_rate
        lead_bytes = max(
            LAST_SHARDS_LEAD_SECONDS * limit.peak_byte_rate, limit.get_min_bytes(TrafficClass.OWN)
        )
        return UPDATE_SECONDS if is_link_full and remaining_bytes > lead_bytes else 0.0

    def _probe_silent_regions(self, config: Config, node_ids: Iterable[int]) -> None:
        """`node_ids` were asked, and sent no error.

        Liars can feign a silent region, so each of its nodes is avoided only until it answers a probe.
        """
        counts = Counter(config.node_owners[node_id].region for node_id in node_ids)
        for receipt in self.receipts.values():
            del counts[config.node_owners[receipt.node_id].region]
        for node_id, node in config.nodes.items():
            if node.state == "active" and counts[config.node_owners[node_id].region] >= MIN_SILENT_NODES:
                self.transfers.health.expect_reply(node.endpoint, asyncio.get_running_loop().time())
                start_background_task(probe_holder(self.transfers, node.endpoint))

    async def _forward_shards(self, config: Config) -> None:
        if (forward := self.forward) is None:
            return
        self.forward, stored, node_ids = None, self._stored_indexes or {}, self.plan_holders(config)
        header, holders, tried = self.blob.header, dict[int, StorageNode](), set(node_ids)
        for node_id in sorted(node_ids, key=lambda item: not stored.get(item)):
            free_indexes = [index for index in range(header.code.shard_count) if index not in holders]
            index = min(stored.get(node_id, set()).intersection(free_indexes) or free_indexes)
            holders[index] = config.nodes[node_id]

        def replace_holder(index: int) -> bool:
            """A holder with the pieces of an earlier call keeps its shard, and gets the rest directly."""
            ranking = rank_upload_nodes(config, self.consortium_id, header.round_id, header.member)
            failure_counts = count_by_owner(
                config, tried.difference(item.node_id for item in holders.values())
            )
            failure_counts[config.node_owners[holders[index].node_id].name] += 1
            untried = [item for item in self._rank_candidates(config, ranking) if item not in tried]
            untried.sort(key=lambda item: failure_counts[config.node_owners[item].name])
            others = [node.node_id for key, node in holders.items() if key != index]
            if index not in stored.get(holders[index].node_id, ()):
                for node_id in select_nodes(config, self.storage, others, untried, 1):
                    tried.add(node_id)
                    holders[index] = config.nodes[node_id]
                    return True
            return False

        receipts = await forward(holders, replace_holder)
        # The direct transfers continue on the same nodes.
        self._stored_indexes = stored | {node.node_id: {index} for index, node in holders.items()}
        for index, receipt in receipts.items():
            with suppress(FedvaultError):
                await self._add_receipt(config, holders[index].node_id, index, receipt)

    async def _check_refusals(self, has_refusal: asyncio.Event) -> None:
        while await has_refusal.wait():
            has_refusal.clear()
            if self.check_refusal:
                await run_without_stage(self.check_refusal())

    async def complete(self, config: Config) -> tuple[Receipt, ...]:
        """Return a valid receipt for every shard.

        Raise UnavailableError when no candidate is left, or the error of `check_refusal`.
        """
        self.discard_invalid_receipts(config)
        await self._renew_receipts(config)
        await self._forward_shards(config)
        header, errors, has_refusal = self.blob.header, dict[Source, FedvaultError](), asyncio.Event()

        def record_error(source: Source, error: FedvaultError) -> None:
            errors[source] = error
            self.transfers.record_failure(source.peer)
            if isinstance(error, RefusedError | InvalidInputError):
                has_refusal.set()

        size = Geometry(header).shard_bytes
        ranking = rank_upload_nodes(config, self.consortium_id, header.round_id, header.member)
        default_holders = select_nodes(config, self.storage, (), ranking, header.code.shard_count)
        ranking = self._rank_candidates(config, ranking)
        early_readers = self._list_early_readers(config, default_holders)
        ranking.sort(key=lambda node_id: node_id not in early_readers)
        list_sources = partial(self._list_sources, config, ranking, default_holders)
        job = Job(
            header.code.shard_count - len(self.receipts),
            size,
            list_sources,
            uses_link=self.uses_own_link,
            ignores_limit=self.is_parallel,
            is_excused=self.is_excused,
            is_resumed=self._is_resumed,
            slack_round_trips=SLOW_START_ROUND_TRIPS,
            is_withdrawn=lambda source: early_readers.get(_get_node_id(source), False),
        )
        if not self.is_parallel:
            job.admit = self._admit_shard
        await wait_for_first(
            self.transfers.run_job(job, partial(self._store_shard, config), record_error),
            self._check_refusals(has_refusal),
        )
        if len(self.receipts) < header.code.shard_count:
            raise self._create_error(list(errors.values()))
        self._probe_silent_regions(config, map(_get_node_id, job.tried - errors.keys()))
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
