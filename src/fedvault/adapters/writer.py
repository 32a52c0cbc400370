"""Output of a payload as a PEFT adapter, a Transformers checkpoint or a safetensors file."""

import errno
import json
import os
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

from fedvault.adapters.base_model import replace_base_digest
from fedvault.adapters.checkpoints import CHECKPOINT_FILE, INDEX_FILE, list_shards
from fedvault.adapters.directory import CONFIG_FILE, WEIGHTS_FILE
from fedvault.adapters.exports import format_metadata, iterate_weights_file
from fedvault.adapters.messages import prefix_errors
from fedvault.adapters.payload import PayloadBytes
from fedvault.adapters.reader import open_model_files
from fedvault.errors import DurabilityError, IntegrityError, InvalidInputError, UnavailableError
from fedvault.formats.encoding import Buffer
from fedvault.formats.model_formats import ModelFormat, check_no_code, get_model_format, replace_model_format
from fedvault.formats.spec import AdapterSpec
from fedvault.runtime.files import (
    create_directory,
    export_files,
    open_temporary_directory,
    stage_directory,
    sync_directory,
    write_file,
)

CARD_FILE = "README.md"
CARD_MARKER = b"<!-- Written by fedvault, and replaced together with the model. -->"

# The parts of each file, in the order in which the files appear: configs, weights and card.
Files = dict[str, Callable[[], Iterable[Buffer]]]


def _encode_config_files(spec: AdapterSpec) -> dict[str, bytes]:
    """Return a saved model's JSON files, without fedvault's own fields, about which PEFT would warn."""
    model_format = get_model_format(spec)
    if model_format.kind == "peft":
        text = replace_model_format(replace_base_digest(spec, None), ModelFormat()).adapter_config
        # LoRA has no such field, and stored LoRA tasks precede this check.
        if (config := json.loads(text)).get("peft_type") != "LORA":
            with prefix_errors(f"the spec's {CONFIG_FILE}"):
                check_no_code(config)
        return {CONFIG_FILE: text.encode()}
    return {name: json.dumps(item, indent=2).encode() for name, item in model_format.configs.items()}


def get_weights_name(spec: AdapterSpec) -> str:
    return WEIGHTS_FILE if get_model_format(spec).kind == "peft" else CHECKPOINT_FILE


def _has_content(path: Path, parts: Iterable[Buffer]) -> bool:
    """Return whether `path` is a file with exactly the bytes of `parts`."""
    if not path.is_file():
        return False
    with path.open("rb") as file:
        return all(file.read(len(part)) == bytes(part) for part in parts) and not file.read(1)


def has_saved_config(directory: Path, spec: AdapterSpec) -> bool:
    """Return whether `directory` has the config files that `save_adapter` writes for `spec`."""
    return all(_has_content(directory / name, [data]) for name, data in _encode_config_files(spec).items())


def check_saved_model(
    path: Path, payload: PayloadBytes, spec: AdapterSpec, fingerprint: str, task: str
) -> None:
    """Raise IntegrityError unless `path` has the weights and configs of the model with `payload`."""
    files = open_model_files(path, get_model_format(spec).kind)
    if not _has_content(
        files.location, iterate_weights_file(payload, spec, format_metadata(fingerprint, task))
    ):
        raise IntegrityError(
            f"{files.location} is not the file that `model get` writes for model {fingerprint}"
        )
    if not has_saved_config(files.location.parent, spec):
        raise IntegrityError(f"a config file beside {files.location} is missing, or differs from the task's")


def _is_written_card(path: Path) -> bool:
    with suppress(OSError):
        return path.is_file() and CARD_MARKER in path.read_bytes()
    return False


def _replace_model(directory: Path, files: Files, weights_name: str) -> None:
    """The weights never appear beside another model's config, nor a card beside another's weights."""
    card_path = directory / CARD_FILE
    has_earlier_card = _is_written_card(card_path)
    # Every new file is durable before an old one is removed, so a full disk loses nothing.
    with open_temporary_directory(directory / "adapter") as temporary:
        names = list[str]()
        for name, parts in files.items():
            if name == CARD_FILE:
                is_kept = os.path.lexists(card_path) and not has_earlier_card
            else:
                is_kept = name != weights_name and _has_content(directory / name, parts())
            if not is_kept:
                write_file(temporary / name, iter(parts()))
                names.append(name)
        if has_earlier_card:
            card_path.unlink(missing_ok=True)
        if names[0] != weights_name:
            (directory / weights_name).unlink(missing_ok=True)
        if weights_name == CHECKPOINT_FILE:
            for path in (directory / INDEX_FILE, *list_shards(directory)):
                path.unlink(missing_ok=True)
        for name in names:
            sync_directory(directory)
            (temporary / name).replace(directory / name)
    sync_directory(directory)


def _create_model(directory: Path, files: Files) -> bool:
    """Return False if another process has created `directory` meanwhile."""
    try:
        with stage_directory(directory) as temporary:
            for name, parts in files.items():
                write_file(temporary / name, iter(parts()))
    except OSError as error:
        if error.errno not in (errno.ENOTEMPTY, errno.EEXIST) or not directory.is_dir():
            raise
        return False
    return True


def save_adapter(
    output: str | os.PathLike[str],
    payload: PayloadBytes,
    spec: AdapterSpec,
    card: str | None = None,
    metadata: Mapping[str, str] | None = None,
) -> None:
    """Write a model's `payload` for the library that wrote model 0, whole or not at all.

    `output` becomes a directory, or for a state dict one file if it ends in ".safetensors". In an existing
    directory, an earlier model and its `card` are replaced. Every other file is kept, including a README.md
    from another source. A weights file that is not the payload itself has `metadata`.
    Raises InvalidInputError if the path is not writable, and UnavailableError if an fsync fails.
    """
    path, weights_name = Path(output), get_weights_name(spec)
    files: Files = {name: partial(list, [data]) for name, data in _encode_config_files(spec).items()}
    files[weights_name] = partial(iterate_weights_file, payload, spec, metadata)
    if card is not None:
        files[CARD_FILE] = lambda: [b"%s\n%s\n" % (card.encode(), CARD_MARKER)]
    try:
        with prefix_errors(path), export_files():
            if get_model_format(spec).kind == "state_dict" and path.suffix == ".safetensors":
                create_directory(path.parent)
                write_file(path, iter(files[weights_name]()))
            elif os.path.lexists(path) and not path.is_dir():
                raise InvalidInputError("the path exists and is not a directory")
            elif path.is_dir() or not _create_model(path, files):
                _replace_model(path, files, weights_name)
    except DurabilityError as error:
        raise UnavailableError(str(error)) from error
