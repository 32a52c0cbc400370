"""Cleanup of a local cluster that works even if its creator is killed."""

import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

_RELEASE = b"release"


@contextmanager
def guard_cluster(directory: Path, *, delete: bool = True) -> Iterator[Callable[[], None]]:
    """Kill the cluster's processes, and `delete` its directory, when the context or the calling process ends.

    Yields a function that cancels this cleanup.
    """
    command = [
        sys.executable,
        "-P",
        "-m",
        __name__,
        str(directory.absolute()),
        "delete" if delete else "keep",
    ]
    # The guard has its own session, so that Ctrl-C, even a second one, does not interrupt it.
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, start_new_session=True
    ) as guard:

        def release() -> None:
            guard.communicate(_RELEASE)

        try:
            yield release
        finally:
            if guard.poll() is None:
                guard.communicate(b"clean")


def _run_guard(directory: Path, delete: bool) -> None:
    # A forked child of the creator may keep the pipe open, so the first bytes count, not only its end.
    if sys.stdin.buffer.read(1) == _RELEASE[:1]:
        return
    from fedvault.cluster.control import stop_processes
    from fedvault.cluster.directory import CLUSTER_FILE_NAME, ClusterDirectory

    if (directory / CLUSTER_FILE_NAME).exists():
        stop_processes(ClusterDirectory(directory), grace_seconds=0)
    if delete:
        shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    _run_guard(Path(sys.argv[1]), sys.argv[2] == "delete")
