"""When the store will refuse updates. `storage status`, `doctor`, the alert and the page share this rule.

The growth comes from the ledger, and the room from the nodes' own claims. The forecast assumes that every
unfinished task continues now, so a pause neither improves it nor ends its alert.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise
from statistics import fmean, median

import msgspec
from rich.filesize import decimal

from fedvault.client.queries.store_capacity import compute_store_room, has_enough_slots
from fedvault.client.session import Session
from fedvault.formats.config import Config
from fedvault.formats.plans import parse_plan
from fedvault.formats.requests import MAX_USAGE_ROUNDS, RoundUsage, UsageQuery
from fedvault.formats.round_ids import build_round_id, describe_task
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.remote.status_probes import Probe, list_servers, probe_servers
from fedvault.runtime.tasks import gather_all
from fedvault.runtime.text import format_duration

SECONDS_PER_DAY = 86_400
WARNING_SECONDS = 28 * SECONDS_PER_DAY
# A few quick rounds of a trial say nothing about the next weeks. So a warning looks ahead at most this
# multiple of the time that a task's rounds have taken.
MAX_EXTRAPOLATION_FACTOR = 100
MIN_ROUND_SECONDS = 0.001
MAX_CLAIMED_BYTES = 2.0**60
TOO_FEW_REPORTS_MESSAGE = "too few storage nodes report their free space"


@dataclass(frozen=True, slots=True)
class TaskDemand:
    """What a task's rounds add to the store from the start of its current round, `round_number`.

    `round_count` is infinite without a `last_round`. `stored_bytes` of the current round are already stored.
    """

    task: str
    round_number: int
    round_count: float
    round_bytes: float
    round_seconds: float
    stored_bytes: float = 0.0


class StorageForecast(msgspec.Struct, frozen=True):
    """When `submit` will fail with `no_capacity`.

    `remaining_seconds` is None if all tasks finish before then. `full_rounds` has the first round that does
    not fit, for each task that is then unfinished. `is_imminent` raises the condition `store_filling_up`.
    `is_archived` means that enough nodes move old shards to archives for the store never to be full.
    """

    room_bytes: int
    bytes_per_day: int
    remaining_seconds: float | None = None
    full_rounds: dict[str, int] = {}
    is_imminent: bool = False
    is_archived: bool = False


def estimate_demand(head: Head, usage: Sequence[RoundUsage]) -> TaskDemand | None:
    """`usage` has the recent ended rounds of the task that `head` selects. None if it will store nothing."""
    current, config = head.state.round, head.config
    if head.state.is_finished or not usage:
        return None
    if rounds := [item for item in usage if item.round_number]:
        round_bytes = fmean(item.byte_count for item in rounds)
        blob_bytes = sum(item.byte_count for item in rounds) / sum(item.blob_count for item in rounds)
    else:
        blob_bytes = usage[0].byte_count
        round_bytes = blob_bytes * (len(config.trainers) + 1)
    closes = [(item.round_number, item.close_time_ms / 1000) for item in rounds if item.close_time_ms]
    intervals = [(end - start) / (last - first) for (first, start), (last, end) in pairwise(closes)]
    # A pause raises the mean but not the median. The mean is the lower one if most rounds reach their
    # deadline and some close early.
    intervals = [seconds for seconds in intervals if seconds >= 0] or [config.rounds.deadline_seconds]
    last_round = parse_plan(config.task.plan).last_round
    return TaskDemand(
        head.state.task,
        current.number,
        math.inf if last_round is None else max(last_round + 1 - current.number, 1),
        round_bytes,
        max(min(median(intervals), fmean(intervals)), MIN_ROUND_SECONDS),
        min(blob_bytes * len(current.updates), round_bytes),
    )


def _read_claimed_bytes(gauges: Mapping[str, float], key: str) -> float:
    value = gauges.get(key, 0.0)
    return min(value, MAX_CLAIMED_BYTES) if value > 0 else 0.0


def read_node_rooms(config: Config, probes: Iterable[Probe]) -> dict[int, float]:
    """Return the bytes of updates that each active node still takes, if it reports them.

    A member's nodes on one filesystem divide its free space. Another member's `disk_id` has no effect.
    """
    node_ids = {node.name: node_id for node_id, node in config.nodes.items() if node.state == "active"}
    reports = [
        (node_ids[probe.server.name], (probe.server.member, status.gauges.get("disk_id")), status.gauges)
        for probe in probes
        if probe.server.name in node_ids and (status := probe.status) and "room_bytes" in status.gauges
        if probe.server.role == "storage" and not status.disk_fault
    ]
    node_counts = Counter(disk for _, disk, _ in reports)
    return {
        node_id: min(
            _read_claimed_bytes(gauges, "room_bytes"),
            _read_claimed_bytes(gauges, "disk_room_bytes") / max(node_counts[disk], 1),
        )
        for node_id, disk, gauges in reports
    }


def find_archiving_nodes(config: Config, probes: Iterable[Probe]) -> set[int]:
    """Return the nodes that claim a working archive, which keeps half of their room free."""
    names = {
        probe.server.name for probe in probes if probe.status and probe.status.gauges.get("is_archiving")
    }
    return {node_id for node_id, node in config.nodes.items() if node.name in names}


def _compute_fill_seconds(demands: Sequence[TaskDemand], room_bytes: float) -> float | None:
    """Return when the tasks have added `room_bytes`, or None if they all finish before."""
    running = sorted(demands, key=lambda item: item.round_count * item.round_seconds)
    while running:
        seconds = room_bytes / sum(item.round_bytes / item.round_seconds for item in running)
        first = running.pop(0)
        if seconds < first.round_count * first.round_seconds:
            return max(seconds, 0.0)
        room_bytes -= first.round_count * first.round_bytes
    return None


def compute_forecast(
    config: Config,
    node_rooms: Mapping[int, float],
    demands: Sequence[TaskDemand],
    archiving_nodes: Collection[int] = (),
) -> StorageForecast | None:
    """Return None if the nodes of `node_rooms` could not hold a blob even with empty disks."""
    if not has_enough_slots(config, list(node_rooms)):
        return None
    room_bytes = compute_store_room(config, node_rooms)
    bytes_per_day = sum(item.round_bytes / item.round_seconds for item in demands) * SECONDS_PER_DAY
    if unlimited := dict.fromkeys(node_rooms.keys() & archiving_nodes, MAX_CLAIMED_BYTES):
        archived_bytes = compute_store_room(config, {**node_rooms, **unlimited})
        if archived_bytes >= MAX_CLAIMED_BYTES:
            return StorageForecast(round(room_bytes), round(bytes_per_day), is_archived=True)
        room_bytes = archived_bytes
    seconds = _compute_fill_seconds(demands, room_bytes + sum(item.stored_bytes for item in demands))
    if seconds is None:
        return StorageForecast(round(room_bytes), round(bytes_per_day))
    full_rounds = {
        item.task: item.round_number + int(seconds / item.round_seconds)
        for item in demands
        if seconds < item.round_count * item.round_seconds
    }
    remaining_seconds = _compute_fill_seconds(demands, room_bytes) or 0.0
    observed_seconds = max((item.round_number - 1) * item.round_seconds for item in demands)
    is_imminent = remaining_seconds <= min(WARNING_SECONDS, MAX_EXTRAPOLATION_FACTOR * observed_seconds)
    return StorageForecast(
        round(room_bytes), round(bytes_per_day), remaining_seconds, full_rounds, is_imminent
    )


def describe_forecast(forecast: StorageForecast | None) -> str:
    if forecast is None:
        return TOO_FEW_REPORTS_MESSAGE
    room = f"the store has room for {decimal(forecast.room_bytes)}"
    if forecast.is_archived:
        return f"{room} on its disks, and old shards move to archives"
    if forecast.remaining_seconds is None:
        return f"{room}, which suffices for all planned rounds"
    rounds = ", ".join(
        f"round {number:,}{describe_task(task)}" for task, number in forecast.full_rounds.items()
    )
    return (
        f"{room}; at {decimal(forecast.bytes_per_day)} a day, it is full in "
        f"{format_duration(forecast.remaining_seconds)}, in {rounds}"
    )


class DemandReader:
    """The source of the tasks' demands. It keeps each task's usage until another round has ended."""

    def __init__(self, ledger: LedgerClient) -> None:
        self._ledger = ledger
        self._usage: dict[str, tuple[int, list[RoundUsage]]] = {}

    async def _fetch_demand(self, head: Head) -> TaskDemand | None:
        task, end_round = head.state.task, head.state.round.number
        cached_round, usage = self._usage.get(task, (0, []))
        if cached_round != end_round:
            numbers = range(end_round)[-MAX_USAGE_ROUNDS:]
            query = UsageQuery(build_round_id(task, numbers.start), len(numbers))
            usage = await self._ledger.run_query(query, list[RoundUsage], head) if numbers else []
            self._usage[task] = end_round, usage
        return estimate_demand(head, usage)

    async def fetch_demands(self, head: Head) -> list[TaskDemand]:
        return [item for item in await gather_all(map(self._fetch_demand, head.list_tasks())) if item]


async def forecast_storage(
    config: Config, probes: Sequence[Probe], demands: Sequence[TaskDemand]
) -> StorageForecast | None:
    """`probes` must have checked the disks."""
    rooms, archiving_nodes = read_node_rooms(config, probes), find_archiving_nodes(config, probes)
    return await asyncio.to_thread(compute_forecast, config, rooms, demands, archiving_nodes)


async def fetch_forecast(session: Session) -> StorageForecast | None:
    head = await session.ledger.read_barrier()
    nodes = (server for server in list_servers(head.config) if server.role == "storage")
    probes, demands = await asyncio.gather(
        probe_servers(session.query_pool, nodes, checks_disk=True),
        DemandReader(session.ledger).fetch_demands(head),
    )
    return await forecast_storage(head.config, probes, demands)
