"""The metrics, `/readyz`, the page and `doctor` agree about real failures."""

import json
import shutil

import pytest

from tests.cluster.governance_support import approve_proposal, create_newcomer, execute_proposal
from tests.cluster.harness import SMALL_MODEL, TIMEOUT, copy_home, run_cli, wait_until
from tests.cluster.monitoring_support import (
    fetch,
    fetch_metrics,
    fetch_samples,
    run_doctor,
    run_monitor,
    wait_for_conditions,
)
from tests.support.faulty_monitoring import hide_failures, refuse_other_members, sign_audit
from tests.support.faulty_servers import run_faulty
from tests.support.storage import set_node_states, wait_for_full_redundancy

MEMBER, NODE, TASK = "member-00", "member-00-storage-1", "summaries"


@pytest.fixture
def url(cluster):
    with run_monitor(cluster.get_home(MEMBER)) as monitor_url:
        yield monitor_url


@pytest.fixture
def expect(cluster, url):
    """Wait for exactly these conditions. `is_failure` is whether `doctor` and `/readyz` then fail."""
    return lambda *names, is_failure=False: wait_for_conditions(cluster, MEMBER, url, names, is_failure)


def acknowledge_changes(cluster, member=MEMBER):
    wait_until(lambda: "acknowledge" not in run_doctor(cluster, member, "--acknowledge")[1])


def test_metrics_health_and_doctor_follow_failures(cluster, url, expect):
    for _ in range(2):
        cluster.run_round()
    assert expect() == {}
    wait_until(lambda: run_doctor(cluster, "auditor-0") == (0, {}))
    healthy_metrics = {
        "fedvault_ledger_quorum": 1,
        "fedvault_round_number": 3,
        "fedvault_blobs": 11,
        ("fedvault_server_ready", f"{MEMBER}-aggregator"): 1,
    }
    wait_until(lambda: fetch_metrics(url).items() >= healthy_metrics.items())
    wait_until(lambda: [fetch(url, path)[0] for path in ("/healthz", "/readyz/validator")] == [200] * 2)
    wait_until(lambda: fetch_metrics(url).get(("fedvault_validator_disk_free_bytes", f"{MEMBER}-validator")))
    for path in ("/readyz/storage-9", "/rounds/9", "/keys/admin.key"):
        wait_until(lambda path=path: fetch(url, path)[0] == 404)
    assert (fetch(url, "/", "POST")[0], fetch(url, "/", Host="other.example")[0]) == (501, 403)

    cluster.kill(NODE)
    assert NODE in expect("server_down", "blobs_degraded", is_failure=True)["server_down"]["message"]
    assert fetch_metrics(url)["fedvault_server_up", NODE] == 0
    status, body = fetch(url, "/healthz")
    assert (status, json.loads(body)["storage-1"], fetch(url, "/readyz/storage-1")[0]) == (503, "down", 503)
    wait_until(lambda: fetch(url, "/readyz/storage-0")[0] == 200)
    wait_until(lambda: run_doctor(cluster, "member-01")[1].get("peer_down", {}).get("subject") == NODE)

    set_node_states(cluster, [NODE], "lost")
    expect("node_declared_lost")
    cluster.start(NODE)
    assert (
        f"node reinstate {NODE}" in expect("lost_node_running", is_failure=True)["lost_node_running"]["fix"]
    )
    assert fetch(url, "/readyz/storage-1")[0] == 503
    set_node_states(cluster, [NODE], "active")
    expect()

    cluster.kill("member-03-validator")
    expect("quorum_at_risk", "peer_down")
    cluster.kill("member-02-validator")
    problems = expect("no_quorum", "peer_down", is_failure=True)
    assert "expected 3; not" in problems["no_quorum"]["message"]
    samples = [(item.name, item.labels.get("condition"), item.value) for item in fetch_samples(url)]
    assert {
        ("fedvault_condition_unknown", "blobs_unreadable", 1),
        ("fedvault_ledger_quorum", None, 0),
    } <= set(samples)
    assert not {"fedvault_round_number", "fedvault_blobs_unreadable"} & {name for name, _, _ in samples}

    home = cluster.get_home("member-01")
    (home / "keys" / "admin.key").chmod(0o644)
    exit_status, problems = run_doctor(cluster, "member-01")
    assert exit_status == 1 and "admin.key" in problems["permissions"]["message"]
    (home / "genesis.json").unlink()
    exit_status, problems = run_doctor(cluster, "member-01")
    assert (exit_status, set(problems)) == (1, {"genesis", "permissions"})
    assert problems["genesis"]["fix"].startswith("Copy genesis.json")


def test_disk_faults_and_unreachable_servers_are_found(cluster, url, expect, tmp_path):
    cluster.run_round()
    wait_for_full_redundancy(cluster)
    directory = cluster.get_data_directory(NODE)
    # A regular file in place of a directory also stops root from writing.
    bucket = (directory / "shards" / "0").rename(tmp_path / "bucket")
    (directory / "shards" / "0").touch()
    cluster.run_round()
    wait_until(
        lambda: (
            "cannot write a shard file"
            in run_doctor(cluster, MEMBER)[1].get("disk_fault", {}).get("message", "")
        )
    )
    assert fetch(url, "/readyz/storage-1")[0] == 503
    assert "cannot write" in cluster.read_log(NODE)
    wait_until(
        lambda: (
            "cannot write"
            in run_cli("storage", "status", "--home", cluster.get_home(), expected_status=None).stdout
        )
    )
    (directory / "shards" / "0").unlink()
    shutil.copytree(bucket, directory / "shards" / "0", dirs_exist_ok=True)
    expect()

    validator_directory = cluster.get_data_directory(f"{MEMBER}-validator")
    moved = validator_directory.rename(validator_directory.with_name("unmounted"))
    validator_directory.mkdir()
    assert "replaced or emptied" in expect("disk_fault", is_failure=True)["disk_fault"]["message"]
    moved.replace(validator_directory)
    foreign_directory = cluster.get_data_directory("member-01-storage-0")
    problems = run_doctor(cluster, MEMBER, "--data-directory", foreign_directory)[1]
    assert "belongs to member-01-storage-0" in problems["disk"]["message"]

    with (
        run_faulty(cluster, hide_failures, ["member-01-validator"]),
        run_faulty(cluster, refuse_other_members, [f"{MEMBER}-aggregator"], MEMBER),
    ):
        problems = expect("server_unreachable", is_failure=True)
        assert problems["server_unreachable"]["subject"] == f"{MEMBER}-aggregator"
        # Without a validator of its own, the auditor depends on the others' counts.
        cluster.kill(*cluster.list_names("storage")[1:])
        for _ in range(3):
            assert cluster.run_cli("storage", "status", expected_status=1)["unreadable_count"] > 0


@pytest.mark.plaintext("only in plaintext is a new aggregator a new reader")
def test_key_changes_readers_and_suspension_are_reported(cluster, url, expect, tmp_path):
    thief_home = copy_home(cluster.get_home(MEMBER), tmp_path / "thief")
    run_cli("keys", "rotate", "submit", "--home", thief_home)
    cluster.run_cli("keys", "rotate", "submit", home="member-01")
    exit_status, problems = wait_until(
        lambda: (result := run_doctor(cluster, MEMBER)) and "keys" in result[1] and result
    )
    assert exit_status == 1 and "stolen" in problems["keys"]["fix"]
    assert "another key for submit" in problems["keys"]["message"]
    shutil.copy(thief_home / "keys" / "submit.key", cluster.get_home(MEMBER) / "keys")
    problems = expect("own_key_changed", "peer_key_changed")
    assert problems["own_key_changed"]["message"] == f"{MEMBER} has a new submit key"

    options = ("--add-aggregator", "member-03", "--reason", "test")
    status = cluster.run_cli("governance", "propose", *options, home="member-01")
    acknowledge_changes(cluster)
    assert expect("proposal_open")["proposal_open"]["subject"] == str(status["number"])
    approve_proposal(cluster, status)
    run_cli("cluster", "start", cluster.directory)
    assert expect("new_reader")["new_reader"]["subject"] == "member-03"
    acknowledge_changes(cluster)

    run_cli("keys", "rotate", "client", "--home", thief_home)
    expect("client_key_outdated", "own_key_changed", is_failure=True)
    run_cli("keys", "rotate", "admin", "--home", thief_home)
    problem = expect("access_refused", is_failure=True)["access_refused"]
    assert "replaced" in problem["message"] and "stolen" in problem["fix"]

    shutil.copytree(thief_home / "keys", cluster.get_home(MEMBER) / "keys", dirs_exist_ok=True)
    execute_proposal(cluster, "--suspend", MEMBER)
    problems = expect("access_refused", is_failure=True)
    assert (
        list(problems) == ["access_refused"]
        and problems["access_refused"]["message"] == f"{MEMBER} is suspended"
    )
    wait_until(lambda: fetch(url, "/healthz")[0] == 200)


def test_each_task_is_watched_with_only_the_monitor_key(cluster, tmp_path):
    cluster.run_cli("keys", "rotate", "monitor", home=MEMBER)
    acknowledge_changes(cluster)
    home = copy_home(cluster.get_home(MEMBER), tmp_path / "monitor")
    for path in (home / "keys").glob("*.key"):
        if path.stem != "monitor":
            path.unlink()
    cluster.run_round()
    execute_proposal(cluster, "--create-task", TASK, "--model", SMALL_MODEL, "--set", "deadline_seconds", 1)
    cluster.get_client(task=TASK).wait_for_model(0, timeout=TIMEOUT)
    for _ in range(3):
        cluster.run_round(cluster.members[1:], TASK)
    with run_monitor(home) as url:
        problems = wait_for_conditions(cluster, MEMBER, url, ["round_overdue", "rounds_missed"], False)
        assert [problems[name]["subject"] for name in ("round_overdue", "rounds_missed")] == [
            TASK,
            f"{TASK}/{MEMBER}",
        ]

        execute_proposal(cluster, "--pause-task", TASK)
        wait_for_conditions(cluster, MEMBER, url, [], False)
        auditor = cluster.get_client()
        record = sign_audit(
            cluster.genesis.consortium_id, auditor.home.load_signing_key("client"), 1, "disputed"
        )
        auditor.run(auditor.session.ledger.submit_record(record), TIMEOUT)
        problems = wait_for_conditions(cluster, MEMBER, url, ["model_disputed"], True)
        assert "auditor-0 disputes round 1" in problems["model_disputed"]["message"]


def test_auditor_that_confirms_the_latest_round_does_not_hide_the_lag_of_another(cluster):
    execute_proposal(cluster, "--add", create_newcomer(cluster, "auditor-1"))
    last_round = [cluster.run_round().round_number for _ in range(4)][-1]
    for name, round_number in [("auditor-0", 0), ("auditor-1", last_round)]:
        auditor = cluster.get_client(name)
        key = auditor.home.load_signing_key("client")
        record = sign_audit(cluster.genesis.consortium_id, key, round_number, "confirmed", auditor=name)
        auditor.run(auditor.session.ledger.submit_record(record), TIMEOUT)
    assert run_doctor(cluster, MEMBER)[1]["audit_lagging"]["subject"] == "default/auditor-0"


def test_unknown_result_has_the_error_that_caused_it(cluster):
    path = cluster.get_home("member-00") / "acknowledged.json"
    path.mkdir()
    output = run_cli("doctor", "--home", path.parent, expected_status=4).stdout
    assert f"Is a directory: '{path}'" in output


def test_doctor_warns_of_a_base_model_without_a_digest(create_cluster, tmp_path):
    model = shutil.copytree(SMALL_MODEL, tmp_path / "adapter")
    exit_status, problems = run_doctor(create_cluster(model=model), "member-00")
    assert (exit_status, list(problems)) == (0, ["base model"])
    assert "has no pinned digest" in problems["base model"]["message"]
