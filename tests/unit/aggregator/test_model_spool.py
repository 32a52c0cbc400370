"""An aggregator's computed slices beyond its memory limit."""

import os
import tracemalloc

from fedvault.services.aggregator import model_spool

PART_BYTES = 2**20


def count_descriptors():
    return len(os.listdir("/proc/self/fd"))


def test_bytes_beyond_the_limit_stay_in_a_file_until_their_last_reference(tmp_path, monkeypatch):
    monkeypatch.setattr(model_spool, "MAX_MEMORY_BYTES", 2 * PART_BYTES)
    spool, descriptor_count = model_spool.ModelSpool(tmp_path), count_descriptors()
    tracemalloc.start()
    try:
        parts = [spool.store_bytes(memoryview(bytes([index]) * PART_BYTES)) for index in range(16)]
        assert tracemalloc.get_traced_memory()[0] < 3 * PART_BYTES
    finally:
        tracemalloc.stop()
    spool.close()
    assert [bytes(part[-2:]) for part in parts] == [bytes([index, index]) for index in range(16)]
    assert (count_descriptors(), list(tmp_path.iterdir())) == (descriptor_count + 1, [])
    parts.clear()
    assert count_descriptors() == descriptor_count
