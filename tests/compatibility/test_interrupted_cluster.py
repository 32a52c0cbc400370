"""A cluster that release 0.1 left in the middle of round 3, with a model that only aggregators could open."""

import json
import tarfile
from pathlib import Path

from fedvault.shards.fingerprints import compute_fingerprint
from tests.cluster.governance_support import create_newcomer, execute_proposal, read_head
from tests.cluster.harness import TIMEOUT, wait_until
from tests.compatibility.write_fixture import open_cluster
from tests.support.storage import wait_for_full_redundancy

ARCHIVE_PATH = Path(__file__).parent / "chains" / "0.1.0-interrupted.tar.xz"


def test_upgrade_in_steps_keeps_saved_updates_and_version_1_history_is_repaired(tmp_path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path, filter="tar")
    expected = json.loads((tmp_path / "expected.json").read_text())
    with open_cluster(tmp_path / "cluster") as cluster:
        auditor, validators = cluster.get_client(), cluster.list_names("validator")
        cluster.start(*validators[:3])
        wait_until(lambda: read_head(cluster).config.version == 4)
        assert cluster.get_status(validators[0]).awaits_keys
        cluster.kill()
        cluster.wipe(validators[3], "member-03-storage-0")
        cluster.start()
        assert not read_head(cluster).round_config.awaits_keys
        assert (auditor.get_round(3).state, auditor.get_round(3).model) == ("ended", None)

        for member in cluster.members:
            client = cluster.get_client(member)
            parent = client.get_model()
            assert (parent.round_number, parent.next_round) == (2, 4)
            update = (
                client.get_update(3, member).tensors
                if member in expected
                else cluster.create_update(member, 4)
            )
            client.submit_update(update, round_number=4)
        inputs = auditor.wait_for_model(4, TIMEOUT).manifest.inputs
        saved = [auditor.get_update(3, item.member) for item in inputs[:2]]
        assert {item.member: item.fingerprint for item in saved} == expected
        assert [item.fingerprint for item in inputs[:2]] == [
            compute_fingerprint(item.payload).hex() for item in saved
        ]

        cluster.run_cli("node", "declare-lost", "member-02-storage-1", home="member-02")
        wait_for_full_redundancy(cluster)
        cluster.kill(*cluster.list_names("storage", "member-00"), "member-02-storage-1")
        execute_proposal(cluster, "--add", create_newcomer(cluster, "auditor-1"))
        cluster.run_cli("keys", "sync")
        assert cluster.run_cli("audit", "replay", "--round", 1, "--last-round", 4, home="auditor-1")[
            "matches"
        ]
