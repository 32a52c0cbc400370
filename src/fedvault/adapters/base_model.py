"""The digest of a base model's checkpoint, and the spec's entries for it and for that model's config."""

import json
import os
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from blake3 import blake3
from msgspec.structs import replace

from fedvault.adapters.base_config import BaseConfig
from fedvault.adapters.checkpoints import CHECKPOINT_FILE, INDEX_FILE, read_weight_map
from fedvault.adapters.messages import prefix_errors
from fedvault.adapters.sources import read_header
from fedvault.errors import InvalidInputError
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.model_formats import get_model_format
from fedvault.formats.spec import AdapterSpec

# Fields of the spec's adapter_config, because a new field of AdapterSpec would change version 1 digests.
DIGEST_FIELD, CONFIG_FIELD = "base_model_digest", "base_model_config"
_WEIGHT_SUFFIXES = (".safetensors", ".bin", ".pt", ".pth", ".ckpt", ".gguf", ".h5", ".msgpack", ".onnx")
_READ_BYTES = 16 << 20
_MAX_THREAD_COUNT = 8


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
    for file_name in (CHECKPOINT_FILE, INDEX_FILE):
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
    if any(os.path.isfile(directory / file_name) for file_name in (CHECKPOINT_FILE, INDEX_FILE)):
        return directory
    return find_cached_checkpoint(os.fspath(name), revision)


def _list_weight_files(directories: list[Path]) -> list[Path]:
    """Return the files of any storage format in `directories`, also one level below them."""
    paths = (path for item in directories for pattern in ("*", "*/*") for path in sorted(item.glob(pattern)))
    return [path for path in paths if path.suffix in _WEIGHT_SUFFIXES and path.name != "training_args.bin"]


def describe_missing_checkpoint(name: object) -> str:
    """Return why `find_checkpoint` has no result for `name`."""
    if not name:
        return "the base model has no name"
    subject, directory = f"the base model {str(name)!r}", Path(str(name)).expanduser()
    if os.path.isdir(directory):
        if not os.access(directory, os.R_OK | os.X_OK):
            return f"{subject} is a directory that this user cannot read"
        location, directories = "in its directory", [directory]
    elif os.path.isfile(directory):
        return f"{subject} is a file, expected the directory that save_pretrained writes"
    else:
        try:
            from huggingface_hub.constants import HF_HUB_CACHE
        except ImportError:
            return f"{subject} is no directory, and huggingface_hub, which reads the cache, is not installed"
        location = f"as a directory or in the Hugging Face cache {HF_HUB_CACHE}, which HF_HOME selects"
        directories = []
        with suppress(OSError, ValueError):
            snapshots = Path(HF_HUB_CACHE, f"models--{str(name).replace('/', '--')}", "snapshots")
            directories = sorted(snapshots.iterdir())
    description = f"{subject} has no {CHECKPOINT_FILE} or {INDEX_FILE} {location}"
    paths = _list_weight_files(directories)
    if usable := next((path.parent for path in paths if find_checkpoint(path.parent)), None):
        return f"{description}, but another revision or subfolder is in {usable}"
    if paths:
        description += (
            f", only {paths[0].name}. Convert it: load it with from_pretrained, write it to another "
            "directory with save_pretrained, and use that directory"
        )
    return description


def _list_files(directory: Path) -> list[Path]:
    """Transformers also prefers the single file."""
    if (directory / CHECKPOINT_FILE).is_file():
        return [directory / CHECKPOINT_FILE]
    return [directory / name for name in sorted(set(read_weight_map(directory).values()))]


def index_checkpoint(directory: Path) -> dict[str, CheckpointTensor]:
    """Return the tensors of a checkpoint by name; raise InvalidInputError if a file is invalid."""
    tensors = {}
    for path in _list_files(directory):
        with prefix_errors(path), path.open("rb") as file:
            file_size = os.fstat(file.fileno()).st_size
            entries, _, data_offset = read_header(file.fileno(), file_size)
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


def get_base_config(spec: AdapterSpec) -> BaseConfig | None:
    """Return the base model's config that `spec` pins, if any."""
    config = json.loads(spec.adapter_config).get(CONFIG_FIELD)
    return config if isinstance(config, dict) else None


def describe_base_model(spec: AdapterSpec) -> str:
    if get_model_format(spec).kind != "peft":
        return "none, because the whole model is trained"
    digest = get_base_digest(spec)
    return f"{get_base_name(spec)[0] or 'unnamed'}, {f'digest {digest}' if digest else 'not pinned'}"


def replace_base_digest(
    spec: AdapterSpec, digest: str | None, config: BaseConfig | None = None
) -> AdapterSpec:
    """Return `spec` with that pinned digest and config of the base model, or without each that is None."""
    if (get_base_digest(spec), get_base_config(spec)) == (digest, config):
        return spec
    pins = {DIGEST_FIELD: digest, CONFIG_FIELD: config}
    fields = {name: value for name, value in json.loads(spec.adapter_config).items() if name not in pins}
    fields |= {name: value for name, value in pins.items() if value}
    return replace(spec, adapter_config=json.dumps(fields, indent=2))
