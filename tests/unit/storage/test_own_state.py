"""When a node with missing shards declares itself lost, and when it returns. Time is virtual."""

import asyncio
import dataclasses
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from fedvault.errors import IntegrityError, UnavailableError
from fedvault.formats.statements import Exclusion
from fedvault.remote import missing_shards
from fedvault.runtime.tasks import wait_at_most
from fedvault.services.storage import own_state
from fedvault.services.storage.assignments import NEVER
from fedvault.services.storage.restoration import Restorer
from fedvault.services.storage.server import repeat_step
from tests.support.blocks import list_committed_blocks
from tests.support.consortium import Consortium
from tests.support.repair import create_own_state_record, create_update_on_nodes
from tests.support.storage_node import create_node
from tests.support.virtual_time import read_loop_time, run_in_virtual_time


class WipedNode:
    """Node 0 without its shards of two updates, whose other holders confirm theirs."""

    def __init__(self, directory, monkeypatch):
        self.consortium, self.node = Consortium(4), create_node(directory, round_number=0)
        self.ledger, self.changes, self.sources = self.consortium.create_ledger(), [], [2, 4]
        for member in ("member-01", "member-02"):
            self.commit(create_update_on_nodes(self.consortium, self.ledger.head, member, [0, 2, 4]))
        self.restorer = Restorer(self.node, None)
        self.controller = own_state.OwnStateController(self.node, self.restorer)
        self.controller.submit_change = self.submit_change
        self.node.is_inventory_complete.set()
        monkeypatch.setattr(
            missing_shards, "find_confirming_holders", mock.AsyncMock(return_value=self.sources)
        )
        self.failed_repairers = []
        monkeypatch.setattr(
            missing_shards, "find_failed_repairers", mock.AsyncMock(return_value=self.failed_repairers)
        )
        monkeypatch.setattr(asyncio, "to_thread", mock.AsyncMock())
        self.node.estimate_ledger_time, self.validator_offset_ms = read_loop_time, 0

    def commit(self, record):
        self.consortium.commit(self.ledger, record)
        self.node.replica.apply_blocks(
            list_committed_blocks(self.ledger, self.node.replica.header.height + 1)
        )

    async def submit_change(self, change):
        time_ms = int(read_loop_time() * 1000)
        vote_time_ms = self.validator_offset_ms + time_ms
        self.commit(create_own_state_record(self.consortium, self.ledger.head, 0, change.state, vote_time_ms))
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


@pytest.mark.parametrize(
    ("minute", "expected"),
    [(15, []), (20, [("lost", 15), ("active", 45)]), (100, [("lost", 15), ("active", 100)])],
)
def test_node_is_lost_from_half_of_lost_after_seconds_until_its_wait_and_its_repair_have_ended(
    wiped, minute, expected
):
    assert wiped.run_for_a_day(wiped.restore_shard, minute) == expected


def set_link_capacity(wiped, monkeypatch, fraction):
    """Scale the link, which carries 112.5 GB in 15 minutes, to `fraction` of the missing bytes."""
    scale = fraction * wiped.node.database.sum_damaged_bytes() / 112.5e9
    monkeypatch.setattr(own_state, "BYTE_RATE_PER_MBIT", scale * 10**6 / 8)


def test_node_declares_itself_at_once_if_its_link_cannot_carry_the_missing_bytes_in_time(wiped, monkeypatch):
    set_link_capacity(wiped, monkeypatch, 0.996)
    assert wiped.run_for_a_day() == [("lost", 0)]


def test_bytes_of_invalid_blobs_cause_no_declaration_for_a_shard_that_is_restored_in_time(wiped, monkeypatch):
    """Each member can certify invalid blobs, whose shards stay missing after a disk replacement."""

    async def restore_valid_shard(assignment):
        if assignment.retry_at != NEVER:
            await wiped.restore_shard(assignment)

    database = wiped.node.database
    wiped.commit(create_update_on_nodes(wiped.consortium, wiped.ledger.head, "member-03", [0, 2, 4]))
    invalid = database.find_assignment(database.list_damaged(9)[-1])
    database.put_assignment(dataclasses.replace(invalid, retry_at=NEVER))
    set_link_capacity(wiped, monkeypatch, 0.9)
    assert wiped.run_for_a_day(restore_valid_shard, 3) == []


def test_node_whose_clock_is_a_year_behind_returns_after_its_wait(wiped):
    del wiped.node.estimate_ledger_time
    wiped.validator_offset_ms = int(1000 * (time.time() + 365 * 86_400))
    assert wiped.run_for_a_day(wiped.restore_shard, 20) == [("lost", 15), ("active", 46)]


def test_node_that_starts_after_its_wait_is_due_at_once(wiped):
    async def is_reinstatement_due():
        return wiped.node.is_reinstatement_due

    del wiped.node.estimate_ledger_time
    time_ms = int(1000 * (time.time() - wiped.ledger.head.config.storage.lost_after_seconds))
    wiped.commit(create_own_state_record(wiped.consortium, wiped.ledger.head, 0, "lost", time_ms))
    assert run_in_virtual_time(is_reinstatement_due())[0]


def test_node_precedes_the_validators_once_many_unreadable_blobs_regain_their_sources(wiped, monkeypatch):
    async def restore_sources(assignment):
        wiped.sources[:] = [2, 4]

    monkeypatch.setattr(own_state, "MAX_BLOBS_PER_INTERVAL", 0.01)
    wiped.sources.clear()
    assert wiped.run_for_a_day(restore_sources, 1) == [("lost", 20)]


def test_shards_whose_rebuild_one_member_blocks_cause_no_declaration(wiped):
    wiped.failed_repairers.append(2)
    assert wiped.run_for_a_day() == []


def test_shards_without_enough_sources_cause_no_declaration(wiped):
    wiped.sources.pop()
    assert wiped.run_for_a_day() == []


@pytest.mark.parametrize(("has_write_failure", "expected"), [(False, []), (True, [("lost", 15)])])
def test_shards_of_excluded_updates_count_only_after_a_failed_write(
    wiped, monkeypatch, has_write_failure, expected
):
    consortium, ledger = wiped.consortium, wiped.ledger
    for member in ("member-00", "member-03"):
        wiped.commit(create_update_on_nodes(consortium, ledger.head, member, [2, 4, 6]))
    wiped.commit(consortium.create_close(ledger.head))
    manifest = consortium.create_manifest(ledger.head)
    excluded = tuple(Exclusion(item.member, "corrupt_payload") for item in manifest.inputs)
    wiped.commit(
        consortium.create_model(ledger.head, replace(manifest, inputs=(), excluded=excluded, model=None))
    )
    monkeypatch.setattr(type(wiped.node.files), "has_write_failure", has_write_failure)
    assert wiped.run_for_a_day() == expected


def test_invalid_blobs_keep_no_node_lost_although_a_lying_repairer_calls_them_unavailable(wiped):
    async def fail_restoration(assignment):
        errors = [UnavailableError("a false failure"), *[IntegrityError("an invalid encoding")] * 2]
        wiped.node.pool.call = mock.AsyncMock(side_effect=errors)
        assert wiped.node.can_repair_in_place
        with pytest.raises(UnavailableError):
            await wiped.restorer.obtain_own_shard(assignment)

    assert wiped.run_for_a_day(fail_restoration, 50) == [("lost", 15), ("active", 50)]
