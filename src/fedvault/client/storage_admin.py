"""An operator's requests to locate shards, scrub nodes and change their states."""

import asyncio
from collections.abc import Callable, Sequence

import msgspec

from fedvault.client.session import Session
from fedvault.errors import FedvaultError, InvalidInputError, RefusedError
from fedvault.formats import storage_requests as storage
from fedvault.formats.config import Config, StorageNode
from fedvault.formats.encoding import Tag
from fedvault.formats.repair import NodeState, NodeStateChange, NodeStateRecord
from fedvault.remote.blob_lookup import check_stored, locate_blob
from fedvault.runtime.tasks import gather_all, set_stage

SCRUB_POLL_MS = 1000
SCRUB_TIMEOUT_SECONDS = 30.0
SCRUB_RETRY_SECONDS = 0.5


class ShardLocation(msgspec.Struct, frozen=True):
    index: int
    node: str
    member: str
    region: str
    state: NodeState
    generation: int


class ScrubResult(msgspec.Struct, frozen=True):
    node: str
    checked_count: int
    damaged_count: int
    repaired_count: int


class NodeStateResult(msgspec.Struct, frozen=True):
    """The result of a change of a storage node's state.

    `ledger_index` is None if the node already had the state.
    """

    node: str
    state: NodeState
    ledger_index: int | None


def find_node(config: Config, name: str) -> StorageNode:
    for node in config.nodes.values():
        if node.name == name:
            return node
    raise InvalidInputError(f"no storage node is named {name!r}; `fedvault storage status --all` lists them")


async def locate_shards(session: Session, round_number: int, member: str) -> list[ShardLocation]:
    """Return the current holders of the member's update or, for MODEL_MEMBER, of the round's model."""
    head, entry = await locate_blob(session.ledger, round_number, member)
    check_stored(entry)
    while not set(entry.holders) <= head.config.nodes.keys():
        head = await session.ledger.read_barrier()
    locations = []
    for index, node_id in enumerate(entry.holders):
        node, owner = head.config.nodes[node_id], head.config.node_owners[node_id]
        locations.append(
            ShardLocation(index, node.name, owner.name, owner.region, node.state, entry.generations[index])
        )
    return locations


async def scrub_nodes(
    session: Session, names: Sequence[str] = (), on_progress: Callable[[int, int], None] | None = None
) -> list[ScrubResult]:
    """Verify every shard of the named nodes, by default the member's own, and wait for their repairs.

    `on_progress` is called with the checked and the total shard count.
    """
    config = (await session.ledger.read_barrier()).config
    nodes = [find_node(config, name) for name in dict.fromkeys(names)]
    if not names:
        if (member := config.members_by_name.get(session.home.name)) is None:
            raise InvalidInputError(f"{session.home.name!r} has no storage nodes; name one with --node")
        nodes = [node for node in member.storage_nodes if node.state != "lost"]
    set_stage("scrubbing")
    reports: dict[str, storage.ScrubReport] = {}

    async def scrub_node(node: StorageNode) -> ScrubResult:
        report = None
        while report is None or not report.is_complete:
            request = storage.RunScrub(report.scrub_id if report else None, SCRUB_POLL_MS)
            try:
                report = reports[node.name] = await session.pool.call(
                    node.endpoint, request, storage.ScrubReport, timeout=SCRUB_TIMEOUT_SECONDS
                )
            except FedvaultError as error:
                # Another scrub is in progress, or has replaced this one's report.
                if error.code not in ("no_capacity", "not_found"):
                    raise type(error)(f"{node.name}: {error}", error.code) from error
                report = None
                await asyncio.sleep(SCRUB_RETRY_SECONDS)
            if on_progress:
                items = reports.values()
                on_progress(
                    sum(item.checked_count for item in items), sum(item.shard_count for item in items)
                )
        return ScrubResult(node.name, report.checked_count, report.damaged_count, report.repaired_count)

    return await gather_all(map(scrub_node, nodes))


async def set_node_state(session: Session, name: str, state: NodeState) -> NodeStateResult:
    """Commit the state of one of the member's own nodes, signed with its admin key.

    The node then stays in that state, also if it was about to reinstate itself.
    """
    while True:
        config = (await session.ledger.read_barrier()).config
        node = find_node(config, name)
        owner = config.node_owners[node.node_id]
        if owner.name != session.home.name:
            raise RefusedError(
                f"{name} belongs to {owner.name!r}, and this is the home of {session.home.name!r}"
            )
        if node.state == state and not node.is_temporarily_lost:
            return NodeStateResult(name, state, None)
        if (node.state, state) == ("lost", "draining"):
            raise RefusedError(f"{name} is lost, so its shards are already being rebuilt elsewhere")
        change = NodeStateChange(node.node_id, state, owner.sequence)
        key = session.home.load_signing_key("admin", owner.admin_key)
        record = NodeStateRecord(change, key.sign(Tag.NODE_STATE, session.genesis.consortium_id, change))
        try:
            return NodeStateResult(name, state, (await session.ledger.submit_record(record)).ledger_index)
        except RefusedError as error:
            # Another change by this member took the sequence number.
            if error.code != "replay":
                raise
