"""Proposals and offers that name records by digest."""

from msgspec.structs import replace

from fedvault.consensus.messages import (
    PendingRecords,
    ProposalOutline,
    RecordOffer,
    RecordRequest,
    VoteKind,
)
from fedvault.formats.encoding import encode
from fedvault.formats.records import compute_record_digest
from tests.support.replica_harness import ReplicaHarness


def create_outline(harness, *records):
    block = harness.build_block(harness.replica.view, *records).block
    items = tuple(compute_record_digest(item) if item in records else item for item in block.records)
    return harness.get_leader(block.header.view), ProposalOutline(block.header, items, ())


def has_voted(harness, outline):
    return VoteKind.NOTARIZE in harness.get_vote_kinds(outline.header.view)


def test_outline_of_pending_records_gets_a_vote_without_a_request():
    harness = ReplicaHarness()
    updates = tuple(map(harness.create_update, (1, 2)))
    harness.receive(2, PendingRecords(0, updates))
    leader, outline = create_outline(harness, *updates)
    harness.receive(leader, outline)
    assert has_voted(harness, outline) and not harness.get_sent(RecordRequest)


def test_missing_record_is_requested_from_the_leader_and_accepted_from_anyone():
    harness = ReplicaHarness()
    first, second = map(harness.create_update, (1, 2))
    harness.receive(2, PendingRecords(0, (first,)))
    leader, outline = create_outline(harness, first, second)
    harness.receive(leader, outline, outline)
    (request,) = harness.get_sends(RecordRequest)
    assert request.recipients == (harness.keys[leader],)
    assert request.message.digests == (compute_record_digest(second),)
    other = next(index for index in (1, 2) if index != leader)
    harness.receive(other, PendingRecords(0, (harness.create_update(3),)))
    assert not has_voted(harness, outline)
    harness.receive(other, PendingRecords(0, (second,)))
    assert has_voted(harness, outline)


def test_outline_gets_no_vote_from_another_sender_or_with_other_or_repeated_records():
    for case in ("sender", "other", "repeated"):
        harness = ReplicaHarness()
        first, second = map(harness.create_update, (1, 2))
        harness.receive(2, PendingRecords(0, (first, second)))
        sender, outline = create_outline(harness, first)
        if case == "sender":
            sender = next(index for index in (1, 2) if index != sender)
        else:
            extra = compute_record_digest(second if case == "other" else first)
            outline = replace(outline, items=(*outline.items, extra))
        harness.receive(sender, outline)
        assert not has_voted(harness, outline), case


def test_leader_sends_a_burst_in_one_round_trip_and_serves_its_records():
    harness = ReplicaHarness(10, privacy="masked")
    harness.commit()
    updates = tuple(map(harness.create_update, range(10)))
    harness.receive(1, PendingRecords(harness.ledger.head.header.height, updates))
    harness.become_leader()
    harness.advance_time(300)
    (outline,) = harness.get_sent(ProposalOutline)
    assert len(encode(outline)) < 14_000 < len(encode(updates))
    assert tuple(harness.get_proposed_records()) == updates
    harness.effects = []
    digests = tuple(item for item in outline.items if isinstance(item, bytes))
    harness.receive(2, RecordRequest(digests), RecordRequest((*digests, bytes(32))))
    (reply,) = harness.get_sends(PendingRecords)
    assert reply.recipients == (harness.keys[2],) and reply.message.records == updates[: len(digests)]


def test_only_unknown_records_of_an_offer_are_requested():
    harness = ReplicaHarness()
    known, unknown = map(harness.create_update, (1, 2))
    harness.receive(1, PendingRecords(0, (known,)))
    harness.receive(2, RecordOffer((compute_record_digest(known),)))
    harness.receive(3, RecordOffer(tuple(map(compute_record_digest, (known, unknown)))))
    (request,) = harness.get_sends(RecordRequest)
    assert request.recipients == (harness.keys[3],)
    assert request.message.digests == (compute_record_digest(unknown),)
