"""A ledger store in memory."""

from bisect import bisect_left, bisect_right, insort
from collections.abc import Iterator, Mapping, Sequence

from fedvault.formats.blocks import Block, EpochProof
from fedvault.formats.encoding import encode


class MemoryStore:
    """A `fedvault.ledger.store.LedgerStore` in memory."""

    def __init__(self) -> None:
        self.values: dict[bytes, bytes] = {}
        self._sorted_keys: list[bytes] = []
        self.blocks: list[Block] = []
        self.epoch_proofs: dict[int, EpochProof] = {}
        self.checkpoint: bytes | None = None

    def read_value(self, key: bytes) -> bytes | None:
        return self.values.get(key)

    def scan_values(self, start: bytes, end: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        keys = self._sorted_keys[bisect_left(self._sorted_keys, start) : bisect_left(self._sorted_keys, end)]
        # A test may have deleted a row from `values`.
        return [(key, self.values[key]) for key in keys if key in self.values][:limit]

    def read_blocks(self, first_height: int) -> Iterator[bytes]:
        return map(encode, self.blocks[first_height:])

    def find_height(self, ledger_index: int) -> int:
        return bisect_right(self.blocks, ledger_index, key=lambda block: block.header.first_index) - 1

    def read_epoch_proofs(self, first_epoch: int) -> list[EpochProof]:
        return [proof for epoch, proof in sorted(self.epoch_proofs.items()) if epoch >= first_epoch]

    def read_checkpoint(self) -> bytes | None:
        return self.checkpoint

    def append(
        self,
        blocks: Sequence[Block],
        writes: Mapping[bytes, bytes],
        epoch_proofs: Sequence[EpochProof],
        checkpoint: bytes,
    ) -> None:
        self.blocks += blocks
        for key in writes:
            if key not in self.values:
                insort(self._sorted_keys, key)
        self.values.update(writes)
        self.epoch_proofs.update({proof.commit.header.epoch: proof for proof in epoch_proofs})
        self.checkpoint = checkpoint
