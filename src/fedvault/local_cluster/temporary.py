"""Cleanup of a local cluster that works even if its creator is killed."""

import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fedvault.runtime.files import list_entries, require_empty_directory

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


@contextmanager
def create_guarded_directory(directory: Path | None, keep_running: bool = False) -> Iterator[Path]:
    """Yield a new or empty directory for a cluster, removed unless `keep_running` and no error."""
    if directory is None:
        # /tmp is often in memory, where fsync does nothing and the shards would not fit.
        directory = Path(tempfile.mkdtemp(prefix="fedvault-", dir=os.environ.get("TMPDIR") or "/var/tmp"))
        is_new = True
    else:
        require_empty_directory(directory)
        is_new = not directory.exists()
        directory.mkdir(parents=True, exist_ok=True)
    with guard_cluster(directory, keep_empty_directory=not is_new) as release:
        yield directory
        if keep_running:
            release()


def _run_guard(directory: Path, keep_empty_directory: bool) -> None:
    # A forked child of the creator may keep the pipe open, so a byte also ends the wait.
    if sys.stdin.buffer.read(1) == _RELEASE or not directory.is_dir():
        return
    from fedvault.local_cluster.control import stop_processes
    from fedvault.local_cluster.directory import CLUSTER_FILE_NAME, ClusterDirectory

    if (directory / CLUSTER_FILE_NAME).exists():
        stop_processes(ClusterDirectory(directory), grace_seconds=0)
    for path in list_entries(directory):
        if path.is_dir() and not path.is_symlink():
            shutil.rmtree(path)
        else:
            path.unlink()
    if not keep_empty_directory:
        with suppress(FileNotFoundError):
            directory.rmdir()


if __name__ == "__main__":
    _run_guard(Path(sys.argv[1]), sys.argv[2] == "True")
