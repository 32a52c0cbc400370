"""Converts the files in which releases 0.2 and 0.3 kept unsaved updates and sketches.

Each file is deleted only once its replacement is durable, so an interrupted conversion is repeated.
"""

import shutil
import time
from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from fedvault.errors import InvalidInputError
from fedvault.formats.encoding import Buffer, Digest, Struct, Unsigned, decode
from fedvault.formats.round_ids import DEFAULT_TASK, RoundId, build_round_id, parse_round_id, split_round_id
from fedvault.home.directory import Home
from fedvault.home.outbox import OutboxFile, OutboxHeader
from fedvault.home.privacy_log import PrivacyLog
from fedvault.home.signing_log import list_reservations, read_reservation, replace_reservation
from fedvault.home.sketch_log import SKETCH_BYTES, SketchEntry, SketchLog
from fedvault.runtime.locks import POLL_INTERVAL_SECONDS
from fedvault.shards.fingerprints import compute_fingerprint

_CHECKSUM_LABEL = b"BLAKE3 of the weights: "


class _KeptUpdate(Struct, frozen=True):
    round_number: Unsigned
    parent: Digest
    fingerprint: Digest
    reference: str
    payload: bytes


def _add_to_outbox(home: Home, round_id: RoundId, header: OutboxHeader, payload: Buffer) -> None:
    file = OutboxFile(home, round_id)
    file.add_update(header, payload)
    file.sync()


def _convert_request(home: Home, path: Path, round_name: str) -> None:
    """Only this file, not the round's reservation, named the update whose request may have been signed."""
    with suppress(ValueError):
        round_id, fingerprint = parse_round_id(round_name), bytes.fromhex(path.read_text())
        reservation = read_reservation(home, round_id)
        if len(fingerprint) == 32 and (reservation is None or reservation.fingerprint != fingerprint):
            replace_reservation(home, round_id, fingerprint)


def _convert_kept_update(home: Home, path: Path, task: str) -> None:
    try:
        kept = decode(path.read_bytes(), _KeptUpdate)
    except InvalidInputError:
        return
    header = OutboxHeader(kept.fingerprint, kept.parent, kept.reference)
    _add_to_outbox(home, build_round_id(task, kept.round_number), header, kept.payload)


def _convert_sketches(home: Home, directory: Path) -> None:
    """A sketch was named after its update. The update's reservations have its rounds and parents."""
    for round_id, (fingerprint, stored) in list_reservations(home):
        sketch = b""
        with suppress(FileNotFoundError):
            sketch = (directory / f"sketch-{fingerprint.hex()}").read_bytes()
        while stored and len(sketch) == SKETCH_BYTES:
            with suppress(BlockingIOError):
                log = SketchLog(home, stored.statement.parent)
                log.add_entry(SketchEntry(round_id, fingerprint, sketch), None)
                log.sync()
                break
            time.sleep(POLL_INTERVAL_SECONDS)


def _record_plaintext_uploads(home: Home, sketch_paths: list[Path]) -> None:
    """Release 0.3 wrote a sketch before each upload, also one without a reservation."""
    log = PrivacyLog(home, "plaintext")
    for path in sketch_paths:
        with suppress(ValueError):
            log.add_upload(bytes.fromhex(path.name.removeprefix("sketch-")))
    log.sync()


def convert_submission_files(home: Home) -> None:
    consortium = home.genesis.consortium_id.hex()[:16]
    directory, prefix = home.directory / "training" / consortium, f"request-{consortium}-"
    try:
        if sketch_paths := list(directory.glob("sketch-*")):
            _convert_sketches(home, directory)
            _record_plaintext_uploads(home, sketch_paths)
        for path in (*sketch_paths, *directory.glob("repeated-upload-*")):
            path.unlink(missing_ok=True)
        # Another process may convert a file first.
        for path in (home.directory / "signed").glob(f"{prefix}*"):
            with suppress(FileNotFoundError):
                _convert_request(home, path, path.name.removeprefix(prefix))
                path.unlink()
        for path in directory.glob("kept-update-*"):
            with suppress(FileNotFoundError):
                _convert_kept_update(home, path, path.name.removeprefix("kept-update-"))
                path.unlink()
    except OSError as error:
        raise InvalidInputError(f"cannot convert the files of an earlier release: {error}") from error


def convert_pending_directory(home: Home, round_id: RoundId, parent: bytes) -> None:
    """Move an integration's adapter for the open round to the outbox, and delete those of earlier rounds.

    Its model card names its parent and its checksum. That of release 0.2 has only the round's reservation.
    """
    task, number = split_round_id(round_id)
    directory = home.directory / ("pending-updates" if task == DEFAULT_TASK else f"pending-updates-{task}")
    if not directory.is_dir():
        return
    path, card, payload, fingerprint = directory / f"round-{number}", b"", b"", None
    try:
        with suppress(FileNotFoundError):
            card = (path / "README.md").read_bytes()
        with suppress(FileNotFoundError, InvalidInputError):
            payload = (path / "adapter_model.safetensors").read_bytes()
            fingerprint = compute_fingerprint(payload)
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error}") from error
    if _CHECKSUM_LABEL in card:
        is_intact = _CHECKSUM_LABEL + blake3(payload).hexdigest().encode() in card
    else:
        reservation = read_reservation(home, round_id)
        is_intact = reservation is not None and reservation.fingerprint == fingerprint
    if fingerprint and is_intact and (not card or parent.hex().encode() in card):
        _add_to_outbox(home, round_id, OutboxHeader(fingerprint, parent, ""), payload)
    shutil.rmtree(directory, ignore_errors=True)
