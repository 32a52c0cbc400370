"""A receiver restores abridged measurements exactly, or drops them."""

import pytest
from msgspec.structs import replace

from fedvault.coordination.previews import PreviewStore, abridge_measurements
from fedvault.formats.aggregator_requests import (
    InputMeasurement,
    PartitionAttestation,
    PartitionReport,
    RoundReport,
)
from tests.support.coordinated_round import Round

PROJECTIONS = [index.to_bytes(1024) for index in range(1, 101)]


class Reports:
    """A committee's view, and a partition's report with four projections and one verdict."""

    def __init__(self):
        current = Round(privacy="masked")
        self.sender, self.other = current.committee[:2]
        self.view, self.store = current.coordinators[self.sender].view, PreviewStore()
        measurements = [
            InputMeasurement("corrupt_payload"),
            *(InputMeasurement(None, (), item) for item in PROJECTIONS[:4]),
        ]
        rows = self.view.encode_measurements(dict(zip(self.view.members, measurements, strict=True)))
        self.complete = PartitionReport(0, 1, PartitionAttestation(rows, bytes(64)), {}, None)

    def deliver(self, partitions=(), previews=(), sender=None):
        report = RoundReport(1, 0, tuple(partitions), previews=tuple(previews))
        return self.store.restore_report(self.view, sender or self.sender, report).partitions

    def abridge(self, previewed=PROJECTIONS):
        return abridge_measurements(self.view, self.complete, previewed)


@pytest.mark.parametrize("preview_count", [0, 3, 4])
def test_previewed_projections_are_restored(preview_count):
    reports, previews = Reports(), PROJECTIONS[:preview_count]
    abridged = reports.abridge(previews)
    assert len(abridged.measurements.rows) < 1024 * (4 - preview_count) + 300
    reports.deliver(previews=previews[:1])
    assert reports.deliver([abridged], previews[1:]) == (reports.complete,)


def test_measurements_without_the_senders_own_previews_are_dropped():
    reports = Reports()
    reports.deliver(previews=PROJECTIONS[:4], sender=reports.other)
    assert reports.deliver([reports.abridge()], PROJECTIONS[:3])[0].measurements is None


def test_malformed_measurements_are_dropped():
    reports = Reports()
    malformed = replace(reports.complete, measurements=PartitionAttestation(bytes(40), bytes(64)))
    assert reports.deliver([malformed])[0].measurements is None


def test_rows_with_more_digests_than_trainers_are_dropped():
    reports = Reports()
    attestation = reports.abridge().measurements
    entries = reports.view.decode_measurements(attestation.rows)
    rows = reports.view.replace_measurements(attestation.rows, [*entries, entries[-1]])
    oversized = replace(reports.complete, measurements=replace(attestation, rows=rows))
    assert reports.deliver([oversized], PROJECTIONS[:4])[0].measurements is None


@pytest.mark.parametrize(("extra_count", "is_restored"), [(6, True), (7, False)])
def test_sender_can_store_two_previews_for_each_trainer_and_partition(extra_count, is_restored):
    reports = Reports()
    reports.deliver(previews=PROJECTIONS[-extra_count:])
    assert (reports.deliver([reports.abridge()], PROJECTIONS[:4]) == (reports.complete,)) == is_restored
