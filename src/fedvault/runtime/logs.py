"""Structured logs: one JSON object per line on standard error."""

import json
import logging
from datetime import UTC, datetime

from fedvault.runtime.log_writer import NonBlockingHandler

STDERR_DESCRIPTOR = 2
_STANDARD_FIELDS = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime", "taskName"}


class JsonFormatter(logging.Formatter):
    """A log formatter that writes one JSON object for each record.

    Fields passed as `extra` become keys of the object.
    """

    def __init__(self, process_name: str) -> None:
        super().__init__()
        self.process_name = process_name

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "process": self.process_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        entry |= {key: value for key, value in vars(record).items() if key not in _STANDARD_FIELDS}
        if record.exc_info:
            entry["exception"] = self.formatException(record.exc_info)
        return json.dumps(entry, default=str)


def configure_logging(process_name: str, level: str) -> None:
    handler = NonBlockingHandler(STDERR_DESCRIPTOR)
    handler.setFormatter(JsonFormatter(process_name))
    logging.basicConfig(level=level.upper(), handlers=[handler], force=True)
    logging.captureWarnings(True)
