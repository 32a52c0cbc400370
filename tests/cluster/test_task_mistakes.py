"""What the commands say about a wrong, foreign or finished task."""

from datetime import date

import pytest

from fedvault import Client, InvalidInputError, RefusedError
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import SMALL_MODEL, TIMEOUT, copy_home, run_cli
from tests.cluster.task_support import OTHER_MODEL, OUTSIDER, PARTICIPANT_OPTIONS, PARTICIPANTS, create_task


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    cluster = create_module_cluster()
    create_task(cluster, "second", *PARTICIPANT_OPTIONS)
    create_task(cluster, "finished")
    execute_proposal(cluster, "--finish-task", "finished")
    return cluster


@pytest.mark.parametrize(
    ("task", "expected_code"),
    [("unknown", "not_found"), ("finished", "task_finished"), ("second", "unauthorized")],
)
def test_submit_prints_no_traceback_for_a_task_that_the_cached_head_lacks(cluster, task, expected_code):
    (cluster.get_home(OUTSIDER) / "cache" / "head").unlink(missing_ok=True)
    arguments = "submit", OTHER_MODEL, "--round", 1, "--task", task
    assert cluster.run_cli(*arguments, home=OUTSIDER, expected_status=3)["error"] == expected_code


def test_refusal_of_another_tasks_adapter_or_parent_names_the_selected_task(cluster):
    expected = "The selected task is 'default'; --task or FEDVAULT_TASK selects second"
    parent = cluster.get_client("member-00", "second").get_model(timeout=TIMEOUT)
    client = cluster.get_client("member-00")
    tensors = client.get_model().tensors
    with pytest.raises(InvalidInputError, match="task 'second', but the selected task is 'default'"):
        client.submit_update(tensors, parent=parent)
    with pytest.raises(RefusedError, match=expected):
        client.submit_update(tensors, parent={name: values + 1 for name, values in tensors.items()})
    cluster.run_cli("round", "show", home="member-00")
    error = cluster.run_cli("submit", OTHER_MODEL, "--round", 1, home="member-00", expected_status=2)
    assert error["message"].endswith(expected)


def test_update_without_a_task_name_does_not_reach_the_readers_of_default(
    create_cluster, tmp_path, monkeypatch
):
    cluster, member = create_cluster(), PARTICIPANTS[0]
    create_task(cluster, "private", *PARTICIPANT_OPTIONS, model=SMALL_MODEL)

    def save_model(task):
        cluster.run_cli("model", "get", "--task", task, "--output", tmp_path / task, home=member)

    def submit_adapter(*options, expected_status=2):
        adapter = SMALL_MODEL.parent / "trained"
        return cluster.run_cli("submit", adapter, *options, home=member, expected_status=expected_status)

    save_model("private")
    assert "--task NAME" in submit_adapter("--round", 1)["message"]
    save_model("default")
    assert "--task private" in submit_adapter("--parent", tmp_path / "private")["message"]
    with Client(cluster.get_home(member)) as client:
        parent = cluster.get_client(member, "private").get_model()
        with pytest.raises(InvalidInputError, match="--task private"):
            client.submit_update(cluster.create_update(member, 1, parent), parent=parent)
        cluster.run_round(PARTICIPANTS, "private")
        parent = cluster.get_client(member, "private").get_model()
        with pytest.raises(InvalidInputError, match="--task NAME"):
            client.submit_update({name: values + 1e-6 for name, values in parent.tensors.items()}, 1)
    monkeypatch.setenv("FEDVAULT_TASK", "default")
    for options in ((), ("--task", "default")):
        assert "--task private" in submit_adapter("--parent", tmp_path / "private", *options)["message"]
    assert cluster.get_client().get_round().updates == []
    assert submit_adapter("--parent", tmp_path / "default", expected_status=0)["round"] == 1


@pytest.mark.parametrize(
    "change", [(), ("--finish-task", "private"), ("--task", "private", "--remove-participant", "member-00")]
)
def test_member_that_has_been_in_several_tasks_signs_only_in_a_named_task(create_cluster, tmp_path, change):
    cluster, member = create_cluster(), PARTICIPANTS[0]
    parent = cluster.run_round()
    # This copy of the home has never used the other task.
    home = copy_home(cluster.get_home(member), tmp_path / "home")
    create_task(cluster, "private", *PARTICIPANT_OPTIONS, "--participant", OUTSIDER, model=SMALL_MODEL)
    if change:
        execute_proposal(cluster, *change, "--accept-risks")
    tensors = cluster.create_update(member, 2, parent)
    with Client(home) as client:
        for call in (
            client.check_task_named,
            lambda: client.submit_update(tensors, 2),
            lambda: client.submit_update(tensors, parent=parent.tensors),
            lambda: client.revoke_update(1, "test"),
            lambda: client.report_metrics(1, {"loss": 1.0}, 1),
        ):
            with pytest.raises(InvalidInputError, match="several tasks, so nothing was signed"):
                call()
        assert (
            "--task" in run_cli("model", "tag", "v1", "--round", 1, "--home", home, expected_status=2).stderr
        )
        assert not list(home.glob("signed/*/2"))
        assert client.submit_update(tensors, parent=parent, timeout=TIMEOUT).task == "default"
    revoke = ("revoke", "--round", 1, "--reason", "test", "--task", "default", "--home", home)
    assert "in round 1 of task default" in run_cli(*revoke).stdout


def test_member_of_only_the_default_task_needs_no_task_name(create_cluster):
    cluster = create_cluster()
    create_task(cluster, "private", *PARTICIPANT_OPTIONS, model=SMALL_MODEL)
    with Client(cluster.get_home(OUTSIDER)) as client:
        assert client.submit_update(cluster.create_update(OUTSIDER, 1), 1, timeout=TIMEOUT).task == "default"


def test_refused_reader_learns_that_it_is_no_participant(cluster):
    with pytest.raises(RefusedError, match="in the task 'second': it is not a participant"):
        cluster.get_client(OUTSIDER, "second").get_model()


def test_log_and_disputes_select_a_task(cluster):
    records = cluster.run_cli("ledger", "log")
    expected = [record for record in records if record.get("task") == "second"]
    assert "model" in [record["kind"] for record in expected]
    assert cluster.run_cli("ledger", "log", "--task", "second") == expected
    table = run_cli("ledger", "log", "--kind", "model", "--home", cluster.get_home(OUTSIDER)).stdout
    assert {line.split()[2] for line in table.splitlines()[1:]} == {"default", "second", "finished"}
    assert cluster.run_cli("audit", "disputes", "--task", "second") == []
    for command in (("ledger", "log"), ("audit", "disputes")):
        assert cluster.run_cli(*command, "--task", "unknown", expected_status=3)["error"] == "not_found"


def test_proposal_has_hex_fingerprints_and_descriptions(cluster):
    fingerprint = cluster.get_client().get_model(0).fingerprint
    proposal = cluster.run_cli("model", "tag", "initial", "--round", 0, "--task", "default", home="member-00")
    assert proposal["changes"][0]["fingerprint"] == fingerprint
    assert proposal["descriptions"] == [[f"permanently tag model 0, {fingerprint}, as initial"]]


def test_unknown_parameter_lists_the_entries_of_the_plan(cluster):
    arguments = "governance", "propose", "--set", "learning_rate", 0.1, "--reason", "test"
    message = cluster.run_cli(*arguments, home="member-00", expected_status=2)["message"]
    assert message.endswith("plan.steps, plan.last_round, plan.momentum, plan.hyperparameters.NAME")


def test_date_before_the_task_existed_is_refused(cluster, tmp_path):
    with pytest.raises(RefusedError, match="that the task had its model 0"):
        cluster.get_client().get_model(at=date(2020, 1, 1))
    for command in (("model", "get", "--output", tmp_path), ("round", "show")):
        result = cluster.run_cli(*command, "--at", "2020-01-01", home=OUTSIDER, expected_status=3)
        assert "that the task had its model 0" in result["message"]
