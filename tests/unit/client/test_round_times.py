"""The closes around a time when clocks were wrong, and a validator's commit times."""

import time

import pytest
from msgspec.structs import astuple

from fedvault.formats.requests import CommitTimeQuery
from fedvault.formats.state import RoundState, State
from fedvault.services.validator.round_times import COMMIT_TIMES_NAME, CommitTimes, find_close_bracket

CORRECT = {1: 100, 2: 200, 3: 300, 5: 500, 6: 600}
SLOW, FAST = CORRECT | {5: 150}, CORRECT | {2: 550}


@pytest.mark.parametrize(
    ("times", "time_ms", "expected"),
    [
        ({}, 0, (None, None, False)),
        (CORRECT, 99, (None, 1, False)),
        (CORRECT, 300, (3, 5, False)),
        (CORRECT, 700, (6, None, False)),
        (SLOW, 99, (None, 1, False)),
        (SLOW, 160, (1, 6, True)),
        (SLOW, 400, (1, 6, True)),
        (SLOW, 600, (6, None, False)),
        (FAST, 250, (1, 6, True)),
        (FAST, 520, (1, 6, True)),
    ],
)
def test_bracket_has_no_close_that_is_out_of_order(times, time_ms, expected):
    assert astuple(find_close_bracket(times, time_ms)) == expected


def test_commit_times_survive_a_restart_and_a_partial_entry(tmp_path, monkeypatch):
    for round_number in (1, 2):
        monkeypatch.setattr(time, "time_ns", lambda seconds=round_number: seconds * 10**9)
        state = State(0, 10 * round_number, bytes(32), RoundState(round_number, bytes(32), None, 0))
        CommitTimes(tmp_path).record_commit(state)
        with (tmp_path / COMMIT_TIMES_NAME).open("ab") as file:
            file.write(b"\xff" * 5)
    expected = {
        (9, 0, 1000): True,
        (9, 0, 999): False,
        (9, 1001, 9000): False,
        (10, 0, 1999): False,
        (10, 0, 2000): True,
        (20, 0, 9000): False,
    }
    times = CommitTimes(tmp_path)
    assert {fields: times.is_committed_within(CommitTimeQuery(*fields)) for fields in expected} == expected
