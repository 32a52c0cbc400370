"""The voting and restart rules of one replica. Each test starts in view 2, which another validator leads."""

import pytest
from msgspec.structs import replace

from fedvault.consensus import effects, tally
from fedvault.consensus.context import ValidatorSet
from fedvault.consensus.events import BarrierRequested, PeerDisconnected
from fedvault.consensus.failure_detector import Slowdown, ViewTimeout
from fedvault.consensus.log_entries import BlockEntry, FloorEntry, VoteEntry
from fedvault.consensus.messages import (
    BlockProposal,
    Heartbeat,
    PendingRecords,
    SyncRequest,
    SyncResponse,
    Vote,
    VoteCertificate,
    VoteKind,
)
from fedvault.consensus.settings import ReplicaSettings
from fedvault.ledger.prover import create_batch
from fedvault.ledger.restarts import create_restart_record
from tests.support.consortium import get_key
from tests.support.replica_harness import ReplicaHarness

NOTARIZE, NULLIFY, FINALIZE = VoteKind


@pytest.fixture
def harness():
    return ReplicaHarness()


@pytest.mark.parametrize("count", range(4, 101))
def test_every_validator_leads_once_in_n_views(count):
    validators = ValidatorSet(0, tuple(bytes([index]) for index in range(count)), b"")
    assert {validators.get_leader(view) for view in range(1, count + 1)} == set(validators.keys)


def test_vote_and_its_block_are_logged_before_the_vote_is_sent(harness):
    snapshot = harness.propose(harness.create_update(1))
    append, send = harness.effects[-2:]
    assert (send.message.kind, send.message.digest) == (NOTARIZE, snapshot.digest)
    assert append.entries[-2:] == (BlockEntry(snapshot.block), VoteEntry(send.message))


def test_second_proposal_gets_no_vote_even_after_a_restart(harness):
    first = harness.propose(harness.create_update(1))
    harness.propose(harness.create_update(2))
    harness.start()
    harness.answer_probe()
    harness.propose(harness.create_update(3))
    assert {vote.digest for vote in harness.get_sent(Vote)} == {first.digest}
    assert sum(isinstance(entry, VoteEntry) for entry in harness.log) == 1


def test_proposal_needs_the_leader_and_a_nullification_of_every_skipped_view(harness):
    harness.receive(1, harness.create_certificate(NULLIFY, 4))
    block = harness.build_block(5, harness.create_update(1)).block
    harness.receive(harness.get_leader(5), BlockProposal(block, (harness.create_certificate(NULLIFY, 3),)))
    assert not harness.get_vote_kinds(5)
    harness.advance_time(100)
    assert harness.get_sent(SyncRequest)[-1].missing_view == 2
    harness.receive(1, harness.create_certificate(NULLIFY, 2))
    assert harness.get_vote_kinds(5) == {NOTARIZE}
    harness.receive(1, harness.create_certificate(NULLIFY, 5))
    harness.receive(harness.get_leader(7), BlockProposal(harness.build_block(6).block, ()))
    assert not harness.get_vote_kinds(6)


def test_invalid_block_is_nullified_at_once(harness):
    block = harness.build_block(2, harness.create_update(1)).block
    block = replace(block, header=replace(block.header, state_digest=bytes(32)))
    harness.receive(harness.get_leader(2), BlockProposal(block, ()))
    assert harness.get_vote_kinds(2) == {NULLIFY}


def test_wrong_body_does_not_block_the_right_one(harness):
    block = harness.build_block(2, harness.create_update(1)).block
    harness.receive(
        harness.get_leader(2), BlockProposal(replace(block, records=()), ()), BlockProposal(block, ())
    )
    assert harness.get_vote_kinds(2) == {NOTARIZE}


@pytest.mark.parametrize("has_timed_out", [False, True])
def test_finalize_follows_a_notarization_unless_the_view_timed_out(harness, has_timed_out):
    snapshot = harness.propose(harness.create_update(1))
    harness.advance_time(500 if has_timed_out else 499)
    harness.start()
    harness.answer_probe()
    harness.certify(NOTARIZE, snapshot)
    assert harness.replica.view == 3
    assert harness.get_vote_kinds(2) == {NOTARIZE, NULLIFY if has_timed_out else FINALIZE}


def test_f_plus_one_nullify_votes_are_joined(harness):
    harness.receive(1, *[harness.create_vote(1, NULLIFY, 2)] * 2)
    assert not harness.get_vote_kinds(2)
    harness.receive(3, harness.create_vote(3, NULLIFY, 2))
    assert (harness.get_vote_kinds(2), harness.replica.view) == ({NULLIFY}, 3)


@pytest.mark.parametrize("changes", [{"view": 3}, {"epoch": 1}, {"kind": FINALIZE}, {"signature": bytes(64)}])
def test_vote_for_something_else_does_not_enter_a_certificate(harness, changes):
    digest = harness.propose(harness.create_update(1)).digest
    harness.receive(1, harness.create_vote(1, NOTARIZE, 2, digest))
    other = replace(harness.create_vote(2, NOTARIZE, 2, digest), **changes)
    harness.receive(2, other, harness.create_vote(1, NOTARIZE, 2, digest))
    certificate = harness.create_certificate(FINALIZE, 2, digest)
    harness.receive(2, replace(certificate, kind=NOTARIZE))
    assert harness.replica.view == 2
    harness.receive(2, harness.create_vote(2, NOTARIZE, 2, digest))
    assert harness.replica.view == 3


def test_signatures_are_verified_only_up_to_the_quorum(monkeypatch):
    harness, checked_keys = ReplicaHarness(40), []
    monkeypatch.setattr(tally, "is_signature_valid", lambda key, *_: not checked_keys.append(key))
    digest = harness.propose(harness.create_update(1)).digest
    for signer in range(1, 40):
        harness.receive(signer, *[harness.create_vote(signer, NOTARIZE, 2, digest)] * 2)
    assert checked_keys == list(harness.keys[1:27])


def test_leader_that_is_down_is_skipped_without_a_timeout(harness):
    harness.handle_events(PeerDisconnected(harness.keys[harness.get_leader(2)]))
    assert harness.get_vote_kinds(2) == {NULLIFY}


def test_validators_that_miss_a_vote_are_considered_down():
    harness = ReplicaHarness(10)
    harness.advance_time(10)
    harness.now_ms += 300
    for signer in range(1, 7):
        harness.receive(signer, harness.create_vote(signer, NULLIFY, 2))
    harness.now_ms += 249
    harness.receive(7, harness.create_vote(7, NULLIFY, 2))
    assert harness.replica.get_gauges()["down_validators"] == 0
    harness.now_ms += 1
    harness.handle_events()
    assert harness.replica.get_gauges()["down_validators"] == 2


def test_relayed_vote_goes_to_all_if_the_leader_sends_no_certificate():
    harness = ReplicaHarness(settings=ReplicaSettings(votes_through_leader=True))
    harness.propose(harness.create_update(1))
    harness.advance_time(125)
    leader = harness.keys[harness.get_leader(2)]
    assert [send.recipients for send in harness.get_sends(Vote)] == [(leader,), harness.keys[1:]]


def test_timing_stretches_while_timers_fire_late_and_then_recovers(harness):
    timeouts = []
    for _ in range(4):
        harness.now_ms = harness.timer_ms + 5000
        harness.handle_events()
        timeouts.append(harness.replica.get_gauges()["view_timeout_seconds"])
    assert timeouts == [1, 2, 4, 4]
    harness.advance_time(7000)
    assert harness.replica.get_gauges()["slowdown"] == 1


def test_timeout_grows_for_late_proposals_but_not_for_silent_leaders():
    timeout = ViewTimeout(ReplicaSettings(), Slowdown(ReplicaSettings()))
    for view in range(13):
        timeout.record_expiry(view, has_proposal=False, fault_count=13)
    assert timeout.duration_ms == 500
    for view in range(13, 30):
        timeout.record_expiry(view, has_proposal=False, fault_count=13)
        timeout.record_proposal(view)
    assert timeout.duration_ms == 8000
    for _ in range(4):
        timeout.record_notarization(elapsed_ms=30)
    assert timeout.duration_ms == 500


@pytest.mark.parametrize("is_batch_first", [False, True])
def test_block_from_both_catch_up_and_consensus_commits_once(harness, is_batch_first):
    snapshot = harness.consortium.commit(harness.ledger, harness.create_update(1))
    harness.receive(1, Heartbeat(0, 3, 2, 2, 2, True))
    harness.now_ms += 250
    harness.handle_events()
    assert harness.get_sends(SyncRequest)[0].recipients == (harness.keys[1],)
    steps = [
        lambda: harness.receive(1, SyncResponse(create_batch(harness.ledger, 2, 0), (), ())),
        lambda: harness.receive(
            harness.get_leader(2),
            BlockProposal(snapshot.block, ()),
            VoteCertificate(FINALIZE, harness.ledger.head_commit.finalization),
        ),
    ]
    for step in steps if is_batch_first else reversed(steps):
        step()
    commits = [effect for effect in harness.effects if isinstance(effect, effects.BlocksCommitted)]
    assert [item.digest for commit in commits for item in commit.snapshots] == [snapshot.digest]


def test_barrier_waits_for_the_highest_notarization_and_forwards_it(harness):
    harness.handle_events(BarrierRequested(1))
    assert harness.effects[-1] == effects.BarrierReached(1)
    snapshot = harness.propose(harness.create_update(1))
    harness.certify(NOTARIZE, snapshot)
    harness.handle_events(BarrierRequested(2))
    assert harness.get_sent(VoteCertificate)[-1].quorum.digest == snapshot.digest
    assert effects.BarrierReached(2) not in harness.effects
    harness.certify(FINALIZE, snapshot)
    assert effects.BarrierReached(2) in harness.effects


def test_restart_needs_fresh_replies_from_validators_with_logs(harness):
    old_nonce = harness.nonce
    harness.start()
    harness.answer_probe([1, 1])
    harness.answer_probe([2], has_log=False)
    nonce, harness.nonce = harness.nonce, old_nonce
    harness.answer_probe([3])
    assert not harness.replica.is_voting
    harness.nonce = nonce
    harness.answer_probe([3])
    assert harness.replica.is_voting


@pytest.mark.parametrize(("signer", "expected_discard"), [(0, True), (1, False)])
def test_old_log_is_discarded_only_for_a_vote_with_the_own_signature(harness, signer, expected_discard):
    harness.start()
    harness.answer_probe(last_vote=harness.create_vote(signer, NULLIFY, 2))
    assert (harness.log is None, harness.replica.is_voting) == (expected_discard, not expected_discard)


def test_second_empty_log_is_discarded_although_no_peer_has_a_vote(harness):
    harness.start()
    harness.answer_probe()
    key = get_key("member-00", "validator")
    ledger = harness.ledger
    harness.commit(
        create_restart_record(ledger.genesis.consortium_id, ledger.tables, "member-00", key, harness.nonce)
    )
    harness.log = []
    harness.start()
    harness.answer_probe()
    assert (harness.log, harness.replica.is_voting) == (None, False)


def test_first_start_writes_to_the_empty_log_before_it_sends_a_record(harness):
    harness.log = []
    harness.start()
    harness.answer_probe()
    assert FloorEntry(0, harness.ledger.head.header.view) in harness.log
    kinds = [type(getattr(effect, "message", effect)) for effect in harness.effects]
    assert kinds.index(effects.CreateLog) < kinds.index(PendingRecords)


def test_without_a_log_votes_begin_above_the_view_that_commits_the_new_nonce(harness):
    earlier_block = harness.build_block(2, harness.create_update(1))
    harness.log = None
    harness.start()
    harness.answer_probe()
    harness.receive(harness.get_leader(2), BlockProposal(earlier_block.block, ()))
    harness.certify(FINALIZE, earlier_block)
    harness.ledger.commit(earlier_block, harness.own_ledger.head_commit)
    assert not harness.replica.is_voting
    view = harness.commit().header.view
    assert harness.replica.is_voting
    assert FloorEntry(0, view) in harness.log
    assert all(vote.view > view for vote in harness.get_sent(Vote))
