"""The two formats of a key file: lines of hex, or OpenSSH private keys under one passphrase."""

import base64
import os
import re
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

from fedvault.errors import InvalidInputError
from fedvault.runtime.files import read_text_file, write_file

PASSPHRASE_FILE_VARIABLE = "FEDVAULT_PASSPHRASE_FILE"
# Rounds of bcrypt-pbkdf, about 11 ms each (journal/282).
KDF_ROUNDS = 32
SECRET_BYTES = 32

_BLOCK = re.compile(r"(-----BEGIN OPENSSH PRIVATE KEY-----([^-]+)-----END OPENSSH PRIVATE KEY-----)")
# An OpenSSH private key starts with its public key, which is not encrypted.
_PUBLIC_KEY = re.compile(rb"ssh-ed25519\0\0\0\x20(.{32})", re.DOTALL)


@dataclass
class PassphraseState:
    """What the user has `entered`, and the last key that the process could not decrypt, with the reason."""

    entered: bytes | None = field(default=None, repr=False)
    locked_path: Path | None = None
    failure: str = ""


passphrase_state = PassphraseState()
# Secrets are cached by block and passphrase, so that each block costs a process one key derivation.
_known_secrets: dict[tuple[str, bytes], bytes] = {}
# A pipe, such as /dev/stdin, gives its contents only once.
_read_pipe = cache(read_text_file)


def read_passphrase_file(path: Path) -> bytes:
    """Return the first line of the file."""
    try:
        passphrase = (read_text_file if path.is_file() else _read_pipe)(path).partition("\n")[0]
    except OSError as error:
        raise InvalidInputError(f"cannot read the passphrase file {path}: {error.strerror}") from error
    except UnicodeDecodeError:
        raise InvalidInputError(f"the passphrase file {path} is not UTF-8 or UTF-16 text") from None
    if not passphrase:
        raise InvalidInputError(f"the first line of the passphrase file {path} is empty")
    return passphrase.encode()


def find_passphrase() -> bytes | None:
    path = os.environ.get(PASSPHRASE_FILE_VARIABLE)
    return read_passphrase_file(Path(path)) if path else passphrase_state.entered


def _encrypt_secret(secret: bytes, passphrase: bytes) -> str:
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
    from cryptography.hazmat.primitives.serialization import Encoding, PrivateFormat

    for (block, known_passphrase), known_secret in _known_secrets.items():
        if (known_secret, known_passphrase) == (secret, passphrase):
            return block
    encryption = PrivateFormat.OpenSSH.encryption_builder().kdf_rounds(KDF_ROUNDS).build(passphrase)
    key = Ed25519PrivateKey.from_private_bytes(secret)
    block = key.private_bytes(Encoding.PEM, PrivateFormat.OpenSSH, encryption).decode().strip()
    _known_secrets[block, passphrase] = secret
    return block


def _decrypt_block(path: Path, block: str) -> bytes:
    from cryptography.exceptions import InvalidTag, UnsupportedAlgorithm
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
    from cryptography.hazmat.primitives.serialization import load_ssh_private_key

    if (passphrase := find_passphrase()) is None:
        raise InvalidInputError(
            f"{path} is encrypted: run the command in a terminal, or set {PASSPHRASE_FILE_VARIABLE}"
        )
    if (block, passphrase) not in _known_secrets:
        try:
            key = load_ssh_private_key(block.encode(), passphrase)
        except (ValueError, TypeError, InvalidTag, UnsupportedAlgorithm) as error:
            raise InvalidInputError(f"the passphrase is wrong, or {path} is damaged: {error}") from None
        if not isinstance(key, Ed25519PrivateKey):
            raise InvalidInputError(f"{path} has a key that is not Ed25519")
        _known_secrets[block, passphrase] = key.private_bytes_raw()
    return _known_secrets[block, passphrase]


class KeyFile:
    """The contents of the file at `path`. Raise InvalidInputError if it is unreadable or malformed.

    `encrypted_public_keys` is empty for a file in hex.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        try:
            text = read_text_file(path)
            self._blocks = _BLOCK.findall(text)
            matches = [_PUBLIC_KEY.search(base64.b64decode(body)) for _, body in self._blocks]
            self._secrets = [bytes.fromhex(line) for line in _BLOCK.sub("", text).split()]
        except (OSError, ValueError) as error:
            raise InvalidInputError(f"cannot read the key file {path}: {error}") from error
        self.encrypted_public_keys = [match[1] for match in matches if match]
        is_hex = {len(secret) for secret in self._secrets} == {SECRET_BYTES} and not matches
        if not is_hex and (self._secrets or not matches or not all(matches)):
            raise InvalidInputError(
                f"{path} must have 64 hex digits on each line, or only encrypted Ed25519 keys of OpenSSH"
            )

    def load_secrets(self) -> list[bytes]:
        """Raise InvalidInputError if the file is encrypted, and the passphrase is missing or wrong."""
        try:
            return self._secrets or [_decrypt_block(self._path, block) for block, _ in self._blocks]
        except InvalidInputError as error:
            passphrase_state.locked_path, passphrase_state.failure = self._path, str(error)
            raise


def write_key_file(path: Path, secrets: list[bytes], passphrase: bytes | None) -> None:
    lines = (
        secret.hex() if passphrase is None else _encrypt_secret(secret, passphrase) for secret in secrets
    )
    write_file(path, "".join(f"{line}\n" for line in lines).encode(), mode=0o600)
