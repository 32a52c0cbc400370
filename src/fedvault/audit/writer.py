"""Writing of exports. Each is private to its owner, and appears whole or not at all."""

import os
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from msgspec.structs import replace

from fedvault.audit import bundle
from fedvault.audit.anchors import create_canonical_anchor
from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.blocks import BlockBatch, EpochProof, RecordProof
from fedvault.formats.config import Config
from fedvault.formats.encoding import Buffer
from fedvault.formats.genesis import Genesis
from fedvault.formats.state import State
from fedvault.runtime.files import (
    create_directory,
    export_files,
    populate_directory,
    sync_descriptor,
    write_file,
)

FILE_MODE = 0o600
DIRECTORY_MODE = 0o700

_README_TEXT = """\
# fedvault audit bundle

Verify it with a genesis file that you obtained separately:

    fedvault audit verify DIRECTORY --genesis genesis.json

This README is the only file that the verification ignores.
"""
_PAYLOAD_TABLE_HEADER = """
The payloads are confidential, and plaintext unless the table says masked. The name of each is its
certified fingerprint, which `fedvault fingerprint FILE` prints, or `b3sum FILE` if
release 0.1 certified it.

| Round | Content | File |
| --- | --- | --- |
"""


@contextmanager
def stage_bundle(output_directory: Path) -> Iterator[Path]:
    """Yield a private directory that becomes `output_directory`, which must be absent or empty."""
    with (
        export_files(),
        populate_directory(output_directory.resolve(), bundle.PROOF_FILE_NAME, is_private=True) as directory,
    ):
        directory.chmod(DIRECTORY_MODE)
        yield directory


@contextmanager
def open_blocks_file(directory: Path) -> Iterator[BinaryIO]:
    """Yield the new blocks file, for `bundle.encode_frame` of each block."""
    path = directory / bundle.BLOCKS_FILE_NAME
    with open(path, "xb", opener=lambda name, flags: os.open(name, flags, FILE_MODE)) as file:
        yield file
        file.flush()
        sync_descriptor(file.fileno(), path)


def extract_peaks(leaf_index: int, leaf_count: int, path: Sequence[bytes]) -> tuple[bytes, ...]:
    """Return the peaks of the leaves before `leaf_index`: the left siblings on its Merkle `path`."""
    # Above the level where the path joins that of the last leaf, it has only left siblings.
    join_level = (leaf_index ^ (leaf_count - 1)).bit_length()
    siblings = [digest for level, digest in enumerate(path) if level >= join_level or leaf_index >> level & 1]
    return tuple(reversed(siblings))


def create_opening(batch: BlockBatch, state: State, configs: Iterable[Config]) -> bundle.Opening:
    """`batch` ends with the block that opened the round, and is anchored at a later block."""
    header = batch.blocks[-1].header
    peaks = extract_peaks(header.height, batch.anchor.commit.header.height, batch.history_path)
    configs_by_digest = {config.digest: config for config in configs}
    return bundle.Opening(
        header, state, tuple(configs_by_digest[digest] for digest in sorted(configs_by_digest)), peaks
    )


def write_proof(directory: Path, proof: bundle.BundleProof) -> None:
    write_file(
        directory / bundle.PROOF_FILE_NAME,
        bundle.BUNDLE_MAGIC + bundle.encode_canonical(proof),
        mode=FILE_MODE,
    )


def write_payload(directory: Path, fingerprint: bytes, payload: Buffer) -> None:
    path = directory / bundle.get_payload_name(fingerprint)
    # The caller may be a worker process, which does not inherit its parent's `export_files` block.
    with export_files():
        create_directory(path.parent, DIRECTORY_MODE)
        write_file(path, payload, mode=FILE_MODE)


def write_readme(
    directory: Path, payloads: Mapping[tuple[int, str], bytes], masked_rounds: Container[int] = ()
) -> None:
    """`payloads` maps (round, member) to a fingerprint."""

    def describe_content(round_number: int, member: str) -> str:
        prefix = "masked " * (round_number in masked_rounds)
        return "model" if member == MODEL_MEMBER else f"{prefix}update of `{member}`"

    rows = [
        f"| {key[0]} | {describe_content(*key)} | {bundle.get_payload_name(fingerprint)} |\n"
        for key, fingerprint in payloads.items()
    ]
    text = _README_TEXT + (_PAYLOAD_TABLE_HEADER + "".join(rows) if rows else "")
    write_file(directory / bundle.README_FILE_NAME, text.encode(), mode=FILE_MODE)


def write_record_file(
    output_file: Path,
    genesis: Genesis,
    epoch_proofs: Sequence[EpochProof],
    proof: RecordProof,
    retractions: bundle.Retractions | None,
) -> None:
    """`epoch_proofs` start at genesis. `output_file` must not exist."""
    anchor = create_canonical_anchor(genesis, epoch_proofs, proof.anchor.commit)
    data = bundle.encode_canonical(
        bundle.RecordFile(genesis.consortium_id, replace(proof, anchor=anchor), retractions)
    )
    write_new_file(output_file, bundle.RECORD_MAGIC + data)


def write_new_file(output_file: Path, data: bytes, mode: int = FILE_MODE) -> None:
    if output_file.exists():
        raise InvalidInputError(f"{output_file} exists")
    with export_files():
        create_directory(output_file.parent)
        write_file(output_file, data, mode=mode, overwrite=False, is_private=True)
