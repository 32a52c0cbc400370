"""Proofs of committed facts, anchored at a ledger's head. `epoch` is the reader's epoch."""

from fedvault.errors import UnavailableError
from fedvault.formats import merkle
from fedvault.formats.blocks import Anchor, Block, BlockBatch, Header, RecordProof
from fedvault.formats.encoding import decode
from fedvault.formats.records import compute_record_digest
from fedvault.formats.requests import MAX_BATCH_BYTES, HeadProof
from fedvault.ledger.chain import Ledger


def create_anchor(ledger: Ledger, epoch: int) -> Anchor:
    if ledger.is_catching_up:
        raise UnavailableError("the validator is catching up")
    return Anchor(tuple(ledger.verifier.epoch_proofs[epoch : ledger.head.state.epoch]), ledger.head_commit)


def create_head_proof(ledger: Ledger, epoch: int) -> HeadProof:
    return HeadProof(create_anchor(ledger, epoch), ledger.head.state)


def _create_history_path(ledger: Ledger, header: Header) -> tuple[bytes, ...]:
    head_height = ledger.head.header.height
    if header.height == head_height:
        return ()
    return merkle.create_path(ledger.read_history_node, header.height, head_height)


def read_record_block(ledger: Ledger, ledger_index: int) -> Block:
    """Return the block that holds the committed record `ledger_index`."""
    if ledger_index >= ledger.head.header.first_index:
        return ledger.head.block
    return ledger.read_block(ledger.store.find_height(ledger_index))


def create_record_proof(ledger: Ledger, ledger_index: int, epoch: int) -> RecordProof:
    """`ledger_index` must be below the head's record count."""
    block = read_record_block(ledger, ledger_index)
    position = ledger_index - block.header.first_index
    get_node = merkle.create_node_getter([compute_record_digest(record) for record in block.records])
    return RecordProof(
        block.records[position],
        ledger_index,
        merkle.create_path(get_node, position, len(block.records)),
        block.header,
        _create_history_path(ledger, block.header),
        create_anchor(ledger, epoch),
    )


def create_batch(
    ledger: Ledger,
    first_height: int,
    epoch: int,
    max_bytes: int = MAX_BATCH_BYTES,
    last_height: int | None = None,
) -> BlockBatch | None:
    """Return the blocks from `first_height` up to `max_bytes` or `last_height`; None if there is none."""
    anchor, blocks, byte_count = create_anchor(ledger, epoch), [], 0
    for data in ledger.store.read_blocks(first_height):
        blocks.append(decode(data, Block))
        byte_count += len(data)
        if byte_count >= max_bytes or blocks[-1].header.height == last_height:
            break
    return (
        BlockBatch(tuple(blocks), _create_history_path(ledger, blocks[-1].header), anchor) if blocks else None
    )
