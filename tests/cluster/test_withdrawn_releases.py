"""Dates, bundles, reads and a successor task after the rollback of a finished task."""

import time
from types import SimpleNamespace

import pytest

from fedvault import Client, InvalidInputError, RefusedError
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, run_cli
from tests.cluster.task_support import PARTICIPANT_OPTIONS, PARTICIPANTS, create_task

FINISHED, SUCCESSOR = "first", "second"


@pytest.fixture(scope="module")
def incident(create_module_cluster, tmp_path_factory):
    """FINISHED had the final model 2, and is rolled back to model 1. SUCCESSOR starts from that.

    Round 1 of `default` has all these records, and is then rolled back.
    """
    cluster, directory = create_module_cluster(), tmp_path_factory.mktemp("last-good")
    create_task(cluster, FINISHED, *PARTICIPANT_OPTIONS, "--set", "plan.last_round", 2)
    good, _ = (cluster.run_round(PARTICIPANTS, FINISHED) for _ in range(2))
    release_time = time.time()
    execute_proposal(cluster, "--task", FINISHED, "--revoke", 2, PARTICIPANTS[2], "--rollback", 1)
    good.save(directory)
    initial = create_task(cluster, SUCCESSOR, *PARTICIPANT_OPTIONS, model=directory)
    cluster.run_round()
    execute_proposal(cluster, "--rollback", 0)
    return SimpleNamespace(cluster=cluster, directory=directory, initial=initial, release_time=release_time)


def test_restored_model_is_not_reported_for_a_time_before_the_rollback(incident):
    client = incident.cluster.get_client(task=FINISHED)
    with pytest.raises(RefusedError, match="is unknown: it is model 1 only if the rollback"):
        client.get_model(at=incident.release_time, timeout=TIMEOUT)
    assert client.get_model(at=time.time(), timeout=TIMEOUT).round_number == 1


def test_successor_refuses_a_near_copy_of_an_input_of_the_withdrawn_model(incident):
    cluster, member, parent = incident.cluster, PARTICIPANTS[0], incident.initial
    tensors = cluster.create_update(member, 2, cluster.get_client(task=FINISHED).get_model(1))
    near_copy = {name: value + (value - parent.tensors[name]) / 20 for name, value in tensors.items()}
    client = cluster.get_client(member, SUCCESSOR)
    with pytest.raises(RefusedError, match=f"nearly equals that of round 2 of task '{FINISHED}'") as caught:
        client.submit_update(near_copy, parent=parent, timeout=TIMEOUT)
    assert caught.value.code == "replay"
    assert client.submit_update(cluster.create_update(member, 3, parent), 1, timeout=TIMEOUT)


def test_round_of_a_call_without_a_task_names_no_parent_in_the_default_task(incident, tmp_path):
    cluster, member = incident.cluster, PARTICIPANTS[1]
    cluster.get_client().get_model().save(tmp_path)
    create_task(cluster, "third", *PARTICIPANT_OPTIONS, model=tmp_path)
    for name in PARTICIPANTS:
        client = cluster.get_client(name, "third")
        client.submit_update(cluster.create_update(name, 4, client.get_model()), 1, timeout=TIMEOUT)
    client = cluster.get_client(member, "third")
    tensors = cluster.create_update(member, 2, client.wait_for_model(1, TIMEOUT))
    with Client(cluster.get_home(member)) as unnamed, pytest.raises(InvalidInputError, match="no task"):
        unnamed.submit_update(tensors, 2, timeout=TIMEOUT)
    assert client.submit_update(tensors, 2, timeout=TIMEOUT).task == "third"


def test_bundles_verify_with_the_rollback_and_report_it_for_the_withdrawn_model(incident, tmp_path):
    cluster = incident.cluster
    for task, number, expected in (
        (FINISHED, 1, []),
        (FINISHED, 2, ["an update was revoked", "a model was rolled back"]),
        (SUCCESSOR, 0, []),
        ("default", 1, ["a model was rolled back"]),
    ):
        path = tmp_path / f"{task}-{number}"
        cluster.run_cli("audit", "export", "--task", task, "--round", number, "--output", path)
        report = run_cli("audit", "verify", path, "--genesis", cluster.genesis_path, "--json").json
        assert (report["matches"], report["warnings"]) == (True, expected)


def test_model_of_a_finished_task_is_read_without_a_quorum(incident):
    cluster, validators = incident.cluster, ("member-02-validator", "member-03-validator")
    cluster.stop(*validators)
    try:
        with Client(cluster.get_home(PARTICIPANTS[0]), task=FINISHED) as client:
            model = client.get_model(1, timeout=TIMEOUT)
    finally:
        cluster.start(*validators)
    assert (model.fingerprint, model.rolled_back_index) == (incident.initial.fingerprint, "unknown")
