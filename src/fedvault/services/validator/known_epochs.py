"""The epoch proofs that a validator keeps outside its database, so that an old disk cannot hide them."""

import logging
import os
from contextlib import suppress
from pathlib import Path

from fedvault.errors import DurabilityError, FedvaultError, InvalidInputError
from fedvault.home.trusted_epochs import apply_trusted_epoch, encode_trusted_epoch, read_trusted_epoch
from fedvault.ledger.chain import Ledger
from fedvault.remote.head_cache import read_cached_head
from fedvault.runtime.files import create_directory, write_file
from fedvault.services.lifecycle import ServiceOptions

EPOCHS_FILE_NAME = "epochs"
# systemd sets this for a unit with CacheDirectory=, whose home is read-only.
CACHE_DIRECTORY_VARIABLE = "CACHE_DIRECTORY"

logger = logging.getLogger(__name__)


def _check_writable(directory: Path) -> None:
    if not os.access(directory if directory.exists() else directory.parent, os.W_OK | os.X_OK):
        raise InvalidInputError(
            f"cannot write in {directory}, where a validator keeps the epoch proofs that must outlast an old "
            f"data directory; set {CACHE_DIRECTORY_VARIABLE} to a writable directory on another volume"
        )


class KnownEpochs:
    """Advances `ledger.trusted_epoch` to the latest epoch that the home or a stored copy proves.

    One copy is in the cache directory, which must be writable, and the other in the data directory.
    """

    def __init__(self, options: ServiceOptions, ledger: Ledger) -> None:
        self._ledger, verifier = ledger, ledger.verifier
        cache_directory = Path(os.environ.get(CACHE_DIRECTORY_VARIABLE) or options.bootstrap_path.parent)
        self._paths = [cache_directory / EPOCHS_FILE_NAME, options.data_directory / EPOCHS_FILE_NAME]
        _check_writable(cache_directory)
        apply_trusted_epoch(options.home, verifier)
        stored_counts = [self._load_file(path) for path in self._paths]
        with suppress(OSError, FedvaultError):
            verifier.advance_epochs(read_cached_head(options.bootstrap_path).proof.anchor.epochs)
        ledger.trusted_epoch, self._stored_count = verifier.epoch, min(stored_counts)

    def _load_file(self, path: Path) -> int:
        """Return the number of proofs in the file; 0 if it is missing or damaged."""
        with suppress(FedvaultError):
            proofs = read_trusted_epoch(path, self._ledger.genesis.consortium_id)
            self._ledger.verifier.advance_epochs(proofs)
            return len(proofs)
        return 0

    def store_new_epochs(self) -> None:
        if (verifier := self._ledger.verifier).epoch <= self._stored_count:
            return
        self._stored_count, data = verifier.epoch, encode_trusted_epoch(verifier)
        for path in self._paths:
            try:
                create_directory(path.parent)
                write_file(path, data)
            except (OSError, DurabilityError) as error:
                logger.warning("cannot keep the proofs of epoch %d in %s: %s", verifier.epoch, path, error)
