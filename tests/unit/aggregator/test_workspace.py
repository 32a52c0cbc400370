"""A slice's running sums give the same model as one pass over the final inputs."""

import os
from contextlib import closing
from unittest import mock

import numpy as np
import pytest

from fedvault.adapters.payload import PayloadLayout
from fedvault.aggregation import kernels
from fedvault.formats.blobs import Blob, BlobHeader, Code
from fedvault.formats.spec import build_masked_header
from fedvault.masking.sums import unmask_slice
from fedvault.services.aggregator.slice_store import MemoryBudget, SliceStore
from fedvault.services.aggregator.workspace import MAX_UPDATES_PER_PASS, Formula, MaskedFormula, Workspace
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import encode_payload
from fedvault.shards.fingerprints import hash_slices
from fedvault.shards.hashes import compute_shard_root, verify_shard, verify_table
from tests.support.consortium import create_genesis

CONSORTIUM_ID, MULTIPLIER = bytes(32), 2.0**30


def add_update(workspace, shape, key, payload):
    header = BlobHeader(1, key[0], shape, Code(2, 1))
    cipher = BlobCipher(CONSORTIUM_ID, header, bytes(32))
    shards = [memoryview(bytearray(cipher.geometry.shard_bytes)) for _ in range(3)]
    hashes = encode_payload(cipher, payload, hash_slices(shape, payload), shards)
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
            add_update(workspace, layout.shape, key, layout.header + updates[key].tobytes())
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


def test_masked_slices_beyond_the_memory_limit_are_read_again_only_to_be_subtracted(tmp_path):
    genesis, generator = create_genesis(4), np.random.default_rng(1)
    count = genesis.spec.element_count
    parent, keys = np.zeros(count, np.float32), [(f"member-{index:02}", bytes(32)) for index in range(12)]
    words = generator.integers(2**32, size=(len(keys), count), dtype=np.uint32)
    store = SliceStore(tmp_path, MemoryBudget(5 * parent.nbytes))
    with (
        closing(Workspace(genesis.spec, store, is_masked=True)) as workspace,
        mock.patch.object(os, "pread", wraps=os.pread) as read_file,
    ):
        workspace.set_parent(0, parent.data)
        # A retry may repeat a slice.
        for key, row in [*zip(keys, words, strict=True), (keys[-1], words[-1])]:
            add_update(workspace, genesis.masked_shape, key, build_masked_header(count) + row.tobytes())
            workspace.project_update([0], key, bytes(32))
        result = workspace.unmask_sum(0, MaskedFormula(dict.fromkeys(keys[2:], 1.0), (), 1.0, 16))
        assert read_file.call_count == 2
    assert result.delta == unmask_slice(0, parent, words[2:].sum(0, np.uint32), (), 1.0, 16).delta
