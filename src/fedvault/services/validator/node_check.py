"""Whether a reported storage node is at fault: not ready, or without a shard that it could rebuild."""

from collections import deque
from contextlib import suppress

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.state import BlobEntry, RoundState
from fedvault.formats.storage_requests import BlobName
from fedvault.ledger.chain import Ledger
from fedvault.ledger.placement import count_by_owner
from fedvault.ledger.prover import read_record_block
from fedvault.ledger.tables import Table, build_key
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import find_confirming_holders, probe_node
from fedvault.remote.parity_checks import find_unproven_holders

# Blobs whose repair one member can block count only if they have this many different senders.
REQUIRED_SENDER_COUNT = 2
# With 4 members, one blob shows a failure, and up to 3 more exclude the other members as its cause.
MAX_REPORTS_PER_ORGANIZATION = 4


class NodeCheck:
    """A validator's repeated check of one node.

    Only each organization's latest reports are kept, so false ones displace no others and cost bounded work.
    """

    def __init__(self, ledger: Ledger, pool: ConnectionPool, node_id: int) -> None:
        self._ledger, self._pool, self._node_id = ledger, pool, node_id
        self._consortium_id = ledger.genesis.consortium_id
        self._reported_blobs: dict[str, deque[BlobName]] = {}
        self._missing_blobs: list[BlobName] = []
        # Each of `_possible_liars` could have falsified the parity checks of all `_unproven_blobs`.
        self._unproven_blobs: list[BlobName] = []
        self._possible_liars: set[str] = set()

    @property
    def failed_blobs(self) -> list[BlobName]:
        """The blobs that counted against the node in the latest check."""
        return self._missing_blobs + self._unproven_blobs

    @property
    def is_undecided(self) -> bool:
        return bool(self._reported_blobs or self._unproven_blobs)

    def add_report(self, organization: str, name: BlobName | None) -> None:
        names = self._reported_blobs.setdefault(organization, deque(maxlen=MAX_REPORTS_PER_ORGANIZATION))
        if name and name not in names:
            names.append(name)

    def _find_consistent_blob(self, name: BlobName) -> BlobEntry | None:
        """Return the entry of a model or of a round's input, whose encoding the aggregators have checked.

        Nobody can rebuild a lost shard of an inconsistent blob, so its absence is no evidence against a node.
        """
        ledger = self._ledger
        ended = ledger.tables.get(build_key(Table.ROUND, name.round_id), RoundState)
        if ended is None or ended.end_index is None:
            return None
        block = read_record_block(ledger, ended.end_index)
        record = block.records[ended.end_index - block.header.first_index]
        inputs = record.attested.manifest.inputs if isinstance(record, ModelRecord) else ()
        if name.member not in (MODEL_MEMBER, *(item.member for item in inputs)):
            return None
        return ledger.tables.get(build_key(Table.BLOB, name.round_id, name.member), BlobEntry)

    async def _passes_probe(self, entry: BlobEntry | None) -> bool:
        node = self._ledger.head.config.nodes[self._node_id]
        with suppress(FedvaultError):
            await probe_node(self._pool, self._consortium_id, node, entry)
            return True
        return False

    async def _count_sources(self, entry: BlobEntry) -> tuple[int, int]:
        """Return the number of confirmed other shards, and the most of them that one other member holds."""
        config = self._ledger.head.config
        sources = await find_confirming_holders(self._pool, self._consortium_id, config, entry, self._node_id)
        counts = count_by_owner(config, sources)
        del counts[config.node_owners[self._node_id].name]
        return len(sources), max(counts.values(), default=0)

    async def _check_missing_shard(self, name: BlobName, entry: BlobEntry) -> bool:
        """Record a blob whose challenge the node failed, and return whether the node is now at fault."""
        if any(other.member == name.member for other in self._missing_blobs):
            return False
        source_count, max_member_count = await self._count_sources(entry)
        spare_count = source_count - entry.blob.header.code.data_shards
        if spare_count < 0:
            return False
        self._missing_blobs.append(name)
        # A member can confirm its shards here, and still refuse them to the repair.
        return spare_count >= max_member_count or len(self._missing_blobs) == REQUIRED_SENDER_COUNT

    async def _check_confirmed_shard(self, name: BlobName, entry: BlobEntry) -> bool:
        """Check the blob's parity, and return whether no one other member explains the node's failures."""
        failures = await find_unproven_holders(self._pool, self._ledger.head.config, entry)
        if (members := failures.get(self._node_id)) is None:
            return False
        if self._unproven_blobs:
            if members >= self._possible_liars:
                return False
            members &= self._possible_liars
        self._unproven_blobs.append(name)
        self._possible_liars = members
        return not members

    async def is_at_fault(self) -> bool:
        if not await self._passes_probe(None):
            return True
        candidates = [
            *self.failed_blobs,
            *(name for names in self._reported_blobs.values() for name in names),
        ]
        self._missing_blobs, self._unproven_blobs, self._reported_blobs = [], [], {}
        for name in dict.fromkeys(candidates):
            entry = self._find_consistent_blob(name)
            if entry is None or self._node_id not in entry.holders:
                continue
            is_confirmed = await self._passes_probe(entry)
            check_shard = self._check_confirmed_shard if is_confirmed else self._check_missing_shard
            if await check_shard(name, entry):
                return True
        return False
