"""The commands for an incident: forged evaluations, the rollback's target, late audits and trusted epochs."""

import time

import pytest

from fedvault import RefusedError
from fedvault.audit.verify import verify_export
from fedvault.home.trusted_epochs import TRUSTED_EPOCH_FILE_NAME
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import PRIVACIES, SMALL_MODEL, TIMEOUT, run_cli
from tests.support import faulty_aggregators
from tests.support.faulty_rounds import ControlledRound
from tests.support.faulty_servers import run_faulty

MEMBER = "member-01"


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster()


def test_evaluation_is_listed_with_the_signatures_and_withdrawn(cluster):
    number = cluster.run_round().round_number
    forged, other = (
        cluster.get_client(name).report_metrics(number, {"loss": 0.01}, 100, timeout=TIMEOUT)
        for name in (MEMBER, "member-02")
    )
    update, evaluation = cluster.run_cli(
        "audit", "signatures", "--member", MEMBER, "--first-round", number, home=MEMBER
    )
    assert (evaluation["ledger_index"], evaluation["key"], evaluation["is_from_home"]) == (
        forged.ledger_index,
        update["key"],
        None,
    )
    withdraw = ("metrics", "withdraw", "--round", number)
    assert cluster.run_cli(*withdraw, home=MEMBER) == cluster.run_cli(*withdraw, home=MEMBER)
    assert [item.ledger_index for item in cluster.get_client().list_metrics(number)] == [other.ledger_index]
    assert cluster.run_cli(*withdraw, home="member-03", expected_status=3)["error"] == "not_found"
    with pytest.raises(RefusedError, match="withdrawn"):
        cluster.get_client(MEMBER).report_metrics(number, {"loss": 0.01}, 100, timeout=TIMEOUT)


def test_impact_names_an_ancestor_as_the_target_and_not_the_last_unaffected_model(cluster):
    good, abandoned = (cluster.run_round().round_number for _ in range(2))
    execute_proposal(cluster, "--rollback", good)
    poisoned, _ = (cluster.run_round().round_number for _ in range(2))
    cluster.get_client("member-02").revoke_update(good, "test")
    impact = ("audit", "impact", "--member", MEMBER, "--round")
    assert [cluster.run_cli(*impact, number)["rollback_round"] for number in (abandoned, poisoned)] == [
        None,
        good,
    ]
    text = run_cli(*impact, poisoned, "--home", cluster.get_home()).stdout
    assert f"--rollback {good}\nWarning for model {good}: it contains the update of member-02" in text


def test_watch_that_is_a_round_behind_confirms_no_false_exclusion(cluster):
    *others, victim = cluster.members
    with run_faulty(
        cluster,
        faulty_aggregators.exclude_valid_input,
        cluster.list_names("aggregator"),
        victim,
        "unreadable",
    ):
        current = ControlledRound(cluster)
        current.submit_updates()
        current.check_model(others, {victim: "unreadable"})
    cluster.run_round()
    later, result = cluster.run_cli(
        "audit", "watch", "--once", "--first-round", current.number, expected_status=4
    )
    assert (later["result"], result["result"], victim in result["detail"]) == (
        "confirmed",
        "incomplete",
        True,
    )
    warnings = cluster.run_cli("audit", "replay", "--round", current.number)["warnings"]
    assert "an update that was excluded as unreadable is readable" in warnings


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_commands_that_read_payloads_select_another_task(create_cluster, tmp_path, privacy):
    cluster = create_cluster()
    execute_proposal(cluster, "--create-task", "other", "--model", SMALL_MODEL)
    cluster.run_round(task="other")
    selection = ("--task", "other", "--round", 1)
    cluster.run_cli("audit", "export", *selection, "--output", tmp_path / "bundle")
    assert verify_export(tmp_path / "bundle", cluster.genesis).task == "other"
    report = cluster.run_cli("audit", "suspects", *selection)
    assert sorted(item["member"] for item in report["suspects"] + report["others"]) == cluster.members
    if privacy == "masked":
        assert cluster.run_cli("audit", "suspects", *selection, home=MEMBER) == report
    else:
        refusal = cluster.run_cli("audit", "suspects", *selection, home=MEMBER, expected_status=3)
        assert refusal["error"] == "unauthorized"


def test_rollback_of_a_finished_task_does_not_change_the_model_of_an_earlier_time(create_cluster):
    cluster = create_cluster(plan={"last_round": 1})
    cluster.run_round()
    release_time = time.time()
    execute_proposal(cluster, "--rollback", 0)
    with pytest.raises(RefusedError, match="is unknown"):
        cluster.get_client().get_model(at=release_time)
    assert cluster.get_client().get_model(at=time.time() + TIMEOUT).round_number == 0


def test_trusted_epoch_serves_a_verification_and_every_process_of_a_home(cluster, tmp_path):
    path = cluster.get_home(MEMBER) / TRUSTED_EPOCH_FILE_NAME
    cluster.run_cli("audit", "export-ledger", "--output", tmp_path / "earlier")
    cluster.run_cli("keys", "rotate", "validator", home="member-00")
    assert cluster.run_cli("audit", "export-epoch", "--output", path)["epoch"] == 1
    cluster.run_cli("audit", "export-ledger", "--output", tmp_path / "later", home=MEMBER)
    verify = ("audit", "verify", "--genesis", cluster.genesis_path, "--trusted-epoch", path)
    assert "All checks passed" in run_cli(*verify, tmp_path / "later").stdout
    assert "before the trusted epoch 1" in run_cli(*verify, tmp_path / "earlier", expected_status=1).stderr
    names = [f"{MEMBER}-storage-0", f"{MEMBER}-aggregator"]
    cluster.wipe(*names)
    cluster.start(*names)
    assert len(cluster.run_round().manifest.inputs) == len(cluster.members)
    path.write_text("damaged")
    try:
        assert str(path) in cluster.run_cli("round", "show", home=MEMBER, expected_status=2)["message"]
    finally:
        path.unlink()
