"""Requests for repair, scrubbing and storage health, with their replies."""

from typing import Annotated, TypeAlias

from msgspec import Meta

from fedvault.formats.blobs import MAX_SHARD_COUNT, Blob, ReceiptClaim
from fedvault.formats.encoding import Digest, Name, Signature, Struct, Unsigned
from fedvault.formats.model_requests import ExpectModel, PullModelShard, ReadModelDelta, ReadModelSlice
from fedvault.formats.repair import NodeStateChange
from fedvault.formats.requests import GetEpochProof, GetStatus, ListShards, ReadShard, StoreShard, WaitTime
from fedvault.formats.round_ids import RoundScoped

# A report only counts further damaged shards, and their node then counts as missing all of its shards.
MAX_LISTED_SHARDS = 20_000
MAX_PARITY_GROUPS = 512
# The most chunk bytes of one request or reply. A node holds no larger part of a shard in memory for it.
MAX_SHARD_BODY_BYTES = 16 * 2**20


class StoreRepairedShard(Struct, frozen=True, tag="store_repaired_shard"):
    """A request to store a rebuilt or copied shard.

    From a repairer to a new holder, with the shard as body. Reply: Receipt of `claim`, once durable.

    The new holder first waits until it has `min_height`, and checks that the move is due. A large shard
    is sent in pieces, as for StoreShard.
    """

    claim: ReceiptClaim
    table: bytes
    min_height: Unsigned = 0


class StoreShardPiece(Struct, frozen=True, tag="store_shard_piece"):
    """A request to keep chunks of a shard whose upload is open. Any storage node may send an update's.

    The body has the chunks from `first_stripe` on. Reply: Receipt of `claim` once the whole shard is durable,
    and until then None.
    """

    claim: ReceiptClaim
    first_stripe: Unsigned


class ForwardStripes(Struct, frozen=True, tag="forward_stripes"):
    """A request to send each of `holders` its chunks of some stripes of a masked update.

    From the update's sender to any storage node. The body has each data shard's chunks from `first_stripe`
    on, shard after shard. Reply: FailedIndexes, which proves nothing. It waits for `data_shards` holders,
    and if the window `is_last`, briefly for the others.
    """

    blob: Blob
    holders: Annotated[tuple[Unsigned | None, ...], Meta(max_length=MAX_SHARD_COUNT)]
    first_stripe: Unsigned
    is_last: bool = False


# The shard indexes whose holders have refused their chunks, or could not be reached.
FailedIndexes: TypeAlias = Annotated[tuple[Unsigned, ...], Meta(max_length=MAX_SHARD_COUNT)]


def get_upload_claim(request: StoreShard | StoreRepairedShard) -> ReceiptClaim:
    """Return what the receipt for `request` states."""
    if isinstance(request, StoreRepairedShard):
        return request.claim
    return ReceiptClaim(request.authorization.statement.blob, request.shard_index, 0)


class DamageReport(Struct, frozen=True):
    """A holder's permission for one repairer to read the blob's other shards.

    `signature` is the DAMAGE signature of (blob, shard_index, the repairer's node id) by that shard's holder.
    """

    shard_index: Unsigned
    signature: Signature


class RebuildShard(Struct, frozen=True, tag="rebuild_shard"):
    """A request to rebuild a damaged shard.

    From the holder of a damaged shard to a repairer. Reply: the hash table; the body has that shard's chunks
    of `stripe_count` stripes, by default of all.
    """

    blob: Blob
    report: DamageReport
    first_stripe: Unsigned = 0
    stripe_count: Unsigned | None = None


class ReadForRebuild(Struct, frozen=True, tag="read_for_rebuild"):
    """A request for a shard from which a damaged one is rebuilt.

    From the repairer that `report` names to another holder. Same reply as for `request`.
    """

    request: ReadShard
    report: DamageReport


class ChallengeShard(Struct, frozen=True, tag="challenge_shard"):
    """A request that a holder proves that it has stripes of a shard.

    From a validator or a storage node. Reply: ChallengeAnswer, once the holder has verified the stripes
    on its disk. The reply has no ciphertext, which the challenger's organization might be able to decrypt.

    With `includes_chunk`, its body has the first chunk. That is only for the validator of a member that may
    read the blob, which must be a model or a masked update.
    """

    blob: Blob
    shard_index: Unsigned
    first_stripe: Unsigned
    stripe_count: Unsigned
    nonce: Digest
    includes_chunk: bool = False


class ChallengeAnswer(Struct, frozen=True):
    """The blob's hash table, and the chunks' BLAKE3 hash, keyed by the nonce and the answering node."""

    table: bytes
    digest: Digest


class ChallengeParity(Struct, frozen=True, tag="challenge_parity"):
    """A request for a holder's terms of a parity check.

    From a validator or a storage node to a holder. Reply: ParityTerms, one for each of `groups`.

    A group's bytes are `data_shards + 1` distinct shard indexes, of which one is the holder's.
    """

    blob: Blob
    nonce: Digest
    groups: Annotated[tuple[bytes, ...], Meta(max_length=MAX_PARITY_GROUPS)]


ParityTerms: TypeAlias = tuple[Annotated[bytes, Meta(min_length=64, max_length=64)], ...]


class BlobName(RoundScoped, frozen=True):
    member: Name


class GetNodeReport(Struct, frozen=True, tag="get_node_report"):
    """A request for a storage node's health.

    To a storage node. Reply: NodeReport, once the node has `min_height`.

    A node that has just started first waits a few seconds for its inventory.
    """

    min_height: Unsigned


class NodeReport(Struct, frozen=True):
    """A storage node's report of its own health.

    `damaged` lists blobs whose shard on this node is missing or corrupt; it may be fewer than
    `damaged_count`. `repair_rate` is in shard bytes restored per second. `suspected_nodes` failed this
    node's latest challenge, and `unproven_nodes` its latest parity check of one of their blobs.
    """

    shard_count: Unsigned
    used_bytes: Unsigned
    free_bytes: Unsigned
    is_full: bool
    damaged_count: Unsigned
    damaged: Annotated[tuple[BlobName, ...], Meta(max_length=MAX_LISTED_SHARDS)]
    invalid: Annotated[tuple[BlobName, ...], Meta(max_length=MAX_LISTED_SHARDS)]
    repair_rate: Annotated[float, Meta(ge=0, le=1e15)]
    suspected_nodes: tuple[Unsigned, ...]
    unproven_nodes: tuple[Unsigned, ...] = ()


class RunScrub(Struct, frozen=True, tag="run_scrub"):
    """A request to verify all of a node's shards now.

    To a storage node. Without `scrub_id` it starts a full pass. Reply: ScrubReport, once the pass and its
    repairs have ended or after `wait_ms`.
    """

    scrub_id: Unsigned | None
    wait_ms: WaitTime


class ScrubReport(Struct, frozen=True):
    scrub_id: Unsigned
    is_complete: bool = False
    shard_count: Unsigned = 0
    checked_count: Unsigned = 0
    damaged_count: Unsigned = 0
    repaired_count: Unsigned = 0


StorageRequest: TypeAlias = (
    GetStatus
    | GetEpochProof
    | StoreShard
    | StoreShardPiece
    | ForwardStripes
    | ListShards
    | ReadShard
    | ExpectModel
    | PullModelShard
    | ReadModelSlice
    | ReadModelDelta
    | RebuildShard
    | ReadForRebuild
    | StoreRepairedShard
    | ChallengeShard
    | ChallengeParity
    | GetNodeReport
    | RunScrub
)


class ReportNode(Struct, frozen=True, tag="report_node"):
    """A report that a storage node is at fault.

    To a validator: the node is silent or, with `blob`, failed a challenge for its shard of that blob.

    The validator probes the node itself. Reply: None until its probes have failed for `lost_after_seconds`,
    and then its TimedVote for the node's LossClaim or, with `blob`, for the shard's ShardLossClaim.
    """

    node_id: Unsigned
    blob: BlobName | None


class TimedVote(Struct, frozen=True):
    """A validator's signature of (a value, `time_ms`), where `time_ms` is its Unix time."""

    time_ms: Unsigned
    signature: Signature


class DateNodeChange(Struct, frozen=True, tag="date_node_change"):
    """A lost storage node's request for a validator's vote for its reinstatement. Reply: TimedVote.

    The validator first waits until it has `min_height`, and votes only if the node passes its probe.
    """

    change: NodeStateChange
    min_height: Unsigned


class ScanBlobs(Struct, frozen=True, tag="scan_blobs"):
    """A request to count degraded blobs.

    To a validator. Reply: the HealthPage of the next blobs from `first`, once it has `min_height`.

    A shard counts as missing if its holder is lost or in `unavailable_nodes`, or `damaged` pairs that holder
    with the blob. It awaits no repair if that holder is in `waiting_nodes`, whose archives have an outage.
    """

    first: BlobName
    min_height: Unsigned
    unavailable_nodes: tuple[Unsigned, ...]
    damaged: Annotated[tuple[tuple[Unsigned, BlobName], ...], Meta(max_length=MAX_LISTED_SHARDS)]
    waiting_nodes: tuple[Unsigned, ...] = ()


class HealthPage(Struct, frozen=True):
    """The counts of one page of a scan of the blobs.

    `degraded_count` includes `unreadable_count`. Pending shards are those that repair restores or moves:
    the damaged ones, and those on lost or draining nodes or beyond the caps. Blocked shards are pending,
    but no active node may take them. Their blobs count as degraded, as do those that exceed the caps. `next`
    is None on the last page.
    """

    blob_count: Unsigned
    degraded_count: Unsigned
    unreadable_count: Unsigned
    missing_shard_count: Unsigned
    pending_shard_count: Unsigned
    blocked_shard_count: Unsigned
    pending_bytes: Unsigned
    next: BlobName | None


StorageLedgerRequest: TypeAlias = ReportNode | DateNodeChange | ScanBlobs
