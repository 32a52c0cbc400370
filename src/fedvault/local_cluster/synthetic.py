"""Generated adapters with real tensor names and shapes, for the demo, benchmarks and tests."""

import importlib
import json
import math
import os
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np

from fedvault.adapters.messages import prefix_errors
from fedvault.adapters.names import normalize_names
from fedvault.adapters.payload import Array, PayloadLayout
from fedvault.adapters.reader import check_header_length
from fedvault.errors import InvalidInputError
from fedvault.formats.model_formats import MAX_DIMENSIONS
from fedvault.formats.spec import MAX_MODEL_ELEMENTS, AdapterSpec, Dtype, TensorSpec
from fedvault.runtime.files import read_text_file

# The Cython modules of numpy.random discard an exception at one point of their import, so on the main thread
# they could discard the KeyboardInterrupt of a signal.
with ThreadPoolExecutor(1) as _executor:
    _executor.submit(importlib.import_module, "numpy.random").result()

MAX_LAYOUT_BYTES = 64 << 20

_UPDATE_STANDARD_DEVIATION = 1e-3
_NOISE_ELEMENTS = 1 << 18
_BLOCK_ELEMENTS = 1 << 16

_Shape = Annotated[tuple[Annotated[int, msgspec.Meta(ge=1)], ...], msgspec.Meta(max_length=MAX_DIMENSIONS)]


class _Layout(msgspec.Struct):
    dtype: Dtype
    tensors: Annotated[list[tuple[str, _Shape]], msgspec.Meta(min_length=1)]


def _create_default_layout() -> _Layout:
    """Return LoRA of rank 6 on the seven projections of Llama-2-7B's 32 layers: 60 MB in float32."""
    rank, hidden_size, intermediate_size = 6, 4096, 11008
    projections = [(f"self_attn.{letter}_proj", hidden_size, hidden_size) for letter in "qkvo"]
    projections += [(f"mlp.{name}_proj", hidden_size, intermediate_size) for name in ("gate", "up")]
    projections += [("mlp.down_proj", intermediate_size, hidden_size)]
    tensors: list[tuple[str, tuple[int, ...]]] = []
    for layer_index in range(32):
        for projection, input_size, output_size in projections:
            module = f"base_model.model.model.layers.{layer_index}.{projection}"
            tensors.append((f"{module}.lora_A.weight", (rank, input_size)))
            tensors.append((f"{module}.lora_B.weight", (output_size, rank)))
    return _Layout("float32", tensors)


def _read_layout(path: Path, max_element_count: int) -> _Layout:
    try:
        layout = msgspec.convert(json.loads(read_text_file(path, MAX_LAYOUT_BYTES)), _Layout)
    except (ValueError, RecursionError, msgspec.ValidationError) as error:
        raise InvalidInputError(
            f'{error}; expected JSON like {{"dtype": "float32", "tensors": [[NAME, [ROWS, COLUMNS]], ...]}}'
        ) from error
    element_count = sum(math.prod(shape) for _, shape in layout.tensors)
    if element_count > max_element_count:
        raise InvalidInputError(
            f"the tensors have {element_count} elements, expected at most {max_element_count}"
        )
    return layout


def _is_lora_a(name: str, shape: tuple[int, ...]) -> bool:
    return name.endswith(".lora_A.weight") and len(shape) == 2


def _create_config(tensors: tuple[TensorSpec, ...]) -> str:
    factors = [tensor for tensor in tensors if _is_lora_a(tensor.name, tensor.shape)]
    rank = factors[0].shape[0] if factors else 8
    config = {
        "lora_alpha": 2 * rank,
        "peft_type": "LORA",
        "r": rank,
        "target_modules": sorted({tensor.name.split(".")[-3] for tensor in factors}),
    }
    return json.dumps(config, indent=2)


def _shrink_shape(shape: tuple[int, ...], scale: int) -> tuple[int, ...]:
    return tuple(
        math.ceil(size / scale) if axis == shape.index(max(shape)) else size
        for axis, size in enumerate(shape)
    )


def load_layout(
    path: str | os.PathLike[str] | None = None, scale: int = 1, max_element_count: int = MAX_MODEL_ELEMENTS
) -> tuple[AdapterSpec, memoryview]:
    """Return the spec of a layout file, or of the built-in 60 MB layout, and model 0's float32 payload.

    Model 0 has PEFT's initial values: each lora_A is uniform and every other tensor is zero.
    `scale` divides each tensor's largest dimension. Raises InvalidInputError for a bad file.
    """
    with prefix_errors(path):
        layout = _create_default_layout() if path is None else _read_layout(Path(path), max_element_count)
        keys_by_name = normalize_names(key for key, _ in layout.tensors)
    shapes = dict(layout.tensors)
    tensors = tuple(TensorSpec(name, _shrink_shape(shapes[key], scale)) for name, key in keys_by_name.items())
    spec = AdapterSpec(layout.dtype, tensors, _create_config(tensors))
    check_header_length(spec)
    update_dtype = PayloadLayout(spec).dtype
    model_layout = PayloadLayout(spec, "float32")
    payload = model_layout.create_buffer()
    generator = np.random.default_rng(0)
    for name, values in model_layout.get_tensors(payload).items():
        if _is_lora_a(name, values.shape):
            uniform = 2 * generator.random(values.shape, np.float32) - 1
            values[...] = (uniform / math.sqrt(values.shape[1])).astype(update_dtype)
        else:
            values[...] = 0
    return spec, payload


@cache
def _get_noise() -> Array:
    return np.random.default_rng(1).standard_normal(_NOISE_ELEMENTS + _BLOCK_ELEMENTS, np.float32)


def generate_update(
    spec: AdapterSpec,
    parent_tensors: Mapping[str, Array],
    member_index: int,
    round_number: int,
    *,
    norm_factor: float = 1.0,
    output: memoryview | None = None,
) -> dict[str, Array]:
    """Return the parent plus Gaussian noise in the spec's dtype, determined by member and round.

    The tensors are views of one canonical payload, which is `output` if its length is exact. Each block adds
    its own random window of a noise table at its own random scale, because drawing every value is far slower.
    """
    layout = PayloadLayout(spec)
    tensors = layout.get_tensors(layout.create_buffer(output))
    generator = np.random.default_rng([member_index, round_number])
    noise = _get_noise()
    scratch = np.empty(_BLOCK_ELEMENTS, np.float32)
    for name, tensor in tensors.items():
        elements, parent = tensor.reshape(-1), parent_tensors[name].reshape(-1)
        for start in range(0, len(elements), _BLOCK_ELEMENTS):
            target = elements[start : start + _BLOCK_ELEMENTS]
            offset = int(generator.random() * _NOISE_ELEMENTS)
            scale = np.float32(norm_factor * _UPDATE_STANDARD_DEVIATION * (0.75 + 0.5 * generator.random()))
            delta = np.multiply(noise[offset : offset + len(target)], scale, scratch[: len(target)])
            np.add(parent[start : start + _BLOCK_ELEMENTS], delta, target, casting="unsafe")
    return tensors
