"""The options and parameter types that commands share."""

import math
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import click

from fedvault.cli.output import JSON_MODE_KEY
from fedvault.errors import InvalidInputError

F = TypeVar("F", bound=Callable[..., Any])

MAX_TIMEOUT_SECONDS = 10**8
GATEWAY_VARIABLE = "FEDVAULT_GATEWAY"
_TASK_KEY = "fedvault.task"
PATH = click.Path(path_type=Path)
ROLE_CHOICES: tuple[str, ...] = ("trainer", "validator", "storage", "aggregator")
DIRECTORY = click.Path(path_type=Path, file_okay=False)
INPUT_FILE = click.Path(path_type=Path, exists=True, dir_okay=False)
OUTPUT_FILE = click.Path(path_type=Path, dir_okay=False)
ROUND_NUMBER = click.IntRange(0, 2**53)


class Quantity(click.ParamType):  # type: ignore[type-arg]  # click 8.2 has no type parameter
    """A positive number of `unit`, which is seconds, bytes or mbit, or a value with its own unit."""

    def __init__(self, unit: str) -> None:
        self.name = unit

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> float:
        if isinstance(value, str):
            from fedvault.runtime.setting_values import parse_number

            try:
                value = math.inf if value == "inf" else parse_number(self.name, value)
            except InvalidInputError as error:
                self.fail(str(error), param, ctx)
        if value <= 0 or (self.name != "seconds" and not isinstance(value, int)):
            kind = "number" if self.name == "seconds" else "whole number"
            self.fail(f"{value} is not a positive {kind} of {self.name}", param, ctx)
        return float(min(value, MAX_TIMEOUT_SECONDS)) if self.name == "seconds" else int(value)


def _store_json_mode(context: click.Context, parameter: click.Parameter, value: bool) -> None:
    context.meta[JSON_MODE_KEY] = value


json_option = click.option(
    "--json",
    is_flag=True,
    expose_value=False,
    callback=_store_json_mode,
    help="Print the result or error as one JSON value.",
)
home_option = click.option(
    "--home",
    type=click.Path(path_type=Path, exists=True, file_okay=False),
    envvar="FEDVAULT_HOME",
    show_envvar=True,
    required=True,
    help="The directory with your keys and the genesis file.",
)


def timeout_option(default: float = 60.0, *, expose_value: bool = True) -> Callable[[F], F]:
    """A command that never waits accepts the option too, so that a script can pass it to every command."""
    return click.option(
        "--timeout",
        type=Quantity("seconds"),
        metavar="SECONDS",
        default=default,
        show_default=True,
        expose_value=expose_value,
        hidden=not expose_value,
        help="Stop waiting after this time.",
    )


def get_explicit_timeout() -> float | None:
    """Return --timeout if the user gave it. A read of all history applies the default to each step."""
    context = click.get_current_context()
    is_default = context.get_parameter_source("timeout") == click.core.ParameterSource.DEFAULT
    return None if is_default else float(context.params["timeout"])


def _store_gateway(context: click.Context, parameter: click.Parameter, value: str | None) -> None:
    """The variable reaches every client of the command, also those of its worker processes."""
    if value is None or value == (previous := os.environ.get(GATEWAY_VARIABLE)):
        return
    from fedvault.network.tunnels import parse_gateways

    parse_gateways(value)
    os.environ[GATEWAY_VARIABLE] = value
    if previous is None:
        context.call_on_close(lambda: os.environ.pop(GATEWAY_VARIABLE))
    else:
        context.call_on_close(lambda: os.environ.update({GATEWAY_VARIABLE: previous}))


gateway_option = click.option(
    "--gateway",
    metavar="HOST:PORT[,...]",
    envvar=GATEWAY_VARIABLE,
    show_envvar=True,
    expose_value=False,
    callback=_store_gateway,
    help="Connect only to these ports of members, which forward to the other servers.",
)


def client_options(default_timeout: float = 60.0) -> Callable[[F], F]:
    """Add --home, --gateway, --timeout and --json. The command receives `home` and `timeout`."""
    return lambda function: home_option(
        gateway_option(timeout_option(default_timeout)(json_option(function)))
    )


def _store_task(context: click.Context, parameter: click.Parameter, value: str | None) -> None:
    context.meta[_TASK_KEY] = value


task_option = click.option(
    "--task",
    metavar="NAME",
    envvar="FEDVAULT_TASK",
    show_envvar=True,
    expose_value=False,
    callback=_store_task,
    help="The task whose rounds are meant. Default: `default`.",
)


# The option of a command about every task. FEDVAULT_TASK does not apply, so that it hides nothing from an
# auditor.
task_filter_option = click.option(
    "--task", metavar="NAME", help="Only this task's rounds. Default: every task."
)


def find_task_option() -> str | None:
    """Return --task, which is None if it is omitted, or `default` in a command that has no such option."""
    task: str | None = click.get_current_context().meta.get(_TASK_KEY, "default")
    return task


def get_selected_task() -> str:
    """Like `find_task_option`, but an omitted --task is `default`."""
    return "default" if (task := find_task_option()) is None else task


def round_options(default_timeout: float = 60.0) -> Callable[[F], F]:
    """Like `client_options`, and add --task, which `open_client` applies."""
    return lambda function: task_option(client_options(default_timeout)(function))


def round_range_options(function: F) -> F:
    """Add --first-round and --last-round. The command receives `first_round` and `last_round`."""
    first = click.option("--first-round", type=ROUND_NUMBER, default=0, help="Skip the earlier rounds.")
    return first(click.option("--last-round", type=ROUND_NUMBER, help="Skip the later rounds.")(function))


def offline_options(function: F) -> F:
    """Add --json, and accept --timeout, for a command that uses no network."""
    return timeout_option(expose_value=False)(json_option(function))


def format_examples(*commands: str) -> str:
    """Return an epilog that click does not rewrap. Each of `commands` follows the word fedvault."""
    return "\b\nExamples:\n" + "\n".join(f"  fedvault {command}" for command in commands)
