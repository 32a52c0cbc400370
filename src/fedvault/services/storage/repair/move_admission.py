"""The check that a repaired shard belongs to a move that is due, and that its sender may commit."""

import asyncio
from collections import defaultdict

from fedvault.errors import RefusedError
from fedvault.formats.blobs import ReceiptClaim
from fedvault.formats.config import Config, Endpoint, Identity
from fedvault.formats.requests import BlobQuery, RunQuery
from fedvault.formats.state import BlobEntry
from fedvault.formats.storage_requests import StoreRepairedShard
from fedvault.ledger.storage import repair
from fedvault.ledger.storage.repairers import select_repairers
from fedvault.remote.ledger_client import HEDGE_SECONDS
from fedvault.runtime.tasks import run_with_timeout, set_stage
from fedvault.services.storage.assignments import get_position
from fedvault.services.storage.node import NodeContext

ADMISSION_TIMEOUT_SECONDS = 15.0
# The checks of moves in progress. A further upload waits.
MAX_QUERIES_PER_ORGANIZATION = 4


def is_move_due(
    config: Config, entry: BlobEntry, claim: ReceiptClaim, sender_name: str, node_id: int, period: int
) -> bool:
    """Return whether the node `sender_name` may move the shard of `claim` to the node `node_id`.

    `entry` may be malformed. The caps are not checked: they can depend on the sender's other moves.
    """
    if len(entry.holders) != len(entry.generations) or not config.nodes.keys() >= {
        *entry.holders,
        *entry.former_holders,
    }:
        return False
    shard_indexes = repair.find_movable_shards(config, entry)
    repairers = {config.nodes[item].name: item for item in select_repairers(config, entry, shard_indexes)}
    return (
        claim.shard_index in shard_indexes
        and claim == repair.create_move_claim(config, entry, claim.shard_index)
        and sender_name in repairers
        and node_id not in entry.holders
        and config.node_owners[node_id].name
        not in repair.find_excluded_members(config, entry, repairers[sender_name], period)
    )


class MoveAdmission:
    """A storage node's check of the repaired shards that it is offered.

    Checks moves against a validator's entry, because a node has only the entries of its own blobs.

    One validator of another member than the sender suffices: a false entry costs only the sender's quota.
    """

    def __init__(self, node: NodeContext) -> None:
        self._node = node
        self._query_slots: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_QUERIES_PER_ORGANIZATION)
        )

    async def _ask_validators(self, peer: Identity, request: StoreRepairedShard) -> None:
        node, replica, claim = self._node, self._node.replica, request.claim

        async def confirm_move(endpoint: Endpoint, wait_ms: int) -> BlobEntry | None:
            validator = replica.config.identities.get(endpoint.public_key)
            if validator is None or validator.organization == peer.organization:
                return None
            query = RunQuery(BlobQuery(*get_position(claim.blob.header)), replica.state.record_count)
            entry: BlobEntry | None = await node.ledger.validators.call(endpoint, query, BlobEntry | None)
            if entry is None or not is_move_due(
                replica.config, entry, claim, peer.name, node.node_id, replica.state.period
            ):
                raise RefusedError(
                    f"{peer.name} may not move shard_index={claim.shard_index} "
                    f"with generation={claim.generation} to this node"
                )
            return entry

        set_stage("checking the move with the validators")
        async with self._query_slots[peer.organization]:
            await node.follower.wait_for_height(request.min_height, None)
            await node.ledger.validators.ask_any(confirm_move, HEDGE_SECONDS)

    async def check_move(self, peer: Identity, request: StoreRepairedShard) -> None:
        """Raise RefusedError if f + 1 validators contradict the move, and UnavailableError on a timeout."""
        if peer.role != "storage":
            raise RefusedError(f"{peer.name} may not upload a repaired shard")
        await run_with_timeout(self._ask_validators(peer, request), ADMISSION_TIMEOUT_SECONDS)
