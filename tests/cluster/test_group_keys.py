"""One lying member, and honest mistakes, against the group keys of a running cluster."""

import secrets

import pytest
from msgspec.structs import replace

from fedvault.errors import IntegrityError, RefusedError, UnavailableError
from fedvault.formats.aggregator_requests import ConfirmGroupKey
from fedvault.formats.config import DEFAULT_TASK, GROUPS, KeyId, WrappedSecret
from fedvault.formats.encoding import Tag
from fedvault.formats.key_records import KeyGenerationRecord, SecretShare
from fedvault.formats.statements import MemberSignature
from fedvault.home.directory import Home
from fedvault.ledger.access.group_keys import build_confirmation
from fedvault.ledger.access.readers import list_reader_keys
from fedvault.network.pool import ConnectionPool
from fedvault.remote.keyring import Keyring
from fedvault.shards.keys import build_group_key, wrap_group_secret
from tests.cluster.governance_support import (
    complete_key_rotation,
    create_newcomer,
    execute_proposal,
    read_group_keys,
    read_head,
    submit_shares,
)
from tests.cluster.harness import THREE_AGGREGATORS, TIMEOUT, wait_until
from tests.cluster.task_support import OUTSIDER, PARTICIPANT_OPTIONS, PARTICIPANTS, create_task
from tests.support.deferred_timeouts import defer_timeouts_to_stage


def request_confirmation(cluster, signing_key, member, key):
    """Ask the aggregator of `member` to sign `key`, over a connection with `signing_key`."""
    head = read_head(cluster)
    endpoint = head.config.active_aggregators[member].endpoint

    async def call_aggregator():
        pool = ConnectionPool(signing_key)
        try:
            return await pool.call(endpoint, ConfirmGroupKey(key, head.header.height), bytes)
        finally:
            await pool.close()

    return MemberSignature(member, cluster.get_client().run(call_aggregator(), TIMEOUT))


def list_history_findings(cluster, name):
    findings = cluster.run_cli("doctor", "--timeout", 60, home=name, expected_status=None)["findings"]
    return [item for item in findings if item["check"] == "history"]


def test_lying_aggregator_gets_only_a_generation_confirmed_that_every_reader_opens(create_cluster):
    cluster = create_cluster(aggregation=THREE_AGGREGATORS)
    liar, honest, stopped = cluster.genesis.config.aggregators
    cluster.kill(f"{liar}-aggregator", f"{stopped}-aggregator")
    cluster.run_cli("keys", "rotate", "decryption", home=liar)
    config, home = read_head(cluster).config, Home(cluster.get_home(liar))
    signing_key, secret = home.load_signing_key("aggregator"), secrets.token_bytes(32)
    key = build_group_key(secret, KeyId(DEFAULT_TASK, "models", 1), list_reader_keys(config, "models"))
    # X25519 ignores this bit.
    variant = bytes([secret[0] ^ 1]) + secret[1:]
    for item in key.wrapped_secrets:
        for invalid in (
            replace(item, ciphertext=bytes(80)),
            wrap_group_secret(variant, key.key_id, item.reader_key),
        ):
            wrapped_secrets = tuple(invalid if other is item else other for other in key.wrapped_secrets)
            with pytest.raises(IntegrityError, match="invalid wrapped secret"):
                request_confirmation(
                    cluster, signing_key, honest, replace(key, wrapped_secrets=wrapped_secrets)
                )
    with pytest.raises(RefusedError, match="not an aggregator"):
        request_confirmation(cluster, home.load_signing_key("client"), honest, key)

    own = signing_key.sign(Tag.KEY_GENERATION, cluster.genesis.consortium_id, build_confirmation(config, key))
    signatures = [MemberSignature(liar, own), request_confirmation(cluster, signing_key, honest, key)]
    record = KeyGenerationRecord(key, tuple(sorted(signatures, key=lambda item: item.member)))
    client = cluster.get_client(liar)
    client.run(client.session.ledger.submit_record(record), TIMEOUT)
    cluster.start(f"{stopped}-aggregator")
    model = [cluster.run_round() for _ in range(2)][-1]
    assert read_head(cluster).round_config.get_group_key("models") == key
    assert {cluster.get_client(name).get_model().fingerprint for name in cluster.members} == {
        model.fingerprint
    }
    assert cluster.get_client().list_evidence() == []


def test_aggregator_confirms_no_generation_with_a_wrong_round_key(create_cluster):
    cluster = create_cluster(aggregation=THREE_AGGREGATORS)
    liar, honest, stopped = cluster.genesis.config.aggregators
    cluster.kill(f"{liar}-aggregator", f"{stopped}-aggregator")
    cluster.run_cli("keys", "rotate", "aggregator-decryption", home=liar)
    signing_key = Home(cluster.get_home(liar)).load_signing_key("aggregator")
    reader_keys = list_reader_keys(read_head(cluster).config, "updates")
    key = build_group_key(secrets.token_bytes(32), KeyId(DEFAULT_TASK, "updates", 1), reader_keys)
    for last_key in (key.get_round_key(0), key.public_key, bytes(32)):
        invalid = replace(key, round_keys=key.round_keys[:-32] + last_key)
        with pytest.raises(IntegrityError, match="invalid wrapped secret"):
            request_confirmation(cluster, signing_key, honest, invalid)
    assert request_confirmation(cluster, signing_key, honest, key).member == honest


def replace_aggregator_keys(cluster, run_round):
    for name in cluster.genesis.config.aggregators:
        cluster.run_cli("keys", "rotate", "aggregator-decryption", home=name)
    run_round()
    # Like aggregators that were appointed after round 1, they have none of its generations.
    for name in cluster.genesis.config.aggregators:
        home = Home(cluster.get_home(name))
        home.save_secrets("aggregator-decryption", home.load_secrets("aggregator-decryption")[-1:])
    cluster.restart(*cluster.list_names("aggregator"))


@pytest.mark.parametrize("is_finished", [False, True])
def test_participant_shares_the_key_of_a_restored_model_before_it_trains(create_cluster, is_finished):
    cluster, selection = create_cluster(rounds={"key_rotation_rounds": 1}), ("--task", "private")
    expected = create_task(cluster, "private", *PARTICIPANT_OPTIONS).fingerprint
    for _ in range(3):
        cluster.run_round(PARTICIPANTS, "private")
    replace_aggregator_keys(cluster, lambda: cluster.run_round(PARTICIPANTS, "private"))
    execute_proposal(cluster, *selection, "--participant", OUTSIDER)
    if is_finished:
        execute_proposal(cluster, "--finish-task", "private")
    execute_proposal(cluster, *selection, "--rollback", 0)
    newcomer = cluster.get_client(OUTSIDER, "private")
    with defer_timeouts_to_stage("keys sync"), pytest.raises(UnavailableError, match="fedvault keys sync"):
        newcomer.get_model(timeout=1)
    for client in (cluster.get_client(PARTICIPANTS[0], "private"), newcomer):
        model = client.wait_for_parent(timeout=TIMEOUT)
        assert (model.fingerprint, model.is_final) == (expected, is_finished)


def test_round_ends_after_a_rollback_to_a_model_whose_key_no_aggregator_has(create_cluster):
    cluster = create_cluster(rounds={"key_rotation_rounds": 1})
    first, *_ = (cluster.run_round() for _ in range(4))
    replace_aggregator_keys(cluster, cluster.run_round)
    execute_proposal(cluster, "--rollback", 1)
    for name in cluster.members:
        cluster.get_client(name).get_model()
    assert cluster.run_round().manifest.parent == first.fingerprint


def test_new_auditor_reads_despite_invalid_shares(cluster):
    model, aggregators = cluster.run_round(), cluster.list_names("aggregator")
    cluster.stop(*aggregators)
    execute_proposal(cluster, "--add", create_newcomer(cluster, "auditor-1"))
    newcomer = cluster.get_client("auditor-1")
    invalid = WrappedSecret(read_head(cluster).config.auditors[1].decryption_key, bytes(80))
    submit_shares(
        cluster, "member-03", *(SecretShare(KeyId(DEFAULT_TASK, group, 0), invalid) for group in GROUPS)
    )
    with defer_timeouts_to_stage("keys sync"), pytest.raises(UnavailableError, match="fedvault keys sync"):
        newcomer.get_update(1, "member-00", timeout=3)
    cluster.start(*aggregators)
    assert newcomer.get_model(1).fingerprint == model.fingerprint
    assert newcomer.get_update(1, "member-00").fingerprint == model.manifest.inputs[0].fingerprint
    execute_proposal(cluster, "--rotate-group-key", "updates")
    for _ in range(2):
        cluster.run_round()
    assert cluster.run_cli("audit", "replay", "--round", 1, "--last-round", 3, home="auditor-1")["matches"]


@pytest.mark.plaintext("only plaintext updates have the key of `updates`")
def test_round_after_a_rollback_waits_for_keys_that_the_former_aggregator_lacks(cluster):
    cluster.run_round()
    former, *others = cluster.genesis.config.aggregators
    cluster.kill(*cluster.list_names("aggregator"))
    execute_proposal(cluster, "--remove-aggregator", former, "--rollback", 1)
    with (
        defer_timeouts_to_stage("new group keys"),
        pytest.raises(UnavailableError, match="confirm new group keys"),
    ):
        cluster.get_client(former).submit_update(
            cluster.create_update(former, 3), parent=cluster.get_client().get_model(), timeout=5
        )
    cluster.start(*(f"{name}-aggregator" for name in others))
    assert len(cluster.run_round().manifest.inputs) == 4
    client = cluster.get_client()
    record = client.run(client.session.ledger.find_record(3, others[0]), TIMEOUT).proof.record
    key = read_group_keys(cluster, "updates")[record.signed.statement.key_generation]
    assert (
        Keyring(Home(cluster.get_home(former)), "decryption", "aggregator-decryption").unwrap_secret(key)
        is None
    )


def test_history_survives_the_loss_of_its_only_auditor(create_cluster):
    cluster = create_cluster(aggregation=THREE_AGGREGATORS, rounds={"key_rotation_rounds": 1})
    for _ in range(3):
        cluster.run_round()
    former = cluster.genesis.config.aggregators[0]
    execute_proposal(cluster, "--add", create_newcomer(cluster, "auditor-1"), "--remove-aggregator", former)
    complete_key_rotation(cluster)
    assert read_head(cluster).round_config.get_group_key("updates").generation >= 3
    for name, level in (("auditor-1", "error"), ("member-03", "warning")):
        findings = list_history_findings(cluster, name)
        assert [item["level"] for item in findings] == [level] * 2
        assert "auditor-1 cannot audit" in findings[0]["message"] and former in findings[0]["fix"]
    removal = ("governance", "propose", "--remove", "auditor-0", "--reason", "lost home")
    assert (
        "no auditor could read" in cluster.run_cli(*removal, home="member-00", expected_status=2)["message"]
    )

    cluster.run_cli("keys", "sync", home=former)
    wait_until(lambda: [item["level"] for item in list_history_findings(cluster, "auditor-1")] == ["ok"])
    cluster.run_cli("keys", "sync", home="auditor-1")
    execute_proposal(cluster, "--remove", "auditor-0")
    assert cluster.run_cli("audit", "replay", "--round", 1, "--last-round", 3, home="auditor-1")["matches"]


@pytest.mark.plaintext("only plaintext updates have the key of `updates`")
def test_member_without_its_old_secret_is_told_why_its_update_does_not_open(cluster):
    cluster.run_round()
    cluster.run_cli("keys", "rotate", "decryption", home="member-03")
    home = Home(cluster.get_home("member-03"))
    home.save_secrets("decryption", home.load_secrets("decryption")[1:])
    with pytest.raises(RefusedError, match="restore the key file"):
        cluster.get_client("member-03").get_update(1, "member-03")
