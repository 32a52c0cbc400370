"""Whether a reported storage node is at fault: not ready, or without a shard that it could rebuild."""

from collections import Counter, deque
from contextlib import suppress

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.state import BlobEntry, RoundState
from fedvault.formats.storage_requests import BlobName
from fedvault.ledger.chain import Ledger
from fedvault.ledger.prover import read_record_block
from fedvault.ledger.tables import Table, build_key
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import find_confirming_holders, probe_node

# Blobs whose repair one member can block count only if they have this many different senders.
REQUIRED_SENDER_COUNT = 2


class NodeCheck:
    """A validator's repeated check of one node. `missing_blobs` counted against it in the latest one.

    Only each organization's latest reports are kept, so false ones displace no others and cost bounded work.
    """

    def __init__(self, ledger: Ledger, pool: ConnectionPool, node_id: int) -> None:
        self._ledger, self._pool, self._node_id = ledger, pool, node_id
        self._consortium_id = ledger.genesis.consortium_id
        self._reported_blobs: dict[str, deque[BlobName]] = {}
        self.missing_blobs: list[BlobName] = []

    @property
    def has_unchecked_reports(self) -> bool:
        return bool(self._reported_blobs)

    def add_report(self, organization: str, name: BlobName | None) -> None:
        names = self._reported_blobs.setdefault(organization, deque(maxlen=REQUIRED_SENDER_COUNT))
        if name and name not in names:
            names.append(name)

    def _find_consistent_blob(self, name: BlobName) -> BlobEntry | None:
        """Return the entry of a model or of a round's input, whose encoding the aggregators have checked.

        Nobody can rebuild a lost shard of an inconsistent blob, so its absence is no evidence against a node.
        """
        ledger = self._ledger
        ended = ledger.tables.get(build_key(Table.ROUND, name.round_number), RoundState)
        if ended is None or ended.end_index is None:
            return None
        block = read_record_block(ledger, ended.end_index)
        record = block.records[ended.end_index - block.header.first_index]
        inputs = record.attested.manifest.inputs if isinstance(record, ModelRecord) else ()
        if name.member not in (MODEL_MEMBER, *(item.member for item in inputs)):
            return None
        return ledger.tables.get(build_key(Table.BLOB, name.round_number, name.member), BlobEntry)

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
        counts = Counter(config.node_owners[node_id].name for node_id in sources)
        del counts[config.node_owners[self._node_id].name]
        return len(sources), max(counts.values(), default=0)

    async def is_at_fault(self) -> bool:
        if not await self._passes_probe(None):
            return True
        candidates = [
            *self.missing_blobs,
            *(name for names in self._reported_blobs.values() for name in names),
        ]
        self.missing_blobs, self._reported_blobs = [], {}
        for name in dict.fromkeys(candidates):
            entry = self._find_consistent_blob(name)
            if (
                entry is None
                or self._node_id not in entry.holders
                or any(other.member == name.member for other in self.missing_blobs)
                or await self._passes_probe(entry)
            ):
                continue
            source_count, max_member_count = await self._count_sources(entry)
            spare_count = source_count - entry.blob.header.code.data_shards
            if spare_count >= 0:
                self.missing_blobs.append(name)
                # A member can confirm its shards here, and still refuse them to the repair.
                if spare_count >= max_member_count or len(self.missing_blobs) == REQUIRED_SENDER_COUNT:
                    return True
        return False
