"""A training process runs the cycle collector rarely, so a round's buffers must be released without it."""

import gc

from tests.cluster.harness import run_cluster, wait_until, write_small_layout

COLUMN_COUNT = 2**16


def test_round_releases_every_buffer_without_the_cycle_collector(tmp_path):
    with run_cluster(tmp_path / "cluster", layout=write_small_layout(tmp_path, COLUMN_COUNT)) as cluster:
        pools = [cluster.get_client(member).session.buffers for member in cluster.members]
        gc.disable()
        try:
            cluster.run_round()
            for member in cluster.members:
                model = cluster.get_client(member).get_model()
            assert pools[-1].used_bytes >= len(model.payload)
            del model
            wait_until(lambda: not any(pool.used_bytes for pool in pools))
        finally:
            gc.enable()
