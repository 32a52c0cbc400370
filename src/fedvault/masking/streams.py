"""The expansion of seeds into masks."""

from collections.abc import Sequence
from typing import TypeAlias

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from fedvault.formats.sizes import round_up
from fedvault.masking.scratch import get_scratch
from fedvault.masking.seeds import Mask

_BLOCK_WORDS = 4
_MODE = modes.CBC(bytes(4 * _BLOCK_WORDS))
# With this many words in a call, its counters, stream and sum stay in a core's cache. The calls are then so
# short that several threads are no faster than one, so it is for processes with one computing thread.
CACHED_CALL_WORDS = 2**16

Words: TypeAlias = NDArray[np.uint32]


def _fill_counters(counters: Words, index: int, first_word: int) -> None:
    fields, first_block = counters.view("<u8"), first_word // _BLOCK_WORDS
    fields[0::2], fields[1::2] = np.arange(first_block, first_block + len(fields) // 2, dtype="<u8"), index


def add_masks(words: Words, index: int, masks: Sequence[Mask], call_words: int | None = None) -> None:
    """Add each mask to `words`, which are those of the slice `index`. `call_words` affects only the speed.

    A seed's stream is the AES-CBC decryption of distinct counter blocks. That is counter mode with the
    inverse permutation, XORed with the public previous counter. OpenSSL's vector code for it is the fastest
    of its modes (journal/2520).
    """
    if not masks:
        return
    call_words = round_up(min(call_words or len(words), len(words)) or 1, _BLOCK_WORDS)
    counters = get_scratch("counters", call_words, np.uint32)
    stream = get_scratch("stream", call_words + _BLOCK_WORDS, np.uint32)
    input_bytes, output_bytes = counters.view(np.uint8).data, stream.view(np.uint8).data
    ciphers = [(Cipher(algorithms.AES(seed), _MODE).decryptor(), sign) for seed, sign in masks]
    for start in range(0, len(words), call_words):
        _fill_counters(counters, index, start)
        part = words[start : start + call_words]
        blocks, mask = input_bytes[: 4 * round_up(len(part), _BLOCK_WORDS)], stream[: len(part)]
        for cipher, sign in ciphers:
            cipher.update_into(blocks, output_bytes)
            (np.add if sign > 0 else np.subtract)(part, mask, part)
