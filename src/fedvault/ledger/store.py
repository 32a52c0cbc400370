"""The storage that a ledger needs, and its implementation in memory."""

from bisect import bisect_right
from collections.abc import Iterator, Mapping, Sequence
from typing import Protocol

from fedvault.formats.blocks import Block, EpochProof
from fedvault.formats.encoding import encode


class LedgerStore(Protocol):
    def read_value(self, key: bytes) -> bytes | None: ...

    def scan_values(self, start: bytes, end: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        """Return the first `limit` pairs with start <= key < end, in key order."""

    def read_blocks(self, first_height: int) -> Iterator[bytes]:
        """Yield the encoded blocks from `first_height` on."""

    def find_height(self, ledger_index: int) -> int:
        """Return the height of the block that holds the committed record `ledger_index`."""

    def read_epoch_proofs(self, first_epoch: int) -> list[EpochProof]: ...

    def read_checkpoint(self) -> bytes | None: ...

    def append(
        self,
        blocks: Sequence[Block],
        writes: Mapping[bytes, bytes],
        epoch_proofs: Sequence[EpochProof],
        checkpoint: bytes,
    ) -> None:
        """Store all of it atomically and durably. `checkpoint` replaces the previous one."""


class MemoryStore:
    """A LedgerStore for simulation and offline replay."""

    def __init__(self) -> None:
        self.values: dict[bytes, bytes] = {}
        self.blocks: list[Block] = []
        self.epoch_proofs: dict[int, EpochProof] = {}
        self.checkpoint: bytes | None = None

    def read_value(self, key: bytes) -> bytes | None:
        return self.values.get(key)

    def scan_values(self, start: bytes, end: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        return sorted(item for item in self.values.items() if start <= item[0] < end)[:limit]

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
        self.values.update(writes)
        self.epoch_proofs.update({proof.commit.header.epoch: proof for proof in epoch_proofs})
        self.checkpoint = checkpoint
