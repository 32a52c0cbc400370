import time
from datetime import datetime

import pytest

from fedvault.errors import InvalidInputError
from fedvault.runtime.dates import format_time, parse_date

NOW = datetime.fromisoformat("2027-06-15T23:30:00Z").timestamp()


@pytest.fixture(autouse=True)
def distant_host_zone(monkeypatch):
    with monkeypatch.context() as context:
        context.setenv("TZ", "XYZ-11")
        time.tzset()
        yield
    time.tzset()


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("2027-03-03 14:30", "2027-03-03T14:30Z"),
        ("2027-03-03T14:30:15Z", "2027-03-03T14:30:15Z"),
        ("2027-03-03T14:30:15.250+01:00", "2027-03-03T13:30:15.25Z"),
        ("2027-03-03T14:30:15.250000-0530", "2027-03-03T20:00:15.25Z"),
        ("2027-03-03 14:30-05", "2027-03-03T19:30Z"),
        ("2027-03-03 14:30 UTC+2", "2027-03-03T12:30Z"),
        ("2027/3/3 9:05 GMT", "2027-03-03T09:05Z"),
        ("  3  MARCH 2027, 14:30 ", "2027-03-03T14:30Z"),
        ("March 3rd, 2027 at 2:30 PM", "2027-03-03T14:30Z"),
        ("3 Mar 2027 12am", "2027-03-03T00:00Z"),
        ("3 Mar 2027 12 pm America/New_York", "2027-03-03T17:00Z"),
        ("2027-07-03 14:30 europe/berlin", "2027-07-03T12:30Z"),
        ("yesterday 8:00", "2027-06-14T08:00Z"),
        ("1804084200", "2027-03-03T14:30Z"),
        ("now", "2027-06-15T23:30Z"),
    ],
)
def test_date_with_a_time_is_one_second_or_one_instant(text, expected):
    start = datetime.fromisoformat(expected)
    is_instant = start.microsecond or text in ("1804084200", "now")
    end = start if is_instant else start.replace(microsecond=999_999)
    assert parse_date(text, NOW) == (start.timestamp(), end.timestamp())


@pytest.mark.parametrize(
    ("text", "expected_start", "expected_hours"),
    [
        ("2027-03-03", "2027-03-03T00:00Z", 24),
        ("20270303", "2027-03-03T00:00Z", 24),
        ("3 March", "2027-03-03T00:00Z", 24),
        ("3rd of March 2027", "2027-03-03T00:00Z", 24),
        ("3 Oct", "2026-10-03T00:00Z", 24),
        ("3 Sept", "2026-09-03T00:00Z", 24),
        ("3 August", "2026-08-03T00:00Z", 24),
        ("29 Feb", "2024-02-29T00:00Z", 24),
        ("03-Mar-2027 +01:00", "2027-03-02T23:00Z", 24),
        ("2027-03-28 Europe/Berlin", "2027-03-27T23:00Z", 23),
        ("today", "2027-06-15T00:00Z", 24),
        ("today Asia/Tokyo", "2027-06-15T15:00Z", 24),
    ],
)
def test_date_without_a_time_is_the_whole_day(text, expected_start, expected_hours):
    start, end = parse_date(text, NOW)
    assert start == datetime.fromisoformat(expected_start).timestamp()
    assert 0 < start + 3600 * expected_hours - end < 0.001


@pytest.mark.parametrize(
    ("text", "expected_phrase"),
    [
        ("03/04/2027", "order of day and month"),
        ("3.4.27", "order of day and month"),
        ("3/4", "order of day and month"),
        ("2027-03-03 14:30 CST", "several time zones"),
        ("2027-03-03 2 pm CEST", "several time zones"),
        ("2027-10-31 02:30 Europe/Berlin", "skips or repeats"),
        ("2027-03-28 02:30 Europe/Berlin", "skips or repeats"),
        ("2027-03-03 Europe/Nowhere", "no time zone"),
        ("2027-03-03 America/Argentina", "no time zone"),
        ("2027-02-30", "expected a form"),
        ("2027-03-03 25:00", "hour"),
        ("2027-03-03 14 pm", "hour"),
        ("0001-01-01", "year"),
        ("March 2027", "expected a form"),
        ("2027", "expected a form"),
        ("202733", "expected a form"),
        ("", "expected a form"),
        ("nan", "expected a form"),
        ("1" * 1000, "1000 characters"),
    ],
)
def test_ambiguous_or_invalid_date_is_refused(text, expected_phrase):
    with pytest.raises(InvalidInputError, match=expected_phrase):
        parse_date(text, NOW)


@pytest.mark.parametrize("fraction", [0, 0.4, 0.999])
def test_formatted_time_parses_back_to_a_period_that_includes_it(fraction):
    assert format_time(NOW + fraction) == "2027-06-15 23:30:00 UTC"
    start, end = parse_date(format_time(NOW + fraction), 0)
    assert NOW == start <= NOW + fraction <= end < NOW + 1
