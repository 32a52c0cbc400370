"""After a revocation and a rollback, every report says so, and the abandoned content does not return."""

import shutil
from types import SimpleNamespace

import pytest

from fedvault import Client, InvalidInputError, RefusedError, UnavailableError
from fedvault.adapters.reader import build_payload
from fedvault.adapters.writer import save_adapter
from fedvault.shards.fingerprints import compute_fingerprint
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, copy_home, run_cli

POISONER = "member-03"


@pytest.fixture(scope="module")
def incident(create_module_cluster, tmp_path_factory):
    """Round 3 is rolled back to model 0, with the revocation of an update of round 1. Round 4 stays open."""
    cluster, directory = create_module_cluster(), tmp_path_factory.mktemp("incident")
    models = [cluster.get_client().get_model(), cluster.run_round(), cluster.run_round()]
    cluster.get_client("member-00").get_model()
    copy_home(cluster.get_home("member-00"), directory / "training-home")
    spec, tensors = cluster.genesis.spec, cluster.create_update("member-00", 3, models[2])
    save_adapter(directory / "adapter", build_payload(tensors, spec), spec)
    execute_proposal(cluster, "--revoke", 1, POISONER, "--rollback", 0)
    ledger_index = cluster.get_client().get_round(1).updates[3].revoked_index
    return SimpleNamespace(cluster=cluster, directory=directory, models=models, ledger_index=ledger_index)


@pytest.fixture
def home(incident, tmp_path):
    """Return a copy of the home of member-00 from before the rollback."""
    return shutil.copytree(incident.directory / "training-home", tmp_path / "home")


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
        # The abandoned model also descends from the revoked update.
        assert (remark in text.splitlines()[-1]) == bool({field, "rolled_back_index"} & {*expected_fields})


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


def assert_refused_as_abandoned(home, adapter):
    """Assert that a new client refuses `adapter` with the current parent, and signs nothing."""
    with Client(home) as client, pytest.raises(RefusedError, match="model 2, which the rollback") as caught:
        client.submit_update(adapter, parent=client.get_model(), timeout=TIMEOUT)
    assert caught.value.code == "replay"
    assert max(int(path.name) for path in home.glob("signed/*/*")) == 2


def blend_models(start, target):
    return {name: values + 0.6 * (target.tensors[name] - values) for name, values in start.tensors.items()}


@pytest.mark.parametrize(("start_round", "target_round"), [(0, 2), (2, 0)])
def test_round_number_is_invalid_after_a_rollback(incident, home, start_round, target_round):
    tensors = blend_models(incident.models[start_round], incident.models[target_round])
    expected = f"rollback at ledger index {incident.ledger_index}.* --parent"
    with Client(home) as client, pytest.raises(InvalidInputError, match=expected):
        client.submit_update(tensors, client.get_model().next_round, timeout=TIMEOUT)
    assert not list(home.glob("signed/*/4"))


@pytest.mark.parametrize("form", ["model", "mapping", "round"])
def test_update_that_named_an_abandoned_parent_stays_refused(incident, home, form):
    model = incident.models[2]
    tensors = blend_models(model, incident.models[0])
    options = {"model": {"parent": model}, "mapping": {"parent": model.tensors}, "round": {"round_number": 3}}
    expected = f"the rollback at ledger index {incident.ledger_index} abandoned"
    with Client(home) as client, pytest.raises(RefusedError, match=expected) as caught:
        client.submit_update(tensors, **options[form], timeout=TIMEOUT)
    assert caught.value.code == "round_closed"
    assert_refused_as_abandoned(home, tensors)
    assert_refused_as_abandoned(home, tensors)


@pytest.mark.parametrize("form", ["model", "round"])
def test_home_that_cannot_record_a_refused_parent_asks_for_the_same_call_again(incident, home, form):
    adapter = incident.directory / "adapter"
    options = {"model": {"parent": incident.models[2]}, "round": {"round_number": 3}}[form]
    # A regular file in place of a directory also stops root from writing.
    shutil.rmtree(home / "training")
    (home / "training").touch()
    with Client(home) as client:
        with pytest.raises(InvalidInputError, match=r"cannot record the update's parent.*repeat this call"):
            client.submit_update(adapter, **options, timeout=TIMEOUT)
        (home / "training").unlink()
        with pytest.raises(RefusedError, match="abandoned"):
            client.submit_update(adapter, **options, timeout=TIMEOUT)
    assert_refused_as_abandoned(home, adapter)


def test_parent_of_a_call_that_timed_out_is_remembered(incident, home):
    with Client(home) as client, pytest.raises(UnavailableError):
        client.submit_update(incident.directory / "adapter", parent=incident.models[2], timeout=0)
    assert_refused_as_abandoned(home, incident.directory / "adapter")


def test_every_round_that_was_named_for_an_update_is_remembered(incident, home):
    with Client(home) as client:
        for number in (33, 3, 44):
            with pytest.raises(RefusedError, match=f"round {number}"):
                client.submit_update(incident.directory / "adapter", number, timeout=TIMEOUT)
    assert_refused_as_abandoned(home, incident.directory / "adapter")


def test_attempt_that_release_0_2_recorded_names_its_parent(incident, home):
    adapter, genesis = incident.directory / "adapter", incident.cluster.genesis
    name = f"attempt-{compute_fingerprint(build_payload(adapter, genesis.spec)).hex()}"
    (home / "training" / genesis.consortium_id.hex()[:16] / name).write_text("00000000000000000003")
    assert_refused_as_abandoned(home, adapter)


def test_adapter_stays_refused_after_its_parent_directory_is_overwritten(incident, home, tmp_path):
    incident.models[2].save(tmp_path / "global")
    submit = ("submit", incident.directory / "adapter", "--parent", tmp_path / "global", "--home", home)
    assert "rollback" in run_cli(*submit, expected_status=3).stderr
    text = run_cli("model", "get", "--next", "--output", tmp_path / "global", "--home", home).stdout
    assert f"your update of round 2 was rolled back at ledger index {incident.ledger_index}" in text
    assert run_cli(*submit, "--json", expected_status=3).json["error"] == "replay"


def test_refused_update_is_saved_once_its_parent_is_restored(cluster):
    client, parent = cluster.get_client("member-00"), cluster.run_round()
    tensors = cluster.create_update("member-00", 2, parent)
    execute_proposal(cluster, "--rollback", 0)
    for named_parent in (parent, client.get_model()):
        with pytest.raises(RefusedError, match="model 1, which the rollback"):
            client.submit_update(tensors, parent=named_parent, timeout=TIMEOUT)
    execute_proposal(cluster, "--rollback", 1, "--accept-risks")
    assert client.submit_update(tensors, parent=parent, timeout=TIMEOUT).round_number == 4


def test_update_of_an_abandoned_model_is_refused_in_a_later_round(cluster):
    abandoned = cluster.run_round()
    execute_proposal(cluster, "--rollback", 0)
    latest, client = cluster.run_round(), cluster.get_client(POISONER)
    tensors = cluster.create_update(POISONER, 2, abandoned)
    with pytest.raises(InvalidInputError, match="--parent"):
        client.submit_update(tensors, latest.next_round, timeout=TIMEOUT)
    for named_parent in (abandoned, latest):
        with pytest.raises(RefusedError, match="model 1, which the rollback"):
            client.submit_update(tensors, parent=named_parent, timeout=TIMEOUT)
    assert client.get_round(4).updates == []


def test_update_of_the_restored_model_is_saved_even_if_it_equals_an_abandoned_model(incident):
    client, tensors = incident.cluster.get_client("member-01"), incident.models[1].tensors
    client.get_model(1)
    with pytest.raises(InvalidInputError):
        client.submit_update(tensors, 4, timeout=TIMEOUT)
    certificate = client.submit_update(tensors, parent=client.get_model(), timeout=TIMEOUT)
    assert certificate.round_number == 4
    assert client.submit_update(tensors, 4, timeout=TIMEOUT) == certificate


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
    assert client.submit_update(tensors, parent=parent, timeout=TIMEOUT).round_number == 2


def test_reinstated_member_is_told_its_first_round(cluster):
    execute_proposal(cluster, "--suspend", POISONER, "--rollback", 0)
    execute_proposal(cluster, "--reinstate", POISONER)
    with pytest.raises(RefusedError, match="submits from round 3") as caught:
        cluster.get_client(POISONER).submit_update(cluster.create_update(POISONER, 2), 2, timeout=TIMEOUT)
    assert caught.value.code == "unauthorized"
