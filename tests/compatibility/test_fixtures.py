"""The current code opens the homes, data directories and exports that each release wrote."""

import re
import subprocess
import time
from hashlib import sha256
from itertools import product
from unittest import mock

import pytest

from fedvault import RefusedError
from fedvault.shards.file_layout import HEADER_BYTES
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, run_cli, wait_until
from tests.cluster.task_support import OUTSIDER, PARTICIPANT_OPTIONS, PARTICIPANTS, create_task
from tests.compatibility.fixture_support import (
    REJECTED_FILE_PATTERN,
    check_upgraded_cluster,
    extract_fixture,
    list_rejected_files,
    read_expected,
    remove_added_keys,
)
from tests.compatibility.write_fixture import (
    ENCRYPTED_MEMBER,
    FIXTURE_DIRECTORY,
    RELEASES,
    SLICED_TASK,
    describe_history,
    open_cluster,
    run_with_passphrase,
    verify_exports,
)
from tests.support.faulty_servers import count_faults, run_faulty, spawn_faulty
from tests.support.faulty_validators import hide_fingerprints
from tests.support.interrupted_upgrades import exit_at_commit
from tests.support.storage import get_shard_root, list_shard_files, locate_shards

FIXTURE_PATHS = sorted(FIXTURE_DIRECTORY.glob("*.tar.xz"))
FIXTURE_SHA256 = {
    "0.1.0": "da0582357049b7bba7a01d73e27efb9c355c3a02e0d2eddd3b111fc9afbbb468",
    "0.2.0": "882843bc6e241bffc174fd053db1eb5948f02d6d91e5a7d0c53a80172b41c1b2",
    "0.3.0": "3bb8afef102a72b171f79dfe0bd82c9656a2ad3c6ff50424c631590a4e42534b",
    "0.4.0": "4a1b9f5846ee8631c87856290b056d4c6fd6eb8392cbbd2af687d75563a501f4",
}


@pytest.fixture(params=RELEASES)
def release(request):
    return request.param


@pytest.fixture
def directory(release, tmp_path):
    return extract_fixture(release, tmp_path)


def test_fixture_of_each_published_release_is_unchanged():
    actual = {
        path.name.removesuffix(".tar.xz"): sha256(path.read_bytes()).hexdigest() for path in FIXTURE_PATHS
    }
    assert actual == FIXTURE_SHA256


def test_exports_verify(release, directory):
    expected, reports = read_expected(directory), verify_exports(directory)
    fingerprints = [model["fingerprint"] for model in expected["models"]]
    assert [item["fingerprint"] for item in reports["rounds"]["rounds"]] == fingerprints
    assert reports["ledger"]["epoch_count"] == 2
    assert reports["evidence"]["member"] == "member-00"
    # The fixture of 0.1.0 has no reports.
    assert release == "0.1.0" or remove_added_keys(reports, release) == expected["exports"]


def clear_upload_fingerprint(contents):
    """Only an upload's file has the last 64 bytes of its header set, and only from ledger version 3."""
    return contents[: HEADER_BYTES - 64] + bytes(64) + contents[HEADER_BYTES:]


def test_cluster_serves_and_repairs_its_history_and_runs_another_round(release, directory):
    expected = read_expected(directory)
    expected.pop("exports", None)
    with open_cluster(directory / "cluster") as cluster:
        cluster.start()
        history = describe_history(cluster, len(expected["models"]) - 1, len(expected["records"]))
        assert remove_added_keys(history, release) == expected
        model, parent = cluster.run_round(), history["tasks"]["default"]["models"][-1]
        assert (model.manifest.parent, len(model.manifest.inputs)) == (parent["fingerprint"], 4)
        assert list_rejected_files(cluster) == []

        node = "member-01-storage-0"
        shards = {path: path.read_bytes() for path in list_shard_files(cluster, node)}
        held_roots = [
            get_shard_root(cluster, item["round"], item["member"])
            for item in expected["updates"]
            if node in locate_shards(cluster, item["round"], item["member"])
        ]
        paths = [path for path in shards if any(root in path.name for root in held_roots)]
        cluster.wipe(node)
        cluster.start(node)
        wait_until(lambda: all(path.exists() for path in paths))
        assert paths and all(path.read_bytes() == clear_upload_fingerprint(shards[path]) for path in paths)

        replayed = cluster.run_cli("audit", "replay", "--round", 1, "--last-round", model.round_number)
        outcomes = [item["outcome"] for item in replayed["rounds"]]
        third = "erased_input" if cluster.genesis.version >= 2 else "model"
        assert outcomes == ["model", "model", third, "cancelled", *["model"] * (model.round_number - 4)]


@pytest.mark.parametrize("release", RELEASES[1:])
def test_tasks_tags_and_keys_of_a_release_continue(directory):
    with open_cluster(directory / "cluster") as cluster:
        cluster.start()
        client = cluster.get_client("auditor-1")
        assert (client.get_model(tag="kept").round_number, client.get_model().plan.steps) == (2, 30)
        reader = (
            cluster.get_client("member-00").open_update
            if cluster.genesis.config.is_masked
            else client.get_update
        )
        assert client.get_update(1, "member-00").payload and reader(1, "member-00").tensors
        with pytest.raises(RefusedError, match="is withdrawn"):
            client.get_model(tag="withdrawn")
        with pytest.raises(RefusedError, match="has erased"):
            client.get_update(3, "member-01")

        # The home and the ledger have the first participant's update for the open round.
        trainer = cluster.get_client(PARTICIPANTS[0], SLICED_TASK)
        with pytest.raises(RefusedError) as refusal:
            trainer.submit_update(cluster.create_update(PARTICIPANTS[0], 9, trainer.get_model()), 2)
        assert refusal.value.code == "conflict"
        model = cluster.run_round(PARTICIPANTS[1:], SLICED_TASK)
        assert [item.member for item in model.manifest.inputs] == PARTICIPANTS
        results = cluster.run_cli("audit", "watch", "--once", "--task", SLICED_TASK)
        assert [(item["round"], item["result"]) for item in results] == [(2, "confirmed")]

        home = cluster.get_home(ENCRYPTED_MEMBER)
        command = ("keys", "rotate", "submit")
        result = run_cli(*command, "--home", home, stdin=subprocess.DEVNULL, expected_status=2)
        assert "is encrypted" in result.stderr
        run_with_passphrase(cluster, *command)
        assert len(cluster.run_round().manifest.inputs) == 4


def test_upgrade_that_is_interrupted_around_each_commit_loses_nothing(tmp_path):
    expected = read_expected(extract_fixture("0.1.0", tmp_path))
    with open_cluster(tmp_path / "cluster") as cluster:
        validators = cluster.list_names("validator")
        for step in product(("upgrade", "upgrade_3", "upgrade_4", "key_generation"), ("before", "after")):
            spawn_faulty(cluster, exit_at_commit, validators, step)
            cluster.start(*cluster.list_names("storage"), *cluster.list_names("aggregator"), wait=False)
            wait_until(lambda: count_faults(cluster, *validators))
            cluster.kill()
            for name in validators:
                assert not re.search(REJECTED_FILE_PATTERN, cluster.read_log(name))
                cluster.get_log_path(name).unlink()
        cluster.start()
        check_upgraded_cluster(cluster, expected)


def test_rounds_of_version_1_have_empty_values_in_the_added_fields(upgraded_cluster):
    for number in range(4):
        item = upgraded_cluster.get_client().get_round(number).to_json()
        assert (item["rolled_back_index"], item["closed_at"], item["audits"]) == (None, None, [])
        assert item["parent_round"] == (number - 1 if number else None)
        assert all(update["erased_index"] is None for update in item["updates"])


def test_watch_and_dates_cover_the_rounds_of_version_1(upgraded_cluster):
    client, model = upgraded_cluster.get_client(), upgraded_cluster.run_round()
    results = upgraded_cluster.run_cli("audit", "watch", "--once")
    assert sorted(item["round"] for item in results) == list(range(model.round_number + 1))
    assert client.get_model(at=time.time()).round_number == model.round_number
    with pytest.raises(RefusedError, match="is unknown"):
        client.get_model(at=model.closed_at - 3600)
    assert client.select_rounds(since=model.closed_at - 1) == range(1, model.round_number + 1)


@pytest.fixture
def upgraded_cluster(tmp_path):
    with open_cluster(extract_fixture("0.1.0", tmp_path) / "cluster") as cluster:
        cluster.start()
        yield cluster


def resubmit_update(cluster, round_number, member, parent, **options):
    tensors = cluster.get_client().get_update(round_number, member).tensors
    return cluster.get_client(member).submit_update(tensors, parent=parent, timeout=TIMEOUT, **options)


def test_saved_version_1_model_names_the_parent(upgraded_cluster, tmp_path):
    cluster, client = upgraded_cluster, upgraded_cluster.get_client("member-00")
    for number in (2, 3):
        client.get_model(number).save(tmp_path / f"model-{number}")
    update = cluster.create_update("member-00", 5)
    with pytest.raises(RefusedError):
        client.submit_update(update, parent=tmp_path / "model-2", timeout=TIMEOUT)
    with pytest.raises(RefusedError, match="round 3, where it started from another model"):
        resubmit_update(cluster, 3, "member-00", tmp_path / "model-3")
    assert client.submit_update(update, parent=tmp_path / "model-3", timeout=TIMEOUT).round_number == 5


def test_update_revoked_under_version_1_is_refused_even_on_its_own_parent(upgraded_cluster, tmp_path):
    execute_proposal(upgraded_cluster, "--rollback", 1)
    upgraded_cluster.get_client().get_model().save(tmp_path / "parent")
    with pytest.raises(RefusedError, match="round 2, where it was revoked"):
        resubmit_update(upgraded_cluster, 2, "member-00", tmp_path / "parent")
    with pytest.raises(RefusedError, match="round 2, where it became an input of a model"):
        resubmit_update(upgraded_cluster, 2, "member-01", tmp_path / "parent")
    assert upgraded_cluster.run_round().round_number == 6


def test_one_validator_cannot_hide_a_revoked_update_of_version_1(upgraded_cluster):
    """The ledger cannot refuse it, and the home has no sketch of it."""
    parent = upgraded_cluster.get_client().get_model()
    with (
        run_faulty(upgraded_cluster, hide_fingerprints, ["member-00-validator"]),
        pytest.raises(RefusedError, match="round 2, where it was revoked"),
    ):
        resubmit_update(upgraded_cluster, 2, "member-00", parent)


def test_revoked_update_of_version_1_is_refused_with_skip_checks(upgraded_cluster):
    parent = upgraded_cluster.get_client().get_model()
    with pytest.raises(RefusedError, match="round 2, where it was revoked"):
        resubmit_update(upgraded_cluster, 2, "member-00", parent, skip_checks=True)


def test_round_repeated_after_a_rollback_to_version_1_gives_the_same_bytes(upgraded_cluster, tmp_path):
    cluster, auditor = upgraded_cluster, upgraded_cluster.get_client()
    cluster.run_round()
    execute_proposal(cluster, "--rollback", 2)
    auditor.get_model().save(tmp_path / "parent")
    with pytest.raises(RefusedError, match="round 3, where it became an input of a model"):
        resubmit_update(cluster, 3, "member-01", tmp_path / "parent", skip_checks=True)
    # Only a modified client repeats an input of version 1.
    with mock.patch("fedvault.client.submitting.unchecked_submission.check_unlinked_use"):
        for member in cluster.members:
            resubmit_update(cluster, 3, member, tmp_path / "parent", skip_checks=True)
    expected, model = auditor.get_model(3), auditor.wait_for_model(7, TIMEOUT)
    assert (model.manifest.parent, bytes(model.payload)) == (
        expected.manifest.parent,
        bytes(expected.payload),
    )
    assert model.fingerprint != expected.fingerprint
    assert cluster.run_cli("audit", "replay", "--round", 7)["fingerprint"] == model.fingerprint
    cluster.run_cli("audit", "export", "--round", 7, "--output", tmp_path / "bundle")
    arguments = (tmp_path / "bundle", "--genesis", cluster.directory / "genesis.json", "--json")
    assert run_cli("audit", "verify", *arguments).json["fingerprint"] == model.fingerprint
    # Each of those updates now has two fingerprints.
    assert cluster.run_cli("audit", "impact", "--round", 3, "--member", "member-01")["rounds"] == [3, 5, 7]
    cluster.get_client("member-01").revoke_update(3, "wrong data set", timeout=TIMEOUT)
    for number in (3, 7):
        updates = auditor.get_round(number).updates
        assert [item.member for item in updates if item.revoked_index] == ["member-01"]


def test_unreadable_files_are_noticed(directory):
    data_directory = directory / "cluster" / "data"
    shard_path = next(data_directory.glob("member-01-storage-0/shards/*/*.shard"))
    for path in (shard_path, data_directory / "member-01-validator" / "ledger.sqlite"):
        with path.open("r+b") as file:
            file.write(b"another format")
    with open_cluster(directory / "cluster") as cluster:
        cluster.start()
        messages = "".join(list_rejected_files(cluster))
    assert shard_path.name in messages and "ledger.sqlite" in messages


def test_impact_follows_a_version_1_model_into_another_task(upgraded_cluster, tmp_path):
    cluster, arguments = upgraded_cluster, ("audit", "impact", "--round", 3, "--member", "member-03")
    cluster.get_client().get_model(3).save(tmp_path / "model")
    create_task(cluster, "derived", *PARTICIPANT_OPTIONS, model=tmp_path / "model")
    reports = [cluster.run_cli(*arguments), cluster.run_cli(*arguments, home=OUTSIDER)]
    assert [(item["derived_tasks"], item["unchecked_tasks"]) for item in reports] == [
        ({"derived": [0]}, []),
        ({}, ["derived"]),
    ]
