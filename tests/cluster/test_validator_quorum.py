"""No change of the validators leaves the ledger without a quorum."""

import shutil
from functools import partial
from unittest import mock

from fedvault.governance import proposals
from fedvault.home.directory import Home
from fedvault.home.identity import read_public_file
from fedvault.home.unused_validator_key import mark_validator_key_used
from fedvault.local_cluster.creation import list_processes
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, run_cli


def create_validator_member(cluster, name, port):
    """Return the public file of a newcomer whose home, like a server's, cannot give it a first vote log."""
    home = cluster.get_member_home(name)
    options = "--name", name, "--region", name, "--host", "127.0.0.1", "--role", "validator"
    run_cli("found", "member", "--home", home, *options, "--base-port", port)
    shutil.copy(cluster.genesis_path, home)
    mark_validator_key_used(Home(home))
    cluster.add_processes(*list_processes(read_public_file(home / "public.json"), is_aggregator=False))
    return home / "public.json"


def read_refusal(cluster, *options):
    arguments = "governance", "propose", "--reason", "test", *options
    return cluster.run_cli(*arguments, home="member-00", expected_status=2)["message"]


def test_admission_whose_quorum_needs_a_new_or_returning_validator_is_refused(create_cluster):
    cluster = create_cluster(4, storage_nodes=1, storage={"data_shards": 1, "parity_shards": 1})
    east, west = map(partial(create_validator_member, cluster), ("east", "west"), cluster.spare_ports)
    message = read_refusal(cluster, "--add", east, "--add", west)
    assert "it needs 5 of 6 validators" in message and "admit fewer at a time" in message

    cluster.kill("member-03-validator")
    message = read_refusal(cluster, "--add", east)
    assert "member-03 are down" in message and "east are new" in message
    execute_proposal(cluster, "--add", east, "--remove-role", "member-03", "validator")
    cluster.start("east-validator")
    cluster.run_round()

    # A returning validator reports a vote log, which it may discard after its readmission.
    cluster.start("member-03-validator", wait=False)
    cluster.kill("member-02-validator")
    message = read_refusal(cluster, "--add-role", "member-03", "validator")
    assert "member-02 are down" in message and "member-03 are new" in message


def test_last_approval_reports_an_admission_after_which_too_few_validators_run(create_cluster):
    """A founder fails just after the check of the quorum, and the newcomer has not started."""
    cluster = create_cluster(4, storage_nodes=1, storage={"data_shards": 1, "parity_shards": 1})
    options = "--add", create_validator_member(cluster, "east", cluster.spare_ports[0]), "--reason", "test"
    number = cluster.run_cli("governance", "propose", *options, home="member-00")["number"]
    assert cluster.run_cli("governance", "approve", number, home="member-01")["state"] == "open"
    cluster.kill("member-03-validator")
    client = cluster.get_client("member-02")
    with mock.patch.object(proposals, "check_validator_quorum", mock.AsyncMock()):
        assert client.run(proposals.approve_proposal(client.session, number), TIMEOUT).state == "executed"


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
