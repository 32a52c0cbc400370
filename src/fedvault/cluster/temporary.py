"""Cleanup of a local cluster that works even if its creator is killed."""

import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

_RELEASE, _CLEAN = b"r", b"c"


@contextmanager
def guard_cluster(directory: Path, *, keep_empty_directory: bool = False) -> Iterator[Callable[[], object]]:
    """Kill the cluster's processes and delete `directory` when the context or the calling process ends.

    Yields a function that cancels this cleanup.
    """
    command = [sys.executable, "-P", "-m", __name__, str(directory.absolute()), str(keep_empty_directory)]
    # The guard has its own session, so that Ctrl-C, even a second one, does not interrupt it.
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, start_new_session=True
    ) as guard:
        try:
            yield lambda: guard.communicate(_RELEASE)
        finally:
            if guard.poll() is None:
                guard.communicate(_CLEAN)


def _run_guard(directory: Path, keep_empty_directory: bool) -> None:
    # A forked child of the creator may keep the pipe open, so a byte also ends the wait.
    if sys.stdin.buffer.read(1) == _RELEASE or not directory.is_dir():
        return
    from fedvault.cluster.control import stop_processes
    from fedvault.cluster.directory import CLUSTER_FILE_NAME, ClusterDirectory

    if (directory / CLUSTER_FILE_NAME).exists():
        stop_processes(ClusterDirectory(directory), grace_seconds=0)
    for path in directory.iterdir():
        if path.is_dir() and not path.is_symlink():
            shutil.rmtree(path)
        else:
            path.unlink()
    if not keep_empty_directory:
        with suppress(FileNotFoundError):
            directory.rmdir()


if __name__ == "__main__":
    _run_guard(Path(sys.argv[1]), sys.argv[2] == "True")
