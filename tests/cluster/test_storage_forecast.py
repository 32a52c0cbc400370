"""The forecast against the round in which `submit` really fails with `no_capacity`."""

import pytest
from prometheus_client.parser import text_string_to_metric_families

from fedvault.client.queries.storage_forecast import fetch_forecast
from fedvault.errors import UnavailableError
from fedvault.monitor.metrics import format_metrics
from fedvault.monitor.observer import Observer
from fedvault.monitor.server_sections import render_storage
from tests.cluster.harness import TIMEOUT

MAX_ROUND_COUNT = 40


def fetch_full_round(cluster):
    client = cluster.get_client()
    return client.run(fetch_forecast(client.session), TIMEOUT).full_rounds["default"]


@pytest.mark.parametrize(
    ("node_counts", "capacity_bytes"), [([2, 2, 2, 2], 650_000), ([1, 2, 2, 4], 1_300_000)], ids=str
)
def test_forecast_names_the_round_that_does_not_fit(create_cluster, node_counts, capacity_bytes):
    members = [
        {"name": f"member-0{index}", "storage_nodes": count} for index, count in enumerate(node_counts)
    ]
    cluster = create_cluster(members, storage={"node_capacity_bytes": capacity_bytes})
    cluster.run_round()
    cluster.run_round()

    forecast = cluster.run_cli("storage", "status")["forecast"]
    full_rounds = [forecast["full_rounds"]["default"]]
    assert forecast["is_imminent"] and full_rounds[0] > 5

    async def observe():
        return await Observer(cluster.get_client().session, TIMEOUT, TIMEOUT).get_observation()

    observation = cluster.get_client().run(observe(), 3 * TIMEOUT)
    samples = {
        (sample.name, sample.labels.get("condition")): sample.value
        for family in text_string_to_metric_families(format_metrics(observation, {}).decode())
        for sample in family.samples
    }
    assert samples["fedvault_problem", "store_filling_up"] == 1
    assert samples["fedvault_store_remaining_seconds", None] == observation.forecast.remaining_seconds > 0
    text = f"in round {observation.forecast.full_rounds['default']}"
    assert text in "".join(render_storage(observation).itertext())
    findings = cluster.run_cli("doctor", expected_status=None)["findings"]
    assert [item["level"] for item in findings if item["condition"] == "store_filling_up"] == ["warning"]

    with pytest.raises(UnavailableError) as caught:
        for _ in range(MAX_ROUND_COUNT):
            cluster.run_round()
            full_rounds.append(fetch_full_round(cluster))
    failed_round = cluster.get_client().get_model().next_round
    assert caught.value.code == "no_capacity"
    assert all(failed_round - 2 <= number <= failed_round + 1 for number in full_rounds)
    assert fetch_full_round(cluster) == failed_round
