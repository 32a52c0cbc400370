"""Writes that the kernel refuses in the test's process."""

import resource
from contextlib import contextmanager


@contextmanager
def refuse_writes():
    """The kernel fails every write above a file size limit of 0."""
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
