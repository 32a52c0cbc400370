"""The audit commands answer exactly, or refuse at once, in unusual histories."""

import time

import pytest

from fedvault import Client
from fedvault.audit.online.watch import Watcher
from fedvault.monitor.history import History
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import SMALL_MODEL, TIMEOUT, run_cli, wait_until
from tests.cluster.task_support import create_task

MEMBER = "member-00"


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    cluster = create_module_cluster()
    cluster.run_round()
    return cluster


def list_signature_indexes(cluster, *options):
    return [
        item["ledger_index"] for item in cluster.run_cli("audit", "signatures", "--member", MEMBER, *options)
    ]


def test_signatures_since_a_time_include_those_before_a_pending_model(cluster):
    cluster.run_round()
    client, parent = cluster.get_client(MEMBER), cluster.get_client().get_model()
    cluster.stop(*(aggregators := cluster.list_names("aggregator")))
    for member in cluster.members:
        update = cluster.create_update(member, 2, parent)
        cluster.get_client(member).submit_update(update, parent=parent, timeout=TIMEOUT)
    since = wait_until(lambda: client.get_round(2).closed_at) + 2
    wait_until(lambda: time.time() > since)
    revocation = client.revoke_update(1, "signed after the time", timeout=TIMEOUT)
    cluster.start(*aggregators)
    client.wait_for_model(2, timeout=TIMEOUT)
    assert list_signature_indexes(cluster, "--since", since) == [revocation.ledger_index]


def test_signatures_do_not_depend_on_the_selected_task(shared_cluster):
    cluster = shared_cluster
    create_task(cluster, "later")
    cluster.run_round(task="later")
    execute_proposal(cluster, "--finish-task", "later")
    expected = list_signature_indexes(cluster, "--task", "default")
    assert len(expected) >= 2
    assert list_signature_indexes(cluster, "--task", "later") == expected
    assert list_signature_indexes(cluster, "--task", "later", "--first-round", 1) == expected[-1:]
    assert list_signature_indexes(cluster, "--task", "later", "--since", time.time() + 60) == []


def test_impact_of_an_empty_member_name_is_refused(shared_cluster):
    result = shared_cluster.run_cli("audit", "impact", "--round", 1, "--member", "", expected_status=2)
    assert "the member of an update" in result["message"]


def test_model_0_of_a_later_task_matches_its_proposal(shared_cluster):
    create_task(shared_cluster, "second")
    options = ["--round", 0, "--task", "second", "--home", shared_cluster.get_home()]
    assert "matches the proposal that created the task" in run_cli("audit", "replay", *options).stdout


def test_task_that_one_proposal_creates_and_finishes_has_nothing_to_audit(shared_cluster):
    cluster, task = shared_cluster, ("--task", "instant")
    execute_proposal(cluster, "--create-task", "instant", "--model", SMALL_MODEL, "--finish-task", "instant")
    assert (
        "nothing to audit"
        in cluster.run_cli("audit", "replay", "--round", 0, *task, expected_status=3)["message"]
    )
    assert cluster.run_cli("audit", "watch", "--once", *task) == []
    assert list_signature_indexes(cluster, *task) == list_signature_indexes(cluster, "--task", "default")


def test_task_that_starts_and_finishes_between_two_reads_is_listed_and_audited(shared_cluster):
    """Only the first such task changes the config for good."""
    cluster = shared_cluster
    with Client(cluster.get_home()) as client:
        history, ledger = History(client.session.ledger), client.session.ledger
        watcher = Watcher(client, None, 0, 1, 10 * TIMEOUT)
        results = watcher.iterate_results(waits=True)
        for name in ("brief-0", "brief-1"):
            next(results)
            client.run(history.list_tasks(client.run(ledger.read_barrier(), TIMEOUT)), TIMEOUT)
            create_task(cluster, name)
            execute_proposal(cluster, "--finish-task", name)
            heads = client.run(history.list_tasks(client.run(ledger.read_barrier(), TIMEOUT)), TIMEOUT)
            assert name in [item.state.task for item in heads]
            assert (name, 0) in ((task, audit.round_number) for task, audit in results)
            cluster.run_round()
