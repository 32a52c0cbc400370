"""`audit watch` against colluding aggregators, unreadable inputs, restarts and a lying auditor."""

import logging
import subprocess
import sys
from contextlib import contextmanager

import pytest

from fedvault import Client
from fedvault.audit.online.watch import Finding, sign_result
from fedvault.local_cluster.synthetic import generate_update
from fedvault.monitor.change_detectors import detect_readable_exclusions
from fedvault.monitor.observer import Observer
from tests.cluster.governance_support import approve_proposal, execute_proposal, read_head
from tests.cluster.harness import PRIVACIES, SMALL_MODEL, TIMEOUT, run_cli, wait_until
from tests.cluster.runbooks import open_runbook
from tests.support import faulty_aggregators as behaviors
from tests.support.faulty_rounds import ControlledRound
from tests.support.faulty_servers import run_faulty
from tests.support.masked_rounds import craft_valid_update
from tests.support.storage import get_shard_root, list_shard_copies

MEMBERS = [f"member-{index:02}" for index in range(5)]
CLUSTER_OPTIONS = {
    "storage_nodes": 1,
    "aggregation": {"aggregators": MEMBERS, "threshold": 3},
    "rounds": {"min_updates": 3},
}


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(5, **CLUSTER_OPTIONS)


@contextmanager
def run_watch(cluster):
    """Run the command, and kill it afterwards, as a crash would."""
    command = [sys.executable, "-m", "fedvault", "audit", "watch", "--home", cluster.get_home()]
    with (
        open(cluster.get_log_path("audit-watch"), "a") as log,
        subprocess.Popen(command, stderr=log) as process,
    ):
        try:
            yield
            assert process.poll() is None
        finally:
            process.kill()


def wait_for_result(cluster, round_number, expected, task="default"):
    """Return the detail of the round's result, as a member sees it."""
    client = cluster.get_client(MEMBERS[-1], task)

    def find_result():
        audits = client.get_round(round_number, timeout=TIMEOUT).audits
        return next((item for item in audits if item.result in (expected, "confirmed", "disputed")), None)

    audit = wait_until(find_result, interval=0.2)
    assert audit.result == expected, audit.detail
    return audit.detail


def test_wrong_model_of_three_aggregators_is_disputed_before_the_next_round_ends(cluster, tmp_path, caplog):
    member = cluster.get_client(MEMBERS[-1])
    with run_watch(cluster):
        good = cluster.run_round()
        wait_for_result(cluster, good.round_number, "confirmed")
        with run_faulty(cluster, behaviors.attest_wrong_model, cluster.list_names("aggregator")[:3]):
            wrong = cluster.run_round()
        following = ControlledRound(cluster)
        # A client's checks refuse a masked update once the dispute has committed.
        following.submit_updates(MEMBERS[1:], skip_checks=True)
        assert wrong.fingerprint in wait_for_result(cluster, wrong.round_number, "disputed")
        assert member.get_round(following.number).state == "open"
        following.submit_updates(MEMBERS[:1], skip_checks=True)
        with caplog.at_level(logging.WARNING, "fedvault.client"):
            descendant = member.wait_for_model(following.number, TIMEOUT)
        assert [item.first_round for item in descendant.disputes] == [wrong.round_number]
        assert f"disputes round {wrong.round_number}" in caplog.text
        assert member.get_model(good.round_number).disputes == []
        wait_for_result(cluster, following.number, "confirmed")

    home = cluster.get_home(MEMBERS[0])
    assert "it may be wrong" in run_cli("model", "get", "--output", tmp_path / "model", "--home", home).stdout
    assert [item.is_disputed for item in member.list_models(good.round_number)] == [False, True, True]
    tag = ("model", "tag", "v1", "--require-audit", "--round")
    assert (
        "disputes" in cluster.run_cli(*tag, following.number, home=MEMBERS[0], expected_status=3)["message"]
    )
    approve_proposal(cluster, cluster.run_cli(*tag, good.round_number, home=MEMBERS[0]))
    cluster.run_cli(
        "audit", "export-certificate", "--round", wrong.round_number, "--output", tmp_path / "proof"
    )
    report = run_cli("audit", "verify", tmp_path / "proof", "--genesis", cluster.genesis_path).stdout
    assert "but an auditor disputes the model" in report

    replacements = {"412": wrong.round_number, "411": good.round_number}
    with open_runbook(cluster, "A round is disputed", replacements, home=MEMBERS[0]) as runbook:
        (dispute,) = runbook.run("audit disputes")
        assert (dispute["auditor"], dispute["first_round"]) == ("auditor-0", wrong.round_number)
        assert dispute["detail"].startswith("check 12 (model) failed")
        assert runbook.run("audit replay", home="auditor-0", expected_status=1)["error"] == "integrity"
        approve_proposal(cluster, runbook.run("governance propose --rollback"))
        assert runbook.run("audit disputes") == []
    assert {cluster.get_client(name).get_model().fingerprint for name in MEMBERS} == {good.fingerprint}


@pytest.mark.parametrize(
    ("module_privacy", "reason"),
    [("plaintext", "non_finite"), ("plaintext", "corrupt_payload"), ("masked", "corrupt_payload")],
    indirect=["module_privacy"],
    scope="module",
)
def test_false_exclusion_by_three_aggregators_is_disputed(cluster, reason):
    colluders = cluster.list_names("aggregator")[:3]
    with run_faulty(cluster, behaviors.exclude_valid_input, colluders, MEMBERS[-1], reason):
        current = ControlledRound(cluster)
        current.submit_updates()
        current.check_model(MEMBERS[:-1], {MEMBERS[-1]: reason})
    (result,) = cluster.run_cli(
        "audit", "watch", "--once", "--first-round", current.number, expected_status=1
    )
    assert result["result"] == "disputed"
    assert MEMBERS[-1] in result["detail"] and reason in result["detail"]
    execute_proposal(cluster, "--dismiss-dispute", "auditor-0")
    assert cluster.get_client().list_disputes() == []


def test_false_exclusion_as_unreadable_is_not_confirmed_and_alerts_every_member(create_cluster):
    """The auditor sees the same if the holders were down until the round ended."""
    # The round stays incomplete, which every later watch of a shared cluster would report.
    cluster = create_cluster(5, **CLUSTER_OPTIONS)
    colluders = cluster.list_names("aggregator")[:3]
    with run_faulty(cluster, behaviors.exclude_valid_input, colluders, MEMBERS[-1], "unreadable"):
        current = ControlledRound(cluster)
        current.submit_updates()
        current.check_model(MEMBERS[:-1], {MEMBERS[-1]: "unreadable"})
    (result,) = cluster.run_cli(
        "audit", "watch", "--once", "--first-round", current.number, expected_status=4
    )
    assert result["result"] == "incomplete"
    assert MEMBERS[-1] in result["detail"] and "unreadable" in result["detail"]
    assert cluster.get_client().list_disputes() == []

    def list_alerts(member):
        with Client(cluster.get_home(member)) as client:
            observation = client.run(Observer(client.session, TIMEOUT).get_observation(), None)
        return [finding.message for finding in detect_readable_exclusions(observation)]

    for member in MEMBERS:
        (message,) = list_alerts(member)
        assert f"round {current.number} " in message
    replacements = {"412": current.number, "west": MEMBERS[-1]}
    with open_runbook(cluster, "An excluded update is readable", replacements, home=MEMBERS[0]) as runbook:
        assert [item["member"] for item in runbook.run("round show")["excluded"]] == MEMBERS[-1:]
        runbook.run("storage locate")
        runbook.run("doctor", expected_status=None)
    assert list_alerts(MEMBERS[0]) == []


@pytest.mark.parametrize("module_privacy", PRIVACIES[::-1], indirect=True, scope="module")
def test_true_exclusion_of_a_corrupt_payload_is_verified(cluster):
    # A later test's task starts from model 0, so its members must be able to read their updates of round 1.
    cluster.run_round()
    current = ControlledRound(cluster)
    update = craft_valid_update(current, MEMBERS[0])
    update.set_wrapped_key(update.statement.wrapped_key[::-1])
    update.submit_record()
    current.submit_updates(MEMBERS[1:])
    current.check_model(MEMBERS[1:], {MEMBERS[0]: "corrupt_payload"})
    (report,) = cluster.run_cli("audit", "replay", "--round", current.number)["rounds"]
    assert [item["status"] for item in report["excluded"]] == ["verified"]


def test_unreadable_input_is_incomplete_delays_no_round_and_is_confirmed_later(cluster, tmp_path):
    number, nodes = cluster.run_round().round_number, cluster.list_names("storage")
    shard_root = get_shard_root(cluster, number, MEMBERS[0])
    cluster.kill(*nodes)
    paths = list_shard_copies(cluster, shard_root)
    moved = {path: path.rename(tmp_path / str(index)) for index, path in enumerate(paths)}
    cluster.start(*nodes)
    with run_watch(cluster):
        wait_for_result(cluster, number, "incomplete")
        wait_for_result(cluster, cluster.run_round().round_number, "confirmed")
        for path, moved_path in moved.items():
            moved_path.rename(path)
        wait_for_result(cluster, number, "confirmed")
    assert cluster.get_client().list_disputes() == []


def test_watch_covers_every_task_and_resumes_without_a_gap(cluster):
    with run_watch(cluster):
        execute_proposal(cluster, "--create-task", "other", "--model", SMALL_MODEL)
        parent = cluster.get_client(task="other").get_model(timeout=TIMEOUT)
        wait_for_result(cluster, 0, "confirmed", "other")
    for index, member in enumerate(MEMBERS):
        update = generate_update(parent.spec, parent.tensors, len(MEMBERS) + index, 1)
        cluster.get_client(member, "other").submit_update(update, 1, timeout=TIMEOUT)
    cluster.get_client(task="other").wait_for_model(1, TIMEOUT)
    execute_proposal(cluster, "--finish-task", "other")
    other = cluster.get_client(task="other")
    assert (other.get_model(at="today").round_number, other.get_round(at="today").round_number) == (1, 2)
    last_round = [cluster.run_round().round_number for _ in range(2)][-1]
    assert {item["result"] for item in cluster.run_cli("audit", "watch", "--once")} == {"confirmed"}
    audited = {
        (item.task, item.round_number) for item in cluster.get_client().list_records() if item.kind == "audit"
    }
    assert audited == {
        ("other", 0),
        ("other", 1),
        ("other", 2),
        *(("default", n) for n in range(last_round + 1)),
    }
    assert read_head(cluster).state.audited_round == last_round
    assert cluster.run_cli("audit", "watch", "--once") == []


def test_member_cannot_sign_results_and_unknown_task_is_refused(cluster):
    assert (
        "not an active auditor"
        in cluster.run_cli("audit", "watch", home=MEMBERS[0], expected_status=3)["message"]
    )
    assert cluster.run_cli("audit", "watch", "--task", "unknown", expected_status=3)["error"] == "not_found"


def test_lying_auditor_stops_no_round_and_is_dismissed(create_cluster):
    cluster = create_cluster()
    auditor = cluster.get_client()
    auditor.get_model(timeout=TIMEOUT)
    auditor.run(sign_result(auditor.session, "default", 0, Finding("disputed", "\x1b[2J\nfalse")), TIMEOUT)
    assert cluster.run_round().disputes
    for command in (("audit", "disputes"), ("round", "show", 0), ("ledger", "log", "--kind", "audit")):
        output = run_cli(*command, "--home", cluster.get_home(MEMBERS[0])).stdout
        assert "[2J\\nfalse" in output and "\x1b" not in output
    with open_runbook(cluster, "A dispute is false", {"audit-co": "auditor-0"}, home=MEMBERS[0]) as runbook:
        approve_proposal(cluster, runbook.run("governance propose"))
    assert cluster.get_client(MEMBERS[0]).get_model().disputes == []
