"""The slow machines that leave their partitions of masked rounds to the standbys (journal/2544).

A machine reports only its own resignation, so a liar gains nothing over being down. It stays in its
committees as their last standby, and reads after the timeouts like any other.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass, field, replace

from fedvault.aggregation.partitions import Machine, Partition

# A resignation also covers this many later rounds. In the next one, the machine shows its speed again.
RESIGNED_ROUND_COUNT = 4


@dataclass(slots=True)
class Resignations:
    """The last round of each machine's resignation. One object lasts for all rounds of a task."""

    last_rounds: dict[Machine, int] = field(default_factory=dict)

    def add_report(self, machine: Machine, round_number: int, last_round: int) -> None:
        """No report shortens a resignation, so a machine changes the committees at most once in a round."""
        last_round = min(last_round, round_number + RESIGNED_ROUND_COUNT)
        self.last_rounds[machine] = max(self.last_rounds.get(machine, 0), last_round)

    def list_machines(self, round_number: int) -> frozenset[Machine]:
        return frozenset(key for key, number in self.last_rounds.items() if 0 < round_number <= number)


def reorder_committees(
    partitions: Sequence[Partition], resigned: Collection[Machine], size: int
) -> tuple[Partition, ...]:
    """Move the `resigned` machines behind the others among each committee's first `size`."""
    return tuple(
        item
        if not any(machine in resigned for machine in item.committee)
        else replace(
            item,
            committee=(*sorted(item.committee[:size], key=resigned.__contains__), *item.committee[size:]),
        )
        for item in partitions
    )
