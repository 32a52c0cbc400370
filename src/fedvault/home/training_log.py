"""What a home has read and tried to submit, from which a client infers the parent of an update."""

from collections.abc import Sequence
from contextlib import suppress

from fedvault.errors import DurabilityError
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.state import RollbackEntry
from fedvault.home.directory import Home
from fedvault.ledger.retractions import find_rollback_index
from fedvault.runtime.files import create_directory, create_empty_file

_LAST_MODEL_NAME = "last-model"
_PENDING_MODEL_NAME = "pending-model"


class TrainingLog:
    """A home's record of the models that it has read and the updates that it has attempted.

    A model is pending from its read until the next new update, which may have been trained from it.
    Small files in a home, written without a sync. A missing or damaged one reads as unknown.
    """

    def __init__(self, home: Home, task: str = DEFAULT_TASK) -> None:
        suffix = "" if task == DEFAULT_TASK else f"-{task}"
        self._directory = home.directory / "training" / (home.genesis.consortium_id.hex()[:16] + suffix)

    def _write_round(self, name: str, round_number: int) -> None:
        with suppress(OSError, DurabilityError):
            create_directory(self._directory)
            create_empty_file(self._directory / name)
            # With a fixed width and no truncation, a concurrent reader never finds the file empty.
            with (self._directory / name).open("r+") as file:
                file.write(f"{round_number:020}")

    def _read_round(self, name: str) -> int | None:
        with suppress(OSError, ValueError):
            return abs(int((self._directory / name).read_text()))
        return None

    def _delete_entry(self, name: str) -> None:
        with suppress(OSError):
            (self._directory / name).unlink()

    def record_read(self, round_number: int, rollbacks: Sequence[RollbackEntry], is_parent: bool) -> None:
        """Record a read of that round's model. It replaces no abandoned model as the pending one."""
        self._write_round(_LAST_MODEL_NAME, round_number)
        if (pending := self.read_pending_round()) is None or find_rollback_index(rollbacks, pending) is None:
            self._write_round(_PENDING_MODEL_NAME, round_number)
        if rollbacks and is_parent:
            create_empty_file(self._directory / f"rollback-{rollbacks[-1].ledger_index}")

    def read_pending_round(self) -> int | None:
        return self._read_round(_PENDING_MODEL_NAME)

    def delete_pending_round(self) -> None:
        self._delete_entry(_PENDING_MODEL_NAME)

    def read_last_model_round(self) -> int | None:
        return self._read_round(_LAST_MODEL_NAME)

    def read_resume_time(self, rollback: RollbackEntry) -> float | None:
        """Return the file time at which the home first read the current parent after `rollback`."""
        with suppress(OSError):
            return (self._directory / f"rollback-{rollback.ledger_index}").stat().st_mtime
        return None

    def record_attempt(self, fingerprint: bytes, round_number: int) -> None:
        if self.read_attempted_round(fingerprint) is None:
            self._write_round(f"attempt-{fingerprint.hex()}", round_number)
            # A repeated submission to an earlier round says nothing about the current training.
            if (pending := self.read_pending_round()) is not None and pending < round_number:
                self.record_candidate_parent(fingerprint, pending)
                self.delete_pending_round()

    def record_candidate_parent(self, fingerprint: bytes, round_number: int) -> None:
        self._write_round(f"parent-{fingerprint.hex()}", round_number)

    def read_candidate_parent(self, fingerprint: bytes) -> int | None:
        """Return the round of a model that an unsaved update may have been trained from."""
        return self._read_round(f"parent-{fingerprint.hex()}")

    def read_attempted_round(self, fingerprint: bytes) -> int | None:
        """Return the round that the update was first submitted to, if it is not saved."""
        return self._read_round(f"attempt-{fingerprint.hex()}")

    def delete_attempt(self, fingerprint: bytes) -> None:
        for prefix in ("attempt", "parent"):
            self._delete_entry(f"{prefix}-{fingerprint.hex()}")
