"""An inspector's only durable state: one append-only file for each round.

A round's seeds and its release are in the same file, so whatever loses the file also loses the seeds. A round
that a recovered ledger opens again has another context, other seeds, and another file.
"""

import logging
import os
import struct
import threading
import zlib
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from pathlib import Path
from typing import TypeAlias

from blake3 import blake3
from nacl.exceptions import CryptoError
from nacl.secret import Aead

from fedvault.errors import DurabilityError, UnavailableError
from fedvault.formats.encoding import Digest, Name, Struct, Tag, decode_typed, encode
from fedvault.formats.round_ids import RoundId, format_round_id
from fedvault.runtime.files import create_directory, inherit_owner, sync_descriptor, sync_directory

RETENTION_SECONDS = 30 * 86_400
FILE_SUFFIX = ".seeds"

# An entry's length and CRC-32.
_FRAME = struct.Struct("<II")

logger = logging.getLogger(__name__)


class SeedsEntry(Struct, frozen=True, tag="seeds"):
    """A challenge that counts against `member`. `claim` is the INSPECTION digest of its inspection claim."""

    claim: Digest
    member: Name
    encrypted_seeds: bytes


class VerdictEntry(Struct, frozen=True, tag="verdict"):
    """The result of an expansion. It is only a cache, so it needs no sync."""

    claim: Digest
    refusal: str | None


class ReleaseEntry(Struct, frozen=True, tag="release"):
    decision: Digest


Entry: TypeAlias = SeedsEntry | VerdictEntry | ReleaseEntry


def parse_entries(data: bytes) -> Iterator[tuple[Entry, int]]:
    """Yield each entry with its end. A sync covers all earlier entries, so none follows a torn one."""
    offset = 0
    while (start := offset + _FRAME.size) <= len(data):
        length, checksum = _FRAME.unpack_from(data, offset)
        body = data[start : (offset := start + length)]
        if not length or len(body) != length or zlib.crc32(body) != checksum:
            return
        yield decode_typed(body, Entry), offset


class SeedLog:
    """The file of one round. Its methods block, and may be called from several threads."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._lock = threading.Lock()
        self._size = 0

    def recover_entries(self) -> list[Entry]:
        """Create the file or drop its torn end, and return its entries, which are then durable."""
        try:
            create_directory(self.path.parent, 0o700)
            with open(self.path, "a+b", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
                inherit_owner(file.fileno(), self.path)
                file.seek(0)
                entries = list(parse_entries(data := file.read()))
                self._size = entries[-1][1] if entries else 0
                if self._size < len(data):
                    logger.warning("dropping %d torn bytes of %s", len(data) - self._size, self.path)
                    file.truncate(self._size)
                sync_descriptor(file.fileno(), self.path)
            sync_directory(self.path.parent)
        except OSError as error:
            raise UnavailableError(f"cannot open its seed log: {error.strerror}") from error
        return [entry for entry, _ in entries]

    def _write_frame(self, file_descriptor: int, frame: bytes) -> None:
        with self._lock:
            if (size := os.fstat(file_descriptor).st_size) < self._size:
                raise DurabilityError(f"{self.path} has {size} bytes, expected at least {self._size}")
            # A partial frame is overwritten by the next one.
            if os.pwrite(file_descriptor, frame, self._size) < len(frame):
                raise UnavailableError("cannot write its seed log: the disk is full")
            self._size += len(frame)

    def append_entry(self, entry: Entry, *, is_synced: bool = True) -> None:
        """Raise UnavailableError if the disk refuses the entry."""
        body = encode(entry)
        try:
            with open(self.path, "r+b", buffering=0) as file:
                self._write_frame(file.fileno(), _FRAME.pack(len(body), zlib.crc32(body)) + body)
                if is_synced:
                    sync_descriptor(file.fileno(), self.path)
        except OSError as error:
            raise UnavailableError(f"cannot write its seed log: {error.strerror}") from error


class SeedStore:
    """The seed logs in `directory`. `load_secrets` returns those of the inspector's key, oldest first."""

    def __init__(self, directory: Path, load_secrets: Callable[[], list[bytes]]) -> None:
        self._directory, self._load_secrets = directory, load_secrets

    def get_log(self, round_id: RoundId, context: bytes) -> SeedLog:
        return SeedLog(self._directory / f"{format_round_id(round_id)}-{context.hex()}{FILE_SUFFIX}")

    def _list_ciphers(self) -> list[Aead]:
        return [Aead(blake3(Tag.SEED_STORAGE.value, key=secret).digest()) for secret in self._load_secrets()]

    def encrypt_seeds(self, claim: bytes, member: str, seeds: bytes) -> SeedsEntry:
        return SeedsEntry(claim, member, bytes(self._list_ciphers()[-1].encrypt(seeds, claim)))

    def decrypt_seeds(self, entry: SeedsEntry) -> bytes | None:
        """Return None if the key file no longer has the secret that encrypted them."""
        for cipher in reversed(self._list_ciphers()):
            with suppress(CryptoError):
                return cipher.decrypt(entry.encrypted_seeds, entry.claim)
        return None

    def find_seeds(self, round_id: RoundId, context: bytes, claim: bytes) -> bytes | None:
        try:
            data = self.get_log(round_id, context).path.read_bytes()
        except FileNotFoundError:
            return None
        except OSError as error:
            raise UnavailableError(f"cannot read its seed log: {error.strerror}") from error
        entries = (entry for entry, _ in parse_entries(data) if isinstance(entry, SeedsEntry))
        return next((self.decrypt_seeds(entry) for entry in entries if entry.claim == claim), None)

    def delete_expired_logs(self, now: float, current_paths: Collection[Path]) -> None:
        """Delete each log whose last entry is RETENTION_SECONDS old, unless its round is still current."""
        for path in self._directory.glob(f"*{FILE_SUFFIX}"):
            try:
                if path not in current_paths and path.stat().st_mtime + RETENTION_SECONDS <= now:
                    path.unlink()
            except OSError as error:
                logger.error("cannot delete the expired seeds in %s: %s", path, error.strerror)
