"""A submission that keeps its update, its shards and its pair masks in files, as it does for large ones."""

import asyncio
import os
from unittest import mock

import pytest

from fedvault import Client, InvalidInputError
from fedvault.adapters.reader import build_payload
from fedvault.adapters.writer import save_adapter
from fedvault.client.submitting import submission
from fedvault.formats.inspector_requests import InspectUpdate
from fedvault.formats.requests import ReserveRound
from fedvault.formats.storage_requests import ForwardStripes, StoreShardPiece
from fedvault.home import outbox
from fedvault.network.pool import ConnectionPool
from fedvault.runtime.buffers import BufferPool
from tests.cluster.harness import TIMEOUT, wait_until, write_sliced_layout
from tests.support.interrupted_submissions import list_outbox_files, submit_until_uploaded
from tests.support.storage import list_shard_files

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


@pytest.mark.parametrize("link_mbit", [1000, 100], ids=["direct", "forwarded"])
def test_update_that_is_refused_during_its_upload_leaves_no_shard_and_reaches_no_inspector(
    create_cluster, tmp_path, link_mbit
):
    """A node takes four uncertified shards of a member, so five refusals could lock that out."""
    members = [{"name": f"member-0{index}", "link_mbit": 1000 if index else link_mbit} for index in range(4)]
    cluster = create_cluster(members, layout=write_sliced_layout(tmp_path, 280))
    client, call = cluster.get_client(MEMBER), ConnectionPool.call
    parent, requests, bodies = client.get_model(), [], []

    def list_update_shards():
        paths = (path for name in cluster.list_names("storage") for path in list_shard_files(cluster, name))
        return [path for path in paths if path.name.startswith("1-")]

    async def record_call(pool, endpoint, request, *arguments, **options):
        requests.append(request)
        reply = await call(pool, endpoint, request, *arguments, **options)
        if isinstance(request, StoreShardPiece | ForwardStripes):
            bodies.append(len(options["body"]))
        return reply

    async def refuse_late(*arguments):
        byte_count = 0
        while not byte_count or byte_count < sum(bodies):
            byte_count = sum(bodies)
            await asyncio.sleep(1)
        raise InvalidInputError("a refusal")

    with (
        mock.patch.object(ConnectionPool, "call", record_call),
        mock.patch.object(submission, "check_change_count", refuse_late),
    ):
        for seed in range(2, 7):
            bodies.clear()
            with pytest.raises(InvalidInputError, match="a refusal"):
                client.submit_update(
                    cluster.create_update(MEMBER, seed, parent), parent=parent, timeout=TIMEOUT
                )
    assert not any(isinstance(item, InspectUpdate) for item in requests)
    assert all(item.is_dry_run for item in requests if isinstance(item, ReserveRound))
    assert list_update_shards() == [] and list_outbox_files(client.home.directory) == []
    client.submit_update(cluster.create_update(MEMBER, 1, parent), parent=parent, timeout=TIMEOUT)
    assert len(list_update_shards()) >= 6
