"""Members, aggregators, auditors and keys change while rounds run, and every round still replays."""

import pytest

from fedvault.errors import RefusedError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.ledger.proposals.governance_changes import get_public_keys
from tests.cluster.governance_support import (
    Trainers,
    complete_key_rotation,
    create_newcomer,
    execute_proposal,
    read_group_keys,
    read_head,
    read_shard,
)
from tests.cluster.harness import THREE_AGGREGATORS, run_cli, wait_until


def list_inputs(model):
    return {item.member: item.weight for item in model.manifest.inputs}


def add_member(cluster, trainers):
    public_file = create_newcomer(cluster, "member-07", "region-b")
    execute_proposal(cluster, "--add", public_file, "--weight", "member-07", 3)
    cluster.start(*cluster.list_names(member="member-07"))
    trainers.start("member-07")
    inputs = list_inputs(trainers.wait_for_rounds())
    assert (len(inputs), inputs["member-07"]) == (8, 3)
    status = cluster.run_cli("governance", "status", home="member-07")
    assert (status["epoch"], status["parameters"]["governance_threshold"]) == (1, 6)


def remove_member(cluster, trainers):
    execute_proposal(cluster, "--remove", "member-05")
    with pytest.raises(RefusedError):
        cluster.get_client("member-05").get_model()
    trainers.stop("member-05")
    later_round = trainers.wait_for_rounds(1).round_number
    with pytest.raises(RefusedError, match="may not read"):
        read_shard(cluster, "member-05", "storage-0", later_round, MODEL_MEMBER)
    complete_key_rotation(cluster)
    model = trainers.wait_for_rounds()
    assert "member-05" not in list_inputs(model)
    head = read_head(cluster)
    key = head.round_config.get_group_key("models")
    assert (
        key.generation == 1
        and cluster.get_client("member-05").session.keyring.unwrap_secret(
            read_group_keys(cluster, "models")[1]
        )
        is None
    )
    wait_until(
        lambda: (
            cluster.run_cli("storage", "status", expected_status=None)["repair"]["pending_shard_count"] == 0
        )
    )
    for member in cluster.members:
        shards = cluster.run_cli("storage", "locate", "--round", 1, "--member", member)["shards"]
        assert "member-05" not in {shard["member"] for shard in shards}
    cluster.stop(*cluster.list_names(member="member-05"))


def replace_aggregator_in_open_round(cluster, trainers):
    """With a second aggregator down, the round ends only if the new one attests."""
    trainers.stop("member-06")
    wait_until(
        lambda: len(read_head(cluster).state.round.updates) == 6 and is_waiting_for(cluster, "member-06")
    )
    round_number = read_head(cluster).state.round.number
    replaced, stopped, _ = read_head(cluster).config.aggregators
    cluster.kill(f"{replaced}-aggregator", f"{stopped}-aggregator")
    execute_proposal(cluster, "--remove-aggregator", replaced, "--add-aggregator", "member-07")
    cluster.start("member-07-aggregator")
    assert read_head(cluster).state.round.number == round_number
    trainers.start("member-06")
    assert len(list_inputs(cluster.get_client().wait_for_model(round_number, timeout=120))) == 7
    cluster.start(f"{stopped}-aggregator")
    complete_key_rotation(cluster)


def is_waiting_for(cluster, member):
    return read_head(cluster).state.round.find_update(member) is None


def rotate_every_key(cluster, trainers):
    """No process is restarted. The second aggregator is down meanwhile, so the rotated one must attest."""
    before = get_public_keys(read_head(cluster).config.members_by_name["member-07"])
    for key_name in before:
        cluster.run_cli("keys", "rotate", key_name, home="member-07")
    cluster.run_cli("keys", "rotate", "admin", "client", "decryption")
    after = get_public_keys(read_head(cluster).config.members_by_name["member-07"])
    assert len(after) == 9 and set(before.values()).isdisjoint(after.values())
    cluster.kill(f"{read_head(cluster).config.aggregators[0]}-aggregator")
    complete_key_rotation(cluster)
    # With two other validators down, the quorum of 5 needs the rotated one.
    cluster.kill("member-03-validator", "member-04-validator")
    assert "member-07" in list_inputs(trainers.wait_for_rounds())
    for name in cluster.list_names(member="member-07"):
        assert cluster.get_status(name).state == "ready"


def test_consortium_changes_while_rounds_run(create_cluster, tmp_path):
    cluster = create_cluster(7, aggregation=THREE_AGGREGATORS)
    with Trainers(cluster) as trainers:
        trainers.wait_for_rounds(1)
        add_member(cluster, trainers)
        remove_member(cluster, trainers)
        replace_aggregator_in_open_round(cluster, trainers)
        rotate_every_key(cluster, trainers)
    execute_proposal(cluster, "--add", create_newcomer(cluster, "auditor-1"))
    cluster.run_cli("keys", "sync")

    last_round, bundle = read_head(cluster).state.round.number - 1, tmp_path / "bundle"
    options = ("--round", 1, "--last-round", last_round, "--output", bundle)
    cluster.run_cli("audit", "export", *options, home="auditor-1")
    assert run_cli("audit", "verify", bundle, "--genesis", cluster.genesis_path, "--json").json["matches"]
    auditor = cluster.get_client("auditor-1")
    models = {number: auditor.get_model(number) for number in range(last_round + 1)}
    assert set(trainers.models) <= {(number, model.fingerprint) for number, model in models.items()}
    certified = {
        (number, item.member, item.fingerprint)
        for number in models
        for item in models[number].manifest.inputs
    }
    assert certified == {
        (number, item.member, item.fingerprint)
        for number in models
        for item in auditor.get_round(number).updates
    }
    assert [member for _, member, _ in trainers.unknown_outcomes] in ([], ["member-05"])
    assert certified - trainers.unknown_outcomes == {
        (item.round_number, item.member, item.fingerprint)
        for item in trainers.certificates
        if item.round_number <= last_round
    }
    assert auditor.list_evidence() == []
