"""Counts of degraded and unreadable blobs, from the ledger's table of holders."""

from collections import defaultdict

from fedvault.formats.config import Config
from fedvault.formats.encoding import decode
from fedvault.formats.state import BlobEntry
from fedvault.formats.storage_requests import BlobName, HealthPage, ScanBlobs
from fedvault.ledger.config_rules import count_slots
from fedvault.ledger.storage.placement import select_nodes
from fedvault.ledger.storage.repair import (
    MAX_FORCED_DEPARTURES_PER_SLOT,
    find_exhausted_members,
    select_staying_holders,
)
from fedvault.ledger.store import LedgerStore
from fedvault.ledger.tables import Table, build_end_key, build_key
from fedvault.shards.geometry import Geometry

# A page blocks the validator's event loop, so it is kept to about 10 ms.
PAGE_SIZE = 2000


def _count_blocked_shards(
    config: Config, entry: BlobEntry, staying: list[int], active: set[int], period: int
) -> int:
    """Return how many pending shards have no node within the caps and the limit of departures."""
    if exhausted := find_exhausted_members(config, entry, period):
        active = {node_id for node_id in active if config.node_owners[node_id].name not in exhausted}
    pending_count = len(entry.holders) - len(staying)
    return pending_count - len(select_nodes(config, config.storage, staying, active, pending_count))


def scan_blobs(store: LedgerStore, config: Config, request: ScanBlobs, period: int = 0) -> HealthPage:
    lost = {node.node_id for node in config.nodes.values() if node.state == "lost"}
    active = {node.node_id for node in config.nodes.values() if node.state == "active"}
    slot_count = count_slots(config.members, config.storage.member_cap, config.storage.region_cap)
    unavailable = lost.union(request.unavailable_nodes)
    damaged, waiting = defaultdict(set), set(request.waiting_nodes)
    for node_id, name in request.damaged:
        damaged[name.round_id, name.member].add(node_id)
    start = build_key(Table.BLOB, request.first.round_id, request.first.member)
    rows = store.scan_values(start, build_end_key(Table.BLOB), PAGE_SIZE + 1)
    entries = [decode(value, BlobEntry) for _, value in rows]
    degraded_count = unreadable_count = missing_shard_count = pending_shard_count = pending_bytes = 0
    blocked_shard_count = 0
    stored = [entry for entry in entries[:PAGE_SIZE] if not entry.is_erased]
    for entry in stored:
        header = entry.blob.header
        staying = select_staying_holders(config, entry)
        missing, pending = unavailable.intersection(entry.holders), set(entry.holders).difference(staying)
        exceeds_caps = not active.isdisjoint(pending)
        if damaged_nodes := damaged.get((header.round_id, header.member)):
            missing |= damaged_nodes.intersection(entry.holders)
            pending |= damaged_nodes.intersection(entry.holders) - waiting
        may_be_blocked = (
            header.code.shard_count > slot_count
            or len(entry.former_holders) >= MAX_FORCED_DEPARTURES_PER_SLOT
        )
        blocked_count = _count_blocked_shards(config, entry, staying, active, period) if may_be_blocked else 0
        blocked_shard_count += blocked_count
        degraded_count += bool(missing or blocked_count or exceeds_caps)
        unreadable_count += len(missing) > header.code.parity_shards
        missing_shard_count += len(missing)
        if pending:
            pending_shard_count += len(pending)
            pending_bytes += len(pending) * Geometry(header).shard_bytes
    next_name = None
    if len(entries) > PAGE_SIZE:
        next_name = BlobName(entries[-1].blob.header.round_id, entries[-1].blob.header.member)
    return HealthPage(
        len(stored),
        degraded_count,
        unreadable_count,
        missing_shard_count,
        pending_shard_count,
        blocked_shard_count,
        pending_bytes,
        next_name,
    )
