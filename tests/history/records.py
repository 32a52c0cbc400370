"""The history: one JSON line before each call and one after it, in one file per client."""

import json
import math
import threading
import time
import traceback
import uuid
from dataclasses import dataclass, field
from pathlib import Path


@dataclass
class Event:
    """A call or a fault. `end` is infinite if the client was killed, so the outcome is unknown.

    `start` and `end` are Unix times. `duration` is a call's time on the monotonic clock, which timeouts use,
    and `monotonic_start` its start on that clock. A restarted client has a new `writer_id`.
    """

    client: str
    operation: str
    arguments: dict = field(default_factory=dict)
    start: float = 0.0
    end: float = math.inf
    result: object = None
    error: str | None = None
    message: str = ""
    duration: float | None = None
    monotonic_start: float = 0.0
    writer_id: str = ""

    @property
    def succeeded(self):
        return self.end < math.inf and self.error is None

    def __str__(self):
        outcome = f"{self.error}: {self.message}" if self.error else json.dumps(self.result)
        if self.error == "exception":
            outcome = outcome[-600:]  # A traceback ends with the error.
        return (
            f"{self.client} {self.operation}({json.dumps(self.arguments)[:300]}) "
            f"from {self.start:.3f} to {self.end:.3f} -> {outcome[:600]}"
        )


class HistoryWriter:
    """A writer that appends to `directory`/`client`.jsonl.

    Threads may share it, and a restarted client continues it.
    """

    def __init__(self, directory, client):
        self.directory, self.client = Path(directory), client
        self.directory.mkdir(parents=True, exist_ok=True)
        self._lock, self._writer_id = threading.Lock(), uuid.uuid4().hex[:8]

    def _append(self, **fields):
        # The leading newline ends a line that a killed predecessor left incomplete.
        with self._lock, open(self.directory / f"{self.client}.jsonl", "a") as file:
            file.write("\n" + json.dumps(fields))

    def begin_event(self, operation, arguments, start=None):
        event_id = uuid.uuid4().hex[:16]
        self._append(
            id=event_id,
            operation=operation,
            arguments=arguments,
            start=start or time.time(),
            monotonic_start=time.monotonic(),
            writer_id=self._writer_id,
        )
        return event_id

    def end_event(self, event_id, **outcome):
        self._append(id=event_id, end=time.time(), **outcome)

    def record_event(self, operation, arguments, result=None, start=None):
        self.end_event(self.begin_event(operation, arguments, start), result=result)

    def record_call(self, operation, arguments, function, describe, start=None):
        """Return (the value of `function`, None) or (None, its error code)."""
        from fedvault import FedvaultError

        event_id, called_at = self.begin_event(operation, arguments, start), time.monotonic()
        try:
            value = function()
            outcome = {"result": describe(value)}
        except FedvaultError as error:
            value, outcome = None, {"error": error.code, "message": str(error)[:400]}
        except Exception:
            value, outcome = None, {"error": "exception", "message": traceback.format_exc()}
        self.end_event(event_id, duration=time.monotonic() - called_at, **outcome)
        return value, outcome.get("error")


def read_history(directory):
    """Return the events of every history file below `directory`, by start time."""
    events = {}
    for path in sorted(Path(directory).rglob("*.jsonl")):
        for line in path.read_text().splitlines():
            try:
                fields = json.loads(line)
            except json.JSONDecodeError:
                continue  # The line is empty, or the client was killed while it wrote it.
            event_id = fields.pop("id")
            if "operation" in fields:
                events[event_id] = Event(path.stem, **fields)
            else:
                vars(events[event_id]).update(fields)
    return sorted(events.values(), key=lambda event: event.start)
