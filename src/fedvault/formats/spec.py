"""The adapter spec: the tensors and PEFT settings that every update must have."""

import math
from typing import Literal, TypeAlias

import msgspec

from fedvault.formats.encoding import Struct, Unsigned

Dtype: TypeAlias = Literal["float32", "float16", "bfloat16"]

DATA_ALIGNMENT = 64
# The limit for the task `default`: 2 GiB of 16-bit values.
MAX_MODEL_ELEMENTS = 2**30
HEADER_LENGTH_BYTES = 8
# A spec has one of the first three dtypes. Only an update that skips the client's checks can stay float64.
SAFETENSORS_DTYPES = {"float32": "F32", "float16": "F16", "bfloat16": "BF16", "float64": "F64"}
ELEMENT_BYTES: dict[str, Literal[2, 4, 8]] = {"F32": 4, "F16": 2, "BF16": 2, "F64": 8, "U32": 4}
MASKED_TENSOR_NAME = "masked_words"


class TensorSpec(Struct, frozen=True):
    name: str
    shape: tuple[Unsigned, ...]


class AdapterSpec(Struct, frozen=True):
    """The tensor names, shapes, dtype and PEFT config that every update of a task must have.

    `tensors` is sorted by name. `adapter_config` is the JSON text of model 0's adapter_config.json.

    If the base model is pinned, that text also has the field `base_model_digest`. For another kind of
    model, it has only the field that `model_formats` defines.
    """

    dtype: Dtype
    tensors: tuple[TensorSpec, ...]
    adapter_config: str

    @property
    def element_count(self) -> int:
        return sum(math.prod(tensor.shape) for tensor in self.tensors)


def build_payload_header(spec: AdapterSpec, dtype: str) -> bytes:
    """Return the bytes that precede the elements in the canonical payload of `spec` with `dtype`."""
    dtype_name, entries, start = SAFETENSORS_DTYPES[dtype], {}, 0
    for tensor in spec.tensors:
        end = start + math.prod(tensor.shape) * ELEMENT_BYTES[dtype_name]
        entries[tensor.name] = {"dtype": dtype_name, "shape": tensor.shape, "data_offsets": (start, end)}
        start = end
    return encode_header(entries)


def build_masked_header(element_count: int) -> bytes:
    """Return the bytes that precede the words in a masked payload, which has one flat tensor."""
    entry = {"dtype": "U32", "shape": (element_count,), "data_offsets": (0, 4 * element_count)}
    return encode_header({MASKED_TENSOR_NAME: entry})


def encode_header(entries: object) -> bytes:
    text = msgspec.json.encode(entries)
    text += b" " * (-(HEADER_LENGTH_BYTES + len(text)) % DATA_ALIGNMENT)
    return len(text).to_bytes(HEADER_LENGTH_BYTES, "little") + text
