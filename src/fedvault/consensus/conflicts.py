"""Detects that a peer's committed chain is not this replica's, and decides which of the two must stop.

Two chains exist only after a quorum of one epoch has lost blocks: in a recovery without some validators, or
when that quorum resumes from old disks. The certificates of both are valid, so none of the other's may enter
the block tree. A replica stops if a later epoch continues the other chain, or if f + 1 validators have it.
"""

from fedvault.consensus.context import ReplicaContext
from fedvault.consensus.effects import ChainConflict
from fedvault.consensus.messages import Heartbeat


class ConflictDetector:
    """`peers` are the validators on another chain, which the replica treats as down."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self.peers: set[bytes] = set()
        self._has_later_conflict = False

    def receive_heartbeat(self, sender: bytes, heartbeat: Heartbeat) -> None:
        """Only a batch shows whether a higher head conflicts."""
        ledger = self._context.ledger
        if heartbeat.head_digest and heartbeat.height <= ledger.head.header.height:
            if ledger.contradicts_block(heartbeat.height, heartbeat.head_digest):
                self.peers.add(sender)
            else:
                self.peers.discard(sender)

    def record_conflicting_batch(self, sender: bytes | None) -> None:
        ledger = self._context.ledger
        if ledger.verifier.epoch > ledger.head.state.epoch:
            ledger.trusted_epoch, self._has_later_conflict = ledger.verifier.epoch, True
        elif sender:
            self.peers.add(sender)

    def find_conflict(self) -> ChainConflict | None:
        ledger, validators = self._context.ledger, self._context.validators
        height, commit = ledger.head.header.height, ledger.ending_commit
        if self._has_later_conflict or (commit and commit.header.height <= height):
            return ChainConflict(f"epoch {ledger.trusted_epoch} does not descend from its block {height}")
        if self.peers and (count := len(self.peers & validators.indexes.keys())) > validators.fault_limit:
            return ChainConflict(f"{count} validators have committed other blocks up to its height {height}")
        return None
