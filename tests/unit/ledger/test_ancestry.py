"""The revoked inputs, rollbacks and disputes in a model's ancestry."""

import random

import pytest

from fedvault.formats.audits import Dispute
from fedvault.formats.round_ids import TaskRound
from fedvault.formats.state import RevocationEntry, RollbackEntry, RoundState, State
from fedvault.ledger.training.ancestry import MAX_DESCRIBED_INPUTS, iterate_revoked_inputs, trace_ancestry

FINGERPRINT = bytes(32)
UPDATE = ("north", FINGERPRINT)


def create_state(*rollbacks, disputes=()):
    current = RoundState(100, bytes(32), None, 0)
    return State(0, 1000, bytes(32), current, all_rollbacks=rollbacks, disputes=disputes)


def create_chain(*kinds, round_id=2, member="north"):
    """Return entries at the ledger indexes 50, 51, ..., newest first."""
    entries = enumerate(kinds, 50)
    return [RevocationEntry(index, member, FINGERPRINT, None, round_id, kind, "") for index, kind in entries][
        ::-1
    ]


@pytest.mark.parametrize("seed", range(20))
def test_ancestry_has_exactly_the_models_on_the_path_to_model_0(seed):
    generator, rollbacks, ancestors, current = random.Random(seed), [], {0: {0}}, 0
    for number in range(1, 30):
        if generator.random() < 0.3:
            current = generator.choice(list(ancestors))
            rollbacks.append(RollbackEntry(100 + number, number, current))
        else:
            ancestors[number], current = ancestors[current] | {number}, number
    for number, expected in ancestors.items():
        ancestry = trace_ancestry(create_state(*rollbacks), number)
        assert set(filter(ancestry.has_round, ancestors)) == expected


@pytest.mark.parametrize(
    ("kinds", "input_rounds", "expected"),
    [
        (["revocation"], {UPDATE: 2}, [(2, 50, False, True)]),
        (["revocation"], {UPDATE: 3}, [(3, 50, False, True)]),
        (["revocation"], {UPDATE: None}, []),
        (["revocation"], {}, [(2, 50, False, False)]),
        (["revocation", "erasure"], {UPDATE: 2}, [(2, 50, True, True)]),
        (["revocation", "annulment"], {UPDATE: 2}, []),
        (["revocation", "annulment", "revocation", "revocation"], {UPDATE: 2}, [(2, 52, False, True)]),
    ],
)
def test_revoked_input_needs_a_standing_revocation_and_a_model_that_used_it(kinds, input_rounds, expected):
    inputs = iterate_revoked_inputs(create_chain(*kinds), input_rounds)
    assert [
        (item.round_number, item.ledger_index, item.is_erased, item.is_proven) for item in inputs
    ] == expected


@pytest.mark.parametrize(
    ("round_id", "expected_count"), [(1, 0), (2, 1), (3, 1), (5, 0), (TaskRound("second", 3), 0)]
)
def test_revoked_input_affects_only_the_descendants_of_its_model(round_id, expected_count):
    inputs = iterate_revoked_inputs(create_chain("revocation"), {UPDATE: 2})
    ancestry = trace_ancestry(create_state(RollbackEntry(60, 4, 1)), round_id, inputs)
    assert len(ancestry.revoked_inputs) == expected_count


def test_warnings_name_every_kind_and_count_the_inputs_that_they_omit():
    members = [f"member-{index}" for index in range(MAX_DESCRIBED_INPUTS + 3)]
    chain = [entry for member in members for entry in create_chain("erasure", member=member)]
    inputs = iterate_revoked_inputs(chain, {(member, FINGERPRINT): 2 for member in members})
    state = create_state(RollbackEntry(60, 4, 1), disputes=(Dispute("default", "auditor-0", 1, 1),))
    warnings = trace_ancestry(state, 3, inputs).list_warnings()
    assert warnings[:2] + warnings[-2:] == [
        "it was rolled back at ledger index 60",
        "it contains the update of member-0 in round 2, which was revoked at ledger index 50 and is erased",
        "its ancestry has 3 more revoked updates",
        "it may be wrong: the auditor auditor-0 disputes round 1",
    ]


@pytest.mark.parametrize(("origin", "expected"), [(1, (0, ())), (3, (1, (3,)))])
def test_task_inherits_the_ancestry_of_the_model_that_it_started_from(origin, expected):
    inputs = iterate_revoked_inputs(create_chain("revocation"), {UPDATE: 2})
    origins = {"third": TaskRound("second", 7), "second": origin}
    ancestry = trace_ancestry(create_state(RollbackEntry(60, 4, 1)), TaskRound("third", 1), inputs, origins)
    assert (len(ancestry.revoked_inputs), ancestry.abandoned_origins) == expected
