"""The rules for auditors' results, disputes, and tags that require a confirmation."""

import pytest
from msgspec.structs import replace

from fedvault.formats.audits import AuditsQuery, Dispute
from fedvault.formats.governance import AddAuditor, DismissDispute, Restoration, RollBack, SetState, TagModel
from fedvault.formats.round_ids import TaskRound
from fedvault.ledger.training.audits import get_rollback_prefix, list_model_disputes, list_open_disputes
from fedvault.services.validator.round_pages import read_audits
from tests.support.audits import create_audit
from tests.support.consortium import create_digest
from tests.support.governance import commit_changes, create_auditor, create_proposal
from tests.unit.ledger.support import MEMBER, get_outcome


@pytest.fixture
def ledger(consortium):
    """Rounds 1 to 5 have models, and the consortium has a second auditor."""
    ledger = consortium.create_ledger()
    for _ in range(5):
        consortium.run_round(ledger)
    commit_changes(consortium, ledger, AddAuditor(create_auditor("other")))
    return ledger


def commit_audits(consortium, ledger, result, *round_numbers, **options):
    consortium.commit(
        ledger, *(create_audit(consortium, number, result, **options) for number in round_numbers)
    )


def list_ranges(ledger):
    return [(item.auditor, item.first_round, item.last_round) for item in ledger.head.state.disputes]


@pytest.mark.parametrize(
    ("round_id", "options", "expected"),
    [
        (5, {}, "valid"),
        (0, {}, "valid"),
        (6, {}, "not_found"),
        (7, {}, "not_found"),
        (TaskRound("unknown", 1), {}, "not_found"),
        (5, {"auditor": MEMBER}, "unauthorized"),
        (5, {"signer": "other"}, "unauthorized"),
        (5, {"detail": "\u00e9" * 201}, "invalid_input"),
    ],
)
def test_only_an_auditor_signs_and_only_for_an_ended_round(consortium, ledger, round_id, options, expected):
    assert get_outcome(ledger, create_audit(consortium, round_id, "disputed", **options)) == expected


def test_result_is_only_replaced_by_a_more_final_one(consortium, ledger):
    results = ["incomplete", "confirmed", "disputed"]
    for count, committed in enumerate(results, 1):
        commit_audits(consortium, ledger, committed, 3)
        outcomes = [get_outcome(ledger, create_audit(consortium, 3, item, detail="new")) for item in results]
        assert outcomes == ["duplicate"] * count + ["valid"] * (3 - count)
        assert ledger.head.state.audited_round == (None if committed == "incomplete" else 3)
    entries = read_audits(ledger, AuditsQuery(2, 2), ledger.head.state.record_count - 1)
    assert [entry.audit.result for entry in entries] == results[:2]
    assert read_audits(ledger, AuditsQuery(0, 3), ledger.head.state.record_count) == []


def test_auditor_has_one_range_however_many_rounds_it_disputes(consortium, ledger):
    commit_audits(consortium, ledger, "disputed", 3, 5, 1, 2)
    commit_audits(consortium, ledger, "disputed", 4, auditor="other")
    commit_audits(consortium, ledger, "confirmed", 1, 2, auditor="other")
    assert list_ranges(ledger) == [("auditor-0", 1, 5), ("other", 4, 4)]
    assert ledger.head.state.audited_round == 5
    consortium.run_round(ledger)
    assert len(list_ranges(ledger)) == 2


def list_first_rounds(ledger, model_number=None):
    state = ledger.head.state
    disputes = list_open_disputes(state) if model_number is None else list_model_disputes(state, model_number)
    return [item.first_round for item in disputes]


def test_disputes_follow_the_ancestry_also_for_a_late_result(consortium, ledger):
    commit_audits(consortium, ledger, "disputed", 2, 5)
    commit_audits(consortium, ledger, "disputed", 5, auditor="other")
    commit_changes(consortium, ledger, RollBack(3, create_digest("model", 3)))
    commit_audits(consortium, ledger, "disputed", 4, auditor="other")
    assert list_first_rounds(ledger) == [2]
    for _ in range(2):
        consortium.run_round(ledger)
    commit_audits(consortium, ledger, "disputed", 8, auditor="other")
    assert [list_first_rounds(ledger, number) for number in (1, 3, 5, 7, 8)] == [[], [2], [2, 4], [2], [2, 8]]


def test_restored_model_needs_an_accepted_risk_and_has_its_dispute(consortium, ledger):
    commit_audits(consortium, ledger, "disputed", 4)
    commit_changes(consortium, ledger, RollBack(3, create_digest("model", 3)))
    assert list_first_rounds(ledger) == []
    rollback, index = RollBack(5, create_digest("model", 5)), ledger.head.state.rollbacks[0].ledger_index
    for risks in ([], [Restoration("default", 4, index)], [Restoration("default", 5, index - 1)]):
        proposal = create_proposal(consortium, ledger.head, rollback, *risks)
        assert get_outcome(ledger, proposal) == "invalid_input"
    commit_changes(consortium, ledger, rollback, Restoration("default", 5, index))
    assert list_first_rounds(ledger) == list_first_rounds(ledger, 5) == [4]


def test_auditor_repeats_a_dispute_once_after_a_rollback(consortium, ledger):
    commit_audits(consortium, ledger, "disputed", 2)
    dismissal = DismissDispute(ledger.head.state.disputes[0])
    commit_changes(consortium, ledger, dismissal, RollBack(3, create_digest("model", 3)))
    index = ledger.head.state.rollbacks[0].ledger_index
    stale, repeated = (
        create_audit(consortium, 2, "disputed", detail=get_rollback_prefix(item))
        for item in (index - 1, index)
    )
    assert get_outcome(ledger, stale) == "duplicate"
    consortium.commit(ledger, repeated)
    assert (list_first_rounds(ledger), get_outcome(ledger, repeated)) == ([2], "duplicate")


@pytest.mark.parametrize("later_round", [2, 4])
def test_dismissal_closes_an_extended_dispute_only_with_a_suspension(consortium, ledger, later_round):
    commit_audits(consortium, ledger, "disputed", 3, auditor="other")
    commit_audits(consortium, ledger, "disputed", 3, later_round)
    dismissal = DismissDispute(Dispute("default", "auditor-0", 3, 3))
    commit_changes(consortium, ledger, dismissal)
    assert len(list_ranges(ledger)) == 2
    commit_changes(consortium, ledger, dismissal, SetState("auditor-0", "suspended"))
    assert list_ranges(ledger) == [("other", 3, 3)]
    assert get_outcome(ledger, create_audit(consortium, 5, "disputed")) == "unauthorized"
    commit_changes(consortium, ledger, DismissDispute(ledger.head.state.disputes[0]))
    assert list_ranges(ledger) == []


def test_tag_can_require_a_confirmation_that_nobody_disputes(consortium, ledger):
    tag = TagModel("default", "v1", 3, create_digest("model", 3), requires_audit=True)

    def get_tag_outcome(change=tag):
        return get_outcome(ledger, create_proposal(consortium, ledger.head, change))

    commit_audits(consortium, ledger, "incomplete", 3)
    commit_audits(consortium, ledger, "confirmed", 2, 4)
    assert (get_tag_outcome(), get_tag_outcome(replace(tag, requires_audit=False))) == ("not_found", "valid")
    commit_audits(consortium, ledger, "confirmed", 3)
    commit_audits(consortium, ledger, "disputed", 4, auditor="other")
    assert get_tag_outcome() == "valid"
    commit_audits(consortium, ledger, "disputed", 1, auditor="other")
    assert get_tag_outcome() == "conflict"
    commit_changes(consortium, ledger, DismissDispute(ledger.head.state.disputes[0]))
    assert get_tag_outcome() == "valid"
    commit_changes(consortium, ledger, SetState("auditor-0", "suspended"))
    assert get_tag_outcome() == "not_found"
