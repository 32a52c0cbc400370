"""The payload shapes that a statement may have, although no aggregator takes its update as an input."""

from msgspec.structs import replace

from fedvault.formats.blobs import PayloadShape


def list_mismatched_shapes(genesis):
    """Return shapes that differ from `genesis.update_shape`, up to the ledger's limits."""
    shape, max_length = genesis.update_shape, genesis.max_payload_length
    max_header_bytes = 2 * shape.header_bytes + 2**16
    return [
        # The same length, with other boundaries of the slices.
        PayloadShape(shape.header_bytes + shape.element_bytes, shape.element_count - 1, shape.element_bytes),
        PayloadShape(shape.length % 8, shape.length // 8, 8),
        replace(shape, element_count=shape.element_count + 1),
        PayloadShape(0, 0, 4),
        # One stripe of only header bytes, and the most stripes.
        PayloadShape(max_header_bytes, 0, 4),
        PayloadShape(0, max_length // 2, 2),
    ]
