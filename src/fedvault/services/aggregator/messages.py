"""Requests between aggregators."""

from typing import TypeAlias

from fedvault.formats.config import GroupKey
from fedvault.formats.encoding import Name, PublicKey, Signature, Struct, Unsigned
from fedvault.formats.requests import AnnounceUpdate, GetStatus, ReadShard
from fedvault.formats.statements import AttestedManifest, Manifest


class ShareAttestation(Struct, frozen=True, tag="share_attestation"):
    """The sender's ATTESTATION signature of `manifest`. Reply: None."""

    manifest: Manifest
    signature: Signature


class ReportUnreadable(Struct, frozen=True, tag="report_unreadable"):
    """The sender cannot read an input. `signature` is its EXCLUSION signature, once its reads time out."""

    round_number: Unsigned
    member: Name
    signature: Signature | None


class RelayShard(Struct, frozen=True, tag="relay_shard"):
    """Forward `request` to the storage node with `holder_key`, which the sender cannot reach. Same reply."""

    holder_key: PublicKey
    request: ReadShard


class AggregatorHeartbeat(Struct, frozen=True, tag="aggregator_heartbeat"):
    """The sender is working on the current round, and repeats this until a last report without `is_busy`."""

    is_busy: bool = True


class StoreModelShard(Struct, frozen=True, tag="store_model_shard"):
    """Upload the receiver's own copy of one shard of the attested model. Reply: the node's Receipt."""

    attested: AttestedManifest
    shard_index: Unsigned
    holder_key: PublicKey


class ConfirmGroupKey(Struct, frozen=True, tag="confirm_group_key"):
    """A generation that is due at `height`. Reply: the receiver's signature for a KeyGenerationRecord."""

    key: GroupKey
    height: Unsigned


AggregatorRequest: TypeAlias = (
    GetStatus
    | AnnounceUpdate
    | AggregatorHeartbeat
    | ShareAttestation
    | ReportUnreadable
    | RelayShard
    | StoreModelShard
    | ConfirmGroupKey
)
