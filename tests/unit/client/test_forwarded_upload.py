"""A forwarded upload whose holders and forwarders fail."""

import asyncio

import pytest

from tests.support.simulated_forwarders import (
    GATEWAY_NODES,
    GEOMETRY,
    SimulatedNodes,
    measure_gateway_upload,
    run_upload,
)


def test_stripes_start_at_the_first_stripe_and_wrap_around():
    nodes = SimulatedNodes()
    assert run_upload(nodes, 30) == list(range(6))
    assert nodes.first_stripes[0] == 30 and nodes.first_stripes[-1] < 30


@pytest.mark.parametrize(("window_seconds", "expected_counts"), [(0.02, range(13, 25)), (0.6, [4])])
def test_only_a_fast_link_gets_many_windows_in_flight(window_seconds, expected_counts):
    nodes, link, waiting, counts = SimulatedNodes(), asyncio.Lock(), [], []
    call = nodes.call

    async def call_through_link(endpoint, request, response_type, body=b"", **options):
        if body:
            waiting.append(request)
            counts.append(len(waiting))
            async with link:
                await asyncio.sleep(window_seconds * len(body) / 2 / GEOMETRY.chunk_bytes)
            waiting.remove(request)
        return await call(endpoint, request, response_type, body, **options)

    nodes.call = call_through_link
    assert run_upload(nodes) == list(range(6))
    assert max(counts) in expected_counts


@pytest.mark.parametrize("fault", ["dead", "silent"])
def test_holder_that_does_not_open_the_upload_is_replaced(fault):
    assert run_upload(SimulatedNodes({2: fault})) == [0, 1, 3, 4, 5, 6]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_holder_that_fails_during_the_upload_lacks_only_the_earlier_stripes(is_restarted):
    def fail_holder(window_count):
        if window_count == 2 and is_restarted:
            del nodes.stripes[2]
        elif window_count == 2:
            nodes.faults[2] = "dead"

    nodes = SimulatedNodes(on_window=fail_holder)
    assert run_upload(nodes) == [0, 1, 3, 4, 5]
    assert GEOMETRY.stripe_count / 2 < len(nodes.stripes[2 if is_restarted else 6]) < GEOMETRY.stripe_count


def test_false_reports_of_failed_holders_replace_none_and_cost_few_tables():
    """Each window takes long enough for the openings that the previous one's report has caused."""
    (nodes := SimulatedNodes(window_seconds=0.6)).false_reports = tuple(range(64))
    assert run_upload(nodes) == list(range(6))
    assert max(nodes.opening_counts.values()) == 5


@pytest.mark.parametrize("stalled_nodes", [GATEWAY_NODES[:1], GATEWAY_NODES[::2]], ids=["node", "member"])
def test_forwarders_that_never_answer_cost_one_hedge_deadline(stalled_nodes):
    seconds = measure_gateway_upload({node.endpoint for node in stalled_nodes}.__contains__)
    assert seconds < measure_gateway_upload() + 5
