"""The reports of one partition's committee, and what the threshold of them agrees on."""

from collections import Counter
from collections.abc import Hashable, Iterable, Mapping, Sequence
from functools import cached_property
from typing import TypeVar

from fedvault.aggregation.partitions import Machine, Partition
from fedvault.formats.aggregator_requests import InputMeasurement, PartitionAttestation, PartitionReport

T = TypeVar("T", bound=Hashable)


class Tally:
    """An immutable count for the inputs `members`. The threshold includes a correct aggregator."""

    def __init__(
        self,
        partition: Partition,
        threshold: int,
        members: Sequence[str],
        reports: Mapping[Machine, PartitionReport],
    ) -> None:
        self._threshold, self._members = threshold, members
        # A committee has one machine of each of its organizations.
        self.reports = {item.organization: reports[item] for item in partition.committee if item in reports}

    def _find_agreed(self, values: Iterable[T]) -> T | None:
        return next((value for value, count in Counter(values).items() if count >= self._threshold), None)

    @cached_property
    def measurements_by_sender(self) -> dict[str, tuple[InputMeasurement, ...]]:
        """The measurements, in the order of `members`, of each organization that has reported them all."""
        return {
            sender: tuple(report.measurements[member] for member in self._members)
            for sender, report in self.reports.items()
            if all(member in report.measurements for member in self._members)
        }

    @cached_property
    def measurements(self) -> tuple[InputMeasurement, ...] | None:
        return self._find_agreed(self.measurements_by_sender.values()) if self._members else ()

    @cached_property
    def attestations(self) -> dict[str, PartitionAttestation]:
        return {sender: report.attestation for sender, report in self.reports.items() if report.attestation}

    @cached_property
    def rows(self) -> bytes | None:
        return self._find_agreed(item.rows for item in self.attestations.values())

    @cached_property
    def has_conflict(self) -> bool:
        return len({item.rows for item in self.attestations.values()}) > 1

    @cached_property
    def disputed_inputs(self) -> set[str]:
        """The inputs that some machine cannot read."""
        return {member for report in self.reports.values() for member in report.unreadable} & set(
            self._members
        )
