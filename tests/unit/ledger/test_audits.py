"""The rules for auditors' results, disputes, and tags that require a confirmation."""

import pytest
from msgspec.structs import replace

from fedvault.formats.audits import AuditsQuery, Dispute
from fedvault.formats.governance import AddAuditor, DismissDispute, RollBack, SetState, TagModel
from fedvault.formats.round_ids import TaskRound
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


def test_rollback_closes_what_it_abandons_also_for_a_late_result(consortium, ledger):
    commit_audits(consortium, ledger, "disputed", 2, 5)
    commit_audits(consortium, ledger, "disputed", 4, auditor="other")
    commit_changes(consortium, ledger, RollBack(3, create_digest("model", 3)))
    commit_audits(consortium, ledger, "disputed", 5, auditor="other")
    assert list_ranges(ledger) == [("auditor-0", 2, 3)]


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
