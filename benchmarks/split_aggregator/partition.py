"""Which stripes, bytes and elements of a payload belong to each machine."""

from dataclasses import dataclass

from fedvault.aggregation.kernels import SEGMENT_ELEMENTS
from fedvault.formats.blobs import BlobHeader
from fedvault.services.aggregator.worker_pool import split_range
from fedvault.shards.geometry import Geometry


@dataclass(frozen=True)
class Part:
    """Stripes do not end at segments, so a segment belongs to the machine that reads its last byte.

    `prefix` is the start of the first segment, which the previous machine reads. `suffix` is the next
    machine's `prefix`.
    """

    stripes: range
    payload_bytes: slice
    elements: slice
    prefix: slice
    suffix: slice


def split_payload(layout, code, machine_count):
    geometry = Geometry(BlobHeader(0, "", layout.length, code))
    if machine_count > geometry.stripe_count:
        raise ValueError(f"machine_count={machine_count} exceeds stripe_count={geometry.stripe_count}")

    def locate_boundary(stripe):
        """Return the stripe's byte offset, the first element of its segment, and the bytes between them."""
        offset = min(stripe * geometry.plaintext_stripe_bytes, layout.length)
        if offset in (0, layout.length):
            return offset, layout.element_count if offset else 0, slice(0, 0)
        if offset < len(layout.header):
            raise ValueError(f"the header of {len(layout.header)} bytes extends past stripe {stripe - 1}")
        segment = (offset - len(layout.header)) // (SEGMENT_ELEMENTS * layout.dtype.itemsize)
        element = segment * SEGMENT_ELEMENTS
        return offset, element, slice(len(layout.header) + element * layout.dtype.itemsize, offset)

    parts = []
    for start, end in split_range(geometry.stripe_count, machine_count):
        offsets, elements, (prefix, suffix) = zip(locate_boundary(start), locate_boundary(end), strict=True)
        parts.append(Part(range(start, end), slice(*offsets), slice(*elements), prefix, suffix))
    return parts
