"""The ledger's rules for plans, weight shares, round times, evaluations and tags. The weights are 1 to 4."""

import math
from itertools import permutations

import pytest
from msgspec.structs import replace

from fedvault.formats import governance as formats
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.plans import MAX_HYPERPARAMETER_COUNT, Plan, parse_plan
from fedvault.formats.requests import EvaluationsQuery, ModelsQuery
from fedvault.formats.round_ids import TaskRound
from fedvault.formats.statements import StoredModel
from fedvault.services.validator import round_pages
from tests.support.consortium import FIRST_CLOSE_MS, Consortium, create_digest
from tests.support.governance import commit_changes, create_proposal
from tests.unit.ledger.support import MEMBER, MEMBERS, commit_updates, get_outcome


def set_plan(**entries):
    return formats.SetPlan("default", tuple(entries.items()))


def get_proposal_outcome(consortium, ledger, *changes):
    return get_outcome(ledger, create_proposal(consortium, ledger.head, *changes))


def test_plan_changes_merge_and_apply_from_the_next_round(consortium, ledger):
    commit_changes(consortium, ledger, set_plan(steps=5, momentum=0.5, **{"hyperparameters.a": "b"}))
    commit_changes(consortium, ledger, set_plan(steps=None, last_round=9))
    assert parse_plan(ledger.head.round_config.task.plan) == Plan()
    consortium.run_round(ledger)
    assert parse_plan(ledger.head.round_config.task.plan) == Plan({"a": "b"}, None, 9, 0.5)


@pytest.mark.parametrize(
    "entries",
    [
        *({"steps": value} for value in (0, 1.5, True, "1", None)),
        *({"momentum": value} for value in (1, -0.1, math.nan)),
        *({"hyperparameters.a": value} for value in (math.inf, "\x1b", "é" * 129)),
        *({name: 1} for name in ("epochs", "hyperparameters", "hyperparameters.A", "hyperparameters.a\n")),
        {f"hyperparameters.a{index}": 1 for index in range(MAX_HYPERPARAMETER_COUNT + 1)},
    ],
    ids=lambda entries: repr(entries)[:40],
)
def test_invalid_plan_is_refused(consortium, ledger, entries):
    assert get_proposal_outcome(consortium, ledger, set_plan(**entries)) == "invalid_input"


@pytest.mark.parametrize("sender_count", [4, 2])
def test_task_finishes_when_its_last_round_ends_even_without_a_model(consortium, ledger, sender_count):
    commit_changes(consortium, ledger, set_plan(last_round=1))
    commit_changes(consortium, ledger, set_plan(last_round=2))
    consortium.run_round(ledger)
    assert get_proposal_outcome(consortium, ledger, set_plan(last_round=1)) == "invalid_input"
    commit_updates(consortium, ledger, MEMBERS[:sender_count])
    consortium.commit(ledger, consortium.create_close(ledger.head))
    assert not ledger.head.state.is_finished
    consortium.commit(ledger, consortium.create_model(ledger.head))
    assert (ledger.head.state.is_finished, ledger.head.config.task.state) == (True, "finished")
    assert ledger.head.state.round.parent.round_number == (2 if sender_count == 4 else 1)
    assert get_outcome(ledger, consortium.create_update(ledger.head, MEMBER)) == "task_finished"
    assert get_proposal_outcome(consortium, ledger, set_plan(last_round=5)) == "task_finished"


@pytest.mark.parametrize(
    ("change", "expected_grace"),
    [({"deadline_seconds": 86400.0}, 4320), ({"deadline_seconds": 60.0, "grace_seconds": 7.0}, 7)],
)
def test_only_a_default_grace_follows_the_deadline(consortium, ledger, change, expected_grace):
    commit_changes(consortium, ledger, formats.SetParameters(**change))
    assert ledger.head.config.rounds.grace_seconds == expected_grace
    commit_changes(consortium, ledger, formats.SetParameters(deadline_seconds=20.0))
    assert ledger.head.config.rounds.grace_seconds == change.get("grace_seconds", 1)


@pytest.mark.parametrize(("senders", "has_model"), [((0, 1, 2), False), ((0, 1, 3), True)])
def test_model_needs_and_follows_from_the_weight_share(consortium, ledger, senders, has_model):
    commit_changes(consortium, ledger, formats.SetMinWeightShare("default", 0.7))
    consortium.run_round(ledger)
    commit_updates(consortium, ledger, [MEMBERS[index] for index in senders])
    consortium.commit(ledger, consortium.create_close(ledger.head))
    consortium.commit(ledger, consortium.create_decision(ledger.head))
    manifest, fingerprint = consortium.create_manifest(ledger.head), create_digest("model", 2)
    stored_model = StoredModel(fingerprint, consortium.create_blob(ledger.head, MODEL_MEMBER, fingerprint), 0)
    outcomes = [
        get_outcome(ledger, consortium.create_model(ledger.head, replace(manifest, model=model)))
        for model in (stored_model, None)
    ]
    assert outcomes == (["valid", "invalid_input"] if has_model else ["invalid_input", "valid"])


def test_suspension_ends_a_round_that_can_no_longer_reach_its_weight_share(consortium, ledger):
    commit_changes(consortium, ledger, formats.SetMinWeightShare("default", 0.7))
    consortium.run_round(ledger)
    commit_changes(consortium, ledger, formats.SetState(MEMBERS[3], "suspended"))
    assert ledger.head.state.round.number == 3
    consortium.run_round(ledger)
    assert ledger.head.state.round.parent.round_number == 3


@pytest.mark.parametrize("false_time_ms", [0, 2**53])
@pytest.mark.parametrize("signer_count", [5, 6, 7])
def test_lying_clocks_leave_the_time_between_correct_ones(false_time_ms, signer_count):
    consortium = Consortium(7)
    ledger = consortium.create_ledger()
    correct = list(range(1000, 1000 + signer_count - 2))
    close = consortium.create_close(ledger.head, times_ms=[false_time_ms, *correct, false_time_ms])
    assert {replace(close, times_ms=times).time_ms for times in permutations(close.times_ms)} <= set(correct)
    assert consortium.commit(ledger, close).state.last_close_ms == close.time_ms


def test_evaluation_rules(consortium, ledger):
    def create(*arguments, member=MEMBER, round_number=0):
        return consortium.create_evaluation(ledger.head, round_number, member, *arguments)

    consortium.commit(ledger, create(member=MEMBERS[1]))
    commit_changes(consortium, ledger, formats.SetParticipants("default", removed=(MEMBERS[3],)))
    invalid_metrics = [(), (("a", math.nan),), (("<b>", 1.0),), (("b", 1.0), ("a", 1.0)), (("a", 1.0),) * 2]
    cases = [
        (create(), "valid"),
        (create(member=MEMBERS[1]), "duplicate"),
        (create((("loss", 2.0),), member=MEMBERS[1]), "conflict"),
        (create(member=MEMBERS[3]), "unauthorized"),
        (replace(create(), signature=create(member=MEMBERS[2]).signature), "unauthorized"),
        (create(round_number=1), "not_found"),
        (create(round_number=TaskRound("other", 0)), "not_found"),
        *((create(metrics), "invalid_input") for metrics in invalid_metrics),
    ]
    assert [get_outcome(ledger, record) for record, _ in cases] == [expected for _, expected in cases]


def test_tag_rules(consortium, ledger):
    def create_tag(name, round_number, fingerprint_round=None):
        fingerprint = create_digest("model", fingerprint_round or round_number)
        return formats.TagModel("default", name, round_number, fingerprint)

    for _ in range(2):
        consortium.run_round(ledger)
    commit_changes(consortium, ledger, create_tag("v1", 1))
    rollback = formats.RollBack(1, create_digest("model", 1))
    cases = [
        ([create_tag("v2", 2), create_tag("other", 1)], "valid"),
        ([create_tag("V1", 2)], "conflict"),
        ([create_tag("v2", 1), create_tag("v2", 2)], "conflict"),
        ([create_tag("v2", 3)], "not_found"),
        ([create_tag("v2", 2, 1)], "not_found"),
        ([create_tag("v2", 2), rollback], "not_found"),
        ([replace(create_tag("v2", 2), task="other")], "not_found"),
    ]
    outcomes = [get_proposal_outcome(consortium, ledger, *changes) for changes, _ in cases]
    assert outcomes == [expected for _, expected in cases]


def test_pages_do_not_depend_on_later_records(consortium, ledger, monkeypatch):
    def read_pages():
        return (
            round_pages.read_models(ledger, ModelsQuery(0, 9), record_count),
            round_pages.read_evaluations(ledger, EvaluationsQuery(0, 9), record_count),
        )

    monkeypatch.setattr(round_pages, "EVALUATION_PAGE_SIZE", 2)
    for _ in range(2):
        consortium.run_round(ledger)
    consortium.commit(
        ledger, *(consortium.create_evaluation(ledger.head, number, MEMBERS[2]) for number in range(3))
    )
    record_count = ledger.head.state.record_count
    models, (entries, round_count) = pages = read_pages()
    assert [item.close_time_ms for item in models] == [
        None,
        FIRST_CLOSE_MS + 600_000,
        FIRST_CLOSE_MS + 1_200_000,
    ]
    assert ([item.evaluation.round_number for item in entries], round_count) == ([0, 1], 2)
    consortium.run_round(ledger)
    consortium.commit(ledger, *(consortium.create_evaluation(ledger.head, 0, name) for name in MEMBERS[:2]))
    assert read_pages() == pages
