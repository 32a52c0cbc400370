"""Which validators are considered down, and how long a view may take."""

from collections import deque

from fedvault.consensus.settings import MIN_SILENCE_MARGIN_MS, VIEW_WINDOW, ReplicaSettings


class Slowdown:
    """The factor by which this validator stretches its timing while its own timers fire late.

    Without it, heartbeats can take all the CPU time that an overloaded machine has, and every leader looks
    down. It changes by one step per heartbeat, so a single pause or slow fsync has little effect.
    """

    def __init__(self, settings: ReplicaSettings) -> None:
        self._settings = settings
        self.factor = 1
        self._max_delay_ms = 0

    def record_timer_delay(self, delay_ms: int) -> None:
        self._max_delay_ms = max(self._max_delay_ms, delay_ms)

    def update_factor(self) -> None:
        tolerated_ms = self.factor * self._settings.min_view_timeout_ms
        if self._max_delay_ms > tolerated_ms:
            self.factor = min(self._settings.max_slowdown, 2 * self.factor)
        elif self._max_delay_ms < tolerated_ms // 8:
            self.factor = max(1, self.factor // 2)
        self._max_delay_ms = 0


class FailureDetector:
    """A validator's record of which peers are down.

    A peer is down from a lost connection, a missed proposal or vote, or a long silence until its next
    message. One that reports that it does not vote is down until it reports otherwise or sends a vote.
    """

    def __init__(self, settings: ReplicaSettings, slowdown: Slowdown) -> None:
        self._settings, self._slowdown = settings, slowdown
        self._last_message_ms: dict[bytes, int] = {}
        self._suspected: set[bytes] = set()
        self._non_voting: set[bytes] = set()
        # The start and end of a period in which every live peer sends a vote.
        self._vote_period_ms: tuple[int, int] | None = None
        self._interval_ms = settings.min_heartbeat_interval_ms

    @property
    def heartbeat_interval_ms(self) -> int:
        return self._slowdown.factor * self._interval_ms

    @property
    def tolerates_omitted_heartbeat(self) -> bool:
        """Whether the peers' silence limit leaves MIN_SILENCE_MARGIN_MS after two of this one's intervals."""
        silence_ms = self._settings.silent_heartbeat_count * self._interval_ms
        return silence_ms - 2 * self.heartbeat_interval_ms >= MIN_SILENCE_MARGIN_MS

    def set_peers(self, keys: tuple[bytes, ...], now_ms: int) -> None:
        settings = self._settings
        self._last_message_ms = {key: self._last_message_ms.get(key, now_ms) for key in keys}
        self._suspected.intersection_update(keys)
        self._non_voting.intersection_update(keys)
        self._interval_ms = max(
            settings.min_heartbeat_interval_ms, settings.heartbeat_interval_per_validator_ms * len(keys)
        )

    def record_message(self, key: bytes, now_ms: int) -> None:
        if key in self._last_message_ms:
            self._last_message_ms[key] = now_ms
            self._suspected.discard(key)

    def record_voting(self, key: bytes, is_voting: bool) -> None:
        if is_voting:
            self._non_voting.discard(key)
        else:
            self._non_voting.add(key)

    def expect_votes(self, now_ms: int, margin_ms: int) -> None:
        """A quorum has just voted, so every live peer votes within `margin_ms` of `now_ms`."""
        self._vote_period_ms = self._vote_period_ms or (now_ms - margin_ms, now_ms + margin_ms)

    def suspect_missing_voters(self, now_ms: int) -> None:
        """This finds a whole unreachable region at once, before each of its leaders has cost a timeout."""
        if self._vote_period_ms and now_ms >= self._vote_period_ms[1]:
            start_ms, self._vote_period_ms = self._vote_period_ms[0], None
            self._suspected.update(
                key for key, time_ms in self._last_message_ms.items() if time_ms < start_ms
            )

    def suspect_peer(self, key: bytes) -> None:
        if key in self._last_message_ms:
            self._suspected.add(key)

    def is_down(self, key: bytes, now_ms: int) -> bool:
        return key in self._non_voting or self.is_unreachable(key, now_ms)

    def is_unreachable(self, key: bytes, now_ms: int) -> bool:
        silence_ms = self._settings.silent_heartbeat_count * self.heartbeat_interval_ms
        return key in self._suspected or now_ms - self._last_message_ms.get(key, now_ms) > silence_ms


class ViewTimeout:
    """The adaptive timeout of a view.

    Doubles on evidence that it was too short, and decays while views finish well within it.

    A leader that never proposes is no such evidence, so f paused leaders in a row cost f minimum timeouts.
    """

    def __init__(self, settings: ReplicaSettings, slowdown: Slowdown) -> None:
        self._settings, self._slowdown = settings, slowdown
        self._duration_ms = settings.min_view_timeout_ms
        # The views that expired since the last doubling. A slow link can delay a proposal by several.
        self._expired_views = deque[int](maxlen=VIEW_WINDOW)
        self._consecutive_expiry_count = 0

    @property
    def duration_ms(self) -> int:
        return self._slowdown.factor * self._duration_ms

    def record_expiry(self, view: int, has_proposal: bool, fault_count: int) -> None:
        self._expired_views.append(view)
        self._consecutive_expiry_count += 1
        if has_proposal or self._consecutive_expiry_count > fault_count:
            self._double_duration()

    def record_proposal(self, view: int) -> None:
        if view in self._expired_views:
            self._double_duration()

    def record_notarization(self, elapsed_ms: int) -> None:
        self._consecutive_expiry_count = 0
        target_ms = max(
            self._settings.min_view_timeout_ms,
            self._duration_ms // 2,
            4 * elapsed_ms // self._slowdown.factor,
        )
        self._duration_ms = min(self._duration_ms, target_ms)

    def _double_duration(self) -> None:
        self._expired_views.clear()
        self._consecutive_expiry_count = 0
        self._duration_ms = min(self._settings.max_view_timeout_ms, 2 * self._duration_ms)
