"""A validator's challenges of the shards that one storage node is reported to lack."""

import asyncio
from collections import deque
from contextlib import suppress

from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader
from fedvault.formats.config import Config, Identity
from fedvault.formats.repair import LossClaim, ShardLossClaim
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.state import BlobEntry, RoundState
from fedvault.formats.storage_requests import BlobName
from fedvault.ledger.budgets import SHARD_LOSSES
from fedvault.ledger.chain import Ledger
from fedvault.ledger.prover import read_record_block
from fedvault.ledger.storage.node_states import create_loss_claim
from fedvault.ledger.storage.repair import find_liable_member, select_substitute
from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.training.masked_rows import find_masked_round
from fedvault.ledger.transition import find_finished_task
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import (
    ARCHIVE_ERROR_PREFIX,
    OUTAGE_GAUGE,
    PROBE_TIMEOUT_SECONDS,
    find_confirming_holders,
    probe_node,
)
from fedvault.runtime.tasks import gather_all
from fedvault.services.validator.outage_grace import OutageGrace

MAX_REPORTS_PER_REPORTER = 4


class NodeCheck:
    """A validator's repeated check of one node.

    Each organization has a quota of reports for its nodes and one for its validator, so false ones displace
    no others and cost bounded work. A report stays until the node passes, or the shard moves or cannot move.
    The node can keep a report from its quorum, so the collection of votes for a node's report has a timeout.
    """

    def __init__(
        self,
        ledger: Ledger,
        pool: ConnectionPool,
        public_key: bytes,
        node_id: int,
        grace: OutageGrace | None = None,
    ) -> None:
        self._ledger, self._pool, self._public_key, self._node_id = ledger, pool, public_key, node_id
        self._consortium_id = ledger.genesis.consortium_id
        # Concurrent chunks would share the node's link, so that false reports could make them all time out.
        self._challenge_lock = asyncio.Lock()
        # By role and organization.
        self._reports: dict[tuple[str, str], deque[BlobName]] = {}
        self._failed_seconds: dict[BlobName, float] = {}
        # The queue of the failing blobs that nodes have reported, with the duration of each one's collection.
        self._collected_seconds: dict[BlobName, float] = {}
        # The shards that have failed for `lost_after_seconds`, and that the other holders could rebuild.
        self.overdue_claims: dict[BlobName, ShardLossClaim | LossClaim] = {}
        self._grace, self._claims_archive_outage = grace or OutageGrace(), False

    @property
    def has_reports(self) -> bool:
        return any(self._reports.values())

    def add_report(self, peer: Identity, name: BlobName) -> None:
        """A validator repeats the reports for which it needs votes. Nodes would displace theirs too early."""
        names = self._reports.setdefault(
            (peer.role, peer.organization), deque(maxlen=MAX_REPORTS_PER_REPORTER)
        )
        if peer.role == "validator" and name in names:
            names.remove(name)
        if name not in names and (peer.role == "validator" or len(names) < MAX_REPORTS_PER_REPORTER):
            names.append(name)

    def list_collected_blobs(self) -> list[BlobName]:
        """Return the failing blobs that nodes have reported, up to this validator's quota at the others."""
        return list(self._collected_seconds)[:MAX_REPORTS_PER_REPORTER]

    def _advance_collections(self, elapsed_seconds: float) -> None:
        """Drop the nodes' reports whose collection has timed out, and enqueue their new failing ones.

        The other validators need `lost_after_seconds` from the start of a collection. The timeout doubles it.
        """
        config = self._ledger.head.config
        node_reports = [names for (role, _), names in self._reports.items() if role == "storage"]
        for name in self.list_collected_blobs():
            self._collected_seconds[name] += elapsed_seconds
            if self._collected_seconds[name] > 2 * (
                config.storage.lost_after_seconds + PROBE_TIMEOUT_SECONDS
            ):
                del self._collected_seconds[name]
                for names in node_reports:
                    if name in names:
                        names.remove(name)
        reported = {name for names in node_reports for name in names}
        for name in self._failed_seconds:
            if name in reported:
                self._collected_seconds.setdefault(name, 0.0)

    def _find_consistent_blob(self, name: BlobName) -> BlobEntry | None:
        """Return the entry of a model or of a round's input, whose encoding the aggregators have checked.

        Nobody can rebuild a lost shard of an inconsistent blob, so a move would only damage another node.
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
        head, tables = self._ledger.head, self._ledger.tables
        config, identity = head.config, head.config.identities.get(self._public_key)
        if identity is None or not (
            header.is_model or find_masked_round(tables, header.round_id, head.state.record_count)
        ):
            return False
        if finished := find_finished_task(tables, header.task):
            config = config.add_task(finished.config)
        return identity.organization in config.for_task(header.task).trainers

    async def _find_probe_error(self, entry: BlobEntry | None) -> FedvaultError | None:
        node = self._ledger.head.config.nodes[self._node_id]
        includes_chunk = entry is not None and self._may_demand_chunk(entry.blob.header)
        try:
            status = await probe_node(
                self._pool, self._consortium_id, node, entry, includes_chunk=includes_chunk
            )
        except FedvaultError as error:
            return error
        if status:
            self._claims_archive_outage = bool(status.gauges.get(OUTAGE_GAUGE))
        return None

    async def passes_probe(self) -> bool:
        return await self._find_probe_error(None) is None

    def _excuse_failure(self, entry: BlobEntry, error: FedvaultError) -> bool:
        """Record a failed challenge, and return whether an outage of the node's archive excuses it.

        The node must blame the archive for this very shard, which it does not for damage on its disk.
        """
        head, now = self._ledger.head, asyncio.get_running_loop().time()
        return (
            self._grace.record_failure(now, head.config.storage.lost_after_seconds, head.state.record_count)
            and self._claims_archive_outage
            and ARCHIVE_ERROR_PREFIX in str(error)
            and self._grace.may_be_archived(entry)
        )

    def _find_claim(self, name: BlobName) -> ShardLossClaim | None:
        """Return None unless the node holds a shard of that blob, and the ledger would move it."""
        head, entry = self._ledger.head, self._find_consistent_blob(name)
        if entry and self._node_id in entry.holders:
            claim = ShardLossClaim(entry, entry.holders.index(self._node_id), head.state.epoch)
            with suppress(FedvaultError):
                select_substitute(self._consortium_id, head.config, claim, head.state.period)
                return claim
        return None

    async def _check_shard(self, name: BlobName, elapsed_seconds: float) -> None:
        claim, config = self._find_claim(name), self._ledger.head.config
        if name in self._failed_seconds and config.nodes[self._node_id].state != "active":
            # An owner can drain and reinstate its node at will, so that must pause the timer, not reset it.
            entry = self._find_consistent_blob(name)
            if entry and self._node_id in entry.holders:
                self.overdue_claims.pop(name, None)
                return None
        async with self._challenge_lock:
            error = await self._find_probe_error(claim.entry) if claim else None
        if claim is None or error is None or self._excuse_failure(claim.entry, error):
            return self._discard_blob(name)
        self._failed_seconds[name] = self._failed_seconds.get(name, -elapsed_seconds) + elapsed_seconds
        if self._failed_seconds[name] >= config.storage.lost_after_seconds:
            # An unreadable blob keeps its holders, whose owners may still restore their files.
            sources = await find_confirming_holders(
                self._pool, self._consortium_id, config, claim.entry, self._node_id
            )
            if len(sources) < claim.entry.blob.header.code.data_shards:
                return self._discard_blob(name)
            self.overdue_claims[name] = self._find_node_claim(claim, config) or claim

    def _find_node_claim(self, claim: ShardLossClaim, config: Config) -> LossClaim | None:
        """Return the claim against the whole node, if its member cannot pay for the move of `claim`.

        `config` precedes the failed challenge, so a reinstatement after that challenge voids the claim.
        """
        tables, period = self._ledger.tables, self._ledger.head.state.period
        member = find_liable_member(tables, config, claim)
        if member and not SHARD_LOSSES.get_balance(tables, period, member):
            with suppress(RefusedError):
                return create_loss_claim(config, claim.epoch, self._node_id)
        return None

    def _discard_blob(self, name: BlobName) -> None:
        self._failed_seconds.pop(name, None)
        self._collected_seconds.pop(name, None)
        self.overdue_claims.pop(name, None)
        for names in self._reports.values():
            if name in names:
                names.remove(name)

    async def check_shards(self, elapsed_seconds: float) -> None:
        """Challenge each reported shard, and add `elapsed_seconds` to the time of each that fails again."""
        reported = dict.fromkeys(name for names in self._reports.values() for name in names)
        for name in self._failed_seconds.keys() - reported.keys():
            self._discard_blob(name)
        await gather_all(self._check_shard(name, elapsed_seconds) for name in reported)
        self._advance_collections(elapsed_seconds)
