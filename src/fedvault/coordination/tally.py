"""The reports of one partition's committee, and what the threshold of them agrees on."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property, partial

from fedvault.aggregation.partitions import Machine, Partition
from fedvault.coordination.view import RoundView
from fedvault.formats.aggregator_requests import AttestedRows, PartitionAttestation, PartitionReport
from fedvault.formats.encoding import Tag
from fedvault.formats.statements import MemberSignatures


@dataclass(frozen=True)
class Agreement:
    """One result of a partition: the `attestations` by organization, and the `forwarded` proofs.

    `collect_signatures(rows, signatures)` returns the threshold of the valid ones, or None.
    """

    threshold: int
    attestations: dict[str, PartitionAttestation]
    forwarded: list[AttestedRows]
    collect_signatures: Callable[[bytes, dict[str, bytes]], MemberSignatures | None]

    @cached_property
    def _counts(self) -> Counter[bytes]:
        return Counter(item.rows for item in self.attestations.values())

    @cached_property
    def _agreed_rows(self) -> bytes | None:
        return next((rows for rows, count in self._counts.items() if count >= self.threshold), None)

    def _iterate_signed_rows(self) -> Iterator[tuple[bytes, dict[str, bytes]]]:
        if self._agreed_rows:
            yield self._agreed_rows, {sender: item.signature for sender, item in self.attestations.items()}
        for proof in self.forwarded:
            yield proof.rows, {item.member: item.signature for item in proof.signatures}

    @cached_property
    def proof(self) -> AttestedRows | None:
        """The rows with the threshold of valid signatures, which every other machine accepts as well."""
        for rows, offered in self._iterate_signed_rows():
            if signatures := self.collect_signatures(rows, offered):
                return AttestedRows(rows, signatures)
        return None

    @cached_property
    def rows(self) -> bytes | None:
        return self._agreed_rows or (self.proof.rows if self.proof else None)

    @property
    def has_conflict(self) -> bool:
        return len(self._counts) > 1

    def count_attesters(self, machines: Iterable[Machine]) -> int:
        """Return how many of `machines` have sent the agreed rows."""
        items = (self.attestations.get(machine.organization) for machine in machines)
        return sum(item.rows == self.rows for item in items if item)


def _collect_signatures(
    view: RoundView, partition: Partition, tag: Tag, rows: bytes, offered: dict[str, bytes]
) -> MemberSignatures | None:
    if tag == Tag.PARTITION and not view.state.decision:
        return None
    create_claim = view.create_claim if tag == Tag.PARTITION else view.create_measurement_claim
    signatures = {member: offered.get(member) for member in partition.organizations}
    return view.collect_signatures(tag, create_claim(partition.slices, rows), signatures)


class Tally:
    """An immutable count for the inputs of `view`. The threshold includes a correct aggregator."""

    def __init__(
        self,
        partition: Partition,
        threshold: int,
        view: RoundView,
        reports: Mapping[Machine, PartitionReport],
    ) -> None:
        # A committee has one machine of each of its organizations.
        self.reports = {item.organization: reports[item] for item in partition.committee if item in reports}
        items, collect = self.reports.items(), partial(_collect_signatures, view, partition)
        measurements = {name: item.measurements for name, item in items}
        proofs = [item.measurement_proof for _, item in items]
        self.measurements = Agreement(
            threshold,
            {name: item for name, item in measurements.items() if item and view.has_inputs_of(item)},
            [item for item in proofs if item and view.has_inputs_of(item)],
            partial(collect, Tag.MEASUREMENTS),
        )
        self.model = Agreement(
            threshold,
            {name: item.attestation for name, item in items if item.attestation},
            [item.proof for _, item in items if item.proof],
            partial(collect, Tag.PARTITION),
        )
