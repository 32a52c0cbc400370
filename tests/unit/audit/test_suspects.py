"""The scores of `audit suspects`. tests/integrations/test_incident.py has them on trained updates."""

import numpy as np
import pytest

from fedvault.audit.suspects import SKETCH_ELEMENTS, rank_inputs, score_inputs, sketch_change

ELEMENT_COUNT = 3 * SKETCH_ELEMENTS + 5


def create_changes(count=8):
    """Return changes with a common part, which has a nonzero mean, and an own part of the same length."""
    generator = np.random.default_rng(0)
    return list(np.abs(generator.normal(size=ELEMENT_COUNT)) + generator.normal(size=(count, ELEMENT_COUNT)))


def rank_changes(changes, sizes=None, previous=()):
    parent = np.ones(ELEMENT_COUNT, np.float32)
    sketches = {index: sketch_change(parent, parent + item, b"seed") for index, item in enumerate(changes)}
    return rank_inputs({1: score_inputs(1, sketches, sizes or [1] * len(changes), previous)})


def test_sketches_give_the_norms_and_agreements_of_the_whole_changes():
    changes = create_changes()
    directions = changes / np.linalg.norm(changes, axis=1, keepdims=True)
    report = rank_changes(changes)
    assert (report.suspects, len(report.others)) == ([], len(changes))
    for item in report.others:
        others = np.delete(directions, item.member, 0).sum(0)
        assert item.agreement == pytest.approx(
            directions[item.member] @ others / np.linalg.norm(others), abs=0.02
        )
        assert item.norm == pytest.approx(np.linalg.norm(changes[item.member]))


@pytest.mark.parametrize(("factor", "poisoned_count"), [(-1, 1), (1.7, 1), (-1, 3), (-100, 3)])
def test_only_the_opposed_or_long_changes_are_suspects(factor, poisoned_count):
    changes = create_changes()
    changes[:poisoned_count] = [factor * item for item in changes[:poisoned_count]]
    assert {item.member for item in rank_changes(changes).suspects} == set(range(poisoned_count))


def test_long_change_of_a_large_member_is_no_suspect():
    changes = create_changes()
    changes[0] *= 5
    assert rank_changes(changes, [10] + [1] * 7).suspects == []


def test_member_among_unequal_ones_is_a_suspect_when_its_own_norm_jumps():
    changes = [factor * item for factor, item in enumerate(create_changes(), 1)]
    previous = rank_changes(changes).others
    changes[2] *= 1.7
    assert rank_changes(changes).suspects == []
    assert [item.member for item in rank_changes(changes, previous=previous).suspects] == [2]


def test_round_with_two_changed_inputs_is_skipped():
    report = rank_changes([*create_changes(2), np.zeros(ELEMENT_COUNT)])
    assert (report.suspects, report.others, report.skipped_rounds) == ([], [], [1])
