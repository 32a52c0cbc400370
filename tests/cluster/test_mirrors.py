"""Members read a new model through the storage nodes of their region, and depend on none of them."""

import pytest
from fedvault.remote.hedging import NodeHealth
from fedvault.remote.mirrors import assign_pieces

from fedvault.client import blob_reads
from fedvault.errors import FedvaultError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.storage_requests import ReadMirror
from fedvault.remote import shard_reader
from fedvault.shards.geometry import Geometry
from tests.cluster.harness import TIMEOUT
from tests.support import faulty_storage
from tests.support.faulty_servers import run_faulty

REGION, READER, MIRROR = "europe", "member-03", "member-00-storage-0"


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster([{"name": f"member-{index:02}", "region": REGION} for index in range(4)])


@pytest.fixture(autouse=True)
def force_mirrors(cluster, monkeypatch):
    monkeypatch.setattr(blob_reads, "MIN_MIRRORED_BYTES_PER_HOLDER", 0)
    monkeypatch.setattr(blob_reads, "MIN_MIRRORED_MODELS_PER_HOLDER", 0)
    for member in cluster.members:
        cluster.get_client(member).session.reader.health = NodeHealth()


def find_blob(cluster, model):
    auditor = cluster.get_client()
    located = auditor.run(auditor.session.ledger.find_record(model.round_number, MODEL_MEMBER), TIMEOUT)
    return located.proof.record.attested.manifest.model.blob


def sum_gauge(cluster, name):
    return sum(cluster.get_status(node).gauges.get(name, 0) for node in cluster.list_names("storage"))


def check_read(cluster, expected, member=READER):
    model = cluster.get_client(member).wait_for_model(expected.round_number, TIMEOUT)
    assert bytes(model.payload) == bytes(expected.payload)


def test_mirrors_fetch_once_for_all_members(cluster, monkeypatch):
    monkeypatch.setattr(shard_reader, "HEDGE_SLACK_SECONDS", TIMEOUT)
    model, names = cluster.run_round(), ("mirror_received_bytes_total", "mirror_sent_bytes_total")
    geometry, before = (
        Geometry(find_blob(cluster, model).header),
        [sum_gauge(cluster, name) for name in names],
    )
    for member in cluster.members:
        check_read(cluster, model, member)
    received, sent = (sum_gauge(cluster, name) - count for name, count in zip(names, before, strict=True))
    assert received == geometry.data_shards * geometry.shard_bytes
    assert sent == len(cluster.members) * received


@pytest.mark.parametrize(("inject", "restore"), [("kill", "start"), ("pause", "resume")])
def test_read_survives_a_failed_mirror(cluster, inject, restore):
    model = cluster.run_round()
    getattr(cluster, inject)(MIRROR)
    try:
        check_read(cluster, model)
    finally:
        getattr(cluster, restore)(MIRROR)
    mirror = cluster.genesis.config.members[0].storage_nodes[0].endpoint
    assert cluster.get_client(READER).session.reader.health.is_suspect(mirror)


def test_wrong_bytes_from_a_mirror_are_never_returned(cluster):
    with run_faulty(cluster, faulty_storage.mirror_wrong_bytes, [MIRROR]):
        check_read(cluster, cluster.run_round())


def test_mirror_serves_only_its_pieces_of_the_newest_model_to_members(cluster):
    config, old_blob = cluster.genesis.config, find_blob(cluster, cluster.run_round())
    blob = find_blob(cluster, cluster.run_round())
    (piece, mirror), (other_piece, _) = assign_pieces(config, REGION, blob).items()
    old_piece = next(iter(assign_pieces(config, REGION, old_blob)))

    def get_error_code(name, request):
        client, data = cluster.get_client(name), memoryview(bytearray(Geometry(blob.header).shard_bytes))
        try:
            client.run(client.session.pool.call(mirror, ReadMirror(request), bytes, into=data), TIMEOUT)
        except FedvaultError as error:
            return error.code

    assert get_error_code(READER, piece) is None
    assert get_error_code("auditor-0", piece) == "unauthorized"
    assert get_error_code(READER, other_piece) == get_error_code(READER, old_piece) == "not_found"
    assert get_error_code(READER, piece) is None
