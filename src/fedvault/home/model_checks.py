"""What a trainer has checked about a task's models. A lost or damaged file only loses those results."""

import secrets
from contextlib import suppress

from fedvault.errors import FedvaultError
from fedvault.formats.encoding import Digest, Struct, Unsigned, decode_typed, encode
from fedvault.formats.state import ModelReference
from fedvault.home.directory import Home
from fedvault.runtime.files import create_directory, write_cache_file


class ModelChecks(Struct, frozen=True):
    """`parent_sketches` have the secret `sketch_key`, each with a round that started from that parent.

    `replayed_models` are right, each with whether the rest of its round is right too.
    """

    sketch_key: Digest
    parent_sketches: tuple[tuple[Unsigned, bytes], ...] = ()
    replayed_models: tuple[tuple[ModelReference, bool], ...] = ()


class ModelCheckFile:
    def __init__(self, home: Home, task: str) -> None:
        self._path = home.directory / "cache" / "model-checks" / task

    def load_checks(self) -> ModelChecks:
        with suppress(OSError, FedvaultError):
            checks: ModelChecks = decode_typed(self._path.read_bytes(), ModelChecks)
            return checks
        return ModelChecks(secrets.token_bytes(32))

    def save_checks(self, checks: ModelChecks) -> None:
        with suppress(OSError, FedvaultError):
            create_directory(self._path.parent, 0o700)
            write_cache_file(self._path, encode(checks))
