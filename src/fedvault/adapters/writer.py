"""Output of a payload as a PEFT adapter directory."""

import errno
import os
from contextlib import suppress
from pathlib import Path

from fedvault.adapters.base_model import replace_base_digest
from fedvault.adapters.directory import CONFIG_FILE, WEIGHTS_FILE
from fedvault.adapters.reader import prefix_errors
from fedvault.errors import DurabilityError, InvalidInputError, UnavailableError
from fedvault.formats.encoding import Buffer
from fedvault.formats.spec import AdapterSpec
from fedvault.runtime.files import (
    export_files,
    open_temporary_directory,
    stage_directory,
    sync_directory,
    write_file,
)

CARD_FILE = "README.md"
CARD_MARKER = b"<!-- Written by fedvault, and replaced together with the model. -->"


def _encode_config(spec: AdapterSpec) -> bytes:
    """Omit `base_model_digest`, because PEFT warns about an unknown field."""
    return replace_base_digest(spec, None).adapter_config.encode()


def has_saved_config(directory: Path, spec: AdapterSpec) -> bool:
    """Return whether `directory` has the config file that `save_adapter` writes for `spec`."""
    path = directory / CONFIG_FILE
    return path.is_file() and path.read_bytes() == _encode_config(spec)


def _is_written_card(path: Path) -> bool:
    with suppress(OSError):
        return path.is_file() and CARD_MARKER in path.read_bytes()
    return False


def _replace_adapter(directory: Path, files: dict[str, Buffer]) -> None:
    """The weights never appear beside another adapter's config, nor a card beside another's weights."""
    config_path, card_path = directory / CONFIG_FILE, directory / CARD_FILE
    if config_path.is_file() and config_path.read_bytes() == files[CONFIG_FILE]:
        del files[CONFIG_FILE]
    has_earlier_card = _is_written_card(card_path)
    if os.path.lexists(card_path) and not has_earlier_card:
        files.pop(CARD_FILE, None)
    # Every new file is durable before an old one is removed, so a full disk loses nothing.
    with open_temporary_directory(directory / "adapter") as temporary:
        for name, data in files.items():
            write_file(temporary / name, data)
        if has_earlier_card:
            card_path.unlink(missing_ok=True)
        if CONFIG_FILE in files:
            (directory / WEIGHTS_FILE).unlink(missing_ok=True)
        for name in files:
            sync_directory(directory)
            (temporary / name).replace(directory / name)
    sync_directory(directory)


def _create_adapter(directory: Path, files: dict[str, Buffer]) -> bool:
    """Return False if another process has created `directory` meanwhile."""
    try:
        with stage_directory(directory) as temporary:
            for name, data in files.items():
                write_file(temporary / name, data)
    except OSError as error:
        if error.errno not in (errno.ENOTEMPTY, errno.EEXIST) or not directory.is_dir():
            raise
        return False
    return True


def save_adapter(
    directory: str | os.PathLike[str], payload: Buffer, spec: AdapterSpec, card: str | None = None
) -> None:
    """Write `payload` as an adapter that PeftModel.from_pretrained loads, whole or not at all.

    The weights file is the payload, and has its fingerprint. In an existing directory, an earlier adapter
    and its `card` are replaced. Every other file is kept, including a README.md from another source.
    Raises InvalidInputError if the path is not writable, and UnavailableError if an fsync fails.
    """
    path = Path(directory)
    files: dict[str, Buffer] = {CONFIG_FILE: _encode_config(spec), WEIGHTS_FILE: payload}
    if card is not None:
        files[CARD_FILE] = b"%s\n%s\n" % (card.encode(), CARD_MARKER)
    try:
        with prefix_errors(path), export_files():
            if os.path.lexists(path) and not path.is_dir():
                raise InvalidInputError("the path exists and is not a directory")
            if path.is_dir() or not _create_adapter(path, files):
                _replace_adapter(path, files)
    except DurabilityError as error:
        raise UnavailableError(str(error)) from error
