"""The health of the store, from the nodes' reports and the validators' counts of blobs."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress
from itertools import islice
from statistics import median_high

import msgspec
from msgspec.structs import asdict, replace

from fedvault.client.session import Session
from fedvault.errors import FedvaultError
from fedvault.formats import storage_requests as storage
from fedvault.formats.config import Config, Declarer, Endpoint, StorageNode
from fedvault.formats.repair import NodeState
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.thresholds import compute_fault_limit
from fedvault.ledger.storage.placement import count_by_owner
from fedvault.ledger.tables import Table, build_key
from fedvault.remote.ledger_client import Head
from fedvault.remote.node_probes import OUTAGE_GAUGE
from fedvault.remote.status_probes import Probe, list_servers, probe_servers
from fedvault.runtime.tasks import gather_all, run_with_timeout, set_stage, start_tasks

REPORT_TIMEOUT_SECONDS = 8.0
SCAN_PAGE_TIMEOUT_SECONDS = 10.0
SCAN_RETRY_SECONDS = 0.5


class NodeStatus(msgspec.Struct, frozen=True):
    """The health of one storage node.

    The counts are None for a node that did not report. `suspected_by` nodes saw it fail a probe, and
    nodes of the members `parity_reporters` saw it fail a parity check. After an automatic declaration,
    `reinstatable_at` is its Unix time, from which the node may reinstate itself.
    """

    name: str
    member: str
    region: str
    state: NodeState
    is_reachable: bool
    suspected_by: int
    shard_count: int | None = None
    damaged_count: int | None = None
    used_bytes: int | None = None
    free_bytes: int | None = None
    is_full: bool | None = None
    disk_fault: str | None = None
    declared_by: Declarer | None = None
    reinstatable_at: float | None = None
    parity_reporters: tuple[str, ...] = ()


class RepairStatus(msgspec.Struct, frozen=True):
    """The progress of repair on all nodes.

    Pending shards are damaged, on a lost or draining node, or beyond the caps. A node that is only down,
    or whose archive is, causes none.

    `blocked_shard_count` of them have no active node that may take them.
    """

    pending_shard_count: int
    blocked_shard_count: int
    pending_bytes: int
    bytes_per_second: float
    remaining_seconds: float | None


class InvalidBlob(msgspec.Struct, frozen=True, order=True, omit_defaults=True):
    """A blob that contradicts its own shard root, if the nodes of the members `reporters` do not lie."""

    round: int
    member: str
    task: str = DEFAULT_TASK
    reporters: tuple[str, ...] = ()


class StorageStatus(msgspec.Struct, frozen=True):
    """The health of the whole store.

    `degraded_count` includes `unreadable_count`.
    """

    blob_count: int
    degraded_count: int
    unreadable_count: int
    missing_shard_count: int
    repair: RepairStatus
    invalid_blobs: list[InvalidBlob]
    nodes: list[NodeStatus]


async def _get_report(session: Session, node: StorageNode, head: Head) -> storage.NodeReport | None:
    with suppress(FedvaultError):
        request = storage.GetNodeReport(head.header.height)
        return await session.query_pool.call(
            node.endpoint, request, storage.NodeReport, timeout=REPORT_TIMEOUT_SECONDS
        )
    return None


def _create_scan_request(head: Head, reports: dict[int, storage.NodeReport]) -> storage.ScanBlobs:
    unavailable = [node_id for node_id in head.config.nodes if node_id not in reports]
    damaged: list[tuple[int, storage.BlobName]] = []
    counts = {node_id: max(item.damaged_count, len(item.damaged)) for node_id, item in reports.items()}
    for node_id in sorted(counts, key=counts.__getitem__):
        if len(damaged) + counts[node_id] > storage.MAX_LISTED_SHARDS:
            # The damaged shards are too many to list: the node is rebuilding an empty disk, and all its
            # shards count as missing.
            unavailable.append(node_id)
        else:
            damaged += [(node_id, name) for name in reports[node_id].damaged]
    return storage.ScanBlobs(storage.BlobName(0, ""), head.header.height, tuple(unavailable), tuple(damaged))


def _find_waiting_nodes(config: Config, probes: Iterable[Probe]) -> tuple[int, ...]:
    """Return the nodes that report shards as missing only because of an outage of their archive."""
    names = {
        probe.server.name
        for probe in probes
        if (status := probe.status)
        and status.gauges.get(OUTAGE_GAUGE)
        and not status.gauges.get("damaged_shard_count")
    }
    return tuple(node_id for node_id, node in config.nodes.items() if node.name in names)


async def _scan_validator(session: Session, endpoint: Endpoint, request: storage.ScanBlobs) -> Counter[str]:
    """Return the totals of one validator's pages, by field name."""
    totals: Counter[str] = Counter()
    while True:
        call = session.ledger.validators.call(endpoint, request, storage.HealthPage)
        counts = asdict(await run_with_timeout(call, SCAN_PAGE_TIMEOUT_SECONDS))
        first = counts.pop("next")
        totals.update(counts)
        if first is None:
            return totals
        start = build_key(Table.BLOB, first.round_id)
        remaining = tuple(
            item for item in request.damaged if build_key(Table.BLOB, item[1].round_id) >= start
        )
        request = replace(request, first=first, damaged=remaining)


async def _count_blobs(session: Session, config: Config, request: storage.ScanBlobs) -> Mapping[str, int]:
    """Return the totals of the member's own validator, or else the medians of 2f + 1 validators.

    The totals have no proof, but f validators cannot move a median out of the correct ones' range.
    """
    endpoints = config.validator_endpoints
    if own_endpoint := endpoints.get(session.home.name):
        with suppress(FedvaultError):
            return await _scan_validator(session, own_endpoint, request)

    async def scan_with_retries(endpoint: Endpoint) -> Counter[str]:
        while True:
            with suppress(FedvaultError):
                return await _scan_validator(session, endpoint, request)
            await asyncio.sleep(SCAN_RETRY_SECONDS)

    answer_count = 2 * compute_fault_limit(len(endpoints)) + 1
    async with start_tasks(*map(scan_with_retries, endpoints.values())) as tasks:
        answers = [await task for task in islice(asyncio.as_completed(tasks), answer_count)]
    return {name: median_high(answer[name] for answer in answers) for name in answers[0]}


def _create_node_status(
    config: Config, node: StorageNode, reports: Mapping[int, storage.NodeReport], disk_fault: str | None
) -> NodeStatus:
    owner, report = config.node_owners[node.node_id], reports.get(node.node_id)
    fields = ("shard_count", "damaged_count", "used_bytes", "free_bytes", "is_full") if report else ()
    history = node.loss_history if node.state == "lost" else None
    reporter_ids = (node_id for node_id, other in reports.items() if node.node_id in other.unproven_nodes)
    return NodeStatus(
        node.name,
        owner.name,
        owner.region,
        node.state,
        bool(report),
        sum(node.node_id in other.suspected_nodes for other in reports.values()),
        **{field: getattr(report, field) for field in fields},
        disk_fault=disk_fault,
        declared_by=history.declared_by if history else None,
        reinstatable_at=history.changed_ms / 1000 if history else None,
        parity_reporters=tuple(sorted(count_by_owner(config, reporter_ids))),
    )


def list_invalid_blobs(config: Config, reports: Mapping[int, storage.NodeReport]) -> list[InvalidBlob]:
    node_ids = defaultdict(list)
    for node_id, report in reports.items():
        for name in report.invalid:
            node_ids[name.round_number, name.member, name.task].append(node_id)
    return [
        InvalidBlob(*key, tuple(sorted(count_by_owner(config, items))))
        for key, items in sorted(node_ids.items())
    ]


async def get_storage_status(session: Session) -> StorageStatus:
    """Ask every node for its report, and validators to count the blobs that the reports affect."""
    head = await session.ledger.read_barrier()
    config = head.config
    set_stage("asking the storage nodes")
    asked = [node for node in config.nodes.values() if node.state != "lost"]
    replies, probes = await asyncio.gather(
        gather_all(_get_report(session, node, head) for node in asked),
        probe_servers(
            session.query_pool,
            (item for item in list_servers(config) if item.role == "storage"),
            checks_disk=True,
        ),
    )
    faults = {probe.server.name: probe.status.disk_fault for probe in probes if probe.status}
    reports = {node.node_id: report for node, report in zip(asked, replies, strict=True) if report}
    set_stage("counting blobs")
    request = replace(_create_scan_request(head, reports), waiting_nodes=_find_waiting_nodes(config, probes))
    totals = await _count_blobs(session, config, request)
    nodes = [
        _create_node_status(config, node, reports, faults.get(node.name)) for node in config.nodes.values()
    ]
    pending_bytes = totals["pending_bytes"]
    rate = sum(report.repair_rate for report in reports.values()) if pending_bytes else 0.0
    repair = RepairStatus(
        totals["pending_shard_count"],
        totals["blocked_shard_count"],
        pending_bytes,
        rate,
        pending_bytes / rate if rate else None,
    )
    return StorageStatus(
        totals["blob_count"],
        totals["degraded_count"],
        totals["unreadable_count"],
        totals["missing_shard_count"],
        repair,
        list_invalid_blobs(config, reports),
        nodes,
    )
