"""Fetches the committed blocks, certificates and notarized blocks that a replica lacks, and serves them."""

from collections.abc import Callable

from fedvault.consensus.block_tree import BlockTree
from fedvault.consensus.context import ReplicaContext
from fedvault.consensus.messages import Heartbeat, SyncRequest, SyncResponse
from fedvault.consensus.settings import MAX_BLOCKS_PER_MESSAGE, MAX_SYNC_BATCH_BYTES
from fedvault.formats.requests import compute_reply_limit
from fedvault.ledger.prover import create_batch


def create_sync_response(context: ReplicaContext, tree: BlockTree, request: SyncRequest) -> SyncResponse:
    ledger, batch = context.ledger, None
    if request.height < ledger.head.header.height and not ledger.is_catching_up:
        batch = create_batch(ledger, request.height + 1, request.proof_epoch, MAX_SYNC_BATCH_BYTES)
    certificates = tree.get_certificates(tree.committed_view + 1, min(request.missing_view, tree.view - 1))
    blocks = tuple(tree.nodes[digest].block for digest in request.digests if digest in tree.nodes)
    return SyncResponse(batch, certificates, blocks)


def is_ahead(peer: Heartbeat, own: Heartbeat) -> bool:
    return peer.height > own.height or (
        peer.epoch == own.epoch
        and (
            peer.view > own.view
            or peer.notarized_view > own.notarized_view
            or peer.finalized_view > own.finalized_view
        )
    )


class Synchronizer:
    """A replica's requests for missing blocks and certificates, and its replies to such requests.

    Asks one peer at a time, in rotation, so a silent or lying peer costs one retry interval.

    What is missing is usually in flight, so the first request waits a moment.

    `is_receiving(peer)` is whether a part of a message has arrived from `peer`. It only postpones requests.
    """

    def __init__(self, context: ReplicaContext, is_receiving: Callable[[bytes], bool]) -> None:
        self._context, self._is_receiving = context, is_receiving
        # The heartbeats that claim more than this replica had, each with the time at which to act on it.
        self._claims: dict[bytes, tuple[int, Heartbeat]] = {}
        # By peer: the time of its latest request, if that is unanswered.
        self._request_times: dict[bytes, int] = {}
        self._peer_index = context.validators.own_index or 0
        self._missing_since_ms: int | None = None
        self._next_request_ms = context.now_ms

    def receive_heartbeat(self, sender: bytes, heartbeat: Heartbeat, own: Heartbeat) -> None:
        context, earlier = self._context, self._claims.get(sender)
        if is_ahead(heartbeat, own) and not (earlier and is_ahead(earlier[1], own)):
            delay_ms = context.timeout.duration_ms // 2 if own.is_voting else 0
            self._claims[sender] = (context.now_ms + delay_ms, heartbeat)

    def accept_response(self, sender: bytes) -> bool:
        """Return whether `sender` has an unanswered request."""
        return self._request_times.pop(sender, None) is not None

    def record_progress(self) -> None:
        """A response was useful, so the next request need not wait."""
        self._next_request_ms = self._context.now_ms
        self._missing_since_ms = self._context.now_ms - self._context.timeout.duration_ms

    def request_missing(self, tree: BlockTree, own: Heartbeat, has_timed_out: bool) -> None:
        """After a view timeout it asks anyway: faulty validators may have sent their votes to others only."""
        context = self._context
        self._claims = {key: claim for key, claim in self._claims.items() if is_ahead(claim[1], own)}
        claimants = {key for key, (time_ms, _) in self._claims.items() if context.is_due(time_ms)}
        if not (tree.missing_digests or tree.missing_view or context.ledger.is_catching_up):
            self._missing_since_ms = None
        elif self._missing_since_ms is None:
            self._missing_since_ms = context.now_ms
        is_missing = self._missing_since_ms is not None and context.is_due(
            self._missing_since_ms + context.timeout.duration_ms // 10
        )
        if not (claimants or is_missing or has_timed_out) or not context.is_due(self._next_request_ms):
            return
        self._next_request_ms = context.now_ms + context.timeout.duration_ms // 2
        context.set_timer(self._next_request_ms)
        receiving = {
            peer: time_ms for peer, time_ms in self._request_times.items() if self._is_receiving(peer)
        }
        # A round can wait for a replica that votes, so faulty peers must not delay its requests.
        if receiving and (context.ledger.is_catching_up or not own.is_voting):
            start_ms = min(receiving.values())
            unanswered_count = sum(time_ms >= start_ms for time_ms in self._request_times.values())
            if unanswered_count >= compute_reply_limit((context.now_ms - start_ms) / 1000):
                return
        # Liars could monopolize the claims, so what is known to be missing is asked of every peer in turn.
        if peer := self._select_peer(set() if is_missing else claimants):
            self._claims.pop(peer, None)
            if peer in receiving:
                return
            self._request_times[peer] = context.now_ms
            digests = tuple(tree.missing_digests)[:MAX_BLOCKS_PER_MESSAGE]
            context.send(
                (peer,), SyncRequest(own.height, context.ledger.verifier.epoch, tree.missing_view, digests)
            )

    def _select_peer(self, claimants: set[bytes]) -> bytes | None:
        context, peers = self._context, self._context.validators.peers
        self._claims = {
            key: claim for key, claim in self._claims.items() if key in context.validators.indexes
        }
        for _ in peers:
            self._peer_index += 1
            peer = peers[self._peer_index % len(peers)]
            if peer in claimants or not (claimants or context.detector.is_unreachable(peer, context.now_ms)):
                return peer
        self._peer_index += 1
        return peers[self._peer_index % len(peers)] if peers else None
