"""The file in which a reader of the ledger keeps its latest head, with the configs and every epoch proof."""

from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from fedvault.disk.files import create_directory, write_file
from fedvault.errors import DurabilityError
from fedvault.formats.config import Config
from fedvault.formats.encoding import Struct, decode, encode
from fedvault.formats.requests import HeadProof


class CachedHead(Struct, frozen=True):
    """The contents of the file."""

    proof: HeadProof
    configs: list[Config]


class HeadCache:
    """The file at `path`."""

    def __init__(self, path: Path) -> None:
        self._path = path
        # One thread keeps the writes in order. The interpreter waits for it at exit.
        self._writer = ThreadPoolExecutor(1)

    def read_head(self) -> CachedHead:
        """Raise OSError or FedvaultError if the file is missing or malformed. The result is not verified."""
        return decode(self._path.read_bytes(), CachedHead)

    def store_head(self, proof: HeadProof, configs: list[Config]) -> None:
        """Write the verified `proof` in the background: on a busy disk, the syncs would delay the caller."""
        # Nobody waits for the write. A future logs the exception that its callback raises.
        self._writer.submit(self._write_head, proof, configs).add_done_callback(Future.result)

    def _write_head(self, proof: HeadProof, configs: list[Config]) -> None:
        # The cache only saves time, so a read-only home is not an error.
        with suppress(OSError, DurabilityError):
            create_directory(self._path.parent)
            write_file(self._path, encode(CachedHead(proof, configs)))
