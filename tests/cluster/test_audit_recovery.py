"""Audits after damage: models whose shards are gone, and a ledger without a quorum."""

import pytest

from fedvault.audit.verify import verify_export
from tests.cluster.governance_support import execute_proposal
from tests.support import faulty_aggregators
from tests.support.faulty_servers import run_faulty
from tests.support.storage import get_shard_root, list_shard_copies


@pytest.fixture(scope="module", params=[("masked", "clipped_mean"), ("plaintext", "trimmed_mean")], ids=str)
def cluster(create_module_cluster, request):
    """Models 1, 2 and 4 have no shard. Round 2 and later ones have another rule, and model 4 is wrong."""
    privacy, rule = request.param
    cluster = create_module_cluster(aggregation={"privacy": privacy})
    execute_proposal(cluster, "--set", "rule", rule)
    for _ in range(3):
        cluster.run_round()
    with run_faulty(cluster, faulty_aggregators.attest_wrong_model, cluster.list_names("aggregator")):
        cluster.run_round()
    cluster.run_round()
    shard_roots, nodes = (
        [get_shard_root(cluster, number, "") for number in (1, 2, 4)],
        cluster.list_names("storage"),
    )
    cluster.kill(*nodes)
    for shard_root in shard_roots:
        for path in list_shard_copies(cluster, shard_root):
            path.unlink()
    cluster.start(*nodes)
    return cluster


def test_replay_recomputes_unreadable_models_and_uses_them_as_parents(cluster):
    report = cluster.run_cli("audit", "replay", "--round", 1, "--last-round", 3)
    assert (report["matches"], report["warnings"]) == (True, ["a stored model is unreadable"])
    assert [item["is_model_unreadable"] for item in report["rounds"]] == [True, True, False]
    assert cluster.run_cli("audit", "replay", "--round", 3)["matches"]


def test_export_has_the_recomputed_models(cluster, tmp_path):
    cluster.run_cli("audit", "export", "--round", 2, "--output", tmp_path / "bundle")
    assert verify_export(tmp_path / "bundle", cluster.genesis).matches


def test_watch_disputes_a_wrong_model_whose_shards_are_gone_but_not_its_child(cluster):
    results = {
        item["round"]: item["result"]
        for item in cluster.run_cli("audit", "watch", "--once", expected_status=1)
    }
    assert results == dict.fromkeys(range(4), "confirmed") | {4: "disputed", 5: "incomplete"}


def test_retractions_are_unknown_without_a_quorum(cluster, tmp_path):
    validators = cluster.list_names("validator")[:2]
    cluster.kill(*validators)
    try:
        warnings = cluster.run_cli("audit", "replay", "--round", 0)["warnings"]
        cluster.run_cli("audit", "export-certificate", "--round", 3, "--output", tmp_path / "record")
    finally:
        cluster.start(*validators)
    assert warnings == verify_export(tmp_path / "record", cluster.genesis).warnings
    assert len(warnings) == 1 and "unknown, as no quorum" in warnings[0]
