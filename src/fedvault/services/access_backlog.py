"""A file with the access log's lines that the process's log has not taken, so that they outlast a kill."""

import logging
import os
import time
from contextlib import suppress
from pathlib import Path

from fedvault.runtime.files import inherit_owner
from fedvault.runtime.log_writer import list_log_handlers

FILE_PATTERN = "access-*.log"

logger = logging.getLogger(__name__)


def _count_dropped_lines() -> int:
    return sum(handler.total_dropped_count for handler in list_log_handlers())


class BacklogFile:
    """One server's file in `directory`. It exists only while the log may lack one of its lines."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / FILE_PATTERN.replace("*", str(time.time_ns()))
        self._initial_dropped_count = _count_dropped_lines()
        for path in sorted(directory.glob(FILE_PATTERN)):
            logger.warning("%s has reads that the access log may lack; archive and delete it", path)

    def save_if_unwritten(self, record: logging.LogRecord) -> None:
        """Append `record`, which was just logged, unless the log has taken it or the disk refuses."""
        for handler in list_log_handlers():
            if handler.has_backlog or handler.is_losing_lines:
                with suppress(OSError):
                    self._append_line(handler.encode_line(record))

    def _append_line(self, line: bytes) -> None:
        descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        try:
            inherit_owner(descriptor, self._path)
            size = os.fstat(descriptor).st_size
            if os.write(descriptor, line) < len(line):
                os.ftruncate(descriptor, size)
        finally:
            os.close(descriptor)

    def delete_if_redundant(self) -> None:
        """Delete the file if the log has taken every line since this object's creation."""
        is_pending = any(handler.has_backlog or handler.is_losing_lines for handler in list_log_handlers())
        if not is_pending and _count_dropped_lines() == self._initial_dropped_count:
            with suppress(OSError):
                self._path.unlink()
