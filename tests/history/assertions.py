"""The assertion with which a test ends a run."""

from tests.history.payloads import PayloadStore
from tests.history.promises import check_history
from tests.history.records import read_history
from tests.history.report import format_report


def assert_promises_hold(history_directory):
    """Return the history's events."""
    events = read_history(history_directory)
    violations = check_history(events, PayloadStore(history_directory))
    assert not any(violations.values()), format_report(events, violations)
    return events
