"""When a closed round's committees grow. Each aggregator and validator has a timer (journal/542)."""

from fedvault.aggregation.partitions import can_committees_grow, compute_overdue_seconds
from fedvault.formats.config import Config
from fedvault.formats.genesis import Genesis
from fedvault.formats.requests import ReportOverdue
from fedvault.formats.state import State


def _create_next_report(state: State) -> ReportOverdue:
    return ReportOverdue(state.round.round_id, state.overdue_count + 1)


class OverdueTimer:
    """The time since each task's round closed, or since its latest `overdue` record.

    A restart resets it, so an outage of the whole consortium grows no committee.
    """

    def __init__(self, genesis: Genesis) -> None:
        self._genesis, self._start_times = genesis, dict[ReportOverdue, float]()

    def observe_state(self, state: State, now: float) -> None:
        reports = (_create_next_report(item) for item in state.list_tasks() if item.round.phase == "closed")
        self._start_times = {report: self._start_times.get(report, now) for report in reports}

    def find_due_report(self, state: State, config: Config, now: float) -> ReportOverdue | None:
        """`state` and `config` select the task."""
        report = _create_next_report(state)
        is_due = (
            report in self._start_times
            and can_committees_grow(config, state.overdue_count)
            and now >= self._start_times[report] + compute_overdue_seconds(self._genesis, config)
        )
        return report if is_due else None
