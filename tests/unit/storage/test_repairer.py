"""After a transient failure, a degraded blob is due again soon."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from fedvault.errors import UnavailableError
from fedvault.formats.blobs import Blob, BlobHeader, Code
from fedvault.formats.signatures import SigningKey
from fedvault.formats.state import BlobEntry
from fedvault.runtime.buffers import BufferPool
from fedvault.runtime.tasks import start_tasks
from fedvault.services.storage.assignments import PAGE_SIZE, Assignment, AssignmentDatabase
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.repair import repairer as repairer_module
from fedvault.services.storage.repair.node_states import DECLARATION_GAP_SECONDS
from fedvault.services.storage.replica import LedgerReplica
from fedvault.services.storage.shard_files import ShardFiles
from tests.support.consortium import create_genesis

GENESIS = create_genesis(4)
BLOB = Blob(BlobHeader(1, "member-00", 30_000, Code(2, 2, 4096)), bytes(32))
ASSIGNMENT = Assignment(BlobEntry(0, bytes(32), BLOB, (0, 2, 4, 6), (0,) * 4), 0, False, 1)


@pytest.fixture
def setup(tmp_path):
    """A repairer with one degraded blob, whose sources always fail. `offset` advances its clocks."""
    files = ShardFiles(tmp_path, GENESIS.consortium_id, BufferPool(0))
    database = AssignmentDatabase(":memory:")
    replica = LedgerReplica(GENESIS, GENESIS.config.nodes[0].name, database, files.get_size)
    node = NodeContext("member-00", SigningKey(bytes(32)), replica, files, asyncio.create_task)
    state = SimpleNamespace(node=node, is_elected=True, offset=0.0)
    repairer = state.repairer = repairer_module.Repairer(node, lambda: 1e9 + state.offset)

    async def obtain_shards(assignment, indexes):
        raise UnavailableError("too few sources")

    repairer.jobs.rebuilder.obtain_shards = obtain_shards
    repairer.jobs.relocator.plan_moves = lambda entry: {1: 3}
    repairer.election.is_elected = lambda entry: state.is_elected
    database.put_assignment(ASSIGNMENT)
    with asyncio.Runner() as state.runner:
        yield state


def create_job(setup):
    """Return the coroutine of the job that the next pass starts."""

    async def run_until_job():
        jobs = asyncio.Queue()
        setup.node.start_task = jobs.put_nowait
        async with asyncio.timeout(20), start_tasks(setup.repairer.run_pass()):
            return await jobs.get()

    return setup.runner.run(run_until_job())


def run_job(setup, job=None):
    """Attempt the repair, and return the seconds until the next attempt."""
    setup.runner.run(job or create_job(setup))
    return max(0.0, setup.node.database.find_assignment(ASSIGNMENT.position).retry_at - 1e9 - setup.offset)


@pytest.mark.parametrize("error", [UnavailableError("too few sources"), asyncio.CancelledError()])
def test_blob_whose_attempt_failed_or_was_interrupted_is_deferred_after_a_restart(setup, error):
    setup.repairer.jobs.rebuilder.obtain_shards = mock.AsyncMock(side_effect=error)
    with suppress(asyncio.CancelledError):
        run_job(setup)
    jobs = repairer_module.Repairer(setup.node).jobs
    assert jobs.is_likely_to_fail(ASSIGNMENT)
    jobs.clear_failures()
    assert not repairer_module.Repairer(setup.node).jobs.is_likely_to_fail(ASSIGNMENT)


def test_term_that_ends_before_the_job_starts_causes_no_backoff(setup):
    job = create_job(setup)
    setup.is_elected = False
    assert run_job(setup, job) == 0


def test_blob_that_no_node_can_take_is_postponed(setup):
    setup.repairer.jobs.relocator.plan_moves = lambda entry: {}
    assert run_job(setup) == 600


def test_backoff_is_bounded_after_a_long_outage(setup):
    assert run_job(setup) == 2
    setup.offset = 3600.0
    assert run_job(setup) == 30


def test_backoff_starts_again_once_the_queue_was_empty(setup):
    run_job(setup)
    setup.node.database.delete_assignment(ASSIGNMENT.position)

    async def run_empty_pass():
        asyncio.get_running_loop().call_soon(setup.node.repair_needed.set)
        await setup.repairer.run_pass()

    setup.runner.run(run_empty_pass())
    setup.offset = 86_400.0
    setup.node.database.put_assignment(ASSIGNMENT)
    assert run_job(setup) == 2


def test_process_pause_during_a_scan_does_not_delay_the_next_pass(setup):
    def pause_process(entry):
        setup.offset += 3600.0
        return False

    setup.repairer.election.is_elected = pause_process
    setup.runner.run(asyncio.wait_for(setup.repairer.run_pass(), 20))
    assert setup.offset == 3600


def test_new_config_ends_the_sleep_after_a_long_scan(setup, monkeypatch):
    monkeypatch.setattr(repairer_module, "MAX_SCAN_CPU_FRACTION", 1e-12)
    setup.is_elected = False

    async def change_config_after_scan():
        run_pass = asyncio.create_task(setup.repairer.run_pass())
        await asyncio.sleep(0.1)
        assert not run_pass.done()
        update_queue = asyncio.create_task(setup.repairer.update_queue())
        await asyncio.wait_for(run_pass, 20)
        update_queue.cancel()

    setup.runner.run(change_config_after_scan())


def set_node_state(setup, node_id, state):
    """Apply a config with that state, and return whether it restarted the takeover timeout."""
    replica, restarts = setup.node.replica, []
    owner = replica.config.node_owners[node_id]
    nodes = (replace(item, state=state) if item.node_id == node_id else item for item in owner.storage_nodes)
    changed = replace(owner, storage_nodes=tuple(nodes), sequence=owner.sequence + 1)
    members = tuple(changed if item is owner else item for item in replica.config.members)
    replica.config = replace(replica.config, members=members)
    replica.state = replace(replica.state, config_digest=replica.config.digest)
    setup.repairer.election.restart = lambda: restarts.append(None)
    for listener in setup.node.follower.listeners:
        listener(())
    return bool(restarts)


def test_repeated_node_changes_do_not_hold_up_a_queue(setup):
    assert set_node_state(setup, 2, "lost")
    setup.offset = 60.0
    assert not any(set_node_state(setup, 2, state) for state in ("lost", "active", "lost"))
    job = create_job(setup)
    setup.node.pool.is_down = lambda endpoint: pytest.fail("the job waits for declarations")
    assert run_job(setup, job) == 2
    assert set_node_state(setup, 4, "lost")
    # A reinstated node may take the shards that no node could take before.
    setup.offset = 86_400.0
    assert set_node_state(setup, 4, "active")
    setup.offset += 60.0
    assert set_node_state(setup, 2, "active")
    setup.offset += 60.0
    # An empty queue resets the limit of every member, also of those that declare once it has filled again.
    setup.node.database.delete_assignment(ASSIGNMENT.position)
    assert set_node_state(setup, 4, "lost")
    setup.node.database.put_assignment(ASSIGNMENT)
    assert set_node_state(setup, 2, "lost")


@pytest.mark.parametrize("is_declared", [True, False])
def test_blob_waits_for_the_declaration_of_an_unreachable_holder(setup, is_declared):
    node, planned_states = setup.node, []
    node.pool.is_down = lambda endpoint: endpoint == GENESIS.config.nodes[4].endpoint
    node.pool.connect = lambda endpoint: asyncio.sleep(0)

    def plan_moves(entry):
        planned_states.append(node.replica.config.nodes[4].state)
        return {}

    async def declare_nodes(coroutine):
        set_node_state(setup, 2, "lost")
        job = asyncio.create_task(coroutine)
        await asyncio.sleep(0.1)
        if is_declared:
            set_node_state(setup, 4, "lost")
        else:
            assert not job.done()
            setup.offset = DECLARATION_GAP_SECONDS
        await job

    setup.repairer.jobs.relocator.plan_moves = plan_moves
    setup.runner.run(declare_nodes(create_job(setup)))
    assert planned_states == ["lost" if is_declared else "active"]


def test_scan_reaches_the_last_blob_while_the_config_keeps_changing(setup):
    database = setup.node.database
    for round_number in range(2, 2 * PAGE_SIZE + 2):
        blob = Blob(BlobHeader(round_number, "member-00", 30_000, BLOB.header.code), bytes(32))
        entry = BlobEntry(0, bytes(32), blob, ASSIGNMENT.entry.holders, (0,) * 4)
        database.put_assignment(Assignment(entry, 0, False, None))
    set_node_state(setup, 2, "lost")

    async def change_config(work_class, byte_count):
        set_node_state(setup, 2, "lost")

    setup.node.pacer.wait_for_budget = change_config
    setup.runner.run(setup.repairer.update_queue())
    assert database.find_assignment((round_number, "member-00")).redundancy == 1


@pytest.mark.parametrize(
    ("is_elected", "blob_megabytes", "expected_count"),
    [(True, 60, 6), (False, 8, 60), (False, 60, 39), (False, 600, 6)],
)
def test_restorations_are_limited_by_the_bytes_that_this_node_receives(
    setup, is_elected, blob_megabytes, expected_count
):
    """Each repairer paces its rebuild during a round, so an empty node needs many of them at once."""
    setup.is_elected, jobs = is_elected, []
    setup.node.start_task = lambda job: (jobs.append(job), job.close())
    for round_number in range(1, 100):
        blob = Blob(BlobHeader(round_number, "member-00", blob_megabytes * 10**6, Code(10, 4)), bytes(32))
        entry = BlobEntry(0, bytes(32), blob, (0, 2) * 7, (0,) * 14)
        setup.node.database.put_assignment(Assignment(entry, 0, True, 3))

    async def run_until_blocked():
        async with start_tasks(setup.repairer.run_pass()):
            for _ in range(100):
                await asyncio.sleep(0)

    setup.runner.run(run_until_blocked())
    assert len(jobs) == expected_count


def test_restoration_does_not_become_a_move_without_the_cost_of_one(setup):
    setup.is_elected, calls = False, []
    setup.node.database.put_assignment(Assignment(ASSIGNMENT.entry, 0, True, 1))

    async def fail_repair(assignment, *indexes):
        calls.append("move" if indexes else "restoration")
        raise UnavailableError("too few sources")

    setup.repairer.jobs.rebuilder.obtain_shards = setup.repairer.jobs.restorer.obtain_own_shard = fail_repair
    job = create_job(setup)
    setup.is_elected = True
    setup.offset += run_job(setup, job)
    run_job(setup)
    assert calls == ["restoration", "move"]
