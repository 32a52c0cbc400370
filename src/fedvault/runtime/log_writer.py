"""A log handler that never waits for the reader of its pipe, socket or terminal (journal/533)."""

import logging
import os
import select
import stat
import threading
import time
from collections import deque
from contextlib import suppress

MAX_BACKLOG_BYTES = 16 * 2**20
FLUSH_TIMEOUT_SECONDS = 1.0
WRITE_RETRY_SECONDS = 0.2
# The value is from linux/fs.h. A Python that was built against old headers lacks the name.
_RWF_NOWAIT = 8


class NonBlockingHandler(logging.Handler):
    """A handler that writes each line to `descriptor` at once if it can, and otherwise from a thread.

    Lines beyond MAX_BACKLOG_BYTES are dropped, and a `lines_dropped` line then has their `count`.
    """

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self._descriptor, self._is_file = descriptor, False
        with suppress(OSError):
            self._is_file = stat.S_ISREG(os.fstat(descriptor).st_mode)
        # A line stays in the backlog until it is written, so no later line overtakes it.
        self._backlog: deque[bytes] = deque()
        self._backlog_bytes = self._dropped_count = self.total_dropped_count = 0
        self._changed = threading.Condition()
        self._thread = threading.Thread(target=self._write_backlog, name="fedvault-log", daemon=True)

    @property
    def has_backlog(self) -> bool:
        return bool(self._backlog)

    @property
    def is_full(self) -> bool:
        """Whether the next line would be dropped."""
        return self._backlog_bytes >= MAX_BACKLOG_BYTES

    @property
    def is_losing_lines(self) -> bool:
        """Whether the backlog is full, or the pipe or socket has no reader."""
        poller = select.poll()
        poller.register(self._descriptor, 0)
        return self.is_full or bool(poller.poll(0))

    def encode_line(self, record: logging.LogRecord) -> bytes:
        return f"{self.format(record)}\n".encode(errors="backslashreplace")

    def _write_at_once(self, line: bytes) -> int:
        """Return the count of bytes written. O_NONBLOCK would affect every process that shares the pipe."""
        with suppress(OSError, NotImplementedError):
            if self._is_file:
                return os.write(self._descriptor, line)
            return os.pwritev(self._descriptor, [line], -1, _RWF_NOWAIT)
        return 0

    def _append_line(self, line: bytes) -> None:
        self._backlog.append(line)
        self._backlog_bytes += len(line)
        self._changed.notify_all()
        if self._thread.ident is None:
            self._thread.start()

    def emit(self, record: logging.LogRecord) -> None:
        try:
            line = self.encode_line(record)
            with self._changed:
                if self.is_full:
                    self._dropped_count += 1
                    self.total_dropped_count += 1
                elif line := line[0 if self._backlog else self._write_at_once(line) :]:
                    self._append_line(line)
        except Exception:
            self.handleError(record)

    def _write_blocking(self, line: bytes) -> None:
        while line:
            try:
                line = line[os.write(self._descriptor, line) :]
            except BlockingIOError:
                select.select([], [self._descriptor], [])
            except OSError:
                # The disk is full, or the pipe has no reader.
                time.sleep(WRITE_RETRY_SECONDS)

    def _write_backlog(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._backlog)
            self._write_blocking(self._backlog[0])
            with self._changed:
                self._backlog_bytes -= len(self._backlog.popleft())
                if self._dropped_count and not self.is_full:
                    record = logging.LogRecord(__name__, logging.ERROR, "", 0, "lines_dropped", None, None)
                    vars(record)["count"], self._dropped_count = self._dropped_count, 0
                    self._append_line(self.encode_line(record))
                self._changed.notify_all()

    def flush(self) -> None:
        """Wait at most FLUSH_TIMEOUT_SECONDS for the backlog. `logging` calls this at exit."""
        with self._changed:
            self._changed.wait_for(lambda: not self._backlog, FLUSH_TIMEOUT_SECONDS)


def list_log_handlers() -> list[NonBlockingHandler]:
    return [handler for handler in logging.root.handlers if isinstance(handler, NonBlockingHandler)]


def is_log_failing() -> bool:
    """Return whether this process's log would lose its next line."""
    return any(handler.is_losing_lines for handler in list_log_handlers())
