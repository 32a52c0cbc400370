"""A trusted epoch: a recent set of validators, which rules out any history that former ones sign later."""

import os
from collections.abc import Sequence
from pathlib import Path

from fedvault.errors import FedvaultError, IntegrityError, InvalidInputError
from fedvault.formats.blocks import EpochProof
from fedvault.formats.encoding import Digest, Struct, decode, encode
from fedvault.home.directory import Home
from fedvault.ledger.proofs import Verifier

TRUSTED_EPOCH_FILE_NAME = "trusted-epoch"
TRUSTED_EPOCH_MAGIC = b"fedvault epoch 1\n"


class TrustedEpoch(Struct, frozen=True):
    """The contents of the file: the proof of each epoch that had ended when it was exported."""

    consortium_id: Digest
    epochs: tuple[EpochProof, ...]


def encode_trusted_epoch(verifier: Verifier) -> bytes:
    return TRUSTED_EPOCH_MAGIC + encode(TrustedEpoch(verifier.consortium_id, tuple(verifier.epoch_proofs)))


def read_trusted_epoch(path: Path, consortium_id: bytes) -> tuple[EpochProof, ...]:
    """Return the file's proofs; raise InvalidInputError if it is unreadable, malformed or foreign."""
    try:
        trusted = decode(path.read_bytes().removeprefix(TRUSTED_EPOCH_MAGIC), TrustedEpoch)
    except (OSError, FedvaultError) as error:
        raise InvalidInputError(f"cannot read {path} as a file from `audit export-epoch`: {error}") from error
    if trusted.consortium_id != consortium_id:
        raise InvalidInputError(
            f"{path} is from consortium {trusted.consortium_id.hex()}, expected {consortium_id.hex()}"
        )
    return trusted.epochs


def verify_trusted_epoch(proofs: Sequence[EpochProof], trusted: Sequence[EpochProof]) -> None:
    """Check that the verified `proofs` include the last of `trusted`, whose header fixes all before it."""
    if len(proofs) < (epoch := len(trusted)):
        raise IntegrityError(
            f"the history ends in epoch {len(proofs)}, before the trusted epoch {epoch}; export it again"
        )
    if trusted and proofs[epoch - 1].commit.header != trusted[-1].commit.header:
        raise IntegrityError(
            f"the validators have signed another history than that of the trusted epoch {epoch}"
        )


def apply_trusted_epoch(home: Home, verifier: Verifier) -> int:
    """Advance `verifier` to the home's trusted epoch, by default 0, and return that epoch.

    The verifier then refuses earlier validators.
    """
    if not os.path.lexists(path := home.directory / TRUSTED_EPOCH_FILE_NAME):
        return 0
    trusted = read_trusted_epoch(path, verifier.consortium_id)
    try:
        verifier.advance_epochs(trusted)
        verify_trusted_epoch(verifier.epoch_proofs, trusted)
    except IntegrityError as error:
        raise IntegrityError(f"{path} is damaged, or contradicts the stored head: {error}") from error
    return len(trusted)
