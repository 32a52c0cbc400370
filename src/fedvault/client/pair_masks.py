"""The sum of a member's pair masks, which does not depend on the update, and is computed during training."""

import numpy as np

from fedvault.masking.layout import SliceLayout
from fedvault.masking.rounds import MaskParameters
from fedvault.masking.sender import list_pair_masks
from fedvault.masking.streams import Words, add_masks


class PairMasks:
    """The sum for one round. Its `context` also determines the keys of the member and of its peers."""

    def __init__(self, parameters: MaskParameters, member: str, secret: bytes) -> None:
        self.context, self._masks = parameters.context, list_pair_masks(parameters, member, secret)
        self._words: Words = np.zeros(parameters.element_count, "<u4")
        self._ready_word_count, self._is_stopped = 0, False

    def compute_sum(self, layout: SliceLayout) -> None:
        """Add the masks slice by slice, until `stop`. Call it on a thread."""
        for index in range(layout.slice_count):
            if self._is_stopped:
                return
            add_masks(self._words[elements := layout.locate_elements(index)], index, self._masks)
            self._ready_word_count = elements.stop

    def stop(self) -> None:
        self._is_stopped = True

    def get_ready_words(self) -> Words:
        """Return the sum for the slices that are complete, which `compute_sum` never changes again."""
        return self._words[: self._ready_word_count]
