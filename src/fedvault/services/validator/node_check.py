"""Whether a reported storage node is at fault: not ready, or without a shard that it could rebuild."""

from collections import deque
from contextlib import suppress

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.state import BlobEntry, RoundState
from fedvault.formats.storage_requests import BlobName
from fedvault.ledger.chain import Ledger
from fedvault.ledger.prover import read_record_block
from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.transition import find_finished_task
from fedvault.network.pool import ConnectionPool
from fedvault.remote.missing_shards import MissingShards
from fedvault.remote.node_probes import probe_node

MAX_REPORTS_PER_ORGANIZATION = 4


class NodeCheck:
    """A validator's repeated check of one node.

    Only each organization's latest reports are kept, so false ones displace no others and cost bounded work.
    """

    def __init__(self, ledger: Ledger, pool: ConnectionPool, public_key: bytes, node_id: int) -> None:
        self._ledger, self._pool, self._public_key, self._node_id = ledger, pool, public_key, node_id
        self._consortium_id = ledger.genesis.consortium_id
        self._reported_blobs: dict[str, deque[BlobName]] = {}
        # The blobs that counted against the node when it was last ready, the longest failing first.
        self.failed_blobs: list[BlobName] = []
        self.is_ready = True

    @property
    def is_undecided(self) -> bool:
        return bool(self._reported_blobs)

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

    def _may_demand_chunk(self, header: BlobHeader) -> bool:
        """No other holder can falsify a chunk, but it is ciphertext, so this member must be a reader."""
        config = self._ledger.head.config
        identity = config.identities.get(self._public_key)
        if identity is None or not header.is_model:
            return False
        if finished := find_finished_task(self._ledger.tables, header.task):
            config = config.add_task(finished.config)
        return identity.organization in config.for_task(header.task).trainers

    async def _passes_probe(self, entry: BlobEntry | None) -> bool:
        node = self._ledger.head.config.nodes[self._node_id]
        includes_chunk = entry is not None and self._may_demand_chunk(entry.blob.header)
        with suppress(FedvaultError):
            await probe_node(self._pool, self._consortium_id, node, entry, includes_chunk=includes_chunk)
            return True
        return False

    async def is_at_fault(self) -> bool:
        """While the node is not ready, `failed_blobs` and the reports wait for its return."""
        self.is_ready = await self._passes_probe(None)
        if not self.is_ready:
            return True
        candidates = [
            *self.failed_blobs,
            *(name for names in self._reported_blobs.values() for name in names),
        ]
        missing = MissingShards(self._pool, self._consortium_id, self._node_id)
        self.failed_blobs, self._reported_blobs = missing.blobs, {}
        for name in dict.fromkeys(candidates):
            entry = self._find_consistent_blob(name)
            if entry is None or self._node_id not in entry.holders or await self._passes_probe(entry):
                continue
            if await missing.add_blob(self._ledger.head.config, entry):
                return True
        return False
