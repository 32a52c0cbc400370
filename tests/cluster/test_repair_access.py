"""What one member's server keys can fetch from other storage nodes, and store on them."""

import pytest
from msgspec.structs import replace

from fedvault.errors import FedvaultError
from fedvault.formats.aggregator_requests import ReadRetainedStripe
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader, PayloadShape, Receipt
from fedvault.formats.encoding import Tag
from fedvault.formats.requests import ReadShard
from fedvault.formats.storage_requests import (
    DamageReport,
    ReadForRebuild,
    RebuildShard,
    StoreRepairedShard,
)
from fedvault.ledger.storage.repair import create_move_claim
from fedvault.network.pool import ConnectionPool
from fedvault.remote.blob_lookup import locate_blob
from fedvault.runtime.loop import run_event_loop
from fedvault.runtime.tasks import gather_all
from fedvault.shards.file_layout import compute_file_size
from fedvault.shards.geometry import Geometry
from tests.cluster.governance_support import execute_proposal, read_head
from tests.cluster.harness import TIMEOUT, wait_until
from tests.support import faulty_storage, interrupted_repairs
from tests.support.faulty_servers import run_faulty, start_faulty
from tests.support.storage import (
    SMALL_CODE,
    call_node,
    list_shard_files,
    load_key,
    locate_shards,
    set_node_states,
    wait_for_full_redundancy,
)

FORMER_AGGREGATOR = "member-00"


def list_entries(cluster, round_numbers):
    client = cluster.get_client()
    return [
        client.run(locate_blob(client.session.ledger, round_number, member), TIMEOUT)[1]
        for round_number in round_numbers
        for member in cluster.members
    ]


def fetch_shards(cluster, caller, entry, create_call):
    """Return the indexes of other members' shards that `create_call(holder, read)` obtains for `caller`."""
    config, geometry = cluster.genesis.config, Geometry(entry.blob.header)
    indexes = [i for i, node_id in enumerate(entry.holders) if config.node_owners[node_id].name != caller[0]]

    async def fetch_shard(pool, index):
        read = ReadShard(entry.blob, index, 0, geometry.stripe_count, True)
        call = create_call(config.nodes[entry.holders[index]].endpoint, read)
        try:
            await pool.call(*call, bytes, into=memoryview(bytearray(geometry.shard_bytes)), timeout=TIMEOUT)
        except FedvaultError as error:
            assert error.code in ("unauthorized", "not_found"), error
            return False
        return True

    async def fetch_all():
        pool = ConnectionPool(load_key(cluster, *caller))
        try:
            return await gather_all(fetch_shard(pool, index) for index in indexes)
        finally:
            await pool.close()

    return [index for index, is_served in zip(indexes, run_event_loop(fetch_all()), strict=True) if is_served]


def read_directly(holder, read):
    return holder, read


def sign_damage_report(cluster, member, entry, shard_index, repairer_id):
    key, claim = load_key(cluster, member, "storage-0"), (entry.blob, shard_index, repairer_id)
    return DamageReport(shard_index, key.sign(Tag.DAMAGE, cluster.genesis.consortium_id, claim))


@pytest.mark.plaintext("an aggregator reads updates only in plaintext")
def test_former_aggregator_gets_no_shard_but_its_own(create_cluster):
    cluster = create_cluster(6, storage_nodes=1, storage=SMALL_CODE)
    config, caller = cluster.genesis.config, (FORMER_AGGREGATOR, "storage-0")
    (own_node,), held = config.members_by_name[FORMER_AGGREGATOR].storage_nodes, []
    while not held:
        entries = list_entries(cluster, [cluster.run_round().round_number])[1:]
        held = [entry for entry in entries if own_node.node_id in entry.holders]
    entry, own_index = held[0], held[0].holders.index(own_node.node_id)
    repairer, drained, *_ = (
        config.nodes[node_id] for node_id in entry.holders if node_id != own_node.node_id
    )
    repairer_caller = config.node_owners[repairer.node_id].name, "storage-0"
    execute_proposal(cluster, "--remove-aggregator", FORMER_AGGREGATOR)
    # Every repair stays due.
    start_faulty(cluster, interrupted_repairs.withhold_relocations, cluster.list_names("storage"))

    aggregator = config.active_aggregators["member-01"].endpoint
    for key_name in ("storage-0", "validator", "aggregator", "client"):
        for create_call in (
            read_directly,
            lambda holder, read: (aggregator, ReadRetainedStripe(read.blob.header.round_id, read.blob, 0)),
        ):
            assert fetch_shards(cluster, (FORMER_AGGREGATOR, key_name), entry, create_call) == []
    assert fetch_shards(cluster, repairer_caller, entry, read_directly) == []

    def fetch_with_report(reader, report):
        return fetch_shards(
            cluster, reader, entry, lambda holder, read: (holder, ReadForRebuild(read, report))
        )

    report = sign_damage_report(cluster, FORMER_AGGREGATOR, entry, own_index, own_node.node_id)
    assert fetch_with_report(caller, report) == fetch_with_report(repairer_caller, report) == []

    def request_rebuild(holder, read):
        report = sign_damage_report(cluster, FORMER_AGGREGATOR, entry, read.shard_index, repairer.node_id)
        return repairer.endpoint, RebuildShard(entry.blob, report)

    assert fetch_shards(cluster, caller, entry, request_rebuild) == []
    report = sign_damage_report(cluster, FORMER_AGGREGATOR, entry, own_index, repairer.node_id)
    shard = memoryview(bytearray(Geometry(entry.blob.header).shard_bytes))
    call_node(cluster, caller, RebuildShard(entry.blob, report), bytes, repairer.name, into=shard)
    assert shard == read_shard(cluster, entry, own_index)[1]

    for node in (own_node, drained):
        set_node_states(cluster, [node.name], "draining")
        assert len(fetch_shards(cluster, repairer_caller, entry, read_directly)) == 4
        assert fetch_shards(cluster, caller, entry, read_directly) == []


def test_former_readers_repair_what_no_other_holder_can(create_cluster):
    """Only member-00 still reads updates, and its node is down."""
    aggregation = {"aggregators": ["member-00"], "threshold": 1}
    cluster = create_cluster(
        7, storage_nodes=1, storage=SMALL_CODE, update_readers="members", aggregation=aggregation
    )
    cluster.run_round()
    execute_proposal(cluster, "--set", "update_readers", "auditors")
    assert len(read_head(cluster).config.former_readers) == 6
    lost = next(name for name in locate_shards(cluster, 1, "member-00") if name != "member-00-storage-0")
    cluster.kill("member-00-storage-0")
    cluster.wipe(lost)
    set_node_states(cluster, [lost], "lost")
    wait_until(
        lambda: all(lost not in locate_shards(cluster, 1, member) for member in cluster.members), interval=0.2
    )


def test_server_keys_read_only_the_model_of_the_current_round(cluster):
    cluster.run_round()
    client = cluster.get_client()
    old, new = (client.run(locate_blob(client.session.ledger, n, MODEL_MEMBER), TIMEOUT)[1] for n in (0, 1))
    aggregator, node = ("member-00", "aggregator"), ("member-00", "storage-0")
    assert fetch_shards(cluster, aggregator, new, read_directly)
    wait_until(lambda: not fetch_shards(cluster, aggregator, old, read_directly))
    assert [fetch_shards(cluster, node, entry, read_directly) for entry in (old, new)] == [[], []]


def test_empty_disk_is_restored_while_one_repairer_is_down_and_others_lie(create_cluster):
    cluster = create_cluster(6, storage_nodes=1, storage=SMALL_CODE)
    for _ in range(2):
        cluster.run_round()
    wiped, stopped, *lying = cluster.list_names("storage")[:4]
    cluster.wipe(wiped)
    with run_faulty(cluster, faulty_storage.rebuild_wrong_bytes, lying):
        cluster.kill(stopped)
        cluster.start(wiped)
        wait_until(lambda: not cluster.get_status(wiped).gauges["damaged_shard_count"], interval=0.2)
    cluster.start(stopped)
    wait_for_full_redundancy(cluster)
    (result,) = cluster.run_cli("storage", "scrub", "--node", wiped)["nodes"]
    assert (result["checked_count"], result["damaged_count"]) == (len(list_shard_files(cluster, wiped)), 0)


def read_shard(cluster, entry, shard_index):
    """Return the hash table and the shard."""
    geometry, holder = Geometry(entry.blob.header), cluster.genesis.config.nodes[entry.holders[shard_index]]
    shard = memoryview(bytearray(geometry.shard_bytes))
    request = ReadShard(entry.blob, shard_index, 0, geometry.stripe_count, True)
    return call_node(cluster, ("auditor-0", "client"), request, bytes, holder.name, into=shard), shard


def test_repaired_shards_need_a_due_move_and_count_against_the_senders_member(create_cluster):
    cluster = create_cluster(storage_nodes=3, storage={"data_shards": 2})
    config, sender, drained, target = cluster.genesis.config, "member-00", "member-01", "member-02-storage-0"
    node_ids = {node.name: node_id for node_id, node in config.nodes.items()}
    names, entries = cluster.list_names("storage"), []

    def list_moves(key_name):
        return [
            (entry, index)
            for entry in entries
            for index, node_id in enumerate(entry.holders)
            if config.node_owners[node_id].name == drained
            and node_ids[f"{sender}-{key_name}"] in entry.holders
            and node_ids[target] not in entry.holders
        ]

    def store_shard(key_name, entry, index, node=target, **changes):
        """Return the error code, or None for a receipt."""
        head, (table, shard) = read_head(cluster), read_shard(cluster, entry, index)
        claim = replace(create_move_claim(head.config, entry, index), **changes)
        request = StoreRepairedShard(claim, table, head.header.height)
        try:
            call_node(cluster, (sender, key_name), request, Receipt, node, body=shard)
        except FedvaultError as error:
            return error.code

    header = BlobHeader(1, sender, cluster.genesis.update_shape, config.storage.code)
    largest_header = replace(header, size=PayloadShape(0, cluster.genesis.max_payload_length // 4, 4))
    admitted_count = compute_file_size(largest_header) // compute_file_size(header)
    while min(len(list_moves(f"storage-{index}")) for index in range(3)) <= admitted_count:
        entries += list_entries(cluster, [cluster.run_round().round_number])
    start_faulty(cluster, faulty_storage.skip_repairs_and_admit_one_largest_shard, names)
    entry, index = list_moves("storage-0")[0]
    assert store_shard("storage-0", entry, index) == "unauthorized"
    set_node_states(cluster, cluster.list_names("storage", drained), "draining")
    assert store_shard("storage-0", entry, index, generation=2**40) == "unauthorized"
    other = next(n for n in (1, 2) if node_ids[f"{sender}-storage-{n}"] not in entry.holders)
    assert store_shard(f"storage-{other}", entry, index) == "unauthorized"
    assert store_shard("storage-0", entry, index, f"{sender}-storage-{other}") == "unauthorized"
    set_node_states(cluster, [f"{sender}-storage-2"], "lost")
    assert store_shard("storage-2", *list_moves("storage-2")[0]) == "unauthorized"

    admitted = list_moves("storage-0")[:admitted_count]
    assert [store_shard("storage-0", *move) for move in admitted] == [None] * admitted_count
    move = next(move for move in list_moves("storage-1") if move not in admitted)
    assert store_shard("storage-1", *move) == "no_capacity"
    assert (
        sum(not path.name.endswith("-0.shard") for path in list_shard_files(cluster, target))
        == admitted_count
    )
