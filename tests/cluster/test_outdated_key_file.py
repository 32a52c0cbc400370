"""A server that runs with a copy of a key file from before a rotation, as under systemd."""

import shutil

from tests.cluster.governance_support import read_head
from tests.cluster.harness import wait_until


def test_aggregator_is_not_ready_until_it_has_its_decryption_key(cluster, tmp_path):
    name, own_keys = "member-00-aggregator", cluster.get_home("member-00") / "keys"
    key_directory = shutil.copytree(own_keys, tmp_path / "keys")
    cluster.stop(name)
    cluster.start(name, environment={"FEDVAULT_KEY_DIRECTORY": str(key_directory)})
    cluster.run_cli("keys", "rotate", "aggregator-decryption", home="member-00")
    height = read_head(cluster).header.height
    status = wait_until(lambda: (item := cluster.get_status(name)) and item.height >= height and item)
    assert (status.state, status.gauges["has_decryption_key"]) == ("recovering", 0)
    shutil.copytree(own_keys, key_directory, dirs_exist_ok=True)
    wait_until(lambda: (item := cluster.get_status(name)) and item.state == "ready")
