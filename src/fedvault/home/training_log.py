"""What a home remembers of its member's training: its tasks, named parents and last saved update."""

import os
import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fedvault.errors import DurabilityError, InvalidInputError, UnnamedTaskError
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.home.directory import Home
from fedvault.runtime.files import (
    create_directory,
    create_empty_file,
    sync_descriptor,
    sync_directory,
    write_file,
)

# Release 0.2 also wrote this file at each read of a model.
_READ_MARKER_NAME = "last-model"
_SAVED_ROUND_NAME = "last-saved-round"
_UPLOAD_ROUND_NAME = "last-upload-round"


def _open_or_create(path: str, flags: int) -> int:
    return os.open(path, flags | os.O_CREAT, 0o666)


class TrainingLog:
    """Small files in a home about one task. A missing or damaged one reads as unknown.

    Only `record_attempt` and `record_sketch` report a failed write: such a home signs no update.
    """

    def __init__(self, home: Home, task: str = DEFAULT_TASK) -> None:
        self._default_directory = home.directory / "training" / home.genesis.consortium_id.hex()[:16]
        self._directory = Path(f"{self._default_directory}{'' if task == DEFAULT_TASK else f'-{task}'}")

    def _write_text(self, path: Path, text: str, mode: str) -> bool:
        """Return whether the write has succeeded. Another process may delete `path` at any time."""
        with suppress(OSError, DurabilityError):
            create_directory(path.parent)
            create_empty_file(path)
            with open(path, mode, opener=_open_or_create) as file:
                file.write(text)
            return True
        return False

    def _write_round(self, name: str, round_number: int) -> bool:
        # With a fixed width and no truncation, a concurrent reader never finds the file empty.
        return self._write_text(self._directory / name, f"{round_number:020}", "r+")

    def _read_round(self, name: str) -> int | None:
        with suppress(OSError, ValueError):
            return abs(int((self._directory / name).read_text()))
        return None

    def _get_parents_path(self, fingerprint: bytes) -> Path:
        """Return one path for all tasks, because a refused call may have selected the wrong task."""
        return self._default_directory / f"parents-{fingerprint.hex()}"

    def record_read(self, round_number: int) -> None:
        self._write_round(_READ_MARKER_NAME, round_number)

    def has_read_other_tasks(self) -> bool:
        """Return whether the home has read a model of a task other than `default`."""
        directory = self._default_directory
        return any(directory.parent.glob(f"{directory.name}-*/{_READ_MARKER_NAME}"))

    def record_upload(self, round_number: int) -> bool:
        """Return whether the home has begun an upload for that round before."""
        is_repeated = self._read_round(_UPLOAD_ROUND_NAME) == round_number
        self._write_round(_UPLOAD_ROUND_NAME, round_number)
        return is_repeated

    def record_sketch(self, fingerprint: bytes, sketch: bytes) -> None:
        path = self._default_directory / f"sketch-{fingerprint.hex()}"
        try:
            create_directory(path.parent)
            with suppress(FileExistsError):
                write_file(path, sketch, mode=0o600, overwrite=False)
        except (OSError, DurabilityError) as error:
            raise InvalidInputError(f"cannot write {path}, so nothing was signed: {error}") from error

    def read_sketch(self, fingerprint: bytes) -> bytes | None:
        with suppress(OSError):
            return (self._default_directory / f"sketch-{fingerprint.hex()}").read_bytes()
        return None

    def record_saved_round(self, round_number: int) -> None:
        self._write_round(_SAVED_ROUND_NAME, max(round_number, self.read_saved_round() or 0))

    def read_saved_round(self) -> int | None:
        """Return the last round for which a submission from this home returned a certificate."""
        return self._read_round(_SAVED_ROUND_NAME)

    @contextmanager
    def record_attempt(
        self, fingerprint: bytes, round_number: int | None, parents: Iterable[bytes]
    ) -> Iterator[None]:
        """Remember the round or the `parents` that a call names for an update, until a block succeeds.

        From then on, the ledger has the update's parent. Only a failure waits for an fsync. If the record
        cannot be written, raise InvalidInputError instead of running the block, which could refuse it.
        """
        attempt_name, parents_path = f"attempt-{fingerprint.hex()}", self._get_parents_path(fingerprint)
        paths = (self._directory / attempt_name, parents_path)
        is_first_attempt = self.read_attempted_round(fingerprint) is None
        is_recorded = (
            round_number is None or not is_first_attempt or self._write_round(attempt_name, round_number)
        )
        for parent in set(parents) - self.read_named_parents(fingerprint):
            is_recorded &= self._write_text(parents_path, f"\n{parent.hex()}\n", "a")
        if not is_recorded:
            raise InvalidInputError(
                f"cannot record the update's parent in {self._directory.parent}, so nothing was signed; "
                "make the home writable, and repeat this call unchanged"
            )
        try:
            yield
        except BaseException as error:
            if is_first_attempt and isinstance(error, UnnamedTaskError):
                # Without its task, a round's number names no parent.
                with suppress(OSError):
                    paths[0].unlink()
            for path in paths:
                with suppress(OSError, DurabilityError), path.open() as file:
                    sync_descriptor(file.fileno(), path)
                    sync_directory(path.parent)
            raise
        for path in paths:
            with suppress(OSError):
                path.unlink()

    def read_attempted_round(self, fingerprint: bytes) -> int | None:
        """Return the round that was first named for an update that is not saved."""
        return self._read_round(f"attempt-{fingerprint.hex()}")

    def read_named_parents(self, fingerprint: bytes) -> set[bytes]:
        """Return the fingerprint of each model that was named as the parent of an unsaved update.

        A record that exists but cannot be read raises OSError, because it may name an abandoned parent.
        """
        with suppress(FileNotFoundError, NotADirectoryError):
            text = self._get_parents_path(fingerprint).read_text(errors="replace")
            return set(map(bytes.fromhex, re.findall("[0-9a-f]{64}", text)))
        return set()
