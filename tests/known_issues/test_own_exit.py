"""The known issue of a member that completes the approvals of its own exit."""

from fedvault.errors import RefusedError
from fedvault.governance.proposals import approve_proposal
from tests.cluster.governance_support import read_head
from tests.cluster.harness import TIMEOUT
from tests.known_issues.support import KnownIssueError, known_issue


@known_issue
def test_last_approval_of_a_members_own_suspension_succeeds(create_cluster):
    cluster = create_cluster(4, storage_nodes=1, storage={"data_shards": 1, "parity_shards": 1})
    options = "--suspend", "member-03", "--accept-risks", "--reason", "test"
    number = cluster.run_cli("governance", "propose", *options, home="member-00")["number"]
    assert cluster.run_cli("governance", "approve", number, home="member-01")["state"] == "open"
    client = cluster.get_client("member-03")
    try:
        client.run(approve_proposal(client.session, number), TIMEOUT)
    except RefusedError as error:
        assert read_head(cluster).config.members_by_name["member-03"].state == "suspended"
        raise KnownIssueError(str(error)) from error
