"""The requests that distribute and store a model between its round's decision and its certification."""

from fedvault.formats.encoding import Struct, Unsigned
from fedvault.formats.round_ids import RoundScoped
from fedvault.formats.statements import AttestedManifest, MemberSignature


class GetModelTable(RoundScoped, frozen=True, tag="get_model_table"):
    """To an aggregator of the first committee. Reply: ModelTable, once the threshold has signed it."""


class ModelTable(Struct, frozen=True):
    """A manifest with a model, and that model's hash table."""

    attested: AttestedManifest
    hashes: bytes


class ReadModelSlice(RoundScoped, frozen=True, tag="read_model_slice"):
    """To a relay or an aggregator. Reply: None; the body has the slice's data chunks."""

    slice_index: Unsigned


class PullModelShard(Struct, frozen=True, tag="pull_model_shard"):
    """From an aggregator to a storage node. Reply: Receipt, once it has read the shard and made it durable.

    `permit` is the sender's SHARD_PERMIT signature of (round id, shard_index, the node's public key).
    """

    table: ModelTable
    shard_index: Unsigned
    permit: MemberSignature


class ReadModelShard(RoundScoped, frozen=True, tag="read_model_shard"):
    """From a storage node to an aggregator. Reply: None; the body has the shard's chunks of those slices."""

    shard_index: Unsigned
    first_slice: Unsigned
    end_slice: Unsigned
    permit: MemberSignature
