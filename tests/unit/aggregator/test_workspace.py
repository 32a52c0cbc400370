"""A slice's running sums give the same model as one pass over the final inputs."""

from contextlib import closing

import numpy as np
import pytest

from fedvault.adapters.payload import PayloadLayout
from fedvault.aggregation import kernels
from fedvault.formats.blobs import Blob, BlobHeader, Code
from fedvault.services.aggregator.slice_store import MemoryBudget, SliceStore
from fedvault.services.aggregator.workspace import MAX_UPDATES_PER_PASS, Formula, Workspace
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import encode_payload
from fedvault.shards.fingerprints import hash_slices
from fedvault.shards.hashes import compute_shard_root, verify_shard, verify_table
from tests.support.consortium import create_genesis

CONSORTIUM_ID, MULTIPLIER = bytes(32), 2.0**30


def add_update(workspace, layout, key, elements):
    header = BlobHeader(1, key[0], layout.shape, Code(2, 1))
    cipher, payload = BlobCipher(CONSORTIUM_ID, header, bytes(32)), layout.header + elements.tobytes()
    shards = [memoryview(bytearray(cipher.geometry.shard_bytes)) for _ in range(3)]
    hashes = encode_payload(cipher, payload, hash_slices(layout.shape, payload), shards)
    table = verify_table(
        CONSORTIUM_ID, Blob(header, compute_shard_root(CONSORTIUM_ID, header, hashes)), hashes
    )
    verified = [verify_shard(table, index, range(1), shards[index]) for index in range(2)]
    assert workspace.add_update(0, key, cipher, verified).verdict is None


@pytest.mark.parametrize("memory_slice_count", [0, 5, 1000])
def test_changes_in_any_order_give_the_model_of_the_final_multipliers(tmp_path, memory_slice_count):
    spec, generator = create_genesis(4).spec, np.random.default_rng(1)
    layout = PayloadLayout(spec)
    parent = generator.standard_normal(layout.shape.element_count, np.float32)
    updates = {
        (f"member-{index:02}", bytes(32)): (parent + generator.standard_normal(len(parent))).astype(
            layout.dtype
        )
        for index in range(3 * MAX_UPDATES_PER_PASS)
    }
    keys, budget = list(updates), MemoryBudget(memory_slice_count * parent.nbytes)
    with closing(Workspace(spec, SliceStore(tmp_path, budget))) as workspace:
        workspace.set_parent(0, parent.data)
        for position, key in enumerate(keys):
            add_update(workspace, layout, key, updates[key])
            changes = {
                key: MULTIPLIER,
                keys[generator.integers(position + 1)]: generator.choice([0.0, MULTIPLIER]),
            }
            for _ in range(2):
                workspace.update_sums([0], changes)
        multipliers = {key: MULTIPLIER * generator.choice([1.0, generator.random()]) for key in keys[3:]}
        elements = workspace.compute_elements(0, Formula(multipliers, MULTIPLIER * len(keys), False))
    sums, expected = np.zeros(len(parent), np.int64), np.empty_like(parent)
    kernels.accumulate_updates(sums, parent, [(updates[key], value) for key, value in multipliers.items()])
    kernels.finalize_mean(sums, parent, MULTIPLIER * len(keys), expected)
    assert elements.tobytes() == expected.tobytes()
    assert budget.has_room(memory_slice_count * parent.nbytes)
