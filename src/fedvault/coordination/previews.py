"""Sending a masked round's projections early, so that the final report is short (journal/2092).

A partition's measurements have 1 kB for each input. A report *abridges* them: it has the digest of each
projection that an earlier report has previewed. The receiver restores the signed rows, or else drops them and
waits for the unabridged repetition. So a lost or false preview costs only time.
"""

from collections import defaultdict
from collections.abc import Callable, Container
from contextlib import suppress

from blake3 import blake3
from msgspec.structs import replace

from fedvault.aggregation.partitions import Machine
from fedvault.coordination.view import RoundView
from fedvault.errors import InvalidInputError
from fedvault.formats.aggregator_requests import PartitionReport, RoundReport
from fedvault.formats.masking import PROJECTION_BYTES

# The previews that justify a report. The rest, with the digests, fits TCP's initial window of 14 kB.
MIN_PREVIEW_COUNT = 6


def _map_projections(
    view: RoundView, item: PartitionReport, convert: Callable[[bytes], bytes]
) -> PartitionReport:
    """The rows may be those of another input set than that of `view`."""
    if item.measurements is None:
        return item
    rows = item.measurements.rows
    converted = [
        replace(entry, projection=convert(entry.projection)) if entry.projection else entry
        for entry in view.decode_measurements(rows)
    ]
    return replace(
        item, measurements=replace(item.measurements, rows=view.replace_measurements(rows, converted))
    )


def abridge_measurements(
    view: RoundView, item: PartitionReport, previewed: Container[bytes]
) -> PartitionReport:
    return _map_projections(view, item, lambda value: blake3(value).digest() if value in previewed else value)


class PreviewStore:
    """The projections that each machine has previewed, by digest."""

    def __init__(self) -> None:
        self._projections: defaultdict[Machine, dict[bytes, bytes]] = defaultdict(dict)

    def _restore_measurements(
        self, view: RoundView, sender: Machine, item: PartitionReport
    ) -> PartitionReport:
        """A digest restores 32 times its size, so the rows may have only one entry for each trainer."""
        known, max_count = self._projections[sender], len(view.round_config.trainers)
        with suppress(InvalidInputError, KeyError):
            rows = item.measurements.rows if item.measurements else b""
            if (
                0 < len(rows) <= 2 * PROJECTION_BYTES * max_count
                and len(view.decode_measurements(rows)) <= max_count
            ):
                return _map_projections(
                    view, item, lambda value: value if len(value) == PROJECTION_BYTES else known[value]
                )
        return replace(item, measurements=None)

    def restore_report(self, view: RoundView, sender: Machine, report: RoundReport) -> RoundReport:
        """Return `report` with only the sender's partitions, and without a digest."""
        entitled = [item.slices for item in view.partitions if sender in item.committee]
        # A trainer has at most an announced and a certified statement.
        known, max_count = self._projections[sender], 2 * len(view.round_config.trainers) * len(entitled)
        known.update(
            (blake3(item).digest(), item) for item in report.previews[: max(max_count - len(known), 0)]
        )
        by_slices = {range(item.first_slice, item.end_slice): item for item in report.partitions}
        partitions = (
            self._restore_measurements(view, sender, by_slices[key]) for key in entitled if key in by_slices
        )
        return replace(report, partitions=tuple(partitions), previews=())
