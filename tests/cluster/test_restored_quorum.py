"""A quorum of an ended epoch restarts from old disks and caches, and no later validator reaches it."""

import shutil

import pytest

from fedvault import UnavailableError
from tests.cluster.governance_support import read_head
from tests.cluster.harness import wait_until
from tests.support.deferred_timeouts import defer_timeouts

RESTORED = ("member-00", "member-01", "member-02")


def test_update_is_not_saved_in_an_epoch_whose_end_a_holder_knows(create_cluster, tmp_path):
    cluster = create_cluster(4, storage_nodes=1, storage={"data_shards": 2, "parity_shards": 1})
    update, names = cluster.create_update(RESTORED[0], 1), [f"{member}-validator" for member in RESTORED]
    cluster.stop(*names, *cluster.list_names("aggregator"))
    for name in names:
        shutil.copytree(cluster.get_data_directory(name), tmp_path / name)
    cluster.start(*names)
    cluster.run_cli("keys", "rotate", "validator", home="member-03")
    height = read_head(cluster).header.height
    wait_until(
        lambda: all(cluster.get_status(name).height >= height for name in cluster.list_names("storage"))
    )

    cluster.kill(*cluster.list_names("validator"))
    for member, name in zip(RESTORED, names, strict=True):
        shutil.rmtree(cluster.get_data_directory(name))
        shutil.copytree(tmp_path / name, cluster.get_data_directory(name))
        cluster.delete_from_home(member, "cache")
    cluster.start(*names)
    client = cluster.get_client(RESTORED[0])
    verifier = client.session.ledger.verifier

    def is_waiting_for_later_validators(stages):
        return verifier.epoch == 1 and "waiting for a quorum" in stages[-1]

    with defer_timeouts(is_waiting_for_later_validators), pytest.raises(UnavailableError) as caught:
        client.submit_update(update, 1, timeout=1)
    assert caught.value.code == "no_quorum"
