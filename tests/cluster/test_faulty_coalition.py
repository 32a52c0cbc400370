"""All layers have their most faulty parties at once: 2 of 7 validators, 4 holders and 2 of 5 aggregators."""

import pytest

from fedvault import Client
from tests.cluster.harness import PRIVACIES, write_sliced_layout
from tests.support import faulty_aggregators as aggregators
from tests.support import faulty_storage as nodes
from tests.support import faulty_validators as validators
from tests.support.faulty_rounds import ControlledRound
from tests.support.faulty_servers import run_faulty

MEMBERS = [f"member-{index:02}" for index in range(7)]
FAULTY_MEMBERS = MEMBERS[:2]


@pytest.fixture(scope="module", params=PRIVACIES)
def cluster(create_module_cluster, tmp_path_factory, request):
    """Every node holds a shard of every blob."""
    return create_module_cluster(
        [{"name": name, "region": f"region-{name}", "storage_nodes": 2} for name in MEMBERS],
        storage={"data_shards": 10, "parity_shards": 4},
        layout=write_sliced_layout(tmp_path_factory.mktemp("layout"), 11),
        aggregation={"aggregators": MEMBERS[:5], "threshold": 3, "privacy": request.param},
    )


@pytest.mark.parametrize(
    ("validator_behavior", "node_behavior", "aggregator_behavior"),
    [
        (validators.name_wrong_holders, nodes.send_wrong_bytes, aggregators.report_unreadable_inputs),
        (validators.censor_records, nodes.discard_shards, aggregators.report_wrong_measurements),
        (validators.mutate_replies, nodes.send_wrong_table, aggregators.stop_after_measuring),
        (validators.report_not_found, nodes.report_corruption, aggregators.stay_silent),
    ],
)
def test_correct_model_is_certified_and_confirmed(
    cluster, validator_behavior, node_behavior, aggregator_behavior
):
    def run_role(role, behavior):
        names = [name for member in FAULTY_MEMBERS for name in cluster.list_names(role, member)]
        return run_faulty(cluster, behavior, names)

    current = ControlledRound(cluster)
    with (
        run_role("aggregator", aggregator_behavior),
        run_role("storage", node_behavior),
        run_role("validator", validator_behavior),
    ):
        current.scale_update(FAULTY_MEMBERS[0], 100)
        current.submit_updates()
        current.check_model()
        with Client(cluster.get_home()) as client:
            for member in MEMBERS:
                expected = cluster.compute_adapter_fingerprint(current.updates[member], member)
                assert cluster.read_adapter_fingerprint(current.number, member, client) == expected
        cluster.run_cli("audit", "watch", "--once", "--first-round", current.number)
    assert [item.result for item in current.auditor.get_round(current.number).audits] == ["confirmed"]
    assert current.list_evidence() == []
