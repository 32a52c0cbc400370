"""Normalization of tensor names: the name that PEFT's save_pretrained gives an unwrapped model's tensor."""

import re
from collections.abc import Callable, Collection, Iterable
from functools import lru_cache

from fedvault.errors import InvalidInputError

EXPERT_HINT = (
    "Transformers 4 has a LoRA pair for each expert, and version 5 converts them into fused ones on load. "
    "Use the major version of Transformers that created model 0, or create model 0 again"
)

_WRAPPER_SEGMENTS = frozenset({"_orig_mod", "_fsdp_wrapped_module", "_checkpoint_wrapped_module"})
# DDP adds `module`, and Opacus `_module`.
_WRAPPER_PREFIXES = ("module.", "_module.")
# An adapter name is a key of a torch ModuleDict, so it contains no dot.
_ADAPTER_NAME_RULES = (
    (re.compile(r"(?<![^.])(lora_[AB])\.[^.]+(\.weight|\.bias)$"), r"\1\2"),
    (re.compile(r"(?<![^.])(lora_embedding_[AB]|trainable_tokens_delta)\.[^.]+$"), r"\1"),
    (re.compile(r"(?<![^.])(lora_magnitude_vector)\.[^.]+(\.weight)?$"), r"\1"),
    (re.compile(r"(?<![^.])modules_to_save\.[^.]+\."), ""),
)


def has_expert_tensor(names: Iterable[str]) -> bool:
    """Return whether a name is that of a single expert's tensor."""
    return any(re.search(r"\.experts\.\d+\.", name) for name in names)


def _remove_wrapper_segments(key: str) -> str:
    return ".".join(segment for segment in key.split(".") if segment not in _WRAPPER_SEGMENTS)


@lru_cache(maxsize=8192)
def normalize_name(key: str) -> str:
    """Return `key` without the segments of model wrappers and without the adapter name."""
    name = re.sub(r"^(_?module\.)+", "", _remove_wrapper_segments(key))
    for pattern, replacement in _ADAPTER_NAME_RULES:
        name = pattern.sub(replacement, name)
    return name


def normalize_state_names(keys: Collection[str]) -> dict[str, str]:
    """Like `normalize_names`, for a whole model's state dict, which may have a submodule named `module`."""
    names = {key: _remove_wrapper_segments(key) for key in keys if isinstance(key, str)}
    while names and all(name.startswith(_WRAPPER_PREFIXES) for name in names.values()):
        names = {key: name.partition(".")[2] for key, name in names.items()}
    return normalize_names(keys, names.__getitem__)


def normalize_names(keys: Iterable[str], normalize: Callable[[str], str] = normalize_name) -> dict[str, str]:
    """Return the key of each normalized name, sorted by name; raise InvalidInputError if two keys collide."""
    keys_by_name: dict[str, str] = {}
    for key in keys:
        if not isinstance(key, str) or not key.isprintable():
            raise InvalidInputError(f"tensor name {key!r} is not printable text")
        name = normalize(key)
        if name == "__metadata__":
            raise InvalidInputError(f"tensor name {key!r} is reserved by the safetensors format")
        if name in keys_by_name:
            raise InvalidInputError(
                f"tensors {keys_by_name[name]} and {key} collide: both normalize to {name}; "
                "expected the tensors of one adapter, each once"
            )
        keys_by_name[name] = key
    return dict(sorted(keys_by_name.items()))
