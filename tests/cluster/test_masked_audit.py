"""Replays, exports and the continuous audit of masked rounds, and who may read a masked update."""

import pytest

from fedvault import RefusedError
from fedvault.aggregation.partitions import plan_partitions
from fedvault.audit.online.watch import Finding, sign_result
from fedvault.formats import requests
from fedvault.services.aggregator.round_workers import RoundWorkers
from tests.cluster.access_support import get_error_code
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, run_cli, wait_until, write_sliced_layout
from tests.cluster.task_support import MASKABLE_MODEL, create_task
from tests.support import faulty_aggregators, independent_verifier
from tests.support.faulty_rounds import MANUAL_CLOSE
from tests.support.faulty_servers import record_fault, run_faulty, wrap_method
from tests.support.masked_rounds import MASKED, MaskedRound
from tests.support.storage import (
    get_shard_root,
    list_shard_copies,
    load_key,
    locate_shards,
    set_node_states,
    wait_for_full_redundancy,
)

REPLAYER, VICTIM = "member-01", "member-06"


def forge_projection(member):
    """A behavior of a faulty aggregator: report another projection of its slices of that member's update."""

    @wrap_method(RoundWorkers, "project_update")
    async def project_update(original, workers, indexes, update, challenge):
        projections = await original(workers, indexes, update, challenge)
        if update[0] != member:
            return projections
        record_fault()
        return {index: projection[::-1] for index, projection in projections.items()}


@pytest.fixture(scope="module")
def cluster(create_module_cluster, tmp_path_factory):
    """Each of the seven slices has another committee of five."""
    return create_module_cluster(
        7,
        storage_nodes=1,
        layout=write_sliced_layout(tmp_path_factory.mktemp("layout"), 7),
        aggregation=MASKED | {"aggregators": "members", "threshold": 3, "replayer": REPLAYER},
        rounds=MANUAL_CLOSE,
    )


def watch_round(cluster, number, home=REPLAYER, expected_status=0):
    options = {"home": home, "expected_status": expected_status}
    (result,) = cluster.run_cli("audit", "watch", "--once", "--first-round", number, **options)
    return result


def verify_export(cluster, path, expected_status=0):
    command = "audit", "verify", path, "--genesis", cluster.genesis_path, "--json"
    return run_cli(*command, expected_status=expected_status).json


def test_participant_and_auditor_replay_and_export_the_same_rounds(cluster, tmp_path):
    first = MaskedRound(cluster)
    fingerprints = {first.number: first.finish().fingerprint}
    second = MaskedRound(cluster)
    projected = second.compute_words(VICTIM)
    second.craft_update(VICTIM, projected + 2**20, projected).submit_record()
    second.submit_updates(cluster.members[:5])
    second.close()
    model = second.check_model(cluster.members[:5], {VICTIM: "projection_mismatch"})
    fingerprints[second.number] = model.fingerprint
    rounds = "--round", first.number, "--last-round", second.number
    replayed = cluster.run_cli("audit", "replay", *rounds, home="member-04")
    assert (
        replayed["matches"]
        and {item["round"]: item["fingerprint"] for item in replayed["rounds"]} == fingerprints
    )
    assert replayed["rounds"][1]["excluded"] == [
        {"member": VICTIM, "reason": "projection_mismatch", "status": "verified"}
    ]
    assert cluster.run_cli("audit", "replay", *rounds)["rounds"] == replayed["rounds"]
    cluster.run_cli("audit", "export", *rounds, "--output", tmp_path / "bundle", home="member-04")
    assert verify_export(cluster, tmp_path / "bundle")["rounds"] == replayed["rounds"]
    assert independent_verifier.verify_bundle(tmp_path / "bundle", cluster.genesis_path) == fingerprints
    assert f"masked update of `{VICTIM}`" in (tmp_path / "bundle" / "README.md").read_text()


def test_proof_has_each_confirmation_and_no_tensor(cluster, tmp_path):
    model = MaskedRound(cluster).finish()
    for home in (REPLAYER, "auditor-0"):
        assert watch_round(cluster, model.round_number, home)["result"] == "confirmed"
    options = "--round", model.round_number, "--proof-only", "--output", tmp_path / "proof"
    cluster.run_cli("audit", "export", *options, home="member-04")
    assert sorted(path.name for path in (tmp_path / "proof").iterdir()) == [
        "README.md",
        "blocks.bin",
        "proof.bin",
    ]
    report = verify_export(cluster, tmp_path / "proof")
    assert report["matches"] is None and "nothing was recomputed" in report["warnings"][0]
    assert [
        (item["auditor"], item["result"], item["fingerprint"]) for item in report["rounds"][0]["audits"]
    ] == [(name, "confirmed", model.fingerprint) for name in (REPLAYER, "auditor-0")]


def test_only_the_replayer_among_the_members_signs_results(cluster):
    number, client = MaskedRound(cluster).finish().round_number, cluster.get_client("member-02")
    error = cluster.run_cli("audit", "watch", "--once", home="member-02", expected_status=3)
    assert "not an active auditor or a task's replayer" in error["message"]
    with pytest.raises(RefusedError, match="'member-02' is not an active auditor"):
        client.run(sign_result(client.session, "default", number, Finding("confirmed")), TIMEOUT)


def test_suspects_rest_only_on_norms(cluster):
    current = MaskedRound(cluster)
    current.scale_update(VICTIM, 1.9)
    current.finish()
    command = "audit", "suspects", "--round", current.number, "--home", cluster.get_home("member-04")
    report = run_cli(*command, "--json").json
    assert [(item["member"], item["agreement"]) for item in report["suspects"]] == [(VICTIM, None)]
    assert "scores rest only on the declared norms" in run_cli(*command).stdout


@pytest.mark.parametrize("forgery", ["measurement", "sum"])
def test_replay_detects_lying_committee(cluster, tmp_path, forgery):
    """The liars are the active members of one committee, and a minority of the first one."""
    current = MaskedRound(cluster)
    first, *partitions = plan_partitions(cluster.genesis, current.head.config)
    liars = next(
        names
        for item in partitions
        if len((names := {machine.organization for machine in item.committee[:3]}) & first.organizations) < 3
    )
    behavior = (
        (forge_projection, VICTIM) if forgery == "measurement" else (faulty_aggregators.attest_wrong_sum,)
    )
    with run_faulty(cluster, behavior[0], [f"{name}-aggregator" for name in sorted(liars)], *behavior[1:]):
        current.submit_updates()
        current.close()
        model = current.auditor.wait_for_model(current.number, TIMEOUT)
    assert [item.member for item in model.manifest.excluded] == [VICTIM] * (forgery == "measurement")
    result = watch_round(cluster, current.number, expected_status=1)
    assert (result["auditor"], result["result"]) == (REPLAYER, "disputed")
    if forgery == "measurement":
        assert (
            f"{VICTIM!r} in round {current.number} is valid, but the manifest has it as proj"
            in result["detail"]
        )
        assert "of the first committee signed that decision" in result["detail"]
    else:
        committee = result["detail"].partition("of the committee ")[2].partition(";")[0].split(", ")
        assert len(committee) == 5 and liars <= set(committee)
    assert [item.auditor for item in cluster.get_client("member-04").get_model().disputes] == [REPLAYER]
    cluster.run_cli("audit", "export", "--round", model.round_number, "--output", tmp_path / "bundle")
    assert verify_export(cluster, tmp_path / "bundle", 1)["message"].startswith(result["detail"])
    execute_proposal(cluster, "--rollback", current.parent.round_number)


def test_masked_update_is_served_only_to_its_tasks_participants_and_auditors(create_cluster):
    members = [{"name": f"member-{index:02}"} for index in range(5)] + [
        {"name": "host", "roles": ["storage"]}
    ]
    cluster = create_cluster(members, aggregation=MASKED)
    participants = [argument for index in range(4) for argument in ("--participant", f"member-{index:02}")]
    create_task(cluster, "second", *participants, model=MASKABLE_MODEL)
    number = cluster.run_round([f"member-{index:02}" for index in range(4)], "second").round_number
    auditor = cluster.get_client(task="second")
    located = auditor.run(auditor.session.ledger.find_record(number, "member-00"), TIMEOUT)
    read = requests.ReadShard(located.proof.record.signed.statement.blob, 0, 0, 1, True)
    holder = cluster.genesis.config.nodes[located.holders[0]].endpoint
    for name, key_name in (
        ("member-04", "client"),
        ("host", "client"),
        ("inspector-0", "client"),
        ("inspector-0", "inspector"),
    ):
        assert get_error_code(load_key(cluster, name, key_name), holder, read) == "unauthorized", (
            name,
            key_name,
        )
    expected = auditor.get_update(number, "member-00").payload
    assert cluster.get_client("member-03", "second").get_update(number, "member-00").payload == expected


@pytest.mark.plaintext("it masks an existing task")
def test_participant_reads_no_plaintext_update_of_a_task_that_became_masked(create_cluster):
    """The nodes restart, so they take the first masked round from their databases."""
    cluster = create_cluster(aggregation={"inspectors": ["inspector-0"]})
    plaintext_number = cluster.run_round().round_number
    execute_proposal(cluster, "--privacy", "masked", "--set", "replayer", REPLAYER)
    while (model := cluster.run_round()).manifest.privacy != "masked":
        assert model.round_number <= plaintext_number + 1
    cluster.restart(*cluster.list_names("storage"))
    auditor, key = cluster.get_client(), load_key(cluster, REPLAYER, "client")
    for number, expected in ((model.round_number - 1, "unauthorized"), (model.round_number, None)):
        located = auditor.run(auditor.session.ledger.find_record(number, "member-00"), TIMEOUT)
        read = requests.ReadShard(located.proof.record.signed.statement.blob, 0, 0, 0, True)
        assert (
            get_error_code(key, cluster.genesis.config.nodes[located.holders[0]].endpoint, read) == expected
        )
    assert watch_round(cluster, 0)["round"] == model.round_number


def test_masked_update_is_repaired_and_erased(create_cluster, tmp_path):
    cluster = create_cluster(aggregation=MASKED, allow_erasure=True)
    number, sender = cluster.run_round().round_number, "member-01"
    lost, expected = (
        locate_shards(cluster, number, sender)[0],
        cluster.get_client().get_update(number, sender),
    )
    cluster.kill(lost)
    set_node_states(cluster, [lost], "lost")
    wait_for_full_redundancy(cluster)
    assert lost not in locate_shards(cluster, number, sender)
    options = "--round", number, "--member", sender, "--output", tmp_path / "update"
    cluster.run_cli("update", "get", *options, home="member-02")
    assert (tmp_path / "update").read_bytes() == expected.payload
    root = get_shard_root(cluster, number, sender)
    execute_proposal(cluster, "--erase", number, sender)
    wait_until(lambda: not list_shard_copies(cluster, root, set(cluster.list_names("storage")) - {lost}))
    assert cluster.run_cli("audit", "replay", "--round", number)["rounds"][0]["outcome"] == "erased_input"
    text = run_cli("audit", "replay", "--round", number, "--home", cluster.get_home("member-02")).stdout
    assert text.count("reason: ") + text.count("Reason: ") == 1 and "Revoked member" not in text
    assert "It may not concern each one" in text
