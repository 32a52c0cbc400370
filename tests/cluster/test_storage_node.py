"""A storage node's answers to single requests, valid and invalid."""

import os
import shutil
import subprocess
import sys

import pytest
from msgspec.structs import replace

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import Receipt, ReceiptClaim
from fedvault.formats.requests import ReadShard
from fedvault.formats.storage_requests import ChallengeShard, StoreRepairedShard
from fedvault.ledger.access.authorization import check_receipt
from fedvault.runtime.loop import DURABILITY_EXIT_STATUS
from fedvault.services.storage.ingest.uploads import MAX_UNCERTIFIED_SHARDS_PER_MEMBER
from tests.cluster.harness import PRIVACIES, TIMEOUT, run_cli, wait_until
from tests.support.crafted_blobs import (
    NODE,
    SENDER,
    EncodedBlob,
    call_node,
    get_error_code,
    list_round_files,
    submit_record,
)
from tests.support.node_states import read_declarers, run_round_until_uncached
from tests.support.storage import (
    get_gauge,
    get_storage_status,
    set_node_states,
)


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_invalid_uploads_get_no_receipt_and_leave_no_file(cluster):
    update = EncodedBlob(cluster)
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


@pytest.mark.plaintext("every participant may read a masked update")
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


@pytest.mark.parametrize("privacy", PRIVACIES)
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


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_inconsistent_blob_is_reported_and_never_rebuilt(cluster):
    update = EncodedBlob(cluster, is_consistent=False)
    receipts = update.store_all()
    submit_record(cluster, update.create_record(receipts))
    lost = cluster.genesis.config.nodes[receipts[0].node_id].name
    cluster.wipe(lost)
    set_node_states(cluster, [lost], "lost")
    (invalid,) = wait_until(lambda: get_storage_status(cluster).invalid_blobs, interval=0.2)
    assert (invalid.round, invalid.member) == (1, SENDER)
    assert invalid.reporters and set(invalid.reporters) <= set(cluster.members)
    text = run_cli("storage", "status", "--home", cluster.get_home(), expected_status=None).stdout
    assert "Invalid encoding, not repairable, according to member-" in text
    assert sum(len(list_round_files(cluster, name)) for name in cluster.list_names("storage")) == 5


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_shard_of_an_inconsistent_blob_is_no_evidence_against_its_holder(create_cluster):
    cluster = create_cluster(storage={"lost_after_seconds": 1})
    update = EncodedBlob(cluster, is_consistent=False)
    receipts = update.store_all()
    submit_record(cluster, update.create_record(receipts))
    run_round_until_uncached(cluster, cluster.members[1:])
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
    assert read_declarers(cluster) == {}
    assert "shard_loss" not in [record.kind for record in cluster.get_client().list_records()]


FAILING_NODE_PROGRAM = """
import errno, os, sys
from pathlib import Path
from fedvault.home.directory import Home
from fedvault.runtime.loop import run_event_loop
from fedvault.services.lifecycle import ServiceOptions
from fedvault.services.storage.service import run_storage_node

home, data_directory, function_name, error_name = sys.argv[1:]
function, trigger = getattr(os, function_name), Path(data_directory, "fail-once")

def fail_once(descriptor, *arguments):
    # The node writes its cache of the head in the background.
    if trigger.exists() and "/shards/" in os.readlink(f"/proc/self/fd/{descriptor}"):
        trigger.unlink()
        raise OSError(getattr(errno, error_name), error_name)
    return function(descriptor, *arguments)

setattr(os, function_name, fail_once)
run_event_loop(run_storage_node(ServiceOptions(Home(Path(home)), "storage-0", Path(data_directory))))
"""


@pytest.mark.parametrize(("function_name", "error_name"), [("fsync", "EIO"), ("write", "ENOSPC")])
@pytest.mark.parametrize("privacy", PRIVACIES)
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
