"""A link's rate by the transfers that complete (journal/2582).

On a slow link, the progress of running transfers overstates it: a gateway's frames arrive together, and an
upload's first bytes only fill local buffers.
"""

from collections import deque

# The rate is the mean since the latest completion that precedes this many bytes and seconds.
MIN_WINDOW_BYTES, MIN_WINDOW_SECONDS = 10**6, 0.5
# After this time without a completion, silent peers may be the cause of the low rate.
MAX_GAP_SECONDS = 3.0


class CompletionRate:
    def __init__(self) -> None:
        self._peak_rate = 0.0
        # The time of each completion in the window, and the bytes so far. The first is the window's start.
        self._samples = deque([(0.0, 0)])

    def start_period(self, now: float) -> None:
        """Call when a transfer starts on the idle link."""
        self._samples = deque([(now, 0)])

    def record_completion(self, byte_count: int, now: float) -> None:
        samples, total = self._samples, self._samples[-1][1] + byte_count
        samples.append((now, total))
        while total - samples[1][1] >= MIN_WINDOW_BYTES and now - samples[1][0] >= MIN_WINDOW_SECONDS:
            samples.popleft()
        if total - samples[0][1] >= MIN_WINDOW_BYTES:
            self._peak_rate = max(self._peak_rate, self.get_rate(now))

    def get_rate(self, now: float) -> float:
        (start_time, start_bytes), (_, end_bytes) = self._samples[0], self._samples[-1]
        return (end_bytes - start_bytes) / max(now - start_time, MIN_WINDOW_SECONDS)

    def get_peak_rate(self, now: float) -> float:
        """Return 0 unless transfers have been completing lately. The first window is the mean so far."""
        if now - self._samples[-1][0] > MAX_GAP_SECONDS:
            return 0.0
        return self._peak_rate or self.get_rate(now)
