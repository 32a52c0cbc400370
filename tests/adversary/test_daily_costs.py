"""docs/limits.md states what one member can make the others spend in a day."""

import pytest

from fedvault.formats.blobs import BlobHeader
from fedvault.ledger import budgets
from fedvault.ledger.config_rules import MAX_ORGANIZATION_NAME_LENGTH
from tests.adversary.costs import (
    ROUNDS_PER_DAY,
    compute_disk_costs,
    compute_memory_costs,
    read_documented_costs,
)
from tests.adversary.expensive_member import CODE, MEMBER_COUNT, SPENT_BUDGETS, ExpensiveMember

LARGEST_HEADER = BlobHeader(2**31, "x" * MAX_ORGANIZATION_NAME_LENGTH, 2 * 60 * 10**6 + 2**16, CODE)
LEDGER_SUBJECTS = ("Ledger", "Ledger for relocations")


def test_documented_ledger_growth_bounds_the_most_expensive_days():
    assert {item for item in vars(budgets).values() if isinstance(item, budgets.Budget)} == SPENT_BUDGETS
    member, documented = ExpensiveMember(), read_documented_costs()
    for day_index in range(2):
        measured = member.run_rounds(ROUNDS_PER_DAY), ROUNDS_PER_DAY * member.relocate_last_round()
        for subject, byte_count in zip(LEDGER_SUBJECTS, measured, strict=True):
            bound = documented[subject][day_index]
            assert 0.8 * bound < byte_count <= bound, f"{subject}, day_index={day_index}"


def test_documented_disk_and_memory_follow_from_the_limits():
    first, both = (compute_disk_costs(LARGEST_HEADER, days * ROUNDS_PER_DAY) for days in (1, 2))
    expected = {subject: (first[subject], both[subject] - first[subject]) for subject in first}
    for role in ("validator", "storage", "aggregator"):
        for subject, byte_count in compute_memory_costs(role, LARGEST_HEADER, MEMBER_COUNT).items():
            expected[subject] = byte_count, byte_count
    documented = read_documented_costs()
    assert documented.keys() == {*expected, *LEDGER_SUBJECTS}
    for subject, byte_counts in expected.items():
        assert documented[subject] == pytest.approx(byte_counts, abs=5e6), subject
