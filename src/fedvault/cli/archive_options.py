"""The `--archive` options of `serve` and `cluster start`."""

import re
from collections.abc import Callable
from contextlib import suppress
from functools import wraps
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
from click.core import ParameterSource

from fedvault.errors import InvalidInputError

if TYPE_CHECKING:
    from fedvault.services.archive_settings import ArchiveSettings

MAX_AFTER_SECONDS = 10**12
# By option, in the order of the fields of ArchiveSettings.
_OPTIONS: dict[str, dict[str, Any]] = {
    "archive": {"metavar": "s3://BUCKET/PREFIX", "help": "Storage nodes move old shards to this bucket."},
    "archive-endpoint": {"metavar": "URL", "help": "The bucket's server. Required with --archive."},
    "archive-region": {"metavar": "REGION", "default": "us-east-1", "help": "The bucket's region."},
    "archive-after": {
        "metavar": "DURATION",
        "default": "30d",
        "help": "The age at which a shard moves, or sooner once the disk is half full.",
    },
    "archive-credentials": {
        "metavar": "FILE",
        "help": "A file that sets AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Default: those variables.",
    },
}


def _parse_duration(text: str) -> float:
    """Unlike a timeout, it may be 0, or many years. It needs a unit, and 6M could mean months."""
    from fedvault.runtime.setting_values import parse_number

    if match := re.fullmatch(r"([0-9]{1,4})([wy])", text):
        return float(int(match[1]) * {"w": 7, "y": 365}[match[2]] * 86_400)
    with suppress(InvalidInputError):
        if text == "0" or (
            re.fullmatch(r"[^M]*[a-z]", text) and parse_number("seconds", text) <= MAX_AFTER_SECONDS
        ):
            return float(parse_number("seconds", text))
    raise click.UsageError(f"--archive-after is {text!r}, expected a duration such as 0s, 12h, 30d, 4w or 1y")


def list_given_options() -> list[str]:
    """Return those on the command line. A variable may be meant for another of the member's servers."""
    get_source = click.get_current_context().get_parameter_source
    return [name for name in _OPTIONS if get_source(name.replace("-", "_")) == ParameterSource.COMMANDLINE]


def format_archive_arguments(settings: "ArchiveSettings") -> list[str]:
    """Return the options that give another process the same settings. They have no credential."""
    path = settings.credentials_path
    values = (settings.url, settings.endpoint, settings.region, f"{settings.after_seconds:.9f}s", path)
    return [f"--{name}={value}" for name, value in zip(_OPTIONS, values, strict=True) if value]


def archive_options(command: Callable[..., None]) -> Callable[..., None]:
    """Add the options. `command` gets them as `archive`, an ArchiveSettings or None."""

    @wraps(command)
    def run_command(**values: Any) -> None:
        url, endpoint, region, duration, path = (values.pop(name.replace("-", "_")) for name in _OPTIONS)
        if url is None:
            if names := list_given_options():
                raise click.UsageError(f"--{names[0]} is set without --archive")
            return command(**values, archive=None)
        from fedvault.services.archive_settings import ArchiveSettings

        seconds = _parse_duration(duration)
        credentials_path = Path(path).absolute() if path else None
        return command(
            **values, archive=ArchiveSettings(url, endpoint or "", region, seconds, credentials_path)
        )

    decorated: Callable[..., None] = run_command
    for name, settings in reversed(_OPTIONS.items()):
        variable = f"FEDVAULT_{name.upper().replace('-', '_')}"
        decorated = click.option(
            f"--{name}", envvar=variable, show_envvar=True, show_default=True, **settings
        )(decorated)
    return decorated
