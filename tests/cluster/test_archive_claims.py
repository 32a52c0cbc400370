"""What a storage node gains by falsely claiming an outage of its archive, and what it does not."""

from pathlib import Path

import pytest

from fedvault.errors import UnavailableError
from fedvault.services.storage import server
from fedvault.services.storage.reads import Reads
from tests.cluster.harness import wait_until
from tests.support.archives import compute_min_usage
from tests.support.faulty_servers import start_faulty, wrap_method
from tests.support.storage import get_storage_status, wait_for_full_redundancy

NODE = "member-00-storage-0"
FILE_BYTES = 12_288
# The grace period is 48 times as long, which exceeds the timeout of `wait_until`.
STORAGE = {"lost_after_seconds": 5}


def claim_outage(trigger_path=None):
    """A behavior: the node blames an archive for each challenge. With that file, it fails its probes too."""

    @wrap_method(Reads, "answer_challenge")
    async def refuse_challenge(*_):
        raise UnavailableError("the node's archive is unreachable")

    @wrap_method(server, "Status")
    def add_claim(original, *arguments, **options):
        status = original(*arguments, **options)
        status.gauges["has_archive_outage"] = 1
        if trigger_path and Path(trigger_path).exists():
            status.gauges["has_unwritable_shards"] = 1
        return status


def get_node_state(cluster):
    return next(node.state for node in get_storage_status(cluster).nodes if node.name == NODE)


def test_claimed_outage_excuses_no_shard_that_the_node_receives_during_it(create_cluster):
    cluster = create_cluster(storage=STORAGE)
    start_faulty(cluster, claim_outage, [NODE])

    def has_moved_shard():
        cluster.run_round()
        return any(f"off {NODE}" in cluster.read_log(name) for name in cluster.list_names("validator"))

    wait_until(has_moved_shard, interval=2)


@pytest.mark.parametrize("is_filling", [False, True])
def test_claimed_outage_does_not_delay_the_repair_of_a_lost_node(create_cluster, tmp_path, is_filling):
    storage = {"data_shards": 2, "parity_shards": 2, "node_capacity_bytes": 100 * FILE_BYTES}
    cluster = create_cluster(storage=STORAGE | storage)
    cluster.run_round()
    while is_filling and compute_min_usage(cluster, [NODE]) < 0.62:
        cluster.run_round()
    start_faulty(cluster, claim_outage, [NODE], tmp_path / "trigger")
    (tmp_path / "trigger").touch()
    wait_until(lambda: get_node_state(cluster) == "lost")
    wait_for_full_redundancy(cluster)
    assert get_node_state(cluster) == "lost"
