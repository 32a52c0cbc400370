"""A member that completes the approvals of its own exit learns the result from the refusal of its key."""

import pytest

from tests.cluster.governance_support import read_head


@pytest.mark.parametrize(
    ("member_count", "option", "state"),
    [(4, "--suspend", "suspended"), (5, "--suspend", "suspended"), (5, "--remove", "removed")],
)
def test_last_approval_of_a_members_own_suspension_succeeds(create_cluster, member_count, option, state):
    cluster = create_cluster(member_count, storage_nodes=1, storage={"data_shards": 1, "parity_shards": 1})
    options = option, "member-03", "--accept-risks", "--reason", "test"
    number = cluster.run_cli("governance", "propose", *options, home="member-00")["number"]
    for name in ("member-01", "member-02")[: read_head(cluster).config.governance_threshold - 2]:
        assert cluster.run_cli("governance", "approve", number, home=name)["state"] == "open"
    result = cluster.run_cli("governance", "approve", number, home="member-03")
    expected = cluster.run_cli("governance", "show", number, home="member-00")
    assert (result["state"], result["executed_index"]) == ("executed", expected["executed_index"])
    assert read_head(cluster).config.members_by_name["member-03"].state == state
