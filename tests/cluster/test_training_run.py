"""One run with a plan, from model 0 to its release. Each step continues from the previous one's rounds."""

import re
import shlex
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from fedvault import Client, InvalidInputError, RefusedError
from fedvault.formats.plans import Plan
from tests.cluster.governance_support import approve_proposal, execute_proposal
from tests.cluster.harness import SMALL_MODEL, TIMEOUT, run_cli, wait_until

DEADLINE_SECONDS = 10**6
FIRST_PLAN = Plan({"learning_rate": 0.001, "schedule": "cosine"}, steps=20, last_round=100, momentum=0.7)
SECOND_PLAN = Plan({"learning_rate": 0.0005, "packing": True}, steps=20, last_round=5)
CONSORTIUM_NAME = "Fulmar | `Health` <b>\n# é"


def submit_updates(cluster, members):
    for member in members:
        parent = cluster.get_client(member).wait_for_parent(timeout=TIMEOUT)
        update = cluster.create_update(member, parent.next_round, parent)
        cluster.get_client(member).submit_update(update, parent=parent, timeout=TIMEOUT)


def read_text_output(cluster, *arguments, home="member-00"):
    return run_cli(*arguments, "--home", cluster.get_home(home)).stdout


def check_progress_and_round_time(cluster):
    client, stages, start_time = cluster.get_client("member-00"), [], time.time()
    first = client.get_model()
    assert (first.plan, first.closed_at, first.is_final) == (FIRST_PLAN, None, False)
    submit_updates(cluster, cluster.members[:2])
    progress = client.get_progress()
    assert str(progress) == "round 1 has 2 of 3 updates; missing: member-02, member-03"
    assert (progress.weight_share, progress.first_eligible_round) == (0.5, 1)
    assert client.get_time_left(1) == DEADLINE_SECONDS
    assert f"Progress: {progress}" in read_text_output(cluster, "round", "show")
    with ThreadPoolExecutor() as executor, Client(client.home.directory, stages.append) as waiting_client:
        future = executor.submit(waiting_client.wait_for_parent)
        wait_until(lambda: f"waiting for round 1 to end: {progress}" in stages)
        submit_updates(cluster, cluster.members[2:])
        model = future.result(TIMEOUT)
    assert (model.round_number, model.plan, client.get_time_left(1)) == (1, FIRST_PLAN, 0)
    assert start_time < model.closed_at < time.time()
    shown = cluster.run_cli("round", "show", 1)
    assert (shown["closed_at"], shown["parent_round"]) == (model.closed_at, 0)
    with pytest.raises(RefusedError, match="round 1, which started from model 0, has closed") as error:
        client.submit_update(cluster.create_update("member-00", 9, first), parent=first)
    assert error.value.code == "round_closed"


def check_changed_plan(cluster, output_directory):
    values = {"learning_rate": "5e-4", "schedule": "none", "packing": "True"}
    assignments = {f"plan.hyperparameters.{name}": text for name, text in values.items()}
    assignments |= {"plan.last_round": 5, "plan.momentum": "none"}
    execute_proposal(cluster, *(word for item in assignments.items() for word in ("--set", *item)))
    client = cluster.get_client()
    first = client.get_model()
    assert first.plan == FIRST_PLAN
    assert cluster.run_round().plan == SECOND_PLAN
    earlier = client.get_model(1)
    assert (earlier.plan, earlier.closed_at) == (FIRST_PLAN, first.closed_at)
    assert cluster.run_cli("model", "get", "--output", output_directory)["plan"] == SECOND_PLAN.to_json()
    advice = read_text_output(cluster, "model", "get", "--round", 1, "--output", output_directory)
    assert "Round 2, which started from it, has closed" in advice and "Submit" not in advice


def check_metrics(cluster):
    for round_number in range(3):
        for index, member in enumerate(cluster.members[:3]):
            loss = 1e308 if index == 0 else np.float32(3 - round_number)
            cluster.get_client(member).report_metrics(round_number, {"loss": loss}, np.int64(10 + index))
    command = ("metrics", "report", "loss=1", "--round", 2, "--examples", 5)
    report = cluster.run_cli(*command, home="member-03")
    assert cluster.run_cli(*command, home="member-03") == report
    assert cluster.run_cli(*command, home="member-02", expected_status=3)["error"] == "conflict"
    assert cluster.run_cli(*command, expected_status=3)["error"] == "unauthorized"
    client = cluster.get_client("member-03")
    with pytest.raises(RefusedError, match="round 3 has no such certified model"):
        client.report_metrics(3, {"loss": 1}, 1)
    for metrics in ({}, {"loss": float("nan")}, {"loss": "1"}, {"a b": 1}, {1: 1}, {"loss": np.ones(1)}):
        with pytest.raises(InvalidInputError, match="metric"):
            client.report_metrics(1, metrics, 1)
    listed = cluster.run_cli("metrics", "list")
    assert (len(listed), listed[-1]) == (10, report)
    assert [item.to_json() for item in client.list_metrics(1, 1)] == listed[3:6]
    assert [point["median"] for point in cluster.run_cli("metrics", "curves")["loss"]] == [3, 2, 1]
    bars = re.findall("#+", read_text_output(cluster, "metrics", "curves"))
    assert list(map(len, bars)) == [40, 21, 1]


def check_tags(cluster, output_directory):
    client = cluster.get_client()
    for name, round_number in (("v1", 1), ("v2", 2)):
        status = cluster.run_cli("model", "tag", name, "--round", round_number, home="member-00")
        with pytest.raises(RefusedError, match="no model has the tag"):
            client.get_model(tag=name)
        approve_proposal(cluster, status)
        assert client.get_model(tag=name).round_number == round_number
    moved = cluster.run_cli("model", "tag", "V1", "--round", 2, home="member-00", expected_status=3)
    assert moved["error"] == "conflict"
    execute_proposal(cluster, "--rollback", 1)
    error = cluster.run_cli("model", "get", "--tag", "v2", "--output", output_directory, expected_status=3)
    assert "withdrawn" in error["message"]
    models = cluster.run_cli("model", "list")
    assert [(item["round"], item["tags"], item["rolled_back_index"] is None) for item in models] == [
        (0, [], True),
        (1, ["v1"], True),
        (2, ["v2"], False),
    ]
    released = cluster.run_cli("model", "get", "--tag", "v1", "--output", output_directory)
    assert (models[1]["fingerprint"], models[1]["closed_at"]) == (
        released["fingerprint"],
        released["closed_at"],
    )


def check_reinstated_member(cluster, output_directory):
    late = cluster.members[-1]
    execute_proposal(cluster, "--suspend", late, "--rollback", 1, "--set", "plan.last_round", 6)
    execute_proposal(cluster, "--reinstate", late)
    client = cluster.get_client(late)
    progress = client.get_progress()
    assert (progress.round_number, progress.first_eligible_round) == (5, 6)
    assert "Your first round is 6" in read_text_output(cluster, "round", "show", home=late)
    with pytest.raises(RefusedError, match="submits from round 6"):
        client.submit_update(cluster.create_update(late, 5), 5)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(
            cluster.run_cli, "model", "get", "--next", "--output", output_directory, home=late
        )
        submit_updates(cluster, cluster.members[:-1])
        assert future.result()["next_round"] == 6


def check_last_round(cluster):
    client = cluster.get_client("member-00")
    last_parent = client.get_model()
    with ThreadPoolExecutor() as executor:
        parent = executor.submit(client.wait_for_parent, 50, TIMEOUT)
        unreachable = executor.submit(client.wait_for_model, 50, TIMEOUT)
        last = cluster.run_round()
        assert (last.round_number, last.is_final, last.to_json()["next_round"]) == (6, True, None)
        assert (parent.result().fingerprint, parent.result().is_final) == (last.fingerprint, True)
        assert unreachable.exception().code == "task_finished"
    assert (client.get_progress().state, client.get_time_left(7)) == ("finished", 0)
    assert client.wait_for_parent(timeout=TIMEOUT).is_final and not client.get_model(5).is_final
    for target in ({"round_number": 7}, {"parent": last}, {"parent": last_parent}):
        with pytest.raises(RefusedError) as error:
            client.submit_update(cluster.create_update("member-00", 7, last), **target)
        assert error.value.code == "task_finished"
    assert client.report_metrics(6, {"loss": 0.5}, 1).round_number == 6


def check_model_card(cluster, tmp_path):
    directory, model = tmp_path / "release", cluster.get_client().get_model()
    model.save(directory)
    card = (directory / "README.md").read_text()
    assert r'| Consortium | `"Fulmar \u007c \u0060Health\u0060 \u003cb>\n# é"` |' in card
    assert cluster.genesis.consortium_id.hex() in card and f"`{model.fingerprint}`" in card
    paths = {
        "HOME": cluster.get_home("member-01"),
        "BUNDLE": tmp_path / "bundle",
        "GENESIS_FILE": cluster.directory / "genesis.json",
    }
    verify, export, *offline = (
        [paths.get(word, word) for word in shlex.split(line)]
        for line in re.findall(r"(?m)(?:^|`)fedvault ([^`\n]*)", card)
    )
    run_cli(*export, "--home", cluster.get_home())
    for command in (verify, *offline):
        assert model.fingerprint in run_cli(*command, cwd=directory).stdout
    for name in ("adapter_model.safetensors", "adapter_config.json"):
        altered = shutil.copytree(directory, tmp_path / name.partition(".")[2])
        (altered / name).write_bytes((altered / name).read_bytes()[:-1] + b" ")
        assert name in run_cli(*verify, cwd=altered, expected_status=1).stderr


def test_run_from_model_0_to_its_release(create_cluster, tmp_path):
    rounds = {"deadline_seconds": DEADLINE_SECONDS}
    cluster = create_cluster(name=CONSORTIUM_NAME, rounds=rounds, plan=FIRST_PLAN.to_json())
    check_progress_and_round_time(cluster)
    check_changed_plan(cluster, tmp_path / "model")
    check_metrics(cluster)
    check_tags(cluster, tmp_path / "model")
    check_reinstated_member(cluster, tmp_path / "model")
    check_last_round(cluster)
    check_model_card(cluster, tmp_path)


def test_idle_round_waits_for_its_weight_share_and_then_for_a_whole_deadline(create_cluster):
    members = [
        {"name": f"member-{index:02}", "weight": weight} for index, weight in enumerate([4, 2, 2, 1, 1])
    ]
    cluster = create_cluster(members, rounds={"deadline_seconds": 2, "min_weight_share": 0.7})
    summary = run_cli("found", "show", cluster.directory / "genesis.json").stdout
    assert "share of 0.7, which always needs member-00;" in " ".join(summary.split())
    client = cluster.get_client()
    submit_updates(cluster, cluster.members[1:4])
    for name in cluster.list_names("validator"):
        wait_until(
            lambda name=name: (
                (status := cluster.get_status(name)) and (status.deadline_at or status.time) < status.time
            )
        )
    expected = "round 1 has 50.0% of the weight, and needs 70.0%; missing: member-00, member-04"
    assert (str(client.get_progress()), client.get_time_left(1)) == (expected, 2)
    start_time = time.time()
    submit_updates(cluster, cluster.members[:1])
    model = client.wait_for_model(1, TIMEOUT)
    assert len(model.manifest.inputs) == 4 and model.closed_at >= start_time + 2 - 0.01
    # The revocation leaves round 2 below its weight share, so round 3 starts from model 1 too. Only the last
    # update completes the required weight, so none races against the deadline.
    submit_updates(cluster, cluster.members[:1])
    cluster.get_client("member-00").revoke_update(2, "test")
    with ThreadPoolExecutor() as executor:
        future = executor.submit(cluster.get_client("member-00").wait_for_parent, timeout=TIMEOUT)
        submit_updates(cluster, ["member-03", "member-04", "member-01"])
        parent = future.result()
    assert (parent.round_number, parent.next_round, parent.closed_at) == (1, 3, model.closed_at)
    assert cluster.run_cli("audit", "replay", "--round", 1, "--last-round", 2)["matches"]


@pytest.mark.parametrize(
    ("privacy", "rate", "tolerance"), [("masked", 0.004, 1e-6), ("plaintext", 0.25, 1e-5)]
)
def test_documented_loop_runs_a_new_task_to_its_last_round(
    create_cluster, monkeypatch, tmp_path, rate, tolerance
):
    """The masked rate is below the initial bound."""

    def train(tensors, plan):
        return {name: tensor + plan.hyperparameters["learning_rate"] for name, tensor in tensors.items()}

    def run_loop(member):
        namespace = {"train": train}
        exec(source.replace("~/north", str(cluster.get_home(member))), namespace)
        return namespace["model"]

    cluster = create_cluster()
    source = re.findall(
        r"(?s)```python\n(.*?)```", (Path(__file__).parents[2] / "docs" / "api.md").read_text()
    )[0]
    plan = ("--set", "plan.last_round", 2, "--set", "plan.hyperparameters.learning_rate", rate)
    execute_proposal(cluster, "--create-task", "short", "--model", SMALL_MODEL, *plan)
    execute_proposal(cluster, "--pause-task", "short")
    monkeypatch.setenv("FEDVAULT_TASK", "short")
    client = cluster.get_client(task="short")
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(run_loop, member) for member in cluster.members]
        wait_until(lambda: str(client.get_progress()) == "the task is paused in round 1")
        execute_proposal(cluster, "--resume-task", "short")
        models = [future.result(TIMEOUT) for future in futures]
    assert {(model.round_number, model.task, model.closed_at) for model in models} == {
        (2, "short", client.get_round(2).closed_at)
    }
    for name, tensor in client.get_model(0).tensors.items():
        np.testing.assert_allclose(models[0].tensors[name], tensor + 2 * rate, atol=tolerance)
    assert (client.get_time_left(3), client.get_model(1).plan.last_round) == (0, 2)
    report = cluster.run_cli("metrics", "report", "loss=1", "--round", 2, "--examples", 1, home="member-00")
    assert cluster.run_cli("metrics", "list") == [report]
    approve_proposal(cluster, cluster.run_cli("model", "tag", "v1", "--round", 2, home="member-00"))
    assert cluster.run_cli("model", "get", "--tag", "v1", "--output", tmp_path)["is_final"]
    assert cluster.run_cli("model", "verify", tmp_path, "--round", 2)["tags"] == ["v1"]
    assert cluster.run_cli("metrics", "list", "--task", "default") == []
    assert [item["tags"] for item in cluster.run_cli("model", "list", "--task", "default")] == [[]]
