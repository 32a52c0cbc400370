"""The templates of the partitioned round and of the role changes pass the product's checks once signed."""

from typing import get_args

import pytest
from msgspec.structs import replace

from fedvault.aggregation.partitions import Machine
from fedvault.coordination.board import ReportBoard
from fedvault.coordination.view import RoundView
from fedvault.formats import governance, requests, round_records
from fedvault.formats.aggregator_requests import RoundReport
from fedvault.formats.encoding import Tag, encode
from fedvault.ledger.access.authorization import check_statement
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import verify_shard, verify_table
from tests.adversary.offline import NAME, create_generator
from tests.adversary.shapes import list_mismatched_shapes
from tests.support.consortium import Consortium

SAMPLE_COUNT = 20


@pytest.fixture
def consortium():
    return Consortium(5, slice_count=3)


@pytest.fixture
def generator(consortium):
    return create_generator(0, consortium)


@pytest.fixture
def closed_ledger(consortium, generator):
    ledger = generator.view.ledger
    consortium.commit(
        ledger, *(consortium.create_update(ledger.head, name) for name in ledger.head.config.trainers)
    )
    consortium.commit(ledger, consortium.create_close(ledger.head))
    return ledger


def create_signed(generator, message_type):
    return generator.signer.sign_message(generator.mutator.templates[message_type]())


def test_decision_lacks_only_the_other_aggregators_signatures(consortium, generator, closed_ledger):
    decision = create_signed(generator, round_records.DecisionRecord).decision
    generator.mutator.observe_value(consortium.create_decision(closed_ledger.head, decision, ["member-01"]))
    assert consortium.commit(
        closed_ledger, create_signed(generator, round_records.DecisionRecord)
    ).state.decision


def test_absence_has_the_votes_of_the_replies_and_the_own_vote(consortium, generator, closed_ledger):
    report = create_signed(generator, requests.ReportAbsence)
    votes = consortium.create_absence(closed_ledger.head, report.member, signers=(1, 2, 3)).votes
    for vote in map(requests.AbsenceVote, votes.signers, votes.signatures):
        generator.templates.record_reply(f"member-{vote.validator_index:02}", report, encode(vote))
    snapshot = consortium.commit(closed_ledger, create_signed(generator, round_records.AbsenceRecord))
    assert snapshot.state.absent_aggregators == (report.member,)


def test_partition_evidence_lacks_only_witnesses(consortium, generator, closed_ledger):
    head = consortium.commit(closed_ledger, consortium.create_decision(closed_ledger.head))
    record = create_signed(generator, round_records.PartitionEvidenceRecord)
    witnesses = consortium.sign_as_aggregators(head, Tag.PARTITION, record.claim, ["member-01", "member-02"])
    generator.mutator.observe_value(replace(record, witnesses=witnesses))
    records = {generator.generate_message(type(record)) for _ in range(5 * SAMPLE_COUNT)}
    assert {item.member for item in records} >= {NAME, "member-01", "member-02"}
    assert {item.member for item in records & generator.valid_records} == {NAME}


def test_round_report_enters_every_tally_with_valid_signatures(consortium, generator, closed_ledger):
    record = consortium.create_decision(closed_ledger.head)
    view = RoundView(consortium.genesis, Machine("member-01", 0), consortium.commit(closed_ledger, record))
    generator.mutator.observe_value(record)
    board, valid_tags = ReportBoard(view), set()
    for _ in range(SAMPLE_COUNT):
        board.add_report(Machine(NAME, 0), report := create_signed(generator, RoundReport))
        claims = [
            (Tag.DECISION, record.decision, report.decision_signature),
            (Tag.ATTESTATION, report.signed_manifest.manifest, report.signed_manifest.signature),
        ]
        for partition in view.partitions:
            tally = board.get_tally(partition)
            attestation, unreadable = tally.model.attestations[NAME], tally.reports[NAME].unreadable
            signed = tally.measurements.attestations[NAME]
            claims.append(
                (
                    Tag.MEASUREMENTS,
                    view.create_measurement_claim(partition.slices, signed.rows),
                    signed.signature,
                )
            )
            claims.append(
                (Tag.PARTITION, view.create_claim(partition.slices, attestation.rows), attestation.signature)
            )
            claims += [
                (Tag.EXCLUSION, (view.round.number, name), item) for name, item in unreadable.items() if item
            ]
        valid_tags.update(claim[0] for claim in claims if view.is_signed_by(NAME, *claim))
    assert len(view.partitions) > 1
    assert valid_tags == {Tag.DECISION, Tag.ATTESTATION, Tag.PARTITION, Tag.EXCLUSION, Tag.MEASUREMENTS}


def test_announcement_has_some_of_the_holders(generator):
    announcements = [create_signed(generator, requests.AnnounceUpdate) for _ in range(SAMPLE_COUNT)]
    assert {item.statement for item in announcements} == {generator.templates.create_statement()}
    assert any(0 < item.holders.count(None) < len(item.holders) for item in announcements)


def test_update_of_each_mismatched_shape_is_valid_for_a_storage_node(consortium, generator):
    genesis, head = consortium.genesis, generator.view.ledger.head
    for shape in list_mismatched_shapes(genesis):
        statement = generator.templates.encode_update(bytes(shape.length), shape)
        assert statement.blob.header.size != genesis.update_shape
        check_statement(genesis, head.state.round, head.round_config, statement)
        hashes, shards = generator.templates.encodings[statement.blob]
        table = verify_table(genesis.consortium_id, statement.blob, hashes)
        for index, shard in enumerate(shards):
            verify_shard(table, index, Geometry(statement.blob.header).stripes, shard)


def test_valid_proposals_have_each_change_of_roles_and_aggregators(generator):
    # Each new type of change makes the others rarer.
    for _ in range(2 * SAMPLE_COUNT * len(get_args(governance.Change))):
        generator.generate_message(governance.ProposalRecord)
    changes = {change for record in generator.valid_records for change in record.proposal.changes}
    assert set(map(type, changes)) >= {
        governance.SetRoles,
        governance.SetLinkRate,
        governance.CreateTask,
        governance.SetTaskState,
        governance.SetParticipants,
        governance.SetAggregatorMachines,
    }
    assert governance.ReplaceAggregators(None) in changes
