"""No change of the validators leaves the ledger without a quorum."""

import shutil

import pytest

from fedvault.home.identity import read_public_file
from fedvault.local_cluster.creation import list_processes
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import run_cli


@pytest.mark.parametrize("is_started_early", [True, False])
def test_newcomer_completes_the_quorum_while_a_founder_is_down(create_cluster, is_started_early):
    cluster = create_cluster(4, storage_nodes=1, storage={"data_shards": 1, "parity_shards": 1})
    cluster.kill("member-03-validator")
    home = cluster.get_member_home("east")
    options = "--name", "east", "--region", "east", "--host", "127.0.0.1", "--role", "validator"
    run_cli("found", "member", "--home", home, *options, "--base-port", cluster.spare_ports[0])
    shutil.copy(cluster.genesis_path, home)
    cluster.add_processes(*list_processes(read_public_file(home / "public.json"), is_aggregator=False))
    if is_started_early:
        cluster.start("east-validator", wait=False)
    execute_proposal(cluster, "--add", home / "public.json")
    cluster.start("east-validator")
    cluster.run_round()


def test_removal_that_would_halt_the_ledger_is_neither_proposed_nor_approved(create_cluster):
    cluster = create_cluster(7, storage_nodes=1, storage={"data_shards": 1, "parity_shards": 1})
    proposal = "governance", "propose", "--reason", "test", "--remove-role", "member-04", "validator"
    number = cluster.run_cli(*proposal, home="member-00")["number"]
    cluster.kill("member-05-validator", "member-06-validator")
    for arguments in (proposal, ("governance", "approve", number)):
        message = cluster.run_cli(*arguments, home="member-01", expected_status=2)["message"]
        assert "it needs 5 of 6 validators" in message and "member-05, member-06 are down" in message
    key = cluster.run_cli("keys", "create", "validator", home="member-05")["public_key"]
    arguments = *proposal, "--replace-key", "member-05", "validator", key
    message = cluster.run_cli(*arguments, home="member-01", expected_status=2)["message"]
    assert "member-05, member-06 are down" in message
    execute_proposal(cluster, *proposal[4:], "--remove-role", "member-06", "validator")
    cluster.run_round()
