"""When a leader proposes: bursts of updates share a block, and relocations wait for an active round."""

from itertools import pairwise

import pytest

from fedvault.consensus.effects import RecordCommitted, RecordRefused
from fedvault.consensus.events import MessageReceived, PeerDisconnected, RecordSubmitted, RoundReserved
from fedvault.consensus.messages import (
    BlockProposal,
    CloseVote,
    Heartbeat,
    PendingRecords,
    Vote,
    VoteCertificate,
    VoteKind,
)
from fedvault.consensus.round_activity import RoundActivity
from fedvault.consensus.settings import (
    BURST_IDLE_MS_PER_VALIDATOR,
    MAX_BURST_MS,
    MAX_POSTPONEMENT_MS,
    MAX_UPDATE_INTERVAL_MS,
    MIN_BURST_UPDATES,
    POSTPONEMENT_CYCLE_MS,
    ROUND_IDLE_MS,
    ReplicaSettings,
)
from fedvault.formats.encoding import Tag
from fedvault.formats.round_records import CloseRecord
from fedvault.ledger.storage.repair import select_new_holder
from tests.support.repair import create_move, create_relocation_record, create_state_record, get_entry
from tests.support.replica_harness import ReplicaHarness

BURST_IDLE_MS = 10 * BURST_IDLE_MS_PER_VALIDATOR
VIEW_TIMEOUT_MS = ReplicaSettings().min_view_timeout_ms


def create_harness(member_count=10):
    harness = ReplicaHarness(member_count)
    harness.commit()
    harness.effects.clear()
    return harness


def forward_records(harness, *records):
    harness.receive(1, PendingRecords(0, records))


def create_relocation(harness):
    """Commit an update and the loss of one of its holders, and return the record that moves that shard."""
    harness.commit(harness.create_update(0))
    entry = get_entry(harness.ledger, 1, "member-00")
    harness.commit(create_state_record(harness.consortium, harness.ledger.head, entry.holders[0], "lost"))
    head = harness.ledger.head
    candidates = [node_id for node_id in head.config.nodes if node_id not in entry.holders]
    node_id = select_new_holder(head.config, entry.holders, 0, candidates)
    move = create_move(harness.consortium, head, entry, 0, node_id)
    harness.effects.clear()
    return create_relocation_record(harness.consortium, head, entry, move)


@pytest.mark.parametrize("update_count", range(1, MIN_BURST_UPDATES))
def test_few_later_updates_are_proposed_at_once(update_count):
    harness = create_harness()
    harness.commit(harness.create_update(9))
    harness.advance_time(MAX_UPDATE_INTERVAL_MS)
    harness.become_leader()
    updates = [harness.create_update(index) for index in range(update_count)]
    forward_records(harness, *updates)
    assert harness.get_proposed_records() == updates


def test_first_update_of_a_round_awaits_a_second():
    harness = create_harness()
    harness.become_leader()
    forward_records(harness, update := harness.create_update(0))
    harness.advance_time(BURST_IDLE_MS - 1)
    assert not harness.get_proposed_records()
    harness.advance_time(1)
    assert harness.get_proposed_records() == [update]


def test_burst_is_proposed_once_no_update_follows():
    harness = create_harness()
    harness.become_leader()
    updates = [harness.create_update(index) for index in range(MIN_BURST_UPDATES + 1)]
    forward_records(harness, *updates[:-1])
    harness.advance_time(BURST_IDLE_MS - 1)
    forward_records(harness, updates[-1])
    harness.advance_time(BURST_IDLE_MS - 1)
    assert not harness.get_proposed_records()
    harness.advance_time(1)
    assert harness.get_proposed_records() == updates
    assert not harness.get_sent(CloseVote)


def test_continuing_burst_is_proposed_at_the_limit():
    harness = create_harness(16)
    harness.become_leader()
    forward_records(harness, *map(harness.create_update, range(MIN_BURST_UPDATES)))
    for step in range(10):
        assert not harness.get_proposed_records()
        forward_records(harness, harness.create_update(MIN_BURST_UPDATES + step))
        harness.advance_time(MAX_BURST_MS // 10)
    assert len(harness.get_proposed_records()) == MIN_BURST_UPDATES + 10


def create_leader_after_updates(update_count, member_count=40):
    """Return a leader that has just committed the updates of the first `update_count` members."""
    harness = create_harness(member_count)
    harness.commit(*map(harness.create_update, range(update_count)))
    harness.become_leader()
    return harness


@pytest.mark.parametrize(("member_count", "interval_ms"), [(10, 62), (40, 1000), (46, 1000)])
def test_updates_share_a_block_one_interval_after_the_previous_one(member_count, interval_ms):
    harness = create_leader_after_updates(1, member_count)
    updates = [harness.create_update(index) for index in (1, 2)]
    harness.advance_time(interval_ms // 2)
    forward_records(harness, updates[0])
    harness.advance_time(interval_ms // 2 - 1)
    forward_records(harness, updates[1])
    assert not harness.get_proposed_records()
    harness.advance_time(1)
    assert harness.get_proposed_records() == updates


def test_update_awaits_the_interval_while_the_previous_block_is_not_finalized():
    harness = create_leader_after_updates(1)
    harness.receive(1, harness.create_certificate(VoteKind.NULLIFY, harness.replica.view))
    harness.advance_time(MAX_UPDATE_INTERVAL_MS)
    while harness.get_leader(harness.replica.view + 1) != 0:
        harness.receive(1, harness.create_certificate(VoteKind.NULLIFY, harness.replica.view))
    forward_records(harness, first := harness.create_update(1))
    harness.certify(VoteKind.NOTARIZE, harness.propose(first))
    forward_records(harness, harness.create_update(2))
    assert harness.get_leader(harness.replica.view) == 0
    assert not harness.get_proposed_records()


@pytest.mark.parametrize("committed_count", [36, 37, 38, 39])
def test_last_updates_of_a_round_do_not_await_the_interval(committed_count):
    harness = create_leader_after_updates(committed_count)
    forward_records(harness, update := harness.create_update(committed_count))
    assert harness.get_proposed_records() == [update]


def test_interval_ends_when_few_members_are_missing_for_each_pending_update():
    harness = create_leader_after_updates(32)
    updates = [harness.create_update(index) for index in (32, 33)]
    forward_records(harness, updates[0])
    assert not harness.get_proposed_records()
    forward_records(harness, updates[1])
    assert harness.get_proposed_records() == updates


def test_update_does_not_await_the_interval_near_the_deadline():
    harness = create_harness(40)
    harness.commit(*map(harness.create_update, range(30)))
    harness.advance_time(harness.replica.get_time_left_ms("default") - 2 * MAX_UPDATE_INTERVAL_MS)
    harness.commit(harness.create_update(30))
    harness.become_leader()
    forward_records(harness, update := harness.create_update(31))
    assert harness.get_proposed_records() == [update]


def test_revocation_ends_the_interval():
    harness = create_harness(40)
    harness.commit(revoked := harness.create_update(0))
    harness.become_leader()
    records = [harness.create_update(1), harness.consortium.create_revocation(harness.ledger.head, revoked)]
    for record in records:
        forward_records(harness, record)
    assert harness.get_proposed_records() == records


def test_view_timer_starts_when_the_interval_ends():
    harness = create_harness(40)
    harness.commit(harness.create_update(0))
    forward_records(harness, harness.create_update(1))
    view = harness.replica.view
    harness.advance_time(MAX_UPDATE_INTERVAL_MS + VIEW_TIMEOUT_MS - 1)
    assert not harness.get_vote_kinds(view)
    harness.advance_time(1)
    assert harness.get_vote_kinds(view) == {VoteKind.NULLIFY}


def record_heartbeat_times(harness, duration_ms):
    """Return the values of `now_ms` at which the replica sends a heartbeat."""
    end_ms, times_ms = harness.now_ms + duration_ms, []
    while harness.now_ms < end_ms:
        harness.effects.clear()
        harness.advance_time(harness.timer_ms - harness.now_ms)
        times_ms += [harness.now_ms] * len(harness.get_sent(Heartbeat))
    return times_ms


@pytest.mark.parametrize("offset_ms", [10**12, 10**12 + 123, 10**12 + 1949, 10**12 + 1950])
@pytest.mark.parametrize(("member_count", "period_ms"), [(10, 500), (40, 2 * 1950)])
def test_idle_heartbeats_are_sent_at_multiples_of_their_period_in_unix_time(
    member_count, period_ms, offset_ms
):
    harness = create_harness(member_count)
    harness.replica.set_unix_offset(offset_ms)
    times_ms = record_heartbeat_times(harness, 8 * period_ms)
    assert max(later - earlier for earlier, later in pairwise(times_ms)) == period_ms
    assert {(time_ms + offset_ms) % period_ms for time_ms in times_ms[2:]} == {0}


def test_heartbeat_with_news_is_not_omitted():
    harness = create_harness(40)
    for index in range(4):
        harness.commit(harness.create_update(index))
        harness.effects.clear()
        harness.advance_time(1950)
        assert [item.height for item in harness.get_sent(Heartbeat)] == [harness.ledger.head.header.height]


def test_no_heartbeat_is_omitted_while_a_peer_is_down():
    harness = create_harness(40)
    heartbeats = [MessageReceived(key, Heartbeat(0, 0, 0, 0, 0, True)) for key in harness.keys[2:]]
    for _ in range(4):
        harness.effects.clear()
        harness.now_ms = harness.timer_ms
        harness.handle_events(PeerDisconnected(harness.keys[1]), *heartbeats)
        assert len(harness.get_sent(Heartbeat)) == 1


def test_overloaded_validator_omits_no_heartbeat():
    """Its timers are 600 ms late, which doubles its interval. The peers' silence limit stays."""
    harness, times_ms = create_harness(40), []
    heartbeats = [MessageReceived(key, Heartbeat(0, 0, 0, 0, 0, True)) for key in harness.keys[1:]]
    for _ in range(10):
        harness.effects.clear()
        harness.now_ms = harness.timer_ms + 600
        harness.handle_events(*heartbeats)
        times_ms += [harness.now_ms] * len(harness.get_sent(Heartbeat))
    assert harness.replica.get_gauges()["slowdown"] == 2
    assert max(later - earlier for earlier, later in pairwise(times_ms)) == 2 * 1950


def start_uploads(upload_count):
    """Return the leader of 40, 2 s after `upload_count` members have reserved the round."""
    harness = create_harness(40)
    harness.commit(harness.create_update(39))
    harness.become_leader()
    harness.handle_events(*(RoundReserved(1, f"member-{index:02}") for index in range(upload_count)))
    harness.advance_time(2000)
    return harness


def test_update_waits_for_a_burst_of_uploads_for_a_quarter_of_its_own():
    harness = start_uploads(21)
    forward_records(harness, harness.create_update(0))
    harness.advance_time(499)
    forward_records(harness, harness.create_update(1))
    assert not harness.get_proposed_records()
    harness.advance_time(1)
    assert len(harness.get_proposed_records()) == 2


def test_update_does_not_wait_for_the_uploads_of_a_minority():
    harness = start_uploads(20)
    forward_records(harness, harness.create_update(0))
    assert harness.get_proposed_records()


def test_block_does_not_outgrow_the_remaining_uploads():
    harness = start_uploads(22)
    forward_records(harness, *map(harness.create_update, range(10)))
    harness.advance_time(BURST_IDLE_MS * 10)
    assert not harness.get_proposed_records()
    forward_records(harness, harness.create_update(10))
    harness.advance_time(50)
    assert len(harness.get_proposed_records()) == 11


def test_last_upload_of_a_burst_does_not_wait():
    harness = create_harness(40)
    harness.handle_events(*(RoundReserved(1, f"member-{index:02}") for index in range(21)))
    harness.advance_time(2000)
    harness.commit(*map(harness.create_update, range(20)))
    harness.become_leader()
    forward_records(harness, harness.create_update(20))
    assert harness.get_proposed_records()


def test_view_timer_allows_for_a_leader_that_has_seen_more_uploads():
    harness = create_harness(40)
    harness.handle_events(*(RoundReserved(1, f"member-{index:02}") for index in range(11)))
    harness.advance_time(1000)
    forward_records(harness, harness.create_update(0))
    view = harness.replica.view
    harness.advance_time(500 + VIEW_TIMEOUT_MS - 1)
    assert not harness.get_vote_kinds(view)
    harness.advance_time(1)
    assert harness.get_vote_kinds(view) == {VoteKind.NULLIFY}


def test_view_timer_starts_when_the_burst_ends():
    harness = create_harness()
    forward_records(harness, *map(harness.create_update, range(MIN_BURST_UPDATES)))
    view = harness.replica.view
    harness.advance_time(BURST_IDLE_MS + VIEW_TIMEOUT_MS - 1)
    assert not harness.get_vote_kinds(view)
    harness.advance_time(1)
    assert harness.get_vote_kinds(view) == {VoteKind.NULLIFY}


def test_proposal_that_is_several_views_late_doubles_the_timeout_once():
    harness = create_harness(40)
    forward_records(harness, update := harness.create_update(0))
    harness.advance_time(MAX_BURST_MS)
    views = range(harness.replica.view, harness.replica.view + 3)
    for view in views:
        harness.advance_time(VIEW_TIMEOUT_MS)
        assert harness.get_vote_kinds(view) == {VoteKind.NULLIFY}
        harness.receive(1, harness.create_certificate(VoteKind.NULLIFY, view))
    assert harness.replica.view_timeout_ms == VIEW_TIMEOUT_MS
    for view in views:
        harness.receive(harness.get_leader(view), BlockProposal(harness.build_block(view, update).block, ()))
        assert harness.replica.view_timeout_ms == 2 * VIEW_TIMEOUT_MS


def test_complete_burst_and_its_close_share_a_block():
    harness = create_harness(4)
    harness.become_leader()
    updates = [harness.create_update(index) for index in range(4)]
    forward_records(harness, *updates)
    assert [vote.is_complete for vote in harness.get_sent(CloseVote)] == [True]
    for signer in (1, 2):
        signature = harness.consortium.sign(harness.keys[signer], Tag.CLOSE, (0, 1, True, 0))
        harness.receive(signer, CloseVote(0, 1, True, 0, signature))
    *proposed_updates, close = harness.get_proposed_records()
    assert proposed_updates == updates
    assert isinstance(close, CloseRecord)


def test_revocation_ends_a_burst_and_precedes_the_close_vote():
    harness = create_harness()
    updates = [harness.create_update(index) for index in range(10)]
    harness.commit(updates[0])
    harness.become_leader()
    revocation = harness.consortium.create_revocation(harness.ledger.head, updates[0])
    forward_records(harness, revocation, *updates[1:])
    assert harness.get_proposed_records() == [revocation, *updates[1:]]
    assert not harness.get_sent(CloseVote)


def test_relocation_is_proposed_once_the_round_is_idle():
    harness = create_harness()
    relocation = create_relocation(harness)
    harness.become_leader()
    harness.handle_events(RecordSubmitted(b"repairer", relocation))
    harness.advance_time(ROUND_IDLE_MS - 1)
    assert not harness.get_sent(BlockProposal) and not harness.get_sent(PendingRecords)
    assert harness.replica.get_gauges()["pending_records"] == 1
    harness.advance_time(1)
    assert harness.get_proposed_records() == [relocation]


def test_pending_relocation_stays_out_of_a_block_with_an_update():
    harness = create_harness()
    relocation, update = create_relocation(harness), harness.create_update(1)
    harness.advance_time(ROUND_IDLE_MS)
    forward_records(harness, relocation, update)
    harness.become_leader()
    assert harness.get_proposed_records() == [update]


def test_postponed_relocation_does_not_start_the_view_timer():
    harness = create_harness()
    forward_records(harness, create_relocation(harness))
    view = harness.replica.view
    harness.advance_time(ROUND_IDLE_MS + VIEW_TIMEOUT_MS - 1)
    assert not harness.get_vote_kinds(view)
    harness.advance_time(1)
    assert harness.get_vote_kinds(view) == {VoteKind.NULLIFY}


def test_postponed_relocation_is_answered_when_another_leader_commits_it():
    harness = create_harness()
    relocation = create_relocation(harness)
    harness.handle_events(RecordSubmitted(b"repairer", relocation))
    ledger_index = harness.commit(relocation).header.first_index
    (outcome,) = [effect for effect in harness.effects if isinstance(effect, RecordCommitted)]
    assert outcome.ledger_index == ledger_index
    assert harness.replica.get_gauges()["pending_records"] == 0


def test_postponed_relocation_that_became_invalid_is_refused():
    harness = create_harness()
    relocation = create_relocation(harness)
    harness.handle_events(RecordSubmitted(b"repairer", relocation))
    new_holder = relocation.relocations[0].moves[0].receipt.node_id
    harness.commit(create_state_record(harness.consortium, harness.ledger.head, new_holder, "lost"))
    harness.advance_time(ROUND_IDLE_MS)
    assert [effect.error.code for effect in harness.effects if isinstance(effect, RecordRefused)] == [
        "replay"
    ]


def test_invalid_update_does_not_postpone_relocations():
    harness = create_harness()
    relocation = create_relocation(harness)
    harness.advance_time(ROUND_IDLE_MS)
    harness.become_leader()
    update = harness.create_update(1)
    forward_records(harness, type(update)(update.signed, ()), relocation)
    assert harness.get_proposed_records() == [relocation]


def test_uninterrupted_activity_leaves_part_of_each_cycle_to_relocations():
    activity, postponed_ms = RoundActivity(0), 0
    for now_ms in range(3 * POSTPONEMENT_CYCLE_MS):
        activity.record_activity(now_ms)
        postponed_ms += activity.get_resume_time_ms(now_ms) > now_ms
    assert postponed_ms == 3 * MAX_POSTPONEMENT_MS


def notarize_updates(harness, updates, forwarded_updates):
    """Validator 1 forwards. Return the leader's index, and the recipients of the `finalize` vote."""
    harness.receive(1, PendingRecords(0, tuple(forwarded_updates)))
    leader = harness.get_leader(harness.replica.view)
    harness.certify(VoteKind.NOTARIZE, harness.propose(*updates))
    return leader, get_finalize_recipients(harness)


def get_finalize_recipients(harness):
    *_, send = (send for send in harness.get_sends(Vote) if send.message.kind is VoteKind.FINALIZE)
    return set(map(harness.keys.index, send.recipients))


def test_finalize_vote_for_an_update_goes_to_all_only_if_the_certificate_is_late():
    harness = create_harness(40)
    updates = [harness.create_update(0)]
    leader, recipients = notarize_updates(harness, updates, updates)
    assert recipients == {1, leader}
    harness.advance_time(VIEW_TIMEOUT_MS // 4)
    assert get_finalize_recipients(harness) == set(range(1, 40))


@pytest.mark.parametrize(
    ("committed_count", "update_count", "is_forwarded"),
    [(39, 1, True), (1, 9, True), (1, 1, False)],
    ids=["last_update", "many_updates", "unknown_submitter"],
)
def test_other_finalize_votes_go_to_all_at_once(committed_count, update_count, is_forwarded):
    harness = create_harness(40)
    harness.commit(*map(harness.create_update, range(committed_count)))
    updates = [harness.create_update(committed_count + index) for index in range(update_count)]
    assert notarize_updates(harness, updates, updates if is_forwarded else [])[1] == set(range(1, 40))


def test_leader_sends_the_finalization_of_an_update_to_all():
    harness = create_harness(40)
    harness.commit(harness.create_update(0))
    harness.advance_time(MAX_UPDATE_INTERVAL_MS)
    harness.become_leader()
    forward_records(harness, harness.create_update(1))
    header = harness.get_sent(BlockProposal)[-1].block.header
    for kind in (VoteKind.NOTARIZE, VoteKind.FINALIZE):
        for signer in range(1, 27):
            harness.receive(signer, harness.create_vote(signer, kind, header.view, header.compute_digest()))
    (send,) = harness.get_sends(VoteCertificate)
    assert (send.message.kind, len(send.recipients)) == (VoteKind.FINALIZE, 39)
