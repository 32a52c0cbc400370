"""Blocks that skip the checks which the product's own paths make."""

from fedvault.ledger import executor
from fedvault.ledger.proofs import accept_block
from fedvault.ledger.rules import apply_record
from fedvault.ledger.transition import AcceptedTransition


def begin_unchecked_transition(ledger, parent):
    return executor.begin_transition(ledger.genesis, parent, ledger.open_tables(parent), AcceptedTransition)


def build_unchecked_block(ledger, parent, epoch, view, record):
    """Return the snapshot that a lying leader would propose: `record` need not have valid signatures."""
    transition = begin_unchecked_transition(ledger, parent)
    apply_record(transition, record)
    return executor.create_snapshot(parent, epoch, view, (record,), transition)


def list_committed_blocks(ledger, first_height):
    """Return the blocks of a ledger with a MemoryStore, as a verified batch has them."""
    return [
        accept_block(block, block.header.compute_digest()) for block in ledger.store.blocks[first_height:]
    ]
