"""BLAKE3 with a state that can move between machines. The `blake3` binding cannot export its state.

This calls the reference C library, whose `blake3_hasher` is a structure of 1,912 bytes without pointers.
Every machine must load the same build, and the library trusts the state that it is given.
"""

import ctypes

import numpy as np

STATE_BYTES = 1912
DIGEST_BYTES = 32


class HashLibrary:
    def __init__(self, path):
        self._library = ctypes.CDLL(str(path))

    def create_state(self):
        state = ctypes.create_string_buffer(STATE_BYTES)
        self._library.blake3_hasher_init(state)
        return state.raw

    def update_state(self, state, data):
        state, address = ctypes.create_string_buffer(state, STATE_BYTES), np.asarray(data).ctypes.data
        self._library.blake3_hasher_update(state, ctypes.c_void_p(address), ctypes.c_size_t(len(data)))
        return state.raw

    def compute_digest(self, state):
        digest = ctypes.create_string_buffer(DIGEST_BYTES)
        self._library.blake3_hasher_finalize(state, digest, ctypes.c_size_t(DIGEST_BYTES))
        return digest.raw
