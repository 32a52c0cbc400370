"""Dates as people type and read them. No result depends on the host's time zone."""

import re
import reprlib
from contextlib import suppress
from datetime import UTC, date, datetime, time, timedelta, timezone, tzinfo
from typing import NamedTuple, TypeAlias
from zoneinfo import ZoneInfo

from fedvault.errors import InvalidInputError

MAX_DATE_LENGTH = 100
MIN_YEAR, MAX_YEAR = 1971, 4999
MAX_UNIX_TIME = 10**11

_DAY_FORMATS = ("%Y %m %d", "%Y%m%d", "%d %B %Y", "%d %b %Y", "%B %d %Y", "%b %d %Y")
_UNIX_TIME_PATTERN = re.compile(r"@?[0-9]{9,11}(\.[0-9]+)?")
_ZONE_NAME_PATTERN = re.compile(r" \(?([A-Za-z]+/[A-Za-z0-9_/+-]+)\)?$")
# Without a preceding time or space, the day of 2027-03-03 would be an offset.
_OFFSET_PATTERN = re.compile(
    r"(?:(?: ?(?:utc|gmt) ?| |(?<=:[0-9]{2})|(?<=\.[0-9]{3})|(?<=\.[0-9]{6}))"
    r"([+-])([01]?[0-9])(?::?([0-5][0-9]))?| ?(?:utc|gmt|z))$"
)
_CLOCK_PATTERN = re.compile(
    r"(?:,? (?:at )?|(?<=[0-9])t)([0-9]{1,2})(?=:| ?[ap]m$)(?::([0-9]{2})(?::([0-9]{2})(\.[0-9]+)?)?)?"
    r" ?([ap]m)?$"
)
_EXPECTED_FORMS = (
    'expected a form like 2027-03-03, "3 March 2027 14:00" or "2027-03-03 2:30 pm Europe/Berlin"'
)

# Text for `parse_date`, a Unix time, a datetime with a time zone, or a day in UTC.
Date: TypeAlias = str | float | datetime | date


class Period(NamedTuple):
    """The first and the last Unix time of a day, or of the second that a time without a fraction names."""

    start: float
    end: float


def format_time(unix_time: float) -> str:
    """Return the time in UTC, in a form that `parse_date` accepts."""
    return datetime.fromtimestamp(unix_time, UTC).strftime("%Y-%m-%d %H:%M:%S UTC")


def _split_zone(text: str) -> tuple[str, tzinfo]:
    """Return `text` in lower case without its time zone, and that zone; by default UTC."""
    if match := _ZONE_NAME_PATTERN.search(text):
        for name in (match[1], match[1].title()):
            with suppress(KeyError, ValueError, OSError):
                return text[: match.start()].lower(), ZoneInfo(name)
        raise ValueError(f"this machine knows no time zone {match[1]!r}, expected one like Europe/Berlin")
    if match := _OFFSET_PATTERN.search(text := text.lower()):
        offset = timedelta(hours=int(match[2] or 0), minutes=int(match[3] or 0))
        return text[: match.start()], timezone(-offset if match[1] == "-" else offset)
    if match := re.search(r"[0-9m] (?!oct$|sept$)([a-z]{1,4}t)$", text):
        raise ValueError(
            f"an abbreviation such as {match[1].upper()} can mean several time zones, "
            "expected UTC, an offset like +01:00 or a name like Europe/Berlin"
        )
    return text, UTC


def _split_clock(text: str) -> tuple[str, time | None, bool]:
    """Return `text` without its time of day, that time, and whether it has a fraction of a second."""
    if not (match := _CLOCK_PATTERN.search(text)):
        return text, None, False
    hour = int(match[1])
    if match[5]:
        if not 1 <= hour <= 12:
            raise ValueError(f"the hour is {hour} {match[5]}, expected 1 to 12")
        hour = hour % 12 + (12 if match[5] == "pm" else 0)
    microsecond = int((match[4] or ".")[1:7].ljust(6, "0"))
    clock = time(hour, int(match[2] or 0), int(match[3] or 0), microsecond)
    return text[: match.start()], clock, match[4] is not None


def _parse_day(text: str, today: date) -> date:
    if text in ("today", "yesterday"):
        return today - timedelta(days=text == "yesterday")
    if re.fullmatch(r"[0-9]{1,2}[./-][0-9]{1,2}([./-][0-9]{0,4})?", text):
        raise ValueError(f"the order of day and month is ambiguous, {_EXPECTED_FORMS}")
    words = re.split(r"[ ,./-]+", re.sub(r"(?<=[0-9])(st|nd|rd|th)\b( of\b)?|(?<=sep)t\b", "", text))
    # Without a year, it is the latest such day. A leap day recurs within 8 years.
    for year in [None] if len(words) != 2 else range(today.year, today.year - 9, -1):
        for day_format in _DAY_FORMATS:
            with suppress(ValueError):
                day = datetime.strptime(" ".join(words) + (f" {year}" if year else ""), day_format).date()
                if (year is None or day <= today) and (len(words) > 1 or len(text) == 8):
                    return day
    raise ValueError(_EXPECTED_FORMS)


def _convert_period(text: str, now: float) -> Period:
    if text.lower() == "now":
        return Period(now, now)
    if _UNIX_TIME_PATTERN.fullmatch(text):
        return Period(unix_time := float(text.lstrip("@")), unix_time)
    text, zone = _split_zone(text)
    text, clock, has_fraction = _split_clock(text)
    day = _parse_day(text, datetime.fromtimestamp(now, zone).date())
    if not MIN_YEAR <= day.year <= MAX_YEAR:
        raise ValueError(f"the year is {day.year}, expected {MIN_YEAR} to {MAX_YEAR}")
    if clock is None:
        start, next_start = (datetime.combine(day + timedelta(count), time(), zone) for count in (0, 1))
        return Period(start.timestamp(), next_start.timestamp() - 1e-6)
    instant = datetime.combine(day, clock, zone)
    if instant.replace(fold=1).utcoffset() != instant.utcoffset():
        raise ValueError(
            f"a clock change in {zone} skips or repeats that time, expected an offset like +01:00"
        )
    # `format_time` truncates, so its result must include the time that it stands for.
    last = instant if has_fraction else instant.replace(microsecond=999_999)
    return Period(instant.timestamp(), last.timestamp())


def parse_date(text: str, now: float) -> Period:
    """Parse a day or a time, in UTC unless `text` names a time zone; raise InvalidInputError."""
    try:
        if len(text) > MAX_DATE_LENGTH:
            raise ValueError(f"it has {len(text)} characters, expected at most {MAX_DATE_LENGTH}")
        return _convert_period(" ".join(text.split()), now)
    except ValueError as error:
        raise InvalidInputError(f"{reprlib.repr(text)} is not a valid date: {error}") from None


def convert_date(value: Date, now: float) -> Period:
    """Raise InvalidInputError unless `value` is a valid Date."""
    if isinstance(value, str):
        return parse_date(value, now)
    if isinstance(value, datetime):
        if value.utcoffset() is None:
            raise InvalidInputError(
                f"the datetime {value} has no time zone, expected one such as datetime.UTC"
            )
        value = value.timestamp()
    elif isinstance(value, date):
        return parse_date(value.isoformat(), now)
    if not 0 <= value < MAX_UNIX_TIME:
        raise InvalidInputError(f"{value} is not a Unix time in seconds, expected 0 to {MAX_UNIX_TIME}")
    return Period(value, value)
