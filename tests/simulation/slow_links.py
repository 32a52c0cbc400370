"""Correct replicas in virtual time, on links with a limited rate in each direction."""

import heapq
from collections import Counter
from itertools import count

from fedvault.consensus import effects
from fedvault.consensus.events import MessageReceived, RecordSubmitted
from fedvault.consensus.replica import Replica
from fedvault.formats.encoding import encode
from tests.support.consortium import Consortium, create_digest, get_key

DELAY_MS = 30
# TLS, TCP and IP add about this much to a message.
OVERHEAD_BYTES = 100


class SlowLinks:
    """A message waits in its sender's queue, travels for DELAY_MS, and waits in its recipient's queue."""

    def __init__(self, validator_count, link_mbit):
        self.consortium = Consortium(validator_count, privacy="masked")
        self.bytes_per_ms = 125 * link_mbit
        self.keys = self.consortium.genesis.config.validator_keys
        self.now_ms, self._queue, self._sequence = 0, [], count()
        self.sent_bytes, self.commit_times_ms = Counter(), {}
        self._sending_until_ms, self._receiving_until_ms, self._timers_ms = Counter(), Counter(), {}
        self.replicas = {}
        for member, key in zip(self.consortium.genesis.config.members, self.keys, strict=True):
            ledger, nonce = self.consortium.create_ledger(), create_digest("nonce", member.name)
            self.replicas[key] = Replica(ledger, get_key(member.name, "validator"), [], nonce, 0)
            self._schedule_call(0, self._handle_events, key)

    def _schedule_call(self, time_ms, function, *arguments):
        heapq.heappush(self._queue, (time_ms, next(self._sequence), function, arguments))

    def run_until(self, is_done, timeout_ms):
        """Return whether `is_done()` became true within `timeout_ms`."""
        end_ms = self.now_ms + timeout_ms
        while self._queue[0][0] <= end_ms and not is_done():
            self.now_ms, _, function, arguments = heapq.heappop(self._queue)
            function(*arguments)
        return is_done()

    def submit_updates(self):
        """Every member submits its update to its own validator. Return the records' total size."""
        head, byte_count = self.replicas[self.keys[0]].ledger.head, 0
        for member, key in zip(head.config.members, self.keys, strict=True):
            record = self.consortium.create_update(head, member.name)
            self._handle_events(key, RecordSubmitted(get_key(member.name, "submit").public_key, record))
            byte_count += len(encode(record))
        return byte_count

    def _handle_events(self, key, *events):
        for effect in self.replicas[key].handle_events(events, int(self.now_ms)):
            match effect:
                case effects.Send(recipients, message):
                    self._send_message(key, recipients, message)
                case effects.RecordCommitted():
                    self.commit_times_ms[key] = self.now_ms
                case effects.SetTimer(time_ms) if time_ms < self._timers_ms.get(key, time_ms + 1):
                    self._timers_ms[key] = time_ms
                    self._schedule_call(max(time_ms, self.now_ms), self._expire_timer, key, time_ms)

    def _expire_timer(self, key, time_ms):
        if self._timers_ms.get(key) == time_ms:
            del self._timers_ms[key]
            self._handle_events(key)

    def _send_message(self, sender, recipients, message):
        byte_count = len(encode(message)) + OVERHEAD_BYTES
        duration_ms, event = byte_count / self.bytes_per_ms, MessageReceived(sender, message)
        for recipient in recipients:
            self.sent_bytes[type(message).__name__] += byte_count
            start_ms = max(self.now_ms, self._sending_until_ms[sender])
            self._sending_until_ms[sender] = start_ms + duration_ms
            self._schedule_call(start_ms + DELAY_MS, self._receive_message, recipient, event, duration_ms)

    def _receive_message(self, recipient, event, duration_ms):
        end_ms = max(self.now_ms, self._receiving_until_ms[recipient]) + duration_ms
        self._receiving_until_ms[recipient] = end_ms
        self._schedule_call(end_ms, self._handle_events, recipient, event)
