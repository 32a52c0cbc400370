"""The canonical form of an anchor in an export: every epoch proof once, and no surplus signature."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from fedvault.audit.checks import Check, CheckError, run_check
from fedvault.formats.blocks import Anchor, CommitProof, EpochProof, Header, RecordProof
from fedvault.formats.genesis import Genesis
from fedvault.formats.statements import ValidatorSignatures
from fedvault.formats.thresholds import compute_quorum
from fedvault.home.trusted_epochs import verify_trusted_epoch
from fedvault.ledger.proofs import Verifier, create_genesis_header


def _trim_votes(commit: CommitProof, validator_keys: Sequence[bytes]) -> CommitProof:
    if commit.finalization is None:
        return commit
    votes, quorum = commit.finalization.votes, compute_quorum(len(validator_keys))
    trimmed = ValidatorSignatures(votes.signers[:quorum], votes.signatures[:quorum])
    return replace(commit, finalization=replace(commit.finalization, votes=trimmed))


def create_canonical_anchor(
    genesis: Genesis, epoch_proofs: Sequence[EpochProof], commit: CommitProof
) -> Anchor:
    """Return the anchor of `commit`. `epoch_proofs` are verified, start at genesis and may go further."""
    header = commit.header
    epoch_count = header.epoch + (header.next_validators is not None)
    keys, epochs = genesis.config.validator_keys, []
    epoch_parent = CommitProof(create_genesis_header(genesis), None)
    for proof in epoch_proofs[:epoch_count]:
        epoch_parent = _trim_votes(proof.commit, keys)
        keys = proof.next_validator_keys
        epochs.append(EpochProof(epoch_parent, keys))
    # A header that the anchor already proves does not get a second, different proof.
    return Anchor(tuple(epochs), epoch_parent if header == epoch_parent.header else _trim_votes(commit, keys))


def trim_later_records(
    genesis: Genesis, epoch_proofs: Sequence[EpochProof], anchor: Anchor, proofs: Iterable[RecordProof]
) -> tuple[RecordProof, ...]:
    """Return `proofs`, each with only the epoch proofs that follow those of `anchor` and its predecessors."""
    trimmed, epoch_count = [], len(anchor.epochs)
    for proof in proofs:
        own = create_canonical_anchor(genesis, epoch_proofs, proof.anchor.commit)
        trimmed.append(replace(proof, anchor=replace(own, epochs=own.epochs[epoch_count:])))
        epoch_count = len(own.epochs)
    return tuple(trimmed)


def verify_later_records(genesis: Genesis, anchor: Anchor, proofs: Sequence[RecordProof]) -> None:
    """Raise IntegrityError unless the result of `trim_later_records` proves its records committed."""
    verifier = Verifier(genesis)
    for proof in proofs:
        verifier.advance_epochs(anchor.epochs)
        verifier.verify_record(proof)


def list_upgrades(genesis: Genesis, epoch_proofs: Sequence[EpochProof]) -> list[Header]:
    """Return the header of each upgrade of the ledger. No other block starts an epoch with unchanged keys."""
    epoch_keys = [genesis.config.validator_keys, *(proof.next_validator_keys for proof in epoch_proofs)]
    pairs = zip(epoch_keys, epoch_proofs, strict=False)
    return [proof.commit.header for keys, proof in pairs if keys == proof.next_validator_keys]


def compute_anchor_version(genesis: Genesis, anchor: Anchor) -> int:
    return genesis.version + len(list_upgrades(genesis, anchor.epochs))


def verify_trust_root(
    genesis: Genesis, consortium_id: bytes, anchor: Anchor, trusted_epochs: Sequence[EpochProof]
) -> None:
    """Run the consortium and finalization checks."""
    if consortium_id != genesis.consortium_id:
        raise CheckError(
            Check.CONSORTIUM,
            f"the export is from consortium {consortium_id.hex()}, "
            f"but the genesis file is that of {genesis.consortium_id.hex()}",
        )
    verifier = Verifier(genesis)
    with run_check(Check.FINALIZATION):
        verifier.verify_anchor(anchor)
        verify_trusted_epoch(verifier.epoch_proofs, trusted_epochs)
    if anchor != create_canonical_anchor(genesis, verifier.epoch_proofs, anchor.commit):
        raise CheckError(Check.FINALIZATION, "the anchor has a redundant epoch proof or signature")
