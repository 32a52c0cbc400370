"""Every reader of a model learns what its ancestry contains, and each member what became of its update."""

from types import SimpleNamespace
from unittest import mock

import pytest

from fedvault import Client, RefusedError, UnavailableError
from fedvault.client.results import UNKNOWN
from fedvault.monitor.observer import Observer
from fedvault.monitor.pages import Pages
from tests.cluster.governance_support import approve_proposal, execute_proposal
from tests.cluster.harness import TIMEOUT, run_cli
from tests.cluster.task_support import create_task
from tests.support.deferred_timeouts import defer_timeouts_to_stage
from tests.support.faulty_servers import start_faulty
from tests.support.faulty_validators import repeat_earlier_proofs

POISONER = "member-03"
WARNING = f"contains the update of {POISONER} in round 2"


@pytest.fixture(scope="module")
def incident(create_module_cluster, tmp_path_factory):
    """Model 3 is tagged and starts the task `derived`. An input of model 2 is then revoked."""
    cluster, directory = create_module_cluster(), tmp_path_factory.mktemp("release")
    early = cluster.get_client("member-02")
    early.submit_update(cluster.create_update("member-02", 1), 1, timeout=TIMEOUT)
    early.revoke_update(1, "before the close")
    cluster.run_round(["member-00", "member-01", POISONER])
    cluster.run_round()
    cluster.run_round().save(directory)
    for number in (1, 2, 3):
        early.report_metrics(number, {"loss": 1 / number}, 10)
    approve_proposal(cluster, cluster.run_cli("model", "tag", "v1", "--round", 3, home="member-00"))
    create_task(cluster, "derived", model=directory)
    assert early.get_model().warnings == []
    revocation = cluster.get_client(POISONER).revoke_update(2, "wrong data")
    return SimpleNamespace(cluster=cluster, directory=directory, ledger_index=revocation.ledger_index)


def test_api_reports_a_revoked_input_for_exactly_its_descendants(incident):
    client = incident.cluster.get_client("member-02")
    assert (client.get_model(1).revoked_inputs, client.get_model(1).warnings) == ([], [])
    for model in (
        client.get_model(2),
        client.get_model(tag="v1"),
        client.get_model(at="1 Jan 4000"),
        client.wait_for_model(3, TIMEOUT),
        client.wait_for_parent(timeout=TIMEOUT),
        incident.cluster.get_client("member-02", "derived").get_model(),
    ):
        assert [
            (item.round_number, item.member, item.ledger_index, item.reason) for item in model.revoked_inputs
        ] == [(2, POISONER, incident.ledger_index, "wrong data")]
    for items in (client.list_models(1), client.list_metrics()):
        assert [item.revoked_input_count for item in items] == [0, 1, 1]
    assert [
        item.revoked_input_count for item in incident.cluster.get_client(task="derived").list_models()
    ] == [1]


def test_commands_and_the_model_card_report_a_revoked_input(incident, tmp_path):
    cluster = incident.cluster

    def read_text(*command):
        return run_cli(*command, "--home", cluster.get_home("member-00"), expected_status=None).stdout

    result = run_cli(
        "model", "get", "--tag", "v1", "--output", tmp_path, "--home", cluster.get_home("member-00")
    )
    assert (result.stdout.count(WARNING), result.stderr.count(WARNING)) == (1, 0)
    assert WARNING in (tmp_path / "README.md").read_text()
    assert WARNING in read_text("model", "verify", incident.directory, "--round", 3)
    for command in (("model", "list"), ("metrics", "list"), ("metrics", "curves")):
        assert ["revoked" in line for line in read_text(*command).splitlines()[-3:]] == [False, True, True]
    assert [point["revoked_input_count"] for point in cluster.run_cli("metrics", "curves")["loss"]] == [
        0,
        1,
        1,
    ]
    assert cluster.run_cli("model", "get", "--output", tmp_path)["revoked_inputs"][0]["round"] == 2
    findings = cluster.run_cli("doctor", expected_status=None)["findings"]
    assert {item["subject"] for item in findings if WARNING in item["message"]} == {
        "default",
        "default/v1",
        "derived",
    }


def test_status_page_reports_a_revoked_input(incident):
    client = incident.cluster.get_client()
    pages = Pages(Observer(client.session, TIMEOUT))
    overview = client.run(pages.create_task_page("default", None)).html
    assert WARNING in overview and "Model 2 to 3: revoked inputs" in overview
    texts = [client.run(pages.create_round_page("default", number)).html for number in (1, 3)]
    assert [WARNING in text.partition("<dt>Warnings")[2] for text in texts] == [False, True]


def test_update_that_was_revoked_before_the_close_has_that_outcome(incident):
    assert incident.cluster.get_client("member-02").get_outcome(1).state == "revoked"


def test_revocation_reaches_the_later_round_that_used_the_update_until_it_is_annulled(cluster):
    client, parent = cluster.get_client(POISONER), cluster.get_client().get_model()
    tensors = cluster.create_update(POISONER, 1, parent)
    client.submit_update(tensors, parent=parent, timeout=TIMEOUT)
    execute_proposal(cluster, "--rollback", 0)
    with pytest.raises(RefusedError, match="round 1 is closed: the rollback"):
        cluster.get_client("member-00").submit_update(tensors, parent=parent, max_round=1, timeout=TIMEOUT)
    client.submit_update(tensors, parent=parent, max_round=2, timeout=TIMEOUT)
    cluster.run_round(cluster.members[:3])
    client.revoke_update(1, "test")
    assert [item.round_number for item in client.get_model().revoked_inputs] == [2]
    client.revoke_update(2, "test")
    execute_proposal(cluster, "--annul-revocation", 2, POISONER)
    assert client.get_model().revoked_inputs == []


@pytest.mark.plaintext("a round excludes a non-finite update")
def test_member_learns_that_its_update_was_clipped_excluded_or_rolled_back(cluster, caplog):
    clients, parent = list(map(cluster.get_client, cluster.members)), cluster.run_round()
    for client, offset in zip(clients, (1e-3, 2e-3, 1.0, float("nan")), strict=True):
        tensors = {name: values + offset for name, values in parent.tensors.items()}
        client.submit_update(tensors, parent=parent, timeout=TIMEOUT, skip_checks=client is clients[3])
        if client is clients[0]:
            assert client.get_outcome(2).state == "pending"
    for _ in range(2):
        outcomes = [client.wait_for_parent(timeout=TIMEOUT).outcomes for client in clients]
    assert [item.state for (item,) in outcomes] == ["included", "included", "clipped", "excluded"]
    assert outcomes == [[client.get_outcome(2)] for client in clients]
    factor = outcomes[2][0].clip_factor
    assert [text for text in caplog.messages if "your update" in text] == [
        f"your update of round 2 was clipped: the model has {factor:.3g} times its change",
        "your update of round 2 was excluded as non_finite",
    ]
    clients[0].submit_update(cluster.create_update("member-00", 3), 3, timeout=TIMEOUT)
    index = execute_proposal(cluster, "--rollback", 1)["executed_index"]
    outcomes = clients[0].wait_for_parent(timeout=TIMEOUT).outcomes
    assert [(item.round_number, item.state) for item in outcomes] == [
        (1, "included"),
        (2, "rolled_back"),
        (3, "rolled_back"),
    ]
    assert f"your update of round 3 was rolled back at ledger index {index}" in caplog.messages
    with pytest.raises(RefusedError, match="no certified update"):
        clients[1].get_outcome(3)


def test_one_validator_cannot_hide_a_rollback(cluster, tmp_path):
    cluster.run_round()
    start_faulty(cluster, repeat_earlier_proofs, ["member-00-validator"], tmp_path / "trigger")
    with Client(cluster.get_home("member-00")) as client:
        assert client.wait_for_model(1, TIMEOUT).rolled_back_index is None
    (tmp_path / "trigger").touch()
    status = cluster.run_cli("governance", "propose", "--rollback", 0, "--reason", "test", home="member-01")
    index = approve_proposal(cluster, status, ["member-00"])["executed_index"]
    for read_model in (Client.wait_for_model, Client.get_model):
        with Client(cluster.get_home("member-00")) as client:
            assert read_model(client, 1, timeout=TIMEOUT).rolled_back_index == index


def test_status_of_a_model_is_unknown_without_a_quorum(cluster, tmp_path):
    expected = cluster.run_round()
    cluster.get_client("member-00").wait_for_model(1, TIMEOUT)
    cluster.kill("member-02-validator", "member-03-validator")
    model = cluster.get_client("member-00").wait_for_model(1, TIMEOUT)
    assert (model.fingerprint, model.has_quorum) == (expected.fingerprint, False)
    assert model.rolled_back_index == model.disputes == model.revoked_inputs == UNKNOWN
    value = cluster.run_cli("model", "get", "--round", 1, "--output", tmp_path, home="member-00")
    assert value["rolled_back_index"] == value["disputes"] == value["revoked_inputs"] == "unknown"
    assert "are unknown" in (tmp_path / "README.md").read_text()


def test_parent_is_not_returned_on_the_word_of_one_validator(cluster):
    """The first validator is behind, so the call waits for model 1, whose proof needs no quorum."""
    client = cluster.get_client("member-00")
    client.submit_update(cluster.create_update("member-00", 1), 1, timeout=TIMEOUT)
    ledger = client.session.ledger
    stale_heads, wait_for_head = [client.run(ledger.read_barrier())], ledger.wait_for_head
    cluster.run_round()
    client.wait_for_model(1, TIMEOUT)
    cluster.kill("member-02-validator", "member-03-validator")

    async def return_stale_head(*arguments, **options):
        return (
            stale_heads.pop()
            if stale_heads and not (arguments or options)
            else await wait_for_head(*arguments, **options)
        )

    with (
        mock.patch.object(ledger, "wait_for_head", return_stale_head),
        defer_timeouts_to_stage("a quorum of 3 of 4"),
        pytest.raises(UnavailableError),
    ):
        client.wait_for_parent(timeout=0.1)
    assert not stale_heads
