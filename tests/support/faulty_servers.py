"""Replaces servers of a local cluster with faulty ones, which the harness then controls like any other.

A behavior is a function that wraps public handlers or methods in the server's process. It calls
`record_fault` whenever it takes effect, so that a test can assert that the fault occurred.
"""

import fcntl
import importlib
import inspect
import logging
import os
import subprocess
import sys
from contextlib import contextmanager
from functools import wraps
from pathlib import Path

FAULT_MESSAGE = "injected a fault"


def record_fault():
    logging.getLogger("fedvault.faults").info(FAULT_MESSAGE)


def count_faults(cluster, *names):
    return sum(cluster.read_log(name).count(FAULT_MESSAGE) for name in names)


def wrap_method(owner, name):
    """Decorator: replace `owner.name` with `wrapper(original, *arguments)`."""

    def install(wrapper):
        original = getattr(owner, name)

        @wraps(original)
        def call_wrapper(*arguments, **options):
            return wrapper(original, *arguments, **options)

        setattr(owner, name, call_wrapper)

    return install


def spawn_faulty(cluster, behavior, names, arguments, environment=None):
    """Start the processes `names`, which have one role, after `behavior(*arguments)`."""
    role = cluster.select_processes(names)[0].role
    with cluster.lock_launching(fcntl.LOCK_SH) as lock:
        command = [cluster.directory, role, lock, behavior.__module__, behavior.__name__, *arguments]
        subprocess.run(
            [sys.executable, "-m", __name__, *map(str, command)],
            input="\n".join(names),
            text=True,
            stdout=subprocess.PIPE,
            check=True,
            cwd=Path(__file__).parents[2],
            env={**os.environ, "OPENBLAS_NUM_THREADS": "1", **(environment or {})},
            start_new_session=True,
            pass_fds=[lock],
        )


def capture_arguments(owner, name):
    """Return a dict that always has the arguments of the latest call of `owner.name`, by parameter name."""
    signature, captured = inspect.signature(getattr(owner, name)), {}

    @wrap_method(owner, name)
    def capture_call(original, *arguments, **options):
        captured.clear()
        captured.update(signature.bind(*arguments, **options).arguments)
        return original(*arguments, **options)

    return captured


def start_faulty(cluster, behavior, names, *arguments):
    """Restart the processes `names` as faulty ones, and wait until they are ready."""
    cluster.kill(*names)
    spawn_faulty(cluster, behavior, names, arguments)
    cluster.start(*names)


@contextmanager
def run_faulty(cluster, behavior, names, *arguments):
    """Like `start_faulty`, for the duration of the block. Fails if the fault never occurs in it."""
    start_faulty(cluster, behavior, names, *arguments)
    fault_count = count_faults(cluster, *names)
    try:
        yield
        assert count_faults(cluster, *names) > fault_count, f"{behavior.__name__} never took effect"
    finally:
        cluster.restart(*names)


if __name__ == "__main__":
    from fedvault.local_cluster import launcher

    getattr(importlib.import_module(sys.argv[4]), sys.argv[5])(*sys.argv[6:])
    sys.exit(launcher.main())
