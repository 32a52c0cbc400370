"""The false masks of a lying member's load.

The round's context selects the lie, so a retry has the same bytes, and the checker knows each lie.
"""

import numpy as np
from blake3 import blake3

from fedvault.masking import sender

LIES = (None, "false_words", "false_pair_seeds", "one_false_pair_seed")
WORD_OFFSET = 0x3456789B


def select_lie(context, member):
    return LIES[blake3(context + member.encode()).digest()[0] % len(LIES)]


def has_false_words(context, member):
    return select_lie(context, member) == "false_words"


def list_false_peers(context, member, trainers):
    """Return the trainers for which `member` uses a pair seed that only it has."""
    peers = sorted(set(trainers) - {member})
    false_peers = {"false_pair_seeds": peers, "one_false_pair_seed": [peers[context[0] % len(peers)]]}
    return false_peers.get(select_lie(context, member), [])


def install_false_masks():
    """Make every client of this process lie. Inspectors cannot detect these lies, and approve the updates."""
    derive_seeds = sender.derive_seeds

    def derive_false_seeds(parameters, member, secret, salt):
        seeds = bytearray(derive_seeds(parameters, member, secret, salt))
        for peer in list_false_peers(parameters.context, member, parameters.indexes):
            span = slice(32 * parameters.indexes[peer], 32 * parameters.indexes[peer] + 32)
            seeds[span] = blake3(seeds[span] + member.encode()).digest()
        return bytes(seeds)

    class LyingMasker(sender.UpdateMasker):
        """A masker that adds `offset` to each word, and declares the projection of the true words."""

        def __init__(self, parameters, member, *arguments, **options):
            super().__init__(parameters, member, *arguments, **options)
            self.offset = np.uint32(WORD_OFFSET * has_false_words(parameters.context, member))

        def mask_slice(self, index):
            parts = super().mask_slice(index)
            np.frombuffer(parts[0], np.uint32)[:] += self.offset
            return parts

        def add_projection(self, fingerprint, read_words, map_function=map):
            return super().add_projection(
                fingerprint, lambda index: read_words(index) - self.offset, map_function
            )

    sender.derive_seeds, sender.UpdateMasker = derive_false_seeds, LyingMasker
