import pytest

from fedvault.errors import IntegrityError
from fedvault.formats import merkle
from fedvault.formats.encoding import ZERO_DIGEST, Tag, compute_digest

LEAVES = [compute_digest(Tag.RECORD, index) for index in range(70)]


def compute_reference_root(leaves):
    """The recursive definition of RFC 6962, section 2.1."""
    if len(leaves) <= 1:
        return leaves[0] if leaves else ZERO_DIGEST
    split = max(2**level for level in range(10) if 2**level < len(leaves))
    return merkle.hash_children(
        compute_reference_root(leaves[:split]), compute_reference_root(leaves[split:])
    )


def test_batch_and_incremental_roots_match_the_recursive_definition():
    peaks, nodes = [], {}
    for count, leaf in enumerate(LEAVES):
        expected = compute_reference_root(LEAVES[:count])
        assert merkle.compute_root(LEAVES[:count]) == merkle.combine_peaks(peaks) == expected
        assert merkle.get_peaks(lambda level, index: nodes[level, index], 0, count) == peaks
        nodes.update({node[:2]: node[2] for node in merkle.append_leaf(peaks, count, leaf)})


@pytest.mark.parametrize("count", [1, 2, 3, 5, 8, 13, 33])
def test_path_verifies_only_for_its_leaf_index_and_length(count):
    get_node, root = merkle.create_node_getter(LEAVES[:count]), merkle.compute_root(LEAVES[:count])
    for index in range(count):
        leaf, path = LEAVES[index], merkle.create_path(get_node, index, count)
        merkle.verify_path(leaf, index, count, path, root)
        cases = [(leaf, other, path) for other in range(-1, count + 1) if other != index]
        cases += [(LEAVES[index + 1], index, path), (leaf, index, (*path, root))]
        cases += [(leaf, index, (*path[:i], ZERO_DIGEST, *path[i + 1 :])) for i in range(len(path))]
        if path:
            cases += [(leaf, index, path[:-1]), (root, index, ())]
        for other_leaf, other_index, other_path in cases:
            with pytest.raises(IntegrityError):
                merkle.verify_path(other_leaf, other_index, count, other_path, root)


def test_repeating_the_last_leaf_changes_the_root():
    assert merkle.compute_root(LEAVES[:3]) != merkle.compute_root([*LEAVES[:3], LEAVES[2]])


def test_inner_node_is_not_a_leaf():
    left, right = merkle.hash_children(*LEAVES[:2]), merkle.hash_children(*LEAVES[2:4])
    assert compute_digest(Tag.RECORD, LEAVES[0] + LEAVES[1]) != left
    with pytest.raises(IntegrityError):
        merkle.verify_path(left, 0, 4, [right], merkle.compute_root(LEAVES[:4]))
