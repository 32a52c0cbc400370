"""The execution of one block. Validators, storage nodes and auditors share it."""

from collections.abc import Mapping
from dataclasses import dataclass

from fedvault.errors import InvalidInputError
from fedvault.formats import merkle
from fedvault.formats.blocks import (
    MAX_BLOCK_BYTES,
    Block,
    Header,
)
from fedvault.formats.config import Config
from fedvault.formats.encoding import ZERO_DIGEST, Tag, compute_digest, encode
from fedvault.formats.genesis import Genesis
from fedvault.formats.records import Record, get_record_round
from fedvault.formats.round_ids import split_round_id
from fedvault.formats.state import State
from fedvault.ledger import proofs
from fedvault.ledger.heads import ChainHead as ChainHead
from fedvault.ledger.proofs import AcceptedBlock
from fedvault.ledger.rules import apply_record
from fedvault.ledger.tables import Table, Tables, build_key
from fedvault.ledger.transition import AcceptedTransition, Transition


@dataclass(slots=True, eq=False)
class Snapshot(ChainHead):
    """A valid block and the state after it. Until it commits, `writes` overlays `parent`'s tables."""

    block: Block
    digest: bytes
    state: State
    config: Config
    round_configs: Mapping[str, Config]
    history_peaks: list[bytes]
    writes: dict[bytes, bytes]
    parent: "Snapshot | None"

    @property
    def header(self) -> Header:
        return self.block.header


def build_history_key(level: int, index: int) -> bytes:
    # Keys sort by the subtree's last leaf, so the table is append-only.
    return build_key(Table.HISTORY, ((index + 1) << level) - 1, bytes([level]))


def append_history(peaks: list[bytes], header: Header, digest: bytes, writes: dict[bytes, bytes]) -> None:
    for level, index, node in merkle.append_leaf(peaks, header.height, digest):
        writes[build_history_key(level, index)] = node


def add_record_bytes(record: Record, byte_count: int) -> int:
    byte_count += len(encode(record))
    if byte_count > MAX_BLOCK_BYTES:
        raise InvalidInputError(f"the records have {byte_count} bytes, expected at most {MAX_BLOCK_BYTES}")
    return byte_count


def can_append_record(parent: ChainHead, epoch: int, transition: Transition, record: Record) -> bool:
    """An epoch's end ends the block. After a round's opening, only other tasks' round records follow."""
    before, after = (
        {item.round_id for item in state.current_rounds.values()}
        for state in (parent.state, transition.state)
    )
    changed_tasks = {split_round_id(round_id)[0] for round_id in before ^ after}
    return transition.state.epoch == epoch and (
        not changed_tasks or get_record_round(record)[0] not in {None, *changed_tasks}
    )


def begin_transition(
    genesis: Genesis, parent: ChainHead, tables: Tables, transition_type: type[Transition] = Transition
) -> Transition:
    height = parent.header.height + 1
    return transition_type(genesis, height, parent.state, parent.config, parent.round_configs, tables)


def apply_block(genesis: Genesis, parent: ChainHead, block: Block, tables: Tables) -> Transition:
    """Apply the records of `block`; raise FedvaultError if one is invalid.

    The signatures are checked unless `block` is an AcceptedBlock.
    """
    header, byte_count = block.header, 0
    if header.epoch not in (parent.state.epoch, parent.header.epoch) or (
        parent.header.is_trailer and header.epoch != parent.header.epoch
    ):
        raise InvalidInputError(
            f"a block of epoch {header.epoch} cannot follow height {parent.header.height}"
        )
    transition_type = AcceptedTransition if isinstance(block, AcceptedBlock) else Transition
    transition = begin_transition(genesis, parent, tables, transition_type)
    for record in block.records:
        if not can_append_record(parent, header.epoch, transition, record):
            raise InvalidInputError(f"block {header.height} has a record after the end of a round or epoch")
        byte_count = add_record_bytes(record, byte_count)
        apply_record(transition, record)
    return transition


def execute_block(genesis: Genesis, parent: Snapshot, block: Block, tables: Tables) -> Snapshot:
    """Like `apply_block`, and check every field of the header, which needs the history of `parent`."""
    header, transition = block.header, apply_block(genesis, parent, block, tables)
    snapshot = create_snapshot(parent, header.epoch, header.view, block.records, transition)
    if snapshot.header != header:
        raise InvalidInputError(f"the header of block {header.height} does not match its parent and records")
    return snapshot


def create_snapshot(
    parent: Snapshot, epoch: int, view: int, records: tuple[Record, ...], transition: Transition
) -> Snapshot:
    state, config, writes = transition.state, transition.config, transition.tables.writes
    ends_epoch = state.epoch != parent.state.epoch
    header = Header(
        epoch=epoch,
        view=view,
        height=transition.height,
        parent=parent.digest,
        first_index=parent.state.record_count,
        record_count=len(records),
        records_root=proofs.compute_records_root(records) if records else ZERO_DIGEST,
        state_digest=state.compute_digest(),
        history_root=merkle.combine_peaks(parent.history_peaks),
        next_validators=compute_digest(Tag.VALIDATORS, config.validator_keys) if ends_epoch else None,
        is_trailer=parent.state.epoch != epoch,
    )
    digest, peaks = header.compute_digest(), list(parent.history_peaks)
    append_history(peaks, header, digest, writes)
    for round_state in state.current_rounds.values():
        if round_state.open_height == header.height:
            transition.tables.put(build_key(Table.OPENING, round_state.round_id), state)
    return Snapshot(
        Block(header, records), digest, state, config, transition.round_configs, peaks, writes, parent
    )
