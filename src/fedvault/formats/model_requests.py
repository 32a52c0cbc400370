"""The requests that distribute and store a model before its certification."""

from typing import Annotated, TypeAlias

from msgspec import Meta

from fedvault.formats.encoding import Digest, Struct, Unsigned
from fedvault.formats.round_ids import RoundScoped
from fedvault.formats.statements import AttestedManifest, MemberSignature

INITIAL_MODEL_PART_BYTES = 2**22
MAX_SHARD_READ_BYTES = 2**21

PartIndex: TypeAlias = Annotated[int, Meta(ge=0, le=1024)]


def count_shard_read_slices(chunk_bytes: int) -> int:
    """Return the most slices of one ReadModelShard. Both sides have its reply in memory."""
    return max(1, MAX_SHARD_READ_BYTES // chunk_bytes)


class StoreInitialModel(Struct, frozen=True, tag="store_initial_model"):
    """A request to keep a part of a proposed model 0.

    From a member that may propose, to an aggregator, with the part as body. Reply: None.

    The aggregator keeps it while the proposal is open, or the task that it created is in round 0.
    It serves no other task.
    """

    proposal_digest: Digest
    fingerprint: Digest
    part_index: PartIndex


class ReadInitialModel(RoundScoped, frozen=True, tag="read_initial_model"):
    """A request for a part of a task's model 0.

    Between the aggregators of a task in its round 0. Reply: None; the body has that part of model 0.
    """

    part_index: PartIndex


class ExpectModel(RoundScoped, frozen=True, tag="expect_model"):
    """An aggregator's notification to a model's relays and likely holders that the round has closed."""


class GetModelTable(RoundScoped, frozen=True, tag="get_model_table"):
    """A request for a new model's manifest and hash table.

    To an aggregator of the first committee. Reply: ModelTable, once the threshold has signed it. With
    `is_probe`, the reply comes at the same time, but is None.
    """

    is_probe: bool = False


class ModelTable(Struct, frozen=True):
    """A manifest with a model, and that model's hash table."""

    attested: AttestedManifest
    hashes: bytes


class ReadModelSlice(RoundScoped, frozen=True, tag="read_model_slice"):
    """A request for one slice of a new model.

    To a relay or an aggregator. Reply: None; the body has the slice's data chunks.
    """

    slice_index: Unsigned


class ReadModelDelta(ReadModelSlice, frozen=True, tag="read_model_delta"):
    """A request for one slice of a masked round's model, as a change of the parent.

    To a relay or an aggregator. Reply: None; the body has the encrypted delta. With `is_probe`, the reply
    comes at the same time, but has no body.
    """

    is_probe: bool = False


class PullModelShard(Struct, frozen=True, tag="pull_model_shard"):
    """A request that a storage node fetches and stores a shard of a new model.

    From an aggregator to a storage node. Reply: Receipt, once it has read the shard and made it durable.

    `permit` is the sender's SHARD_PERMIT signature of (round id, shard_index, the node's public key).
    """

    table: ModelTable
    shard_index: Unsigned
    permit: MemberSignature


class ReadModelShard(RoundScoped, frozen=True, tag="read_model_shard"):
    """A request for a part of a new model's shard.

    From a storage node to an aggregator. Reply: None; the body has the shard's chunks of those slices.

    The shard's default holder needs no `permit`.
    """

    shard_index: Unsigned
    first_slice: Unsigned
    end_slice: Unsigned
    permit: MemberSignature | None
