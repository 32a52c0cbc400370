"""An update is refused in a second task, also in another dtype or with other last bits."""

import asyncio
import threading
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from fedvault import Client, RefusedError, UnavailableError
from fedvault.adapters.reader import build_payload
from fedvault.adapters.writer import save_adapter
from fedvault.client.blob_reads import fetch_update
from fedvault.formats.requests import GetEpochProof
from fedvault.home import signing_log
from fedvault.home.signing_log import lock_reservations
from fedvault.network.pool import ConnectionPool
from fedvault.remote.shard_writer import Upload
from fedvault.shards.fingerprints import compute_fingerprint
from tests.cluster.governance_support import execute_proposal, read_head
from tests.cluster.harness import TIMEOUT, copy_home
from tests.cluster.task_support import create_task
from tests.support.interrupted_submissions import CrashError

MEMBER = "member-00"


def submit_update(cluster, task, tensors):
    client = cluster.get_client(MEMBER, task)
    return client.submit_update(tensors, parent=client.get_model(timeout=TIMEOUT), timeout=TIMEOUT)


def assert_replay(cluster, task, tensors, expected_phrase):
    with pytest.raises(RefusedError, match=expected_phrase) as caught:
        submit_update(cluster, task, tensors)
    assert caught.value.code == "replay"


def test_same_values_are_refused_in_a_task_with_another_dtype(cluster, tmp_path):
    """The tasks have different parents, so only the fingerprints can show the repetition."""
    model = cluster.get_client().get_model()
    spec = replace(model.spec, dtype="float16")
    initial, first, second, third = (
        {name: values.astype(np.float16) for name, values in cluster.create_update(MEMBER, seed).items()}
        for seed in range(1, 5)
    )
    save_adapter(tmp_path, build_payload(initial, spec), spec)
    assert create_task(cluster, "half", model=tmp_path).spec.dtype == "float16"
    submit_update(cluster, "half", first)
    assert_replay(cluster, "default", first, "submitted it in round 1 of task 'half'")
    submit_update(cluster, "default", second)
    cluster.run_round(cluster.members[1:], "half")
    assert_replay(cluster, "half", second, "submitted it in round 1, ")
    assert submit_update(cluster, "half", third).round_number == 2


def create_near_copies(cluster, directory):
    """Return two updates for the parent that `default` and the new task `second` share."""
    cluster.run_round().save(directory)
    create_task(cluster, "second", model=directory)
    update = cluster.create_update(MEMBER, 2)
    return update, {name: values * (1 + 2**-20) for name, values in update.items()}


def test_near_copy_is_refused_in_each_task_with_the_same_parent(cluster, tmp_path):
    update, near_copy = create_near_copies(cluster, tmp_path)
    submit_update(cluster, "second", update)
    assert_replay(cluster, "default", near_copy, "nearly equals that of round 1 of task 'second'")
    cluster.run_round(cluster.members[1:], "second")
    assert_replay(cluster, "default", near_copy, "nearly equals that of round 1 of task 'second'")
    assert submit_update(cluster, "default", cluster.create_update(MEMBER, 3)).round_number == 2


def test_comparison_with_another_task_opens_no_further_connection_pool(cluster, tmp_path):
    update, _ = create_near_copies(cluster, tmp_path)
    submit_update(cluster, "second", cluster.create_update(MEMBER, 3))
    session, pools, call = cluster.get_client(MEMBER, "default").session, set(), ConnectionPool.call

    def record_pool(pool, endpoint, request, *arguments, **options):
        # test_later_epochs.py bounds the temporary connections of that request, which every submission sends.
        if threading.current_thread() is client_thread and not isinstance(request, GetEpochProof):
            pools.add(pool)
        return call(pool, endpoint, request, *arguments, **options)

    async def get_thread():
        return threading.current_thread()

    client_thread = cluster.get_client(MEMBER, "default").run(get_thread(), TIMEOUT)
    with mock.patch.object(ConnectionPool, "call", record_pool):
        assert submit_update(cluster, "default", update).round_number == 2
    assert pools == {session.pool, session.query_pool}


def test_update_of_another_task_is_read_once_for_each_compared_update(cluster, tmp_path):
    update, near_copy = create_near_copies(cluster, tmp_path)
    submit_update(cluster, "second", update)
    with mock.patch("fedvault.client.disclosure.fetch_update", wraps=fetch_update) as read:
        other = cluster.create_update(MEMBER, 3)
        with mock.patch.object(Upload, "complete", side_effect=CrashError), pytest.raises(CrashError):
            submit_update(cluster, "default", other)
        assert read.call_count == 1
        assert_replay(cluster, "default", near_copy, "nearly equals that of round 1 of task 'second'")
        assert submit_update(cluster, "default", other).round_number == 2
        assert read.call_count == 3


def submit_during_next_upload(cluster, task, tensors):
    pending_copies, complete_upload = [tensors], Upload.complete

    async def submit_copy_and_upload(upload, config):
        if pending_copies:
            await asyncio.to_thread(submit_update, cluster, task, pending_copies.pop())
        return await complete_upload(upload, config)

    return mock.patch.object(Upload, "complete", submit_copy_and_upload)


def test_near_copy_that_is_saved_during_the_upload_gets_the_update_refused(cluster, tmp_path):
    update, near_copy = create_near_copies(cluster, tmp_path)
    with submit_during_next_upload(cluster, "second", near_copy):
        assert_replay(cluster, "default", update, "nearly equals that of round 1 of task 'second'")
    assert submit_update(cluster, "default", cluster.create_update(MEMBER, 3)).round_number == 2


def test_near_copy_of_an_update_without_a_certificate_yet_is_refused(cluster, tmp_path):
    update, near_copy = create_near_copies(cluster, tmp_path)
    ledger = cluster.get_client(MEMBER, "default").session.ledger
    with mock.patch.object(ledger, "submit_record", side_effect=CrashError), pytest.raises(CrashError):
        submit_update(cluster, "default", update)
    assert_replay(cluster, "second", near_copy, "nearly equals that of round 2, which can become")
    assert submit_update(cluster, "second", cluster.create_update(MEMBER, 3)).round_number == 1
    assert submit_update(cluster, "default", update).round_number == 2


def reserve_without_stored_update(cluster, update):
    """Reserve round 2 of `default` as release 0.2 did. No other process can read `update`."""
    client = cluster.get_client(MEMBER, "default")
    payload = build_payload(update, client.session.definition.spec)
    signing_log.reserve_round(client.home, 2, compute_fingerprint(payload))


def test_retry_of_an_unreadable_update_is_refused_after_its_near_copy(cluster, tmp_path):
    update, near_copy = create_near_copies(cluster, tmp_path)
    reserve_without_stored_update(cluster, update)
    submit_update(cluster, "second", near_copy)
    assert_replay(cluster, "default", update, "nearly equals that of round 1 of task 'second'")


def test_retry_of_an_unreadable_update_is_refused_if_a_near_copy_is_saved_during_it(cluster, tmp_path):
    update, near_copy = create_near_copies(cluster, tmp_path)
    reserve_without_stored_update(cluster, update)
    with submit_during_next_upload(cluster, "second", near_copy):
        assert_replay(cluster, "default", update, "nearly equals that of round 1 of task 'second'")


def test_retry_of_an_unreadable_update_makes_it_readable_for_other_tasks(cluster, tmp_path):
    update, near_copy = create_near_copies(cluster, tmp_path)
    reserve_without_stored_update(cluster, update)
    ledger = cluster.get_client(MEMBER, "default").session.ledger
    with mock.patch.object(ledger, "submit_record", side_effect=CrashError), pytest.raises(CrashError):
        submit_update(cluster, "default", update)
    assert_replay(cluster, "second", near_copy, "nearly equals that of round 2, which can become")
    assert submit_update(cluster, "default", update).round_number == 2


def test_near_copy_in_a_task_created_just_before_the_reservation_gets_the_update_refused(cluster, tmp_path):
    cluster.run_round().save(tmp_path)
    update, is_first_call = cluster.create_update(MEMBER, 2), True

    def submit_copy_and_reserve(*arguments):
        nonlocal is_first_call
        if is_first_call:
            is_first_call = False
            create_task(cluster, "second", model=tmp_path)
            submit_update(cluster, "second", {name: values * (1 + 2**-20) for name, values in update.items()})
        return signing_log.reserve_round(*arguments)

    with mock.patch("fedvault.client.submission.reserve_round", submit_copy_and_reserve):
        assert_replay(cluster, "default", update, "nearly equals that of round 1 of task 'second'")
    assert submit_update(cluster, "default", cluster.create_update(MEMBER, 3)).round_number == 2


def test_unreadable_update_without_a_certificate_blocks_only_its_near_copy(cluster, tmp_path):
    update, near_copy = create_near_copies(cluster, tmp_path)
    ledger = cluster.get_client(MEMBER, "default").session.ledger
    with mock.patch.object(ledger, "submit_record", side_effect=CrashError), pytest.raises(CrashError):
        submit_update(cluster, "default", update)
    error = UnavailableError("the holders are down")
    with mock.patch("fedvault.client.disclosure.fetch_interrupted_update", side_effect=error):
        assert_replay(cluster, "second", near_copy, "nearly equals that of round 2, which can become")
        assert submit_update(cluster, "second", cluster.create_update(MEMBER, 3)).round_number == 1


def test_reservations_of_one_home_exclude_each_other(cluster):
    home, events = cluster.get_client(MEMBER).home, []

    async def hold_lock(name):
        async with lock_reservations(home):
            events.append(name)
            await asyncio.sleep(0)
            events.append(name)

    async def hold_locks():
        await asyncio.gather(hold_lock("first"), hold_lock("second"))

    asyncio.run(hold_locks())
    assert events == ["first", "first", "second", "second"]


def submit_from_copy_before_next_record(cluster, directory, tensors, **options):
    """A copy of the home saves `tensors` in `second` while a record for `default` is on its way."""
    copy_home(cluster.get_home(MEMBER), directory)
    ledger = cluster.get_client(MEMBER, "default").session.ledger
    pending_updates, submit_record = [tensors], ledger.submit_record

    def submit_from_copy():
        with Client(directory, task="second") as copy:
            parent = copy.get_model(timeout=TIMEOUT)
            copy.submit_update(pending_updates.pop(), parent=parent, timeout=TIMEOUT, **options)

    async def submit_copy_and_record(record):
        if pending_updates:
            await asyncio.to_thread(submit_from_copy)
        return await submit_record(record)

    return mock.patch.object(ledger, "submit_record", submit_copy_and_record)


def test_near_copies_from_two_copies_of_a_home_are_not_saved_in_two_tasks(cluster, tmp_path):
    """The copy does not look for simultaneous uploads, so only the ledger orders the two updates."""
    update, near_copy = create_near_copies(cluster, tmp_path / "model")
    with submit_from_copy_before_next_record(cluster, tmp_path / "home", near_copy, skip_checks=True):
        assert_replay(cluster, "default", update, "nearly equals that of round 1 of task 'second'")
    assert read_head(cluster).state.round.find_update(MEMBER) is None


def test_different_updates_from_two_copies_of_a_home_are_saved_in_two_tasks(cluster, tmp_path):
    update, _ = create_near_copies(cluster, tmp_path / "model")
    with submit_from_copy_before_next_record(cluster, tmp_path / "home", cluster.create_update(MEMBER, 3)):
        assert submit_update(cluster, "default", update).round_number == 2
    head = read_head(cluster)
    assert all(head.for_task(task).state.round.find_update(MEMBER) for task in ("default", "second"))


def test_update_is_saved_after_one_on_the_same_parent_in_a_finished_task(cluster, tmp_path):
    update, _ = create_near_copies(cluster, tmp_path)
    submit_update(cluster, "second", cluster.create_update(MEMBER, 3))
    execute_proposal(cluster, "--finish-task", "second")
    assert submit_update(cluster, "default", update).round_number == 2
