"""Child processes that do not outlive their parent (Linux)."""

import ctypes
import os
import signal
import sys
from collections.abc import Sequence
from contextlib import suppress

_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36


def _set_process_option(option: int, value: int) -> None:
    if ctypes.CDLL(None, use_errno=True).prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0))):
        raise OSError(ctypes.get_errno(), f"prctl({option}): {os.strerror(ctypes.get_errno())}")


def adopt_orphans() -> None:
    """Become the parent of each descendant whose own parent exits."""
    _set_process_option(_PR_SET_CHILD_SUBREAPER, 1)


def list_children() -> list[int]:
    """Return the pids of this process's children, including the adopted orphans."""
    pids = []
    for name in filter(str.isdigit, os.listdir("/proc")):
        # The kernel answers ECHILD for any other process, and WNOWAIT reaps none.
        with suppress(ChildProcessError):
            os.waitid(os.P_PID, int(name), os.WEXITED | os.WNOHANG | os.WNOWAIT)
            pids.append(int(name))
    return pids


def spawn_child(command: Sequence[str]) -> int:
    """Start `command` in a new session, and return its pid. It gets SIGTERM when the calling thread ends."""
    # Code between fork and exec is unsafe beside threads, so a new interpreter sets the signal.
    arguments = [sys.executable, "-P", "-m", __name__, str(os.getpid()), *command]
    return os.posix_spawn(sys.executable, arguments, os.environ, setsid=True)


if __name__ == "__main__":
    _set_process_option(_PR_SET_PDEATHSIG, signal.SIGTERM)
    if os.getppid() == int(sys.argv[1]):
        os.execv(sys.argv[2], sys.argv[2:])
