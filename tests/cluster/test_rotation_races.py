"""Requests that overlap a key rotation at a known point."""

import asyncio
from enum import Enum

import pytest

from fedvault import Client
from fedvault.client.submitting import signed_updates
from fedvault.errors import RefusedError
from fedvault.formats.round_records import RevocationRecord, UpdateRecord
from fedvault.remote.status_probes import list_servers, probe_servers
from tests.cluster.harness import TIMEOUT, wait_until
from tests.support.faulty_servers import count_faults, run_faulty
from tests.support.faulty_storage import delay_blocks

ROTATE, DISABLE = ("keys", "rotate", "submit"), ("keys", "disable-submit")
Metric = Enum("Metric", {"LOSS": "loss"}, type=str)


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    """Each test has its own member, and round 1 stays open."""
    return create_module_cluster(7, storage_nodes=1)


@pytest.fixture
def run_before_call(cluster, monkeypatch):
    """Return a function that runs a command of `member` before the first call of `owner.name`."""

    def install(member, command, owner, name, is_selected=lambda *arguments: True):
        original, results = getattr(owner, name), []

        async def call(*arguments):
            if not results and is_selected(*arguments):
                results.append(await asyncio.to_thread(cluster.run_cli, *command, home=member))
            return await original(*arguments)

        monkeypatch.setattr(owner, name, call)
        return results

    return install


def run_before_commit(run_before_call, client, command, record_type):
    def is_selected(record, *_):
        return isinstance(record, record_type)

    return run_before_call(client.home.name, command, client.session.ledger, "submit_record", is_selected)


def submit_update(cluster, member):
    return cluster.get_client(member).submit_update(cluster.create_update(member, 1), 1, timeout=TIMEOUT)


def find_update(cluster, member):
    assert cluster.get_client().list_evidence() == []
    return next((item for item in cluster.get_client().get_round(1).updates if item.member == member), None)


def test_submit_key_is_rotated_between_the_signature_and_the_upload(cluster, run_before_call):
    results = run_before_call("member-00", ROTATE, signed_updates, "certify_blob")
    certificate = submit_update(cluster, "member-00")
    assert results[0]["ledger_index"] < certificate.ledger_index
    assert find_update(cluster, "member-00").fingerprint == certificate.fingerprint


def test_submit_key_is_rotated_between_the_upload_and_the_commit(cluster, run_before_call):
    results = run_before_commit(run_before_call, cluster.get_client("member-01"), ROTATE, UpdateRecord)
    certificate = submit_update(cluster, "member-01")
    assert results[0]["ledger_index"] < certificate.ledger_index
    assert find_update(cluster, "member-01").fingerprint == certificate.fingerprint


def test_submit_key_is_disabled_between_the_upload_and_the_commit(cluster, run_before_call):
    run_before_commit(run_before_call, cluster.get_client("member-02"), DISABLE, UpdateRecord)
    with pytest.raises(RefusedError, match="disabled"):
        submit_update(cluster, "member-02")
    assert find_update(cluster, "member-02") is None


@pytest.mark.parametrize(("member", "command"), [("member-03", ROTATE), ("member-04", DISABLE)])
def test_submit_key_changes_before_a_revocation_commits(cluster, run_before_call, member, command):
    submit_update(cluster, member)
    results = run_before_commit(run_before_call, cluster.get_client(member), command, RevocationRecord)
    revocation = cluster.get_client(member).revoke_update(1, "test", timeout=TIMEOUT)
    assert results[0]["ledger_index"] < revocation.ledger_index == find_update(cluster, member).revoked_index


def test_node_that_has_not_seen_the_new_client_key_answers_the_first_call(cluster, tmp_path):
    name, trigger_path = "member-06-storage-0", tmp_path / "trigger"
    servers = [server for server in list_servers(cluster.genesis.config) if server.name == name]
    with run_faulty(cluster, delay_blocks, [name], trigger_path):
        trigger_path.touch()
        cluster.run_cli("keys", "rotate", "client")
        wait_until(lambda: count_faults(cluster, name))
        assert cluster.get_status(name).state == "ready"
        with Client(cluster.get_home()) as client:
            (probe,) = client.run(probe_servers(client.session.pool, servers, TIMEOUT))
        assert probe.state == "ready"
        trigger_path.unlink()


def test_client_with_an_outdated_head_reads_the_log_of_a_rotated_validator(cluster):
    with Client(cluster.get_home("member-06")) as client:
        client.get_round()
        index = cluster.run_cli("keys", "rotate", "validator", home="member-05")["ledger_index"]
        wait_until(lambda: "restarting with" in cluster.read_log("member-05-validator"))
        cluster.start("member-05-validator")
        wait_until(lambda: len(cluster.get_client().list_records("member-06")) > index)
        assert client.list_records("member-05")[index].kind == "edit"


@pytest.mark.parametrize(
    ("member", "command", "is_committed"), [("member-00", ROTATE, False), ("member-01", DISABLE, True)]
)
def test_submit_key_changes_during_a_report_of_metrics(create_cluster, member, command, is_committed):
    cluster = create_cluster()
    client = cluster.get_client(member)
    submit_record, attempts = client.session.ledger.submit_record, []

    async def submit_with_key_change(*arguments):
        """With `is_committed`, the first reply is lost."""
        if not attempts:
            attempts.append(is_committed and await submit_record(*arguments))
            await asyncio.to_thread(cluster.run_cli, *command, home=member)
        return await submit_record(*arguments)

    client.session.ledger.submit_record = submit_with_key_change
    assert [client.report_metrics(0, {Metric.LOSS: 1.5}, 8, timeout=TIMEOUT)] == client.list_metrics()
    assert client.list_metrics()[0].metrics == {"loss": 1.5}
