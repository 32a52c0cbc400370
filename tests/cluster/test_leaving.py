"""The "Leaving" runbook of docs/governance.md, and drains that cannot end."""

import re

from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, run_cli, wait_until
from tests.cluster.runbooks import open_runbook

LEAVERS = ("member-04", "member-05", "member-06")


def test_three_of_seven_members_leave_and_then_another_fails(create_cluster):
    cluster = create_cluster(7, storage_nodes=4)
    first = cluster.run_round()
    cluster.get_client("member-00").submit_update(cluster.create_update("member-00", 2), round_number=2)
    removals = [word for name in LEAVERS for word in ("--remove", name)]

    def get_refusal(*options):
        arguments = ("governance", "propose", *removals, *options, "--reason", "test")
        return cluster.run_cli(*arguments, home="member-00", expected_status=2)["message"]

    assert "10+4 keep 12 of their 14 shards" in get_refusal("--set", "data_shards", 8)
    options = re.search("`(--set .*?)`", get_refusal())[1]
    assert options == "--set member_cap 4 --set data_shards 8"
    with open_runbook(cluster, "Leaving", {"NAME": [*removals[1:], *options.split()]}) as runbook:
        number, remaining = runbook.run("governance propose", home=LEAVERS[0])["number"], cluster.members[:4]
        for member in remaining:
            cluster.run_cli("governance", "approve", number, home=member)
        model = cluster.run_round(remaining)
        assert (model.round_number, model.manifest.parent) == (3, first.fingerprint)
        wait_until(
            lambda: runbook.run("storage status", expected_status=None)["repair"]["pending_shard_count"] == 0
        )
    cluster.kill(*(name for member in LEAVERS for name in cluster.list_names(member=member)))
    assert cluster.run_cli("storage", "status")["degraded_count"] == 0
    update = cluster.create_update("member-03", 4)
    cluster.get_client("member-03").submit_update(update, round_number=4, timeout=TIMEOUT)
    cluster.kill(*cluster.list_names(member="member-03"))
    assert len(cluster.run_round(remaining[:3]).manifest.inputs) == 4
    assert cluster.run_cli("storage", "status")["unreadable_count"] == 0
    assert cluster.run_cli("audit", "replay", "--round", 1, "--last-round", 4)["matches"]


def test_accepted_shortage_is_shown_to_approvers_and_by_status_and_doctor(create_cluster):
    cluster = create_cluster(5, storage={"data_shards": 6})
    options = ("--remove", "member-04", "--set", "data_shards", 2, "--accept-risks")
    number = execute_proposal(cluster, *options)["number"]
    expected = (
        "6+4 keep 8 of their 10 shards on active nodes, and survive the loss of 1 member(s) or 0 region"
    )
    home = ("--home", cluster.get_home("member-00"))
    assert expected in run_cli("governance", "show", number, *home).stdout
    assert expected in run_cli("doctor", *home, expected_status=None).stdout
    status = cluster.run_cli("storage", "status")
    assert (status["degraded_count"], status["repair"]["blocked_shard_count"]) == (1, 2)
    assert "2 shards cannot move" in run_cli("storage", "status", *home).stdout
