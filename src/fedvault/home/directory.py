"""A home: one organization's private keys and its copy of the genesis file."""

import logging
import os
import secrets
from functools import cached_property
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from fedvault.errors import InvalidInputError
from fedvault.formats.config import Document
from fedvault.formats.encoding import Name
from fedvault.formats.genesis import Genesis, GenesisFile
from fedvault.formats.signatures import SigningKey
from fedvault.home.key_files import SECRET_BYTES, KeyFile, write_key_file
from fedvault.runtime.files import create_directory, read_text_file, write_file

T = TypeVar("T")

GENESIS_FILE_NAME = "genesis.json"
IDENTITY_FILE_NAME = "identity.json"
INITIAL_MODEL_FILE_NAME = "model-0.safetensors"
KEY_DIRECTORY_VARIABLE = "FEDVAULT_KEY_DIRECTORY"

logger = logging.getLogger(__name__)


class HomeIdentity(Document, frozen=True):
    version: Literal[1]
    name: Name
    kind: Literal["member", "auditor", "inspector"]


def read_json_file(path: Path, value_type: type[T]) -> T:
    """Raise InvalidInputError, naming `path`, if it is unreadable or does not hold a `value_type`."""
    try:
        return msgspec.json.decode(read_text_file(path), type=value_type)
    except (OSError, UnicodeDecodeError, RecursionError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"cannot read {path}: {error}") from error


def write_json_file(path: Path, value: object) -> None:
    write_file(path, msgspec.json.format(msgspec.json.encode(value), indent=1) + b"\n")


def read_genesis(path: Path) -> Genesis:
    return read_json_file(path, GenesisFile).genesis


def derive_public_key(key_name: str, secret: bytes) -> bytes:
    if not key_name.endswith("decryption"):
        return SigningKey(secret).public_key
    from fedvault.shards.keys import derive_encryption_public_key

    return derive_encryption_public_key(secret)


class Home:
    """A directory with one organization's identity, keys and genesis file.

    `NAME.key` in `key_directory` has a list of secrets; the last is the current one.

    Key names: admin, submit, client, decryption, validator, storage-N, aggregator, aggregator-decryption,
    inspector, monitor. A machine needs only the keys of what it runs.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.key_directory = Path(os.environ.get(KEY_DIRECTORY_VARIABLE) or directory / "keys")
        if not (directory / IDENTITY_FILE_NAME).exists():
            raise InvalidInputError(
                f"{directory} has no {IDENTITY_FILE_NAME}, expected a home: a directory from "
                "`fedvault found`, or members/NAME, auditors/NAME or inspectors/NAME in a local cluster"
            )
        self.identity = read_json_file(directory / IDENTITY_FILE_NAME, HomeIdentity)
        self.name = self.identity.name

    @cached_property
    def genesis(self) -> Genesis:
        return read_genesis(self.directory / GENESIS_FILE_NAME)

    def get_key_path(self, key_name: str) -> Path:
        return self.key_directory / f"{key_name}.key"

    def load_secrets(self, key_name: str) -> list[bytes]:
        """Return every secret of the key, oldest first."""
        if self.identity.kind == "inspector" and key_name == "decryption":
            raise InvalidInputError(
                f"{self.name!r} is an inspector, which has no decryption key, and reads no update or model"
            )
        return KeyFile(self.get_key_path(key_name)).load_secrets()

    def list_public_keys(self, key_name: str) -> list[bytes]:
        """Return the public key of each secret. It needs no passphrase."""
        key_file = KeyFile(self.get_key_path(key_name))
        return key_file.encrypted_public_keys or [
            derive_public_key(key_name, secret) for secret in key_file.load_secrets()
        ]

    def is_key_encrypted(self, key_name: str) -> bool:
        path = self.get_key_path(key_name)
        return path.exists() and bool(KeyFile(path).encrypted_public_keys)

    def load_signing_keys(self, key_name: str) -> list[SigningKey]:
        return [SigningKey(seed) for seed in self.load_secrets(key_name)]

    def load_signing_key(self, key_name: str, public_key: bytes | None = None) -> SigningKey:
        """Return the key with `public_key` if the home has it, and otherwise the current one."""
        keys = self.load_signing_keys(key_name)
        return next((key for key in keys if key.public_key == public_key), keys[-1])

    def save_secrets(self, key_name: str, values: list[bytes], passphrase: bytes | None = None) -> None:
        create_directory(self.key_directory, 0o700)
        write_key_file(self.get_key_path(key_name), values, passphrase)

    def create_secret(self, key_name: str, passphrase: bytes | None = None) -> bytes:
        """Generate a secret and make it the current one. Earlier ones stay, for what they encrypted."""
        earlier = self.load_secrets(key_name) if self.get_key_path(key_name).exists() else []
        secret = secrets.token_bytes(SECRET_BYTES)
        self.save_secrets(key_name, [*earlier, secret], passphrase)
        return secret


class ServerHome(Home):
    """A running server's home. While a key file is unreadable, the secrets last read from it stay in use."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._last_secrets: dict[str, list[bytes]] = {}
        self._unreadable_key_names: set[str] = set()

    def load_secrets(self, key_name: str) -> list[bytes]:
        try:
            self._last_secrets[key_name] = super().load_secrets(key_name)
            self._unreadable_key_names.discard(key_name)
        except InvalidInputError as error:
            if key_name not in self._last_secrets:
                raise
            if key_name not in self._unreadable_key_names:
                self._unreadable_key_names.add(key_name)
                logger.error("%s; the keys last read from it stay in use", error)
        return list(self._last_secrets[key_name])
