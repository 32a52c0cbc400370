"""The chain of blocks: building, validating and committing them."""

from collections.abc import Iterable, Sequence
from functools import partial
from itertools import pairwise

from fedvault.errors import FedvaultError, IntegrityError, InvalidInputError
from fedvault.formats import merkle
from fedvault.formats.blocks import (
    MAX_BLOCK_RECORDS,
    Block,
    BlockBatch,
    CommitProof,
    EpochProof,
)
from fedvault.formats.encoding import Struct, decode, encode
from fedvault.formats.genesis import Genesis
from fedvault.formats.records import Record
from fedvault.formats.state import State
from fedvault.ledger import executor, proofs
from fedvault.ledger.access.group_keys import put_group_keys
from fedvault.ledger.config_rows import find_config, put_config_row
from fedvault.ledger.executor import Snapshot, build_history_key
from fedvault.ledger.heads import ChainHead, create_head
from fedvault.ledger.rules import apply_record
from fedvault.ledger.store import LedgerStore
from fedvault.ledger.tables import Table, Tables, ValueReader, build_key, select_rows
from fedvault.ledger.transition import Transition
from fedvault.ledger.upgrades import check_upgraded

# A scan must return every row. This is the largest limit that SQLite accepts.
_MAX_SCAN_ROWS = 2**63 - 1


class ConflictingChainError(IntegrityError):
    """The error for a valid proof of a committed block that is not on the reader's own chain."""


class Checkpoint(Struct, frozen=True):
    """The stored head of the committed chain, with its proof.

    `commit` proves the head or, during catch-up, one of its descendants.
    """

    height: int
    state: State
    commit: CommitProof


def put_opening_rows(tables: Tables, head: ChainHead) -> None:
    """Write the rows that follow from `head` alone, for a chain that starts with the opening of a round."""
    for config in head.list_configs():
        put_config_row(tables, config)
    tables.put(build_key(Table.EPOCH, head.state.epoch), head.config.validator_keys)
    tables.put(build_key(Table.OPENING, head.state.round.round_id), head.state)
    for config in head.config.list_tasks():
        put_group_keys(tables, *config.group_keys)


def _read_value(snapshot: Snapshot | None, read_committed: ValueReader, key: bytes) -> bytes | None:
    while snapshot is not None:
        if value := snapshot.writes.get(key):
            return value
        snapshot = snapshot.parent
    return read_committed(key)


class Ledger:
    """The committed chain in `store`, and uncommitted snapshots on top of `head`.

    A snapshot is usable only while `head` is among its ancestors. `head_commit` proves `head` unless
    `is_catching_up`; then the ledger lacks committed blocks, and cannot create proofs.
    """

    def __init__(self, genesis: Genesis, store: LedgerStore) -> None:
        self.genesis, self.store = genesis, store
        self.tables = Tables(store.read_value, partial(self._scan_values, None))
        checkpoint = decode(store.read_checkpoint() or self._store_genesis(), Checkpoint)
        block, state = self.read_block(checkpoint.height), checkpoint.state
        if self.read_block(0).header != proofs.create_genesis_header(genesis):
            raise InvalidInputError("the ledger database belongs to another consortium")
        proofs.verify_state(block.header, state)
        configs = (find_config(self.tables, digest) for digest in state.list_config_digests())
        head = create_head(block.header, state, filter(None, configs))
        peaks = merkle.get_peaks(self.read_history_node, 0, checkpoint.height + 1)
        self.head = Snapshot(
            block, block.header.compute_digest(), state, head.config, head.round_configs, peaks, {}, None
        )
        self.head_commit = checkpoint.commit
        self.verifier = proofs.Verifier(genesis)
        self.verifier.advance_epochs(store.read_epoch_proofs(0))
        self._stored_epoch_count = self.verifier.epoch
        # Every earlier epoch is known to have ended, so only its epoch proof commits a block of it.
        self.trusted_epoch = 0

    def _store_genesis(self) -> bytes:
        header, state = proofs.create_genesis_header(self.genesis), proofs.create_genesis_state(self.genesis)
        tables = Tables(self.store.read_value)
        put_opening_rows(tables, proofs.create_genesis_head(self.genesis))
        executor.append_history([], header, header.compute_digest(), tables.writes)
        checkpoint = encode(Checkpoint(0, state, CommitProof(header, None)))
        self.store.append([Block(header, ())], tables.writes, [], checkpoint)
        return checkpoint

    @property
    def is_catching_up(self) -> bool:
        is_proven = self.head_commit.header.height == self.head.header.height
        return not is_proven or self.ending_commit is not None

    @property
    def ending_commit(self) -> CommitProof | None:
        """The proof of the last block of the head's epoch, if that epoch is below `trusted_epoch`."""
        epoch = self.head.state.epoch
        return self.verifier.epoch_proofs[epoch].commit if epoch < self.trusted_epoch else None

    def contradicts_block(self, height: int, digest: bytes) -> bool:
        """Return whether the committed chain has a block at `height` with another digest than `digest`."""
        if height >= self.head.header.height:
            return height == self.head.header.height and digest != self.head.digest
        return digest != self.read_history_node(0, height)

    def read_block(self, height: int) -> Block:
        data = next(self.store.read_blocks(height), None)
        if data is None:
            raise IntegrityError(f"the ledger database lacks the block at height {height}")
        return decode(data, Block)

    def read_history_node(self, level: int, index: int) -> bytes:
        node = self.store.read_value(build_history_key(level, index))
        if node is None:
            raise IntegrityError(f"the ledger database lacks history node {index} of level {level}")
        return node

    def _scan_values(self, snapshot: Snapshot | None, prefix: bytes) -> dict[bytes, bytes]:
        uncommitted: dict[bytes, bytes] = {}
        while snapshot is not None:
            uncommitted, snapshot = select_rows(snapshot.writes, prefix) | uncommitted, snapshot.parent
        # UTF-8 text has no byte 0xff.
        return dict(self.store.scan_values(prefix, prefix + b"\xff", _MAX_SCAN_ROWS)) | uncommitted

    def open_tables(self, snapshot: Snapshot) -> Tables:
        """Return the tables after `snapshot`, for one child block."""
        read_value = partial(_read_value, snapshot, self.store.read_value)
        return Tables(read_value, partial(self._scan_values, snapshot))

    def begin_transition(self, parent: Snapshot) -> Transition:
        return executor.begin_transition(self.genesis, parent, self.open_tables(parent))

    def check_record(self, record: Record, parent: Snapshot | None = None) -> None:
        """Return if `record` is valid after `parent`, by default the head.

        Raise DuplicateRecordError if an equivalent record is included, ConflictError for a second update,
        and another FedvaultError if it is invalid.
        """
        parent = parent or self.head
        executor.add_record_bytes(record, 0)
        check_upgraded(parent.config, record)
        apply_record(self.begin_transition(parent), record)

    def build_block(self, parent: Snapshot, epoch: int, view: int, candidates: Iterable[Record]) -> Snapshot:
        """Build a block from the `candidates` that are valid in order; a trailer if `epoch` has ended."""
        transition, byte_count = self.begin_transition(parent), 0
        records: list[Record] = []
        for record in candidates:
            if len(records) == MAX_BLOCK_RECORDS:
                break
            if not executor.can_append_record(parent, epoch, transition, record):
                continue
            try:
                next_byte_count = executor.add_record_bytes(record, byte_count)
                check_upgraded(parent.config, record)
                apply_record(transition, record)
            except FedvaultError:
                continue
            records.append(record)
            byte_count = next_byte_count
        return executor.create_snapshot(parent, epoch, view, tuple(records), transition)

    def execute_block(self, parent: Snapshot, block: Block) -> Snapshot:
        """Raise FedvaultError unless every record is valid after `parent` and the header matches."""
        if not isinstance(block, proofs.AcceptedBlock):
            for record in block.records:
                check_upgraded(parent.config, record)
        return executor.execute_block(self.genesis, parent, block, self.open_tables(parent))

    def commit(self, snapshot: Snapshot, commit: CommitProof) -> list[Snapshot]:
        """Commit `snapshot` and its uncommitted ancestors, which are returned, oldest first.

        The caller has verified `commit`, which proves `snapshot`. A trailer never commits: pass the block
        that ended the epoch, with the trailers in `commit`.
        """
        if commit.header != snapshot.header or snapshot.header.is_trailer:
            raise AssertionError(f"the commit proof is not for the block at height {snapshot.header.height}")
        epoch_proofs = []
        if snapshot.header.next_validators is not None:
            epoch_proofs.append(EpochProof(commit, snapshot.config.validator_keys))
            self.verifier.advance_epochs(epoch_proofs)
        return self._append(snapshot, commit, epoch_proofs)

    def apply_batch(self, batch: BlockBatch) -> list[Snapshot]:
        """Verify `batch`, requested with `verifier.epoch`, and commit its blocks above the head.

        Return their snapshots; raise IntegrityError if the batch is not proven, and ConflictingChainError if
        it is proven but on another chain.
        """
        first_height, head_height = batch.blocks[0].header.height, self.head.header.height
        verifier, anchor = self.verifier, batch.anchor.commit.header
        if max(self.head.state.epoch, self.trusted_epoch) <= anchor.epoch < verifier.epoch:
            # One faulty peer may have proven the end of an epoch that the correct ones have yet to commit,
            # and they may need this validator's vote for that.
            if anchor.height > verifier.epoch_proofs[anchor.epoch].commit.header.height:
                raise IntegrityError(f"height {anchor.height} is past the end of epoch {anchor.epoch}")
            verifier = verifier.copy_at_epoch(anchor.epoch)
        verified = verifier.verify_batch(batch, min(first_height, head_height + 1))
        last_header = verified.blocks[-1].header
        if last_header.height > head_height:
            height, digest = head_height, verified.blocks[head_height + 1 - first_height].header.parent
        else:
            height, digest = last_header.height, last_header.compute_digest()
        if self.contradicts_block(height, digest):
            raise ConflictingChainError(f"the batch has another committed block at height {height}")
        snapshots = [self.head]
        for block in verified.blocks[head_height + 1 - first_height :]:
            snapshot = snapshots[-1]
            try:
                child = self.execute_block(snapshot, block)
            except FedvaultError as error:
                raise AssertionError(f"committed block {block.header.height} is invalid: {error}") from error
            if snapshot is not self.head:
                # One overlay directly on the head keeps each table lookup independent of the batch size.
                snapshot.writes.update(child.writes)
                child.writes, child.parent, snapshot.writes = snapshot.writes, self.head, {}
            snapshots.append(child)
        for parent, child in pairwise(snapshots):
            child.parent = parent
        return self._append(
            snapshots[-1], batch.anchor.commit, self.verifier.epoch_proofs[self._stored_epoch_count :]
        )

    def _append(
        self, snapshot: Snapshot, commit: CommitProof, epoch_proofs: Sequence[EpochProof]
    ) -> list[Snapshot]:
        chain: list[Snapshot] = []
        ancestor = snapshot
        while ancestor.parent is not None:
            chain.append(ancestor)
            ancestor = ancestor.parent
        if not chain:
            return chain
        chain.reverse()
        if chain[0].header.parent != self.head.digest:
            raise AssertionError(f"block {snapshot.header.height} does not descend from the committed head")
        writes = {key: value for item in chain for key, value in item.writes.items()}
        checkpoint = encode(Checkpoint(snapshot.header.height, snapshot.state, commit))
        self.store.append([item.block for item in chain], writes, epoch_proofs, checkpoint)
        if epoch_proofs:
            self._stored_epoch_count = max(self._stored_epoch_count, epoch_proofs[-1].commit.header.epoch + 1)
        for item in chain:
            item.parent, item.writes = None, {}
        self.head, self.head_commit = snapshot, commit
        return chain
