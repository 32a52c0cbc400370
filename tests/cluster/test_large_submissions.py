"""A submission that keeps its update, its shards and its pair masks in files, as it does for large ones."""

import os
from unittest import mock

import pytest

from fedvault import Client, InvalidInputError
from fedvault.adapters.reader import build_payload
from fedvault.adapters.writer import save_adapter
from fedvault.home import outbox
from fedvault.runtime.buffers import BufferPool
from tests.cluster.harness import TIMEOUT, wait_until, write_sliced_layout
from tests.support.interrupted_submissions import list_outbox_files, submit_until_uploaded

MEMBER = "member-00"
MAX_MEMORY_BYTES = 2**17


def limit_memory():
    return mock.patch("fedvault.runtime.spools.MAX_MEMORY_BYTES", MAX_MEMORY_BYTES)


def create_sliced_cluster(create_cluster, directory, privacy):
    return create_cluster(aggregation={"privacy": privacy}, layout=write_sliced_layout(directory, 5))


@pytest.mark.parametrize("privacy", ["masked", "plaintext"])
def test_files_are_submitted_without_a_buffer_of_their_size(create_cluster, tmp_path, privacy):
    """The first call is interrupted. A retry that works in memory then gives the same certificate."""
    cluster = create_sliced_cluster(create_cluster, tmp_path, privacy)
    parent, update, home = (
        cluster.get_client().get_model(),
        cluster.create_update(MEMBER, 1),
        cluster.get_home(MEMBER),
    )
    parent.save(tmp_path / "parent")
    save_adapter(tmp_path / "update", payload := build_payload(update, parent.spec), parent.spec)
    with (
        limit_memory(),
        Client(home) as client,
        mock.patch.object(BufferPool, "allocate", autospec=True, side_effect=BufferPool.allocate) as allocate,
        mock.patch.object(outbox, "create_unsynced_file") as copy_file,
    ):
        submit_until_uploaded(client, tmp_path / "update", parent=tmp_path / "parent")
        (path,) = list_outbox_files(home)
        assert path.read_bytes()[outbox.HEADER_BYTES :] == payload and path.stat().st_mode & 0o077 == 0
        certificate = client.finish_update(parent, timeout=TIMEOUT)
    assert not copy_file.called and list_outbox_files(home) == []
    assert all(call.args[1] <= MAX_MEMORY_BYTES for call in allocate.call_args_list)
    assert cluster.get_client(MEMBER).submit_update(update, parent=parent, timeout=TIMEOUT) == certificate
    assert len(cluster.run_round(cluster.members[1:]).manifest.inputs) == len(cluster.members)


def test_pair_masks_in_a_file_cancel_in_the_sum(create_cluster, tmp_path):
    cluster = create_sliced_cluster(create_cluster, tmp_path, "masked")
    client = cluster.get_client(MEMBER)
    with limit_memory():
        parent, session = client.wait_for_parent(timeout=TIMEOUT), client.session
        count = parent.spec.element_count
        wait_until(lambda: session.pair_masks and len(session.pair_masks.get_ready_words()) == count)
        client.submit_update(cluster.create_update(MEMBER, 1), parent=parent, timeout=TIMEOUT)
    assert len(cluster.run_round(cluster.members[1:]).manifest.inputs) == len(cluster.members)


@pytest.mark.parametrize("written_count", [0, 12])
def test_full_disk_leaves_no_file_and_binds_no_round(create_cluster, tmp_path, written_count):
    """The payload takes 10 writes, and the shards follow."""
    cluster = create_sliced_cluster(create_cluster, tmp_path, "masked")
    client, results, write = cluster.get_client(MEMBER), iter(range(written_count)), os.pwrite
    parent = cluster.get_client().get_model()

    def write_until_full(*arguments):
        if next(results, None) is None:
            raise OSError(28, "No space left on device")
        return write(*arguments)

    with (
        limit_memory(),
        mock.patch("os.pwrite", write_until_full),
        pytest.raises(InvalidInputError, match="No space left on device"),
    ):
        client.submit_update(cluster.create_update(MEMBER, 2), parent=parent, timeout=TIMEOUT)
    assert list_outbox_files(client.home.directory) == []
    assert len(cluster.run_round().manifest.inputs) == len(cluster.members)
