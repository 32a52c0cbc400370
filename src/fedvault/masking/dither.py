"""Noise that takes an update's values off a grid that everybody knows (journal/2621).

A sum has more bits than a few changes on such a grid, so different weights would keep them apart in it.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from fedvault.masking.sender import ElementReader

# The grid is inferred from the first SAMPLE_ELEMENTS of each ROW_ELEMENTS values.
ROW_ELEMENTS, SAMPLE_ELEMENTS = 1024, 32
_BLOCK_ELEMENTS = 2**19
# The bits of a float32's significand that each 16-bit dtype lacks, and the least normal float16.
BFLOAT16_BITS, FLOAT16_BITS, _MIN_FLOAT16 = 16, 13, 2.0**-14
# In a sample of a sign update, half of the changes are within this fraction of the largest.
SIGN_TOLERANCE = 0.1
# A sign update has such samples in at least this share of its changed rows.
MIN_SIGN_SHARE = 0.25
# The width of a sign update's noise, as a fraction of each change.
SIGN_NOISE_WIDTH = 1.0


def _read_samples(elements: ElementReader) -> NDArray[np.float32]:
    def read_block(start: int) -> NDArray[np.float32]:
        block = elements[start : start + _BLOCK_ELEMENTS]
        rows = block[: len(block) - len(block) % ROW_ELEMENTS].reshape(-1, ROW_ELEMENTS)
        return rows[:, :SAMPLE_ELEMENTS].astype(np.float32)

    return np.concatenate(list(map(read_block, range(0, len(elements), _BLOCK_ELEMENTS))))


def _count_missing_bits(samples: NDArray[np.float32]) -> int:
    """Return BFLOAT16_BITS or FLOAT16_BITS if the values of any sample have that dtype, and else 0."""
    masks = np.bitwise_or.reduce(samples.view(np.uint32), axis=1)
    # A constant such as 0 or 1 is exact in every dtype.
    masks = masks[(masks % 2**FLOAT16_BITS == 0) & (samples[:, 0] != samples[:, 1])]
    if not len(masks):
        return 0
    return FLOAT16_BITS if (masks % 2**BFLOAT16_BITS).any() else BFLOAT16_BITS


def _find_sign_step(changes: NDArray[np.float32]) -> float:
    """Return about the learning rate if `changes` are those of Adam's first step, and else 0."""
    steps = (magnitudes := np.abs(changes)).max(axis=1)
    counts = np.count_nonzero(magnitudes > (1 - SIGN_TOLERANCE) * steps[:, None], axis=1)
    rows = changes[2 * counts >= SAMPLE_ELEMENTS]
    if len(rows) < MIN_SIGN_SHARE * np.count_nonzero(steps) or not rows.min(initial=0) < 0 < rows.max(
        initial=0
    ):
        return 0.0
    return float(np.abs(rows).max())


@dataclass(frozen=True, slots=True)
class _DitheredElements:
    """The noise of each value depends only on `key` and its index."""

    update: ElementReader
    parent: ElementReader
    key: bytes
    statistics: Sequence[range]
    missing_bits: int
    sign_step: float

    def __len__(self) -> int:
        return len(self.update)

    def _compute_units(self, values: NDArray[np.float32], parent: NDArray[np.float32]) -> NDArray[np.float32]:
        """Return the 16-bit dtype's spacing at each value that has it, or 0 if `parent` rounds to that."""
        bits = values.view(np.uint32)
        units = (bits & np.uint32(0x7F80_0000)).view(np.float32)
        if self.missing_bits == FLOAT16_BITS:
            np.maximum(units, np.float32(_MIN_FLOAT16), out=units)
        units *= np.float32(2.0 ** (self.missing_bits - 23))
        units *= (bits & np.uint32(2**self.missing_bits - 1) == 0) & (2 * np.abs(values - parent) > units)
        return units

    def __getitem__(self, elements: slice, /) -> NDArray[np.float32]:
        values, parent = self.update[elements].astype(np.float32), self.parent[elements]
        start = elements.indices(len(self))[0]
        stream = blake3(key=self.key).digest(2 * len(values), seek=2 * start)
        noise = np.frombuffer(stream, "<i2") * np.float32(2.0**-16)
        with np.errstate(all="ignore"):
            widths = self._compute_units(values, parent) if self.missing_bits else np.zeros_like(values)
            if self.sign_step:
                magnitudes = np.abs(values - parent)
                magnitudes *= magnitudes <= (1 + SIGN_TOLERANCE) * self.sign_step
                for item in self.statistics:
                    magnitudes[max(item.start - start, 0) : max(item.stop - start, 0)] = 0
                np.maximum(widths, magnitudes * np.float32(SIGN_NOISE_WIDTH), out=widths)
            values += np.multiply(noise, widths, noise)
        return values


def dither_update(
    update: ElementReader, parent: ElementReader, key: bytes, statistics: Sequence[range] = ()
) -> ElementReader:
    """Return `update`, with uniform noise in each changed value if those are on a grid. `key` is secret.

    The noise of a 16-bit value is as wide as its rounding interval, also if the payload has it as a float32.
    `statistics` are the indexes of running statistics, which no optimizer changes.
    """
    samples = _read_samples(update)
    with np.errstate(all="ignore"):
        grid = _count_missing_bits(samples), _find_sign_step(samples - _read_samples(parent))
    return _DitheredElements(update, parent, key, statistics, *grid) if any(grid) else update
