"""A validator's votes against a storage node that answers no probe."""

import asyncio
import time
from contextlib import suppress
from unittest import mock

import pytest

from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.encoding import Tag
from fedvault.formats.governance import SetParameters
from fedvault.formats.repair import LossClaim, NodeStateChange, ShardLossClaim
from fedvault.formats.requests import Status
from fedvault.formats.storage_requests import BlobName, DateNodeChange, ReportNode
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import OUTAGE_GAUGE
from fedvault.services.validator import node_check
from fedvault.services.validator.storage_monitor import StorageMonitor
from tests.support.consortium import Consortium, get_key
from tests.support.governance import commit_changes
from tests.support.node_faults import create_store_without_moves, find_first_vote_minute
from tests.support.repair import create_loss_record, create_state_record, create_update_on_nodes
from tests.support.virtual_time import read_loop_time, run_in_virtual_time


def test_probes_before_a_reinstatement_give_no_vote_against_the_reinstated_node(monkeypatch):
    async def fail_call(*arguments, **options):
        raise UnavailableError("the node is down")

    monkeypatch.setattr(ConnectionPool, "call", fail_call)
    consortium = Consortium(6)
    ledger = consortium.create_ledger()
    commit_changes(consortium, ledger, SetParameters(lost_after_seconds=1))
    reporter, report = get_key("member-02", "validator").public_key, ReportNode(0, None)

    async def wait_for_vote(monitor, sequence):
        while (vote := await monitor.answer(reporter, report)) is None:
            await asyncio.sleep(0.05)
        value = (LossClaim(0, ledger.head.state.epoch, sequence), ledger.head.state.period), vote.time_ms
        key = get_key("member-01", "validator").public_key
        assert vote.signature == consortium.sign(key, Tag.NODE_LOSS, value)

    async def run_monitor():
        monitor = StorageMonitor(ledger, None, get_key("member-01", "validator"), None)
        await wait_for_vote(monitor, 0)
        for state in ("lost", "active"):
            consortium.commit(ledger, create_state_record(consortium, ledger.head, 0, state))
        assert await monitor.answer(reporter, report) is None
        await wait_for_vote(monitor, 1)
        await monitor.close()

    asyncio.run(run_monitor())


@pytest.mark.parametrize(
    ("faults", "has_vote"),
    [((None, None), True), ((1, 1), True), ((None, 1, None, 2), False), ((1, 2, 3, 4), False)],
)
def test_vote_needs_one_fault_that_lasts_for_lost_after_seconds(monkeypatch, faults, has_vote):
    """Each fault lasts 20 of the 30 minutes."""
    faults_by_minute = [fault for fault in faults for _ in range(20)]
    assert (find_first_vote_minute(monkeypatch, faults_by_minute) is not None) == has_vote


def test_failed_challenges_give_no_vote_against_the_node(monkeypatch):
    assert find_first_vote_minute(monkeypatch, [1] * 1440, counts_shard_votes=False) is None


@pytest.mark.parametrize(("node_id", "expected_type"), [(0, LossClaim), (2, ShardLossClaim)])
def test_lost_shard_counts_against_the_node_once_its_member_has_no_moves(monkeypatch, node_id, expected_type):
    monkeypatch.setattr(node_check, "probe_node", mock.AsyncMock(side_effect=UnavailableError("no shard")))
    monkeypatch.setattr(node_check, "find_confirming_holders", mock.AsyncMock(return_value=[4, 6]))
    (_, ledger), name = create_store_without_moves(), BlobName(1, "member-00")
    check = node_check.NodeCheck(ledger, None, get_key("member-01", "validator").public_key, node_id)
    check.add_report(ledger.head.config.identities[get_key("member-02", "storage-0").public_key], name)
    for elapsed_seconds in (0, 1799):
        asyncio.run(check.check_shards(elapsed_seconds))
    assert check.overdue_claims == {}
    asyncio.run(check.check_shards(1))
    assert type(check.overdue_claims[name]) is expected_type


@pytest.mark.parametrize("unclaimed_minutes", [range(0), range(1000, 1020)], ids=["steady", "interrupted"])
def test_claimed_outage_of_an_archive_delays_the_vote_by_one_day(monkeypatch, unclaimed_minutes):
    def get_status():
        is_claimed = int(read_loop_time() // 60) not in unclaimed_minutes
        return Status("ready", 0, 0, 0.0, gauges={OUTAGE_GAUGE: int(is_claimed)})

    minute = find_first_vote_minute(monkeypatch, [1] * 1500, get_status=get_status)
    assert abs(minute - 1440 - find_first_vote_minute(monkeypatch, [1] * 60)) <= 1


def create_outage_status(first_minute=0):
    return Status("ready", 0, 0, 0.0, gauges={OUTAGE_GAUGE: int(read_loop_time() >= 60 * first_minute)})


def test_node_cannot_save_one_validators_grace_period_for_a_later_day(monkeypatch):
    """With claims to the validators in turns, no quorum would ever vote."""
    options = {"get_status": lambda: create_outage_status(1500), "first_minute": 1510}
    assert find_first_vote_minute(monkeypatch, [1] * 1520, **options) == 1510


def test_day_without_a_failed_challenge_renews_the_grace_period(monkeypatch):
    faults = [1] * 60 + [0] * 1500 + [1] * 120
    assert find_first_vote_minute(monkeypatch, faults, get_status=create_outage_status) is None


def test_outage_of_an_archive_excuses_no_damaged_shard(monkeypatch):
    options = {"get_status": create_outage_status, "error_message": "the shard is damaged"}
    minute = find_first_vote_minute(monkeypatch, [1] * 60, **options)
    assert minute is not None and minute == find_first_vote_minute(monkeypatch, [1] * 60)


def test_shard_without_enough_sources_gets_no_vote(monkeypatch):
    assert find_first_vote_minute(monkeypatch, [1] * 120, sources=[2]) is None


def test_restarts_do_not_excuse_a_node_that_keeps_lacking_a_shard(monkeypatch):
    """A failed fsync stops the node at each restoration."""
    assert find_first_vote_minute(monkeypatch, [1, None, None] * 480) == 91


@pytest.mark.parametrize(("ready_minutes", "expected_minute"), [((), 35), ((22, 23), 55)])
def test_owner_cannot_restart_the_timer_of_a_dead_node(monkeypatch, ready_minutes, expected_minute):
    """The owner declares the node lost after 20 minutes, and reinstates it 5 minutes later."""

    async def call_node(*arguments, **options):
        if read_loop_time() // 60 not in ready_minutes:
            raise UnavailableError("the node is down")
        return mock.Mock(state="ready", gauges={})

    monkeypatch.setattr(ConnectionPool, "call", call_node)
    consortium = Consortium(6)
    ledger, reporter = consortium.create_ledger(), get_key("member-02", "validator").public_key

    async def find_vote_minute():
        monitor = StorageMonitor(ledger, None, get_key("member-01", "validator"), None)
        for minute in range(90):
            if state := {20: "lost", 25: "active"}.get(minute):
                consortium.commit(ledger, create_state_record(consortium, ledger.head, 0, state))
            with suppress(RefusedError):
                if await monitor.answer(reporter, ReportNode(0, None)):
                    break
            await asyncio.sleep(60.01)
        await monitor.close()
        return minute

    assert run_in_virtual_time(find_vote_minute())[0] == expected_minute


def test_probe_for_a_reinstatement_ends_the_outage(monkeypatch):
    """The node is declared after 30 minutes, and is ready only between two probes, 4 minutes later."""
    call_node = mock.AsyncMock(side_effect=UnavailableError("the node is down"))
    monkeypatch.setattr(ConnectionPool, "call", call_node)
    consortium = Consortium(6)
    ledger, reporter = consortium.create_ledger(), get_key("member-02", "validator").public_key

    async def count_minutes_until_vote(monitor):
        for minute in range(90):
            if await monitor.answer(reporter, ReportNode(0, None)):
                return minute
            await asyncio.sleep(60.01)

    async def time_second_outage():
        monitor = StorageMonitor(ledger, mock.AsyncMock(), get_key("member-01", "validator"), None)
        assert await count_minutes_until_vote(monitor) == 30
        time_ms = int(1000 * time.time()) + 86_400_000
        consortium.commit(ledger, create_loss_record(consortium, ledger.head, 0, time_ms=time_ms))
        await asyncio.sleep(270)
        request = DateNodeChange(NodeStateChange(0, "active", 0), 0)
        with mock.patch.object(
            ConnectionPool, "call", mock.AsyncMock(return_value=mock.Mock(state="ready", gauges={}))
        ):
            await monitor.answer(ledger.head.config.nodes[0].endpoint.public_key, request)
        consortium.commit(ledger, create_state_record(consortium, ledger.head, 0, "active"))
        minute_count = await count_minutes_until_vote(monitor)
        await monitor.close()
        return minute_count

    assert run_in_virtual_time(time_second_outage())[0] == 31


@pytest.mark.parametrize(
    ("is_lost", "state", "status", "expected_error"),
    [
        (True, "active", None, "failed a probe"),
        (True, "active", mock.Mock(state="recovering", gauges={}), "failed a probe"),
        (True, "active", mock.Mock(state="ready", gauges={"has_unwritable_shards": 1}), "cannot write"),
        (True, "active", mock.Mock(state="ready", gauges={}), None),
        (False, "active", mock.Mock(state="ready", gauges={}), "may only reinstate itself"),
        (False, "lost", mock.Mock(state="ready", gauges={}), "may only reinstate itself"),
    ],
)
def test_validator_votes_only_for_the_return_of_a_lost_node_that_passes_its_probe(
    monkeypatch, is_lost, state, status, expected_error
):
    monkeypatch.setattr(
        ConnectionPool, "call", mock.AsyncMock(side_effect=[status or UnavailableError("down")])
    )
    consortium = Consortium(4)
    ledger = consortium.create_ledger()
    if is_lost:
        consortium.commit(ledger, create_loss_record(consortium, ledger.head, 0))

    async def request_vote():
        monitor = StorageMonitor(ledger, mock.AsyncMock(), get_key("member-01", "validator"), None)
        request = DateNodeChange(NodeStateChange(0, state, 0), 0)
        return await monitor.answer(ledger.head.config.nodes[0].endpoint.public_key, request)

    if expected_error:
        with pytest.raises(RefusedError, match=expected_error):
            asyncio.run(request_vote())
    else:
        assert asyncio.run(request_vote()).signature


def test_reports_have_a_quota_for_each_reporter_and_only_a_validator_displaces_its_own(monkeypatch):
    """Each reporter names 6 shards that the node lacks, all of its own sender."""
    consortium = Consortium(4)
    ledger = consortium.create_ledger()
    for _ in range(6):
        head = ledger.head
        updates = [create_update_on_nodes(consortium, head, name, [0, 2, 4]) for name in head.config.trainers]
        consortium.commit(ledger, *updates, consortium.create_close(head))
        consortium.commit(ledger, consortium.create_model(ledger.head))
    check = node_check.NodeCheck(ledger, None, get_key("member-01", "validator").public_key, 0)
    reporters = [("member-02", "storage-0"), ("member-02", "validator"), ("member-03", "storage-0")]
    for index, reporter in enumerate(reporters):
        peer = ledger.head.config.identities[get_key(*reporter).public_key]
        for round_number in range(1, 7):
            check.add_report(peer, BlobName(round_number, f"member-0{index}"))
    monkeypatch.setattr(node_check, "probe_node", mock.AsyncMock(side_effect=UnavailableError("no shard")))
    monkeypatch.setattr(node_check, "find_confirming_holders", mock.AsyncMock(return_value=[2, 4]))
    for _ in range(2):
        asyncio.run(check.check_shards(1800))
    assert set(check.overdue_claims) == {
        *(BlobName(number, sender) for number in (1, 2, 3, 4) for sender in ("member-00", "member-02")),
        *(BlobName(number, "member-01") for number in (3, 4, 5, 6)),
    }
    assert check.list_collected_blobs() == [BlobName(number, "member-00") for number in (1, 2, 3, 4)]


def create_shard_check(monkeypatch):
    """Return a consortium, its ledger of 2 rounds, and a check of node 0, which fails every challenge."""
    consortium = Consortium(6)
    ledger = consortium.create_ledger()
    for _ in range(2):
        head = ledger.head
        updates = [create_update_on_nodes(consortium, head, name, [0, 2, 4]) for name in head.config.trainers]
        consortium.commit(ledger, *updates, consortium.create_close(head))
        consortium.run_round(ledger)
    monkeypatch.setattr(node_check, "probe_node", mock.AsyncMock(side_effect=UnavailableError("no shard")))
    monkeypatch.setattr(node_check, "find_confirming_holders", mock.AsyncMock(return_value=[2, 4]))
    check = node_check.NodeCheck(ledger, None, get_key("member-01", "validator").public_key, 0)
    return consortium, ledger, check


def get_peer(ledger, member, key_name):
    return ledger.head.config.identities[get_key(member, key_name).public_key]


@pytest.mark.parametrize("reporter", ["member-00", "member-02"])
def test_reports_that_get_no_quorum_only_delay_the_collection_for_another_shard(monkeypatch, reporter):
    """Four earlier reports never get a quorum, and member-00 repeats them after each check."""
    _, ledger, check = create_shard_check(monkeypatch)
    withheld, collected_minutes = BlobName(2, "member-00"), []
    for minute in range(120):
        if minute >= 5:
            check.add_report(get_peer(ledger, reporter, "storage-0"), withheld)
        for index in range(4):
            check.add_report(get_peer(ledger, "member-00", "storage-0"), BlobName(1, f"member-0{index}"))
        asyncio.run(check.check_shards(60))
        collected_minutes += [minute] * (withheld in check.list_collected_blobs())
    assert set(range(65, 120)) <= set(collected_minutes)


def test_validator_displaces_only_the_reports_that_it_has_stopped_repeating(monkeypatch):
    _, ledger, check = create_shard_check(monkeypatch)
    withheld, peer = BlobName(2, "member-00"), get_peer(ledger, "member-02", "validator")
    for index in range(6):
        for name in (withheld, BlobName(1, f"member-0{index}")):
            check.add_report(peer, name)
        asyncio.run(check.check_shards(360))
    assert withheld in check.overdue_claims


@pytest.mark.parametrize("state", ["draining", "lost"])
def test_owner_only_pauses_the_timer_of_a_shard(monkeypatch, state):
    """The node fails for 20 minutes, is out of service for 5, and then fails for the remaining 10."""
    consortium, ledger, check = create_shard_check(monkeypatch)
    withheld = BlobName(1, "member-00")
    for minute in range(90):
        if new_state := {21: state, 26: "active"}.get(minute):
            consortium.commit(ledger, create_state_record(consortium, ledger.head, 0, new_state))
        check.add_report(get_peer(ledger, "member-02", "validator"), withheld)
        asyncio.run(check.check_shards(60))
        if withheld in check.overdue_claims:
            break
    assert minute == 35
