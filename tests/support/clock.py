"""The clock that tests pass to a policy."""


class ManualClock:
    """A clock that advances only when a test changes `now`, which is in seconds."""

    def __init__(self):
        self.now = 1000.0

    def read_time(self):
        return self.now
