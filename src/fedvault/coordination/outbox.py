"""When a machine sends its report to each receiver."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from msgspec.structs import replace

from fedvault.aggregation.partitions import Machine
from fedvault.coordination.inputs import InputTable
from fedvault.coordination.previews import MIN_PREVIEW_COUNT, abridge_measurements
from fedvault.coordination.timers import Timers
from fedvault.coordination.view import RoundView
from fedvault.formats.aggregator_requests import PartitionReport, RoundReport

# A report can be lost, and a peer that has restarted has forgotten it. So it is repeated after half the time
# since the latest change, within these bounds.
MIN_RESEND_SECONDS, MAX_RESEND_SECONDS = 1.0, 8.0


@dataclass(slots=True)
class _Receiver:
    report: RoundReport | None = None
    change_time: float = -math.inf
    send_time: float = -math.inf
    # When a report last omitted nothing. A liar can change a forwarded proof so often that none is repeated.
    complete_time: float = -math.inf
    # The projections that it has been sent, and how many of each partition's those are.
    previewed: set[bytes] = field(default_factory=set)
    preview_counts: dict[range, int] = field(default_factory=dict)

    @property
    def resend_time(self) -> float:
        delay = (self.send_time - self.change_time) / 2
        return self.send_time + min(max(delay, MIN_RESEND_SECONDS), MAX_RESEND_SECONDS)


def _create_short_report(
    report: RoundReport, partitions: tuple[PartitionReport, ...], count: int
) -> RoundReport:
    return RoundReport(
        report.round_id,
        report.machine_index,
        partitions,
        measured_count=count,
        last_resigned_round=report.last_resigned_round,
    )


def _select_parts(view: RoundView, report: RoundReport, receiver: Machine) -> RoundReport:
    partitions = tuple(report.partitions[index] for index in view.audiences[receiver] if view.is_final)
    count = report.measured_count if receiver in view.neighbors else 0
    if receiver in view.first_committee:
        return replace(report, partitions=partitions, measured_count=count)
    return _create_short_report(report, partitions, count)


def _omit_known_measurements(report: RoundReport, previous: RoundReport | None) -> RoundReport:
    known = {item.measurements for item in previous.partitions} if previous else set()
    partitions = (
        replace(item, measurements=None) if item.measurements in known else item for item in report.partitions
    )
    return replace(report, partitions=tuple(partitions))


def _take_previews(
    view: RoundView, inputs: InputTable, machine: Machine, receiver: _Receiver, min_count: int
) -> tuple[bytes, ...]:
    """Return the unsent projections and mark them as sent, if there are at least `min_count`."""
    partitions = (view.own_partitions[index].slices for index in view.audiences[machine])
    projections = {slices: inputs.get_partition(slices).projections for slices in partitions}
    previews = tuple(
        item
        for slices, items in projections.items()
        for item in items[receiver.preview_counts.get(slices, 0) :]
    )
    if len(previews) < min_count:
        return ()
    receiver.previewed.update(previews)
    receiver.preview_counts.update((slices, len(items)) for slices, items in projections.items())
    return previews


def abridge_report(
    view: RoundView, report: RoundReport, previous: RoundReport | None, receiver: _Receiver
) -> RoundReport:
    """A repetition is unabridged, because the receiver may lack a preview, unless the round is decided."""
    repeated = (
        {item.measurements for item in previous.partitions} if previous and not view.state.decision else set()
    )
    partitions = (
        item if item.measurements in repeated else abridge_measurements(view, item, receiver.previewed)
        for item in report.partitions
    )
    return replace(report, partitions=tuple(partitions))


class Outbox:
    """The latest report for each receiver. Until the round's inputs are final, only progress is sent.

    In a masked round, that includes the previews.
    """

    def __init__(self) -> None:
        self._receivers: defaultdict[Machine, _Receiver] = defaultdict(_Receiver)
        self._source: tuple[RoundView, RoundReport] | None = None
        self._has_sent_resignation = False

    def observe_restart(self, sender: Machine) -> None:
        """Shorten the delay to MIN_RESEND_SECONDS, which also limits what a false restart causes."""
        if receiver := self._receivers.get(sender):
            receiver.change_time = receiver.send_time

    def _select_report(
        self, view: RoundView, current: RoundReport, receiver: _Receiver, now: float
    ) -> RoundReport | None:
        if current != (previous := receiver.report):
            receiver.report, receiver.change_time, receiver.send_time = current, now, now
            is_known = now < receiver.complete_time + MAX_RESEND_SECONDS
            report = _omit_known_measurements(current, previous if is_known else None)
            if report == current:
                receiver.complete_time = now
            return report
        if view.is_final and now >= receiver.resend_time:
            receiver.send_time = receiver.complete_time = now
            return current
        return None

    def select_reports(
        self, view: RoundView, report: RoundReport, inputs: InputTable, timers: Timers
    ) -> list[tuple[Machine, RoundReport]]:
        """Return what to send now of `report`, which has all own partitions."""
        if not view.has_begun:
            return []
        reports, is_changed = [], self._source != (view, report)
        self._source = view, report
        # The other machines only avoid this one's nodes, so they get it once in each round.
        if report.last_resigned_round and not self._has_sent_resignation:
            self._has_sent_resignation, notice = True, _create_short_report(report, (), 0)
            reports += [(machine, notice) for machine in sorted(view.machines - view.audiences.keys())]
        for machine in view.audiences:
            if machine == view.machine or not (view.is_final or view.is_masked or machine in view.neighbors):
                continue
            receiver = self._receivers[machine]
            previous = receiver.report
            current = _select_parts(view, report, machine) if is_changed or not previous else previous
            selected = self._select_report(view, current, receiver, timers.now)
            if view.is_masked:
                # A report replaces the last one, so previews travel with the current one.
                if previews := _take_previews(
                    view, inputs, machine, receiver, 1 if selected else MIN_PREVIEW_COUNT
                ):
                    selected = replace(
                        selected or _omit_known_measurements(current, previous), previews=previews
                    )
                selected = selected and abridge_report(view, selected, previous, receiver)
            if selected:
                reports.append((machine, selected))
            if view.is_final:
                timers.has_reached(receiver.resend_time)
        return reports
