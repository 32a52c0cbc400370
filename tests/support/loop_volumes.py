"""ext4 file systems in image files, which can drop every write that was not synced. Linux, as root."""

import ctypes
import fcntl
import os
import shutil
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import wraps
from pathlib import Path

from tests.cluster.harness import wait_until

LOOP_MAJOR = 7
CLONE_NEWNS = 0x20000
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
IMAGE_BYTES = 64 * 2**30
# With the defaults, a periodic commit and the flush before a rename would hide a missing fsync.
MOUNT_OPTIONS = "loop,commit=3600,noauto_da_alloc,discard,noinit_itable"
FORMAT_OPTIONS = ("-q", "-b4096", "-m0", "-N262144", "-Jsize=64", "-Elazy_itable_init=1,lazy_journal_init=1")


def _run_command(*command):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if result.returncode:
        raise OSError(f"{command} exited with {result.returncode}: {result.stderr.strip()}")


def find_missing_requirement():
    """Return why this process cannot create a LoopVolume, or None if it can."""
    if os.geteuid():
        return "loop volumes need root"
    if not os.access("/dev/loop-control", os.W_OK):
        return "loop volumes need /dev/loop-control"
    for program in ("mkfs.ext4", "losetup", "mount", "umount", "unshare"):
        if not shutil.which(program):
            return f"loop volumes need the program {program}"
    try:
        _run_command("unshare", "--mount", "losetup", "--find")
    except OSError as error:
        return f"loop volumes need a mount namespace and a free loop device: {error}"
    return None


def unshare_mounts():
    """Move the calling thread, with its later threads and processes, to a private mount namespace."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), f"unshare(CLONE_NEWNS): {os.strerror(ctypes.get_errno())}")
    _run_command("mount", "--make-rprivate", "/")


def use_private_mounts(test):
    """Decorator: run the test in a thread with its own mount namespace, or skip it without loop volumes."""
    import pytest

    @wraps(test)
    def run_test(**arguments):
        if reason := find_missing_requirement():
            pytest.skip(reason)
        with ThreadPoolExecutor(1, initializer=unshare_mounts) as executor:
            executor.submit(test, **arguments).result()

    return run_test


@contextmanager
def mount_tmpfs(directory, byte_count):
    """Yield the new `directory`, with a file system of that size. Call `unshare_mounts` first."""
    directory.mkdir(parents=True)
    _run_command("mount", "--no-mtab", "-ttmpfs", "-o", f"size={byte_count}", "tmpfs", directory)
    try:
        yield directory
    finally:
        _run_command("umount", "--no-mtab", "--lazy", directory)


class LoopVolume:
    """A file system in the new sparse file `image_path`, mounted at `directory` within the context.

    Call `unshare_mounts` first. The kernel then frees the mount and its loop device with the last process.
    """

    def __init__(self, image_path):
        self.image_path, self.directory = image_path, image_path.with_suffix(".mount")
        self._is_mounted = False

    def __enter__(self):
        with open(self.image_path, "xb") as image:
            image.truncate(IMAGE_BYTES)
        _run_command("mkfs.ext4", *FORMAT_OPTIONS, "-O^resize_inode", self.image_path)
        self.directory.mkdir()
        self._mount()
        return self

    def __exit__(self, *exception_info):
        if self._is_mounted:
            _run_command("umount", "--no-mtab", "--lazy", self.directory)
        self.image_path.unlink()

    @contextmanager
    def _open_verified_root(self):
        """Yield a descriptor of `directory`, and its device. Raise unless `image_path` backs that device."""
        descriptor = os.open(self.directory, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
        try:
            number = os.fstat(descriptor).st_dev
            device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}")
            if os.major(number) != LOOP_MAJOR or not self.image_path.samefile(
                (device / "loop" / "backing_file").read_text().removesuffix("\n")
            ):
                raise AssertionError(f"{self.directory} is not on the loop device of {self.image_path}")
            yield descriptor, Path("/dev") / device.resolve().name
        finally:
            os.close(descriptor)

    def get_device(self):
        with self._open_verified_root() as (_, device):
            return device

    def _mount(self):
        _run_command("mount", "--no-mtab", "-text4", "-o", MOUNT_OPTIONS, self.image_path, self.directory)
        self._is_mounted = True
        # This only avoids a second copy in the page cache, and not every file system supports it.
        subprocess.run(["losetup", "--direct-io=on", self.get_device()], capture_output=True)

    def sync_files(self):
        _run_command("sync", "--file-system", self.directory)

    def cut_power(self):
        """Drop the unsynced data and the uncommitted journal. Every access fails until `restore_power`."""
        # On any other file system, this ioctl would make the machine unusable.
        with self._open_verified_root() as (descriptor, _):
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))

    def _try_unmount(self):
        """Return False while a process, which may already be killed, still has a file open."""
        if self._is_mounted:
            result = subprocess.run(["umount", "--no-mtab", self.directory], capture_output=True)
            self._is_mounted = bool(result.returncode)
        return not self._is_mounted

    def restore_power(self):
        """Mount the file system again, which replays its journal."""
        wait_until(self._try_unmount)
        self._mount()
