"""The round in which a proposal suspends a member that aggregates."""

import asyncio

import pytest

from fedvault.client.submitting.signed_updates import SignedUpdate
from fedvault.home.directory import Home
from fedvault.remote.keyring import Keyring
from tests.cluster.governance_support import complete_key_rotation, execute_proposal, read_group_keys
from tests.cluster.harness import TIMEOUT
from tests.cluster.task_support import PARTICIPANT_OPTIONS, PARTICIPANTS, create_task

SENDER, SUSPENDED = PARTICIPANTS[0], PARTICIPANTS[2]


def test_stored_first_update_is_encrypted_again_for_the_remaining_readers(create_cluster, monkeypatch):
    cluster = create_cluster(aggregation={"aggregators": "members"})
    client, certify = cluster.get_client(SENDER), SignedUpdate.certify
    parent = client.get_model(timeout=TIMEOUT)

    async def certify_after_suspension(signed):
        monkeypatch.setattr(SignedUpdate, "certify", certify)
        await asyncio.to_thread(execute_proposal, cluster, "--suspend", SUSPENDED)
        await asyncio.to_thread(complete_key_rotation, cluster)
        return await certify(signed)

    monkeypatch.setattr(SignedUpdate, "certify", certify_after_suspension)
    certificate = client.submit_update(
        cluster.create_update(SENDER, 1, parent), parent=parent, timeout=TIMEOUT
    )
    record = client.run(client.session.ledger.get_record(certificate.ledger_index), TIMEOUT).record
    keyring = Keyring(Home(cluster.get_home(SUSPENDED)), "decryption", "aggregator-decryption")
    opened = [key.generation for key in read_group_keys(cluster, "updates") if keyring.unwrap_secret(key)]
    assert (opened, record.signed.statement.key_generation) == ([0], 1)
    model = cluster.run_round([name for name in cluster.members if name not in (SENDER, SUSPENDED)])
    assert (model.round_number, len(model.manifest.inputs)) == (1, 3)
    assert cluster.run_cli("audit", "replay", "--round", 1)["matches"] and not client.list_evidence()


@pytest.mark.plaintext("a masked task keeps 3 active participants")
def test_participant_of_a_task_of_three_is_suspended_and_replaced(create_cluster):
    cluster = create_cluster(5, aggregation={"aggregators": "members"})
    create_task(cluster, "small", *PARTICIPANT_OPTIONS)
    status = execute_proposal(cluster, "--suspend", SUSPENDED, "--accept-risks")
    assert ["pause the task small"] in status["descriptions"]
    execute_proposal(cluster, "--task", "small", "--participant", "member-03", "--resume-task", "small")
    assert len(cluster.run_round([*PARTICIPANTS[:2], "member-03"], "small").manifest.inputs) == 3


def test_participant_of_a_masked_task_of_three_is_suspended_only_with_a_replacement(create_cluster):
    cluster = create_cluster(5)
    create_task(cluster, "small", *PARTICIPANT_OPTIONS)
    options = ("--task", "small", "--suspend", SUSPENDED, "--accept-risks")
    refusal = cluster.run_cli(
        "governance", "propose", *options, "--reason", "test", home="member-00", expected_status=2
    )
    assert "--participant" in refusal["message"] and "--finish-task" in refusal["message"]
    execute_proposal(cluster, *options, "--participant", "member-03")
    execute_proposal(cluster, "--task", "small", "--rollback", 0)
    assert len(cluster.run_round([*PARTICIPANTS[:2], "member-03"], "small").manifest.inputs) == 3
