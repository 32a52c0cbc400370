"""The fingerprint of a payload on disk."""

import mmap
from pathlib import Path

from fedvault.adapters.directory import WEIGHTS_FILE, find_adapter_directory
from fedvault.adapters.payload import PayloadLayout
from fedvault.adapters.reader import prefix_errors
from fedvault.adapters.sources import open_tensor_file
from fedvault.errors import InvalidInputError
from fedvault.formats.spec import AdapterSpec, TensorSpec
from fedvault.shards.fingerprints import compute_fingerprint


def compute_file_fingerprint(path: Path) -> bytes:
    """`path` is a payload or a saved model's directory. Raises InvalidInputError for anything else."""
    with prefix_errors(path):
        if path.is_dir():
            path = find_adapter_directory(path) / WEIGHTS_FILE
        elif path.exists() and not path.is_file():
            raise InvalidInputError("not a regular file")
        with open_tensor_file(path) as sources:
            tensors = tuple(TensorSpec(name, sources[name].shape) for name in sorted(sources))
            dtype = next((source.dtype.name for source in sources.values()), None)
        with path.open("rb") as file:
            payload = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        if not PayloadLayout(AdapterSpec("float32", tensors, ""), dtype).matches(payload):
            raise InvalidInputError(
                "not a canonical payload, which has sorted tensors of one dtype and no metadata; expected "
                "the output of `update get`, `model get` or `audit export`. `submit` prints the fingerprint "
                "of a trained adapter"
            )
        return compute_fingerprint(payload)
