"""Parts of the error messages about a member's files."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from fedvault.errors import InvalidInputError

_LISTED_NAME_COUNT = 3


@contextmanager
def prefix_errors(location: object) -> Iterator[None]:
    """Raise input and file errors as InvalidInputError, with a message that starts with `location`."""
    try:
        yield
    except InvalidInputError as error:
        raise InvalidInputError(f"{location}: {error}") from error
    except OSError as error:
        raise InvalidInputError(f"{error.filename or location}: {error.strerror or error}") from error


def describe_names(adjective: str, names: Iterable[str]) -> str:
    names = sorted(names)
    suffix = ", ..." if len(names) > _LISTED_NAME_COUNT else ""
    noun = "tensor" if len(names) == 1 else "tensors"
    return f"{len(names)} {adjective} {noun} ({', '.join(names[:_LISTED_NAME_COUNT])}{suffix})"
