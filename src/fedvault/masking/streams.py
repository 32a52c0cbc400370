"""The expansion of seeds into masks."""

from collections.abc import Sequence
from typing import TypeAlias

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from numpy.typing import NDArray

from fedvault.formats.blobs import MAX_SLICE_SEGMENTS, SEGMENT_ELEMENTS
from fedvault.masking.scratch import get_scratch
from fedvault.masking.seeds import Mask

_NONCE_BYTES = 12
_TAG_WORDS = 4
# Reading these pages touches only the kernel's zero page.
_ZEROS = memoryview(bytes(4 * MAX_SLICE_SEGMENTS * SEGMENT_ELEMENTS))

Words: TypeAlias = NDArray[np.uint32]


def add_masks(words: Words, index: int, masks: Sequence[Mask]) -> None:
    """Add each mask to `words`, which are those of the slice `index`.

    A seed's stream is the AES-GCM ciphertext of zeros, with `index` as the nonce. OpenSSL computes that twice
    as fast as the equal bytes of AES-CTR, for which it has no vector code.
    """
    buffer = get_scratch("stream", len(words) + _TAG_WORDS, np.uint32)
    nonce, zeros, output = index.to_bytes(_NONCE_BYTES), _ZEROS[: words.nbytes], buffer.view(np.uint8).data
    for seed, sign in masks:
        AESGCM(seed).encrypt_into(nonce, zeros, None, output)
        (np.add if sign > 0 else np.subtract)(words, buffer[: len(words)], words)
