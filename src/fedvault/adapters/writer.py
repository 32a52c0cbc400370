"""Output of a payload as a PEFT adapter directory."""

import os
from pathlib import Path
from tempfile import TemporaryDirectory

from fedvault.adapters.directory import CONFIG_FILE, WEIGHTS_FILE
from fedvault.adapters.reader import prefix_errors
from fedvault.errors import InvalidInputError
from fedvault.formats.encoding import Buffer
from fedvault.formats.spec import AdapterSpec
from fedvault.runtime.files import stage_directory, sync_directory, write_file


def _replace_adapter(directory: Path, payload: Buffer, config: bytes) -> None:
    """Replace only the adapter's two files. The weights never appear beside another adapter's config."""
    config_path, weights_path = directory / CONFIG_FILE, directory / WEIGHTS_FILE
    if config_path.is_file() and config_path.read_bytes() == config:
        write_file(weights_path, payload)
        return
    # Both new files are durable before an old one is removed, so a full disk loses nothing.
    with TemporaryDirectory(prefix=".adapter.", suffix=".tmp", dir=directory) as temporary:
        write_file(Path(temporary, CONFIG_FILE), config)
        write_file(Path(temporary, WEIGHTS_FILE), payload)
        weights_path.unlink(missing_ok=True)
        Path(temporary, CONFIG_FILE).replace(config_path)
        sync_directory(directory)
        Path(temporary, WEIGHTS_FILE).replace(weights_path)
    sync_directory(directory)


def save_adapter(directory: str | os.PathLike[str], payload: Buffer, spec: AdapterSpec) -> None:
    """Write `payload` as an adapter that PeftModel.from_pretrained loads, whole or not at all.

    The weights file is the payload, and has its fingerprint. In an existing directory, an earlier
    adapter is replaced and every other file is kept. Raises InvalidInputError if the path is not writable.
    """
    path = Path(directory)
    config = spec.adapter_config.encode()
    with prefix_errors(path):
        if path.is_dir():
            _replace_adapter(path, payload, config)
        elif os.path.lexists(path):
            raise InvalidInputError("the path exists and is not a directory")
        else:
            with stage_directory(path) as temporary:
                write_file(temporary / CONFIG_FILE, config)
                write_file(temporary / WEIGHTS_FILE, payload)
