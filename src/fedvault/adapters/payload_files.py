"""The fingerprint of a payload on disk."""

import mmap
from pathlib import Path

from fedvault.adapters.directory import WEIGHTS_FILE, find_adapter_directory
from fedvault.adapters.messages import prefix_errors
from fedvault.adapters.payload import PayloadLayout
from fedvault.adapters.sources import open_tensor_file
from fedvault.errors import InvalidInputError
from fedvault.formats.spec import (
    HEADER_LENGTH_BYTES,
    SAFETENSORS_DTYPES,
    AdapterSpec,
    TensorSpec,
    build_masked_header,
)
from fedvault.shards.fingerprints import compute_fingerprint


def _is_masked_payload(payload: memoryview) -> bool:
    header_bytes = HEADER_LENGTH_BYTES + int.from_bytes(payload[:HEADER_LENGTH_BYTES], "little")
    word_count, remainder = divmod(len(payload) - header_bytes, 4)
    return word_count >= 0 and not remainder and payload[:header_bytes] == build_masked_header(word_count)


def _map_file(path: Path) -> memoryview:
    with path.open("rb") as file:
        return memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))


def compute_file_fingerprint(path: Path) -> bytes:
    """`path` is a payload or a saved model's directory. Raises InvalidInputError for anything else."""
    with prefix_errors(path):
        if path.is_dir():
            path = find_adapter_directory(path) / WEIGHTS_FILE
        elif path.exists() and not path.is_file():
            raise InvalidInputError("not a regular file")
        if path.is_file() and path.stat().st_size and _is_masked_payload(payload := _map_file(path)):
            return compute_fingerprint(payload)
        sources, _ = open_tensor_file(path)
        tensors = tuple(TensorSpec(name, sources[name].shape) for name in sorted(sources))
        dtype = next(
            (item.dtype.name for item in sources.values() if item.dtype.name in SAFETENSORS_DTYPES), None
        )
        payload = _map_file(path)
        if not PayloadLayout(AdapterSpec("float32", tensors, ""), dtype).matches(payload):
            raise InvalidInputError(
                "not a canonical payload, which has sorted tensors of one dtype and no metadata; expected "
                "the output of `update get`, `model get` or `audit export`. `submit` prints the fingerprint "
                "of a trained adapter"
            )
        return compute_fingerprint(payload)
