"""Exclusive use of a data directory."""

import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fedvault.errors import InvalidInputError
from fedvault.runtime.files import create_directory

# A killed predecessor holds the lock until the kernel has ended all of its threads.
LOCK_TIMEOUT_SECONDS = 2.0
POLL_INTERVAL_SECONDS = 0.05


@contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Raise InvalidInputError if another process still has the lock after LOCK_TIMEOUT_SECONDS.

    A second validator would replace the vote log under the first, whose later votes would then be lost.
    The lock is on the directory itself, so deleting its files does not admit a second process.
    """
    create_directory(directory, 0o700)
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
        while True:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() >= deadline:
                    raise InvalidInputError(f"a running server is using {directory}") from None
                time.sleep(POLL_INTERVAL_SECONDS)
        yield
    finally:
        os.close(descriptor)
