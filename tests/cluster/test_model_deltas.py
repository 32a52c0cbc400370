"""A member that holds the parent downloads a masked round's delta, and depends on no delta."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest

from fedvault import Client
from fedvault.client.queries import outcomes
from fedvault.coordination import jobs
from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.model_requests import ReadModelDelta
from fedvault.services.aggregator import model_spool
from fedvault.services.aggregator.distribution import ModelServer
from fedvault.services.storage.models.relay import Relay
from fedvault.shards.cipher import BlobCipher, count_encrypted_delta_bytes
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, wait_until, write_sliced_layout, write_small_layout
from tests.support import independent_verifier
from tests.support.access_logs import read_events
from tests.support.faulty_aggregators import hold_jobs, stall_call
from tests.support.faulty_rounds import ControlledRound
from tests.support.faulty_servers import count_faults, record_fault, run_faulty, wrap_method
from tests.support.faulty_storage import stall_relay
from tests.support.storage import call_endpoint, get_endpoint

READER = "member-03"
# A delta has 16 of 32 bits, and a step for every 256 values. The slack is for a duplicate read.
MAX_DELTA_FRACTION = 0.8


@pytest.fixture(scope="module")
def cluster(create_module_cluster, tmp_path_factory):
    layout = write_sliced_layout(tmp_path_factory.mktemp("layout"), 12)
    return create_module_cluster(layout=layout, aggregation={"privacy": "masked", "aggregators": "members"})


@pytest.fixture(scope="module")
def relay_cluster(create_module_cluster, tmp_path_factory):
    layout = write_small_layout(tmp_path_factory.mktemp("layout"), column_count=70_000)
    aggregation = {"privacy": "masked", "aggregators": ["member-00"], "threshold": 1}
    return create_module_cluster(layout=layout, aggregation=aggregation)


def list_cached_paths(cluster):
    return sorted((cluster.get_home(READER) / "cache" / "models").iterdir())


def read_model(cluster, read=Client.get_model):
    """Return a new client's model, and the downloaded fraction of its length."""
    with Client(cluster.get_home(READER)) as client:
        model = read(client, timeout=TIMEOUT)
        byte_count = client.session.pool.count_received_bytes()
    assert model.payload == cluster.get_client().get_model(model.round_number).payload
    return model, byte_count / len(model.payload)


def submit_updates(cluster):
    """Return the round, once the reader's home has finished writing its parent."""
    current = ControlledRound(cluster)
    read_model(cluster)
    current.submit_updates()
    return current


def run_round(cluster):
    current = submit_updates(cluster)
    return current.auditor.wait_for_model(current.number, timeout=TIMEOUT)


@contextmanager
def wait_during_round(cluster):
    """Yield the round's number, and the future of a `read_model` that starts before the last update."""
    current = ControlledRound(cluster)
    read_model(cluster)
    current.submit_updates(cluster.members[1:])
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(
            read_model, cluster, lambda client, timeout: client.wait_for_model(current.number, timeout)
        )
        current.submit_updates(cluster.members[:1])
        yield current.number, result


def list_request_kinds(cluster, round_number):
    events = read_events(cluster, "read", organization=READER, key="client", round=round_number, blob="model")
    return {event["request"] for event in events}


@contextmanager
def hold_certification(cluster, directory):
    """Yield a function that waits for a predicate and for the attestation, and then lets the round end."""
    path, names = directory / jobs.CertifyModel.__name__, cluster.list_names("aggregator")

    def release_after(predicate):
        try:
            wait_until(lambda: count_faults(cluster, *names) > fault_count and predicate())
        finally:
            path.unlink()

    path.touch()
    with run_faulty(cluster, hold_jobs, names, directory):
        fault_count = count_faults(cluster, *names)
        yield release_after


def test_waiting_member_downloads_the_delta_before_the_certification(cluster, tmp_path):
    with (
        hold_certification(cluster, tmp_path) as release_after,
        wait_during_round(cluster) as (number, result),
    ):
        release_after(lambda: list_request_kinds(cluster, number) and not result.done())
        assert 0.5 < result.result()[1] < MAX_DELTA_FRACTION
    assert list_request_kinds(cluster, number) == {"read_model_delta"}


def test_member_outside_the_input_set_needs_no_query_after_the_certification(cluster, tmp_path, monkeypatch):
    client = cluster.get_client(READER)
    with hold_certification(cluster, tmp_path) as release_after, ThreadPoolExecutor(1) as executor:
        current = ControlledRound(cluster)
        current.submit_updates([READER])
        client.revoke_update(current.number, "test", timeout=TIMEOUT)
        monkeypatch.setattr(outcomes, "get_round_state", get_open_round_state)
        result = executor.submit(client.wait_for_model, current.number, TIMEOUT)
        current.submit_updates(cluster.members[:3])
        release_after(lambda: list_request_kinds(cluster, current.number))
        assert [item.state for item in result.result().outcomes] == ["revoked"]


async def get_open_round_state(ledger, head, round_number):
    assert head.state.round.number == round_number, "the state of an ended round needs a query"
    return head.state.round


def test_member_that_arrives_after_the_certification_downloads_the_delta(cluster):
    expected = run_round(cluster)
    model, fraction = read_model(cluster)
    assert model.fingerprint == expected.fingerprint and 0.5 < fraction < MAX_DELTA_FRACTION
    assert [path.name for path in list_cached_paths(cluster)] == [f"default.{model.fingerprint}"]


def test_new_process_downloads_no_parent(cluster, tmp_path):
    number = run_round(cluster).round_number
    parent, _ = read_model(cluster)
    assert read_model(cluster)[1] == 0
    cluster.run_cli("model", "get", "--output", tmp_path / "global", home=READER)
    assert (tmp_path / "global" / "adapter_model.safetensors").read_bytes() == parent.payload
    with Client(cluster.get_home(READER)) as client:
        client.submit_update(cluster.create_update(READER, number + 1), number + 1, timeout=TIMEOUT)
        assert client.session.pool.count_received_bytes() == 0
    cluster.run_round(cluster.members[:3])
    assert list_request_kinds(cluster, number) == {"read_model_delta"}


def test_read_by_round_number_is_no_cache_hit(cluster):
    number = read_model(cluster)[0].round_number
    assert read_model(cluster, lambda client, timeout: client.get_model(number, timeout=timeout))[1] >= 1


def test_change_of_the_tensors_in_place_keeps_the_next_delta_usable(cluster):
    run_round(cluster)
    with Client(cluster.get_home(READER)) as client:
        for values in client.get_model(timeout=TIMEOUT).tensors.values():
            values += 1
        model = cluster.run_round()
        byte_count = client.session.pool.count_received_bytes()
        assert client.get_model(timeout=TIMEOUT).payload == model.payload
        assert client.session.pool.count_received_bytes() - byte_count < MAX_DELTA_FRACTION * len(
            model.payload
        )


@pytest.mark.parametrize("damage", ["deleted", "truncated", "changed", "outdated"])
def test_member_without_the_parent_reads_the_whole_model(cluster, damage):
    read_model(cluster)
    (path,) = list_cached_paths(cluster)
    data = path.read_bytes()
    for _ in range(1 + (damage == "outdated")):
        expected = run_round(cluster)
    for item in list_cached_paths(cluster):
        item.unlink()
    if damage != "deleted":
        changed = data[:-1] + bytes([data[-1] ^ 1])
        path.write_bytes({"truncated": data[:4096], "changed": changed, "outdated": data}[damage])
    model, fraction = read_model(cluster)
    assert model.fingerprint == expected.fingerprint and fraction >= 1
    assert [path.read_bytes() for path in list_cached_paths(cluster)] == [model.payload]


def send_wrong_deltas():
    """They have a correct encryption, so only the slice's hash shows the fault."""

    @wrap_method(BlobCipher, "encrypt_delta")
    def encrypt_delta(original, cipher, index, delta):
        record_fault()
        return original(cipher, index, bytes(len(delta)))


def refuse_deltas():
    @wrap_method(ModelServer, "read_slice")
    async def read_slice(original, server, peer, request):
        record_fault()
        raise RefusedError("refused", "not_found")


def stall_deltas():
    ModelServer.read_slice = stall_call


@pytest.mark.parametrize("behavior", [send_wrong_deltas, refuse_deltas, stall_deltas])
@pytest.mark.parametrize("faulty_count", [1, 4])
def test_faulty_aggregators_cost_only_time(cluster, behavior, faulty_count):
    names = cluster.list_names("aggregator")[-faulty_count:]
    with run_faulty(cluster, behavior, names), wait_during_round(cluster) as (number, result):
        assert result.result()[0].round_number == number
    assert ("read_shard" in list_request_kinds(cluster, number)) == (faulty_count == 4)


def spool_slices():
    model_spool.MAX_MEMORY_BYTES = 0

    @wrap_method(model_spool.SpoolFile, "read_bytes")
    def read_bytes(original, *arguments):
        record_fault()
        return original(*arguments)


def test_aggregators_serve_deltas_shards_and_their_next_parent_from_the_disk(cluster):
    with run_faulty(cluster, spool_slices, cluster.list_names("aggregator")):
        for _ in range(2):
            with wait_during_round(cluster) as (_, result):
                assert 0.5 < result.result()[1] < MAX_DELTA_FRACTION


def test_member_reads_from_the_holders_once_the_aggregators_have_lost_the_delta(cluster):
    expected, names = run_round(cluster), cluster.list_names("aggregator")
    cluster.kill(*names)
    try:
        assert read_model(cluster)[0].fingerprint == expected.fingerprint
    finally:
        cluster.start(*names)


def test_8_bit_delta_applies_from_the_next_round_and_is_replayed(create_cluster, tmp_path):
    cluster = create_cluster(layout=write_sliced_layout(tmp_path, 8), aggregation={"privacy": "masked"})
    execute_proposal(cluster, "--set", "delta_bits", "8")
    with wait_during_round(cluster) as (first_number, result):
        assert 0.5 < result.result()[1] < MAX_DELTA_FRACTION
    with wait_during_round(cluster) as (number, result):
        model, fraction = result.result()
        assert 0.25 < fraction < MAX_DELTA_FRACTION / 2
    rounds = "--round", first_number, "--last-round", number
    assert cluster.run_cli("audit", "replay", *rounds)["matches"]
    cluster.run_cli("audit", "export", "--round", number, "--output", tmp_path / "bundle")
    expected = {number: model.fingerprint}
    assert independent_verifier.verify_bundle(tmp_path / "bundle", cluster.genesis_path) == expected


def test_large_task_that_a_proposal_creates_or_masks_has_8_delta_bits(create_cluster, tmp_path):
    cluster, options = create_cluster(), ("--layout", write_small_layout(tmp_path, 2**19), "--accept-risks")
    execute_proposal(cluster, "--create-task", "created", *options)
    execute_proposal(cluster, "--create-task", "converted", "--privacy", "plaintext", *options)
    execute_proposal(cluster, "--task", "converted", "--privacy", "masked")
    client = cluster.get_client()
    tasks = client.run(client.session.ledger.read_barrier(), TIMEOUT).config.list_tasks()
    delta_bits = {item.task.name: item.rounds.delta_bits for item in tasks}
    assert delta_bits == {"default": 16, "created": 8, "converted": 8}


def test_member_that_arrives_after_a_change_of_delta_bits_reads_the_whole_model(create_cluster, tmp_path):
    aggregation = {"privacy": "masked", "delta_bits": 8}
    cluster = create_cluster(layout=write_sliced_layout(tmp_path, 8), aggregation=aggregation)
    execute_proposal(cluster, "--set", "delta_bits", "16")
    expected = run_round(cluster)
    model, fraction = read_model(cluster)
    assert model.fingerprint == expected.fingerprint and fraction >= 1


def test_relays_forward_the_delta_as_ciphertext(relay_cluster):
    cluster, shape = relay_cluster, relay_cluster.genesis.model_shape
    with wait_during_round(cluster) as (number, result):
        assert 0.5 < result.result()[1] < MAX_DELTA_FRACTION
    nodes = cluster.list_names("storage")
    assert read_events(cluster, "read", *nodes, organization=READER, round=number, request="read_model_delta")
    assert not read_events(cluster, "read", round=number, request="read_model_slice")
    body = memoryview(bytearray(count_encrypted_delta_bytes(shape, 0, 16)))
    endpoint = cluster.genesis.config.active_aggregators["member-00"].endpoint
    call_endpoint(
        cluster, (READER, "client"), ReadModelDelta(number, 0), object, endpoint, TIMEOUT, into=body
    )
    # In plaintext, the high bytes of the steps and codes have few different values.
    assert len(set(body[35:544:4])) > 64


def test_relays_fetch_whole_slices_for_a_reader_without_the_parent(relay_cluster, tmp_path):
    cluster, nodes = relay_cluster, relay_cluster.list_names("storage")
    with hold_certification(cluster, tmp_path) as release_after, ThreadPoolExecutor(1) as executor:
        current = submit_updates(cluster)
        # An auditor keeps no model.
        result = executor.submit(current.auditor.wait_for_model, current.number, TIMEOUT)
        expected = {"organization": "auditor-0", "round": current.number}
        release_after(lambda: read_events(cluster, "read", *nodes, request="read_model_slice", **expected))
        result.result()
    assert not read_events(cluster, "read", request="read_shard", **expected)


def corrupt_relayed_deltas():
    @wrap_method(Relay, "read_slice")
    async def read_slice(original, *arguments):
        reply = await original(*arguments)
        record_fault()
        return reply._replace(body=bytes(len(reply.body)))


def test_aggregators_replace_relays_that_corrupt_the_delta(relay_cluster):
    cluster = relay_cluster
    with (
        run_faulty(cluster, corrupt_relayed_deltas, cluster.list_names("storage")),
        wait_during_round(cluster) as (number, result),
    ):
        result.result()
    assert list_request_kinds(cluster, number) == {"read_model_delta"}


@pytest.mark.parametrize("fault", ["kill", "pause", "stall"])
def test_delta_arrives_despite_a_failed_relay(relay_cluster, fault):
    cluster, relay = relay_cluster, "member-01-storage-0"
    with ExitStack() as stack:
        if fault == "stall":
            stack.enter_context(run_faulty(cluster, stall_relay, [relay]))
        else:
            getattr(cluster, fault)(relay)
            stack.callback(cluster.restart, relay)
        with wait_during_round(cluster) as (number, result):
            result.result()
    assert list_request_kinds(cluster, number) == {"read_model_delta"}


def test_delta_is_served_only_after_the_decision_and_only_to_readers_and_relays(relay_cluster):
    cluster, current = relay_cluster, ControlledRound(relay_cluster)
    body = memoryview(bytearray(count_encrypted_delta_bytes(cluster.genesis.model_shape, 0, 16)))
    aggregator = cluster.genesis.config.active_aggregators["member-00"].endpoint
    relay = get_endpoint(cluster, "member-01-storage-0")

    def read_error_code(endpoint, key_name, timeout=TIMEOUT):
        request = ReadModelDelta(current.number, 0)
        try:
            call_endpoint(cluster, (READER, key_name), request, object, endpoint, timeout, into=body)
        except FedvaultError as error:
            return error.code

    current.submit_updates(cluster.members[1:])
    assert all(read_error_code(endpoint, "client", timeout=0.5) for endpoint in (aggregator, relay))
    current.submit_updates(cluster.members[:1])
    current.check_model()
    for endpoint, expected in ((aggregator, {"client", "storage-0"}), (relay, {"client"})):
        for key_name in ("client", "admin", "validator", "storage-0", "aggregator"):
            assert (read_error_code(endpoint, key_name) == "unauthorized") == (key_name not in expected)
    assert read_error_code(aggregator, "client") is None
