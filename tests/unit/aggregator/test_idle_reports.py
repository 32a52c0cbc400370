"""A report that nobody can check adds one aggregator to a stalled round's committees for each timeout."""

from fedvault.formats.requests import ReportAbsence
from fedvault.services.validator.absences import IDLE_TIMEOUT_SECONDS, IdleReports
from tests.support.clock import ManualClock


def test_each_reporter_gets_one_absence_for_each_timeout_of_a_round():
    clock = ManualClock()
    reports = IdleReports(clock.read_time)

    def list_accepted(reporter, round_number, names):
        return [name for name in names if reports.add_report(reporter, ReportAbsence(round_number, name))]

    assert list_accepted("liar", 1, "abc") == list_accepted("correct", 1, "c") == []
    clock.now += IDLE_TIMEOUT_SECONDS
    assert (list_accepted("liar", 1, "cba"), list_accepted("correct", 1, "c")) == (["a"], ["c"])
    clock.now += IDLE_TIMEOUT_SECONDS
    assert list_accepted("liar", 1, "abc") == ["a", "b"]
    assert list_accepted("liar", 2, "abc") == []
