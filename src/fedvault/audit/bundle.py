"""The files of an export. docs/formats.md specifies them.

A reader accepts only the canonical encoding, so no byte of an export can change without a failed check.
"""

import os
import stat
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import BinaryIO, Literal, TypeVar

from msgspec.structs import astuple, replace

from fedvault.audit.checks import Check, CheckError, run_check
from fedvault.errors import InvalidInputError
from fedvault.formats.blocks import MAX_BLOCK_BYTES, Anchor, Block, Header, MerklePath, RecordProof
from fedvault.formats.config import Config
from fedvault.formats.encoding import Digest, Struct, decode, encode
from fedvault.formats.round_ids import DEFAULT_TASK, TaskName
from fedvault.formats.state import RevocationEntry, State
from fedvault.runtime.files import RECOVERY_DIRECTORY_NAME

T = TypeVar("T")

PROOF_FILE_NAME = "proof.bin"
BLOCKS_FILE_NAME = "blocks.bin"
PAYLOAD_DIRECTORY_NAME = "payloads"
README_FILE_NAME = "README.md"
README_FILE_NAMES = (README_FILE_NAME, "README.txt", "README")

BUNDLE_MAGIC = b"fedvault bundle 1\n"
RECORD_MAGIC = b"fedvault record 1\n"

# At 40 members an epoch takes 3.4 KB, so one member's key rotations fill this after 2.8 million rounds.
MAX_PROOF_BYTES = 64 * 2**20
# A block's size limit covers the records, plus the header and the array markers.
MAX_FRAME_BYTES = MAX_BLOCK_BYTES + 1024
FRAME_LENGTH_BYTES = 4


class Opening(Struct, frozen=True):
    """The state after the block with `header`, which opened a round.

    `configs` are those that `state` names, sorted by digest. `history_peaks` combine to `history_root`.
    """

    header: Header
    state: State
    configs: tuple[Config, ...]
    history_peaks: MerklePath


class Retractions(Struct, frozen=True):
    """The proof of what was revoked or rolled back up to an export's anchor, whose state is `state`.

    `revocations` is newest first. `model_proofs` show whether a revoked update of an earlier round was an
    input, and each has only the epoch proofs that follow those before it. With `is_unconfirmed`, no quorum
    told the exporter that the anchor was current.
    """

    state: State
    revocations: tuple[RevocationEntry, ...]
    model_proofs: tuple[RecordProof, ...] = ()
    is_unconfirmed: bool = False

    def get_canonical_fields(self) -> tuple[object, ...]:
        """Omit the empty trailing fields that release 0.2 lacks."""
        fields = self.state.get_canonical_fields(), *astuple(self)[1:]
        return fields if self.is_unconfirmed else fields[: 2 + bool(self.model_proofs)]


class BundleProof(Struct, frozen=True):
    """The contents of a bundle's proof file.

    `history_path` leads from the last block to `anchor`, which has every epoch proof since genesis.

    The blocks of kind "rounds" end with the end of a round of `task`. So do those of kind "proof", which has
    no payloads, but the auditors' results in `audit_proofs`, in the form of `Retractions.model_proofs`. Those
    of kind "ledger" run from genesis to the anchor, and the bundle has no payloads.
    """

    consortium_id: Digest
    kind: Literal["rounds", "proof", "ledger"]
    opening: Opening
    history_path: MerklePath
    anchor: Anchor
    retractions: Retractions | None = None
    task: TaskName = DEFAULT_TASK
    audit_proofs: tuple[RecordProof, ...] = ()


class RecordFile(Struct, frozen=True):
    """One committed record. `proof.anchor` has every epoch proof since genesis."""

    consortium_id: Digest
    proof: RecordProof
    retractions: Retractions | None = None


def encode_canonical(value: object) -> bytes:
    """Encode `value` as an export has it: without the empty trailing fields that release 0.1 lacks."""
    if isinstance(value, BundleProof):
        value = replace(
            value, opening=replace(value.opening, state=value.opening.state.get_canonical_fields())
        )
    if isinstance(value, BundleProof | RecordFile):
        fields, retractions = list(astuple(value)), value.retractions
        index = value.__struct_fields__.index("retractions")
        if retractions:
            fields[index] = retractions.get_canonical_fields()
        if not getattr(value, "audit_proofs", ()):
            is_default = getattr(value, "task", DEFAULT_TASK) == DEFAULT_TASK
            del fields[index + (bool(retractions) if is_default else 2) :]
        value = fields
    return encode(value)


def get_payload_name(fingerprint: bytes) -> str:
    """Return a payload's path within a bundle. No text from the ledger enters a path."""
    return f"{PAYLOAD_DIRECTORY_NAME}/{fingerprint.hex()}.safetensors"


def open_regular_file(path: Path) -> BinaryIO:
    """Raise CheckError if `path` is missing or special, and InvalidInputError if it is unreadable."""
    try:
        if not stat.S_ISREG(path.stat().st_mode):
            raise CheckError(Check.FORMAT, f"{path} is not a regular file")
        return path.open("rb")
    except (FileNotFoundError, NotADirectoryError):
        raise CheckError(Check.FORMAT, f"{path} is missing") from None
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error}") from error


def _decode_canonical(data: bytes, value_type: type[T], subject: str) -> T:
    with run_check(Check.FORMAT, subject):
        value = decode(data, value_type)
    if encode_canonical(value) != data:
        raise CheckError(Check.FORMAT, f"{subject} is not in the canonical encoding")
    return value


def read_versioned_file(path: Path, magic: bytes, value_type: type[T]) -> T:
    """Return the value that follows the line `magic`, which names the format and its version."""
    with open_regular_file(path) as file:
        if (actual := file.read(len(magic))) != magic:
            raise CheckError(Check.FORMAT, f"{path} starts with {actual!r}, expected {magic!r}")
        data = file.read(MAX_PROOF_BYTES + 1)
    if len(data) > MAX_PROOF_BYTES:
        raise CheckError(Check.FORMAT, f"{path} has more than {MAX_PROOF_BYTES} bytes")
    return _decode_canonical(data, value_type, str(path))


def encode_frame(block: Block) -> bytes:
    data = encode(block)
    return len(data).to_bytes(FRAME_LENGTH_BYTES) + data


def read_blocks(directory: Path) -> Iterator[Block]:
    """Yield the bundle's blocks, unverified, with one in memory at a time."""
    path = directory / BLOCKS_FILE_NAME
    with open_regular_file(path) as file:
        offset = 0
        while prefix := file.read(FRAME_LENGTH_BYTES):
            length, subject = int.from_bytes(prefix), f"the block at offset {offset} of {path}"
            if length > MAX_FRAME_BYTES:
                raise CheckError(Check.FORMAT, f"{subject} has {length} bytes, over {MAX_FRAME_BYTES}")
            data = file.read(length)
            if len(prefix) + len(data) != FRAME_LENGTH_BYTES + length:
                raise CheckError(Check.FORMAT, f"{subject} is truncated")
            yield _decode_canonical(data, Block, subject)
            offset += FRAME_LENGTH_BYTES + length


def _list_entries(directory: Path) -> set[str]:
    """Return the bundle's entries, other than a README. A directory's name ends with a slash."""
    entries = set()
    try:
        for entry in list(os.scandir(directory)):
            if entry.name == RECOVERY_DIRECTORY_NAME and entry.is_dir() and not any(Path(entry).glob("*")):
                continue
            if entry.is_dir():
                entries.add(f"{entry.name}/")
            elif entry.name not in README_FILE_NAMES:
                entries.add(entry.name)
        if f"{PAYLOAD_DIRECTORY_NAME}/" in entries:
            names = os.listdir(directory / PAYLOAD_DIRECTORY_NAME)
            entries.update(f"{PAYLOAD_DIRECTORY_NAME}/{name}" for name in names)
    except OSError as error:
        raise InvalidInputError(f"cannot list {directory}: {error}") from error
    return entries


def verify_file_list(directory: Path, fingerprints: Collection[bytes]) -> None:
    """Check that the bundle has the payloads with `fingerprints`, its two ledger files, and nothing else."""
    expected = {PROOF_FILE_NAME, BLOCKS_FILE_NAME, *map(get_payload_name, fingerprints)}
    if fingerprints:
        expected.add(f"{PAYLOAD_DIRECTORY_NAME}/")
    actual = _list_entries(directory)
    if missing := expected - actual:
        raise CheckError(Check.FILES, f"the bundle lacks {min(missing)!r}")
    if unexpected := actual - expected:
        raise CheckError(Check.FILES, f"{min(unexpected)!r} is not part of the bundle")
    for name in map(get_payload_name, fingerprints):
        if not (directory / name).is_file():
            raise CheckError(Check.FILES, f"{name!r} is not a regular file")
