"""Whether a home has uploaded an adapter masked or in plaintext: one empty file for each adapter.

A plaintext round's readers see an upload, even if it is never certified. They could subtract that adapter
from a masked sum, and so isolate the other inputs.
"""

from pathlib import Path

from fedvault.errors import DurabilityError, InvalidInputError
from fedvault.formats.config import Privacy
from fedvault.home.directory import Home
from fedvault.runtime.files import create_directory, create_empty_file, sync_directory


class PrivacyLog:
    """The records of the uploads with `privacy`."""

    def __init__(self, home: Home, privacy: Privacy) -> None:
        self.privacy: Privacy = privacy
        self.other_privacy: Privacy = "plaintext" if privacy == "masked" else "masked"
        self._directory = home.directory / "training" / home.genesis.consortium_id.hex()[:16] / "uploads"

    def _get_path(self, fingerprint: bytes, privacy: Privacy) -> Path:
        return self._directory / f"{fingerprint.hex()}.{privacy}"

    def _create_error(self, error: Exception) -> InvalidInputError:
        return InvalidInputError(f"cannot use {self._directory}, so the update was not submitted: {error}")

    def has_other_privacy(self, fingerprint: bytes) -> bool:
        try:
            return self._get_path(fingerprint, self.other_privacy).exists()
        except OSError as error:
            raise self._create_error(error) from error

    def add_upload(self, fingerprint: bytes) -> None:
        """Only `sync` makes the record durable."""
        try:
            create_directory(self._directory)
            create_empty_file(path := self._get_path(fingerprint, self.privacy))
            path.stat()
        except (OSError, DurabilityError) as error:
            raise self._create_error(error) from error

    def sync(self) -> None:
        try:
            sync_directory(self._directory)
        except (OSError, DurabilityError) as error:
            raise self._create_error(error) from error
