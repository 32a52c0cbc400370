"""Which round a watch replays next, and what it signs."""

import pytest

from fedvault.audit.online.backlog import MAX_RETRY_SECONDS, Backlog
from fedvault.audit.online.watch import assess_report
from fedvault.audit.reports import ErasureReport, ExclusionReport, RoundReport


def take_rounds(backlog, end_round, count=100, now=0.0, failing=()):
    numbers = []
    while len(numbers) < count and (selection := backlog.select_round(end_round, now)):
        numbers.append(selection[1])
        backlog.record_attempt(selection[1], now, needs_retry=selection[1] in failing)
    return numbers


def test_first_run_takes_new_rounds_in_order_before_the_history():
    backlog = Backlog(2, 7, {})
    assert take_rounds(backlog, 7, count=2) == [6, 5]
    assert take_rounds(backlog, 10) == [7, 8, 9, 4, 3, 2]


@pytest.mark.parametrize(("first_round", "expected"), [(0, [0, 1, 2]), (2, [2]), (5, [])])
def test_new_task_starts_at_the_first_round(first_round, expected):
    assert take_rounds(Backlog(first_round, 0, {}), 3) == expected


def test_restart_leaves_no_gap_and_repeats_only_incomplete_rounds():
    backlog = Backlog(0, 9, {2: "confirmed", 3: "incomplete", 4: "disputed", 6: "confirmed"})
    assert take_rounds(backlog, 9) == [5, 7, 8, 3, 1, 0]


def test_failing_round_is_retried_with_backoff_and_delays_no_other():
    backlog, now, delays = Backlog(1, 2, {}), 0.0, []
    assert take_rounds(backlog, 4, failing=[1]) == [1, 2, 3]
    for end_round in range(5, 20):
        delays.append(backlog.next_retry_time - now)
        now = backlog.next_retry_time
        assert take_rounds(backlog, end_round, now=now, failing=[1]) == [end_round - 1, 1]
    assert delays[:3] == [2, 4, 8] and delays[-1] == MAX_RETRY_SECONDS
    assert take_rounds(backlog, 19, now=backlog.next_retry_time) == [1]
    assert take_rounds(backlog, 19, now=1e9) == []


@pytest.mark.parametrize(
    ("reason", "status", "expected"),
    [
        ("non_finite", "verified", ("confirmed", False, False)),
        ("unreadable", "attested", ("confirmed", False, False)),
        ("unreadable", "readable", ("incomplete", True, False)),
        ("corrupt_payload", "attested", ("incomplete", True, True)),
        ("non_finite", "erased", ("incomplete", True, False)),
    ],
)
def test_result_follows_from_the_exclusions(reason, status, expected):
    erased = [ErasureReport("north", "", 9, "", ["its exclusion"])] * (status == "erased")
    report = RoundReport(
        1, "model", "", "", 0, "mean", [], [ExclusionReport("north", reason, status)], [], erased=erased
    )
    finding = assess_report(report)
    assert (finding.result, "'north'" in finding.detail, finding.needs_retry) == expected
