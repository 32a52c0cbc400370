"""The norm check of a masked update: a linear map from uint32 words to 256 words, modulo 2**32.

The inner matrix maps each segment to 256 words, and is the same for all segments. The outer matrix maps
those words to the result, and has its own entries for each segment. An entry is -1, 0 or 1, with the
probabilities 1/4, 1/2 and 1/4. Every sum is an integer that its float type represents, so the result is
the same for any BLAS library, thread count and division into slices.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import TypeAlias

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.masking import PROJECTION_WORDS
from fedvault.formats.sizes import round_up
from fedvault.masking.scratch import get_scratch
from fedvault.masking.streams import Words

PROJECTION_SEGMENT_WORDS = 8192
# The expected ratio of a projection's norm to its argument's norm is 128.
MAX_NORM_RATIO = 140
# The tested bound on accepted vectors holds up to 2**25. A limit of 2**27.1 accepts random words.
MAX_LIMIT = 2**25

_BLOCK_ROWS = 512
_BATCH_SEGMENTS = 256
_BYTES_PER_ROW = PROJECTION_WORDS // 4
_BLOCK_ZEROS = memoryview(bytes(_BLOCK_ROWS * _BYTES_PER_ROW))
# Up to this magnitude, the sums of a block are exact in float32, which is twice as fast.
_MAX_FLOAT32_VALUE = 2**24 // _BLOCK_ROWS

# A keystream byte yields 4 entries: entry k is bit 2k minus bit 2k + 1, from the least significant bit.
_BITS = np.unpackbits(np.arange(256, dtype=np.uint8)[:, None], axis=1, bitorder="little").astype(np.int8)
_ENTRIES_BY_BYTE = {
    dtype: np.ascontiguousarray(_BITS[:, 0::2] - _BITS[:, 1::2], dtype) for dtype in (np.float32, np.float64)
}


def _multiply_rows(values: NDArray[np.int32], key: bytes, first_row: int) -> NDArray[np.int32]:
    """Return `values` times the rows of the matrix of `key` from `first_row` on, modulo 2**32."""
    counter = (first_row * _BYTES_PER_ROW // 16).to_bytes(16)
    keystream = Cipher(algorithms.AES(key), modes.CTR(counter)).encryptor()
    is_small = values.max() <= _MAX_FLOAT32_VALUE and values.min() >= -_MAX_FLOAT32_VALUE
    dtype, (row_count, column_count) = np.float32 if is_small else np.float64, values.shape
    block = get_scratch("block", row_count * _BLOCK_ROWS, dtype).reshape(row_count, -1)
    product = get_scratch("product", row_count * PROJECTION_WORDS, dtype).reshape(row_count, -1)
    entries = get_scratch("entries", _BLOCK_ROWS * PROJECTION_WORDS, dtype)
    total = np.zeros(product.shape)
    for offset in range(0, column_count, _BLOCK_ROWS):
        width = min(_BLOCK_ROWS, column_count - offset)
        block[:, :width] = values[:, offset : offset + width]
        indexes = np.frombuffer(keystream.update(_BLOCK_ZEROS), np.uint8)
        _ENTRIES_BY_BYTE[dtype].take(indexes, axis=0, out=entries.reshape(-1, 4), mode="wrap")
        total += np.matmul(block[:, :width], entries.reshape(_BLOCK_ROWS, -1)[:width], out=product)
    return total.astype(np.int64).astype(np.int32)


# The position of a slice in the argument, and the indexes of some of its segments.
_Run: TypeAlias = tuple[int, range]


def _batch_segments(slices: Iterable[tuple[int, Words]]) -> Iterator[tuple[NDArray[np.int32], list[_Run]]]:
    """Yield rows of zero-padded segments, with the runs that they belong to."""
    batch = get_scratch("batch", _BATCH_SEGMENTS * PROJECTION_SEGMENT_WORDS, np.int32)
    offset, runs = 0, list[_Run]()
    for position, (start, words) in enumerate(slices):
        if start % PROJECTION_SEGMENT_WORDS:
            raise ValueError(f"start={start}, expected a multiple of {PROJECTION_SEGMENT_WORDS}")
        while len(words):
            part, words = np.split(words, [len(batch) - offset])
            end = offset + round_up(len(part), PROJECTION_SEGMENT_WORDS)
            batch[offset : offset + len(part)], batch[offset + len(part) : end] = part.view(np.int32), 0
            first_index, start = start // PROJECTION_SEGMENT_WORDS, start + end - offset
            runs.append((position, range(first_index, start // PROJECTION_SEGMENT_WORDS)))
            if (offset := end) == len(batch):
                yield batch.reshape(-1, PROJECTION_SEGMENT_WORDS), runs
                offset, runs = 0, []
    if offset:
        yield batch[:offset].reshape(-1, PROJECTION_SEGMENT_WORDS), runs


def _project_runs(challenge: bytes, slices: Iterable[tuple[int, Words]]) -> Iterator[tuple[int, bytes]]:
    """Yield the projections of the runs, each with the position of its slice."""
    inner_key = compute_digest(Tag.INNER_PROJECTION, challenge)
    outer_key = compute_digest(Tag.OUTER_PROJECTION, challenge)
    for segments, runs in _batch_segments(slices):
        inner = _multiply_rows(segments, inner_key, 0)
        for position, indexes in runs:
            part, inner = np.split(inner, [len(indexes)])
            yield (
                position,
                _multiply_rows(part.reshape(1, -1), outer_key, indexes.start * PROJECTION_WORDS).tobytes(),
            )


def project_slices(challenge: bytes, slices: Iterable[tuple[int, Words]]) -> bytes:
    """Return the projection of the vector that has each of the words at its index, and zeros elsewhere.

    Each call expands the inner matrix, so one call for several slices costs less than one for each.
    An array may be reused once the next one is requested.
    """
    return add_projections(projection for _, projection in _project_runs(challenge, slices))


def project_each_slice(challenge: bytes, slices: Sequence[tuple[int, Words]]) -> list[bytes]:
    """Return `project_slices` of each slice by itself, at the cost of one call."""
    parts: list[list[bytes]] = [[] for _ in slices]
    for position, projection in _project_runs(challenge, slices):
        parts[position].append(projection)
    return list(map(add_projections, parts))


def add_projections(projections: Iterable[bytes]) -> bytes:
    """The projections of a payload's slices add up to the payload's."""
    total = np.zeros(PROJECTION_WORDS, np.uint32)
    for projection in projections:
        total += np.frombuffer(projection, "<u4")
    return total.tobytes()


def is_within_limit(projection: bytes, limit: int) -> bool:
    """Return whether the unmasked `projection` is acceptable for words whose norm is at most `limit`."""
    if not 0 <= limit <= MAX_LIMIT:
        raise ValueError(f"limit={limit}, expected 0 to {MAX_LIMIT}")
    # The sum of squares can exceed an int64.
    values: list[int] = np.frombuffer(projection, "<i4").tolist()
    return sum(value * value for value in values) <= (MAX_NORM_RATIO * limit) ** 2
