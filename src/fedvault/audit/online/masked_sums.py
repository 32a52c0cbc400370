"""The recomputation of a masked round from a running cluster. Each reader adds its update to a shared sum."""

from collections.abc import Collection, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from fedvault.adapters.payload import PayloadLayout, allocate_buffer
from fedvault.audit.masked_payloads import Unmasking
from fedvault.audit.online.shared_arrays import SharedArray, lock_offset, map_array
from fedvault.audit.payloads import get_worker_count
from fedvault.audit.rounds import PayloadKey
from fedvault.formats.blobs import PayloadShape
from fedvault.formats.spec import build_masked_header
from fedvault.masking.projection import project_slices
from fedvault.masking.sender import get_words
from fedvault.masking.streams import Words


@dataclass(frozen=True, slots=True)
class MaskedConsumer:
    """Returns a payload's projection, or None for another header. It adds those of `inputs` to `sums`."""

    shape: PayloadShape
    challenges: Mapping[str, bytes]
    inputs: Collection[str]
    sums: SharedArray

    def __call__(self, key: PayloadKey, payload: memoryview) -> bytes | None:
        member, count, step = key[1], self.shape.element_count, self.shape.slice_elements
        if payload[: self.shape.header_bytes] != build_masked_header(count):
            return None
        words, sums = get_words(payload, count), map_array(self.sums, "<u4")

        def iterate_slices() -> Iterator[tuple[int, Words]]:
            with open(self.sums.path, "r+b") as file:
                for start in range(0, count, step):
                    if member in self.inputs:
                        with lock_offset(file, start):
                            sums[start : start + step] += words[start : start + step]
                    yield start, words[start : start + step]

        return project_slices(self.challenges[member], iterate_slices())


def unmask_sum(
    unmasking: Unmasking,
    layout: PayloadLayout,
    parent: memoryview,
    sums: SharedArray,
    worker_count: int | None,
) -> tuple[memoryview, int]:
    """Return the model's payload, and the sum of the squares of the unmasked sum."""
    payload = allocate_buffer(layout.length)
    payload[: len(layout.header)] = layout.header
    output, parent_elements = layout.get_elements(payload), layout.get_elements(parent)
    words = map_array(sums, "<u4")

    def compute_slice(index: int) -> int:
        part = unmasking.layout.locate_elements(index)
        output[part], square_sum = unmasking.compute_slice(index, parent_elements[part], words[part])
        return square_sum

    with ThreadPoolExecutor(get_worker_count(worker_count)) as threads:
        return payload, sum(threads.map(compute_slice, range(unmasking.layout.slice_count)))
