"""The sum of a member's pair masks, which does not depend on the update, and is computed during training."""

from dataclasses import dataclass

import numpy as np

from fedvault.masking.layout import SliceLayout
from fedvault.masking.rounds import MaskParameters
from fedvault.masking.sender import ElementReader, list_pair_masks
from fedvault.masking.streams import Words, add_masks
from fedvault.runtime.spools import Spool


@dataclass(frozen=True, slots=True)
class _ReadyWords:
    spool: Spool
    count: int

    def __len__(self) -> int:
        return self.count

    def __getitem__(self, elements: slice, /) -> Words:
        return np.frombuffer(self.spool[4 * elements.start : 4 * elements.stop], "<u4")


class PairMasks:
    """The sum for one round, in `spool`. Its `context` also determines the keys of all trainers."""

    def __init__(self, parameters: MaskParameters, member: str, secret: bytes, spool: Spool) -> None:
        self.context, self._masks = parameters.context, list_pair_masks(parameters, member, secret)
        self._spool, self._ready_word_count, self._is_stopped = spool, 0, False

    def compute_sum(self, layout: SliceLayout) -> None:
        """Add the masks slice by slice, until `stop`. Call it on a thread."""
        for index in range(layout.slice_count):
            if self._is_stopped:
                return
            elements = layout.locate_elements(index)
            with self._spool.write_range(4 * elements.start, 4 * elements.stop) as output:
                (words := np.frombuffer(output, "<u4"))[:] = 0
                add_masks(words, index, self._masks)
            self._ready_word_count = elements.stop

    def stop(self) -> None:
        self._is_stopped = True

    def get_ready_words(self) -> ElementReader:
        """Return the sum for the slices that are complete, which `compute_sum` never changes again."""
        return _ReadyWords(self._spool, self._ready_word_count)
