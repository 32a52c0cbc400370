"""The `--archive` options of `serve` and `cluster start`."""

from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
from click.core import ParameterSource

from fedvault.cli.options import Quantity

if TYPE_CHECKING:
    from fedvault.services.archive_settings import ArchiveSettings

# By option, in the order of the fields of ArchiveSettings.
_OPTIONS: dict[str, dict[str, Any]] = {
    "archive": {"metavar": "s3://BUCKET/PREFIX", "help": "Storage nodes move old shards to this bucket."},
    "archive-endpoint": {"metavar": "URL", "help": "The bucket's server. Required with --archive."},
    "archive-region": {"metavar": "REGION", "default": "us-east-1", "help": "The bucket's region."},
    "archive-after": {
        "type": Quantity("seconds"),
        "metavar": "DURATION",
        "default": "30d",
        "help": "The age at which a shard moves, or sooner once the disk is half full.",
    },
    "archive-credentials": {
        "metavar": "FILE",
        "help": "A file that sets AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Default: those variables.",
    },
}


def list_given_options() -> list[str]:
    """Return those on the command line. A variable may be meant for another of the member's servers."""
    get_source = click.get_current_context().get_parameter_source
    return [name for name in _OPTIONS if get_source(name.replace("-", "_")) == ParameterSource.COMMANDLINE]


def format_archive_arguments(settings: "ArchiveSettings") -> list[str]:
    """Return the options that give another process the same settings. They have no credential."""
    path = settings.credentials_path
    values = (settings.url, settings.endpoint, settings.region, f"{settings.after_seconds:.9f}", path)
    return [f"--{name}={value}" for name, value in zip(_OPTIONS, values, strict=True) if value]


def archive_options(command: Callable[..., None]) -> Callable[..., None]:
    """Add the options. `command` gets them as `archive`, an ArchiveSettings or None."""

    @wraps(command)
    def run_command(**values: Any) -> None:
        url, endpoint, region, seconds, path = (values.pop(name.replace("-", "_")) for name in _OPTIONS)
        if url is None:
            if names := list_given_options():
                raise click.UsageError(f"--{names[0]} is set without --archive")
            return command(**values, archive=None)
        from fedvault.services.archive_settings import ArchiveSettings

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
