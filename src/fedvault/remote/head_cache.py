"""The file in which a reader of the ledger keeps its latest head, with the configs and every epoch proof."""

import asyncio
import hmac
import os
import threading
from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from fedvault.errors import DurabilityError, FedvaultError
from fedvault.formats.config import Config
from fedvault.formats.encoding import Struct, decode, encode
from fedvault.formats.requests import HeadProof
from fedvault.formats.signatures import SigningKey
from fedvault.ledger.config_rules import check_address
from fedvault.runtime.files import create_directory, write_file

BOOTSTRAP_VARIABLE = "FEDVAULT_BOOTSTRAP_ADDRESS"
BOOTSTRAP_ADVICE = f"if every validator has moved, set {BOOTSTRAP_VARIABLE} to the current HOST:PORT of one"


class CachedHead(Struct, frozen=True):
    """The contents of the file. `mac` covers the epoch proofs; release 0.1 wrote none."""

    proof: HeadProof
    configs: list[Config]
    mac: bytes = b""


def read_cached_head(path: Path) -> CachedHead:
    """Raise OSError or FedvaultError if the file is missing or malformed. The result is not verified."""
    return decode(path.read_bytes(), CachedHead)


def list_bootstrap_addresses(path: Path | None) -> list[str]:
    """Return the validator addresses in BOOTSTRAP_VARIABLE and in the cache file `path`.

    They need no verification, because everything that their servers send is verified from the genesis.
    """
    addresses = os.environ.get(BOOTSTRAP_VARIABLE, "").replace(",", " ").split()
    for address in addresses:
        check_address(address, BOOTSTRAP_VARIABLE)
    with suppress(OSError, FedvaultError):
        for config in read_cached_head(path).configs if path else ():
            addresses += (endpoint.address for endpoint in config.validator_endpoints.values())
    return list(dict.fromkeys(addresses))


class HeadCache:
    """The file at `path`. A MAC under `key` shows that its holder has already verified the epoch proofs."""

    def __init__(self, path: Path, consortium_id: bytes, key: SigningKey) -> None:
        self._path = path
        self._mac_key = blake3(key.seed + consortium_id, derive_key_context="fedvault/2/head-cache").digest()
        self._write_lock = threading.Lock()
        self._newest: tuple[HeadProof, list[Config]]

    def _compute_mac(self, proof: HeadProof) -> bytes:
        return blake3(encode(proof.anchor.epochs), key=self._mac_key).digest()

    def read_head(self) -> CachedHead:
        return read_cached_head(self._path)

    def is_authentic(self, cached: CachedHead) -> bool:
        return hmac.compare_digest(cached.mac, self._compute_mac(cached.proof))

    def store_head(self, proof: HeadProof, configs: list[Config]) -> None:
        """Write the verified `proof` in the background: on a busy disk, the syncs would delay the caller.

        The write runs in the event loop's default executor, for which the loop's owner waits when it closes.
        """
        self._newest = proof, configs
        asyncio.get_running_loop().run_in_executor(None, self._write_newest_head)

    def _write_newest_head(self) -> None:
        # BOOTSTRAP_VARIABLE can replace the cache, so a read-only home is not an error.
        with self._write_lock, suppress(OSError, DurabilityError):
            proof, configs = self._newest
            create_directory(self._path.parent)
            write_file(self._path, encode(CachedHead(proof, configs, self._compute_mac(proof))))
