"""What the parts of a replica share: its identity, the validator set, the time and the effects so far."""

import math

from fedvault.consensus.effects import Effect, Send, SetTimer
from fedvault.consensus.failure_detector import FailureDetector, Slowdown, ViewTimeout
from fedvault.consensus.messages import Message
from fedvault.consensus.settings import ReplicaSettings
from fedvault.formats.signatures import SigningKey
from fedvault.formats.thresholds import compute_fault_limit, compute_quorum
from fedvault.ledger.chain import Ledger


class ValidatorSet:
    """The validators of `epoch`. `own_index` is None for a replica that only follows."""

    def __init__(self, epoch: int, keys: tuple[bytes, ...], own_key: bytes) -> None:
        self.epoch, self.keys = epoch, keys
        self.indexes = {key: index for index, key in enumerate(keys)}
        self.own_index = self.indexes.get(own_key)
        self.peers = tuple(key for key in keys if key != own_key)
        self.quorum, self.fault_limit = compute_quorum(len(keys)), compute_fault_limit(len(keys))
        # Neighbors in the member list tend to fail together. A stride near n / phi**2 spreads them evenly
        # over the views, and one coprime to n still gives every validator one view in n.
        first_stride = max(1, round(0.382 * len(keys)))
        self._stride = next(s for s in range(first_stride, len(keys) + 2) if math.gcd(s, len(keys)) == 1)

    def get_leader(self, view: int) -> bytes:
        return self.keys[view * self._stride % len(self.keys)]


class ReplicaContext:
    def __init__(
        self, ledger: Ledger, signing_key: SigningKey, settings: ReplicaSettings, now_ms: int
    ) -> None:
        self.ledger, self.signing_key, self.settings, self.now_ms = ledger, signing_key, settings, now_ms
        self.own_key = signing_key.public_key
        # The Unix time minus `now_ms`.
        self.unix_offset_ms = 0
        self.consortium_id = ledger.genesis.consortium_id
        self.slowdown = Slowdown(settings)
        self.detector = FailureDetector(settings, self.slowdown)
        self.timeout = ViewTimeout(settings, self.slowdown)
        self.effects: list[Effect] = []
        self._durable_sends: list[Effect] = []
        self._timer_ms: int | None = None
        self._last_timer_ms = now_ms
        self.load_validators()

    def advance_time(self, now_ms: int) -> None:
        self.now_ms = now_ms
        self.slowdown.record_timer_delay(now_ms - self._last_timer_ms)

    def load_validators(self) -> None:
        head = self.ledger.head
        self.validators = ValidatorSet(head.state.epoch, head.config.validator_keys, self.own_key)
        self.detector.set_peers(self.validators.peers, self.now_ms)

    def is_down(self, key: bytes) -> bool:
        return self.detector.is_down(key, self.now_ms)

    def send(self, recipients: tuple[bytes, ...], message: Message) -> None:
        if recipients:
            self.effects.append(Send(recipients, message))

    def send_after_log(self, recipients: tuple[bytes, ...], message: Message) -> None:
        """Send `message` once this call's log entries are durable."""
        if recipients:
            self._durable_sends.append(Send(recipients, message))

    def is_due(self, time_ms: int) -> bool:
        """Return whether `time_ms` has come; if not, make sure that the replica is called by then."""
        if time_ms > self.now_ms:
            self.set_timer(time_ms)
        return time_ms <= self.now_ms

    def set_timer(self, time_ms: int) -> None:
        if self._timer_ms is None or time_ms < self._timer_ms:
            self._timer_ms = time_ms

    def take_effects(self, log_effects: list[Effect]) -> list[Effect]:
        if self._timer_ms is None:
            raise AssertionError("no timer is set, but a heartbeat is always scheduled")
        effects = [*self.effects, *log_effects, *self._durable_sends, SetTimer(self._timer_ms)]
        self._last_timer_ms = self._timer_ms
        self.effects, self._durable_sends, self._timer_ms = [], [], None
        return effects
