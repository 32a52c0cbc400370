"""Known issues of the conditions and metrics that `doctor` and the monitor report."""

import shutil

from tests.cluster.governance_support import read_head
from tests.cluster.harness import wait_until
from tests.known_issues.support import KnownIssueError, known_issue


@known_issue
def test_aggregator_without_its_decryption_key_is_not_ready(cluster, tmp_path):
    """The server has a copy of its key file from before a rotation, as under systemd."""
    name = "member-00-aggregator"
    key_directory = shutil.copytree(cluster.get_home("member-00") / "keys", tmp_path / "keys")
    cluster.stop(name)
    cluster.start(name, environment={"FEDVAULT_KEY_DIRECTORY": str(key_directory)})
    cluster.run_cli("keys", "rotate", "aggregator-decryption", home="member-00")
    cluster.run_round()
    height = read_head(cluster).header.height
    status = wait_until(lambda: (item := cluster.get_status(name)) and item.height >= height and item)
    if status.state == "ready":
        raise KnownIssueError("the aggregator reports that it is ready")
