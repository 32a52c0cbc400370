"""The digest of a base model's checkpoint, and its entry in the spec."""

import json
import os
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from fedvault.adapters.reader import prefix_errors
from fedvault.adapters.sources import read_header
from fedvault.errors import InvalidInputError
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.spec import AdapterSpec

# A field of the spec's adapter_config, because a new field of AdapterSpec would change version 1 digests.
DIGEST_FIELD = "base_model_digest"
_WEIGHTS_FILE = "model.safetensors"
_INDEX_FILE = "model.safetensors.index.json"
_READ_BYTES = 16 << 20
_MAX_THREAD_COUNT = 8


class _Index(msgspec.Struct):
    weight_map: dict[str, str]


@dataclass(frozen=True)
class CheckpointTensor:
    """A tensor of a checkpoint. `dtype` is a safetensors code; `start` and `end` are offsets in `path`."""

    dtype: str
    shape: tuple[int, ...]
    path: Path
    start: int
    end: int

    def compute_hash(self) -> bytes:
        # blake3.AUTO uses a global pool, whose threads a forked child lacks and waits for without end.
        hasher = blake3(max_threads=min(os.cpu_count() or 1, _MAX_THREAD_COUNT))
        with prefix_errors(self.path), self.path.open("rb") as file:
            for offset in range(self.start, self.end, _READ_BYTES):
                hasher.update(os.pread(file.fileno(), min(_READ_BYTES, self.end - offset), offset))
        return hasher.digest()


def find_cached_checkpoint(name: str, revision: str | None) -> Path | None:
    """Return the directory of a hub model's safetensors files in the Hugging Face cache."""
    for file_name in (_WEIGHTS_FILE, _INDEX_FILE):
        # ValueError means that `name` is not a repository id.
        with suppress(ImportError, ValueError):
            from huggingface_hub import try_to_load_from_cache

            if isinstance(path := try_to_load_from_cache(name, file_name, revision=revision), str):
                return Path(path).parent
    return None


def find_checkpoint(name: str | os.PathLike[str], revision: str | None = None) -> Path | None:
    """Return the directory of a base model's safetensors files: `name`, or its Hugging Face cache entry."""
    if not os.fspath(name):
        return None
    directory = Path(name).expanduser()
    if any(os.path.isfile(directory / file_name) for file_name in (_WEIGHTS_FILE, _INDEX_FILE)):
        return directory
    return find_cached_checkpoint(os.fspath(name), revision)


def describe_missing_checkpoint(name: object) -> str:
    if not name:
        return "the base model has no name"
    return (
        f"the base model {str(name)!r} has no {_WEIGHTS_FILE} or {_INDEX_FILE}, "
        "as a directory or in the Hugging Face cache"
    )


def _list_files(directory: Path) -> list[Path]:
    """Transformers also prefers the single file."""
    if (directory / _WEIGHTS_FILE).is_file():
        return [directory / _WEIGHTS_FILE]
    with prefix_errors(directory / _INDEX_FILE):
        try:
            index = msgspec.json.decode((directory / _INDEX_FILE).read_bytes(), type=_Index)
        except (ValueError, RecursionError) as error:
            raise InvalidInputError(f"invalid index: {error}") from error
    return [directory / name for name in sorted(set(index.weight_map.values()))]


def index_checkpoint(directory: Path) -> dict[str, CheckpointTensor]:
    """Return the tensors of a checkpoint by name; raise InvalidInputError if a file is invalid."""
    tensors = {}
    for path in _list_files(directory):
        with prefix_errors(path), path.open("rb") as file:
            file_size = os.fstat(file.fileno()).st_size
            entries, data_offset = read_header(file.fileno(), file_size)
            for name, entry in entries.items():
                start, end = (data_offset + offset for offset in entry.data_offsets)
                if end > file_size:
                    raise InvalidInputError(
                        f"the file is truncated: it has {file_size} bytes, expected {end}"
                    )
                tensors[name] = CheckpointTensor(entry.dtype, entry.shape, path, start, end)
    return tensors


def compute_base_digest(directory: Path) -> str:
    """Return the digest of a checkpoint's tensors. The division into files and metadata have no effect."""
    tensors = sorted(index_checkpoint(directory).items())
    entries = [(name, tensor.dtype, tensor.shape, tensor.compute_hash()) for name, tensor in tensors]
    return compute_digest(Tag.BASE_MODEL, entries).hex()


def get_base_name(spec: AdapterSpec) -> tuple[str, str | None]:
    """Return the base model's name and revision, as model 0 gives them."""
    config = json.loads(spec.adapter_config)
    revision = config.get("revision")
    return str(config.get("base_model_name_or_path") or ""), str(revision) if revision else None


def get_base_digest(spec: AdapterSpec) -> str | None:
    """Return the digest that `spec` pins, if any."""
    digest = json.loads(spec.adapter_config).get(DIGEST_FIELD)
    return None if digest is None else str(digest)


def describe_base_model(spec: AdapterSpec) -> str:
    digest = get_base_digest(spec)
    return f"{get_base_name(spec)[0] or 'unnamed'}, {f'digest {digest}' if digest else 'not pinned'}"


def replace_base_digest(spec: AdapterSpec, digest: str | None) -> AdapterSpec:
    """Return `spec` with that pinned digest, or with none."""
    if get_base_digest(spec) == digest:
        return spec
    config = json.loads(spec.adapter_config)
    config.pop(DIGEST_FIELD, None)
    pin = {DIGEST_FIELD: digest} if digest else {}
    return replace(spec, adapter_config=json.dumps(config | pin, indent=2))
