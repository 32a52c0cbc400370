"""The rules for decisions, committees, absences and partition evidence, with 8 aggregators."""

from functools import partial

import pytest
from msgspec.structs import replace

from fedvault.formats import governance
from fedvault.formats.blobs import Code
from fedvault.formats.encoding import Tag
from fedvault.formats.round_records import DecisionRecord
from fedvault.formats.statements import Exclusion
from tests.support.closed_round import ClosedRound
from tests.support.consortium import create_digest
from tests.unit.ledger.support import MEMBER, get_outcome


@pytest.fixture
def closed():
    return ClosedRound()


@pytest.fixture
def decided(closed):
    closed.commit(closed.create_decision())
    return closed


def clip_first_input(manifest):
    return replace(manifest, inputs=(replace(manifest.inputs[0], clip_factor=0.5), *manifest.inputs[1:]))


def exclude_first_input(manifest, reason="non_finite"):
    return replace(manifest, inputs=manifest.inputs[1:], excluded=(Exclusion(MEMBER, reason),))


def test_decision_and_absence_need_a_closed_round(consortium, ledger):
    assert get_outcome(ledger, consortium.create_decision(ledger.head)) == "round_not_open"
    assert get_outcome(ledger, consortium.create_absence(ledger.head, MEMBER)) == "round_not_open"


def test_decision_must_account_for_exactly_the_input_set(closed):
    manifest = closed.create_manifest()
    for wrong in (
        replace(manifest, inputs=manifest.inputs[1:]),
        replace(manifest, inputs=manifest.inputs[::-1]),
        replace(manifest, inputs=(replace(manifest.inputs[0], weight=99), *manifest.inputs[1:])),
        replace(manifest, parent=bytes(32)),
        replace(manifest, method="mean"),
        exclude_first_input(manifest, "unreadable"),
    ):
        assert closed.get_outcome(closed.create_decision(wrong)) == "invalid_input"
    assert (
        closed.get_outcome(DecisionRecord(manifest, closed.sign(Tag.DECISION, manifest))) == "invalid_input"
    )
    assert closed.get_outcome(closed.create_decision(exclude_first_input(manifest))) == "valid"


def test_decision_and_model_need_the_threshold_of_the_first_committee(closed):
    first, second, *others = closed.committee
    for create_record in (closed.create_decision, closed.create_model):
        for signers in ([first, second], [first, second, second], [first, second, closed.outsiders[0]]):
            assert closed.get_outcome(create_record(signers=signers)) == "unauthorized"
        assert closed.get_outcome(create_record(signers=closed.outsiders)) == "unauthorized"
        closed.commit(create_record(signers=others))


def test_model_needs_an_earlier_decision(closed):
    assert closed.get_outcome(closed.create_model()) == "round_not_open"


def test_decision_needs_signatures_of_its_own_value_and_tag(closed):
    record = closed.create_decision()
    for forged in (
        replace(record, decision=clip_first_input(record.decision)),
        replace(record, signatures=closed.sign(Tag.ATTESTATION, record.decision)),
    ):
        assert closed.get_outcome(forged) == "unauthorized"


def test_exclusion_needs_the_threshold_of_one_committee(closed):
    committees = closed.list_committees()
    # A committee has 5 consecutive members of the ring of 8.
    ring = [(committees[index - 1] - committees[index]).pop() for index in range(8)]
    assert closed.get_outcome(closed.create_exclusion(ring[::3])) == "unauthorized"
    for committee in committees:
        assert closed.get_outcome(closed.create_exclusion(sorted(committee)[:2])) == "unauthorized"
        assert closed.get_outcome(closed.create_exclusion(sorted(committee)[:3])) == "valid"


def test_exclusion_outdates_a_signed_decision(closed):
    outdated = closed.create_decision()
    closed.commit(closed.create_exclusion())
    assert closed.get_outcome(outdated) == "invalid_input"
    assert closed.get_outcome(closed.create_decision()) == "valid"


def test_no_exclusion_follows_the_decision(decided):
    assert decided.get_outcome(decided.create_exclusion()) == "round_closed"


@pytest.mark.parametrize("change", [clip_first_input, exclude_first_input])
def test_no_other_decision_or_model_follows_the_decision(decided, change):
    other = change(decided.create_manifest())
    assert decided.get_outcome(decided.create_decision(other)) == "duplicate"
    assert decided.get_outcome(decided.create_model(other)) == "invalid_input"


def test_revocation_after_the_decision_changes_no_input(decided):
    model = decided.create_model()
    decided.commit(decided.consortium.create_revocation(decided.ledger.head, decided.updates[0]))
    assert decided.get_outcome(model) == "valid"


def test_decision_binds_the_aggregators_that_replace_its_signers(decided):
    decided.commit_changes(governance.ReplaceAggregators(tuple(decided.outsiders)))
    assert (
        decided.get_outcome(decided.create_model(clip_first_input(decided.create_manifest())))
        == "invalid_input"
    )
    assert decided.get_outcome(decided.create_model(signers=decided.outsiders)) == "valid"


@pytest.mark.parametrize("is_rollback", [False, True])
def test_decision_and_absences_end_with_their_round(decided, is_rollback):
    decided.commit(decided.create_absence(MEMBER))
    late_absence, parent = decided.create_absence("member-01"), decided.state.round.parent
    if is_rollback:
        decided.commit_changes(governance.RollBack(parent.round_number, parent.fingerprint))
    else:
        decided.commit(decided.create_model())
    assert (decided.state.round.number, decided.state.decision, decided.state.absent_aggregators) == (
        2,
        None,
        (),
    )
    decided.commit(decided.consortium.create_close(decided.ledger.head))
    assert decided.get_outcome(late_absence) == "round_closed"
    assert decided.get_outcome(replace(late_absence, round_id=2)) == "integrity"


def test_absence_needs_a_quorum_of_votes_for_that_aggregator(closed):
    record = closed.create_absence(MEMBER)
    for forged in (
        closed.create_absence(MEMBER, record.votes.signers[1:]),
        replace(record, member="member-01"),
    ):
        assert closed.get_outcome(forged) == "integrity"
    assert closed.get_outcome(closed.create_absence("auditor-0")) == "not_found"
    closed.commit(record)
    assert closed.get_outcome(record) == "duplicate"


def test_absence_votes_end_with_their_epoch(closed):
    record = closed.create_absence(MEMBER)
    closed.commit(closed.create_key_rotation("member-07", "validator"))
    assert closed.get_outcome(record) == "integrity"


def test_absence_lets_one_more_aggregator_sign_and_removes_none(closed):
    signers = closed.committee[:1]
    for _ in range(2):
        previous = closed.list_committees()[0]
        closed.commit(closed.create_absence(signers[-1]))
        (added,) = closed.list_committees()[0] - previous
        signers.append(added)
    (outsider,) = set(closed.outsiders) - set(signers)
    assert closed.get_outcome(closed.create_decision(signers=signers)) == "valid"
    assert closed.get_outcome(closed.create_decision(signers=[*signers[1:], outsider])) == "unauthorized"


def test_overdue_record_needs_a_closed_round_the_next_count_and_a_quorum(closed, consortium, ledger):
    assert get_outcome(ledger, consortium.create_overdue(ledger.head)) == "round_not_open"
    create_record = partial(closed.consortium.create_overdue, closed.ledger.head)
    record = create_record()
    assert closed.get_outcome(create_record(2)) == "invalid_input"
    for forged in (create_record(signers=record.votes.signers[1:]), replace(create_record(2), count=1)):
        assert closed.get_outcome(forged) == "integrity"
    closed.commit(record)
    assert closed.get_outcome(record) == "duplicate"
    # Every committee has all 8 aggregators now.
    assert closed.get_outcome(create_record(2)) == "invalid_input"


def test_overdue_record_lets_more_aggregators_sign_until_the_round_ends(closed):
    closed.commit(closed.consortium.create_overdue(closed.ledger.head))
    closed.commit(closed.create_decision(signers=closed.outsiders))
    closed.commit(closed.create_model(signers=closed.outsiders))
    assert closed.state.overdue_rounds == ()
    closed.commit(closed.consortium.create_close(closed.ledger.head))
    assert closed.get_outcome(closed.create_decision(signers=closed.outsiders)) == "unauthorized"


def test_wrong_partition_attestation_is_evidence_once_also_after_the_round(decided):
    claim = decided.create_claim()
    first, second = (
        decided.create_evidence(claim, replace(claim, rows_hash=create_digest(n))) for n in (0, 1)
    )
    assert decided.get_outcome(first) == "valid"
    decided.commit(decided.create_model())
    decided.commit(first)
    assert decided.get_outcome(second) == "duplicate"


def test_two_aggregators_cannot_frame_a_correct_one(decided):
    claim, (first, second, *_, accused) = decided.create_claim(), decided.committee
    wrong = replace(claim, rows_hash=bytes(32))
    for witnesses in ([first, second], [first, second, second]):
        assert decided.get_outcome(decided.create_evidence(wrong, claim, witnesses)) == "unauthorized"
    record = decided.create_evidence(wrong, claim, [first, second])
    copied = replace(record, witnesses=record.witnesses + decided.sign(Tag.PARTITION, claim, [accused]))
    assert decided.get_outcome(copied) == "unauthorized"
    agreeing = decided.create_evidence(claim, claim)
    assert decided.get_outcome(agreeing) == "invalid_input"
    assert decided.get_outcome(replace(agreeing, wrong_hash=bytes(32))) == "unauthorized"


def test_attestation_of_another_claim_is_no_evidence(decided):
    claim = decided.create_claim()
    for changes in (
        {"header": replace(claim.header, round_id=0)},
        {"header": replace(claim.header, code=Code(1, 1))},
        {"key_generation": 1},
        {"decision": bytes(32)},
        {"first_slice": 1},
        {"end_slice": 2},
    ):
        other = replace(claim, rows_hash=bytes(32), **changes)
        assert decided.get_outcome(decided.create_evidence(claim, other)) == "unauthorized"


def test_key_rotation_does_not_escape_partition_evidence(decided):
    claim = decided.create_claim()
    record = decided.create_evidence(claim, replace(claim, rows_hash=bytes(32)))
    decided.commit(decided.create_key_rotation(record.member, "aggregator"))
    assert decided.get_outcome(record) == "valid"


def test_round_without_a_decision_has_no_partition_evidence(decided):
    """Colluding aggregators could otherwise add a record for every future round at once."""
    claim = decided.create_claim()
    claim = replace(claim, header=replace(claim.header, round_id=2))
    record = decided.create_evidence(claim, replace(claim, rows_hash=bytes(32)))
    assert decided.get_outcome(record) == "round_not_open"
