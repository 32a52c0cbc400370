"""When a machine sends its report to each receiver."""

import math
from collections import defaultdict
from dataclasses import dataclass

from msgspec.structs import replace

from fedvault.aggregation.partitions import Machine
from fedvault.coordination.timers import Timers
from fedvault.coordination.view import RoundView
from fedvault.formats.aggregator_requests import RoundReport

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

    @property
    def resend_time(self) -> float:
        delay = (self.send_time - self.change_time) / 2
        return self.send_time + min(max(delay, MIN_RESEND_SECONDS), MAX_RESEND_SECONDS)


def _select_parts(view: RoundView, report: RoundReport, receiver: Machine) -> RoundReport:
    partitions = tuple(report.partitions[index] for index in view.audiences[receiver] if view.is_final)
    count = report.measured_count if receiver in view.neighbors else 0
    if receiver in view.first_committee:
        return replace(report, partitions=partitions, measured_count=count)
    return RoundReport(report.round_id, report.machine_index, partitions, measured_count=count)


def _omit_known_measurements(report: RoundReport, previous: RoundReport | None) -> RoundReport:
    known = {item.measurements for item in previous.partitions} if previous else set()
    partitions = (
        replace(item, measurements=None) if item.measurements in known else item for item in report.partitions
    )
    return replace(report, partitions=tuple(partitions))


class Outbox:
    """The latest report for each receiver. Until the round's inputs are final, only progress is sent."""

    def __init__(self) -> None:
        self._receivers: defaultdict[Machine, _Receiver] = defaultdict(_Receiver)
        self._source: tuple[RoundView, RoundReport] | None = None

    def observe_restart(self, sender: Machine) -> None:
        """Shorten the delay to MIN_RESEND_SECONDS, which also limits what a false restart causes."""
        if receiver := self._receivers.get(sender):
            receiver.change_time = receiver.send_time

    def select_reports(
        self, view: RoundView, report: RoundReport, timers: Timers
    ) -> list[tuple[Machine, RoundReport]]:
        """Return what to send now of `report`, which has all own partitions."""
        if not view.has_begun:
            return []
        reports, is_changed = [], self._source != (view, report)
        self._source = view, report
        for machine in view.audiences:
            if machine == view.machine or not (view.is_final or machine in view.neighbors):
                continue
            receiver = self._receivers[machine]
            previous = receiver.report
            current = _select_parts(view, report, machine) if is_changed or not previous else previous
            if current != previous:
                receiver.report, receiver.change_time, receiver.send_time = current, timers.now, timers.now
                is_known = timers.now < receiver.complete_time + MAX_RESEND_SECONDS
                reports.append((machine, _omit_known_measurements(current, previous if is_known else None)))
                if reports[-1][1] == current:
                    receiver.complete_time = timers.now
            elif view.is_final and timers.now >= receiver.resend_time:
                receiver.send_time = receiver.complete_time = timers.now
                reports.append((machine, current))
            if view.is_final:
                timers.has_reached(receiver.resend_time)
        return reports
