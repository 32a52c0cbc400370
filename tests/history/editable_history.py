"""A recorded history that a test edits to plant a violation."""

import copy
import time


class History:
    def __init__(self, events, store):
        self.events, self.payloads = events, store

    def find(self, operation, error=None, **arguments):
        """Return the last such event."""
        return next(
            event
            for event in reversed(self.events)
            if (event.operation, event.error) == (operation, error)
            and arguments.items() <= event.arguments.items()
        )

    def repeat_at_end(self, event):
        self.events.append(repeated := copy.deepcopy(event))
        repeated.start, repeated.end = time.time(), time.time()
        return repeated

    def get_final_round(self, round_number):
        return self.find("get_round", round=round_number, is_final=True).result

    def get_final_log(self):
        return self.find("read_ledger").result
