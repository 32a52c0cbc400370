"""Proposals and key shares for what the earlier releases left on the ledger."""

import tarfile
from contextlib import contextmanager
from pathlib import Path

import pytest

from fedvault import RefusedError
from tests.cluster.governance_support import approve_proposal
from tests.cluster.harness import TIMEOUT
from tests.cluster.task_support import OUTSIDER, PARTICIPANTS
from tests.compatibility.write_fixture import open_cluster


@contextmanager
def start_stored_cluster(name, directory):
    with tarfile.open(Path(__file__).parent / "chains" / f"{name}.tar.xz") as archive:
        archive.extractall(directory, filter="tar")
    with open_cluster(directory / "cluster") as cluster:
        cluster.start()
        yield cluster


def test_tasks_that_lost_their_auditor_under_version_2_are_replayed_again(tmp_path):
    with start_stored_cluster("0.2.0-finished", tmp_path) as cluster:
        auditor, aggregator = "auditor-1", cluster.genesis.config.aggregators[0]

        def is_replayed(task):
            return cluster.run_cli("audit", "replay", "--round", 1, "--task", task, home=auditor)["matches"]

        cluster.run_cli("keys", "sync", home=aggregator)
        assert is_replayed("default") and is_replayed("shared")
        with pytest.raises(RefusedError, match="needs the participants' approval"):
            cluster.get_client(auditor, "private").get_update(1, PARTICIPANTS[0], timeout=TIMEOUT)

        options = ("--task", "private", "--approve-auditor", auditor, "--rollback", 0, "--reason", "test")
        number = cluster.run_cli("governance", "propose", *options, home=OUTSIDER)["number"]
        for member in PARTICIPANTS[:2]:
            cluster.run_cli("governance", "approve", number, home=member)
        cluster.run_cli("keys", "sync", home=aggregator)
        assert is_replayed("private")
        assert cluster.get_client(PARTICIPANTS[0], "private").get_model(timeout=TIMEOUT).round_number == 0


def test_proposal_revokes_the_copy_of_a_version_1_update_too(tmp_path):
    with start_stored_cluster("0.1.0-interrupted", tmp_path) as cluster:
        auditor = cluster.get_client()
        (repeater, other), parent = (
            (item.member for item in auditor.get_round(3).updates),
            auditor.get_model(),
        )
        updates = {
            repeater: auditor.get_update(3, repeater).tensors,
            other: cluster.create_update(other, 4, parent),
        }

        def propose_revocations(member, *round_numbers, **options):
            revocations = [item for number in round_numbers for item in ("--revoke", number, member)]
            return cluster.run_cli("governance", "propose", *revocations, "--reason", "test", **options)

        early = ("governance", "approve", propose_revocations(repeater, 3, home=OUTSIDER)["number"])
        for member, update in updates.items():
            cluster.get_client(member).submit_update(update, parent=parent, timeout=TIMEOUT)
        cluster.run_cli(*early, home=repeater)
        assert "that adapter again" in cluster.run_cli(*early, home=other, expected_status=3)["message"]
        assert "Name both" in propose_revocations(repeater, 3, home=OUTSIDER, expected_status=2)["message"]
        assert len(propose_revocations(repeater, 3, 4, home=OUTSIDER)["changes"]) == 2
        for member in updates:
            approve_proposal(cluster, propose_revocations(member, 3, home=member))
        model = cluster.run_round([member for member in cluster.members if member not in updates])
        assert {item.member for item in model.manifest.inputs} == set(cluster.members) - {repeater}
