"""The files of a whole model: a Transformers checkpoint, also sharded, or one safetensors file."""

import re
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Final

import msgspec

from fedvault.adapters.directory import WEIGHTS_FILE
from fedvault.adapters.messages import describe_names, prefix_errors
from fedvault.adapters.sources import MAX_HEADER_BYTES, TensorSource, open_tensor_file
from fedvault.errors import InvalidInputError
from fedvault.runtime.files import read_text_file

CHECKPOINT_FILE = "model.safetensors"
INDEX_FILE = "model.safetensors.index.json"
MODEL_CONFIG_FILE: Final = "config.json"
GENERATION_CONFIG_FILE: Final = "generation_config.json"
SHARD_NAME = re.compile(r"model-\d+-of-\d+\.safetensors")
_PICKLE_SUFFIXES = (".bin", ".pt", ".pth", ".ckpt", ".pkl")


class _Index(msgspec.Struct):
    weight_map: dict[str, str]


@dataclass(frozen=True)
class Checkpoint:
    """`location` is the weights file or the index. `directory` is None if a file was named."""

    location: Path
    directory: Path | None
    sources: dict[str, TensorSource]
    metadata: dict[str, Any] = field(default_factory=dict)


def read_weight_map(directory: Path) -> dict[str, str]:
    """Return the name of each tensor's shard, which is a file in `directory`."""
    with prefix_errors(directory / INDEX_FILE):
        try:
            index = msgspec.json.decode(read_text_file(directory / INDEX_FILE, MAX_HEADER_BYTES), type=_Index)
        except (ValueError, RecursionError) as error:
            raise InvalidInputError(f"invalid index: {error}") from error
        for name in index.weight_map.values():
            if name in ("", "..") or name != Path(name).name or not name.isprintable():
                raise InvalidInputError(f"the index names the shard {name!r}, expected a file name")
    return index.weight_map


def list_shards(directory: Path) -> list[Path]:
    return sorted(path for path in directory.iterdir() if SHARD_NAME.fullmatch(path.name))


def _open_shards(directory: Path) -> Checkpoint:
    weight_map, sources = read_weight_map(directory), dict[str, TensorSource]()
    file_names = sorted(set(weight_map.values()))
    if extra_paths := [path for path in list_shards(directory) if path.name not in file_names]:
        raise InvalidInputError(
            f"{extra_paths[0]}: {INDEX_FILE} does not list this shard, so the directory mixes two "
            "checkpoints. Save into an empty directory"
        )
    for file_name in file_names:
        with prefix_errors(path := directory / file_name):
            if not path.is_file():
                raise InvalidInputError(f"this shard is missing; {INDEX_FILE} lists {len(file_names)} shards")
            tensors, _ = open_tensor_file(path)
            if names := tensors.keys() ^ {name for name in weight_map if weight_map[name] == file_name}:
                raise InvalidInputError(
                    f"the shard and {INDEX_FILE} disagree about {describe_names('named', names)}; expected "
                    "the files of one call of save_pretrained"
                )
        sources |= tensors
    return Checkpoint(directory / INDEX_FILE, directory, sources)


def _find_weights(directory: Path) -> Path:
    if (directory / CHECKPOINT_FILE).is_file():
        # Transformers would load the single file, although a later sharded save leaves it in place.
        if (directory / INDEX_FILE).is_file() and list_shards(directory):
            raise InvalidInputError(
                f"there are both {CHECKPOINT_FILE} and shards, expected one checkpoint. Remove the older one"
            )
        return directory / CHECKPOINT_FILE
    if (directory / INDEX_FILE).is_file():
        return directory / INDEX_FILE
    if list_shards(directory):
        raise InvalidInputError(f"there are shards, but their {INDEX_FILE} is missing")
    if (directory / WEIGHTS_FILE).is_file():
        raise InvalidInputError(
            "this is a PEFT adapter, expected a whole model. Save the result of merge_and_unload()"
        )
    paths = sorted(path for path in directory.iterdir() if path.is_file() and not path.name.startswith("."))
    if len(candidates := [path for path in paths if path.suffix == ".safetensors"]) == 1:
        return candidates[0]
    pickles = [path for path in paths if path.suffix in _PICKLE_SUFFIXES and path.name != "training_args.bin"]
    if pickles and not candidates:
        return pickles[0]
    raise InvalidInputError(
        f"there is no {CHECKPOINT_FILE} or {INDEX_FILE}, and {len(candidates)} other safetensors files; "
        "expected the output of save_pretrained, or the path of one safetensors file"
    )


def has_checkpoint(path: Path) -> bool:
    """Return whether `path` is a file, or a directory with a weights file in any format."""
    suffixes = (".safetensors", *_PICKLE_SUFFIXES)
    return path.is_file() or (
        path.is_dir()
        and any(item.suffix in suffixes and item.stem != "training_args" for item in path.iterdir())
    )


def open_checkpoint(path: Path) -> Checkpoint:
    """`path` is a safetensors file, or a directory with one or with shards. Raise InvalidInputError."""
    with prefix_errors(path):
        is_side_file = path.name in (INDEX_FILE, MODEL_CONFIG_FILE) and path.is_file()
        directory = path.parent if is_side_file else path if path.is_dir() else None
        if directory:
            path = _find_weights(directory)
        elif not path.is_file():
            problem = "not a regular file" if path.exists() else "no such file or directory"
            raise InvalidInputError(f"{problem}; expected a safetensors file, or a directory with one")
        elif SHARD_NAME.fullmatch(path.name):
            raise InvalidInputError("this is one shard of a checkpoint, expected its directory")
    if directory and path.name == INDEX_FILE:
        return _open_shards(directory)
    with prefix_errors(path):
        if path.suffix in _PICKLE_SUFFIXES:
            raise InvalidInputError(
                "this is a pickle file, and loading one can execute code; expected a safetensors file. Save "
                "with save_pretrained(directory, safe_serialization=True) or safetensors.torch.save_model"
            )
        return Checkpoint(path, directory, *open_tensor_file(path))
