"""Proposals that name their records by digest, because the other validators already have them."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from fedvault.consensus.context import ReplicaContext
from fedvault.consensus.log_entries import Position
from fedvault.consensus.messages import BlockProposal, ProposalOutline, RecordRequest
from fedvault.consensus.pool import RecordPool
from fedvault.consensus.settings import MAX_INLINE_BYTES
from fedvault.formats.blocks import MAX_BLOCK_BYTES, Block, Header
from fedvault.formats.encoding import encode
from fedvault.formats.records import Record, compute_record_digest


def shorten_proposal(proposal: BlockProposal, pool: RecordPool) -> BlockProposal | ProposalOutline:
    """Replace the round's records by their digests, except for the latest MAX_INLINE_BYTES.

    Each went to all validators when it was submitted, and the latest are the likeliest to be still in flight.
    """
    items: list[bytes | Record] = []
    byte_count = 0
    for record in reversed(proposal.block.records):
        entry = pool.entries.get(compute_record_digest(record))
        if entry and not entry.quota.sender.is_background:
            byte_count += entry.byte_count
            items.append(entry.digest if byte_count > MAX_INLINE_BYTES else record)
        else:
            items.append(record)
    if byte_count <= MAX_INLINE_BYTES:
        return proposal
    return ProposalOutline(proposal.block.header, tuple(reversed(items)), proposal.certificates)


@dataclass(slots=True)
class _PartialBlock:
    leader: bytes
    header: Header
    digests: list[bytes]
    missing_digests: set[bytes]
    records: dict[bytes, Record] = field(default_factory=dict)
    byte_count: int = 0


class BlockAssembler:
    """Completes the first outline of each view from the pool, and from the records that arrive afterwards.

    The result is as untrusted as any proposal: `on_proposal` gets it with its sender, and must check it.
    """

    def __init__(
        self, context: ReplicaContext, pool: RecordPool, on_proposal: Callable[[bytes, BlockProposal], None]
    ) -> None:
        self._context, self._pool, self._on_proposal = context, pool, on_proposal
        self._blocks: dict[Position, _PartialBlock] = {}

    def add_outline(self, leader: bytes, outline: ProposalOutline) -> None:
        position = outline.header.epoch, outline.header.view
        if position in self._blocks:
            return
        digests = [item if isinstance(item, bytes) else compute_record_digest(item) for item in outline.items]
        block = self._blocks[position] = _PartialBlock(leader, outline.header, digests, set(digests))
        # No valid block repeats a record, and repetitions would multiply the size of this one.
        if len(block.missing_digests) < len(digests):
            block.missing_digests.clear()
        for digest, item in zip(digests, outline.items, strict=True):
            if record := self._pool.find_record(digest) if isinstance(item, bytes) else item:
                self._add_record(block, digest, record)
        if block.missing_digests:
            self._context.send((leader,), RecordRequest(tuple(sorted(block.missing_digests))))

    def add_records(self, records: Iterable[Record]) -> None:
        blocks = [block for block in self._blocks.values() if block.missing_digests]
        for record in records if blocks else ():
            digest = compute_record_digest(record)
            for block in blocks:
                self._add_record(block, digest, record)

    def drop_views_up_to(self, position: Position) -> None:
        self._blocks = {key: block for key, block in self._blocks.items() if key > position}

    def _add_record(self, block: _PartialBlock, digest: bytes, record: Record) -> None:
        if digest not in block.missing_digests:
            return
        block.missing_digests.remove(digest)
        block.records[digest] = record
        block.byte_count += len(encode(record))
        if block.byte_count > MAX_BLOCK_BYTES:
            block.missing_digests.clear()
        elif not block.missing_digests:
            records = tuple(block.records[item] for item in block.digests)
            self._on_proposal(block.leader, BlockProposal(Block(block.header, records), ()))
