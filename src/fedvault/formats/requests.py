"""Requests to validators, storage nodes and aggregators, with their replies.

`epoch` in a request is the caller's: an anchor in the reply carries the epoch proofs from there on. A
request with `wait_ms` is a long poll, answered as soon as it can be, or with None after that time.
"""

from typing import Annotated, Literal, TypeAlias

from msgspec import Meta

from fedvault.formats.audits import AuditsQuery
from fedvault.formats.blobs import MAX_SHARD_COUNT, Blob
from fedvault.formats.blocks import Anchor, EpochProof, MerklePath, RecordProof
from fedvault.formats.config import KeyId, Seconds
from fedvault.formats.encoding import Digest, Name, Signature, Struct, Text, Unsigned
from fedvault.formats.governance import ConflictQuery, ErasureQuery, InvestigationQuery
from fedvault.formats.key_records import AuditorAccessQuery
from fedvault.formats.notable_changes import NotableChangesQuery
from fedvault.formats.records import Record
from fedvault.formats.round_ids import DEFAULT_TASK, RoundScoped, TaskName
from fedvault.formats.state import RevocationLink, State
from fedvault.formats.statements import SignedStatement, Statement

MAX_WAIT_MS = 60_000
MAX_QUERY_ROUNDS = 1000
# A validator decodes the entry of every blob of these rounds.
MAX_USAGE_ROUNDS = 32
TAG_PAGE_SIZE = 2000
MAX_FINISHED_TASK_PAGE = 32
MAX_BATCH_BYTES = 4 * 2**20
# While a reply arrives, this many validators may have the same request, and one more after each interval.
# Further replies would only share a slow link, but a single validator could send its reply slowly.
CONCURRENT_REPLY_COUNT = 2
EXTRA_REPLY_INTERVAL_SECONDS = 10.0

WaitTime: TypeAlias = Annotated[int, Meta(ge=0, le=MAX_WAIT_MS)]


def compute_reply_limit(elapsed_seconds: float) -> int:
    """Return how many validators may have an unanswered request while one's reply arrives."""
    return CONCURRENT_REPLY_COUNT + int(elapsed_seconds / EXTRA_REPLY_INTERVAL_SECONDS)


class GetStatus(Struct, frozen=True, tag="get_status"):
    """A request for a server's state.

    To any server, also while it recovers. Reply: Status, which has `disk_fault` only on `checks_disk`, and
    `request_counts`, by type since the server started, only on `reports_usage`. On either, it has the
    `congestion_control` of the connection that the server accepted last.

    A validator describes the round of `task`.
    """

    checks_disk: bool = False
    task: TaskName = DEFAULT_TASK
    reports_usage: bool = False


class Status(Struct, frozen=True):
    """A server's state. A validator adds the open round's deadline in Unix time, and `Config.awaits_keys`.

    It casts no vote to close that round by deadline during the next `seconds_left`.
    """

    state: Literal["ready", "recovering"]
    height: Unsigned
    round_number: Unsigned
    time: float
    deadline_at: float | None = None
    gauges: dict[str, float] = {}  # noqa: RUF012 (msgspec copies an empty default)
    awaits_keys: bool = False
    disk_fault: Text | None = None
    seconds_left: Seconds = 0.0
    request_counts: dict[str, Unsigned] = {}  # noqa: RUF012
    congestion_control: Text | None = None


class ProbeOwnServers(Struct, frozen=True, tag="probe_own_servers"):
    """A request that a validator probes the caller's servers.

    To a validator. Reply: the names of the servers of the caller's organization that do not answer it.
    """

    timeout_ms: WaitTime


class GetHead(Struct, frozen=True, tag="get_head"):
    """A long poll for a validator's committed head.

    Reply: HeadProof, once the committed head has `min_height` and `min_round`; else None.

    With `decided_round`, that round must also have a decision or have ended. Both rounds are those of `task`,
    which must have been created by `min_height`. Once it has finished, no round is waited for.
    """

    epoch: Unsigned
    min_height: Unsigned = 0
    min_round: Unsigned = 0
    wait_ms: WaitTime = 0
    decided_round: Unsigned | None = None
    task: TaskName = DEFAULT_TASK

    def is_satisfied(self, height: int, state: State) -> bool:
        if self.task not in state.current_rounds or (state := state.for_task(self.task)).is_finished:
            return height >= self.min_height
        is_decided = self.decided_round is None or state.is_decided(self.decided_round)
        return is_decided and height >= self.min_height and state.round.number >= self.min_round


class HeadProof(Struct, frozen=True):
    anchor: Anchor
    state: State


class ReadBarrier(Struct, frozen=True, tag="read_barrier"):
    """A request for a header that is not stale.

    Reply: the head's Header, without a proof, once the validator has committed a block at or above the
    highest view for which it held a notarization or finalization when the request arrived. A head that is as
    high as q replies therefore has everything committed before the request.
    """


class GetConfig(Struct, frozen=True, tag="get_config"):
    """A request for a config by its digest. Reply: Config, or None."""

    digest: Digest


class SubmitRecord(Struct, frozen=True, tag="submit_record"):
    """A request to commit a record.

    Reply: RecordProof, once `record` or an equivalent one is committed; an error once it is invalid.

    The validator first waits until it has `min_height`. `conflict` is returned only once the evidence is
    committed. The record stays pending if the caller disconnects.
    """

    record: Record
    epoch: Unsigned
    min_height: Unsigned = 0


class ReserveRound(Struct, frozen=True, tag="reserve_round"):
    """A request to reserve the open round for one fingerprint.

    From a member. Reply: whether no other fingerprint has reserved the open round for that member.

    The validator first waits until it has `min_height`. With `is_dry_run`, it answers and reserves nothing.
    """

    signed: SignedStatement
    min_height: Unsigned
    is_dry_run: bool = False


class ReportAbsence(RoundScoped, frozen=True, tag="report_absence"):
    """A report to a validator that an aggregator is absent.

    From an aggregator. Reply: AbsenceVote if the validator's own probe of `member` fails; or None.
    """

    member: Name


class ReportOverdue(RoundScoped, frozen=True, tag="report_overdue"):
    """A report to a validator that a closed round is overdue for the `count`th time.

    From an aggregator. Reply: AbsenceVote, with tag OVERDUE, if the validator's own timer agrees; or None.
    """

    count: Unsigned


class AbsenceVote(Struct, frozen=True):
    validator_index: Unsigned
    signature: Signature


class FindRecord(RoundScoped, frozen=True, tag="find_record"):
    """A request for the record of a round's update or model.

    Reply: LocatedRecord of the update or, for MODEL_MEMBER, of the round's last record; or None.
    """

    member: Name
    epoch: Unsigned
    wait_ms: WaitTime = 0


class LocatedRecord(Struct, frozen=True):
    """A record's proof, with the holders of its blob.

    `holders` are the blob's current holders. They are a hint: the shard root verifies what they send.
    The record that has ended the task's latest round comes with the `state` of the proof's anchor, which
    saves every trainer a request.
    """

    proof: RecordProof
    holders: Annotated[tuple[Unsigned, ...], Meta(max_length=64)]
    state: State | None = None


class GetRecord(Struct, frozen=True, tag="get_record"):
    """A request for a record by its ledger index. Reply: RecordProof, or None."""

    ledger_index: Unsigned
    epoch: Unsigned


class GetBlocks(Struct, frozen=True, tag="get_blocks"):
    """A request for consecutive committed blocks.

    Reply: a BlockBatch from `first_height` with about `max_bytes`, not past `last_height`; or None.
    """

    first_height: Annotated[int, Meta(ge=1, le=2**53)]
    epoch: Unsigned
    wait_ms: WaitTime = 0
    last_height: Unsigned | None = None
    max_bytes: Annotated[int, Meta(ge=1, le=MAX_BATCH_BYTES)] = MAX_BATCH_BYTES


class GetOpeningState(RoundScoped, frozen=True, tag="get_opening_state"):
    """A request for the state at a round's opening.

    Reply: the State after the block that opened the round, which that block's header proves; or None.
    """


class GetAncestorProof(Struct, frozen=True, tag="get_ancestor_proof"):
    """A request for the proof that an earlier block is in the head's history.

    Reply: the AncestorProof of the block at `height`, or None.
    """

    height: Unsigned
    epoch: Unsigned


class AncestorProof(Struct, frozen=True):
    """A validator's head, and the path to it from an earlier block."""

    head: HeadProof
    history_path: MerklePath


class GetRevocations(Struct, frozen=True, tag="get_revocations"):
    """A request for a part of the chain of revocations.

    Reply: a page of the RevocationEntry values from `link` back to `first_index`, newest first.
    """

    link: RevocationLink
    first_index: Unsigned


class RoundQuery(RoundScoped, frozen=True, tag="round"):
    """A query for an ended round.

    Answer: the RoundState of an ended round, with its later revocations; or None.
    """


class MaskedRoundQuery(RoundScoped, frozen=True, tag="masked_round"):
    """A query for what any round has pinned. Answer: its MaskedRound, or None if it is not masked."""


class BlobQuery(RoundScoped, frozen=True, tag="blob"):
    """A query for a certified blob and its holders. Answer: the BlobEntry, or None."""

    member: Name


class EvidenceQuery(Struct, frozen=True, tag="evidence"):
    """A query for committed evidence.

    Answer: the next page of EvidenceEntry values from `first_index`, in commit order.
    """

    first_index: Unsigned


class FingerprintQuery(Struct, frozen=True, tag="fingerprint"):
    """A query for a member's earlier use of a fingerprint.

    Answer: the FingerprintEntry of the member's latest update with that fingerprint or
    `adapter_fingerprint`, or None. For zeros, it is that of its first plaintext update of version 4.
    """

    member: Name
    fingerprint: Digest


class InputRoundsQuery(Struct, frozen=True, tag="input_rounds"):
    """A query for the models that used revoked updates.

    Answer: for a page of the entries of the equal GetRevocations, the round whose certified model has that
    update as an input, or None.
    """

    link: RevocationLink
    first_index: Unsigned


class ModelRoundsQuery(Struct, frozen=True, tag="model_rounds"):
    """A query for a model by its fingerprint. Answer: the RoundId of each such model, in commit order."""

    fingerprint: Digest


class ProposalQuery(Struct, frozen=True, tag="proposal"):
    """A query for the execution of a proposal.

    Answer: the ledger index of the record that executed the proposal, or None.
    """

    digest: Digest


class RoundRangeQuery(RoundScoped, frozen=True):
    """Base of the queries about `round_count` rounds from `round_id` on."""

    round_count: Annotated[int, Meta(ge=1, le=MAX_QUERY_ROUNDS)]


class ModelsQuery(RoundRangeQuery, frozen=True, tag="models"):
    """A query for certified models. Answer: the ModelEntry of each round that has a model."""


class EvaluationsQuery(RoundRangeQuery, frozen=True, tag="evaluations"):
    """A query for the members' evaluations.

    Answer: (EvaluationEntry values by round and member, the number of rounds that this page covers).
    """


class RoundUsage(Struct, frozen=True):
    """The blobs that a round has certified, and the bytes of all their shard files."""

    round_number: Unsigned
    blob_count: Annotated[int, Meta(ge=1)]
    byte_count: Annotated[int, Meta(ge=1)]
    close_time_ms: Unsigned | None


class UsageQuery(RoundScoped, frozen=True, tag="usage"):
    """A query about `round_count` ended rounds from this one. Answer: the RoundUsage of each with a blob."""

    round_count: Annotated[int, Meta(ge=1, le=MAX_USAGE_ROUNDS)]


class CloseBracket(Struct, frozen=True):
    """The last round that closed up to a time, and the first that closed after it, if they exist.

    With `has_wrong_clock`, rounds between the two have close times that are out of order.
    """

    before: Unsigned | None
    after: Unsigned | None
    has_wrong_clock: bool


class ClosesQuery(RoundScoped, frozen=True, tag="closes"):
    """A query for the closes around a Unix time, among the rounds before this one. Answer: a CloseBracket."""

    time_ms: Unsigned


class CommitTimeQuery(Struct, frozen=True, tag="commit_time"):
    """A query for the time of a record that ended a round.

    Answer: whether this validator first had it between the two Unix times, by its own clock.
    """

    ledger_index: Unsigned
    start_ms: Unsigned
    end_ms: Unsigned


class TagsQuery(Struct, frozen=True, tag="tags"):
    """A query for the tags of models.

    Answer: up to TAG_PAGE_SIZE TagEntry values of all tasks from `first_index`, in commit order.
    """

    first_index: Unsigned


class GroupKeyQuery(Struct, frozen=True, tag="group_key"):
    """A query for generations of a group key.

    Answer: a page of GroupKey values from `first` up to `last_generation`, with the shared secrets.
    A value with MAX_ROW_SECRETS or more of them may continue at the next `row_index`.
    """

    first: KeyId
    last_generation: Unsigned
    row_index: Unsigned = 0


class FinishedTasksQuery(Struct, frozen=True, tag="finished_tasks"):
    """A query for finished tasks.

    Answer: up to `limit` FinishedTask values, by name in lower case, from `first_name` on. Each
    has the final model that later rollbacks leave.
    """

    first_name: Name
    limit: Annotated[int, Meta(ge=1, le=MAX_FINISHED_TASK_PAGE)] = MAX_FINISHED_TASK_PAGE


Query: TypeAlias = (
    FinishedTasksQuery
    | RoundQuery
    | MaskedRoundQuery
    | BlobQuery
    | EvidenceQuery
    | AuditsQuery
    | NotableChangesQuery
    | FingerprintQuery
    | InputRoundsQuery
    | ModelRoundsQuery
    | ProposalQuery
    | ConflictQuery
    | ModelsQuery
    | EvaluationsQuery
    | UsageQuery
    | ClosesQuery
    | CommitTimeQuery
    | TagsQuery
    | GroupKeyQuery
    | AuditorAccessQuery
    | ErasureQuery
    | InvestigationQuery
)


class RunQuery(Struct, frozen=True, tag="run_query"):
    """A read of the history tables, once the validator has `record_count` records; later ones are ignored.

    The answer has no proof, so a caller needs the same one from f + 1 validators.
    """

    query: Query
    record_count: Unsigned


LedgerRead: TypeAlias = (
    GetHead
    | GetConfig
    | FindRecord
    | GetRecord
    | GetBlocks
    | GetOpeningState
    | GetAncestorProof
    | GetRevocations
    | RunQuery
)


class GetEpochProof(Struct, frozen=True, tag="get_epoch_proof"):
    """A request for the proof that `epoch` has ended.

    To a storage node or aggregator, also while it recovers. Reply: EpochProof, or None if it has none.
    """

    epoch: Unsigned


class StoreShard(Struct, frozen=True, tag="store_shard"):
    """A request to store a shard of an update.

    To a storage node, with the shard as body. Reply: Receipt of generation 0, once the shard is durable.

    `authorization` names the blob, and `table` is its hash table. A repeated request succeeds.
    Without a body, it gets a new receipt if the node has an intact file of the shard.

    A shard above MAX_SHARD_BODY_BYTES, or with `opens_upload`, is never the body. Unless the node has it, the
    reply has a byte for each stripe, which is 1 if it is missing, and StoreShardPiece requests follow.
    """

    authorization: SignedStatement
    shard_index: Unsigned
    table: bytes
    opens_upload: bool = False


class ListShards(Struct, frozen=True, tag="list_shards"):
    """A request for the shards of `blob` that a storage node has durably, certified or not.

    From the organization that sends the update, or from an aggregator for a model. Reply: ShardListing.
    """

    blob: Blob
    epoch: Unsigned | None = None


class ShardListing(Struct, frozen=True):
    """With `is_full`, the node has no shard of the blob, and lacks the capacity for one.

    `epoch_proof` ends the request's `epoch`, if the node knows a later one. The node has a part of each
    shard in `partial_indexes`, from an interrupted upload.
    """

    indexes: Annotated[tuple[Unsigned, ...], Meta(max_length=MAX_SHARD_COUNT)]
    is_full: bool = False
    epoch_proof: EpochProof | None = None
    partial_indexes: Annotated[tuple[Unsigned, ...], Meta(max_length=MAX_SHARD_COUNT)] = ()


class ReadShard(Struct, frozen=True, tag="read_shard"):
    """A request for stripes of a shard.

    To a storage node. Reply: the hash table if `include_table`, else empty bytes; the body has the chunks.

    `services.storage.access` says who may read which blob. An update is also served before it is certified,
    and a model only afterwards.
    """

    blob: Blob
    shard_index: Unsigned
    first_stripe: Unsigned
    stripe_count: Unsigned
    include_table: bool


class AnnounceUpdate(Struct, frozen=True, tag="announce_update"):
    """A notification that an update is being uploaded.

    From the sender to an aggregator, without a reply: the nodes to which it has sent shards so far.

    It is a hint to start reading. The update counts only if the ledger certifies this very statement.
    The first announcement has the blob's hash `table`, which saves the aggregator a round trip.
    """

    statement: Statement
    holders: Annotated[tuple[Unsigned | None, ...], Meta(max_length=64)]
    table: bytes = b""
