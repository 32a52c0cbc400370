"""A cluster that release 0.2 left with an open, a closed and a decided round."""

import json
import tarfile
from pathlib import Path

from tests.cluster.governance_support import read_head
from tests.cluster.harness import TIMEOUT, wait_until
from tests.compatibility.write_fixture import open_cluster
from tests.support.faulty_servers import count_faults, spawn_faulty
from tests.support.interrupted_upgrades import exit_at_commit
from tests.support.storage import wait_for_full_redundancy

ARCHIVE_PATH = Path(__file__).parent / "chains" / "0.2.0-rounds-in-progress.tar.xz"
ROUND_NUMBERS = {"default": 2, "closed": 1, "open": 1}


def test_interrupted_upgrade_continues_each_round_with_its_saved_updates(tmp_path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path, filter="tar")
    expected = json.loads((tmp_path / "expected.json").read_text())
    with open_cluster(tmp_path / "cluster") as cluster:
        # The fourth validator is late, and first starts after a peer has committed the upgrade.
        validators = cluster.list_names("validator")[:3]
        for order in ("before", "after"):
            spawn_faulty(cluster, exit_at_commit, validators, ("upgrade_3", order))
            wait_until(lambda: count_faults(cluster, *validators))
            cluster.kill()
            for name in validators:
                cluster.get_log_path(name).unlink()
        cluster.start()
        for member in cluster.members[2:]:
            client = cluster.get_client(member, "open")
            parent = client.get_model()
            update = cluster.create_update(member, 9, parent)
            expected["open"][member] = client.submit_update(update, parent=parent).fingerprint

        for task, number in ROUND_NUMBERS.items():
            inputs = cluster.get_client(task=task).wait_for_model(number, TIMEOUT).manifest.inputs
            assert {item.member: item.fingerprint for item in inputs} == expected[task]
            assert cluster.run_round(task=task).round_number == number + 1
            options = ("--round", 1, "--last-round", number + 1, "--task", task)
            assert cluster.run_cli("audit", "replay", *options)["matches"]
        wait_for_full_redundancy(cluster)
        nodes = read_head(cluster).config.nodes.values()
        assert [node.name for node in nodes if node.state != "active"] == ["member-03-storage-2"]
