"""A node keeps its copy of a certified shard until the holder that the ledger names proves that it has it."""

import shutil
from contextlib import closing

import pytest

from fedvault.formats.storage_requests import ChallengeAnswer
from fedvault.services.storage.assignments import NEVER, AssignmentDatabase
from fedvault.services.storage.maintenance import collector
from fedvault.services.storage.reads import Reads
from fedvault.services.storage.service import DATABASE_FILE_NAME
from fedvault.services.storage.shard_files import ShardKey
from tests.cluster.harness import wait_until
from tests.support.faulty_servers import count_faults, record_fault, start_faulty, wrap_method
from tests.support.faulty_storage import discard_chunks
from tests.support.storage import SMALL_CODE, get_gauge, list_shard_files, locate_shards, set_node_states


@pytest.fixture
def store(create_cluster):
    return create_cluster(6, storage_nodes=1, storage=SMALL_CODE)


def plant_copy(cluster, generation=0):
    """Give the one node that is no holder of model 0 a copy of shard 0. Return it, stopped, and the file."""
    holders = locate_shards(cluster, 0)
    (name,) = set(cluster.list_names("storage")) - set(holders)
    (source,) = (path for path in list_shard_files(cluster, holders[0]) if path.name.endswith("-0-0.shard"))
    cluster.stop(name)
    bucket = cluster.get_data_directory(name) / "shards" / "0"
    bucket.mkdir(exist_ok=True)
    return name, shutil.copy(source, bucket / source.name.replace("-0.shard", f"-{generation}.shard"))


def wait_for_decision(cluster, name, path):
    wait_until(lambda: get_gauge(cluster, name, "unproven_copies_total") or not path.exists())


def test_copy_is_kept_until_the_holder_proves_that_it_has_the_shard(store):
    holder, (name, path) = locate_shards(store, 0)[0], plant_copy(store)
    store.wipe(holder)
    store.start(name)
    wait_for_decision(store, name, path)
    assert path.exists()
    store.start(holder)
    wait_until(lambda: not path.exists())


def reflect_challenges():
    """Answer each challenge by sending it to the challenger."""

    @wrap_method(Reads, "__init__")
    def initialize(original, reads, node, partial_uploads):
        async def answer_challenge(peer, request):
            record_fault()
            (challenger,) = (item for item in node.replica.config.nodes.values() if item.name == peer.name)
            return await node.pool.call(challenger.endpoint, request, ChallengeAnswer)

        original(reads, node, partial_uploads)
        reads.answer_challenge = answer_challenge


def test_drained_node_keeps_a_shard_whose_new_holder_only_returns_the_drained_nodes_answer(store):
    holders = locate_shards(store, 0)
    (new_holder,), (path,) = (
        set(store.list_names("storage")) - set(holders),
        list_shard_files(store, holders[0]),
    )
    start_faulty(store, reflect_challenges, [new_holder])
    set_node_states(store, holders[:1], "draining")
    wait_for_decision(store, holders[0], path)
    assert locate_shards(store, 0)[0] == new_holder and count_faults(store, new_holder)
    assert path.exists()


def fill_sender_limit(cluster, name, path, excess_count):
    key = ShardKey.from_file_name(path.name)
    with closing(AssignmentDatabase(cluster.get_data_directory(name) / DATABASE_FILE_NAME)) as database:
        for index in range(collector.MAX_RETAINED_SHARDS_PER_SENDER + excess_count):
            database.add_unassigned(key._replace(generation=index), 1, "sender", NEVER if index else 0)


@pytest.mark.parametrize(
    ("excess_count", "wiped_count", "is_kept"), [(0, 1, True), (1, 1, False), (1, 3, True)]
)
def test_unproven_copy_above_its_senders_limit_is_kept_only_if_it_cannot_be_rebuilt(
    store, excess_count, wiped_count, is_kept
):
    holders, (name, path) = locate_shards(store, 0), plant_copy(store)
    # A holder refuses a parity challenge until it has applied the blob's block, and the copy is then kept.
    wait_until(lambda: all(get_gauge(store, holder, "shard_count") for holder in holders))
    fill_sender_limit(store, name, path, excess_count)
    store.wipe(*holders[:wiped_count])
    store.start(name)
    wait_for_decision(store, name, path)
    assert path.exists() == is_kept


@pytest.mark.parametrize(("data_shards", "parity_shards"), [(3, 2), (2, 3)])
def test_only_real_copy_is_kept_when_its_sender_exceeds_its_limit(create_cluster, data_shards, parity_shards):
    """Over `parity_shards` holders confirm shards that they lack. With 2 + 3, they pass a parity check."""
    code = {"data_shards": data_shards, "parity_shards": parity_shards}
    store = create_cluster(6, storage_nodes=1, storage=code)
    holders, (name, path) = locate_shards(store, 0), plant_copy(store)
    fill_sender_limit(store, name, path, 1)
    start_faulty(store, discard_chunks, holders[: parity_shards + 1])
    store.start(name)
    wait_for_decision(store, name, path)
    assert path.exists()
    store.stop(name)
    with closing(AssignmentDatabase(store.get_data_directory(name) / DATABASE_FILE_NAME)) as database:
        assert len(database.list_sender_shards("sender", 0)) == collector.MAX_RETAINED_SHARDS_PER_SENDER


def test_only_the_latest_copy_of_an_unproven_shard_is_kept(store):
    holders, (name, earlier_path) = locate_shards(store, 0), plant_copy(store, generation=8)
    path = plant_copy(store, generation=9)[1]
    start_faulty(store, discard_chunks, holders[:3])
    store.start(name)
    wait_until(lambda: not earlier_path.exists())
    wait_for_decision(store, name, path)
    assert path.exists()


def test_file_of_an_unreachable_generation_is_collected(store):
    name, path = plant_copy(store, generation=2**40)
    store.start(name)
    wait_until(lambda: not path.exists())


def test_file_of_an_unreachable_generation_is_kept_while_the_blob_needs_it(store):
    holders, (name, path) = locate_shards(store, 0), plant_copy(store, generation=2**40)
    store.wipe(*holders[:3])
    store.start(name)
    wait_for_decision(store, name, path)
    assert path.exists()


def test_shard_of_another_consortium_is_kept(store, cluster):
    name, own_path = plant_copy(store)
    source = list_shard_files(cluster, locate_shards(cluster, 0)[0])[0]
    path = shutil.copy(source, own_path.with_name(source.name))
    store.start(name)
    wait_until(lambda: "another consortium" in store.read_log(name) or not path.exists())
    assert path.exists()
