"""When a lost node with missing shards returns. Time is virtual."""

import asyncio
import dataclasses
import time
import types
from unittest import mock

import pytest

from fedvault.errors import UnavailableError
from fedvault.network.pool import ConnectionPool
from fedvault.runtime.tasks import wait_at_most
from fedvault.services.storage import own_state
from fedvault.services.storage.assignments import NEVER
from fedvault.services.storage.server import repeat_step
from tests.support.blocks import list_committed_blocks
from tests.support.consortium import Consortium
from tests.support.repair import (
    create_loss_record,
    create_own_state_record,
    create_shard_loss_record,
    create_update_on_nodes,
    get_entry,
)
from tests.support.storage_node import create_node
from tests.support.virtual_time import read_loop_time, run_in_virtual_time


class WipedNode:
    """Node 0 without its shards of two updates."""

    def __init__(self, directory, monkeypatch):
        self.consortium, self.node = Consortium(4), create_node(directory, round_number=0)
        self.ledger, self.changes = self.consortium.create_ledger(), []
        for member in ("member-01", "member-02"):
            self.commit(create_update_on_nodes(self.consortium, self.ledger.head, member, [0, 2, 4]))
        self.controller = own_state.OwnStateController(self.node)
        self.controller.submit_change = self.submit_change
        self.node.is_inventory_complete.set()
        monkeypatch.setattr(asyncio, "to_thread", mock.AsyncMock())
        # By node ID: "down" or "full". Every other node is ready.
        self.faults = {}
        monkeypatch.setattr(ConnectionPool, "call", self.get_status)

    async def get_status(self, endpoint, *arguments, **options):
        (node_id,) = (key for key, node in self.ledger.head.config.nodes.items() if node.endpoint == endpoint)
        if (fault := self.faults.get(node_id)) == "down":
            raise UnavailableError("the node is down")
        return types.SimpleNamespace(state="ready", disk_fault=None, gauges={"is_full": fault == "full"})

    def commit(self, record):
        self.consortium.commit(self.ledger, record)
        self.node.replica.apply_blocks(
            list_committed_blocks(self.ledger, self.node.replica.header.height + 1)
        )

    def declare_lost(self, time_ms=0):
        self.commit(create_loss_record(self.consortium, self.ledger.head, 0, time_ms=time_ms))

    async def submit_change(self, change):
        time_ms = int(read_loop_time() * 1000)
        self.commit(create_own_state_record(self.consortium, self.ledger.head, 0, change.state, time_ms))
        self.changes.append((change.state, time_ms // 60_000))

    def run_for_a_day(self, handle_shard=None, minute=0):
        """Return each change with its minute. At `minute`, `handle_shard` gets each missing shard."""

        async def handle_shards():
            await asyncio.sleep(60 * minute - 1)
            for position in self.node.database.list_damaged(9) if handle_shard else ():
                await handle_shard(self.node.database.find_assignment(position))

        async def run_both():
            await asyncio.gather(
                wait_at_most(repeat_step(self.controller.update_state), 86_400), handle_shards()
            )

        run_in_virtual_time(run_both())
        return self.changes

    async def restore_shard(self, assignment):
        self.node.replica.set_damaged(assignment.position, assignment.key, False)


@pytest.fixture
def wiped(tmp_path, monkeypatch):
    return WipedNode(tmp_path, monkeypatch)


def test_node_that_lacks_shards_for_a_day_stays_active_and_passes_probes(wiped):
    assert wiped.run_for_a_day() == [] and not wiped.node.has_unwritable_shards


@pytest.mark.parametrize(("minute", "expected_minute"), [(0, 0), (20, 20), (100, 30)])
@pytest.mark.parametrize("clock_offset_days", [0, 365])
def test_lost_node_returns_once_it_lacks_no_shard_or_after_lost_after_seconds(
    wiped, minute, expected_minute, clock_offset_days
):
    wiped.declare_lost(int(1000 * (time.time() + clock_offset_days * 86_400)))
    assert not wiped.node.can_repair_in_place
    if not minute:
        for position in wiped.node.database.list_damaged(9):
            asyncio.run(wiped.restore_shard(wiped.node.database.find_assignment(position)))
    assert wiped.run_for_a_day(wiped.restore_shard, minute) == [("active", expected_minute)]


def test_shards_of_invalid_blobs_do_not_delay_the_return(wiped):
    wiped.declare_lost()
    database = wiped.node.database
    for position in database.list_damaged(9):
        database.put_assignment(dataclasses.replace(database.find_assignment(position), retry_at=NEVER))
    assert wiped.run_for_a_day() == [("active", 0)]


def test_node_that_cannot_write_stays_lost(wiped, monkeypatch):
    wiped.declare_lost()
    monkeypatch.setattr(asyncio, "to_thread", mock.AsyncMock(side_effect=UnavailableError("cannot write")))
    assert wiped.run_for_a_day() == []


def test_earlier_write_failure_fails_no_probe_once_the_disk_is_writable(wiped, monkeypatch):
    """No repairer rebuilds the missing shards, so no restoration writes a file."""
    monkeypatch.setattr(asyncio, "to_thread", mock.AsyncMock(side_effect=lambda write, *items: write(*items)))
    (bucket := wiped.node.files.directory / "0").touch()
    with pytest.raises(UnavailableError):
        wiped.node.files.check_writes(0)
    bucket.unlink()
    assert wiped.node.has_unwritable_shards
    assert wiped.run_for_a_day() == [] and not wiped.node.has_unwritable_shards


@pytest.mark.parametrize("fault", ["down", "full"])
@pytest.mark.parametrize(("faulty_node_ids", "expected_minute"), [((1, 6, 7), 0), ((6, 7), 30)])
def test_lost_node_waits_for_no_move_while_no_blob_fits_without_it(
    wiped, fault, faulty_node_ids, expected_minute
):
    """A blob needs nodes of three members. Nodes 0 and 1 are one member's, and so are 6 and 7."""
    wiped.declare_lost()
    wiped.faults = dict.fromkeys(faulty_node_ids, fault)
    assert wiped.run_for_a_day() == [("active", expected_minute)]


def test_shard_that_another_node_has_withheld_fails_no_probe_of_a_full_node(wiped):
    """Node 0 restores its own shards. Then the validators move a shard until node 0 is its holder."""
    database = wiped.node.database
    for position in database.list_damaged(9):
        asyncio.run(wiped.restore_shard(database.find_assignment(position)))
    wiped.commit(create_update_on_nodes(wiped.consortium, wiped.ledger.head, "member-03", [2, 4, 6]))
    while 0 not in (entry := get_entry(wiped.ledger, 1, "member-03")).holders:
        wiped.commit(create_shard_loss_record(wiped.consortium, wiped.ledger.head, entry, 0))
    (wiped.node.files.directory / "0").touch()
    with pytest.raises(UnavailableError):
        wiped.node.files.check_writes(0)
    assert database.count_damaged() == 1 and not wiped.node.has_unwritable_shards
    own = database.find_assignment((1, "member-01"))
    wiped.node.replica.set_damaged(own.position, own.key, True)
    assert wiped.node.has_unwritable_shards
