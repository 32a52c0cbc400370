"""None of a node's delays depends on the date, which a clock's correction changes."""

import asyncio
import os
import time
from unittest import mock

import pytest

from fedvault.errors import UnavailableError
from fedvault.services.storage.assignments import FIRST_POSITION
from fedvault.services.storage.maintenance import collector
from fedvault.services.storage.repair import repair_jobs
from fedvault.services.storage.repair.repairer import Repairer
from tests.support.stored_shard import StoredShard

DAY_SECONDS = 86_400


@pytest.fixture
def stored(tmp_path):
    stored = StoredShard(tmp_path)
    (stored.assignment,) = stored.node.database.list_assignments(FIRST_POSITION)
    return stored


def test_failed_repair_is_retried_by_the_monotonic_clock(stored):
    node, position = stored.node, stored.assignment.position
    jobs, started = Repairer(node).jobs, []
    node.start_task = started.append
    jobs.restorer.obtain_own_shard = mock.AsyncMock(side_effect=UnavailableError("no sources"))
    node.mark_damaged(position, stored.assignment.key, "test")
    asyncio.run(jobs.start_job(node.database.find_assignment(position)))
    asyncio.run(*started)
    assert (
        0
        < node.database.find_assignment(position).retry_at
        <= time.monotonic() + repair_jobs.MAX_RETRY_SECONDS
    )


def test_file_that_an_earlier_process_postponed_is_due_at_once(stored):
    database = stored.node.database
    database.add_unassigned(stored.assignment.key._replace(generation=1), 1, None, time.time() + DAY_SECONDS)
    collector.Collector(stored.node)
    assert len(database.list_collection_queue(0, ())) == 1


@pytest.mark.parametrize("step_days", [-2, 2])
def test_trash_is_kept_for_a_day_after_a_step_of_the_date(stored, clock, step_days):
    files, key = stored.node.files, stored.assignment.key
    size = files.move_to_trash(key)
    os.utime(files.trash_directory / key.file_name, (0, time.time() - step_days * DAY_SECONDS))
    for seconds, expected_bytes in ((0, size), (DAY_SECONDS - 1, size), (1, 0)):
        clock.now += seconds
        assert files.purge_trash(collector.TRASH_SECONDS, clock.read_time) == expected_bytes
