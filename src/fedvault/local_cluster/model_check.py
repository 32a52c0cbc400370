"""The check of a round's model against the updates that a demo or benchmark generated.

Their values stay below 1, so each scale of a masked round is 1.
"""

import math
from collections.abc import Callable, Collection, Mapping

import numpy as np

from fedvault.client.results import Manifest, Model
from fedvault.errors import IntegrityError
from fedvault.formats.config import Config
from fedvault.formats.model_formats import get_model_format
from fedvault.local_cluster import reference
from fedvault.local_cluster.reference import Tensors

# A declared norm is rounded up to 5 significant bits.
NORM_ROUNDING = 1 + 2**-4
# A masked update is clipped by earlier rounds' norms. Generated ones change by less than this factor.
MAX_NORM_CHANGE = 8


def _compute_bounds(norms: Mapping[str, float], sizes: Mapping[str, int]) -> dict[str, float]:
    return {
        member: reference.compute_bound(
            size, [(norm, sizes[other]) for other, norm in norms.items() if other != member and norm]
        )
        for member, size in sizes.items()
    }


def _compute_max_dither(tensors: Tensors, dtype: str) -> Tensors:
    """A sender dithers each 16-bit value by up to half a unit, which is 2**-25 for a subnormal float16."""
    factor = {"bfloat16": 2**-8, "float16": 2**-11}[dtype]
    return {name: np.abs(item.astype(np.float32)) * factor + 2**-25 for name, item in tensors.items()}


def _check_masked_manifest(
    manifest: Manifest,
    norms: Mapping[str, float],
    dither_norms: Mapping[str, float],
    sizes: Mapping[str, int],
) -> None:
    """`norms` are the true ones. Each input is clipped, and only an update of twice its bound is excluded."""
    declared, factors = manifest.norms or {}, {item.member: item.clip_factor for item in manifest.inputs}
    bounds = _compute_bounds(declared, sizes)
    for member, norm in norms.items():
        min_norm, max_norm = norm - dither_norms.get(member, 0), norm + dither_norms.get(member, 0)
        if not min_norm * (1 - 1e-9) <= declared.get(member, -math.inf) <= max_norm * NORM_ROUNDING:
            raise IntegrityError(
                f"the manifest has norm={declared.get(member)} for {member}, expected {norm}"
            )
        bound, clipped_norm = bounds[member], declared[member] * factors.get(member, 1)
        if member in factors:
            is_expected = min(min_norm, bound / MAX_NORM_CHANGE) <= clipped_norm <= 2 * bound
        else:
            is_expected = clipped_norm > 2 * bound
        if not is_expected:
            raise IntegrityError(
                f"the clipping is wrong: {member} has norm={norm}, bound={bound} and "
                f"clip_factor={factors.get(member)}"
            )


def _compute_max_step(config: Config, parent: Model, sizes: Mapping[str, int]) -> float:
    """Return the largest quantization step of the round after `parent`. A bound grows at most fourfold."""
    minimum = 32 if get_model_format(parent.spec).nonnegative else 0
    initial_bound = config.rounds.initial_bound or max(0.01 * math.sqrt(parent.spec.element_count), minimum)
    bounds = _compute_bounds(parent.manifest.norms or {}, sizes)
    weighted = (
        config.weights[member] * (4 * bound if math.isfinite(bound) else initial_bound)
        for member, bound in bounds.items()
    )
    return max(weighted) / 2**24


def check_round_model(
    config: Config,
    parent: Model,
    model: Model,
    senders: Collection[str],
    get_update: Callable[[str], Tensors],
    get_tensors: Callable[[Model], Tensors] = lambda model: model.tensors,
    thread_count: int = 1,
) -> None:
    """Raise IntegrityError unless `model` is the clipped mean of the updates of `senders`."""
    manifest, weights = model.manifest, {member: config.weights[member] for member in senders}
    listed = [item.member for item in manifest.inputs]
    listed += [item.member for item in manifest.excluded if config.is_masked and item.reason == "over_bound"]
    if sorted(listed) != sorted(senders):
        raise IntegrityError(
            f"the model of round {model.round_number} has the inputs {listed}, expected {sorted(senders)}"
        )
    scales_bounds = manifest.rule == "scaled_clipped_mean" and not parent.plan.steps
    parent_tensors, tolerance = get_tensors(parent), reference.ABSOLUTE_TOLERANCE
    dither = None
    if config.is_masked:
        sizes = {member: config.weights[member] if scales_bounds else 1 for member in config.trainers}
        total_weight = sum(weights[item.member] for item in manifest.inputs)
        shares = dict.fromkeys(senders, 0.0) | {
            item.member: item.clip_factor * weights[item.member] / total_weight for item in manifest.inputs
        }
        expected = {name: tensor.astype(np.float64) for name, tensor in parent_tensors.items()}
        norms = reference.add_deltas(expected, parent_tensors, shares, get_update, thread_count)
        dither_norms = {}
        if (dtype := parent.spec.dtype) != "float32":
            dither = {name: np.zeros(tensor.shape) for name, tensor in parent_tensors.items()}
            dither_norms = reference.add_deltas(
                dither,
                dict.fromkeys(dither, np.zeros(())),
                shares,
                lambda member: _compute_max_dither(get_update(member), dtype),
                thread_count,
            )
        _check_masked_manifest(manifest, norms, dither_norms, sizes)
        # Each input is rounded by less than one step, and the model's delta by one step or to `delta_bits`.
        step = _compute_max_step(config, parent, sizes) / total_weight
        change = max(
            np.abs(expected[name] - tensor).max(initial=0) for name, tensor in parent_tensors.items()
        )
        tolerance = (len(manifest.inputs) + 1) * step + change / {8: 126, 16: 32_000}[
            config.rounds.delta_bits
        ]
    else:
        expected = reference.compute_clipped_mean(
            parent_tensors, weights, get_update, thread_count, scales_bounds=scales_bounds
        )
    reference.check_model(get_tensors(model), expected, tolerance, dither)
