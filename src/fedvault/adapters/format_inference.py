"""Derivation of a task's ModelFormat from the tensors of model 0, after which it never changes."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from typing import Any, cast

import numpy as np

from fedvault.adapters.constants import compress_constant
from fedvault.adapters.messages import describe_names
from fedvault.adapters.payload_reader import is_finite
from fedvault.adapters.sources import TensorSource, are_sources_equal, iterate_blocks
from fedvault.errors import InvalidInputError
from fedvault.formats.model_formats import (
    MAX_CONSTANT_BYTES,
    MAX_SCALE_EXPONENT,
    MAX_STORED_ALIASES,
    Alias,
    Constant,
    ModelFormat,
    ModelKind,
)
from fedvault.formats.spec import SAFETENSORS_DTYPES, Dtype

# The least scale of a variance that has seen no data. Its mean has the square root (journal/2421).
FRESH_VARIANCE_EXPONENT = 10
# The spec has the constants, compressed. A checkpoint with more is quantized, and so cannot be averaged.
MAX_COMPRESSED_CONSTANT_BYTES = 2**19

# The running statistics of torch, Keras, Paddle and Flax: the name of a variance, and that of its mean.
_STATISTIC_NAMES = {
    r"(.*)running_var": r"\1running_mean",
    r"(.*)moving_variance": r"\1moving_mean",
    r"(.*)\._variance": r"\1._mean",
    r"(.*batch_stats.*\W)var": r"\1mean",
}
# Many published checkpoints have these buffers, which current versions of Transformers no longer save.
_COMPUTED_BUFFER_NAME = re.compile(r"(attn|attention)\.masked_bias$|rotary_emb\.inv_freq$")
_CAUSAL_MASK_NAME = re.compile(r"(attn|attention)\.bias$")
_EMBEDDING_NAME = re.compile(r"emb(?!ed_out)|wte|shared")
_HEAD_NAME = re.compile(r"(head|decoder|out|output|output_layer|output_projection|vocab_projector)\.weight$")

Sources = Mapping[str, TensorSource]


def _is_causal_mask(name: str, source: TensorSource) -> bool:
    """A trained bias can have the same name and shape."""
    if not _CAUSAL_MASK_NAME.search(name) or len(source.shape) != 4:
        return False
    return np.array_equal(np.unique(next(iterate_blocks(source)).astype(np.float32)), [0, 1])


def _is_constant(name: str, source: TensorSource, kind: ModelKind) -> bool:
    """An empty weight is a partition of a sharded model, and a NaN a divergence. Later checks refuse both."""
    if source.dtype.name not in SAFETENSORS_DTYPES:
        return True
    if kind == "peft":
        return False
    if 0 in source.shape:
        return not name.endswith("weight")
    if (kind == "transformers" and _COMPUTED_BUFFER_NAME.search(name)) or _is_causal_mask(name, source):
        return True
    non_finite_blocks = (block for block in iterate_blocks(source) if not is_finite(block))
    return {bool(np.isnan(block).any()) for block in non_finite_blocks} == {False}


def _collect_constants(sources: Sources) -> tuple[Constant, ...]:
    groups = defaultdict[tuple[str, tuple[int, ...], bytes], list[str]](list)
    if sum(math.prod(item.shape) * item.dtype.itemsize for item in sources.values()) <= MAX_CONSTANT_BYTES:
        for name, source in sources.items():
            groups[source.dtype.name, source.shape, compress_constant(source)].append(name)
        if sum(len(data) for *_, data in groups) <= MAX_COMPRESSED_CONSTANT_BYTES:
            return tuple(Constant(tuple(names), *fields) for fields, names in groups.items())
    raise InvalidInputError(
        f"the {describe_names('integer, boolean or infinite', sources)} cannot be averaged, and exceed the "
        f"limit of {MAX_CONSTANT_BYTES} bytes, or {MAX_COMPRESSED_CONSTANT_BYTES} compressed. Use a model "
        "that is not quantized, or leave out the buffers that its code computes"
    )


def _find_stored_aliases(sources: Sources) -> dict[str, Alias]:
    """Find an output layer that is a copy of the embedding, because safetensors stores no shared tensor.

    Other equal tensors may be copies that training separates, such as the layers of nn.TransformerEncoder.
    """
    matrices = [name for name, source in sources.items() if len(source.shape) == 2]
    heads = [name for name in matrices if _HEAD_NAME.search(name)]
    embeddings = [name for name in matrices if _EMBEDDING_NAME.search(name) and name not in heads]
    for target in embeddings:
        source = sources[target]
        copies = [
            name
            for name in (*heads, *embeddings)
            if name != target
            and sources[name].dtype == source.dtype
            and are_sources_equal(sources[name], source)
        ]
        if len(set(copies) & set(heads)) == 1 and np.ptp(next(iterate_blocks(source)).astype(np.float32)):
            return {name: Alias(target, is_stored=True) for name in copies[:MAX_STORED_ALIASES]}
    return {}


def map_statistic_names(names: Collection[str]) -> dict[str, str]:
    """Return the name of its running mean for each of `names` that is a running variance."""
    matches = (
        (re.fullmatch(pattern, name), mean) for name in names for pattern, mean in _STATISTIC_NAMES.items()
    )
    return {match[0]: match.expand(mean) for match, mean in matches if match and match.expand(mean) in names}


def _find_magnitude(source: TensorSource) -> float:
    return max(float(np.abs(block.astype(np.float32)).max()) for block in iterate_blocks(source))


def _compute_exponent(magnitude: float) -> int:
    """Return the exponent of the least power of two that is at least 1 and `magnitude`."""
    fraction, exponent = math.frexp(max(magnitude, 1.0))
    return min(exponent - (fraction == 0.5), MAX_SCALE_EXPONENT)


def _compute_statistic_scales(sources: Sources) -> tuple[dict[str, int], tuple[str, ...]]:
    """Return the scale exponents of the running statistics, and the names of the variances.

    An optimizer moves a parameter by about the learning rate, whatever its magnitude, so that has no scale.
    """
    exponents, variances = dict[str, int](), list[str]()
    for name, mean_name in map_statistic_names(sources).items():
        if min(block.min() for block in iterate_blocks(sources[name])) >= 0:
            variance, mean = _find_magnitude(sources[name]), _find_magnitude(sources[mean_name])
            is_fresh = variance in (0, 1) and mean == 0
            exponents[name] = FRESH_VARIANCE_EXPONENT if is_fresh else _compute_exponent(variance)
            exponents[mean_name] = max(_compute_exponent(mean), exponents[name] // 2)
            variances.append(name)
    return {name: value for name, value in sorted(exponents.items()) if value}, tuple(variances)


def infer_model_format(
    kind: ModelKind, sources: Sources, metadata: Mapping[str, Any], *, may_have_ties: bool = True
) -> tuple[ModelFormat, dict[str, TensorSource]]:
    """Return the format without `configs`, and the tensors that enter the payload.

    `metadata` is where safetensors.torch.save_model maps each tied name that it has left out to the other.
    """
    constants = {name: source for name, source in sources.items() if _is_constant(name, source, kind)}
    tensors = {name: source for name, source in sources.items() if name not in constants}
    nonempty = {name: source for name, source in tensors.items() if 0 not in source.shape}
    if kind == "peft" and not constants:
        return ModelFormat(), tensors
    exponents, variances = _compute_statistic_scales(nonempty)
    if kind == "peft":
        return ModelFormat(kind, "float32", {}, exponents, variances, _collect_constants(constants)), tensors
    if names := [name for name, source in tensors.items() if source.dtype == np.float64]:
        raise InvalidInputError(
            f"{describe_names('float64', names)}, expected float32, float16 or bfloat16, because models are "
            "averaged in float32. Cast before saving, with model.float()"
        )
    aliases = _find_stored_aliases(nonempty) if may_have_ties else {}
    tensors = {name: source for name, source in tensors.items() if name not in aliases}
    for name, target in sorted(metadata.items()):
        if isinstance(target, str) and target in tensors and name not in sources and "." in name:
            aliases[name] = Alias(target)
    dtypes = {name: cast(Dtype, source.dtype.name) for name, source in tensors.items()}
    counts = Counter(dtypes.values())
    dtype: Dtype = counts.most_common(1)[0][0] if counts else "float32"
    dtypes = {name: value for name, value in dtypes.items() if value != dtype}
    return ModelFormat(
        kind, dtype, dtypes, exponents, variances, _collect_constants(constants), aliases
    ), tensors
