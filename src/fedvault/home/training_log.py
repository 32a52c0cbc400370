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


def _search_record(path: Path, pattern: str) -> list[str]:
    """A record that exists but cannot be read raises OSError, because it may name an abandoned parent."""
    with suppress(FileNotFoundError, NotADirectoryError):
        return re.findall(pattern, path.read_text(errors="replace"))
    return []


class TrainingLog:
    """Small files in a home about one task. A missing or damaged one reads as unknown.

    Only `record_attempt` reports a failed write: such a home signs no update.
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

    def _get_rounds_path(self, fingerprint: bytes) -> Path:
        return self._directory / f"attempt-{fingerprint.hex()}"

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
        is_repeated = self.read_upload_round() == round_number
        self._write_round(_UPLOAD_ROUND_NAME, round_number)
        return is_repeated

    def read_upload_round(self) -> int | None:
        return self._read_round(_UPLOAD_ROUND_NAME)

    def record_saved_round(self, round_number: int) -> None:
        self._write_round(_SAVED_ROUND_NAME, max(round_number, self.read_saved_round() or 0))

    def read_saved_round(self) -> int | None:
        """Return the last round for which this home has seen the certificate of its update."""
        return self._read_round(_SAVED_ROUND_NAME)

    @contextmanager
    def record_attempt(
        self, fingerprint: bytes, round_number: int | None, parents: Iterable[bytes]
    ) -> Iterator[None]:
        """Remember the round or the `parents` that a call names for an update, until a block succeeds.

        From then on, the ledger has the update's parent. Only a failure waits for an fsync. If the record
        cannot be written, raise InvalidInputError instead of running the block, which could refuse it.
        """
        paths = self._get_rounds_path(fingerprint), self._get_parents_path(fingerprint)
        rounds_path, parents_path = paths
        is_new_round = round_number is not None and round_number not in self.read_named_rounds(fingerprint)
        is_recorded = not is_new_round or self._write_text(rounds_path, f"\n{round_number}\n", "a")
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
            if is_new_round and isinstance(error, UnnamedTaskError):
                # Without its task, a round's number names no parent.
                with suppress(OSError, DurabilityError):
                    others = self.read_named_rounds(fingerprint) - {round_number}
                    write_file(rounds_path, "\n".join(map(str, others)).encode())
            for path in paths:
                with suppress(OSError, DurabilityError), path.open() as file:
                    sync_descriptor(file.fileno(), path)
                    sync_directory(path.parent)
            raise
        for path in paths:
            with suppress(OSError):
                path.unlink()

    def read_named_rounds(self, fingerprint: bytes) -> set[int]:
        """Return each round of this task that was named for an unsaved update."""
        return set(map(int, _search_record(self._get_rounds_path(fingerprint), "[0-9]{1,20}")))

    def read_named_parents(self, fingerprint: bytes) -> set[bytes]:
        """Return the fingerprint of each model that was named as the parent of an unsaved update."""
        return set(map(bytes.fromhex, _search_record(self._get_parents_path(fingerprint), "[0-9a-f]{64}")))
