"""The adapter spec: the tensors and PEFT settings that every update must have."""

from typing import Literal, TypeAlias

from fedvault.formats.encoding import Struct, Unsigned

Dtype: TypeAlias = Literal["float32", "float16", "bfloat16"]


class TensorSpec(Struct, frozen=True):
    name: str
    shape: tuple[Unsigned, ...]


class AdapterSpec(Struct, frozen=True):
    """`tensors` is sorted by name. `adapter_config` is the JSON text of model 0's adapter_config.json."""

    dtype: Dtype
    tensors: tuple[TensorSpec, ...]
    adapter_config: str
