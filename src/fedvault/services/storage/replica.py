"""The part of the ledger that one storage node keeps: the current state and its own assignments."""

import sqlite3
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace

from fedvault.errors import FedvaultError, IntegrityError, InvalidInputError
from fedvault.formats.blobs import Blob
from fedvault.formats.blocks import Header
from fedvault.formats.config import Config
from fedvault.formats.definitions import Definition
from fedvault.formats.encoding import decode
from fedvault.formats.genesis import Genesis
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.state import BlobEntry, FinishedTask, RevocationEntry, State
from fedvault.ledger import proofs
from fedvault.ledger.executor import apply_block
from fedvault.ledger.heads import ChainHead, create_head
from fedvault.ledger.storage.repair import find_movable_shards
from fedvault.ledger.tables import PartialTables, Table
from fedvault.remote.ledger_client import Head
from fedvault.services.storage.assignments import (
    NEVER,
    Assignment,
    AssignmentDatabase,
    Position,
    format_property_name,
    get_position,
)
from fedvault.services.storage.shard_files import ShardKey
from fedvault.shards.file_layout import compute_file_size


class ForeignDatabaseError(InvalidInputError):
    """The error for a wrong database. The database is that of another node, which the message names."""


def compute_redundancy(config: Config, entry: BlobEntry, is_damaged: bool) -> int | None:
    """Return the further losses that the blob survives, or None if none of its shards needs repair."""
    if not is_damaged and not find_movable_shards(config, entry):
        return None
    states = [config.nodes[node_id].state for node_id in entry.holders]
    return entry.blob.header.code.parity_shards - states.count("lost") - is_damaged


class LedgerReplica(ChainHead):
    """A storage node's copy of the ledger's current state.

    Applies committed blocks with the ledger's own rules, and records their effect on this node.

    A node's name outlasts its keys. `node_id` is None until the ledger has a node with `node_name`.
    """

    header: Header
    state: State
    config: Config
    round_configs: Mapping[str, Config]

    def __init__(
        self,
        genesis: Genesis,
        node_name: str,
        database: AssignmentDatabase,
        get_file_size: Callable[[ShardKey], int | None],
    ) -> None:
        self.genesis, self.database = genesis, database
        self._node_name, self._get_file_size = node_name, get_file_size
        self._set_head(proofs.create_genesis_head(genesis))
        self._finished_tasks: dict[str, FinishedTask] = {}
        # Only a committed block adds an erased blob, so no peer's claim deletes a shard.
        self.erased_blobs: set[Blob] = set()
        self.erased_roots: set[bytes] = set()
        # The member and fingerprint of each erased update.
        self.erased_fingerprints: set[tuple[str, bytes]] = set()
        # By task and member: the task's round when the latest erasure of that member's update executed.
        self.erasure_rounds: dict[tuple[str, str], int] = {}
        # By task. A masked task never becomes plaintext, so every later round is masked too.
        self._first_masked_rounds: dict[str, int] = {}
        if (checkpoint := database.get_property("checkpoint")) is not None:
            self._restore_checkpoint(checkpoint)
        self.node_id = self._find_node_id(self.config)

    def _set_head(self, head: Head) -> None:
        self.header, self.state = head.header, head.state
        self.config, self.round_configs = head.config, head.round_configs

    def _add_finished_tasks(self, tasks: Iterable[FinishedTask]) -> None:
        self._finished_tasks |= {item.config.task.name: item for item in tasks}

    def _restore_checkpoint(self, checkpoint: bytes) -> None:
        try:
            owner, header, state = decode(checkpoint, tuple[tuple[bytes, str], Header, State])
            proofs.verify_state(header, state)
            configs = self.database.get_property("configs")
            self._add_finished_tasks(
                decode(row, FinishedTask) for row in self.database.list_properties("task/")
            )
            self._add_erased_blobs([decode(row, Blob) for row in self.database.list_properties("erased/")])
            for row in self.database.list_properties("erasure_round/"):
                self._add_erasure_round(*decode(row, tuple[str, str, int]))
            for row in self.database.list_properties("erased_fingerprint/"):
                self.erased_fingerprints.add(decode(row, tuple[str, bytes]))
            for row in self.database.list_properties("first_masked_round/"):
                self._first_masked_rounds.update([decode(row, tuple[str, int])])
            if is_own := owner == (self.genesis.consortium_id, self._node_name):
                self._set_head(
                    create_head(header, state, decode(configs, list[Config]) if configs else [self.config])
                )
        except FedvaultError as error:
            raise sqlite3.DatabaseError(f"the checkpoint is corrupt: {error}") from error
        if not is_own:
            raise ForeignDatabaseError(f"{owner[1]} of consortium {owner[0].hex()[:16]}")

    def find_any_task(self, name: str) -> Head | None:
        """Like `find_task`, but also for a finished task."""
        finished = self._finished_tasks.get(name)
        return self.restore_task(finished) if finished else self.find_task(name)

    def get_round_number(self, task: str) -> int:
        """Return the number of the task's ended rounds, which is 0 for an unknown task."""
        finished = self._finished_tasks.get(task)
        current = finished.state.round if finished else self.state.current_rounds.get(task)
        return current.number if current else 0

    def is_masked_round(self, task: str, round_number: int) -> bool:
        return round_number >= self._first_masked_rounds.get(task, sys.maxsize)

    def list_task_names(self) -> list[str]:
        """Return every task, also the finished ones."""
        return [*self.config.task_names, *self._finished_tasks]

    def list_definitions(self, *, includes_finished: bool) -> list[Definition]:
        tasks = [config.task for config in self.config.list_tasks()]
        if includes_finished:
            tasks += (item.config.task for item in self._finished_tasks.values())
        return [task.definition or self.genesis for task in tasks]

    def _find_node_id(self, config: Config) -> int | None:
        nodes = config.nodes.values()
        return next((node.node_id for node in nodes if node.name == self._node_name), None)

    def apply_blocks(self, blocks: Sequence[proofs.AcceptedBlock]) -> None:
        """Apply, atomically, committed blocks that start just above `header`."""
        if blocks[0].header.parent != self.header.compute_digest():
            raise sqlite3.DatabaseError(f"block {blocks[0].header.height} does not follow the checkpoint")
        head, node_id = self.for_task(DEFAULT_TASK), self.node_id
        finished_tasks, erased_blobs, erasure_rounds, erased_fingerprints = [], [], [], []
        first_masked_rounds = dict(self._first_masked_rounds)
        with self.database.open_transaction():
            for block in blocks:
                transition = apply_block(self.genesis, head, block, PartialTables(lambda key: None))
                head = Head(block.header, transition.state, transition.config, transition.round_configs)
                if node_id is None:
                    node_id = self._find_node_id(head.config)
                for masked in head.state.masked_rounds:
                    if masked.task not in first_masked_rounds:
                        first_masked_rounds[masked.task] = masked.round_number
                        row = masked.task, masked.round_number
                        self.database.put_property(f"first_masked_round/{masked.task}", row)
                for key, value in transition.tables.writes.items():
                    if key.startswith(Table.BLOB.value):
                        self._record_entry(head.config, node_id, decode(value, BlobEntry))
                    elif key.startswith(Table.ERASURE.value):
                        self._record_erasure(blob := decode(value, Blob))
                        erased_blobs.append(blob)
                        erasure_rounds.append(self._record_erasure_round(head, blob))
                    elif key.startswith(Table.REVOCATION.value):
                        if (revocation := decode(value, RevocationEntry)).kind == "erasure":
                            erased_fingerprints.append(self._record_erased_fingerprint(revocation))
                    elif key.startswith(Table.TASK.value):
                        finished_tasks.append(finished := decode(value, FinishedTask))
                        self.database.put_property(f"task/{finished.config.task.name}", finished)
            try:
                proofs.verify_state(head.header, head.state)
            except IntegrityError as error:
                raise AssertionError(
                    f"the rules need history to reach height {head.header.height}"
                ) from error
            owner = (self.genesis.consortium_id, self._node_name)
            self.database.put_property("checkpoint", (owner, head.header, head.state))
            if head.state.list_config_digests() != self.state.list_config_digests():
                self.database.put_property("configs", head.list_configs())
        self._set_head(head)
        self._add_finished_tasks(finished_tasks)
        self._add_erased_blobs(erased_blobs)
        self.erased_fingerprints.update(erased_fingerprints)
        for item in erasure_rounds:
            self._add_erasure_round(*item)
        self.node_id, self._first_masked_rounds = node_id, first_masked_rounds

    def _add_erased_blobs(self, blobs: list[Blob]) -> None:
        self.erased_blobs.update(blobs)
        self.erased_roots.update(blob.shard_root for blob in blobs)
        for blob in blobs:
            self._add_erasure_round(blob.header.task, blob.header.member, blob.header.round_number)

    def _add_erasure_round(self, task: str, member: str, round_number: int) -> None:
        self.erasure_rounds[task, member] = max(round_number, self.erasure_rounds.get((task, member), 0))

    def _record_entry(self, config: Config, node_id: int | None, entry: BlobEntry) -> None:
        database, header = self.database, entry.blob.header
        previous = database.find_assignment(get_position(header)) if any(entry.generations) else None
        current = None
        if node_id in entry.holders:
            current = Assignment(entry, entry.holders.index(node_id), False, None)
        if previous and not (current and current.key == previous.key):
            database.delete_assignment(previous.position)
            database.add_unassigned(previous.key, compute_file_size(header), None, 0)
            previous = None
        if current:
            database.delete_unassigned(current.key)
            is_damaged = previous.is_damaged if previous else not self.is_file_present(current)
            redundancy = compute_redundancy(config, entry, is_damaged)
            database.put_assignment(replace(current, is_damaged=is_damaged, redundancy=redundancy))
        database.put_unassigned_entry(entry)

    def _record_erasure(self, blob: Blob) -> None:
        """Give the blob's files to the collector. The blob is kept, because a backup may bring them back."""
        database, header = self.database, blob.header
        database.put_property(format_property_name("erased", get_position(header)), blob)
        if assignment := database.find_assignment(get_position(header)):
            database.delete_assignment(assignment.position)
            database.add_unassigned(assignment.key, compute_file_size(header), None, 0)
        database.expedite_unassigned(blob)

    def _record_erasure_round(self, head: Head, blob: Blob) -> tuple[str, str, int]:
        """The sender may have uploaded the update again in any round until its erasure, also the open one."""
        task, current = blob.header.task, head.state.current_rounds.get(blob.header.task)
        # Every round of a finished task precedes the erasure.
        row = task, blob.header.member, current.number if current else sys.maxsize
        self.database.put_property(format_property_name("erasure_round", get_position(blob.header)), row)
        return row

    def _record_erased_fingerprint(self, erasure: RevocationEntry) -> tuple[str, bytes]:
        row = erasure.member, erasure.fingerprint
        self.database.put_property(f"erased_fingerprint/{erasure.member}/{erasure.fingerprint.hex()}", row)
        return row

    def is_file_present(self, assignment: Assignment) -> bool:
        return self._get_file_size(assignment.key) == compute_file_size(assignment.entry.blob.header)

    def is_assigned(self, position: Position, key: ShardKey) -> bool:
        assignment = self.database.find_assignment(position)
        return assignment is not None and assignment.key == key

    def set_damaged(self, position: Position, key: ShardKey, is_damaged: bool) -> bool:
        """Return whether that changed the assignment of `key`."""
        assignment = self.database.find_assignment(position)
        if assignment is None or assignment.key != key or assignment.is_damaged == is_damaged:
            return False
        self.refresh_assignment(replace(assignment, is_damaged=is_damaged))
        return True

    def refresh_assignment(self, assignment: Assignment) -> None:
        """Store `assignment` with its redundancy under the current node states, and end its backoff."""
        redundancy = compute_redundancy(self.config, assignment.entry, assignment.is_damaged)
        if assignment.retry_at != NEVER and (redundancy is not None or assignment.redundancy is not None):
            self.database.put_assignment(replace(assignment, redundancy=redundancy, retry_at=0.0))
