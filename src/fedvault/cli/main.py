"""The command table, and the conversion of failures to messages and exit statuses."""

import errno
import gc
import importlib
import io
import os
import signal
import sys
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress

import click

from fedvault.cli.options import format_examples
from fedvault.cli.output import escape_text, print_json
from fedvault.cli.passphrases import run_with_passphrase
from fedvault.errors import DurabilityError, FedvaultError, InvalidInputError, UnavailableError
from fedvault.runtime.host_resources import disable_core_dumps, raise_descriptor_limit

# Command name: "module:attribute" in fedvault.cli.commands. `--help` imports every such module.
COMMANDS = {
    "audit": "audit:audit",
    "bench": "bench:bench",
    "cluster": "cluster:cluster",
    "completion": "completion:completion",
    "demo": "demo:demo",
    "deploy": "deploy:deploy",
    "doctor": "operations:doctor",
    "evidence": "ledger:evidence",
    "fingerprint": "updates:fingerprint",
    "firewall": "firewall:firewall",
    "found": "founding:found",
    "governance": "governance:governance",
    "keys": "keys:keys",
    "ledger": "ledger:ledger",
    "metrics": "metrics:metrics",
    "model": "models:model",
    "monitor": "operations:monitor",
    "node": "node:node",
    "revoke": "updates:revoke",
    "round": "ledger:rounds",
    "serve": "serve:serve",
    "storage": "storage:storage",
    "submit": "updates:submit",
    "task": "tasks:task",
    "update": "updates:update",
    "validator": "validator:validator",
}

INTERRUPTED_EXIT_STATUS = 130
_LINUX_MODULES = {"fcntl", "resource", "uvloop"}
_RETRYABLE_ERRNOS = {errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EMFILE, errno.ENFILE, errno.ENOMEM}


@contextmanager
def _convert_broken_pipe() -> Iterator[None]:
    """click would exit with 1, which means that data failed a check."""
    try:
        yield
    except BrokenPipeError as error:
        raise UnavailableError(str(error)) from error


class LazyGroup(click.Group):
    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        if args and (option := args[0].partition("=")[0]) in ("--home", "--json", "--timeout"):
            raise click.UsageError(
                f"{option} must follow the subcommand, as in: fedvault round show --home DIR --json", ctx
            )
        # --help and --version print here.
        with _convert_broken_pipe():
            return super().parse_args(ctx, args)

    def invoke(self, ctx: click.Context) -> object:
        with _convert_broken_pipe():
            return super().invoke(ctx)

    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        module_name, _, attribute = COMMANDS[cmd_name].partition(":")
        command: click.Command = getattr(
            importlib.import_module(f"fedvault.cli.commands.{module_name}"), attribute
        )
        return command


@click.group(
    cls=LazyGroup,
    context_settings={
        "help_option_names": ["-h", "--help"],
        "max_content_width": 110,
        "token_normalize_func": str.lower,
    },
    epilog=format_examples(
        "demo",
        "submit ./adapter --round 1 --home ~/north",
        "model get --round 1 --wait --output ./global --home ~/north",
    ),
)
@click.version_option(package_name="fedvault", message="%(package)s %(version)s")
def root() -> None:
    """Certified, encrypted and auditable federated fine-tuning.

    Exit status: 1 a check of data failed, 2 bad input, 3 refused, 4 unavailable (a retry is safe).
    """


def _report_error(error: FedvaultError, arguments: Sequence[str]) -> int:
    """An output on a full disk does not change the exit status."""
    with suppress(OSError):
        if "--json" in arguments:
            print_json({"error": error.code, "message": str(error)})
            return error.exit_status
    with suppress(OSError):
        click.echo("Error: " + "\n".join(map(escape_text, str(error).split("\n"))), err=True)
    return error.exit_status


def run_command(arguments: Sequence[str]) -> int:
    """Run one command line and return its exit status."""
    try:
        status = run_with_passphrase(lambda: root.main(list(arguments), "fedvault", standalone_mode=False))
    except click.ClickException as error:
        if "--json" in arguments:
            return _report_error(InvalidInputError(error.format_message()), arguments)
        error.show()
        return InvalidInputError.exit_status
    except (RuntimeError, ImportError) as error:
        if isinstance(error, ModuleNotFoundError) and error.name in _LINUX_MODULES:
            message = f"this command needs Linux and {error.name}; elsewhere, only `audit verify` runs"
            return _report_error(InvalidInputError(message), arguments)
        # click.Abort, and the errors in which Python 3.11 or an extension wraps an interrupted import.
        if not isinstance(error, click.Abort) and not isinstance(error.__cause__, KeyboardInterrupt):
            raise
        _report_error(UnavailableError("interrupted"), arguments)
        return INTERRUPTED_EXIT_STATUS
    except FedvaultError as error:
        return _report_error(error, arguments)
    except DurabilityError as error:
        return _report_error(UnavailableError(str(error)), arguments)
    except MemoryError:
        return _report_error(UnavailableError("out of memory"), arguments)
    except OSError as error:
        error_type = UnavailableError if error.errno in _RETRYABLE_ERRNOS else InvalidInputError
        return _report_error(error_type(str(error)), arguments)
    return status if isinstance(status, int) else 0


def repeat_ignored_interrupt(unraisable: "sys.UnraisableHookArgs") -> None:
    """Python discards an exception that is raised inside a finalizer, and with it the user's signal."""
    if unraisable.exc_type is KeyboardInterrupt:
        timer = threading.Timer(0.05, signal.pthread_kill, (threading.main_thread().ident, signal.SIGINT))
        timer.daemon = True
        timer.start()
    else:
        sys.__unraisablehook__(unraisable)


def _buffer_stdout() -> None:
    """Under PYTHONUNBUFFERED, the text layer discards the rest of a write that a signal has interrupted."""
    if isinstance(raw := getattr(sys.stdout, "buffer", None), io.RawIOBase):
        buffer = open(raw.fileno(), "wb", closefd=False)  # noqa: SIM115
        sys.stdout = io.TextIOWrapper(buffer, sys.stdout.encoding, sys.stdout.errors, line_buffering=True)


def main() -> None:
    # No command uses BLAS, whose thread per core spins when numpy is imported.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # These signals unwind the command, which removes its temporary plaintext and processes. A shell starts a
    # background command with SIGINT ignored, by no choice of the user; nohup ignores SIGHUP on purpose.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
    if sys.platform != "win32" and signal.getsignal(signal.SIGHUP) == signal.SIG_DFL:
        signal.signal(signal.SIGHUP, signal.default_int_handler)
    _buffer_stdout()
    disable_core_dumps()
    raise_descriptor_limit()
    sys.unraisablehook = repeat_ignored_interrupt
    exit_status = run_command(sys.argv[1:])
    for stream in filter(None, (sys.stdout, sys.stderr)) if exit_status else ():
        try:
            stream.flush()
        except OSError:
            # The interpreter's own flush would fail too, and replace the exit status.
            os.dup2(os.open(os.devnull, os.O_WRONLY), stream.fileno())
    # The interpreter's final collections would otherwise traverse every object of every imported module.
    gc.freeze()
    sys.exit(exit_status)
