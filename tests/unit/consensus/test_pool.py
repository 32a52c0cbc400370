"""Pending records, evidence and close votes of one replica."""

import pytest
from msgspec.structs import replace

from fedvault.consensus.effects import RecordCommitted, RecordRefused
from fedvault.consensus.events import RecordSubmitted
from fedvault.consensus.messages import BlockProposal, CloseVote, PendingRecords, VoteKind
from fedvault.consensus.settings import (
    BACKGROUND_BYTES_PER_BLOCK,
    BACKGROUND_BYTES_PER_ROUND_BLOCK,
    MAX_PENDING_RECORDS_PER_SENDER,
)
from fedvault.formats.encoding import Tag, encode
from fedvault.formats.round_records import EvidenceRecord, TimedCloseRecord
from tests.support.consortium import create_digest
from tests.support.replica_harness import ReplicaHarness, create_restart


def create_harness(member_count=4, **options):
    harness = ReplicaHarness(member_count, **options)
    harness.commit()
    harness.effects.clear()
    return harness


def submit_records(harness, *records):
    harness.handle_events(*(RecordSubmitted(b"client", record) for record in records))


def get_outcomes(harness):
    outcomes = [effect for effect in harness.effects if isinstance(effect, RecordCommitted | RecordRefused)]
    return [item.ledger_index if isinstance(item, RecordCommitted) else item.error.code for item in outcomes]


def get_forwarded_records(harness, record_type):
    messages = harness.get_sent(PendingRecords)
    records = [record for message in messages for record in message.records] + harness.get_offered_records()
    return [record for record in records if isinstance(record, record_type)]


def create_restart_records(harness, count, member="member-01"):
    """Each record is valid until one of them commits."""
    return [create_restart(harness.ledger, member, create_digest(index)) for index in range(count)]


def test_submitted_update_goes_to_all_validators_once():
    harness = create_harness(10)
    submit_records(harness, harness.create_update(1))
    harness.receive(2, PendingRecords(0, (harness.create_update(2),)))
    harness.advance_time(300)
    assert [send.recipients for send in harness.get_sends(PendingRecords)] == [harness.keys[1:]]


def test_background_record_goes_to_two_leaders_and_to_all_only_if_it_waits():
    harness = create_harness(10)
    submit_records(harness, *create_restart_records(harness, 1))
    harness.advance_time(199)
    expected = [(harness.keys[harness.get_leader(view)],) for view in (3, 4)]
    assert [send.recipients for send in harness.get_sends(PendingRecords)] == expected
    harness.advance_time(1)
    assert harness.get_sends(PendingRecords)[-1].recipients == harness.keys[1:]


def test_retry_gets_the_ledger_index_of_the_first_submission():
    harness = create_harness()
    update = harness.create_update(1)
    submit_records(harness, update)
    assert not get_outcomes(harness)
    ledger_index = harness.commit(update).header.first_index
    submit_records(harness, replace(update, receipts=()))
    assert get_outcomes(harness) == [ledger_index, ledger_index]


def test_conflict_is_reported_only_after_its_evidence_commits():
    harness = create_harness(10)
    first, second = harness.create_update(1), harness.create_update(1, variant=1)
    submit_records(harness, second)
    harness.commit(first)
    assert not get_outcomes(harness)
    harness.commit(get_forwarded_records(harness, EvidenceRecord)[0])
    assert get_outcomes(harness) == ["conflict"]
    assert harness.replica.get_gauges()["pending_records"] == 0


@pytest.mark.parametrize("is_forged", [False, True])
def test_two_uncertified_statements_are_evidence_unless_one_is_forged(is_forged):
    harness = create_harness(10)
    first, second = (replace(harness.create_update(1, variant), receipts=()) for variant in (0, 1))
    if is_forged:
        first = replace(first, signed=replace(first.signed, signature=bytes(64)))
    harness.receive(2, PendingRecords(0, (first,)))
    harness.receive(3, PendingRecords(0, (second,)))
    assert bool(get_forwarded_records(harness, EvidenceRecord)) != is_forged


def test_sender_over_its_quota_does_not_affect_others():
    harness = create_harness(10)
    submit_records(harness, *create_restart_records(harness, MAX_PENDING_RECORDS_PER_SENDER + 2))
    assert get_outcomes(harness) == ["unavailable"] * 2
    harness.handle_events(RecordSubmitted(b"other client", harness.create_update(1)))
    assert harness.replica.get_gauges()["pending_records"] == MAX_PENDING_RECORDS_PER_SENDER + 1


def test_update_overtakes_a_backlog_in_a_small_block():
    harness = create_harness()
    update = harness.create_update(1)
    submit_records(harness, *create_restart_records(harness, 200), update)
    harness.receive(1, harness.create_certificate(VoteKind.NULLIFY, 3))
    first, *others = harness.get_sent(BlockProposal)[0].block.records
    assert first == update
    assert 0 < sum(len(encode(record)) for record in others) <= BACKGROUND_BYTES_PER_ROUND_BLOCK


def test_only_the_front_of_a_backlog_is_checked_and_the_rest_still_drains(monkeypatch):
    harness, checked_records = create_harness(10), []
    records = [*create_restart_records(harness, 400), *create_restart_records(harness, 350, "member-02")]
    check_record = harness.own_ledger.check_record
    records[-1] = replace(records[-1], signature=bytes(64))
    monkeypatch.setattr(
        harness.own_ledger,
        "check_record",
        lambda record: checked_records.append(record) or check_record(record),
    )
    for sender in (1, 2, 3):
        harness.receive(sender, PendingRecords(0, tuple(records[250 * (sender - 1) : 250 * sender])))
    assert harness.replica.get_gauges()["pending_records"] == 750
    assert sum(len(encode(record)) for record in checked_records[:-1]) < BACKGROUND_BYTES_PER_BLOCK
    harness.commit(records[0])
    assert harness.replica.get_gauges()["pending_records"] >= 350
    harness.commit(records[400])
    assert harness.replica.get_gauges()["pending_records"] == 0


def test_record_from_a_validator_that_is_ahead_is_kept_until_it_is_valid():
    harness = create_harness(10)
    update = harness.create_update(1)
    revocation = harness.consortium.create_revocation(harness.ledger.head, update)
    harness.receive(1, PendingRecords(harness.ledger.head.header.height + 1, (revocation,)))
    harness.advance_time(1000)
    assert not harness.get_vote_kinds(3)
    harness.commit(update)
    harness.advance_time(500)
    assert harness.get_vote_kinds(4) == {VoteKind.NULLIFY}


def test_close_record_is_in_the_block_after_the_last_update():
    harness = create_harness()
    snapshot = harness.propose(*map(harness.create_update, range(4)))
    assert [vote.is_complete for vote in harness.get_sent(CloseVote)] == [True]
    for signer in (1, 2):
        signature = harness.consortium.sign(harness.keys[signer], Tag.CLOSE, (0, 1, True, 0))
        harness.receive(signer, CloseVote(0, 1, True, 0, signature))
    harness.certify(VoteKind.NOTARIZE, snapshot)
    (proposal,) = harness.get_sent(BlockProposal)
    assert proposal.block.header.parent == snapshot.digest
    assert [type(record) for record in proposal.block.records] == [TimedCloseRecord]


def test_early_close_vote_waits_for_a_pending_revocation():
    harness = create_harness(10)
    updates = [harness.create_update(index) for index in range(10)]
    harness.commit(*updates[:-1])
    revocation = harness.consortium.create_revocation(harness.ledger.head, updates[0])
    submit_records(harness, revocation)
    harness.commit(updates[-1])
    assert not harness.get_sent(CloseVote)
    harness.commit(revocation)
    assert harness.get_sent(CloseVote)


def test_deadline_vote_waits_for_min_updates_the_grace_period_and_timely_records():
    harness = create_harness(10, deadline_seconds=20.0)
    harness.commit(*map(harness.create_update, range(6)))
    harness.advance_time(30_000)
    harness.commit(harness.create_update(6))
    harness.advance_time(19_999)
    assert not harness.get_sent(CloseVote)
    submit_records(harness, harness.create_update(7))
    harness.advance_time(2)
    submit_records(harness, harness.create_update(8))
    assert not harness.get_sent(CloseVote)
    harness.commit(harness.create_update(7))
    assert [vote.is_complete for vote in harness.get_sent(CloseVote)] == [False]
