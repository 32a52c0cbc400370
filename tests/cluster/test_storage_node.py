"""A storage node's answers to single requests, valid and invalid."""

import asyncio
import os
import shutil
import subprocess
import sys

import pytest
from blake3 import blake3
from msgspec.structs import replace

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import Blob, BlobHeader, Receipt, ReceiptClaim, list_holders
from fedvault.formats.encoding import Tag
from fedvault.formats.requests import ReadShard, StoreShard
from fedvault.formats.round_records import ModelRecord, UpdateRecord
from fedvault.formats.statements import (
    AttestedManifest,
    Manifest,
    ManifestInput,
    MemberSignature,
    PublishedManifest,
    Statement,
    StoredModel,
    sign_statement,
)
from fedvault.formats.storage_requests import ChallengeShard, StoreRepairedShard
from fedvault.ledger.authorization import check_receipt
from fedvault.ledger.placement import select_nodes
from fedvault.runtime.loop import DURABILITY_EXIT_STATUS
from fedvault.runtime.tasks import start_tasks
from fedvault.services.storage.uploads import MAX_UNCERTIFIED_SHARDS_PER_MEMBER
from fedvault.shards.codec import encode_stripes
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root
from tests.cluster.harness import TIMEOUT, wait_until
from tests.support import storage
from tests.support.storage import (
    get_endpoint,
    get_gauge,
    get_storage_status,
    list_shard_files,
    load_key,
    set_node_states,
)

NODE = "member-03-storage-0"
SENDER = "member-00"


class EncodedBlob:
    """Random bytes as SENDER's update, or as the model, of round 1."""

    def __init__(self, cluster, member=SENDER, seed=0, round_number=1, is_consistent=True):
        self.cluster, genesis = cluster, cluster.genesis
        self.consortium_id = genesis.consortium_id
        header = BlobHeader(round_number, member, 5000, genesis.config.storage.code)
        geometry, payload = Geometry(header), blake3(bytes([seed])).digest(5000)
        self.shards = [memoryview(bytearray(geometry.shard_bytes)) for _ in range(geometry.shard_count)]
        self.table = encode_stripes(
            self.consortium_id, header, bytes(32), payload, geometry.stripes, self.shards
        )
        if not is_consistent:
            self.shards[0][0] ^= 1
            self.table = blake3(self.shards[0]).digest() + self.table[32:]
        self.blob = Blob(header, compute_shard_root(self.consortium_id, header, self.table))
        self.fingerprint = blake3(payload).digest()

    def sign_statement(self, signer=SENDER, holders=None):
        genesis = self.cluster.genesis
        statement = Statement(
            self.blob, self.fingerprint, genesis.model_fingerprint, genesis.spec_digest, 0, bytes(80)
        )
        key = load_key(self.cluster, signer, "submit")
        return sign_statement(key, self.consortium_id, statement, holders)

    def create_record(self, receipts):
        return UpdateRecord(self.sign_statement(holders=list_holders(receipts)), receipts)

    def attest(self, count, inputs=()):
        config, model = self.cluster.genesis.config, StoredModel(self.fingerprint, self.blob, 0)
        manifest = Manifest(1, self.cluster.genesis.model_fingerprint, config.rule, inputs, (), model)
        keys = {
            name: load_key(self.cluster, name, "aggregator") for name in sorted(config.aggregators)[:count]
        }
        signatures = (
            MemberSignature(name, key.sign(Tag.ATTESTATION, self.consortium_id, manifest))
            for name, key in keys.items()
        )
        return AttestedManifest(manifest, tuple(signatures))

    def store(self, index=0, node=NODE, caller=(SENDER, "client"), body=None, **changes):
        request = StoreShard(changes.pop("authorization", None) or self.sign_statement(), index, self.table)
        body = self.shards[index] if body is None else body
        return call_node(self.cluster, caller, replace(request, **changes), Receipt, node, body=body)

    def store_all(self, **options):
        config = self.cluster.genesis.config
        node_ids = select_nodes(config, config.storage, (), reversed(config.nodes), len(self.shards))
        return tuple(
            self.store(index, config.nodes[item].name, **options) for index, item in enumerate(node_ids)
        )

    def read(self, caller, request=None):
        output = memoryview(bytearray(len(self.shards[0])))
        call_node(self.cluster, caller, request or ReadShard(self.blob, 0, 0, 1, True), bytes, into=output)
        return output


def call_node(cluster, caller, request, response_type, node=NODE, **options):
    return storage.call_node(cluster, caller, request, response_type, node, **options)


def get_error_code(function, *arguments, **options):
    with pytest.raises(FedvaultError) as caught:
        function(*arguments, **options)
    return caught.value.code


def list_round_files(cluster, name=NODE, directory="shards"):
    return [path for path in list_shard_files(cluster, name, directory) if path.name.startswith("1-")]


def submit_record(cluster, record):
    client = cluster.get_client(SENDER)
    return client.run(client.session.ledger.submit_record(record), TIMEOUT)


def test_invalid_uploads_get_no_receipt_and_leave_no_file(cluster):
    update, model = EncodedBlob(cluster), EncodedBlob(cluster, member="")
    aggregator = (cluster.genesis.config.aggregators[0], "aggregator")
    shard = bytes(update.shards[0])
    for expected_code, options in [
        ("invalid_input", {"body": shard[:-64]}),
        ("invalid_input", {"body": shard + bytes(64)}),
        ("invalid_input", {"body": b""}),
        ("invalid_input", {"body": update.shards[1]}),
        ("invalid_input", {"shard_index": 6}),
        ("invalid_input", {"table": update.table[::-1]}),
        ("unauthorized", {"authorization": update.sign_statement("member-01")}),
        ("unauthorized", {"caller": ("member-01", "client")}),
    ]:
        assert get_error_code(update.store, **options) == expected_code, options
    assert get_error_code(EncodedBlob(cluster, round_number=0).store) == "round_closed"
    assert get_error_code(EncodedBlob(cluster, round_number=2).store) == "round_not_open"
    assert get_error_code(model.store, caller=aggregator, authorization=model.attest(1)) == "unauthorized"
    request = StoreRepairedShard(ReceiptClaim(update.blob, 0, 1), update.table)
    assert (
        get_error_code(call_node, cluster, (SENDER, "client"), request, Receipt, body=shard) == "unauthorized"
    )
    assert list_round_files(cluster) == []

    for index in range(MAX_UNCERTIFIED_SHARDS_PER_MEMBER):
        claim = ReceiptClaim(update.blob, index, 0)
        check_receipt(update.consortium_id, cluster.genesis.config, claim, update.store(index))
    assert update.store(0) == update.store(0)
    assert get_error_code(update.store, MAX_UNCERTIFIED_SHARDS_PER_MEMBER) == "no_capacity"
    cluster.restart(NODE)
    assert get_error_code(update.store, MAX_UNCERTIFIED_SHARDS_PER_MEMBER) == "no_capacity"


def test_only_readers_get_an_update(cluster):
    update = EncodedBlob(cluster)
    update.store()
    aggregator = (cluster.genesis.config.aggregators[0], "aggregator")
    outsider = ("member-01", "client")
    disguised = replace(update.blob, header=replace(update.blob.header, member="member-01"))
    for _ in ("from the cache", "from disk"):
        for caller in ((SENDER, "client"), ("auditor-0", "client"), aggregator):
            assert update.read(caller) == update.shards[0]
        assert get_error_code(update.read, outsider) == "unauthorized"
        for key_name in ("validator", "storage-0"):
            assert get_error_code(update.read, ("member-01", key_name)) == "unauthorized"
        assert (
            get_error_code(update.read, outsider, ChallengeShard(update.blob, 0, 0, 1, bytes(32)))
            == "unauthorized"
        )
        assert get_error_code(update.read, outsider, ReadShard(disguised, 0, 0, 1, True)) == "unavailable"
        assert get_error_code(update.read, aggregator, ReadShard(update.blob, 1, 0, 1, True)) == "not_found"
        assert (
            get_error_code(update.read, aggregator, ReadShard(update.blob, 0, 1, 1, True)) == "invalid_input"
        )
        cluster.restart(NODE)


def test_abandoned_uploads_are_collected_and_are_no_evidence(create_cluster):
    cluster = create_cluster(rounds={"deadline_seconds": 1})
    for seed in range(2):
        EncodedBlob(cluster, seed=seed).store()
    abandoned = {path.name for path in list_round_files(cluster)}
    assert len(abandoned) == 2
    cluster.run_round(cluster.members[1:])
    wait_until(lambda: abandoned <= {path.name for path in list_round_files(cluster, directory="trash")})
    assert get_storage_status(cluster).degraded_count == 0
    assert cluster.get_client().list_evidence() == []


def test_model_is_served_only_once_certified(create_cluster):
    cluster = create_cluster()
    cluster.kill(*cluster.list_names("aggregator"))
    inputs = []
    for member in cluster.members:
        certificate = cluster.get_client(member).submit_update(cluster.create_update(member, 1), 1)
        inputs.append(ManifestInput(member, bytes.fromhex(certificate.fingerprint), 1, 1.0))
    wait_until(lambda: cluster.get_client().get_round(1).state == "closed")
    aggregator = (cluster.genesis.config.aggregators[0], "aggregator")
    winner, loser = (EncodedBlob(cluster, member="", seed=seed) for seed in range(2))
    attested = winner.attest(2, tuple(inputs))
    receipts = winner.store_all(caller=aggregator, authorization=attested)
    holder = cluster.genesis.config.nodes[receipts[0].node_id].name
    loser.store(node=holder, caller=aggregator, authorization=loser.attest(2))
    client = cluster.get_client(SENDER)
    # A false header, which names the reader as the sender, gets nothing.
    false_blob = replace(loser.blob, header=replace(loser.blob.header, member=SENDER))
    request, output = ReadShard(false_blob, 0, 0, 1, False), memoryview(bytearray(len(loser.shards[0])))
    for key_name, message in (("client", "wrong size, header or padding"), ("storage-0", "may not read")):
        with pytest.raises(FedvaultError, match=message):
            call_node(cluster, (SENDER, key_name), request, bytes, node=holder, into=output)

    async def read_shard(model):
        output = memoryview(bytearray(len(model.shards[0])))
        request = ReadShard(model.blob, 0, 0, 1, False)
        await client.session.pool.call(get_endpoint(cluster, holder), request, bytes, into=output)
        return output

    async def read_during_certification():
        name, value = attested.attestations[0].member, (winner.blob, list_holders(receipts))
        signature = load_key(cluster, name, "aggregator").sign(Tag.MODEL_HOLDERS, winner.consortium_id, value)
        published = PublishedManifest(
            attested.manifest, attested.attestations, MemberSignature(name, signature)
        )
        record = ModelRecord(published, receipts)
        async with start_tasks(read_shard(winner), read_shard(loser)) as reads:
            assert not (await asyncio.wait(reads, timeout=1))[0]
            await client.session.ledger.submit_record(record)
            return await asyncio.gather(*reads, return_exceptions=True)

    served, refusal = client.run(read_during_certification(), TIMEOUT)
    assert (served, refusal.code) == (winner.shards[0], "not_found")


def test_inconsistent_blob_is_reported_and_never_rebuilt(cluster):
    update = EncodedBlob(cluster, is_consistent=False)
    receipts = update.store_all()
    submit_record(cluster, update.create_record(receipts))
    lost = cluster.genesis.config.nodes[receipts[0].node_id].name
    cluster.wipe(lost)
    set_node_states(cluster, [lost], "lost")
    (invalid,) = wait_until(lambda: get_storage_status(cluster).invalid_blobs, interval=0.2)
    assert (invalid.round, invalid.member) == (1, SENDER)
    assert sum(len(list_round_files(cluster, name)) for name in cluster.list_names("storage")) == 5


def test_shard_of_an_inconsistent_blob_is_no_evidence_against_its_holder(create_cluster):
    cluster = create_cluster(storage={"lost_after_seconds": 1})
    update = EncodedBlob(cluster, is_consistent=False)
    receipts = update.store_all()
    submit_record(cluster, update.create_record(receipts))
    cluster.run_round(cluster.members[1:])
    holder = cluster.genesis.config.nodes[receipts[0].node_id].name
    (path,) = (
        path for path in list_round_files(cluster, holder) if update.blob.shard_root.hex() in path.name
    )
    path.unlink()
    # Each challenger fails at most 4 probes a second, so these span more than 3 s.
    names = cluster.list_names("storage")
    wait_until(
        lambda: (
            max(get_gauge(cluster, name, "failed_probes_total") for name in names) > 12
            or any(node.state == "lost" for node in get_storage_status(cluster).nodes)
        ),
        interval=0.5,
    )
    assert {node.state for node in get_storage_status(cluster).nodes} == {"active"}


FAILING_NODE_PROGRAM = """
import errno, os, sys
from pathlib import Path
from fedvault.home.directory import Home
from fedvault.runtime.loop import run_event_loop
from fedvault.services.lifecycle import ServiceOptions
from fedvault.services.storage.service import run_storage_node

home, data_directory, function_name, error_name = sys.argv[1:]
function, trigger = getattr(os, function_name), Path(data_directory, "fail-once")

def fail_once(*arguments):
    if trigger.exists():
        trigger.unlink()
        raise OSError(getattr(errno, error_name), error_name)
    return function(*arguments)

setattr(os, function_name, fail_once)
run_event_loop(run_storage_node(ServiceOptions(Home(Path(home)), "storage-0", Path(data_directory))))
"""


@pytest.mark.parametrize(("function_name", "error_name"), [("fsync", "EIO"), ("write", "ENOSPC")])
def test_failed_write_gives_no_receipt(cluster, function_name, error_name):
    cluster.kill(NODE)
    directory, update = cluster.get_data_directory(NODE), EncodedBlob(cluster)
    arguments = [cluster.get_home("member-03"), directory, function_name, error_name]
    with subprocess.Popen([sys.executable, "-c", FAILING_NODE_PROGRAM, *arguments]) as process:
        try:
            wait_until(
                lambda: any(n.name == NODE and n.is_reachable for n in get_storage_status(cluster).nodes)
            )
            (directory / "fail-once").touch()
            code = get_error_code(update.store)
            if error_name == "EIO":
                assert (code, process.wait(TIMEOUT)) == ("unavailable", DURABILITY_EXIT_STATUS)
            else:
                assert (code, list_round_files(cluster)) == ("no_capacity", [])
                assert not [
                    name for _, _, names in os.walk(directory) for name in names if name.endswith(".tmp")
                ]
                assert update.store().signature
        finally:
            process.kill()


def test_node_refuses_the_data_directory_of_another_node(cluster):
    other = "member-03-storage-1"
    cluster.stop(NODE, other)
    shutil.rmtree(cluster.get_data_directory(other))
    shutil.copytree(cluster.get_data_directory(NODE), cluster.get_data_directory(other))
    with pytest.raises(FedvaultError):
        cluster.start(other)
    assert "belongs to another storage node" in cluster.read_log(other)
