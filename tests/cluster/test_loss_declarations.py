"""Validators move a shard that fails their challenges, and declare only a node lost that loses many."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedvault.errors import UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.storage_requests import BlobName, ReportNode, TimedVote
from fedvault.home.directory import Home
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import MIN_PROBE_INTERVAL_SECONDS
from fedvault.runtime.loop import run_event_loop
from fedvault.services.storage.assignments import get_position
from fedvault.services.storage.reads import Reads
from fedvault.services.storage.repair.restoration import Restorer
from tests.cluster.harness import TIMEOUT, wait_until
from tests.cluster.runbooks import open_runbook
from tests.support.faulty_servers import (
    capture_arguments,
    count_faults,
    record_fault,
    start_faulty,
    wrap_method,
)
from tests.support.faulty_storage import discard_chunks
from tests.support.node_states import read_declarers, read_nodes, run_round_until_uncached
from tests.support.storage import (
    SMALL_CODE,
    get_gauge,
    get_owner,
    get_storage_status,
    list_shard_files,
    locate_shards,
    wait_for_full_redundancy,
)

SENDER = "member-00"
# Enough to span several times lost_after_seconds at the shortest probe interval.
REPORT_COUNT = 12


def create_store(create_cluster):
    cluster = create_cluster(6, storage=SMALL_CODE | {"lost_after_seconds": 2})
    run_round_until_uncached(cluster)
    return cluster


def delete_shards(cluster, names):
    """Delete the shards of SENDER's update, whose name is in each file's header."""
    for name in names:
        for path in list_shard_files(cluster, name):
            if SENDER.encode() in path.read_bytes()[:1024]:
                path.unlink()


def list_lost_nodes(cluster):
    """Include the nodes that have reinstated themselves."""
    return list(read_declarers(cluster))


def report_nodes(cluster, names, sender):
    """Report the nodes for the blob of `sender` to every validator, with a storage key of SENDER."""
    config = cluster.genesis.config
    node_ids = [node.node_id for node in config.nodes.values() if node.name in names]

    async def send_reports():
        pool = ConnectionPool(Home(cluster.get_home(SENDER)).load_signing_key("storage-0"))
        for member in config.members:
            for report in (ReportNode(node_id, BlobName(1, sender)) for node_id in node_ids):
                await pool.call(member.validator, report, TimedVote | None, timeout=TIMEOUT)
        await pool.close()

    run_event_loop(send_reports())


def report_repeatedly(cluster, names, sender=SENDER):
    for _ in range(REPORT_COUNT):
        report_nodes(cluster, names, sender)
        time.sleep(MIN_PROBE_INTERVAL_SECONDS)


def test_unreadable_blob_is_no_evidence_against_its_holders_and_hides_no_real_loss(create_cluster):
    cluster = create_store(create_cluster)
    holders = locate_shards(cluster, 1, SENDER)
    cluster.pause(*holders)
    delete_shards(cluster, holders)
    cluster.resume(*holders)
    report_repeatedly(cluster, holders)
    assert get_storage_status(cluster).unreadable_count == 1
    assert list_lost_nodes(cluster) == [] and locate_shards(cluster, 1, SENDER) == holders

    name = max(holders, key=lambda name: get_gauge(cluster, name, "shard_count"))
    bucket = cluster.get_data_directory(name) / "shards" / "0"
    bucket.rename(bucket.with_name("discarded"))
    bucket.touch()
    assert wait_until(lambda: list_lost_nodes(cluster), interval=0.2) == [name]


def refuse_requests(*method_names):
    """Make these request handlers refuse SENDER's updates."""

    async def refuse(original, handler, peer, request, *arguments):
        if request.blob.header.member == SENDER:
            record_fault()
            raise UnavailableError("a false refusal")
        return await original(handler, peer, request, *arguments)

    for name in method_names:
        wrap_method(Reads if hasattr(Reads, name) else Restorer, name)(refuse)


def start_faulty_nodes(cluster, behavior, names, *arguments):
    """The validators are paused, so that they do not count the restart as an outage."""
    validators = cluster.list_names("validator")
    cluster.pause(*validators)
    with ThreadPoolExecutor() as executor:
        previous_pids = {*map(cluster.get_pid, names), None}
        start = executor.submit(start_faulty, cluster, behavior, names, *arguments)
        wait_until(lambda: previous_pids.isdisjoint(map(cluster.get_pid, names)))
        cluster.resume(*validators)
        start.result()


def test_shard_that_its_node_withholds_moves_and_no_other_does(create_cluster):
    cluster = create_store(create_cluster)
    name, *others = locate_shards(cluster, 1, SENDER)
    shard_count = get_gauge(cluster, name, "shard_count")
    start_faulty_nodes(cluster, refuse_requests, [name], "answer_challenge")
    wait_until(lambda: get_gauge(cluster, name, "shard_count") == shard_count - 1, interval=0.2)
    wait_for_full_redundancy(cluster)
    new_holder, *remaining = locate_shards(cluster, 1, SENDER)
    assert remaining == others and get_owner(new_holder) != get_owner(name) and list_lost_nodes(cluster) == []
    assert f"off {name}" in "".join(map(cluster.read_log, cluster.list_names("validator")))
    cluster.stop(*others[:2])
    assert get_storage_status(cluster).unreadable_count == 0


def test_sender_that_confirms_its_shards_but_blocks_the_repair_gets_no_node_declared_lost(create_cluster):
    """The sender holds 2 of the 6 + 2 shards, so a holder that loses a third cannot rebuild it."""
    storage = {"data_shards": 6, "parity_shards": 2, "lost_after_seconds": 2}
    cluster = create_cluster(storage_nodes=3, storage=storage)
    run_round_until_uncached(cluster)
    name = next(name for name in locate_shards(cluster, 1, SENDER) if get_owner(name) != SENDER)
    sender_nodes = cluster.list_names("storage", SENDER)
    start_faulty_nodes(cluster, refuse_requests, sender_nodes, "read_shard", "answer_request")
    delete_shards(cluster, [name])
    report_repeatedly(cluster, [name])
    wait_until(lambda: get_storage_status(cluster).missing_shard_count == 1, interval=0.2)
    assert list_lost_nodes(cluster) == []


def refuse_repair_reads():
    @wrap_method(Reads, "read_shard")
    async def read_shard(original, reads, peer, *arguments):
        if peer.role == "storage":
            raise UnavailableError("a false refusal")
        return await original(reads, peer, *arguments)

    @wrap_method(Restorer, "answer_request")
    async def answer_request(*arguments):
        raise UnavailableError("a false refusal")


def test_blobs_whose_repair_one_member_blocks_get_no_node_declared_lost(create_cluster):
    """Each member holds 2 of every blob's 6 + 2 shards, and SENDER confirms its own but serves none."""
    storage = {"data_shards": 6, "parity_shards": 2, "lost_after_seconds": 2}
    cluster = create_cluster(storage_nodes=3, storage=storage)
    run_round_until_uncached(cluster)
    start_faulty_nodes(cluster, refuse_repair_reads, cluster.list_names("storage", SENDER))
    name = max(
        cluster.list_names("storage", "member-01"), key=lambda name: get_gauge(cluster, name, "shard_count")
    )
    for path in list_shard_files(cluster, name):
        path.unlink()
    client = cluster.get_client()
    wait_until(
        lambda: [record.kind for record in client.list_records()].count("shard_loss") >= 4, interval=0.5
    )
    assert list_lost_nodes(cluster) == []


@pytest.mark.parametrize(("member_count", "code"), [(6, SMALL_CODE), (4, {})])
@pytest.mark.parametrize("scope", ["all", "updates"])
def test_node_that_keeps_only_the_hash_tables_loses_those_shards(create_cluster, member_count, code, scope):
    cluster = create_cluster(
        member_count, storage=code | {"lost_after_seconds": 2}, aggregation={"privacy": "masked"}
    )
    cluster.run_round()
    model_holders = [*locate_shards(cluster, 0), *locate_shards(cluster, 1)]
    name = locate_shards(cluster, 1, SENDER)[0]
    start_faulty_nodes(cluster, discard_chunks, [name], scope)
    expected_count = model_holders.count(name) if scope == "updates" else 0
    wait_until(lambda: get_gauge(cluster, name, "shard_count") == expected_count, interval=0.2)
    assert not any(name in locate_shards(cluster, 1, member) for member in cluster.members)
    wait_for_full_redundancy(cluster)
    assert list_lost_nodes(cluster) == []


def test_node_that_discards_every_shard_is_declared_lost_and_returns_once_it_is_correct(create_cluster):
    """It passes every probe without a blob, so the test stops it before it has used up its returns."""
    cluster = create_cluster(6, storage_nodes=1, storage=SMALL_CODE | {"lost_after_seconds": 2})
    name = "member-03-storage-0"
    while get_gauge(cluster, name, "shard_count") < 20:
        cluster.run_round()
    start_faulty_nodes(cluster, discard_chunks, [name])
    assert wait_until(lambda: list_lost_nodes(cluster), interval=0.2) == [name]
    cluster.stop(name)
    wait_until(lambda: read_nodes(cluster)[name].state == "lost", interval=0.2)
    wait_for_full_redundancy(cluster)
    number = cluster.run_round().round_number
    assert not any(name in locate_shards(cluster, number, member) for member in cluster.members)
    cluster.start(name)
    wait_until(lambda: read_nodes(cluster)[name].state == "active", interval=0.2)
    assert list_lost_nodes(cluster) == [name]


def falsify_parity_terms(shard_index):
    """Answer wrongly for exactly the groups that have `shard_index`."""

    @wrap_method(Reads, "answer_parity_challenge")
    async def falsify(original, reads, peer, request):
        record_fault()
        terms = zip(request.groups, await original(reads, peer, request), strict=True)
        return tuple(term[::-1] if int(shard_index) in group else term for group, term in terms)


def test_member_that_falsifies_every_parity_check_of_a_shard_gets_no_node_declared_lost(create_cluster):
    """The sender holds 2 of the 6 + 2 shards, so it is in every group of 7."""
    storage = {"data_shards": 6, "parity_shards": 2, "lost_after_seconds": 2}
    cluster = create_cluster(storage_nodes=3, storage=storage)
    run_round_until_uncached(cluster)
    holders, sender_nodes = locate_shards(cluster, 1, SENDER), cluster.list_names("storage", SENDER)
    name = next(name for name in holders if name not in sender_nodes)
    start_faulty_nodes(cluster, falsify_parity_terms, sender_nodes, holders.index(name))
    report_repeatedly(cluster, [name])
    assert count_faults(cluster, *sender_nodes) and list_lost_nodes(cluster) == []
    assert locate_shards(cluster, 1, SENDER) == holders


def falsify_terms_of_first_correct_holder(*liars):
    reads_arguments = capture_arguments(Reads, "__init__")

    @wrap_method(Reads, "answer_parity_challenge")
    async def falsify(original, reads, peer, request):
        node, terms = reads_arguments["node"], await original(reads, peer, request)
        holders = node.database.find_assignment(get_position(request.blob.header)).entry.holders
        accused = [node.replica.config.node_owners[item].name in liars for item in holders].index(False)
        pairs = zip(request.groups, terms, strict=True)
        return tuple(os.urandom(len(term)) if accused in group else term for group, term in pairs)


def test_parity_failures_that_the_tolerated_liars_forge_raise_an_alert_and_change_nothing(create_cluster):
    cluster = create_store(create_cluster)
    accused, *_, first, second = holders = locate_shards(cluster, 1)
    liars = [get_owner(first), get_owner(second)]
    names = [name for member in liars for name in cluster.list_names("storage", member)]
    start_faulty_nodes(cluster, falsify_terms_of_first_correct_holder, names, *liars)
    message = f"{accused} failed a parity check of the model of round 1"
    wait_until(lambda: message in "".join(map(cluster.read_log, holders)), interval=0.2)
    report_repeatedly(cluster, holders, MODEL_MEMBER)
    report_repeatedly(cluster, locate_shards(cluster, 1, SENDER))
    assert list_lost_nodes(cluster) == [] and locate_shards(cluster, 1) == holders
    findings = cluster.run_cli("doctor", home=get_owner(accused), expected_status=None)["findings"]
    assert ("parity_check_failed", accused) in [(item["condition"], item["subject"]) for item in findings]
    with open_runbook(
        cluster, "A parity check failed", {"N": "1", "NAME": SENDER}, get_owner(accused)
    ) as runbook:
        assert not any(item["damaged_count"] for item in runbook.run("storage scrub")["nodes"])
        assert {item["state"] for item in runbook.run("storage locate")["shards"]} == {"active"}
