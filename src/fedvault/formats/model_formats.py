"""How the files of a task's model map to its payload, which is one flat vector for every kind of model.

The format is a field of the spec's `adapter_config`, because a new field of AdapterSpec would change the
digests of stored specs. A PEFT adapter whose tensors all enter the payload unchanged has no such field.
"""

import json
import math
from collections.abc import Iterator, Mapping
from functools import lru_cache
from itertools import product
from typing import Annotated, Any, Literal, TypeAlias

import msgspec
from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.formats.encoding import Unsigned
from fedvault.formats.masking import MAX_DELTA_BITS, DeltaBits
from fedvault.formats.spec import AdapterSpec, Dtype

FORMAT_FIELD = "fedvault_format"
MAX_CONSTANT_BYTES = 2**27
MAX_DIMENSIONS = 8
# Each stored alias is another copy on the disk of whoever saves a model.
MAX_STORED_ALIASES = 8
MAX_SCALE_EXPONENT = 64
# Below this, 8 bits would save a trainer on 100 Mbit/s under 0.4 s a round.
MIN_8_BIT_ELEMENT_COUNT = 2**22

ModelKind: TypeAlias = Literal["peft", "transformers", "state_dict"]
ConfigName: TypeAlias = Literal["config.json", "generation_config.json"]

# The safetensors code and the element size of each dtype that a model's files can have.
FILE_DTYPES = {
    "float32": ("F32", 4),
    "float16": ("F16", 2),
    "bfloat16": ("BF16", 2),
    "float64": ("F64", 8),
    "bool": ("BOOL", 1),
    **{f"int{bits}": (f"I{bits}", bits // 8) for bits in (8, 16, 32, 64)},
    **{f"uint{bits}": (f"U{bits}", bits // 8) for bits in (8, 16, 32, 64)},
}
# With one of these, a loader imports a module, downloads a kernel or opens a file that the config names.
_CODE_FIELDS = frozenset(
    {
        *("auto_map", "custom_pipelines", "custom_generate", "trust_remote_code", "quantization_config"),
        *("transformers_weights", "configuration_files", "checkpoint_path"),
    }
)
# PEFT opens the paths in these fields at each load. Each has the value that opens nothing.
_PEFT_PATH_FIELDS = {"prompt_tuning_init_state_dict_path": None, "adapters": None, "shadow_model": "mirror"}
_PROMPT_HINT = ". It only initializes the tensors, so remove it and set 'prompt_tuning_init' to \"RANDOM\""
_BUILTIN_IMPLEMENTATIONS = (None, "eager", "sdpa", "flex_attention", "grouped_mm", "batched_mm")


class _Object(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Base of the types that are stored as JSON objects."""


class Constant(_Object, frozen=True):
    """Equal tensors that keep model 0's value, outside the payload. `data` is a zlib stream of it."""

    names: tuple[str, ...]
    dtype: str
    shape: tuple[Unsigned, ...]
    data: bytes

    @property
    def byte_count(self) -> int:
        return math.prod(self.shape) * FILE_DTYPES[self.dtype][1]


class Alias(_Object, frozen=True):
    """A second name of the payload's tensor `target`. With `is_stored`, the files have a copy under it."""

    target: str
    is_stored: bool = False


class ModelFormat(_Object, frozen=True):
    """The payload has a tensor's values divided by 2 ** its `scale_exponents` entry.

    A saved model has each tensor in its `dtypes` entry, or else in `dtype`, and 0 for each negative value
    of a `nonnegative` one. `configs` has the JSON files of a Transformers checkpoint. `origin` is the
    fingerprint of the model that was saved as model 0's files, whose rounding and scales give another one.
    """

    kind: ModelKind = "peft"
    dtype: Dtype = "float32"
    dtypes: dict[str, Dtype] = {}
    scale_exponents: dict[str, Annotated[int, msgspec.Meta(ge=1, le=MAX_SCALE_EXPONENT)]] = {}
    nonnegative: tuple[str, ...] = ()
    constants: tuple[Constant, ...] = ()
    aliases: dict[str, Alias] = {}
    configs: dict[ConfigName, dict[str, Any]] = {}
    origin: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")] | None = None

    @property
    def is_payload_saved(self) -> bool:
        """Whether a saved model's weights file is the payload itself."""
        return self == ModelFormat()

    def map_constants(self) -> dict[str, Constant]:
        return {name: constant for constant in self.constants for name in constant.names}


def _iterate_fields(config: object) -> Iterator[tuple[str, Any]]:
    pending = [config]
    while pending:
        if isinstance(value := pending.pop(), dict):
            yield from value.items()
            pending += value.values()
        elif isinstance(value, list):
            pending += value


def _check_peft_paths(config: Mapping[str, Any]) -> None:
    """The members load the base model anyway, so prompt tuning may name its tokenizer."""
    harmless_values = _PEFT_PATH_FIELDS | {"tokenizer_name_or_path": config.get("base_model_name_or_path")}
    for name, expected in harmless_values.items():
        if (value := config.get(name)) and value != expected:
            is_prompt = name in ("prompt_tuning_init_state_dict_path", "tokenizer_name_or_path")
            raise InvalidInputError(
                f"field {name!r} is {json.dumps(value):.200}, expected {json.dumps(expected):.200}: every "
                f"member's loader would open that path{_PROMPT_HINT if is_prompt else ''}"
            )


def _check_backbone_names(config: Mapping[str, Any]) -> None:
    """Transformers reads a `backbone` from the hub, and timm any name with a prefix such as `hf-hub:`."""
    parts = (config, *(value for _, value in _iterate_fields(config) if isinstance(value, dict)))
    for part, name in product(parts, ("backbone", "architecture")):
        value, is_replaced = part.get(name), name == "backbone" and part.get("backbone_config")
        is_used = not is_replaced or part.get("model_type") == "timm_backbone"
        if is_used and isinstance(value, str) and ("/" in value or ":" in value):
            raise InvalidInputError(
                f"field {name!r} is {json.dumps(value):.200}, expected the name of an architecture: every "
                "member's loader would open that path. Put that model's config into backbone_config"
            )


def check_no_code(config: Mapping[str, Any]) -> None:
    """Raise InvalidInputError if `config` would make its loader run code or open a file of its choice."""
    if "peft_type" in config:
        _check_peft_paths(config)
    _check_backbone_names(config)
    for name, value in _iterate_fields(config):
        is_kernel = "_implementation" in name and not name.endswith(("_autoset", "cache_implementation"))
        if (name in _CODE_FIELDS and value) or (is_kernel and value not in _BUILTIN_IMPLEMENTATIONS):
            raise InvalidInputError(
                f"field {name!r} is {json.dumps(value):.200}, expected no such field: it selects code or "
                "files that every member's loader would use. Remove it, and pass it when you load the model"
            )


def _check_format(model_format: ModelFormat, spec: AdapterSpec) -> None:
    names = {tensor.name for tensor in spec.tensors}
    targets = (alias.target for alias in model_format.aliases.values())
    if (
        unknown := {*model_format.dtypes, *model_format.scale_exponents, *model_format.nonnegative, *targets}
        - names
    ):
        raise InvalidInputError(f"the spec has no tensor {min(unknown)!r}")
    if sum(alias.is_stored for alias in model_format.aliases.values()) > MAX_STORED_ALIASES:
        raise InvalidInputError(f"expected at most {MAX_STORED_ALIASES} stored aliases")
    constants = model_format.constants
    others = [*model_format.aliases, *(name for constant in constants for name in constant.names)]
    if len({*names, *others, "__metadata__"}) != len(names) + len(others) + 1:
        raise InvalidInputError("expected distinct names for all tensors, aliases and constants")
    if not all(name.isprintable() for name in others):
        raise InvalidInputError("expected printable names for all aliases and constants")
    if any(item.dtype not in FILE_DTYPES or len(item.shape) > MAX_DIMENSIONS for item in constants):
        raise InvalidInputError(
            f"expected constants of known dtypes, with at most {MAX_DIMENSIONS} dimensions"
        )
    if (byte_count := sum(item.byte_count * len(item.names) for item in constants)) > MAX_CONSTANT_BYTES:
        raise InvalidInputError(
            f"the constants have {byte_count} bytes, expected at most {MAX_CONSTANT_BYTES}"
        )
    for config in model_format.configs.values():
        check_no_code(config)


@lru_cache(maxsize=32)
def get_model_format(spec: AdapterSpec) -> ModelFormat:
    """Raise InvalidInputError if the format is malformed or unsafe. Another organization has written it."""
    if FORMAT_FIELD not in spec.adapter_config:
        return ModelFormat()
    try:
        fields = msgspec.json.decode(spec.adapter_config, type=dict[str, msgspec.Raw])
        model_format = msgspec.json.decode(fields.get(FORMAT_FIELD, b"{}"), type=ModelFormat)
        _check_format(model_format, spec)
    except (InvalidInputError, ValueError, RecursionError) as error:
        raise InvalidInputError(f"the spec's {FORMAT_FIELD} is invalid: {error}") from error
    return model_format


def select_default_delta_bits(spec: AdapterSpec) -> DeltaBits:
    """Return the `delta_bits` that a new masked task gets (journal/2560).

    8 bits lose a change below 1/254 of the largest in its row. That is harmless for trained parameters, but
    not for running statistics, and any tensor of a `state_dict` may be one.
    """
    model_format = get_model_format(spec)
    may_have_statistics = model_format.nonnegative or model_format.kind == "state_dict"
    return MAX_DELTA_BITS if may_have_statistics or spec.element_count < MIN_8_BIT_ELEMENT_COUNT else 8


def get_origin_fingerprint(spec: AdapterSpec) -> bytes | None:
    """It is the proposer's claim, so it counts only if such a model precedes model 0 in the ledger."""
    return bytes.fromhex(origin) if (origin := get_model_format(spec).origin) else None


def replace_model_format(spec: AdapterSpec, model_format: ModelFormat) -> AdapterSpec:
    """Return `spec` with `model_format`. The default one leaves no field."""
    if get_model_format(spec) == model_format:
        return spec
    fields = {name: value for name, value in json.loads(spec.adapter_config).items() if name != FORMAT_FIELD}
    if not model_format.is_payload_saved:
        fields[FORMAT_FIELD] = msgspec.to_builtins(model_format)
    return replace(spec, adapter_config=json.dumps(fields, indent=2))
