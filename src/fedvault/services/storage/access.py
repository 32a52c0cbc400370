"""Who may get a blob's ciphertext from this node."""

import asyncio
from collections import defaultdict

from fedvault.errors import RefusedError
from fedvault.formats.blobs import Blob
from fedvault.formats.config import Config, Identity
from fedvault.formats.encoding import Tag
from fedvault.formats.signatures import is_signature_valid
from fedvault.formats.storage_requests import DamageReport, RebuildShard
from fedvault.ledger.storage.repair import find_movable_shards
from fedvault.ledger.storage.repairers import select_repairers
from fedvault.remote.keyring import fetch_auditor_access, needs_auditor_approval
from fedvault.runtime.tasks import run_with_timeout
from fedvault.services.storage.assignments import Assignment, get_position
from fedvault.services.storage.cache import is_in_use
from fedvault.services.storage.node import QUERY_TIMEOUT_SECONDS, NodeContext
from fedvault.shards.errors import describe_blob

# A refusal may come from a replica that is a moment behind the peer's.
STATE_WAIT_SECONDS = 2.0


def _is_repair_due(node: NodeContext, repairer_name: str, blob: Blob, report: DamageReport | None) -> bool:
    """Return whether the node `repairer_name` may rebuild the shard of `report` or, without a report, the
    shards that have to move.
    """
    config, entry = node.replica.config, node.database.find_entry(blob)
    if entry is None:
        return False
    repairer_id = next((item for item in entry.holders if config.nodes[item].name == repairer_name), None)
    shard_indexes = find_movable_shards(config, entry)
    if report is not None:
        if report.shard_index >= len(entry.holders):
            return False
        holder = config.nodes[entry.holders[report.shard_index]]
        claim = (blob, report.shard_index, repairer_id)
        if not (holder.state != "lost" or holder.is_temporarily_lost) or not is_signature_valid(
            holder.endpoint.public_key, Tag.DAMAGE, node.consortium_id, claim, report.signature
        ):
            return False
        shard_indexes = [report.shard_index]
    return repairer_id in select_repairers(config, entry, shard_indexes)


def _may_read(node: NodeContext, peer: Identity, blob: Blob, report: DamageReport | None) -> bool:
    if peer.role == "storage":
        return _is_repair_due(node, peer.name, blob, report)
    header, name = blob.header, peer.organization
    if peer.role == "auditor" or (peer.role, name) == ("member", header.member):
        return True
    if head := node.replica.find_any_task(header.task):
        match peer.role:
            case "member":
                return name in head.config.trainers and (
                    header.is_model
                    or head.config.update_readers == "members"
                    or node.replica.is_masked_round(header.task, header.round_number)
                )
            case "aggregator":
                # A replica that knows a new aggregator has reached the round of its appointment.
                return name in head.config.active_aggregators and is_in_use(blob, node.replica.state)
    return False


async def authorize_read(node: NodeContext, peer: Identity, blob: Blob, report: DamageReport | None) -> None:
    """Raise RefusedError unless `peer` may read `blob`.

    The header is the reader's claim here. A shard is served only if its shard root commits to it.
    """
    timeout = STATE_WAIT_SECONDS if peer.role == "storage" or blob.header.is_model else 0
    if not await node.follower.wait_until(lambda: _may_read(node, peer, blob, report), timeout):
        raise RefusedError(f"{peer.name} may not read {describe_blob(blob.header)}")


class AuditorApprovals:
    """The auditors that may read each finished task. Only the validators have that history."""

    def __init__(self, node: NodeContext) -> None:
        self._node = node
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        # By task and auditor. Only an admission ends an approval, and it replaces the config.
        self._approved_configs: dict[tuple[str, str], Config] = {}

    async def check_approval(self, name: str, task: str) -> None:
        """Raise FedvaultError unless the auditor `name` may read `task`."""
        node = self._node
        if (head := node.replica.find_any_task(task)) is None or not needs_auditor_approval(head):
            return
        async with self._locks[name]:
            if self._approved_configs.get((task, name)) is (config := node.replica.config):
                return
            query = fetch_auditor_access(node.ledger, node.replica.find_any_task(task) or head)
            if name not in (await run_with_timeout(query, QUERY_TIMEOUT_SECONDS)).approved:
                raise RefusedError(f"{name} may not read {task!r}: its participants have not approved that")
            self._approved_configs[task, name] = config


async def authorize_rebuild(node: NodeContext, peer: Identity, request: RebuildShard) -> Assignment:
    """Return this node's assignment if it may rebuild that shard, and `peer` holds it; raise RefusedError."""

    def find_assignment() -> Assignment | None:
        nodes = node.replica.config.nodes
        if not _is_repair_due(node, nodes[node.node_id].name, request.blob, request.report):
            return None
        assignment = node.database.find_assignment(get_position(request.blob.header))
        is_holder = (
            assignment and nodes[assignment.entry.holders[request.report.shard_index]].name == peer.name
        )
        return assignment if is_holder else None

    await node.follower.wait_until(lambda: find_assignment() is not None, STATE_WAIT_SECONDS)
    if (assignment := find_assignment()) is None:
        raise RefusedError(
            f"this node may not rebuild shard_index={request.report.shard_index} "
            f"of {describe_blob(request.blob.header)} for {peer.name}"
        )
    return assignment
