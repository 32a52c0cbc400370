"""A lying validator keeps the others' votes, and completes a quorum once their cause has passed."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from fedvault.consensus.messages import CloseVote
from fedvault.errors import UnavailableError
from fedvault.formats.encoding import Tag
from fedvault.formats.governance import SetTaskState
from fedvault.formats.repair import ExpiringNodeLossRecord, LossClaim
from fedvault.formats.statements import ValidatorSignatures
from fedvault.formats.storage_requests import ReportNode
from fedvault.network.pool import ConnectionPool
from fedvault.services.validator.storage_monitor import StorageMonitor
from tests.support.consortium import Consortium, get_key
from tests.support.governance import (
    build_task_creation,
    commit_changes,
    create_approved_proposal,
    create_tick,
)
from tests.support.repair import create_loss_record
from tests.support.replica_harness import ReplicaHarness
from tests.support.virtual_time import read_loop_time, run_in_virtual_time
from tests.unit.ledger.support import get_outcome

DEADLINE_MS = 20_000


def is_loss_record_valid(monkeypatch, outage_minutes, tick_count):
    """Validator 0 keeps the votes of validators 1 and 2, whose outages are `tick_count` periods apart."""
    consortium = Consortium(4)
    ledger, keys = (
        consortium.create_ledger(),
        [get_key(f"member-0{index}", "validator") for index in range(3)],
    )

    async def request_votes(index):
        async def call_node(*arguments, **options):
            if 0 <= read_loop_time() - start_time < 60 * outage_minutes:
                raise UnavailableError("the validator cannot reach the node")
            return mock.Mock(state="ready", gauges={})

        monkeypatch.setattr(ConnectionPool, "call", call_node)
        monitor, start_time, votes = StorageMonitor(ledger, None, keys[index], None), read_loop_time(), []
        for _ in range(60):
            votes.append(await monitor.answer(keys[0].public_key, ReportNode(0, None)))
            await asyncio.sleep(60)
        await monitor.close()
        assert votes[-1] is None
        return next(filter(None, votes), None)

    async def collect_votes():
        first = await request_votes(1)
        for _ in range(tick_count):
            consortium.commit(ledger, create_tick(consortium, ledger.head))
        return first, await request_votes(2)

    first, second = run_in_virtual_time(collect_votes())[0]
    if not (first and second):
        return False
    claim, period = LossClaim(0, ledger.head.state.epoch, 0), ledger.head.state.period
    votes = {1: first, 2: second}
    own_vote = keys[0].sign(Tag.NODE_LOSS, consortium.consortium_id, ((claim, period), first.time_ms))
    signatures = {0: own_vote} | {index: vote.signature for index, vote in votes.items()}
    times_ms = first.time_ms, first.time_ms, second.time_ms
    record = ExpiringNodeLossRecord(claim, ValidatorSignatures.from_mapping(signatures), times_ms, period)
    return get_outcome(ledger, record) == "valid"


def test_loss_votes_from_separate_outages_get_no_node_declared_lost(monkeypatch):
    """`lost_after_seconds` is 30 minutes."""
    assert not is_loss_record_valid(monkeypatch, outage_minutes=20, tick_count=0)
    assert is_loss_record_valid(monkeypatch, outage_minutes=35, tick_count=0)
    assert not is_loss_record_valid(monkeypatch, outage_minutes=35, tick_count=1)


def test_kept_loss_record_expires_after_the_next_period(consortium, ledger):
    record, outcomes = create_loss_record(consortium, ledger.head, 0), []
    for _ in range(3):
        outcomes.append(get_outcome(ledger, record))
        consortium.commit(ledger, create_tick(consortium, ledger.head))
    assert outcomes == ["valid", "valid", "replay"]
    assert get_outcome(ledger, replace(record, period=ledger.head.state.period)) != "valid"


@pytest.mark.parametrize("task", ["default", "second"])
def test_close_votes_from_before_a_pause_do_not_close_the_resumed_round(consortium, ledger, task):
    commit_changes(consortium, ledger, build_task_creation(ledger.head, "second"))
    consortium.run_round(ledger, task)
    record = consortium.create_close(ledger.head.for_task(task))
    assert get_outcome(ledger, record) == "valid"
    for state in ("paused", "running"):
        commit_changes(consortium, ledger, SetTaskState(task, state))
        assert get_outcome(ledger, record) != "valid"
    consortium.commit(ledger, consortium.create_close(ledger.head.for_task(task)))


def test_validator_votes_again_only_after_the_resumed_rounds_deadline():
    harness = ReplicaHarness(4, deadline_seconds=DEADLINE_MS / 1000)
    harness.commit(*map(harness.create_update, range(3)))
    harness.advance_time(2 * DEADLINE_MS)
    for state in ("paused", "running"):
        change = SetTaskState("default", state)
        harness.commit(*create_approved_proposal(harness.consortium, harness.ledger.head, change))
    harness.effects.clear()
    harness.advance_time(DEADLINE_MS - 1)
    assert not harness.get_sent(CloseVote)
    harness.advance_time(1)
    (vote,) = set(harness.get_sent(CloseVote))
    record = harness.consortium.create_close(harness.ledger.head, times_ms=[vote.time_ms] * 3)
    for signer in (1, 2):
        harness.receive(signer, replace(vote, signature=record.votes.signatures[signer]))
    harness.become_leader()
    assert record in harness.get_proposed_records()
