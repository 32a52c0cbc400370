"""The file that marks a home's validator key as one that has never had a vote log.

It is created with the key and removed with the creation of the first log, so a lost log is never replaced by
an empty one.
"""

from fedvault.home.directory import Home
from fedvault.runtime.files import sync_directory, write_file

UNUSED_KEY_FILE_NAME = "unused-validator-key"


def mark_validator_key_unused(home: Home, public_key: bytes) -> None:
    write_file(home.directory / UNUSED_KEY_FILE_NAME, public_key.hex().encode())


def is_validator_key_unused(home: Home) -> bool:
    try:
        marked_key = (home.directory / UNUSED_KEY_FILE_NAME).read_bytes()
    except FileNotFoundError:
        return False
    return marked_key == home.load_signing_key("validator").public_key.hex().encode()


def mark_validator_key_used(home: Home) -> None:
    (home.directory / UNUSED_KEY_FILE_NAME).unlink()
    sync_directory(home.directory)
