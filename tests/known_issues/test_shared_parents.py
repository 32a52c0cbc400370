"""Known issues of many tasks with the same parent."""

import asyncio
from contextlib import asynccontextmanager
from unittest import mock

from fedvault.client import disclosure
from fedvault.client.blob_reads import fetch_update
from fedvault.home.signing_log import lock_reservations
from fedvault.remote.shard_writer import Upload
from tests.cluster.harness import TIMEOUT
from tests.cluster.task_support import create_task
from tests.known_issues.support import KnownIssueError, known_issue

MEMBER = "member-00"
OTHER_TASKS = ("second", "third")


@known_issue
def test_submission_reads_no_update_of_another_task_under_the_homes_lock(cluster, tmp_path):
    """The other tasks save their updates during the upload for `default`, which must then read them."""
    cluster.get_client().get_model().save(tmp_path)
    for task in OTHER_TASKS:
        create_task(cluster, task, model=tmp_path)
    pending_tasks, complete_upload = list(OTHER_TASKS), Upload.complete
    is_locked, lock_states = False, []

    def submit_update(task, seed):
        client = cluster.get_client(MEMBER, task)
        parent = client.get_model(timeout=TIMEOUT)
        return client.submit_update(cluster.create_update(MEMBER, seed), parent=parent, timeout=TIMEOUT)

    async def submit_others_and_upload(upload, config):
        if tasks := pending_tasks.copy():
            pending_tasks.clear()
            for seed, task in enumerate(tasks, 2):
                await asyncio.to_thread(submit_update, task, seed)
            lock_states.clear()
        return await complete_upload(upload, config)

    @asynccontextmanager
    async def track_lock(home):
        nonlocal is_locked
        async with lock_reservations(home):
            is_locked = True
            yield
            is_locked = False

    async def record_read(*arguments, **options):
        lock_states.append(is_locked)
        return await fetch_update(*arguments, **options)

    with (
        mock.patch.object(Upload, "complete", submit_others_and_upload),
        mock.patch.object(disclosure, "lock_reservations", track_lock),
        mock.patch.object(disclosure, "fetch_update", record_read),
    ):
        assert submit_update("default", 1).round_number == 1
    assert len(lock_states) == len(OTHER_TASKS)
    if any(lock_states):
        raise KnownIssueError(f"{sum(lock_states)} update reads block the home's other submissions")
