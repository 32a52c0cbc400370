"""Append-only Merkle trees with the shape of RFC 6962. Leaves are tagged digests, so none is a node."""

from collections.abc import Callable, Sequence
from typing import TypeAlias

from blake3 import blake3

from fedvault.errors import IntegrityError
from fedvault.formats.encoding import ZERO_DIGEST, Tag

# A NodeGetter returns the root of the complete subtree with 2**level leaves at (level, index).
NodeGetter: TypeAlias = Callable[[int, int], bytes]

_NODE_PREFIX = Tag.MERKLE_NODE.value


def hash_children(left: bytes, right: bytes) -> bytes:
    return blake3(_NODE_PREFIX + left + right).digest()


def create_node_getter(leaves: Sequence[bytes]) -> NodeGetter:
    levels = [list(leaves)]
    while len(levels[-1]) > 1:
        levels.append(list(map(hash_children, levels[-1][::2], levels[-1][1::2])))
    return lambda level, index: levels[level][index]


def get_peaks(get_node: NodeGetter, start: int, end: int) -> list[bytes]:
    """Return the roots of the complete subtrees that cover leaves [start, end), largest first."""
    peaks = []
    while start < end:
        level = (end - start).bit_length() - 1
        peaks.append(get_node(level, start >> level))
        start += 1 << level
    return peaks


def combine_peaks(peaks: Sequence[bytes]) -> bytes:
    """Return the root of a tree from its peaks; ZERO_DIGEST for an empty tree."""
    root = peaks[-1] if peaks else ZERO_DIGEST
    for peak in reversed(peaks[:-1]):
        root = hash_children(peak, root)
    return root


def compute_root(leaves: Sequence[bytes]) -> bytes:
    return combine_peaks(get_peaks(create_node_getter(leaves), 0, len(leaves)))


def append_leaf(peaks: list[bytes], leaf_index: int, leaf: bytes) -> list[tuple[int, int, bytes]]:
    """Update `peaks` in place, and return the new nodes as (level, index, digest)."""
    nodes = [(0, leaf_index, leaf)]
    level, index, digest = nodes[0]
    while index & 1:
        level, index, digest = level + 1, index >> 1, hash_children(peaks.pop(), digest)
        nodes.append((level, index, digest))
    peaks.append(digest)
    return nodes


def _get_sibling_ranges(leaf_index: int, leaf_count: int) -> list[tuple[int, int]]:
    """Return the leaf range of each sibling on the path from the leaf to the root."""
    ranges, start, end = [], 0, leaf_count
    while end - start > 1:
        middle = start + (1 << ((end - start - 1).bit_length() - 1))
        if leaf_index < middle:
            ranges.append((middle, end))
            end = middle
        else:
            ranges.append((start, middle))
            start = middle
    return ranges[::-1]


def create_path(get_node: NodeGetter, leaf_index: int, leaf_count: int) -> tuple[bytes, ...]:
    ranges = _get_sibling_ranges(leaf_index, leaf_count)
    return tuple(combine_peaks(get_peaks(get_node, start, end)) for start, end in ranges)


def verify_path(leaf: bytes, leaf_index: int, leaf_count: int, path: Sequence[bytes], root: bytes) -> None:
    """Raise IntegrityError unless `leaf` is at `leaf_index` of the tree with `root`."""
    ranges = _get_sibling_ranges(leaf_index, leaf_count)
    digest = leaf
    for (start, _), sibling in zip(ranges, path, strict=False):
        digest = hash_children(sibling, digest) if start < leaf_index else hash_children(digest, sibling)
    if not 0 <= leaf_index < leaf_count or len(path) != len(ranges) or digest != root:
        raise IntegrityError(f"the Merkle path of leaf {leaf_index} of {leaf_count} does not match the root")
