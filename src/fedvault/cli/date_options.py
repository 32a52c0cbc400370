"""The options that select by date."""

import time
from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

import click

from fedvault.cli.output import print_progress
from fedvault.errors import InvalidInputError
from fedvault.runtime.dates import format_time, parse_date

F = TypeVar("F", bound=Callable[..., Any])


def _convert_date(context: click.Context, parameter: click.Parameter, text: str | None) -> float | None:
    """Return the Unix time, and print it, so that a wrong assumption about the time zone shows."""
    if text is None:
        return None
    try:
        period = parse_date(text, time.time())
    except InvalidInputError as error:
        raise click.BadParameter(str(error)) from None
    unix_time = period.start if parameter.name == "since" else period.end
    print_progress(f"{parameter.opts[0]} is {format_time(unix_time)}")
    return unix_time


_date_option = partial(click.option, metavar="DATE", callback=_convert_date)

# A command receives each date option as a Unix time, or None.
at_option = _date_option(
    "--at", help='As of this time, or the end of this day: "3 March 14:00". Default zone: UTC.'
)
since_option = _date_option(
    "--since", help='From this day or time: "2027-03-03 14:00 Europe/Berlin". Default zone: UTC.'
)
_until_option = _date_option("--until", help="Up to and including this day or time.")


def period_options(function: F) -> F:
    return since_option(_until_option(function))
