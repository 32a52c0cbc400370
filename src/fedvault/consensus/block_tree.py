"""The certificates and blocks of one epoch above the committed head."""

from collections.abc import Iterable
from dataclasses import dataclass

from fedvault.consensus.context import ReplicaContext
from fedvault.consensus.messages import VoteCertificate, VoteKind
from fedvault.consensus.settings import MAX_CERTIFICATES_PER_MESSAGE
from fedvault.errors import FedvaultError, IntegrityError
from fedvault.formats import merkle
from fedvault.formats.blocks import Block, CommitProof, Header
from fedvault.formats.records import compute_record_digest
from fedvault.ledger.executor import Snapshot
from fedvault.ledger.proofs import accept_block


@dataclass(slots=True)
class BlockNode:
    """A block whose records match its header. It has a `snapshot` once it has been executed."""

    block: Block
    digest: bytes
    record_digests: list[bytes]
    snapshot: Snapshot | None = None
    is_logged: bool = False


class BlockTree:
    """The certificates and uncommitted blocks of one epoch.

    `view` is one above the highest certified view. A finalization also serves as a notarization.

    A lookup that lacks a block or a certificate notes it in `missing_digests` or `missing_view`.
    """

    def __init__(self, context: ReplicaContext) -> None:
        self._ledger = context.ledger
        self.epoch = context.validators.epoch
        self.view = 1
        self.committed_view = self.finalized_view = self.notarized_view = 0
        self.notarizations: dict[int, VoteCertificate] = {}
        self.nullifications: dict[int, VoteCertificate] = {}
        self.nodes: dict[bytes, BlockNode] = {}
        self.missing_digests: dict[bytes, None] = {}
        self.missing_view = 0

    def is_needed(self, kind: VoteKind, view: int) -> bool:
        """Return whether a certificate of `kind` for `view` would add anything."""
        if view <= self.finalized_view:
            return False
        if kind is VoteKind.FINALIZE:
            return True
        return view not in (self.nullifications if kind is VoteKind.NULLIFY else self.notarizations)

    def add_certificate(self, certificate: VoteCertificate) -> None:
        """`certificate` is verified and needed."""
        view = certificate.quorum.view
        self.view = max(self.view, view + 1)
        if certificate.kind is VoteKind.NULLIFY:
            self.nullifications[view] = certificate
            return
        self.notarizations[view] = certificate
        self.notarized_view = max(self.notarized_view, view)
        if certificate.kind is VoteKind.FINALIZE:
            self.finalized_view = view

    def add_block(self, block: Block, snapshot: Snapshot | None = None) -> BlockNode:
        """Raise IntegrityError unless the records match the header, so a bad body cannot occupy a digest."""
        digest = block.header.compute_digest()
        if digest not in self.nodes:
            record_digests = [compute_record_digest(record) for record in block.records]
            if merkle.compute_root(record_digests) != block.header.records_root:
                raise IntegrityError(f"the records do not match the header of view {block.header.view}")
            self.nodes[digest] = BlockNode(block, digest, record_digests, snapshot)
        return self.nodes[digest]

    def get_highest_certificates(self) -> list[VoteCertificate]:
        views = sorted({self.finalized_view, self.notarized_view})
        certificates = [self.notarizations.get(view) for view in views]
        return [item for item in (*certificates, self.nullifications.get(self.view - 1)) if item]

    def get_certificates(self, first_view: int, last_view: int) -> tuple[VoteCertificate, ...]:
        """Return the highest certificates, then those from `last_view` down to `first_view` that fit."""
        certificates = self.get_highest_certificates()
        highest = list(certificates)
        first_view = max(first_view, last_view - MAX_CERTIFICATES_PER_MESSAGE)
        for view in range(last_view, first_view - 1, -1):
            candidates = (self.notarizations.get(view), self.nullifications.get(view))
            certificates += [item for item in candidates if item and item not in highest]
        return tuple(certificates[:MAX_CERTIFICATES_PER_MESSAGE])

    def find_parent(self, required_digest: bytes | None = None) -> Snapshot | None:
        """Return a notarized block such that every later view below `view` is nullified.

        That is the highest one, or else the one with `required_digest`.
        """
        for view in range(self.view - 1, self.committed_view, -1):
            notarization = self.notarizations.get(view)
            if notarization and required_digest in (None, notarization.quorum.digest):
                return self.execute_chain(notarization.quorum.digest)
            if view not in self.nullifications:
                self.missing_view = view
                return None
        head = self._ledger.head
        if required_digest in (None, head.digest):
            return head
        self.missing_view = self.view - 1
        return None

    def execute_chain(self, digest: bytes) -> Snapshot | None:
        """Return the snapshot of the notarized block `digest`, or None if it or an ancestor is missing."""
        ledger, unexecuted = self._ledger, []
        snapshot = ledger.head
        while digest != ledger.head.digest:
            node = self.nodes.get(digest)
            if node is None:
                self.missing_digests[digest] = None
                return None
            if node.snapshot:
                snapshot = node.snapshot
                break
            unexecuted.append(node)
            digest = node.block.header.parent
        for node in reversed(unexecuted):
            try:
                snapshot = node.snapshot = ledger.execute_block(
                    snapshot, accept_block(node.block, node.digest)
                )
            except FedvaultError as error:
                raise AssertionError(f"notarized block {node.digest.hex()} is invalid: {error}") from error
        return snapshot

    def find_notarized_chain(self) -> list[BlockNode] | None:
        """Return the highest notarized block and its uncommitted ancestors; None if one is missing."""
        chain: list[BlockNode] = []
        if self.notarized_view > self.committed_view:
            digest = self.notarizations[self.notarized_view].quorum.digest
            while digest != self._ledger.head.digest:
                if (node := self.nodes.get(digest)) is None:
                    self.missing_digests[digest] = None
                    return None
                chain.append(node)
                digest = node.block.header.parent
        return chain

    def collect_record_digests(self, tip_digest: bytes) -> set[bytes]:
        """Return the digests of the records in the block `tip_digest` and its uncommitted ancestors."""
        digests: set[bytes] = set()
        while node := self.nodes.get(tip_digest):
            digests.update(node.record_digests)
            tip_digest = node.block.header.parent
        return digests

    def commit_finalized(self) -> list[Snapshot]:
        """Rules 5 and 8: commit the highest finalized block, or the block that ends the epoch below it."""
        if commit := self._ledger.ending_commit:
            # Former validators may have finalized other blocks since.
            snapshot = self.execute_chain(commit.header.compute_digest())
            return self._ledger.commit(snapshot, commit) if snapshot else []
        if self.finalized_view <= self.committed_view:
            return []
        finalization = self.notarizations[self.finalized_view].quorum
        snapshot = self.execute_chain(finalization.digest)
        trailers: list[Header] = []
        while snapshot and snapshot.header.is_trailer:
            trailers.insert(0, snapshot.header)
            snapshot = snapshot.parent
        if snapshot is None:
            return []
        return self._ledger.commit(snapshot, CommitProof(snapshot.header, finalization, tuple(trailers)))

    def prune_committed(self) -> None:
        """Drop what the ledger's head has made obsolete."""
        head = self._ledger.head
        committed_view = self.committed_view = head.header.view if head.header.epoch == self.epoch else 0
        self.view = max(self.view, committed_view + 1)
        self.notarizations = _keep_views(self.notarizations.items(), committed_view)
        self.nullifications = _keep_views(self.nullifications.items(), committed_view + 1)
        head_node = self.nodes.get(head.digest)
        self.nodes = {
            key: node for key, node in self.nodes.items() if node.block.header.view > committed_view
        }
        if head_node is None or head_node.snapshot is not head:
            # The head came from a batch, so these snapshots do not have it as an ancestor.
            for node in self.nodes.values():
                node.snapshot = None


def _keep_views(items: Iterable[tuple[int, VoteCertificate]], first_view: int) -> dict[int, VoteCertificate]:
    return {view: certificate for view, certificate in items if view >= first_view}
