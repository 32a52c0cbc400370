"""Whether a home has uploaded an adapter masked or in plaintext: one file for each adapter.

A plaintext round's readers see an upload, even if it is never certified. They could subtract that adapter
from a masked sum, and so isolate the other inputs.

A masked adapter's file has a line for each round in which the home may have requested its certificate.
"""

import re
from pathlib import Path
from typing import NamedTuple

from fedvault.errors import DurabilityError, InvalidInputError
from fedvault.formats.config import Privacy
from fedvault.formats.round_ids import RoundId, format_round_id, parse_round_id
from fedvault.home.directory import Home
from fedvault.runtime.files import create_directory, create_empty_file, sync_descriptor, sync_directory


class MaskedRequest(NamedTuple):
    """A certification request for the masked payload with `fingerprint`, in the round of `context`."""

    round_id: RoundId
    context: bytes
    fingerprint: bytes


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

    def list_requests(self, adapter_fingerprint: bytes) -> list[MaskedRequest]:
        """An incomplete line is ignored: its request was never signed."""
        try:
            text = self._get_path(adapter_fingerprint, "masked").read_text(errors="replace")
        except (FileNotFoundError, NotADirectoryError):
            return []
        except OSError as error:
            raise self._create_error(error) from error
        return [
            MaskedRequest(parse_round_id(name), bytes.fromhex(context), bytes.fromhex(fingerprint))
            for name, context, fingerprint in re.findall(r"(\S+) ([0-9a-f]{64}) ([0-9a-f]{64})", text)
        ]

    def add_request(self, adapter_fingerprint: bytes, request: MaskedRequest) -> None:
        """Record `request` durably. `add_upload` and `sync` have preceded the call."""
        path = self._get_path(adapter_fingerprint, "masked")
        line = f"\n{format_round_id(request.round_id)} {request.context.hex()} {request.fingerprint.hex()}\n"
        try:
            # A retry appends again, because a failed fsync may have dropped the earlier line.
            with path.open("a") as file:
                file.write(line)
                file.flush()
                sync_descriptor(file.fileno(), path)
        except (OSError, DurabilityError) as error:
            raise self._create_error(error) from error

    def sync(self) -> None:
        try:
            sync_directory(self._directory)
        except (OSError, DurabilityError) as error:
            raise self._create_error(error) from error
