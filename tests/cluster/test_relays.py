"""Members read a new model through relays, and depend on none of them."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from fedvault import Client
from fedvault.coordination import jobs
from fedvault.errors import FedvaultError
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader
from fedvault.formats.encoding import Tag
from fedvault.formats.model_requests import ExpectModel, GetModelTable, ReadModelShard, ReadModelSlice
from fedvault.formats.statements import MemberSignature
from fedvault.ledger.storage.model_holders import ModelHolders
from fedvault.services.aggregator.distribution import ModelServer
from fedvault.shards.geometry import Geometry
from fedvault.transfers.model_routes import ModelRoutes
from tests.cluster.harness import TIMEOUT, wait_until, write_small_layout
from tests.support import faulty_aggregators, faulty_storage
from tests.support.access_logs import read_events
from tests.support.faulty_rounds import ControlledRound
from tests.support.faulty_servers import count_faults, record_fault, run_faulty, start_faulty, wrap_method
from tests.support.storage import call_endpoint, get_endpoint, get_gauge, load_key

pytestmark = pytest.mark.plaintext("relays of whole slices; test_model_deltas.py has those of masked rounds")

AGGREGATOR, READER = "member-00-aggregator", "member-03"
RELAY, *OTHER_RELAYS = RELAYS = [
    f"member-0{member}-storage-{node}" for member in (1, 2, 3) for node in (0, 1)
]


@pytest.fixture(scope="module")
def cluster(create_module_cluster, tmp_path_factory):
    """The smallest consortium that has relays: one aggregator, and a model of 2 MB."""
    layout = write_small_layout(tmp_path_factory.mktemp("layout"), column_count=70_000)
    cluster = create_module_cluster(layout=layout, aggregation={"aggregators": ["member-00"], "threshold": 1})
    assert get_routes(cluster).relays == [get_endpoint(cluster, name) for name in RELAYS]
    start_faulty(cluster, faulty_aggregators.hold_jobs, [AGGREGATOR], cluster.directory)
    return cluster


def get_routes(cluster):
    return ModelRoutes(cluster.genesis, cluster.genesis.config, ())


def get_geometry(cluster):
    genesis = cluster.genesis
    return Geometry(BlobHeader(0, MODEL_MEMBER, genesis.model_shape, genesis.config.storage.code))


def get_aggregator(cluster):
    return cluster.genesis.config.active_aggregators["member-00"].endpoint


def sum_gauge(cluster, gauge, names=RELAYS):
    return sum(get_gauge(cluster, name, gauge) for name in names)


@contextmanager
def hold_round(cluster, job_type=jobs.CertifyModel):
    """Yield a round that has all updates, and whose aggregator waits before its job of `job_type`."""
    current, path = ControlledRound(cluster), cluster.directory / job_type.__name__
    fault_count = count_faults(cluster, AGGREGATOR)
    path.touch()
    try:
        current.submit_updates()
        wait_until(lambda: count_faults(cluster, AGGREGATOR) > fault_count)
        yield current
    finally:
        path.unlink()
        wait_until(lambda: current.auditor.get_round(current.number).model)


def get_error_code(cluster, caller, endpoint, request, timeout=TIMEOUT):
    """Return None if the server answers."""
    geometry = get_geometry(cluster)
    chunk_count = {ReadModelSlice: geometry.data_shards, ReadModelShard: 1}.get(type(request), 0)
    output = memoryview(bytearray(chunk_count * geometry.chunk_bytes))
    try:
        call_endpoint(cluster, caller, request, object, endpoint, timeout, into=output)
    except FedvaultError as error:
        return error.code


def create_shard_read(cluster, round_number):
    """Return a read of shard 0, with a permit for RELAY."""
    value = (round_number, 0, get_endpoint(cluster, RELAY).public_key)
    key = load_key(cluster, "member-00", "aggregator")
    permit = MemberSignature("member-00", key.sign(Tag.SHARD_PERMIT, cluster.genesis.consortium_id, value))
    return ReadModelShard(round_number, 0, 0, 1, permit)


def check_read_without_holders(cluster):
    """A new client, which knows of no faulty node, waits for a model before it is certified."""
    names = [name for name in cluster.list_names("storage") if name != RELAY]
    with Client(cluster.get_home(READER)) as client, ThreadPoolExecutor(1) as executor:
        with hold_round(cluster) as current:
            read_bytes = sum_gauge(cluster, "read_bytes_total", names)
            sent_bytes = sum_gauge(cluster, "relay_sent_bytes_total", OTHER_RELAYS)
            result = executor.submit(current.check_model, reader=client)
            wait_until(lambda: sum_gauge(cluster, "relay_sent_bytes_total", OTHER_RELAYS) > sent_bytes)
            assert not result.done()
        result.result()
    assert sum_gauge(cluster, "read_bytes_total", names) == read_bytes


def test_member_reads_from_relays_and_returns_only_after_the_certification(cluster):
    check_read_without_holders(cluster)
    assert read_events(
        cluster, "read", *RELAYS, organization=READER, key="client", request="read_model_slice"
    )


def test_relay_fetches_each_slice_once_for_all_members(cluster):
    relay, geometry = get_endpoint(cluster, RELAY), get_geometry(cluster)
    slices, gauges = (
        get_routes(cluster).list_relayed_slices(relay),
        ("relay_received_bytes_total", "relay_sent_bytes_total"),
    )
    cluster.restart(RELAY)
    with hold_round(cluster) as current:
        for member in cluster.members:
            for index in slices:
                assert not get_error_code(
                    cluster, (member, "client"), relay, ReadModelSlice(current.number, index)
                )
    expected = len(slices) * geometry.data_shards * geometry.chunk_bytes
    assert [get_gauge(cluster, RELAY, gauge) for gauge in gauges] == [
        expected,
        len(cluster.members) * expected,
    ]


@pytest.mark.parametrize(("inject", "restore"), [("kill", "start"), ("pause", "resume")])
def test_read_survives_a_failed_relay(cluster, inject, restore):
    getattr(cluster, inject)(RELAY)
    try:
        check_read_without_holders(cluster)
    finally:
        getattr(cluster, restore)(RELAY)


def test_wrong_bytes_from_a_relay_are_never_returned(cluster):
    with run_faulty(cluster, faulty_storage.relay_wrong_bytes, [RELAY]):
        check_read_without_holders(cluster)


def test_read_survives_a_stalling_relay(cluster):
    with run_faulty(cluster, faulty_storage.stall_relay, [RELAY]):
        check_read_without_holders(cluster)


def test_relay_that_restarts_after_the_decision_serves_its_slices(cluster):
    with hold_round(cluster) as current:
        cluster.restart(RELAY)
        request = ReadModelSlice(current.number, 0)
        assert get_error_code(cluster, (READER, "client"), get_endpoint(cluster, RELAY), request) is None


def test_relay_serves_only_its_slices_of_the_newest_model(cluster):
    def read_slice(round_number, slice_index, node=RELAY):
        request = ReadModelSlice(round_number, slice_index)
        return get_error_code(cluster, (READER, "client"), get_endpoint(cluster, node), request)

    slice_count = cluster.genesis.model_shape.slice_count
    with hold_round(cluster) as previous:
        assert read_slice(previous.number, 0) is None
    with hold_round(cluster) as current:
        assert read_slice(current.number, 0) is None
        assert read_slice(current.number, slice_count // 2) == "not_found"
        assert read_slice(current.number, slice_count) == "not_found"
        assert read_slice(current.number, 0, "member-01-storage-1") == "not_found"
        assert read_slice(previous.number, 0) == "not_found"
        assert read_slice(current.number, 0) is None


def test_reads_of_a_new_model_need_their_role(cluster):
    callers = {
        "member": (READER, "client"),
        "auditor": ("auditor-0", "client"),
        "admin": (READER, "admin"),
        "validator": (READER, "validator"),
        "permitted node": ("member-01", "storage-0"),
        "other node": (READER, "storage-0"),
        "aggregator": ("member-00", "aggregator"),
        "unselected aggregator": (READER, "aggregator"),
    }
    readers, aggregator = {"member", "auditor"}, get_aggregator(cluster)
    with hold_round(cluster) as current:
        shard_read = create_shard_read(cluster, current.number)
        for endpoint, request, expected in [
            (get_endpoint(cluster, RELAY), ReadModelSlice(current.number, 0), readers),
            (aggregator, ReadModelSlice(current.number, 0), {*readers, "permitted node", "other node"}),
            (aggregator, GetModelTable(current.number), {*readers, "permitted node", "other node"}),
            (get_endpoint(cluster, RELAY), ExpectModel(current.number), {"aggregator"}),
            (aggregator, shard_read, {"permitted node"}),
            (aggregator, ReadModelShard(current.number, 1, 0, 1, shard_read.permit), set()),
            (aggregator, ReadModelShard(current.number - 1, 0, 0, 1, shard_read.permit), set()),
        ]:
            codes = {
                role: get_error_code(cluster, caller, endpoint, request) for role, caller in callers.items()
            }
            assert codes == {role: None if role in expected else "unauthorized" for role in callers}, request


def test_default_holder_reads_only_its_own_shard_without_a_permit(cluster):
    genesis, aggregator = cluster.genesis, get_aggregator(cluster)
    with hold_round(cluster) as current:
        holders = ModelHolders(genesis.config, genesis.config.storage, genesis.consortium_id, current.number)
        for node_id, node in genesis.config.nodes.items():
            member = genesis.config.node_owners[node_id].name
            for shard_index, holder_id in enumerate([*holders.default_node_ids, None]):
                request = ReadModelShard(current.number, shard_index, 0, 1, None)
                code = get_error_code(
                    cluster, (member, node.name.removeprefix(f"{member}-")), aggregator, request
                )
                assert code == (None if node_id == holder_id else "unauthorized")


def test_nothing_of_a_model_is_served_before_the_decision(cluster):
    def count_computations():
        return faulty_aggregators.count_finished_jobs(cluster, AGGREGATOR, jobs.ComputePartition)

    member, aggregator, previous_count = (READER, "client"), get_aggregator(cluster), count_computations()
    with hold_round(cluster, jobs.SubmitRecord) as current:
        wait_until(lambda: count_computations() > previous_count)
        calls = [
            (member, aggregator, GetModelTable(current.number)),
            (member, aggregator, ReadModelSlice(current.number, 0)),
            (("member-01", "storage-0"), aggregator, create_shard_read(cluster, current.number)),
            (member, get_endpoint(cluster, RELAY), ReadModelSlice(current.number, 0)),
        ]
        assert all(get_error_code(cluster, *call, timeout=0.5) for call in calls)
    assert [get_error_code(cluster, *call) for call in calls[:3]] == [None] * 3


def ignore_members(directory):
    """Like `hold_jobs`, and answer no member's request for the model."""
    faulty_aggregators.hold_jobs(directory)

    async def answer_request(original, server, peer, request):
        if peer.role == "member":
            record_fault()
            await asyncio.Future()
        return await original(server, peer, request)

    for name in ("read_table", "read_slice"):
        wrap_method(ModelServer, name)(answer_request)


def test_member_that_reaches_no_aggregator_gets_the_model(cluster):
    start_faulty(cluster, ignore_members, [AGGREGATOR], cluster.directory)
    try:
        with ThreadPoolExecutor(1) as executor:
            with hold_round(cluster) as current:
                fault_count = count_faults(cluster, AGGREGATOR)
                result = executor.submit(current.check_model, reader=cluster.get_client(READER))
                wait_until(lambda: count_faults(cluster, AGGREGATOR) > fault_count)
            assert result.result().round_number == current.number
    finally:
        start_faulty(cluster, faulty_aggregators.hold_jobs, [AGGREGATOR], cluster.directory)
