"""Several tasks on one cluster, through the commands and the Python API."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest

from fedvault.adapters.reader import build_payload, create_spec
from fedvault.adapters.writer import save_adapter
from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.config import KeyId
from fedvault.formats.model_requests import GetModelTable, ReadInitialModel, ReadModelSlice
from fedvault.formats.round_ids import TaskRound
from fedvault.network.pool import ConnectionPool
from fedvault.remote.blob_lookup import locate_blob
from fedvault.remote.keyring import fetch_group_key
from fedvault.shards.fingerprints import compute_fingerprint
from tests.cluster.governance_support import (
    approve_proposal,
    execute_proposal,
    list_privacy_options,
    read_head,
    read_shard,
)
from tests.cluster.harness import PRIVACIES, SMALL_MODEL, TIMEOUT, run_cli, wait_until, write_sliced_layout
from tests.cluster.task_support import (
    OTHER_MODEL,
    OUTSIDER,
    PARTICIPANT_OPTIONS,
    PARTICIPANTS,
    PLAINTEXT_MODEL,
    create_task,
)
from tests.support import independent_verifier

# The loop of release 0.1's README. It names no task, so a member of two tasks sets FEDVAULT_TASK.
RELEASE_0_1_SCRIPT = """
import sys
from fedvault import Client

with Client(sys.argv[1]) as client:
    model = client.get_model()
    model.save(sys.argv[2])
    adapter = {name: tensor * 1.01 for name, tensor in model.tensors.items()}
    certificate = client.submit_update(adapter, round_number=model.next_round, timeout=120)
    print(client.wait_for_model(certificate.round_number, timeout=900).fingerprint)
"""


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    """Every member aggregates and may read updates, so only a task's participants keep OUTSIDER out."""
    return create_module_cluster(update_readers="members", aggregation={"aggregators": "members"})


def get_task(cluster, name):
    return next(item for item in cluster.run_cli("task", "list") if item["name"] == name)


def is_unauthorized(cluster, key_name, endpoint, request):
    """Send a request that must be refused, as OUTSIDER. A server that lags may give another reason."""
    client = cluster.get_client(OUTSIDER)

    async def call():
        pool = ConnectionPool(client.home.load_signing_key(key_name))
        try:
            return await pool.call(endpoint, request, object)
        finally:
            await pool.close()

    with pytest.raises(RefusedError) as refusal:
        client.run(call(), TIMEOUT)
    return refusal.value.code == "unauthorized"


def test_task_runs_beside_a_script_of_release_0_1_until_it_is_finished(cluster, tmp_path):
    options = ["--weight", "member-00", "2", "--set", "rule", "mean", *PARTICIPANT_OPTIONS]
    initial = create_task(cluster, "Second", *options, "--privacy", "plaintext", model=PLAINTEXT_MODEL)
    assert initial.fingerprint == compute_fingerprint(create_spec(PLAINTEXT_MODEL)[1]).hex()
    expected = {"name": "Second", "state": "running", "round": 1, "participants": PARTICIPANTS}
    assert get_task(cluster, "Second") == expected

    def run_script(member):
        command = [sys.executable, "-c", RELEASE_0_1_SCRIPT, cluster.get_home(member), tmp_path / member]
        environment = os.environ | ({"FEDVAULT_TASK": "default"} if member in PARTICIPANTS else {})
        return subprocess.check_output(command, text=True, timeout=TIMEOUT, env=environment)

    with ThreadPoolExecutor(4) as threads:
        outputs = threads.map(run_script, cluster.members)
        model = cluster.run_round(PARTICIPANTS, "Second")
        assert set(outputs) == {cluster.get_client().get_model().fingerprint + "\n"}
    updates = [cluster.create_update(member, 1, initial) for member in PARTICIPANTS]
    for name, tensor in model.tensors.items():
        expected = np.average([update[name] for update in updates], axis=0, weights=[2, 1, 1])
        np.testing.assert_allclose(tensor, expected, rtol=1e-5, atol=1e-7)

    environment = os.environ | {
        "FEDVAULT_TASK": "Second",
        "FEDVAULT_HOME": str(cluster.get_home("member-01")),
    }
    saved = run_cli("model", "get", "--output", tmp_path / "model", "--json", env=environment).json
    assert saved["fingerprint"] == model.fingerprint
    update = build_payload(cluster.create_update("member-01", 2, model), model.spec)
    save_adapter(tmp_path / "adapter", update, model.spec)
    certificate = run_cli(
        "submit", tmp_path / "adapter", "--parent", tmp_path / "model", "--json", env=environment
    )
    assert certificate.json["round"] == 2

    execute_proposal(cluster, "--finish-task", "Second")
    assert get_task(cluster, "Second")["state"] == "finished"
    assert "Second" not in read_head(cluster).state.task_names + read_head(cluster).config.task_names
    final = run_cli("model", "get", "--output", tmp_path / "final", "--json", env=environment).json
    assert final["fingerprint"] == model.fingerprint
    shown = cluster.run_cli("round", "show", "--task", "Second")
    assert (shown["round"], shown["state"], len(shown["updates"])) == (2, "ended", 1)
    client = cluster.get_client("member-00", "Second")
    for call in (lambda: client.submit_update(updates[0], round_number=3), lambda: client.wait_for_model(3)):
        with pytest.raises(RefusedError) as refusal:
            call()
        assert refusal.value.code == "task_finished"
    client.revoke_update(1, "wrong data set")
    assert client.get_round(1).updates[0].revoked_index is not None
    with pytest.raises(RefusedError):
        read_shard(cluster, OUTSIDER, "client", 1, MODEL_MEMBER, "Second")

    bundle = tmp_path / "bundle"
    cluster.run_cli("audit", "export", "--task", "Second", "--round", 1, "--output", bundle)
    verified = run_cli("audit", "verify", bundle, "--genesis", cluster.genesis_path, "--json").json
    assert (verified["task"], verified["fingerprint"]) == ("Second", model.fingerprint)
    assert (
        cluster.run_cli("audit", "replay", "--task", "Second", "--round", 1)["fingerprint"]
        == model.fingerprint
    )
    assert independent_verifier.verify_bundle(bundle, cluster.genesis_path) == {1: model.fingerprint}
    impact = cluster.run_cli("audit", "impact", "--task", "Second", "--round", 1, "--member", "member-00")
    assert impact["rounds"] == [1]
    signed = cluster.run_cli("audit", "signatures", "--member", "member-01", home="member-01")
    in_task = [(item["round"], item["is_from_home"]) for item in signed if item.get("task") == "Second"]
    assert in_task == [(1, True), (2, True)]


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_other_members_read_neither_updates_nor_models(create_cluster):
    cluster = create_cluster(update_readers="members", aggregation={"aggregators": "members"})
    create_task(cluster, "private", *PARTICIPANT_OPTIONS)
    cluster.run_round(PARTICIPANTS, "private")
    assert cluster.get_client("member-01", "private").get_update(1, "member-00").payload
    outsider = cluster.get_client(OUTSIDER, "private")
    update = cluster.create_update(OUTSIDER, 2, cluster.get_client(task="private").get_model())
    for call in (
        outsider.get_model,
        lambda: outsider.get_update(1, "member-00"),
        lambda: outsider.submit_update(update, 2),
    ):
        with pytest.raises(RefusedError, match="task 'private'"):
            call()
    for key_name in ("client", "aggregator"):
        for owner in (MODEL_MEMBER, "member-00"):
            with pytest.raises(RefusedError, match="may not read"):
                read_shard(cluster, OUTSIDER, key_name, 1, owner, "private")
    head, round_id = read_head(cluster), TaskRound("private", 1)
    aggregator = head.config.all_aggregators["member-00"].endpoint
    for key_name, endpoint, request in (
        ("client", aggregator, GetModelTable(round_id)),
        ("client", aggregator, ReadModelSlice(round_id, 0)),
        ("client", head.config.nodes[0].endpoint, ReadModelSlice(round_id, 0)),
        ("aggregator", aggregator, ReadInitialModel(TaskRound("private", 0), 0)),
    ):
        wait_until(partial(is_unauthorized, cluster, key_name, endpoint, request))
    member, auditor = head.config.members_by_name[OUTSIDER], cluster.get_client()
    for group in ("updates", "models"):
        key = auditor.run(fetch_group_key(auditor.session.ledger, head, KeyId("private", group, 1)))
        reader_keys = {item.reader_key for item in key.wrapped_secrets}
        assert reader_keys.isdisjoint([member.decryption_key, member.aggregator.decryption_key])

    execute_proposal(cluster, "--task", "private", "--participant", OUTSIDER)
    cluster.run_round(PARTICIPANTS, "private")
    assert len(cluster.run_round(task="private").manifest.inputs) == 4
    assert outsider.get_model().round_number == 3


def test_stalled_and_paused_tasks_hold_up_no_other(cluster):
    status = cluster.run_cli(
        "governance",
        "propose",
        "--create-task",
        "lost",
        "--model",
        SMALL_MODEL,
        *list_privacy_options(cluster),
        "--reason",
        "test",
        home="member-00",
    )
    cluster.wipe(*cluster.list_names("aggregator"))
    cluster.start()
    approve_proposal(cluster, status)
    parent = create_task(cluster, "paused", model=OTHER_MODEL)
    execute_proposal(cluster, "--pause-task", "paused")
    client, update = cluster.get_client("member-00", "paused"), cluster.create_update("member-00", 1, parent)
    with pytest.raises(UnavailableError):
        client.submit_update(update, 1, timeout=1)
    with ThreadPoolExecutor(1) as threads:
        submission = threads.submit(client.submit_update, update, 1, timeout=None)
        cluster.run_round()
        assert [get_task(cluster, name)["round"] for name in ("lost", "paused")] == [0, 1]
        assert get_task(cluster, "paused")["state"] == "paused" and not client.get_round(1).updates
        execute_proposal(cluster, "--resume-task", "paused")
        assert submission.result(TIMEOUT).round_number == 1

    error = cluster.run_cli(
        "task", "upload-model", "lost", "--model", OTHER_MODEL, home="member-01", expected_status=2
    )
    assert "fingerprint" in error["message"]
    cluster.run_cli("task", "upload-model", "lost", "--model", SMALL_MODEL, home="member-01")
    assert cluster.get_client(task="lost").get_model(timeout=TIMEOUT).round_number == 0
    assert cluster.run_cli("round", "show", "--task", "nothing", expected_status=3)["error"] == "not_found"


def test_model_0_of_two_parts_and_shards_survive_lost_disks(cluster, tmp_path):
    options = ("--create-task", "durable", "--layout", write_sliced_layout(tmp_path, 40), "--reason", "test")
    status = cluster.run_cli(
        "governance", "propose", *options, *list_privacy_options(cluster), home="member-00"
    )
    aggregators = cluster.list_names("aggregator")
    # At least three of the four have the model, so one of these two still has it.
    cluster.wipe(*aggregators[:2])
    cluster.restart(*aggregators)
    approve_proposal(cluster, status)
    cluster.run_round(task="durable")
    execute_proposal(cluster, "--finish-task", "durable")
    located = cluster.run_cli("storage", "locate", "--task", "durable", "--round", 1, "--member", "member-00")
    node = located["shards"][0]["node"]

    def list_files():
        return {
            path.name for path in cluster.get_data_directory(node).glob("shards/durable@0/durable@1-*.shard")
        }

    root = (
        cluster.get_client(task="durable")
        .run(locate_blob(cluster.get_client(task="durable").session.ledger, 1, "member-00"))[1]
        .blob.shard_root
    )
    (name,) = (name for name in list_files() if f"{root.hex()}-0-" in name)
    cluster.wipe(node)
    cluster.start(node)
    wait_until(lambda: name in list_files())
    wait_until(
        lambda: cluster.run_cli("storage", "status", expected_status=None)["degraded_count"] == 0,
        interval=0.5,
    )


def test_impact_follows_a_model_that_became_model_0_of_another_task(create_cluster, tmp_path):
    cluster = create_cluster()
    for source, name in (("default", "second"), ("second", "later")):
        cluster.run_round(task=source).save(tmp_path / name)
        create_task(cluster, name, model=tmp_path / name)
    cluster.run_round()
    reports = [
        cluster.run_cli("audit", "impact", "--round", number, "--member", "member-00") for number in (1, 2)
    ]
    assert [(item["rounds"], item["derived_tasks"]) for item in reports] == [
        ([1, 2], {"second": [0, 1], "later": [0]}),
        ([2], {}),
    ]
