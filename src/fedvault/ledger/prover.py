"""Proofs of committed facts, anchored at a ledger's head. `epoch` is the reader's epoch."""

from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import Any

from fedvault.errors import UnavailableError
from fedvault.formats import merkle
from fedvault.formats.blocks import Anchor, Block, BlockBatch, EpochProof, RecordProof
from fedvault.formats.encoding import decode, encode
from fedvault.formats.records import compute_record_digest
from fedvault.formats.requests import MAX_BATCH_BYTES, AncestorProof, HeadProof
from fedvault.ledger.chain import Ledger

MAX_EPOCH_PAGE_BYTES = 2**18


def select_epoch_page(proofs: Sequence[EpochProof]) -> tuple[EpochProof, ...]:
    """Return the first of `proofs`, up to the one that reaches MAX_EPOCH_PAGE_BYTES."""
    page, byte_count = [], 0
    for proof in proofs:
        if byte_count >= MAX_EPOCH_PAGE_BYTES:
            break
        page.append(proof)
        byte_count += len(encode(proof))
    return tuple(page)


def create_anchor(ledger: Ledger, epoch: int) -> Anchor:
    """Return an anchor with one page of epoch proofs. A reader that needs more adopts them and asks again."""
    if ledger.is_catching_up:
        raise UnavailableError("the validator is catching up")
    page = select_epoch_page(ledger.verifier.epoch_proofs[epoch : ledger.head.state.epoch])
    return Anchor(page, ledger.head_commit)


def create_head_proof(ledger: Ledger, epoch: int) -> HeadProof:
    return HeadProof(create_anchor(ledger, epoch), ledger.head.state)


def _create_history_path(ledger: Ledger, height: int) -> tuple[bytes, ...]:
    head_height = ledger.head.header.height
    if height == head_height:
        return ()
    return merkle.create_path(ledger.read_history_node, height, head_height)


def create_ancestor_proof(ledger: Ledger, height: int, epoch: int) -> AncestorProof | None:
    if height > ledger.head.header.height:
        return None
    return AncestorProof(create_head_proof(ledger, epoch), _create_history_path(ledger, height))


@lru_cache(maxsize=2)
def _load_block(ledger: Ledger, height: int) -> tuple[Block, merkle.NodeGetter]:
    """Return a committed block and the tree of its records. Each aggregator asks for every record's proof."""
    block = ledger.head.block if height == ledger.head.header.height else ledger.read_block(height)
    return block, merkle.create_node_getter([compute_record_digest(record) for record in block.records])


def _find_height(ledger: Ledger, ledger_index: int) -> int:
    header = ledger.head.header
    return header.height if ledger_index >= header.first_index else ledger.store.find_height(ledger_index)


def read_record_block(ledger: Ledger, ledger_index: int) -> Block:
    """Return the block that holds the committed record `ledger_index`."""
    return _load_block(ledger, _find_height(ledger, ledger_index))[0]


def create_record_proof(ledger: Ledger, ledger_index: int, epoch: int) -> RecordProof:
    """`ledger_index` must be below the head's record count."""
    block, get_node = _load_block(ledger, _find_height(ledger, ledger_index))
    position = ledger_index - block.header.first_index
    return RecordProof(
        block.records[position],
        ledger_index,
        merkle.create_path(get_node, position, len(block.records)),
        block.header,
        _create_history_path(ledger, block.header.height),
        create_anchor(ledger, epoch),
    )


def _decode_block(data: bytes) -> Block:
    return decode(data, Block)


def create_batch(
    ledger: Ledger,
    first_height: int,
    epoch: int,
    max_bytes: int = MAX_BATCH_BYTES,
    last_height: int | None = None,
    decode_block: Callable[[bytes], Any] = _decode_block,
) -> BlockBatch | None:
    """Return the blocks from `first_height` up to `max_bytes` or `last_height`; None if there is none.

    A caller that only encodes the batch passes `msgspec.Raw` as `decode_block`.
    """
    anchor, blocks, byte_count = create_anchor(ledger, epoch), [], 0
    for height, data in enumerate(ledger.store.read_blocks(first_height), first_height):
        blocks.append(decode_block(data))
        byte_count += len(data)
        if byte_count >= max_bytes or height == last_height:
            break
    return BlockBatch(tuple(blocks), _create_history_path(ledger, height), anchor) if blocks else None
