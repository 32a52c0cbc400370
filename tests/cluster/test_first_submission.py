"""A member's client prepares its first submission while the member trains."""

from tests.cluster.harness import TIMEOUT, wait_until, write_small_layout


def test_first_submission_maps_no_new_buffer(create_cluster, tmp_path):
    cluster = create_cluster(layout=write_small_layout(tmp_path, column_count=2**18))
    client = cluster.get_client("member-00")
    model, buffers = client.get_model(), client.session.buffers
    wait_until(lambda: client.session._connector and client.session._connector.done())
    expected = set(buffers._idle)
    client.submit_update(cluster.create_update("member-00", 1, model), 1, timeout=TIMEOUT)
    wait_until(lambda: set(buffers._idle) >= expected)
    assert set(buffers._idle) == expected
    assert sum(map(len, expected)) >= 4 * cluster.genesis.update_length
