"""Anonymous network namespaces (Linux).

A namespace has no name and no mount, so the kernel deletes it, with its devices, once its last process and
descriptor are gone. It is an attribute of a thread; new threads, processes and sockets inherit it.
"""

import ctypes
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fedvault.errors import InvalidInputError

_CLONE_NEWUSER, _CLONE_NEWNET = 0x10000000, 0x40000000


def _call_libc(name: str, *arguments: int) -> None:
    # os.unshare and os.setns need Python 3.12.
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments):
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


def unshare_network() -> None:
    """Move the calling thread to a new, empty network namespace; raise InvalidInputError if not permitted.

    A process without the privilege becomes root of a new user namespace, for which it must have one thread.
    """
    user_id, group_id = os.geteuid(), os.getegid()
    try:
        try:
            _call_libc("unshare", _CLONE_NEWNET)
        except PermissionError:
            _call_libc("unshare", _CLONE_NEWUSER | _CLONE_NEWNET)
            Path("/proc/self/setgroups").write_text("deny")
            Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
            Path("/proc/self/gid_map").write_text(f"0 {group_id} 1")
    except OSError as error:
        raise InvalidInputError(
            f"this machine does not permit a private network namespace ({error.strerror}). The test network "
            "needs CAP_SYS_ADMIN and CAP_NET_ADMIN, or unprivileged user namespaces and a process with one "
            "thread (OPENBLAS_NUM_THREADS=1)"
        ) from error


def open_current_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def set_namespace(descriptor: int) -> None:
    _call_libc("setns", descriptor, _CLONE_NEWNET)


@contextmanager
def restore_namespace() -> Iterator[None]:
    """Return the calling thread to its current namespace when the context ends."""
    previous = open_current_namespace()
    try:
        yield
    finally:
        set_namespace(previous)
        os.close(previous)
