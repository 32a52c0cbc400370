"""What the commands do with a proposal that a later one has outdated."""

import pytest

from tests.cluster.governance_support import approve_proposal, execute_proposal
from tests.cluster.harness import run_cli


@pytest.mark.plaintext("it sets rules that cannot be masked")
def test_outdated_proposal_is_shown_refused_and_can_be_made_again(cluster):
    proposal = ("governance", "propose", "--set", "rule", "mean", "--reason", "test")
    outdated = cluster.run_cli(*proposal, home="member-01")
    assert outdated["conflict"] is None
    execute_proposal(cluster, "--set", "rule", "trimmed_mean")
    text = run_cli("governance", "list", "--home", cluster.get_home()).stdout
    assert "It cannot be executed: the proposal is outdated" in text
    refusal = cluster.run_cli(
        "governance", "approve", outdated["number"], home="member-02", expected_status=3
    )
    assert refusal["error"] == "conflict" and "have changed rule" in refusal["message"]
    approve_proposal(cluster, cluster.run_cli(*proposal, home="member-01"))
    assert cluster.run_cli("governance", "status")["parameters"]["rule"] == "mean"
