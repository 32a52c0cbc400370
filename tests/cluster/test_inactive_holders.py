"""Shards on lost, draining and former holders stay usable, and shards beyond the caps move."""

from collections import Counter

import pytest

from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.requests import GetStatus, Status
from fedvault.formats.storage_requests import GetNodeReport, NodeReport
from fedvault.services.storage.shard_files import ShardFiles
from tests.cluster.governance_support import execute_proposal, read_head
from tests.cluster.harness import TIMEOUT, wait_until
from tests.support.faulty_rounds import ControlledRound
from tests.support.faulty_servers import start_faulty, wrap_method
from tests.support.storage import (
    call_endpoint,
    call_node,
    get_owner,
    get_shard_root,
    get_storage_status,
    list_shard_copies,
    list_shard_files,
    locate_shards,
    read_fingerprints,
    set_node_states,
    wait_for_full_redundancy,
)

SENDER = "member-00"


def test_lost_nodes_of_removed_members_repair_their_blobs_and_then_lose_their_access(create_cluster):
    """The two nodes have every shard of one blob, so they are its only sources and its only repairers."""
    cluster = create_cluster(7, storage_nodes=1, storage={"data_shards": 1, "parity_shards": 1})
    cluster.run_round()
    expected = read_fingerprints(cluster, [1])
    names = locate_shards(cluster, 1, SENDER)
    cluster.stop(*names)
    set_node_states(cluster, names, "lost")
    leavers = list(map(get_owner, names))
    remaining = [member for member in cluster.members if member not in leavers]
    options = [word for member in leavers for word in ("--remove", member)]
    execute_proposal(cluster, *options, "--aggregators", ",".join(remaining[:3]), "--accept-risks")
    assert get_storage_status(cluster).unreadable_count
    cluster.start(*names, wait=False)
    wait_for_full_redundancy(cluster)
    assert read_fingerprints(cluster, [1]) == expected

    caller, validator = (leavers[0], "storage-0"), read_head(cluster).config.validator_endpoints[remaining[0]]

    def is_refused():
        try:
            call_endpoint(cluster, caller, GetStatus(), Status, validator)
        except RefusedError as error:
            return "its owner is removed" in str(error)
        return False

    wait_until(is_refused)
    with pytest.raises(RefusedError, match="not authorized"):
        call_node(cluster, caller, GetNodeReport(0), NodeReport, locate_shards(cluster, 1, SENDER)[0])


def test_lower_caps_move_the_shards_that_exceed_them(create_cluster):
    cluster = create_cluster(4, storage={"data_shards": 3, "parity_shards": 1})

    def count_most_shards_of_a_member():
        blobs = [(1, member) for member in ("", *cluster.members)] + [(0, "")]
        return max(max(Counter(map(get_owner, locate_shards(cluster, *blob))).values()) for blob in blobs)

    cluster.run_round()
    expected = read_fingerprints(cluster, [1])
    execute_proposal(cluster, "--set", "member_cap", 2, "--set", "region_cap", 2, "--accept-risks")
    drained = cluster.list_names("storage", "member-03")
    set_node_states(cluster, drained, "draining")
    wait_for_full_redundancy(cluster)
    set_node_states(cluster, drained, "active")
    assert count_most_shards_of_a_member() > 1
    execute_proposal(cluster, "--set", "member_cap", 1, "--set", "region_cap", 1)
    wait_for_full_redundancy(cluster)
    assert count_most_shards_of_a_member() == 1
    cluster.kill(*cluster.list_names("storage", SENDER))
    assert read_fingerprints(cluster, [1]) == expected


def test_draining_node_restores_a_shard_that_cannot_move(create_cluster):
    cluster = create_cluster(4, storage_nodes=1, storage={"data_shards": 2, "parity_shards": 2})
    cluster.run_round()
    name = cluster.list_names("storage")[0]
    set_node_states(cluster, [name], "draining")
    # Each node reports only once it has the block with that change.
    assert get_storage_status(cluster).repair.blocked_shard_count
    path = list_shard_files(cluster, name)[-1]
    expected = path.read_bytes()
    path.unlink()
    cluster.run_cli("storage", "scrub", "--node", name, home=get_owner(name))
    assert path.read_bytes() == expected


def test_copy_on_a_former_holder_is_read_and_restores_the_blob(create_cluster):
    """The shard moves twice, so the certificate does not name the node that has the last copy."""
    cluster = create_cluster(4, storage_nodes=1, storage={"data_shards": 1, "parity_shards": 1})
    cluster.run_round()
    expected, root = (
        cluster.get_client().get_update(1, SENDER).fingerprint,
        get_shard_root(cluster, 1, SENDER),
    )
    former_holders = []
    for _ in range(2):
        former_holders.append(name := locate_shards(cluster, 1, SENDER)[0])
        cluster.kill(name)
        set_node_states(cluster, [name], "lost")
        wait_for_full_redundancy(cluster)
    cluster.wipe(*(holders := locate_shards(cluster, 1, SENDER)))
    cluster.start(former_holders[1])
    assert cluster.get_client().get_update(1, SENDER, timeout=TIMEOUT).fingerprint == expected
    cluster.start(*holders)
    wait_until(lambda: len(list_shard_copies(cluster, root, holders)) == 2)


def refuse_shards_of_sender():
    """The node cannot restore its shard of SENDER's update."""

    @wrap_method(ShardFiles, "write")
    def write(original, files, image, generation):
        if image.blob.header.member == SENDER:
            raise UnavailableError("the shard is refused")
        return original(files, image, generation)


def test_aggregators_read_an_input_from_a_former_holder(create_cluster):
    """The shard moves twice, and its last copy is on a node that neither the certificate nor a hint names."""
    cluster = create_cluster(4, storage_nodes=2, storage={"data_shards": 1, "parity_shards": 1})
    current, aggregators = ControlledRound(cluster), cluster.list_names("aggregator")
    cluster.kill(*aggregators)
    current.submit_updates([SENDER])
    former_holders = []
    for _ in range(2):
        former_holders.append(name := locate_shards(cluster, 1, SENDER)[0])
        cluster.kill(name)
        set_node_states(cluster, [name], "lost")
        wait_for_full_redundancy(cluster)
    current.submit_updates(cluster.members[1:])
    # The holders keep their other shards, which may be all of the parent's.
    cluster.kill(*(holders := locate_shards(cluster, 1, SENDER)))
    for path in list_shard_copies(cluster, get_shard_root(cluster, 1, SENDER), holders):
        path.unlink()
    start_faulty(cluster, refuse_shards_of_sender, holders)
    cluster.start(former_holders[1])
    cluster.start(*aggregators)
    model = current.auditor.wait_for_model(1, timeout=TIMEOUT)
    assert SENDER in [item.member for item in model.manifest.inputs]
