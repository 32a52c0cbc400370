"""One whole incident with distilgpt2: a poisoned release is found and withdrawn, and training continues."""

import time

import pytest

pytest.importorskip("peft")

import torch
from peft import get_peft_model_state_dict, set_peft_model_state_dict

from fedvault import RefusedError
from tests.cluster.governance_support import approve_proposal, execute_proposal
from tests.cluster.harness import TIMEOUT, run_cli, wait_until
from tests.cluster.monitoring_support import fetch, run_doctor, run_monitor
from tests.integrations.training import compute_held_out_loss, create_pretrained_model, create_training_rows

READER, POISONER = "member-00", "member-03"
POISONED_ROUND, LAST_ROUND = 2, 3
BATCH_SIZE, STEP_COUNT = 4, 3
REVOKED = f"contains the update of {POISONER} in round {POISONED_ROUND}"
ROLLED_BACK = "rolled back"


def run_training_round(cluster, model, directory, task="default"):
    """Return the round's model and its held-out loss. The poisoned update maximizes its member's loss."""
    parent = cluster.get_client(task=task).get_model(timeout=TIMEOUT)
    for index, member in enumerate(cluster.members):
        set_peft_model_state_dict(model, {name: torch.tensor(item) for name, item in parent.tensors.items()})
        is_poisoned = (task, parent.next_round, member) == ("default", POISONED_ROUND, POISONER)
        parameters = [item for item in model.parameters() if item.requires_grad]
        optimizer = torch.optim.AdamW(parameters, lr=2e-3, maximize=is_poisoned)
        for rows in create_training_rows(index, BATCH_SIZE * STEP_COUNT, parent.next_round).split(BATCH_SIZE):
            optimizer.zero_grad()
            model(input_ids=rows, labels=rows).loss.backward()
            optimizer.step()
        update = get_peft_model_state_dict(model, save_embedding_layers=False)
        cluster.get_client(member, task).submit_update(update, parent=parent, timeout=TIMEOUT)
    result = cluster.get_client(task=task).wait_for_model(parent.next_round, TIMEOUT)
    loss = compute_held_out_loss(result, directory)
    cluster.get_client(READER, task).report_metrics(result.round_number, {"loss": loss}, 8, timeout=TIMEOUT)
    return result, loss


def read_output(cluster, *arguments, home=READER, task="default"):
    return run_cli(*arguments, "--task", task, "--home", cluster.get_home(home)).stdout


def verify_new_export(cluster, command, round_number, path, task="default"):
    read_output(
        cluster, "audit", command, "--round", round_number, "--output", path, home="auditor-0", task=task
    )
    return run_cli("audit", "verify", path, "--genesis", cluster.genesis_path).stdout


def read_release_descriptions(cluster, directory):
    """Return the text with which each way of reading the release describes it."""
    client, texts = cluster.get_client(READER), {}
    texts["wait_for_model"] = str(client.wait_for_model(LAST_ROUND, TIMEOUT).warnings)
    texts["get_model"] = str(client.get_model(LAST_ROUND, timeout=TIMEOUT).warnings)
    texts["model get"] = read_output(
        cluster, "model", "get", "--round", LAST_ROUND, "--output", directory / "model"
    )
    texts["model card"] = (directory / "model" / "README.md").read_text()
    texts["model verify"] = read_output(
        cluster, "model", "verify", directory / "release", "--round", LAST_ROUND
    )
    texts["audit replay"] = read_output(cluster, "audit", "replay", "--round", LAST_ROUND, home="auditor-0")
    for command in ("export", "export-certificate"):
        texts[f"audit {command}"] = verify_new_export(cluster, command, LAST_ROUND, directory / command)
    texts["doctor"] = str(run_doctor(cluster, READER)[1])
    with run_monitor(cluster.get_home(READER)) as url:
        texts["status page"] = wait_until(lambda: "v1" in (page := fetch(url, "/")[1]) and page)
    return texts


def test_poisoned_release_is_found_withdrawn_and_replaced(create_cluster, tmp_path):
    torch.manual_seed(0)
    (model := create_pretrained_model()).save_pretrained(tmp_path / "initial")
    cluster = create_cluster(model=tmp_path / "initial", plan={"last_round": LAST_ROUND})
    (good, good_loss), (poisoned, _), (release, _) = (
        run_training_round(cluster, model, tmp_path / "release") for _ in range(LAST_ROUND)
    )
    assert release.is_final and {item.clip_factor for item in poisoned.manifest.inputs} == {1}
    cluster.run_cli("audit", "watch", "--once")
    tag = ("model", "tag", "v1", "--round", LAST_ROUND, "--require-audit")
    approve_proposal(cluster, cluster.run_cli(*tag, home=READER))
    release_time = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime())
    assert cluster.get_client(READER).get_model(tag="v1").warnings == []
    execute_proposal(cluster, "--create-task", "derived", "--model", tmp_path / "release")
    cluster.get_client(task="derived").wait_for_model(0, TIMEOUT)

    search = ("audit", "suspects", "--round", 1, "--last-round", LAST_ROUND)
    (suspect,) = cluster.run_cli(*search)["suspects"]
    assert (suspect["round"], suspect["member"]) == (POISONED_ROUND, POISONER)
    assert suspect["norm_ratio"] == pytest.approx(1, abs=0.2) and suspect["agreement"] < 0
    first_row = read_output(cluster, *search, home="auditor-0").splitlines()[2]
    assert first_row.split()[:2] == [str(POISONED_ROUND), POISONER]
    impact = cluster.run_cli("audit", "impact", "--round", POISONED_ROUND, "--member", POISONER)
    assert (impact["rounds"], impact["derived_tasks"]) == ([POISONED_ROUND, LAST_ROUND], {"derived": [0]})
    execute_proposal(cluster, "--revoke", POISONED_ROUND, POISONER, "--rollback", impact["rollback_round"])

    for parameter, value, expected in (("tag", "v1", "is withdrawn"), ("at", release_time, "rollback")):
        with pytest.raises(RefusedError, match=expected):
            cluster.get_client(READER).get_model(**{parameter: value})
        get = ("model", "get", f"--{parameter}", value, "--output", tmp_path / parameter)
        assert expected in cluster.run_cli(*get, home=READER, expected_status=3)["message"]
    texts = read_release_descriptions(cluster, tmp_path)
    assert [
        (name, fact) for name, text in texts.items() for fact in (REVOKED, ROLLED_BACK) if fact not in text
    ] == []
    for command in ("model list", "metrics list", "metrics curves"):
        rows = {row.split()[0]: row for row in read_output(cluster, *command.split()).splitlines() if row}
        for fact in ("revoked", ROLLED_BACK):
            assert [fact in rows[number] for number in "123"] == [False, True, True], (command, rows)
    for text in (
        str(cluster.get_client(READER, "derived").get_model().warnings),
        verify_new_export(cluster, "export", 0, tmp_path / "derived", "derived"),
    ):
        assert REVOKED in text and ROLLED_BACK in text

    read_output(cluster, "model", "get", "--output", tmp_path / "last-good")
    execute_proposal(cluster, "--create-task", "second", "--model", tmp_path / "last-good")
    recovered, recovered_loss = run_training_round(cluster, model, tmp_path / "recovered", "second")
    assert (recovered.manifest.parent, recovered.warnings) == (good.fingerprint, [])
    assert recovered_loss < good_loss
    assert verify_new_export(cluster, "export", 1, tmp_path / "second", "second").endswith(
        "All checks passed.\n"
    )
    assert {item["result"] for item in cluster.run_cli("audit", "watch", "--once")} == {"confirmed"}
