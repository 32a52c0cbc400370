"""The file in which a reader of the ledger keeps its latest head, with the configs and every epoch proof."""

import hmac
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from fedvault.errors import DurabilityError
from fedvault.formats.config import Config
from fedvault.formats.encoding import Struct, decode, encode
from fedvault.formats.requests import HeadProof
from fedvault.formats.signatures import SigningKey
from fedvault.runtime.files import create_directory, write_file


class CachedHead(Struct, frozen=True):
    """The contents of the file. `mac` covers the epoch proofs; release 0.1 wrote none."""

    proof: HeadProof
    configs: list[Config]
    mac: bytes = b""


class HeadCache:
    """The file at `path`. A MAC under `key` shows that its holder has already verified the epoch proofs."""

    def __init__(self, path: Path, consortium_id: bytes, key: SigningKey) -> None:
        self._path = path
        self._mac_key = blake3(key.seed + consortium_id, derive_key_context="fedvault/2/head-cache").digest()
        # One thread keeps the writes in order. The interpreter waits for it at exit.
        self._writer = ThreadPoolExecutor(1)

    def _compute_mac(self, proof: HeadProof) -> bytes:
        return blake3(encode(proof.anchor.epochs), key=self._mac_key).digest()

    def read_head(self) -> CachedHead:
        """Raise OSError or FedvaultError if the file is missing or malformed. The result is not verified."""
        return decode(self._path.read_bytes(), CachedHead)

    def is_authentic(self, cached: CachedHead) -> bool:
        return hmac.compare_digest(cached.mac, self._compute_mac(cached.proof))

    def store_head(self, proof: HeadProof, configs: list[Config]) -> None:
        """Write the verified `proof` in the background: on a busy disk, the syncs would delay the caller."""
        # Nobody waits for the write. A future logs the exception that its callback raises.
        self._writer.submit(self._write_head, proof, configs).add_done_callback(Future.result)

    def _write_head(self, proof: HeadProof, configs: list[Config]) -> None:
        # The cache only saves time, so a read-only home is not an error.
        with suppress(OSError, DurabilityError):
            create_directory(self._path.parent)
            write_file(self._path, encode(CachedHead(proof, configs, self._compute_mac(proof))))
