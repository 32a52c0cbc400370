"""Checks, independent of any framework, that an update was trained from its parent model."""

import secrets
from collections.abc import Mapping
from typing import Any

import numpy as np
from blake3 import blake3

from fedvault.adapters.exports import decode_tensors
from fedvault.adapters.payload import Array, PayloadLayout, get_dtype
from fedvault.adapters.reader import build_payload
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.spec import AdapterSpec

Tensors = Mapping[str, Array]


class UnchangedUpdateError(InvalidInputError):
    """An update that equals its parent model."""


class RepeatedUpdateError(RefusedError):
    """An update that was refused as a replay. Its round still takes one that is trained further."""


def convert_update(tensors: Mapping[str, Any], spec: AdapterSpec) -> dict[str, Array]:
    """Return a checked copy of `tensors`, with the names and dtypes of `Update.tensors`."""
    return decode_tensors(spec, PayloadLayout(spec).get_tensors(build_payload(tensors, spec)))


def check_changed(update: Tensors, parent: Tensors) -> None:
    """Raise UnchangedUpdateError if `update` equals `parent`, exactly or rounded to 16 bits."""

    def is_unchanged(name: str) -> bool:
        values = update[name].astype(np.float32, copy=False)
        rounded = (parent[name].astype(get_dtype(dtype)) for dtype in ("float32", "float16", "bfloat16"))
        return any(np.array_equal(values, candidate.astype(np.float32)) for candidate in rounded)

    with np.errstate(all="ignore"):
        if all(map(is_unchanged, update)):
            raise UnchangedUpdateError(
                "the update equals the global model that it starts from, expected the tensors after training"
            )


def add_momentum(parent: Tensors, previous: Tensors, momentum: float) -> Tensors:
    """Return the weights that training starts from. `previous` is the parent of `parent`."""
    return {
        name: values + np.float32(momentum) * (values - previous[name]) for name, values in parent.items()
    }


def randomize_change(update: Tensors, parent: Tensors) -> Tensors:
    """Multiply the change of each value of `parent` by a secret factor from 0 to 2, which keeps its mean."""
    key, result = secrets.token_bytes(32), dict(update)
    for name, parent_values in parent.items():
        values = update[name].astype(np.float32)
        start = parent_values.astype(update[name].dtype).astype(np.float32)
        # Tied tensors must stay equal.
        stream = blake3(values.tobytes(), key=key).digest(2 * values.size)
        factors = np.frombuffer(stream, "<u2").reshape(values.shape) * np.float32(2.0**-15)
        result[name] = np.asarray(start + factors * (values - start)).astype(update[name].dtype)
    return result
