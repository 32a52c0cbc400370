"""The norm check of a masked update: a linear map from uint32 words to 256 words, modulo 2**32.

The inner matrix maps each segment to 256 words, and is the same for all segments. The outer matrix maps
those words to the result, and has its own entries for each segment. An entry is -1, 0 or 1, with the
probabilities 1/4, 1/2 and 1/4. Every float64 sum is an integer below 2**53, so the result is the same for
any BLAS library, thread count and division into slices.
"""

from collections.abc import Iterable

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.masking import PROJECTION_WORDS
from fedvault.masking.streams import Words

PROJECTION_SEGMENT_WORDS = 8192
# The expected ratio of a projection's norm to its argument's norm is 128.
MAX_NORM_RATIO = 140
# The tested bound on accepted vectors holds up to 2**25. A limit of 2**27.1 accepts random words.
MAX_LIMIT = 2**25

_BLOCK_ROWS = 512
_BYTES_PER_ROW = PROJECTION_WORDS // 4

# A keystream byte yields 4 entries: entry k is bit 2k minus bit 2k + 1, from the least significant bit.
_BITS = np.unpackbits(np.arange(256, dtype=np.uint8)[:, None], axis=1, bitorder="little").astype(np.float64)
_ENTRIES_BY_BYTE = np.ascontiguousarray(_BITS[:, 0::2] - _BITS[:, 1::2])


def _multiply_rows(values: NDArray[np.int32], key: bytes, first_row: int) -> NDArray[np.int32]:
    """Return `values` times the rows of the matrix of `key` from `first_row` on, modulo 2**32."""
    counter = (first_row * _BYTES_PER_ROW // 16).to_bytes(16)
    keystream = Cipher(algorithms.AES(key), modes.CTR(counter)).encryptor()
    buffer, total = np.empty((_BLOCK_ROWS * _BYTES_PER_ROW, 4)), np.zeros((len(values), PROJECTION_WORDS))
    for offset in range(0, values.shape[1], _BLOCK_ROWS):
        block = values[:, offset : offset + _BLOCK_ROWS].astype(np.float64)
        indexes = np.frombuffer(keystream.update(bytes(block.shape[1] * _BYTES_PER_ROW)), np.uint8)
        entries = _ENTRIES_BY_BYTE.take(indexes, axis=0, out=buffer[: len(indexes)], mode="wrap")
        total += block @ entries.reshape(-1, PROJECTION_WORDS)
    return total.astype(np.int64).astype(np.int32)


def project_slices(challenge: bytes, slices: Iterable[tuple[int, Words]]) -> bytes:
    """Return the projection of the vector that has each of the words at its index, and zeros elsewhere.

    Each call expands the inner matrix, so one call for several slices costs much less than one for each.
    An array may be reused once the next one is requested.
    """
    inner_key, outer_key = (
        compute_digest(tag, challenge) for tag in (Tag.INNER_PROJECTION, Tag.OUTER_PROJECTION)
    )
    projection = np.zeros(PROJECTION_WORDS, np.uint32)
    for start, words in slices:
        if start % PROJECTION_SEGMENT_WORDS:
            raise ValueError(f"start={start}, expected a multiple of {PROJECTION_SEGMENT_WORDS}")
        block = np.pad(words.view(np.int32), (0, -len(words) % PROJECTION_SEGMENT_WORDS))
        inner = _multiply_rows(block.reshape(-1, PROJECTION_SEGMENT_WORDS), inner_key, 0)
        first_row = start // PROJECTION_SEGMENT_WORDS * PROJECTION_WORDS
        projection += _multiply_rows(inner.reshape(1, -1), outer_key, first_row)[0].view(np.uint32)
    return projection.tobytes()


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
