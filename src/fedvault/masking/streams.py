"""The expansion of seeds into masks."""

from collections.abc import Sequence
from typing import TypeAlias

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from fedvault.masking.seeds import Mask

# Part of the format. Counters start at 2, so GCM yields the same bytes as CTR.
BYTES_PER_NONCE = 1 << 21
FIRST_COUNTER = 2

Words: TypeAlias = NDArray[np.uint32]


def add_masks(words: Words, start: int, masks: Sequence[Mask]) -> None:
    """Add each mask to `words`, the range of a payload's words from index `start`, a multiple of 4."""
    offset = 0
    while offset < len(words):
        nonce_index, byte_offset = divmod(4 * (start + offset), BYTES_PER_NONCE)
        block = words[offset:][: (BYTES_PER_NONCE - byte_offset) // 4]
        counter = nonce_index.to_bytes(12) + (FIRST_COUNTER + byte_offset // 16).to_bytes(4)
        zeros = bytes(block.nbytes)
        for seed, sign in masks:
            stream = Cipher(algorithms.AES(seed), modes.CTR(counter)).encryptor().update(zeros)
            (np.add if sign > 0 else np.subtract)(block, np.frombuffer(stream, "<u4"), block)
        offset += len(block)
