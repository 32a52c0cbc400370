"""The numbered checks of an audit. docs/audit.md lists them."""

from collections.abc import Iterator
from contextlib import contextmanager
from enum import IntEnum

from fedvault.errors import FedvaultError, IntegrityError


class Check(IntEnum):
    FORMAT = 1
    CONSORTIUM = 2
    FINALIZATION = 3
    INCLUSION = 4
    OPENING = 5
    RULES = 6
    PARENTS = 7
    FILES = 8
    FINGERPRINTS = 9
    EXCLUSIONS = 10
    CLIP_FACTORS = 11
    MODEL = 12
    RETRACTIONS = 13

    @property
    def label(self) -> str:
        return self.name.lower()


class CheckError(IntegrityError):
    """The failure of one numbered check of an audit.

    `check` failed. Every earlier check passed, at least for the round that the message names.
    """

    def __init__(self, check: Check, detail: str) -> None:
        super().__init__(f"check {check.value} ({check.label}) failed: {detail}")
        self.check, self._detail = check, detail

    def __reduce__(self) -> tuple[type["CheckError"], tuple[Check, str]]:
        """A worker process may raise it."""
        return CheckError, (self.check, self._detail)


@contextmanager
def run_check(check: Check, subject: str = "") -> Iterator[None]:
    """Report an expected failure inside the block as a failure of `check` on `subject`."""
    try:
        yield
    except CheckError:
        raise
    except FedvaultError as error:
        raise CheckError(check, f"{subject}: {error}" if subject else str(error)) from error
