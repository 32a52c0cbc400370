"""After a revocation and a rollback, every report says so, and the abandoned content does not return."""

import shutil
from types import SimpleNamespace

import pytest

from fedvault import Client, RefusedError
from fedvault.adapters.reader import build_payload
from fedvault.adapters.writer import save_adapter
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, run_cli

POISONER = "member-03"


@pytest.fixture(scope="module")
def incident(create_module_cluster, tmp_path_factory):
    """Round 3 is rolled back to model 0, with the revocation of an update of round 1. Round 4 stays open."""
    cluster, directory = create_module_cluster(), tmp_path_factory.mktemp("incident")
    models = [cluster.get_client().get_model(), cluster.run_round(), cluster.run_round()]
    shutil.copytree(cluster.get_home("member-00"), directory / "unused-home")
    cluster.get_client("member-00").get_model()
    shutil.copytree(cluster.get_home("member-00"), directory / "training-home")
    spec, tensors = cluster.genesis.spec, cluster.create_update("member-00", 3, models[2])
    save_adapter(directory / "adapter", build_payload(tensors, spec), spec)
    execute_proposal(cluster, "--revoke", 1, POISONER, "--rollback", 0)
    ledger_index = cluster.get_client().get_round(1).updates[3].revoked_index
    return SimpleNamespace(cluster=cluster, directory=directory, models=models, ledger_index=ledger_index)


def open_home_copy(incident, name, tmp_path):
    return Client(shutil.copytree(incident.directory / name, tmp_path / name))


def read_output(cluster, *arguments):
    """Return the command's JSON and its text."""
    return cluster.run_cli(*arguments), run_cli(*arguments, "--home", cluster.get_home()).stdout


def verify_new_export(cluster, path, *arguments):
    cluster.run_cli("audit", *arguments, "--output", path)
    command = ("audit", "verify", path, "--genesis", cluster.directory / "genesis.json")
    return run_cli(*command, "--json").json, run_cli(*command).stdout


def test_replay_and_bundle_report_the_revocation_and_the_rollback(incident, tmp_path):
    cluster, ledger_index = incident.cluster, incident.ledger_index
    for report, text in (
        read_output(cluster, "audit", "replay", "--round", 1),
        verify_new_export(cluster, tmp_path / "bundle", "export", "--round", 1),
    ):
        (item,) = report["rounds"]
        assert item["revoked"] == [
            {"member": POISONER, "ledger_index": ledger_index, "before_close": False, "reason": "test"}
        ]
        assert item["rolled_back_index"] == ledger_index
        assert "revoked" in text.splitlines()[-1] and "rolled back" in text.splitlines()[-1]


@pytest.mark.parametrize(
    ("options", "expected_fields"),
    [
        (("--round", 1, "--member", POISONER), ["revoked_index"]),
        (("--round", 1, "--member", "member-00"), []),
        (("--round", 2), ["rolled_back_index"]),
        (("--round", 0), []),
    ],
)
def test_certificate_reports_its_revocation_or_rollback(incident, tmp_path, options, expected_fields):
    report, text = verify_new_export(incident.cluster, tmp_path / "proof", "export-certificate", *options)
    for field, remark in (("revoked_index", "revoked"), ("rolled_back_index", "rolled back")):
        assert report[field] == (incident.ledger_index if field in expected_fields else None)
        assert (remark in text.splitlines()[-1]) == (field in expected_fields)


def test_abandoned_model_is_marked_and_has_no_next_round(incident, tmp_path):
    report, text = read_output(incident.cluster, "round", "show", 2)
    assert "rolled back" in text and report["rolled_back_index"] == incident.ledger_index
    report, text = read_output(incident.cluster, "model", "get", "--round", 2, "--output", tmp_path / "2")
    assert "rolled back" in text and "Submit" not in text
    assert (report["rolled_back_index"], report["next_round"]) == (incident.ledger_index, None)
    client = incident.cluster.get_client()
    assert client.wait_for_model(1, TIMEOUT).rolled_back_index == incident.ledger_index
    restored = client.get_model(0)
    assert (restored.rolled_back_index, restored.next_round) == (None, 4)


def test_sender_revokes_an_update_that_governance_has_revoked(incident):
    revocation = incident.cluster.get_client(POISONER).revoke_update(1, "test", timeout=30)
    assert revocation.ledger_index == incident.ledger_index


def assert_refused_as_abandoned(client, adapter):
    with pytest.raises(RefusedError, match="rollback") as caught:
        client.submit_update(adapter, 4, timeout=TIMEOUT)
    assert caught.value.code == "replay"


@pytest.mark.parametrize("home_name", ["training-home", "unused-home"])
@pytest.mark.parametrize("model_round", [1, 2])
def test_update_of_an_abandoned_model_is_refused(incident, tmp_path, home_name, model_round):
    tensors = incident.cluster.create_update("member-00", 7, incident.models[model_round])
    with open_home_copy(incident, home_name, tmp_path) as client:
        assert_refused_as_abandoned(client, tensors)


def test_reading_the_restored_model_does_not_clear_an_older_update(incident, tmp_path):
    tensors = incident.cluster.create_update("member-00", 8, incident.models[2])
    with open_home_copy(incident, "training-home", tmp_path) as client:
        with pytest.raises(RefusedError, match="round 3 is closed"):
            client.submit_update(tensors, 3, timeout=TIMEOUT)
        assert client.get_model().next_round == 4
        assert_refused_as_abandoned(client, tensors)
        assert_refused_as_abandoned(client, incident.directory / "adapter")
        assert_refused_as_abandoned(
            client, incident.cluster.create_update("member-00", 9, client.get_model(2))
        )


@pytest.mark.parametrize("is_file", [False, True])
def test_update_that_is_finished_after_a_read_of_the_restored_model_is_refused(incident, tmp_path, is_file):
    with open_home_copy(incident, "training-home", tmp_path) as client:
        assert client.get_model().next_round == client.get_model().next_round == 4
        adapter = incident.cluster.create_update("member-00", 10, incident.models[2])
        if is_file:
            adapter = shutil.copytree(
                incident.directory / "adapter", tmp_path / "copy", copy_function=shutil.copy
            )
        assert_refused_as_abandoned(client, adapter)
        assert_refused_as_abandoned(client, adapter)


def test_refused_update_stays_refused_after_a_read_of_the_restored_model(incident, tmp_path):
    updates = [incident.cluster.create_update("member-00", seed, incident.models[2]) for seed in (11, 12)]
    with open_home_copy(incident, "training-home", tmp_path) as client:
        for _ in range(2):
            for tensors in updates:
                assert_refused_as_abandoned(client, tensors)
            client.get_model()


def test_loop_with_round_numbers_continues_after_a_rollback(cluster):
    cluster.run_round()
    client = cluster.get_client("member-00")
    abandoned = client.get_model()
    execute_proposal(cluster, "--rollback", 0)
    with pytest.raises(RefusedError, match="round 2 is closed"):
        client.submit_update(cluster.create_update("member-00", 2, abandoned), 2, timeout=TIMEOUT)
    # Training from the restored model can lead to the abandoned one again.
    certificate = client.submit_update(abandoned.tensors, client.get_model().next_round, timeout=TIMEOUT)
    assert certificate.round_number == 3


def test_update_of_the_restored_model_is_saved_even_if_it_equals_an_abandoned_model(incident):
    client = incident.cluster.get_client("member-01")
    round_number = client.get_model().next_round
    assert client.submit_update(incident.models[1].tensors, round_number, timeout=TIMEOUT).round_number == 4


def test_input_of_an_abandoned_model_and_its_near_copy_are_refused(incident):
    client, parent = incident.cluster.get_client("member-02"), incident.models[0]
    tensors = incident.cluster.create_update("member-02", 1, parent)
    near_copy = {name: value + (value - parent.tensors[name]) / 20 for name, value in tensors.items()}
    for adapter, message in ((tensors, "is a replay"), (near_copy, "nearly equals that of round 1")):
        with pytest.raises(RefusedError, match=f"{message}.* became an input of a model") as caught:
            client.submit_update(adapter, parent=parent, timeout=TIMEOUT)
        assert caught.value.code == "replay"
    tensors = incident.cluster.create_update("member-02", 4, parent)
    assert client.submit_update(tensors, parent=parent, timeout=TIMEOUT).round_number == 4


def test_update_of_an_undecided_round_is_saved_again_after_a_rollback(cluster):
    client, parent = cluster.get_client("member-02"), cluster.get_client().get_model()
    tensors = cluster.create_update("member-02", 1, parent)
    client.submit_update(tensors, 1, timeout=TIMEOUT)
    execute_proposal(cluster, "--rollback", 0)
    assert client.submit_update(tensors, 2, timeout=TIMEOUT).round_number == 2


def test_update_of_an_abandoned_model_is_refused_in_a_later_round(cluster):
    abandoned = cluster.run_round()
    execute_proposal(cluster, "--rollback", 0)
    assert cluster.run_round().next_round == 4
    assert_refused_as_abandoned(cluster.get_client(POISONER), cluster.create_update(POISONER, 2, abandoned))


def test_reinstated_member_is_told_its_first_round(cluster):
    execute_proposal(cluster, "--suspend", POISONER, "--rollback", 0)
    execute_proposal(cluster, "--reinstate", POISONER)
    with pytest.raises(RefusedError, match="submits from round 3") as caught:
        cluster.get_client(POISONER).submit_update(cluster.create_update(POISONER, 2), 2, timeout=TIMEOUT)
    assert caught.value.code == "unauthorized"
