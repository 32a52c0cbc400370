"""Gets pending records to a leader, and a round's records to every validator."""

from collections.abc import Iterable

from fedvault.consensus.context import ReplicaContext
from fedvault.consensus.messages import PendingRecords, RecordOffer, RecordRequest
from fedvault.consensus.pool import PendingRecord, RecordPool
from fedvault.consensus.simplex import Simplex
from fedvault.formats.blocks import MAX_BLOCK_BYTES, MAX_BLOCK_RECORDS
from fedvault.formats.records import Record


class RecordForwarder:
    def __init__(self, context: ReplicaContext, pool: RecordPool) -> None:
        self._context, self._pool = context, pool
        self._gossip_count = 0
        # By peer: the entries that it has requested during this call.
        self._requests: dict[bytes, dict[bytes, PendingRecord]] = {}

    def forward_new_records(self, simplex: Simplex) -> None:
        """Send each local record to the next two leaders, and to all if no block has it after a short wait.

        Only then do the other validators start their view timers, so the wait adds to a silent leader's cost.
        A round's record from a client goes to all at once, so that they check its signatures while the leader
        does, and not after it (journal/14).
        """
        context = self._context
        entries = [
            entry for entry in self._pool.entries.values() if entry.is_local and not entry.is_broadcast
        ]
        if not entries:
            return
        proposed_digests, delay_ms = simplex.collect_proposed_records(), context.timeout.duration_ms * 2 // 5
        entries = [entry for entry in entries if entry.digest not in proposed_digests]
        broadcast_entries = [
            entry
            for entry in entries
            if (entry.is_submitted and not entry.is_background)
            or context.is_due(entry.received_ms + delay_ms)
        ]
        self._send_records(context.validators.peers, broadcast_entries)
        for entry in broadcast_entries:
            entry.is_broadcast = True
        for leader in simplex.get_next_leaders() if entries else ():
            unsent = [entry for entry in entries if not entry.is_broadcast and leader not in entry.recipients]
            for entry in unsent:
                entry.recipients.add(leader)
            if leader != context.own_key:
                self._send_records((leader,), unsent)

    def offer_waiting_records(self, simplex: Simplex) -> None:
        """At each heartbeat: offer the local records to all, and the others to the leader and one more peer.

        The second part covers a sender that has crashed or reached only a few validators, at linear cost.
        Records wait longest when links are full, and resending them would keep those full (journal/2220).
        """
        context, peers = self._context, self._context.validators.peers
        cutoff_ms = context.now_ms - context.detector.heartbeat_interval_ms
        entries = [
            entry
            for entry in self._pool.entries.values()
            if entry.received_ms <= cutoff_ms and entry.is_checked and not entry.is_deferred
        ]
        if not entries or not peers:
            return
        self._send_offers(peers, [entry.digest for entry in entries if entry.is_local])
        self._gossip_count += 1
        neighbor = peers[((context.validators.own_index or 0) + self._gossip_count) % len(peers)]
        keys = dict.fromkeys([*simplex.get_next_leaders()[:1], neighbor])
        recipients = tuple(key for key in keys if key != context.own_key)
        self._send_offers(recipients, [entry.digest for entry in entries if not entry.is_local])

    def _send_offers(self, recipients: tuple[bytes, ...], digests: list[bytes]) -> None:
        for start in range(0, len(digests), MAX_BLOCK_RECORDS):
            self._context.send(recipients, RecordOffer(tuple(digests[start : start + MAX_BLOCK_RECORDS])))

    def receive_offer(self, sender: bytes, offer: RecordOffer) -> None:
        if digests := tuple(filter(self._pool.is_needed, offer.digests)):
            self._context.send((sender,), RecordRequest(digests))

    def receive_request(self, sender: bytes, request: RecordRequest) -> None:
        entries = self._requests.setdefault(sender, {})
        for digest in request.digests:
            if entry := self._pool.entries.get(digest):
                entries[digest] = entry

    def answer_requests(self) -> None:
        """A call sends each peer at most the bytes of one block, whatever it has requested."""
        requests, self._requests = self._requests, {}
        for peer, entries in requests.items():
            self._send_records((peer,), entries.values(), max_message_count=1)

    def _send_records(
        self,
        recipients: tuple[bytes, ...],
        entries: Iterable[PendingRecord],
        max_message_count: int | None = None,
    ) -> None:
        batches: list[list[Record]] = []
        byte_count = 0
        for entry in entries:
            byte_count += entry.byte_count
            if not batches or byte_count > MAX_BLOCK_BYTES or len(batches[-1]) == MAX_BLOCK_RECORDS:
                batches.append([])
                byte_count = entry.byte_count
            batches[-1].append(entry.record)
        for records in batches[:max_message_count]:
            height = self._context.ledger.head.header.height
            self._context.send(recipients, PendingRecords(height, tuple(records)))
