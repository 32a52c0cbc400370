"""Bounds how many different updates a home uploads for one round, because the nodes' quota is small.

A node cannot release an uncertified shard: its sender could still certify it. So after failed uploads of
other updates, the home keeps a copy of the next one, and later calls submit that instead of their own.
"""

from collections.abc import Iterator
from contextlib import contextmanager, suppress

from fedvault.client.session import Session
from fedvault.client.updates import NewUpdate, Origin
from fedvault.errors import DurabilityError, InvalidInputError, RefusedError
from fedvault.formats.encoding import Struct, decode, encode
from fedvault.formats.state import RoundState
from fedvault.runtime.files import create_directory, write_file


class _KeptUpdate(Struct, frozen=True):
    round_number: int
    parent: bytes
    fingerprint: bytes
    reference: str
    payload: bytes


class UpdateKeeper:
    """The home's files about the repeated uploads of the session's task."""

    def __init__(self, session: Session) -> None:
        self._genesis, self._task = session.genesis, session.ledger.task
        directory = session.home.directory / "training" / session.genesis.consortium_id.hex()[:16]
        self._repeated_path = directory / f"repeated-upload-{self._task}"
        self._kept_path = directory / f"kept-update-{self._task}"

    def record_repeated_upload(self, round_state: RoundState, update: NewUpdate) -> None:
        """Keep `update` durably if an upload of another one was repeated for this round."""
        assert round_state.parent
        prefix, earlier = f"{round_state.number} ".encode(), b""
        try:
            with suppress(FileNotFoundError):
                earlier = self._repeated_path.read_bytes()
            if not earlier.startswith(prefix):
                create_directory(self._repeated_path.parent)
                write_file(self._repeated_path, prefix + update.fingerprint)
            elif earlier != prefix + update.fingerprint and not self._kept_path.exists():
                fields = (round_state.parent.fingerprint, update.fingerprint, update.origin.reference)
                kept = _KeptUpdate(round_state.number, *fields, bytes(update.payload))
                write_file(self._kept_path, encode(kept), mode=0o600)
        except (OSError, DurabilityError) as error:
            raise InvalidInputError(
                f"cannot record the upload in {self._kept_path.parent}: {error}"
            ) from error

    def read_kept_update(self, round_state: RoundState) -> NewUpdate | None:
        """Return the update that is kept for this open round. One that is outdated or damaged is removed."""
        with suppress(OSError, InvalidInputError):
            kept, parent = decode(self._kept_path.read_bytes(), _KeptUpdate), round_state.parent
            if parent and (kept.round_number, kept.parent) == (round_state.number, parent.fingerprint):
                origin = Origin(None, (kept.parent,), self._task, kept.reference, kept.round_number)
                if (
                    update := NewUpdate(self._genesis, memoryview(kept.payload), origin)
                ).fingerprint == kept.fingerprint:
                    return update
        self.remove_kept_update()
        return None

    def remove_outdated_update(self, round_state: RoundState) -> None:
        """Remove the kept update if its round has closed. `round_state` may be older than that update."""
        with suppress(OSError, ValueError):
            number = int(self._repeated_path.read_bytes().partition(b" ")[0])
            if number < round_state.number + (round_state.phase != "open"):
                self.remove_kept_update()

    @contextmanager
    def remove_on_refusal(self, fingerprint: bytes) -> Iterator[None]:
        """Remove the kept update if it has `fingerprint` and its submission ends with a final error.

        Otherwise a later call could certify an update that was reported as refused.
        """
        try:
            yield
        except (RefusedError, InvalidInputError):
            with suppress(OSError, InvalidInputError):
                if decode(self._kept_path.read_bytes(), _KeptUpdate).fingerprint == fingerprint:
                    self.remove_kept_update()
            raise

    def remove_kept_update(self) -> None:
        with suppress(OSError):
            self._kept_path.unlink()
