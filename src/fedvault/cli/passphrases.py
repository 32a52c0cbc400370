"""Asking for the admin key's passphrase."""

import sys
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import click

from fedvault.cli.output import escape_text
from fedvault.errors import FedvaultError, InvalidInputError

T = TypeVar("T")


def _prompt_passphrase(text: str, *, is_new: bool = False) -> bytes:
    answer: str = click.prompt(escape_text(text), hide_input=True, confirmation_prompt=is_new, err=True)
    return answer.encode()


def read_new_passphrase(path: Path | None) -> bytes:
    """Return the passphrase in the file `path` or, for None, the one that the user types twice."""
    from fedvault.home.key_files import PASSPHRASE_FILE_VARIABLE, read_passphrase_file

    if path:
        return read_passphrase_file(path)
    if not sys.stdin.isatty():
        raise InvalidInputError(
            f"a new passphrase needs a terminal or a file: {PASSPHRASE_FILE_VARIABLE} for an unencrypted "
            "key, and otherwise --new-passphrase-file"
        )
    return _prompt_passphrase("New passphrase of the admin key", is_new=True)


def read_first_passphrase() -> bytes:
    """Return the passphrase for a key that has none yet, and use it for the rest of the command."""
    from fedvault.home.key_files import find_passphrase, passphrase_state

    passphrase_state.entered = find_passphrase() or read_new_passphrase(None)
    return passphrase_state.entered


def run_with_passphrase(run: Callable[[], T]) -> T:
    """If `run` fails for lack of an encrypted key, ask for the passphrase and repeat it.

    Commands load the admin key before they change anything. A prompt inside one would block its event loop,
    and count against its timeout.
    """
    try:
        return run()
    except FedvaultError as error:
        if error.code not in ("invalid_input", "unauthorized"):
            raise
        from fedvault.home.key_files import KeyFile, find_passphrase, passphrase_state

        if (path := passphrase_state.locked_path) is None:
            raise
        if find_passphrase() or not sys.stdin.isatty():
            # A client whose own key is refused falls back to the admin key, and ignores its failure.
            if passphrase_state.failure not in str(error):
                error.args = (f"{error}; {passphrase_state.failure}",)
            raise
    passphrase_state.entered = _prompt_passphrase(f"Passphrase of {path}")
    KeyFile(path).load_secrets()
    return run()
