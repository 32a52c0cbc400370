"""A long ledger for a local cluster, built by the ledger's own rules in parallel.

Its records have placeholder signatures, under one real finalization. Every update is excluded, so that the
real model stays the parent. The shards are on nodes that never start, and on one node as sparse files.
"""

import os
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from dataclasses import replace as replace_fields
from itertools import islice
from multiprocessing import get_context

from msgspec.structs import replace

from fedvault.formats import merkle
from fedvault.formats.blobs import Blob, BlobHeader, Receipt, list_holders
from fedvault.formats.blocks import Block, CommitProof, QuorumCertificate
from fedvault.formats.config import DEFAULT_TASK, MAX_UPDATES_ROTATION_ROUNDS, KeyId
from fedvault.formats.encoding import Tag, decode, encode
from fedvault.formats.key_records import KeyGenerationRecord
from fedvault.formats.repair import Move, Relocation, RelocationRecord
from fedvault.formats.round_records import DecisionRecord, ModelRecord, TimedCloseRecord, UpdateRecord
from fedvault.formats.state import BlobEntry, State
from fedvault.formats.statements import (
    AttestedManifest,
    CertificationRequest,
    Exclusion,
    Manifest,
    Statement,
    ValidatorSignatures,
)
from fedvault.formats.thresholds import compute_quorum
from fedvault.home.directory import Home
from fedvault.ledger.access.readers import list_reader_keys
from fedvault.ledger.chain import Checkpoint, Ledger
from fedvault.ledger.executor import build_history_key
from fedvault.ledger.storage.placement import select_nodes
from fedvault.ledger.storage.repair import create_move_claim, select_new_holder
from fedvault.ledger.tables import Table, build_key
from fedvault.local_cluster.directory import ClusterDirectory
from fedvault.services.storage.assignments import AssignmentDatabase
from fedvault.services.storage.service import DATABASE_FILE_NAME
from fedvault.services.storage.shard_files import ShardFiles, ShardKey
from fedvault.services.validator.data_directory import DATABASE_NAME
from fedvault.services.validator.ledger_database import LedgerDatabase
from fedvault.shards.file_layout import compute_file_size
from fedvault.shards.keys import KEY_BYTES, build_group_key
from tests.support.blocks import begin_unchecked_transition
from tests.support.memory_store import MemoryStore

RECORDS_PER_BLOCK = 6
CERTIFICATES_PER_TASK = 5000
MAX_WORKER_COUNT = 12
CLOSE_TIME_MS = 1_800_000_000_000


class UncheckedLedger(Ledger):
    begin_transition = begin_unchecked_transition


def get_generation(round_number):
    """Return the generation of `updates` in that round, if only the ledger's own limit rotates it."""
    return (round_number - 1) // MAX_UPDATES_ROTATION_ROUNDS


def build_config(genesis, generation):
    """The secret follows from `generation`, so every worker builds the same config."""
    config, key_id = genesis.config, KeyId(DEFAULT_TASK, "updates", generation)
    if generation == 0:
        return config
    key = build_group_key(generation.to_bytes(KEY_BYTES), key_id, list_reader_keys(config, "updates"))
    return config.replace_group_key(config.get_group_key("updates"), key)


class SyntheticHistory:
    """The second half of each member's nodes is never started. `measured` is the node with the files."""

    def __init__(self, cluster, certificate_count, shard_file_count):
        self.cluster, self.member = ClusterDirectory(cluster.directory), cluster.members[0]
        self.certificate_count, self.shard_file_count = certificate_count, shard_file_count
        config, storage = self.genesis.config, self.genesis.config.storage
        self.stopped_ids = [
            node.node_id
            for item in config.members
            for node in item.storage_nodes[len(item.storage_nodes) // 2 :]
        ]
        self.holders = select_nodes(config, storage, (), self.stopped_ids, storage.code.shard_count)
        self.measured = config.node_owners[self.holders[0]].storage_nodes[0]
        stopped_names = {config.nodes[node_id].name for node_id in self.stopped_ids}
        self.running_names = [name for name in cluster.list_names() if name not in stopped_names]
        self.database_path = cluster.get_data_directory(cluster.list_names("validator")[0]) / DATABASE_NAME

    @property
    def genesis(self):
        return Home(self.cluster.get_member_home(self.member)).genesis

    def _load_key(self, member, key_name):
        return Home(self.cluster.get_member_home(member)).load_signing_key(key_name)

    def _create_round(self, genesis, files, round_state):
        config, number, parent = genesis.config, round_state.number, round_state.parent.fingerprint
        members, records = [member.name for member in config.members], []
        receipts = tuple(Receipt(node_id, bytes(64)) for node_id in (self.measured.node_id, *self.holders))
        for index, member in enumerate(members, number * len(members)):
            header = BlobHeader(number, member, genesis.update_shape, config.storage.code)
            blob = Blob(header, os.urandom(32))
            if has_file := index * self.shard_file_count % self.certificate_count < self.shard_file_count:
                path = files.get_path(ShardKey.from_blob(blob, 0, 0))
                path.parent.mkdir(exist_ok=True)
                with path.open("wb") as file:
                    file.truncate(compute_file_size(header))
            statement = Statement(
                blob, os.urandom(32), parent, genesis.spec_digest, get_generation(number), bytes(80)
            )
            selected = (receipts[0 if has_file else 1], *receipts[2:])
            records.append(
                UpdateRecord(CertificationRequest(statement, bytes(64), list_holders(selected)), selected)
            )
        signatures = dict.fromkeys(range(compute_quorum(len(members))), (bytes(64), CLOSE_TIME_MS))
        excluded = tuple(Exclusion(member, "non_finite") for member in members)
        manifest = Manifest(number, parent, config.rule, (), excluded, None)
        close = TimedCloseRecord.from_votes(number, 0, False, signatures)
        return [
            *records,
            close,
            DecisionRecord(manifest, ()),
            ModelRecord(AttestedManifest(manifest, ()), ()),
        ]

    def _execute_rounds(self, first_state, offset, round_count):
        """Return the encoded blocks, table rows and last state of the rounds from `offset` on.

        The state before them follows from `offset`. The headers lack only their links to earlier ones.
        """
        genesis = self.genesis
        ledger, record_count = UncheckedLedger(genesis, MemoryStore()), len(genesis.config.members) + 3
        files = ShardFiles(self.cluster.get_data_directory(self.measured.name), b"", None)
        number = first_state.round.number + offset
        # Each rotation adds a block with one record.
        rotation_count = get_generation(number) - get_generation(first_state.round.number)
        height = (
            first_state.round.open_height + offset * -(-record_count // RECORDS_PER_BLOCK) + rotation_count
        )
        config = round_config = build_config(genesis, get_generation(number))
        if number % MAX_UPDATES_ROTATION_ROUNDS == 0:
            config = config.request_rotation("updates")
        state = replace(
            first_state,
            record_count=first_state.record_count + offset * record_count + rotation_count,
            config_digest=config.digest,
            last_close_ms=CLOSE_TIME_MS if offset else first_state.last_close_ms,
            round=replace(
                first_state.round, round_id=number, config_digest=round_config.digest, open_height=height
            ),
        )
        blocks, writes, round_configs = [], {}, {DEFAULT_TASK: round_config}
        for _ in range(round_count):
            records = self._create_round(genesis, files, state.round)
            batches = [
                records[start : start + RECORDS_PER_BLOCK]
                for start in range(0, record_count, RECORDS_PER_BLOCK)
            ]
            if config.awaits_keys:
                key = build_config(genesis, get_generation(state.round.number + 1)).get_group_key("updates")
                batches.insert(0, [KeyGenerationRecord(key, ())])
            for candidates in batches:
                header = replace(ledger.head.header, height=height)
                parent = replace_fields(
                    ledger.head,
                    block=Block(header, ()),
                    state=state,
                    config=config,
                    round_configs=round_configs,
                    history_peaks=[bytes(32)] * (height + 1).bit_count(),
                )
                snapshot = ledger.build_block(parent, 0, 0, candidates)
                assert len(snapshot.block.records) == len(candidates)
                state, config, round_configs = snapshot.state, snapshot.config, snapshot.round_configs
                height += 1
                blocks.append(snapshot.block)
                writes |= {key: row for key, row in snapshot.writes.items() if key[:1] != Table.HISTORY.value}
        return encode((blocks, writes, state))

    def _execute_in_parallel(self, first_state):
        member_count = len(self.genesis.config.members)
        round_count, step = self.certificate_count // member_count, CERTIFICATES_PER_TASK // member_count
        worker_count = min(MAX_WORKER_COUNT, len(os.sched_getaffinity(0)))
        with ProcessPoolExecutor(worker_count, get_context("spawn")) as executor:
            futures = (
                executor.submit(self._execute_rounds, first_state, offset, min(step, round_count - offset))
                for offset in range(0, round_count, step)
            )
            pending = deque(islice(futures, 2 * worker_count))
            while pending:
                pending.extend(islice(futures, 1))
                yield decode(pending.popleft().result(), tuple[list[Block], dict[bytes, bytes], State])

    def append_rounds(self):
        """Extend the first validator's ledger, whose head must have opened a round. Return the new head."""
        genesis = self.genesis
        with closing(LedgerDatabase(self.database_path)) as database:
            for setting in ("journal_mode = OFF", "synchronous = OFF", "cache_size = -1000000"):
                database._run_query(f"PRAGMA {setting}")
            head = Ledger(genesis, database).head
            header, digest, peaks = head.header, head.digest, head.history_peaks
            assert head.state.round.open_height == header.height
            for blocks, writes, state in self._execute_in_parallel(head.state):
                for index, block in enumerate(blocks):
                    root = merkle.combine_peaks(peaks)
                    header = replace(block.header, view=header.view + 1, parent=digest, history_root=root)
                    blocks[index], digest = Block(header, block.records), header.compute_digest()
                    for level, node_index, node in merkle.append_leaf(peaks, header.height, digest):
                        writes[build_history_key(level, node_index)] = node
                checkpoint = Checkpoint(header.height, state, CommitProof(header, None))
                database.append(blocks, dict(sorted(writes.items())), [], encode(checkpoint))
            value = (0, header.view, digest)
            votes = {
                index: self._load_key(item.name, "validator").sign(Tag.FINALIZE, genesis.consortium_id, value)
                for index, item in enumerate(genesis.config.members)
            }
            commit = CommitProof(header, QuorumCertificate(*value, ValidatorSignatures.from_mapping(votes)))
            database.append([], {}, [], encode(replace(checkpoint, commit=commit)))
            return Ledger(genesis, database).head

    def advance_storage_node(self, name, head):
        """Move a node that holds no synthetic shard to `head`, as executing the blocks would."""
        with closing(AssignmentDatabase(self.cluster.get_data_directory(name) / DATABASE_FILE_NAME)) as file:
            file.put_property("checkpoint", ((self.genesis.consortium_id, name), head.header, head.state))
            file.put_property("configs", [head.config, *head.round_configs.values()])

    def iterate_relocations(self, first_round, moves_per_record):
        """Yield signed records that move shard 1 of each synthetic blob from `first_round` on."""
        genesis = self.genesis
        owners = genesis.config.node_owners
        repairer_id = next(item for item in self.holders[2:] if owners[item] is not owners[self.holders[1]])
        candidates = [
            node_id
            for node_id in self.stopped_ids
            if node_id not in self.holders and owners[node_id] is not owners[repairer_id]
        ]
        new_id = select_new_holder(genesis.config, self.holders, 1, candidates)
        names = [genesis.config.nodes[item].name.rpartition("-storage-") for item in (new_id, repairer_id)]
        new_key, repairer_key = (self._load_key(member, f"storage-{index}") for member, _, index in names)
        start, end = build_key(Table.BLOB, first_round), build_key(Table.BLOB, 2**60)

        def create_relocation(entry):
            claim = create_move_claim(genesis.config, entry, 1)
            signature = new_key.sign(Tag.RECEIPT, genesis.consortium_id, claim)
            return Relocation(entry, (Move(1, Receipt(new_id, signature)),))

        with closing(LedgerDatabase(self.database_path)) as database:
            while rows := database.scan_values(start, end, moves_per_record):
                start, entries = rows[-1][0] + b"\0", (decode(value, BlobEntry) for _, value in rows)
                batch = tuple(
                    create_relocation(item) for item in entries if item.holders[1] == self.holders[1]
                )
                if batch:
                    signature = repairer_key.sign(Tag.RELOCATION, genesis.consortium_id, batch)
                    yield RelocationRecord(batch, repairer_id, signature)
