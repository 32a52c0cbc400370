"""Data directories that are mounted for the wrong process. It must refuse them, and lose nothing."""

import shutil

import pytest

from fedvault.errors import FedvaultError
from tests.cluster.harness import run_cli, wait_until
from tests.support.storage import get_gauge, list_shard_files, wait_for_full_redundancy

NODE, OTHER_NODE = "member-02-storage-0", "member-02-storage-1"
VALIDATOR, OTHER_VALIDATOR = "member-02-validator", "member-03-validator"
# Release 0.1 wrote no marker.
MARKER, DATABASES = "owner", "*.sqlite*"


def create_store(create_cluster):
    cluster = create_cluster()
    names = cluster.list_names("storage")
    while not all(get_gauge(cluster, name, "shard_count") > 2 for name in names):
        cluster.run_round()
        wait_until(lambda: not any(get_gauge(cluster, name, "unassigned_shard_count") for name in names))
    return cluster


@pytest.fixture(scope="module")
def store(create_module_cluster):
    return create_store(create_module_cluster)


def swap_directories(first, second):
    temporary = first.rename(first.with_name("temporary"))
    second.rename(first)
    temporary.rename(second)


def delete_files(directory, *patterns):
    for pattern in patterns:
        for path in directory.glob(pattern):
            path.unlink()


def read_irreplaceable_files(*directories):
    return {
        (directory, path.name): path.read_bytes()
        for directory in directories
        for path in (*directory.rglob("*.shard"), *directory.glob("votes*"))
    }


def check_refusal(cluster, name):
    """The process exits with an error that names its data directory."""
    with pytest.raises(FedvaultError):
        cluster.start(name)
    wait_until(lambda: cluster.get_pid(name) is None)
    assert f"{cluster.get_data_directory(name)} belongs to" in cluster.read_log(name).splitlines()[-1]


@pytest.mark.parametrize("deleted", [(), (DATABASES,), (MARKER,), (MARKER, DATABASES)], ids="+".join)
@pytest.mark.parametrize(
    "names", [(NODE, OTHER_NODE), (VALIDATOR, OTHER_VALIDATOR), (NODE, VALIDATOR)], ids="+".join
)
def test_swapped_directories_are_refused_and_work_after_the_correction(store, names, deleted):
    directories = list(map(store.get_data_directory, names))
    store.stop(*names)
    expected = read_irreplaceable_files(*directories)
    swap_directories(*directories)
    try:
        for name, directory in zip(names, directories, strict=True):
            delete_files(directory, *deleted)
            check_refusal(store, name)
    finally:
        store.stop(*names)
        swap_directories(*directories)
    assert read_irreplaceable_files(*directories) == expected
    store.start(*names)
    wait_for_full_redundancy(store)
    assert [get_gauge(store, name, "repaired_shards_total") for name in names] == [0, 0]


def test_swapped_disks_are_refused_although_release_0_1_derived_new_databases_on_them(store):
    names = NODE, OTHER_NODE
    directories = list(map(store.get_data_directory, names))
    store.stop(*names)
    for directory in directories:
        delete_files(directory, MARKER)
        for path in directory.glob("shards/*/*.shard"):
            path.rename(directory / "trash" / path.name)
    swap_directories(*(directory / "trash" for directory in directories))
    for name in names:
        check_refusal(store, name)
    swap_directories(*directories)
    store.start(*names)
    wait_for_full_redundancy(store)
    assert [get_gauge(store, name, "repaired_shards_total") for name in names] == [0, 0]


@pytest.mark.parametrize("deleted", [(), (MARKER,)], ids="+".join)
def test_aggregator_refuses_the_directory_of_a_storage_node(store, deleted):
    name = store.list_names("aggregator")[0]
    store.wipe(name)
    store.stop(NODE)
    shutil.copytree(store.get_data_directory(NODE), store.get_data_directory(name), dirs_exist_ok=True)
    delete_files(store.get_data_directory(name), *deleted)
    check_refusal(store, name)
    store.wipe(name)
    store.start(name, NODE)


def test_directories_of_another_consortium_are_refused(store, create_cluster):
    other = create_store(create_cluster)
    other.stop()
    for name in (NODE, VALIDATOR):
        directories = [cluster.get_data_directory(name) for cluster in (store, other)]
        store.stop(name)
        swap_directories(*directories)
        expected = read_irreplaceable_files(*directories)
        for pattern in (DATABASES, MARKER):
            delete_files(directories[0], pattern)
            check_refusal(store, name)
        assert read_irreplaceable_files(*directories) == expected
        swap_directories(*directories)
        store.start(name)


def test_certified_shards_in_the_trash_of_an_unmarked_directory_are_restored(store):
    """Release 0.1 left them there if the disk was swapped for a while."""
    directory = store.get_data_directory(NODE)
    wait_until(lambda: not get_gauge(store, NODE, "unassigned_shard_count"))
    store.stop(NODE)
    expected = list_shard_files(store, NODE)
    for path in expected:
        path.rename(directory / "trash" / path.name)
    delete_files(directory, MARKER, DATABASES)
    others = [name for name in store.list_names("storage") if name != NODE]
    store.stop(*others)
    store.start(NODE)
    assert set(list_shard_files(store, NODE)) >= set(expected)
    assert get_gauge(store, NODE, "damaged_shard_count") == 0
    store.start(*others)


@pytest.mark.parametrize("name", [NODE, VALIDATOR])
def test_corrupt_marker_is_written_again(store, name):
    path = store.get_data_directory(name) / MARKER
    expected = path.read_bytes()
    path.write_bytes(expected.replace(b"member-02", b"member-03"))
    store.restart(name)
    assert path.read_bytes() == expected


def test_recovery_order_is_refused_for_the_directory_of_a_storage_node(store):
    directory = store.get_data_directory(NODE)
    store.stop(NODE)
    result = run_cli("validator", "recover", "--data-directory", directory, expected_status=2)
    assert NODE in result.stderr and not (directory / "recovery.json").exists()
    store.start(NODE)
