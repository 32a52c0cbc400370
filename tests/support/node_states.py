"""Inspection of the declarations and reinstatements of a local cluster's storage nodes."""

from tests.cluster.governance_support import read_head
from tests.cluster.harness import wait_until


def read_nodes(cluster):
    return {node.name: node for node in read_head(cluster).config.nodes.values()}


def read_declarers(cluster):
    """Map each node that was declared lost automatically, even if it is active again, to its declarer."""
    return {
        name: node.loss_history.declared_by for name, node in read_nodes(cluster).items() if node.loss_history
    }


def wait_for_active_nodes(cluster):
    wait_until(lambda: all(node.state == "active" for node in read_nodes(cluster).values()), interval=0.2)


def run_round_until_uncached(cluster, members=None):
    """Until a node has seen the round end, a repair can read a deleted shard from that node's memory."""
    next_round, names = cluster.run_round(members).next_round, cluster.list_names("storage")
    wait_until(lambda: all(cluster.get_status(name).round_number == next_round for name in names))
