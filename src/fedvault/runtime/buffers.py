"""Reusable page-aligned buffers for payloads and shards, and memory that processes share."""

import contextlib
import ctypes
import gc
import mmap
import os
import threading
import weakref

from fedvault.formats.sizes import round_up

HUGE_PAGE_BYTES = 2**21
MIN_POOLED_BYTES = HUGE_PAGE_BYTES // 2
MIN_COLLECTION_BYTES = 2**26
_MFD_CLOEXEC = 1
# glibc's M_TRIM_THRESHOLD, M_MMAP_THRESHOLD and M_ARENA_MAX. Only the main arena can be kept from shrinking.
_RETAINING_MALLOC_OPTIONS = {-1: -1, -3: 2**25, -8: 1}


def create_memory_file(name: str) -> int:
    """Return the descriptor of an empty file in memory. conda-forge's Python has no `os.memfd_create`."""
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, os.strerror(error_number), name)
    return descriptor


def retain_freed_memory() -> None:
    """Make this process reuse freed memory instead of returning it. Call before it starts threads.

    On a virtual machine, the first touch of a page can cost more than decrypting it (journal/179).
    """
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        for option in _RETAINING_MALLOC_OPTIONS.items():
            mallopt(*option)


def release_freed_memory() -> None:
    """Return the freed memory to the system, which `retain_freed_memory` otherwise keeps at its peak."""
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


def map_pages(buffer: memoryview) -> None:
    buffer[:: mmap.PAGESIZE] = bytes(len(buffer[:: mmap.PAGESIZE]))


class BufferPool:
    """A pool of aligned buffers.

    Allocates buffers that suit O_DIRECT, and keeps up to `max_idle_bytes` of released ones. Thread-safe.

    A buffer is released when its last view is destroyed. So memory that a cancelled request's thread or a
    socket still uses is never handed out again, and there is no release call to forget.
    """

    def __init__(self, max_idle_bytes: int) -> None:
        self.max_idle_bytes = max_idle_bytes
        self.uses_huge_pages = True
        self._idle: list[mmap.mmap] = []
        self.used_bytes = 0
        self._collection_threshold = max(max_idle_bytes, MIN_COLLECTION_BYTES)
        # The lock is reentrant, because the garbage collector can run `_release` inside `allocate`.
        self._lock = threading.RLock()

    def allocate(self, size: int) -> memoryview:
        """Return a page-aligned, writable view of `size` bytes with arbitrary contents."""
        if size < MIN_POOLED_BYTES:
            # A sender may certify a payload of 0 bytes, and the kernel refuses an empty mapping.
            return memoryview(mmap.mmap(-1, max(size, 1), flags=mmap.MAP_PRIVATE))[:size]
        capacity = round_up(size, HUGE_PAGE_BYTES)
        if self.used_bytes + capacity > self._collection_threshold:
            self._collect_cycles(capacity)
        with self._lock:
            self.used_bytes += capacity
            # A `_release` during the search must not trim the list that is being searched.
            idle, self._idle = self._idle, []
            memory = next((memory for memory in idle if len(memory) == capacity), None)
            if memory is not None:
                idle.remove(memory)
            self._idle.extend(idle)
            self.trim_idle_buffers(self.max_idle_bytes)
        if memory is None:
            memory = mmap.mmap(-1, capacity, flags=mmap.MAP_PRIVATE)
            # Huge pages save page faults, and give O_DIRECT fewer and larger segments (journal/26).
            with contextlib.suppress(OSError):
                memory.madvise(mmap.MADV_HUGEPAGE if self.uses_huge_pages else mmap.MADV_NOHUGEPAGE)
        # Every view references its exporter, so the exporter's lifetime is the buffer's use.
        exporter = (ctypes.c_ubyte * capacity).from_buffer(memory)
        weakref.finalize(exporter, self._release, memory).atexit = False
        return memoryview(exporter).cast("B")[:size]

    def _collect_cycles(self, capacity: int) -> None:
        """Release the buffers that only garbage references, such as the traceback of a failed transfer.

        The collector counts objects, not bytes, and can leave them for hours in a large process.
        """
        gc.collect()
        self._collection_threshold = max(self._collection_threshold, (self.used_bytes + capacity) * 3 // 2)

    def preallocate_buffer(self, size: int) -> None:
        """Make sure that the next `allocate(size)` finds an idle buffer whose pages are already mapped."""
        map_pages(self.allocate(size))

    def _release(self, memory: mmap.mmap) -> None:
        with self._lock:
            self.used_bytes -= len(memory)
            self._idle.insert(0, memory)
            self.trim_idle_buffers(self.max_idle_bytes)

    def trim_idle_buffers(self, max_bytes: int) -> None:
        """Free the least recently released buffers until at most `max_bytes` are kept."""
        with self._lock:
            while sum(map(len, self._idle)) > max_bytes:
                self._idle.pop()
