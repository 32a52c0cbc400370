"""Expected failures, grouped by the caller's response."""

from typing import ClassVar


class FedvaultError(Exception):
    """Base class for expected failures. `code` is one of the subclass's `codes`; the first is the default."""

    codes: ClassVar[tuple[str, ...]] = ("error",)
    exit_status: ClassVar[int] = 1

    def __init__(self, message: str, code: str | None = None) -> None:
        super().__init__(message)
        self.code = code or self.codes[0]


class IntegrityError(FedvaultError):
    """The error for wrong data. Stored, received or exported data failed a check."""

    codes = ("integrity",)
    exit_status = 1


class InvalidInputError(FedvaultError):
    """The error for invalid input. A file, option, configuration or message is malformed."""

    codes = ("invalid_input",)
    exit_status = 2


class UnnamedTaskError(InvalidInputError):
    """The error for a call that names no task, although its member could mean several."""


class RefusedError(FedvaultError):
    """The error for a refusal. The ledger's rules forbid the request; a retry gets the same answer."""

    codes = (
        "unauthorized",
        "conflict",
        "replay",
        "round_closed",
        "round_not_open",
        "not_found",
        "erased",
        "task_finished",
    )
    exit_status = 3


class UnavailableError(FedvaultError):
    """The error for a temporary failure.

    The request did not complete. It may still take effect, and a retry is safe.
    """

    codes = ("unavailable", "timeout", "no_quorum", "no_capacity")
    exit_status = 4


class DurabilityError(Exception):
    """The error for a failed durable write.

    A write or fsync left the disk in an unknown state. No handler catches this: the process stops.
    """


def create_error(code: str, message: str) -> FedvaultError:
    """Return the exception for an error `code` received from a peer; unknown codes are retryable."""
    for error_type in (IntegrityError, InvalidInputError, RefusedError, UnavailableError):
        if code in error_type.codes:
            return error_type(message, code)
    return UnavailableError(message)
