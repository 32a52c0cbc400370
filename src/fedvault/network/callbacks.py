"""The handling of exceptions from the code that a service passes to the transport."""

import logging
from collections.abc import Callable

from fedvault.errors import DurabilityError, FedvaultError, UnavailableError
from fedvault.runtime.loop import stop_process

logger = logging.getLogger(__name__)


def report_exception(error: BaseException) -> FedvaultError:
    """Return what to tell the peer about `error`. Log a bug, and stop the process on a DurabilityError."""
    if isinstance(error, DurabilityError):
        stop_process(error)
    if isinstance(error, BaseExceptionGroup):
        return [report_exception(member) for member in error.exceptions][0]  # noqa: RUF015
    if isinstance(error, FedvaultError):
        return error
    logger.error("unexpected exception in a connection", exc_info=error)
    return UnavailableError("internal error; see the node's log")


def run_callback(callback: Callable[..., object] | None, *arguments: object) -> None:
    """Call a service's `callback`, if there is one, without letting it disturb the connection."""
    if callback is not None:
        try:
            callback(*arguments)
        except Exception as error:
            report_exception(error)
