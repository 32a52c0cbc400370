"""The upload of a model by an aggregator that gets no further report from its peers."""

import time

import pytest

from fedvault.errors import RefusedError, UnavailableError
from tests.support.governance import create_key_rotation
from tests.support.model_publication import Publication, list_pull_requests
from tests.support.virtual_time import run_in_virtual_time


def test_publisher_without_approvals_returns_to_the_default_holders():
    current = Publication()
    config, default_receipts = current.head.config, current.consortium.create_model(current.head).receipts
    for node in config.node_owners[default_receipts[0].node_id].storage_nodes:
        current.uploads.record_failure(node.endpoint)
    call_node, failed_endpoints = current.call, set()

    async def fail_once(endpoint, *arguments, **options):
        if current.uploads.health.has_failed(endpoint, time.monotonic()) and endpoint not in failed_endpoints:
            failed_endpoints.add(endpoint)
            raise UnavailableError("the connection was reset")
        return await call_node(endpoint, *arguments, **options)

    current.call = fail_once
    current.certify_model()
    assert current.ledger.head.block.records[0].receipts == default_receipts


def test_retry_after_failed_requests_asks_only_the_default_holders():
    """Their pulls are still running, and another node would start a new one."""
    current, endpoints = Publication(), set()
    config, default_receipts = current.head.config, current.consortium.create_model(current.head).receipts
    publisher, call_node = current.create_publisher(), current.call

    async def record_call(endpoint, *arguments, **options):
        endpoints.add(endpoint)
        return await call_node(endpoint, *arguments, **options)

    async def certify_twice():
        current.refusal = UnavailableError("no reply", "timeout")
        with pytest.raises(UnavailableError):
            await publisher.certify_model(current.table)
        current.refusal, current.call = None, record_call
        await publisher.certify_model(current.table)

    current.uploads.health.is_suspect = lambda peer, _: (
        peer == config.nodes[default_receipts[0].node_id].endpoint
    )
    run_in_virtual_time(certify_twice())
    assert endpoints == {config.nodes[receipt.node_id].endpoint for receipt in default_receipts}


def test_refusal_ends_the_upload_once_an_attester_has_replaced_its_key():
    current = Publication()
    attester = min(
        {item.member for item in current.table.attested.attestations} - {current.machine.organization}
    )
    current.commit(create_key_rotation(current.consortium, current.head, attester, "aggregator"))
    current.refusal = RefusedError("a node's refusal")
    with pytest.raises(RefusedError, match=f"ATTESTATION signature of '{attester}'"):
        current.certify_model()


def test_each_model_shard_is_requested_once_on_undeclared_slow_links():
    """The aggregators send 0.5 Mbit/s each. Shard 0 is early, and the others outlast a transfer's timeout."""
    assert sorted(index for _, index in list_pull_requests([21, 210, 210])) == [0, 1, 2]


def test_holder_that_only_claims_progress_is_replaced_once_most_have_finished():
    time, index = list_pull_requests([3, 3, 10**4])[3]
    assert index == 2 and 3 < time < 5


def test_tolerated_liars_that_hold_most_shards_of_a_narrow_code_are_replaced():
    requests = list_pull_requests([3, 3, *4 * [10**4]], member_count=12, parity_shards=4)
    assert {index for time, index in requests if 3 < time < 5} == {2, 3, 4, 5}


def test_holders_that_receive_nothing_are_replaced_although_most_are_unfinished():
    requests = list_pull_requests([1, 10**4, 10**4], progress_seconds=5)
    assert {index for time, index in requests if 5 < time < 20} == {1, 2}
