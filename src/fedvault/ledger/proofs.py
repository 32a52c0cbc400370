"""Verification of ledger facts from the genesis alone. Every failed check raises IntegrityError."""

from collections.abc import Sequence
from copy import copy
from itertools import pairwise

from fedvault.errors import IntegrityError
from fedvault.formats import merkle
from fedvault.formats.blocks import (
    Anchor,
    Block,
    BlockBatch,
    CommitProof,
    EpochProof,
    Header,
    QuorumCertificate,
    RecordProof,
)
from fedvault.formats.encoding import ZERO_DIGEST, Tag, compute_digest
from fedvault.formats.genesis import Genesis
from fedvault.formats.records import Record, compute_record_digest
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.signatures import is_signature_valid
from fedvault.formats.state import RoundState, State
from fedvault.formats.statements import ValidatorSignatures
from fedvault.formats.thresholds import compute_quorum
from fedvault.ledger.heads import Head, create_head


class AcceptedBlock(Block, frozen=True):
    """A block that a quorum has voted for, so that a correct validator has checked its signatures.

    Only `Verifier.verify_batch` and `accept_block` create one. Decoding never does.
    """


class VerifiedBatch(BlockBatch, frozen=True):
    """A batch whose blocks `Verifier.verify_batch` has proven committed."""

    blocks: tuple[AcceptedBlock, ...]


def create_genesis_state(genesis: Genesis) -> State:
    config_digest = genesis.config.digest
    return State(0, 0, config_digest, RoundState(0, config_digest, None, 0, "closed"))


def create_genesis_header(genesis: Genesis) -> Header:
    state_digest = create_genesis_state(genesis).compute_digest()
    return Header(0, 0, 0, genesis.consortium_id, 0, 0, ZERO_DIGEST, state_digest, ZERO_DIGEST)


def create_genesis_head(genesis: Genesis) -> Head:
    return create_head(create_genesis_header(genesis), create_genesis_state(genesis), [genesis.config])


def compute_records_root(records: Sequence[Record]) -> bytes:
    return merkle.compute_root([compute_record_digest(record) for record in records])


def verify_quorum(
    validator_keys: Sequence[bytes], tag: Tag, consortium_id: bytes, value: object, votes: ValidatorSignatures
) -> None:
    """Check that a quorum of distinct validators signed `value`, and that every signature is valid."""
    verify_votes(validator_keys, tag, consortium_id, [value] * len(votes.signers), votes)


def verify_votes(
    validator_keys: Sequence[bytes],
    tag: Tag,
    consortium_id: bytes,
    values: Sequence[object],
    votes: ValidatorSignatures,
) -> None:
    """Like `verify_quorum`, with one of `values` for each signer."""
    signers, quorum = votes.signers, compute_quorum(len(validator_keys))
    if len(signers) < quorum or not len(signers) == len(votes.signatures) == len(values):
        raise IntegrityError(f"{tag.name} certificate has {len(signers)} signers, expected {quorum}")
    if any(left >= right for left, right in pairwise((-1, *signers, len(validator_keys)))):
        raise IntegrityError(f"{tag.name} signers are not increasing indexes below {len(validator_keys)}")
    for signer, signature, value in zip(signers, votes.signatures, values, strict=True):
        if not is_signature_valid(validator_keys[signer], tag, consortium_id, value, signature):
            raise IntegrityError(f"the {tag.name} signature of validator {signer} is invalid")


def verify_certificate(
    validator_keys: Sequence[bytes], tag: Tag, consortium_id: bytes, certificate: QuorumCertificate
) -> None:
    """`validator_keys` must be those of `certificate.epoch`."""
    value = (certificate.epoch, certificate.view, certificate.digest)
    verify_quorum(validator_keys, tag, consortium_id, value, certificate.votes)


def verify_state(header: Header, state: State) -> None:
    if state.task != DEFAULT_TASK or state.compute_digest() != header.state_digest:
        raise IntegrityError(f"the state does not match the header at height {header.height}")


def verify_records(block: Block) -> None:
    header = block.header
    if (
        len(block.records) != header.record_count
        or compute_records_root(block.records) != header.records_root
    ):
        raise IntegrityError(f"the records do not match the header at height {header.height}")


def accept_block(block: Block, certified_digest: bytes) -> AcceptedBlock:
    """Check that `block` has `certified_digest`, from a verified certificate or an accepted child."""
    if block.header.compute_digest() != certified_digest:
        raise IntegrityError(f"the block at height {block.header.height} is not the certified one")
    verify_records(block)
    return AcceptedBlock(block.header, block.records)


def verify_ancestor(header: Header, history_path: Sequence[bytes], committed: Header) -> None:
    """Check that `header` is `committed` itself or one of its ancestors."""
    if header != committed or history_path:
        digest = header.compute_digest()
        merkle.verify_path(digest, header.height, committed.height, history_path, committed.history_root)


class Verifier:
    """The trusted validator set. It advances from genesis, one epoch at a time, and never returns to an
    earlier epoch, whose validators may since have left.
    """

    def __init__(self, genesis: Genesis) -> None:
        self.consortium_id = genesis.consortium_id
        self.validator_keys = genesis.config.validator_keys
        self.epoch_proofs: list[EpochProof] = []
        self._epoch_parent = self._last_verified = CommitProof(create_genesis_header(genesis), None)
        self._genesis_keys = self.validator_keys

    @property
    def epoch(self) -> int:
        return len(self.epoch_proofs)

    def find_epoch_proof(self, epoch: int) -> EpochProof | None:
        """Return the proof that `epoch` has ended, or None if no later epoch is known."""
        return self.epoch_proofs[epoch] if epoch < self.epoch else None

    def _get_epoch_keys(self, epoch: int) -> tuple[bytes, ...]:
        return self.epoch_proofs[epoch - 1].next_validator_keys if epoch else self._genesis_keys

    def copy_at_epoch(self, epoch: int) -> "Verifier":
        """Return a verifier of the earlier `epoch`, for a ledger that has yet to execute its blocks."""
        verifier = copy(self)
        verifier.epoch_proofs = self.epoch_proofs[:epoch]
        verifier.validator_keys = self._get_epoch_keys(epoch)
        verifier._epoch_parent = verifier._last_verified = self.epoch_proofs[epoch].commit
        return verifier

    def _verify_commit(self, commit: CommitProof, epoch: int, validator_keys: Sequence[bytes]) -> None:
        header, certificate = commit.header, commit.finalization
        if header.epoch != epoch or header.is_trailer or certificate is None:
            raise IntegrityError(f"the header at height {header.height} has no proof in epoch {epoch}")
        last = header
        for trailer in commit.trailers:
            if trailer.parent != last.compute_digest() or not trailer.is_trailer:
                raise IntegrityError(f"a trailer does not descend from height {header.height}")
            last = trailer
        if (certificate.epoch, certificate.view, certificate.digest) != (
            epoch,
            last.view,
            last.compute_digest(),
        ):
            raise IntegrityError(f"the finalization is not for the header at height {header.height}")
        verify_certificate(validator_keys, Tag.FINALIZE, self.consortium_id, certificate)

    def advance_epochs(self, proofs: Sequence[EpochProof]) -> None:
        """Verify and adopt the proofs of the current epoch and later ones; earlier ones are ignored."""
        for proof in proofs:
            header = proof.commit.header
            if header.epoch < self.epoch:
                continue
            self._verify_commit(proof.commit, self.epoch, self.validator_keys)
            if header.next_validators != compute_digest(Tag.VALIDATORS, proof.next_validator_keys):
                raise IntegrityError(f"the validator keys after epoch {header.epoch} do not match its header")
            self.adopt_epoch(proof)

    def adopt_epoch(self, proof: EpochProof) -> None:
        """Enter the next epoch. `proof` ends the current one, and has been verified."""
        self.validator_keys = proof.next_validator_keys
        self.epoch_proofs.append(proof)
        self._epoch_parent = self._last_verified = proof.commit

    def verify_anchor(self, anchor: Anchor) -> Header:
        """Return the anchor's header, which is then known to be committed.

        The finalization is checked even for a known header, because callers store it and pass it on.
        Valid epoch proofs are adopted even if they end before the header's epoch.
        """
        self.advance_epochs(anchor.epochs)
        commit, header = anchor.commit, anchor.commit.header
        if commit in (self._last_verified, self._epoch_parent):
            return header
        if header == self._epoch_parent.header:
            self._verify_commit(commit, header.epoch, self._get_epoch_keys(header.epoch))
        else:
            self._verify_commit(commit, self.epoch, self.validator_keys)
            if header.next_validators is not None:
                raise IntegrityError(f"the anchor ends epoch {header.epoch} but lacks its epoch proof")
        self._last_verified = commit
        return header

    def verify_record(self, proof: RecordProof) -> None:
        header = proof.header
        verify_ancestor(header, proof.history_path, self.verify_anchor(proof.anchor))
        digest, position = compute_record_digest(proof.record), proof.ledger_index - header.first_index
        merkle.verify_path(digest, position, header.record_count, proof.record_path, header.records_root)

    def verify_batch(self, batch: BlockBatch, first_height: int) -> VerifiedBatch:
        """Check that `batch.blocks` are the committed blocks from `first_height` on."""
        headers = [block.header for block in batch.blocks]
        if headers[0].height != first_height:
            raise IntegrityError(f"the batch starts at height {headers[0].height}, expected {first_height}")
        verify_ancestor(headers[-1], batch.history_path, self.verify_anchor(batch.anchor))
        for parent, child in pairwise(headers):
            if child.parent != parent.compute_digest():
                raise IntegrityError(f"the block at height {child.height} does not follow its parent")
        for block in batch.blocks:
            verify_records(block)
        blocks = tuple(AcceptedBlock(block.header, block.records) for block in batch.blocks)
        return VerifiedBatch(blocks, batch.history_path, batch.anchor)
