"""The fingerprint of a payload that is read in ranges."""

from collections.abc import Callable, Iterable
from pathlib import Path

from fedvault.adapters.checkpoints import CHECKPOINT_FILE
from fedvault.adapters.directory import WEIGHTS_FILE, find_adapter_directory, is_adapter_path
from fedvault.adapters.exports import FINGERPRINT_KEY
from fedvault.adapters.messages import prefix_errors
from fedvault.adapters.payload import PayloadBytes, PayloadFile, PayloadLayout, iterate_parts
from fedvault.adapters.sources import open_tensor_file
from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import PayloadShape
from fedvault.formats.spec import (
    HEADER_LENGTH_BYTES,
    SAFETENSORS_DTYPES,
    AdapterSpec,
    TensorSpec,
    build_masked_header,
)
from fedvault.shards.fingerprints import combine_slice_hashes, hash_slice


def read_fingerprint(
    payload: PayloadBytes,
    size: int | PayloadShape,
    map_function: Callable[[Callable[[int], bytes], range], Iterable[bytes]] = map,
) -> bytes:
    """Like `compute_fingerprint`, with one slice in memory for each thread of `map_function`."""
    if isinstance(size, int):
        return hash_slice(iterate_parts(payload))

    def read_hash(index: int) -> bytes:
        return hash_slice(payload[part.start : part.stop] for part in size.locate_slice(index))

    return combine_slice_hashes(size, map_function(read_hash, range(size.slice_count)))


def read_model_fingerprint(payload: PayloadBytes, spec: AdapterSpec) -> bytes:
    return read_fingerprint(payload, PayloadLayout(spec, "float32").shape)


def _find_masked_shape(payload: PayloadFile) -> PayloadShape | None:
    header_bytes = HEADER_LENGTH_BYTES + int.from_bytes(payload[:HEADER_LENGTH_BYTES], "little")
    word_count, remainder = divmod(len(payload) - header_bytes, 4)
    header = build_masked_header(word_count)
    is_masked = word_count >= 0 and not remainder and payload[: len(header)] == header
    return PayloadShape(header_bytes, word_count, 4) if is_masked else None


def compute_file_fingerprint(path: Path) -> bytes:
    """`path` is a payload or a saved model's directory. Raises InvalidInputError for anything else."""
    with prefix_errors(path):
        if (path / CHECKPOINT_FILE).is_file() and not is_adapter_path(path):
            path = path / CHECKPOINT_FILE
        elif path.is_dir():
            path = find_adapter_directory(path) / WEIGHTS_FILE
        elif path.exists() and not path.is_file():
            raise InvalidInputError("not a regular file")
        if shape := _find_masked_shape(payload := PayloadFile(path)):
            return read_fingerprint(payload, shape)
        sources, metadata = open_tensor_file(path)
        if FINGERPRINT_KEY in metadata:
            raise InvalidInputError(
                "this saved model has the encoding of model 0, and so is no payload. Compare it with the "
                "ledger by `model verify`, or with a bundle by `audit verify --model`"
            )
        tensors = tuple(TensorSpec(name, sources[name].shape) for name in sorted(sources))
        dtypes = (item.dtype.name for item in sources.values() if item.dtype.name in SAFETENSORS_DTYPES)
        layout = PayloadLayout(AdapterSpec("float32", tensors, ""), next(dtypes, None))
        if not layout.matches(payload):
            raise InvalidInputError(
                "not a canonical payload, which has sorted tensors of one dtype and no metadata; expected "
                "the output of `update get`, `model get` or `audit export`. `submit` prints the fingerprint "
                "of a trained adapter"
            )
        return read_fingerprint(payload, layout.shape)
