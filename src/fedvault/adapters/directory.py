"""Selection of the adapter in a directory that a member names."""

from pathlib import Path

from fedvault.errors import InvalidInputError
from fedvault.runtime.files import list_entries

CONFIG_FILE = "adapter_config.json"
WEIGHTS_FILE = "adapter_model.safetensors"
_PICKLE_FILE = "adapter_model.bin"


def _has_weights(directory: Path) -> bool:
    return (directory / WEIGHTS_FILE).is_file() or (directory / _PICKLE_FILE).is_file()


def is_adapter_path(path: Path) -> bool:
    """Return whether `path` is a PEFT adapter's directory or file, or has only adapters in subdirectories."""
    if path.name in (CONFIG_FILE, WEIGHTS_FILE, _PICKLE_FILE) or _has_weights(path):
        return True
    return not any(path.glob("*.safetensors")) and any(path.glob(f"*/{WEIGHTS_FILE}"))


def _find_only_candidate(path: Path) -> Path:
    # A hidden directory can be the temporary output of a process that was killed.
    children = (child for child in list_entries(path) if not child.name.startswith("."))
    candidates = [child for child in children if child.is_dir() and _has_weights(child)]
    if len(candidates) == 1:
        return candidates[0]
    if candidates:
        names = ", ".join(candidate.name for candidate in candidates)
        raise InvalidInputError(
            f"there is no top-level {WEIGHTS_FILE}, and {len(candidates)} subdirectories have an adapter: "
            f"{names}; expected one. Pass the path of the one to use"
        )
    if any(path.glob("model*.safetensors")) or any(path.glob("pytorch_model*.bin")):
        raise InvalidInputError(
            f"this is a full model, such as the output of merge_and_unload(); expected {WEIGHTS_FILE} and "
            f"{CONFIG_FILE}. Call save_pretrained on the PeftModel before it is merged"
        )
    raise InvalidInputError(
        f"there is no {WEIGHTS_FILE} in the directory or its direct subdirectories; "
        "expected the output of PEFT's save_pretrained"
    )


def find_adapter_directory(path: Path) -> Path:
    """Return `path` if it holds an adapter, else its only subdirectory that does.

    `path` may also name one of the adapter's two files. Raises InvalidInputError otherwise.
    """
    if path.name in (CONFIG_FILE, WEIGHTS_FILE, _PICKLE_FILE) and path.is_file():
        path = path.parent
    if not path.is_dir():
        problem = "not a directory" if path.exists() else "no such directory"
        raise InvalidInputError(f"{problem}; expected a directory with {WEIGHTS_FILE} and {CONFIG_FILE}")
    directory = path if _has_weights(path) else _find_only_candidate(path)
    if not (directory / WEIGHTS_FILE).is_file():
        raise InvalidInputError(
            f"{directory / _PICKLE_FILE} is a pickle file, and loading one can execute code; expected "
            f"{WEIGHTS_FILE}. Save with save_pretrained(directory, safe_serialization=True)"
        )
    return directory
