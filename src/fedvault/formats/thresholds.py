"""Quorum sizes, and the defaults of the parameters that follow a member count or a deadline."""

from collections.abc import Callable

# A slice's committee has 2 * threshold - 1 aggregators, so this threshold is a majority of every committee.
COMMITTEE_THRESHOLD = 3


def compute_fault_limit(validator_count: int) -> int:
    """Return f, the number of validators that may be down or lying."""
    return (validator_count - 1) // 3


def compute_quorum(validator_count: int) -> int:
    """Return q = n - f. Any two quorums share at least f + 1 validators."""
    return validator_count - compute_fault_limit(validator_count)


def compute_majority(count: int) -> int:
    return count // 2 + 1


def compute_min_threshold(aggregator_count: int) -> int:
    """Return the lowest `aggregator_threshold` from version 2, and the default with `members_aggregate`."""
    return min(compute_majority(aggregator_count), COMMITTEE_THRESHOLD)


def compute_default_grace(deadline_seconds: float) -> float:
    return deadline_seconds / 20


def compute_default_min_updates(member_count: int) -> int:
    """The faulty members are then fewer than half of any round's inputs.

    Suspensions can leave under 4 members, where f = 0. A model of one input would reveal that update.
    """
    return min(member_count, 2 * max(compute_fault_limit(member_count), 1) + 1)


def compute_min_masked_updates(participant_count: int) -> int:
    """Return max(3, 2g + 1). A sum then has two correct inputs or more besides g colluding participants'."""
    return max(3, 2 * compute_fault_limit(participant_count) + 1)


def scale_parameter(
    value: int, old_count: int, new_count: int, compute_default: Callable[[int], int], minimum: int
) -> int:
    """Return `value` for `new_count`. A default follows the count; another value only stays in its range."""
    scaled = compute_default(new_count) if value == compute_default(old_count) else value
    return max(min(scaled, new_count), minimum)
