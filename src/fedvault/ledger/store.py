"""The storage that a ledger needs."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Protocol

from fedvault.formats.blocks import Block, EpochProof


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
