"""Noise that takes an update's values off a grid that everybody knows (journal/2621 and 2628).

A sum has more bits than a few changes on such a grid, so different weights would keep them apart in it.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import reduce

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from fedvault.masking.sender import ElementReader

# The grid is inferred from the first SAMPLE_ELEMENTS of each ROW_ELEMENTS values, or from all of one block.
ROW_ELEMENTS, SAMPLE_ELEMENTS = 1024, 32
_BLOCK_ELEMENTS = 2**19
# The bits of a float32's significand that each 16-bit dtype lacks, and the least normal float16.
BFLOAT16_BITS, FLOAT16_BITS, _MIN_FLOAT16 = 16, 13, 2.0**-14
# Half of a sign update's squared norm is in changes within this fraction of one step. The rounding of a
# 16-bit value adds one unit, up to the second fraction.
SIGN_TOLERANCE, MAX_SIGN_TOLERANCE = 0.01, 0.1
_MAX_SIGN_SAMPLES = 2**16
# Fewer changes of a sample could be on a 16-bit grid by chance.
MIN_OFFSET_CHANGES = 8
# The width of a sign update's noise, as a fraction of each change.
SIGN_NOISE_WIDTH = 1.0
# A near copy of a sign update has almost all of its steps below this multiple of its median step.
MAX_COPIED_STEP_RATIO = 1.5


def _round_values(values: NDArray[np.float32], missing_bits: int) -> NDArray[np.float32]:
    """This avoids the slow import of the dtype bfloat16."""
    if missing_bits == FLOAT16_BITS:
        return values.astype(np.float16).astype(np.float32)
    bits = values.view(np.uint32)
    return ((bits + np.uint32(0x7FFF) + (bits >> 16 & 1)) & np.uint32(0xFFFF_0000)).view(np.float32)


def _compute_units(values: NDArray[np.float32], missing_bits: int) -> NDArray[np.float32]:
    """Return the spacing of the 16-bit dtype at each value."""
    units = (values.view(np.uint32) & np.uint32(0x7F80_0000)).view(np.float32)
    if missing_bits == FLOAT16_BITS:
        np.maximum(units, np.float32(_MIN_FLOAT16), out=units)
    units *= np.float32(2.0 ** (missing_bits - 23))
    return units


def _read_samples(elements: ElementReader, stride: int) -> NDArray[np.float32]:
    def read_block(start: int) -> NDArray[np.float32]:
        block = elements[start : start + _BLOCK_ELEMENTS]
        rows = block[: len(block) - len(block) % stride].reshape(-1, stride)
        return rows[:, :SAMPLE_ELEMENTS].astype(np.float32)

    return np.concatenate(list(map(read_block, range(0, len(elements), _BLOCK_ELEMENTS))))


def _count_missing_bits(samples: NDArray[np.float32], parent: NDArray[np.float32]) -> int:
    """Return BFLOAT16_BITS or FLOAT16_BITS if the values of any changed sample have that dtype, else 0."""
    masks = np.bitwise_or.reduce(samples.view(np.uint32), axis=1)
    # A constant such as 0 or 1 is exact in every dtype.
    rows = (masks % 2**FLOAT16_BITS == 0) & (samples[:, 0] != samples[:, 1])
    if not len(masks := masks[rows][(samples[rows] != parent[rows]).any(axis=1)]):
        return 0
    return FLOAT16_BITS if (masks % 2**BFLOAT16_BITS).any() else BFLOAT16_BITS


def _compute_median_step(magnitudes: NDArray[np.float64]) -> tuple[float, float]:
    """Return the median of `magnitudes`, weighted by their squares, and the sum of those squares."""
    sums = np.square(ordered := np.sort(magnitudes, axis=None)).cumsum()
    return ordered[np.argmax(sums >= sums[-1] / 2)], sums[-1]


def _find_sign_step(samples: NDArray[np.float32], changes: NDArray[np.float32], missing_bits: int) -> float:
    """Return the learning rate if `changes` are those of Adam's first step, and else 0."""
    if not len(indexes := np.flatnonzero(changes)):
        return 0.0
    indexes = indexes[:: len(indexes) // _MAX_SIGN_SAMPLES + 1]
    samples, changes = samples.ravel()[indexes], changes.ravel()[indexes]
    magnitudes = np.abs(changes, dtype=np.float64)
    step, total = _compute_median_step(magnitudes)
    units = _compute_units(samples, missing_bits) if missing_bits else 0
    tolerance = np.minimum(SIGN_TOLERANCE * step + units, MAX_SIGN_TOLERANCE * step)
    steps = changes[np.abs(magnitudes - step) <= tolerance]
    has_both_signs = len(steps) >= SAMPLE_ELEMENTS and steps.min() < 0 < steps.max()
    return float(step) if has_both_signs and 2 * np.square(steps, dtype=np.float64).sum() >= total else 0.0


def _restore_training(
    values: NDArray[np.float32], parent: NDArray[np.float32], missing_bits: int
) -> tuple[NDArray[np.float32], NDArray[np.bool_]]:
    """The integrations add the change of a 16-bit model to the unrounded parent.

    Return that model's values, and where they explain `values` within the rounding of a float32.
    """
    exact = _round_values(parent, missing_bits) + (values - parent)
    trained = _round_values(exact, missing_bits)
    return trained, np.abs(exact - trained) <= 2.0**-21 * (np.abs(values) + np.abs(parent))


def _count_offset_bits(samples: NDArray[np.float32], parent: NDArray[np.float32]) -> int:
    """Like `_count_missing_bits`, for the values of `_restore_training` in samples that have more bits."""
    is_inexact = np.bitwise_or.reduce(samples.view(np.uint32), axis=1) % 2**FLOAT16_BITS != 0
    for bit_count in (BFLOAT16_BITS, FLOAT16_BITS):
        rows = _restore_training(samples[:, 0], parent[:, 0], bit_count)[1] & is_inexact
        rows &= samples[:, 0] != samples[:, 1]
        values, start = samples[rows], parent[rows]
        change_counts = np.count_nonzero(np.abs(values - start) > 2.0**-12 * np.abs(start), axis=1)
        is_on_grid = _restore_training(values, start, bit_count)[1].all(axis=1)
        if (is_on_grid & (change_counts >= MIN_OFFSET_CHANGES)).any():
            return bit_count
    return 0


def is_16_bit_training(values: NDArray[np.float32], parent: NDArray[np.float32]) -> bool:
    """Return whether each of the changed `values` has 16 bits, or is a result of `_restore_training`."""
    is_on_grid = values.view(np.uint32) % 2**FLOAT16_BITS == 0
    for bit_count in (BFLOAT16_BITS, FLOAT16_BITS):
        is_on_grid |= _restore_training(values, parent, bit_count)[1]
    return bool(is_on_grid.all())


@dataclass(frozen=True, slots=True)
class _Grid:
    """The structure of an update's change from `origin`. A field is 0 if the change lacks it."""

    origin: ElementReader
    missing_bits: int
    sign_step: float
    offset_bits: int

    def _compute_16_bit_widths(
        self, values: NDArray[np.float32], origin: NDArray[np.float32]
    ) -> NDArray[np.float32]:
        """A value to which `origin` rounds has no noise."""
        if self.missing_bits:
            widths = _compute_units(values, self.missing_bits)
            is_exact = values.view(np.uint32) & np.uint32(2**self.missing_bits - 1) == 0
            widths *= is_exact & (2 * np.abs(values - origin) > widths)
        else:
            widths = np.zeros_like(values)
        if self.offset_bits:
            trained, is_on_grid = _restore_training(values, origin, self.offset_bits)
            units = _compute_units(trained, self.offset_bits)
            units *= is_on_grid & (values != origin)
            np.maximum(widths, units, out=widths)
        return widths

    def compute_widths(
        self, values: NDArray[np.float32], start: int, statistics: Sequence[range]
    ) -> NDArray[np.float32]:
        """Return the width of the noise for `values`, the update's elements from the index `start`."""
        widths = self._compute_16_bit_widths(values, origin := self.origin[start : start + len(values)])
        if self.sign_step:
            magnitudes = np.abs(values - origin)
            magnitudes *= magnitudes <= (1 + MAX_SIGN_TOLERANCE) * self.sign_step
            for item in statistics:
                magnitudes[max(item.start - start, 0) : max(item.stop - start, 0)] = 0
            np.maximum(widths, magnitudes * np.float32(SIGN_NOISE_WIDTH), out=widths)
        return widths


def _generate_noise(key: bytes, start: int, count: int) -> NDArray[np.float32]:
    """Return the noise of width 1 for `count` elements from the index `start`."""
    noise = np.frombuffer(blake3(key=key).digest(2 * count, seek=2 * start), "<i2") * np.float32(2.0**-16)
    return np.asarray(noise, np.float32)


@dataclass(frozen=True, slots=True)
class _AssumedNoise:
    """The noise of an update that is on `grid`, and from which `update` differs slightly."""

    update: ElementReader
    key: bytes
    statistics: Sequence[range]
    grid: _Grid

    def __len__(self) -> int:
        return len(self.update)

    def __getitem__(self, elements: slice, /) -> NDArray[np.float32]:
        values, start = self.update[elements].astype(np.float32), elements.indices(len(self))[0]
        with np.errstate(all="ignore"):
            if self.grid.missing_bits:
                values = _round_values(values, self.grid.missing_bits)
            widths = self.grid.compute_widths(values, start, self.statistics)
            return _generate_noise(self.key, start, len(values)) * widths


@dataclass(frozen=True, slots=True)
class _DitheredElements:
    """The noise of each value, relative to its width, depends only on `key` and its index."""

    update: ElementReader
    key: bytes
    statistics: Sequence[range]
    grids: Sequence[_Grid]

    def __len__(self) -> int:
        return len(self.update)

    def __getitem__(self, elements: slice, /) -> NDArray[np.float32]:
        values, start = self.update[elements].astype(np.float32), elements.indices(len(self))[0]
        noise = _generate_noise(self.key, start, len(values))
        with np.errstate(all="ignore"):
            widths = (grid.compute_widths(values, start, self.statistics) for grid in self.grids)
            values += np.multiply(noise, reduce(np.maximum, widths), noise)
        return values


def _select_stride(update: ElementReader) -> int:
    return ROW_ELEMENTS if len(update) > _BLOCK_ELEMENTS else SAMPLE_ELEMENTS


def _clear_statistics(changes: NDArray[np.float32], stride: int, statistics: Sequence[range]) -> None:
    for item in statistics:
        changes[item.start // stride : (item.stop - 1) // stride + 1] = 0


def _infer_grid(
    samples: NDArray[np.float32], origin: ElementReader, stride: int, statistics: Sequence[range]
) -> _Grid:
    origin_samples = _read_samples(origin, stride)
    with np.errstate(all="ignore"):
        missing_bits = _count_missing_bits(samples, origin_samples)
        offset_bits = _count_offset_bits(samples, origin_samples)
        _clear_statistics(changes := samples - origin_samples, stride, statistics)
        sign_step = _find_sign_step(samples, changes, missing_bits or offset_bits)
    return _Grid(origin, missing_bits, sign_step, offset_bits)


def dither_update(
    update: ElementReader,
    parent: ElementReader,
    key: bytes,
    statistics: Sequence[range] = (),
    start: ElementReader | None = None,
) -> ElementReader:
    """Return `update`, with uniform noise in each changed value if those are on a grid. `key` is secret.

    The noise of a 16-bit value is as wide as its rounding interval, also if the payload has it as a float32.
    `statistics` are the indexes of running statistics, which no optimizer changes. Training has started from
    `parent` or from `start`, which has the plan's momentum.
    """
    stride = _select_stride(update)
    grids = [_infer_grid(samples := _read_samples(update, stride), parent, stride, statistics)]
    if start is not None:
        # The parent's grid covers the 16-bit values, and leaves those without noise that equal its own.
        grids.append(replace(_infer_grid(samples, start, stride, statistics), missing_bits=0))
    grids = [grid for grid in grids if grid.missing_bits or grid.sign_step or grid.offset_bits]
    return _DitheredElements(update, key, statistics, grids) if grids else update


def list_possible_noises(
    update: ElementReader,
    parent: ElementReader,
    key: bytes,
    statistics: Sequence[range] = (),
    start: ElementReader | None = None,
) -> list[ElementReader]:
    """Return about the noise that `dither_update` would add for each kind of grid, if `update` were on it.

    A near copy of an update on a grid need not be on that grid itself (journal/2753).
    """
    samples, grids = _read_samples(update, stride := _select_stride(update)), list[_Grid]()
    for origin in [parent] if start is None else [parent, start]:
        with np.errstate(all="ignore"):
            _clear_statistics(changes := samples - _read_samples(origin, stride), stride, statistics)
            max_step = MAX_COPIED_STEP_RATIO * float(_compute_median_step(np.abs(changes, dtype="f8"))[0])
        grids.append(_Grid(origin, 0, max_step / (1 + MAX_SIGN_TOLERANCE), 0))
        grids += [_Grid(origin, bit_count, 0.0, 0) for bit_count in (BFLOAT16_BITS, FLOAT16_BITS)]
    return [_AssumedNoise(update, key, statistics, grid) for grid in grids]


def describe_noise(elements: ElementReader) -> str | None:
    """Return the user's warning for a result of `dither_update`, or None if that has no noise."""
    if not isinstance(elements, _DitheredElements):
        return None
    if not (sign_step := max(grid.sign_step for grid in elements.grids)):
        return "the update's changed 16-bit values get noise of up to half a unit in the last place"
    return (
        "the update gets noise of up to half of each change, because a sum would not hide its equal steps of "
        f"{sign_step:.3g}, as in Adam's first step. Train more steps in a round to avoid that"
    )
