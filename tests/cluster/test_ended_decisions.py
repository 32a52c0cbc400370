"""What members see after a decided round has ended without its model, and after a copied update."""

import pytest

from fedvault import RefusedError
from fedvault.coordination import jobs
from fedvault.formats.audits import READABLE_EXCLUSION_PREFIX
from tests.cluster.governance_support import execute_proposal, read_head
from tests.cluster.harness import TIMEOUT, run_cli, wait_until
from tests.support.ended_decisions import end_round_by_exclusion, restore_shards
from tests.support.faulty_aggregators import hold_jobs
from tests.support.faulty_servers import start_faulty

MEMBER, LOST_MEMBER = "member-00", "member-01"


def decide_round(cluster, directory):
    """Return the update of MEMBER, once round 1 is decided and its aggregators are killed."""
    names, parent = cluster.list_names("aggregator"), cluster.get_client().get_model()
    (directory / jobs.ComputePartition.__name__).touch()
    start_faulty(cluster, hold_jobs, names, directory)
    updates = {member: cluster.create_update(member, 1, parent) for member in cluster.members}
    for member, update in updates.items():
        cluster.get_client(member).submit_update(update, parent=parent, timeout=TIMEOUT)
    wait_until(lambda: read_head(cluster).state.decision)
    cluster.kill(*names)
    return updates[MEMBER]


def check_next_round(cluster, directory, update):
    client, auditor = cluster.get_client(MEMBER), cluster.get_client()
    parent = client.wait_for_parent(2, timeout=TIMEOUT)
    assert (parent.round_number, client.get_outcome(1, timeout=TIMEOUT).state) == (0, "unused")
    for tensors in (update, {name: values * (1 + 2**-20) for name, values in update.items()}):
        with pytest.raises(RefusedError, match="train again"):
            client.submit_update(tensors, parent=parent, timeout=TIMEOUT)
    for member in cluster.members:
        tensors = cluster.create_update(member, 2, parent)
        cluster.get_client(member).submit_update(tensors, parent=parent, timeout=TIMEOUT)
    assert len(auditor.wait_for_model(2, TIMEOUT).manifest.inputs) == len(cluster.members)
    cluster.run_cli("audit", "export", "--round", 1, "--last-round", 2, "--output", directory / "bundle")
    report = run_cli(
        "audit", "verify", directory / "bundle", "--genesis", cluster.genesis_path, "--json"
    ).json
    assert [item["outcome"] for item in report["rounds"]] == ["cancelled", "model"]


def test_rounds_continue_after_a_decided_input_is_lost(cluster, tmp_path):
    update = decide_round(cluster, tmp_path)
    end_round_by_exclusion(cluster, LOST_MEMBER)
    check_next_round(cluster, tmp_path, update)
    excluded = cluster.run_cli("round", "show", 1)["excluded"]
    assert excluded == [{"member": LOST_MEMBER, "reason": "unreadable"}]
    assert cluster.get_client(LOST_MEMBER).get_outcome(1, timeout=TIMEOUT).reason == "unreadable"
    (report,) = cluster.run_cli("audit", "replay", "--round", 1)["rounds"]
    assert report["excluded"] == [excluded[0] | {"status": "attested"}]
    assert report["is_ended_by_exclusion"]


def test_audit_does_not_confirm_a_round_that_the_exclusion_of_a_readable_input_ended(cluster, tmp_path):
    decide_round(cluster, tmp_path)
    restore_shards(cluster, end_round_by_exclusion(cluster, LOST_MEMBER))
    run_cli("audit", "watch", "--once", "--home", cluster.auditor_home, expected_status=4)
    (audit,) = cluster.run_cli("round", "show", 1)["audits"]
    assert (audit["result"], audit["detail"]) == ("incomplete", READABLE_EXCLUSION_PREFIX + repr(LOST_MEMBER))


def test_rounds_continue_after_the_aggregators_of_a_decided_round_are_replaced(create_cluster, tmp_path):
    cluster = create_cluster(aggregation={"aggregators": ["member-00"], "threshold": 1})
    update = decide_round(cluster, tmp_path)
    execute_proposal(cluster, "--aggregators", "member-01")
    cluster.start("member-01-aggregator")
    check_next_round(cluster, tmp_path, update)


@pytest.mark.plaintext("it copies the tensors of an update")
def test_exact_copy_of_another_members_update_is_refused_and_a_changed_one_is_saved(cluster):
    model, client = cluster.run_round(), cluster.get_client(MEMBER)
    copy = cluster.get_client().get_update(1, LOST_MEMBER).tensors
    with pytest.raises(RefusedError, match="it was submitted in round 1") as caught:
        client.submit_update(copy, parent=model, timeout=TIMEOUT)
    assert caught.value.code == "replay"
    changed = {name: values.copy() for name, values in copy.items()}
    next(iter(changed.values())).view("uint32").flat[0] ^= 1
    assert client.submit_update(changed, parent=model, timeout=TIMEOUT).round_number == 2
