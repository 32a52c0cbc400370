"""The slices in which masked updates and their models are processed."""

from fedvault.formats.blobs import PayloadShape

_GROUP_ELEMENTS = 2**21


class SliceLayout:
    """The elements of each slice of a task's models and masked updates."""

    def __init__(self, element_count: int) -> None:
        shape = PayloadShape(0, element_count, 4)
        self.element_count, self.slice_count = shape.element_count, shape.slice_count
        self._slice_elements = shape.slice_elements

    def locate_elements(self, index: int) -> slice:
        start = index * self._slice_elements
        return slice(start, min(start + self._slice_elements, self.element_count))

    def group_indexes(self) -> list[range]:
        """Return the slices in groups that are worth one thread's projection."""
        size = max(_GROUP_ELEMENTS // self._slice_elements, 1)
        return [range(self.slice_count)[start : start + size] for start in range(0, self.slice_count, size)]
