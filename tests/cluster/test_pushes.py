"""Senders push their data chunks to the active aggregators, which pull whatever is missing or wrong."""

import pytest

from fedvault.formats.requests import PushChunks
from tests.cluster.harness import write_sliced_layout
from tests.support.faulty_rounds import MANUAL_CLOSE, ControlledRound
from tests.support.storage import get_gauge


@pytest.fixture(scope="module")
def cluster(create_module_cluster, tmp_path_factory):
    layout = write_sliced_layout(tmp_path_factory.mktemp("layout"), 3)
    return create_module_cluster(layout=layout, rounds=MANUAL_CLOSE)


def count_pushed_slices(cluster):
    return sum(get_gauge(cluster, name, "pushed_slices_total") for name in cluster.list_names("aggregator"))


def test_aggregators_use_pushed_chunks(cluster):
    previous_count = count_pushed_slices(cluster)
    ControlledRound(cluster).finish()
    assert count_pushed_slices(cluster) > previous_count


@pytest.mark.parametrize("fault", ["omitted", "wrong_bytes", "wrong_length"])
def test_aggregators_pull_a_window_with_a_faulty_push(cluster, monkeypatch, fault):
    def inject_fault(call):
        async def call_with_fault(endpoint, request, response_type, **options):
            if isinstance(request, PushChunks) and request.shard_index == 0:
                if fault == "omitted":
                    return None
                options["body"] = bytes(len(options["body"]) + (fault == "wrong_length"))
            return await call(endpoint, request, response_type, **options)

        return call_with_fault

    for member in cluster.members:
        pool = cluster.get_client(member).session.pool
        monkeypatch.setattr(pool, "call", inject_fault(pool.call))
    previous_count = count_pushed_slices(cluster)
    ControlledRound(cluster).finish()
    assert count_pushed_slices(cluster) == previous_count
