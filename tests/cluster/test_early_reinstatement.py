"""A returned node is reinstated before its wait ends if a new blob needs it."""

import pytest

from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.quota import DiskQuota
from tests.cluster.harness import wait_until
from tests.support.faulty_servers import start_faulty
from tests.support.node_states import read_nodes


def extend_wait():
    """The node never sees its wait end, however slow this test is."""
    NodeContext.estimate_ledger_time = lambda node: 0.0


def report_full_disk():
    DiskQuota.get_usage = lambda quota: (0, 0)


@pytest.mark.parametrize("is_full", [False, True])
def test_declared_nodes_return_at_once_when_another_node_is_down_or_full(create_cluster, is_full):
    """Each of the four members has two nodes, and a blob needs six."""
    cluster = create_cluster(4, storage={"lost_after_seconds": 8})
    cluster.run_round()
    declared = cluster.list_names("storage", "member-03")
    cluster.stop(*declared)
    wait_until(lambda: all(read_nodes(cluster)[name].state == "lost" for name in declared), interval=0.2)
    cluster.stop(faulty := cluster.list_names("storage", "member-01")[0])
    if is_full:
        start_faulty(cluster, report_full_disk, [faulty])
    start_faulty(cluster, extend_wait, declared)
    if is_full:
        # A submission retries while a node is down, but `no_capacity` ends it at its second attempt.
        wait_until(lambda: "active" in {read_nodes(cluster)[name].state for name in declared}, interval=0.2)
    assert cluster.run_round().round_number == 2
    assert "active" in {read_nodes(cluster)[name].state for name in declared}
