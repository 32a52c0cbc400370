"""Ends the decided round 1 of a cluster by the loss of one input."""

from fedvault.coordination import inputs
from tests.cluster.harness import TIMEOUT
from tests.support.faulty_servers import start_faulty
from tests.support.storage import get_shard_root, list_shard_copies

SHORT_TIMEOUT_SECONDS = 5.0


def shorten_decided_timeout():
    """For a correct aggregator."""
    inputs.DECIDED_INPUT_SECONDS = SHORT_TIMEOUT_SECONDS


def end_round_by_exclusion(cluster, member, aggregators=None):
    """Delete the shards of the update of `member`, and return them by path. `aggregators` are down."""
    nodes = cluster.list_names("storage")
    paths = list_shard_copies(cluster, get_shard_root(cluster, 1, member))
    cluster.kill(*nodes)
    shards = {path: path.read_bytes() for path in paths}
    for path in paths:
        path.unlink()
    cluster.start(*nodes)
    start_faulty(cluster, shorten_decided_timeout, aggregators or cluster.list_names("aggregator"))
    cluster.get_client().wait_for_parent(2, timeout=TIMEOUT)
    return shards


def restore_shards(cluster, shards):
    cluster.kill(*(nodes := cluster.list_names("storage")))
    for path, content in shards.items():
        path.write_bytes(content)
    cluster.start(*nodes)
