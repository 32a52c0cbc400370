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


def test_each_shard_is_requested_once_while_the_declared_links_send_it():
    """The 3 active aggregators send half of their declared rate."""
    requests = list_pull_requests(5, lambda mbit: mbit / 1.5)
    assert sorted(shard_index for shard_index, _ in requests) == [0, 1, 2]


def test_declarations_below_the_aggregator_threshold_extend_no_request():
    requests = list_pull_requests(2, lambda _: 10)
    assert len(requests) > 3, "no request was hedged"
    assert {timeout for _, timeout in requests} == {
        timeout for _, timeout in list_pull_requests(0, lambda _: 10)
    }
