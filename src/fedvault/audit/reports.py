"""What a verification established. `msgspec.to_builtins` gives a report's JSON form."""

from typing import Literal, TypeAlias

import msgspec

from fedvault.formats.audits import AuditResult, Dispute
from fedvault.formats.blocks import Anchor
from fedvault.formats.config import Privacy
from fedvault.formats.genesis import Genesis
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.round_records import FailureReason
from fedvault.ledger.training.ancestry import Ancestry

RoundOutcome: TypeAlias = Literal[
    "initial_model", "model", "certified_model", "no_model", "failed", "cancelled", "erased_input"
]


class AnchorReport(msgspec.Struct, frozen=True):
    """The committed header on which the result rests.

    The report has the revocations and rollbacks of its `record_count` records, if `has_retractions`.
    """

    consortium: str
    consortium_id: str
    epoch: int
    height: int
    digest: str
    record_count: int
    has_retractions: bool


class InputReport(msgspec.Struct, frozen=True):
    """The report on one input of a model.

    `norm` is the sender's claim in a masked round, and otherwise None if the update was not read. `reference`
    is the sender's own text.
    """

    member: str
    fingerprint: str
    weight: int
    norm: float | None
    clip_factor: float
    reference: str = ""


class ExclusionReport(msgspec.Struct, frozen=True):
    """The report on one excluded update.

    An "attested" exclusion rests on the aggregators' signatures: a bundle cannot reproduce it.

    Only a replay finds that an update which was excluded as unreadable is "readable" now.
    """

    member: str
    reason: str
    status: Literal["verified", "attested", "readable", "erased"]


class RevocationReport(msgspec.Struct, frozen=True):
    """A revocation of one of the round's updates. One after the close does not change the input set."""

    member: str
    ledger_index: int
    before_close: bool
    reason: str = ""


class ErasureReport(msgspec.Struct, frozen=True):
    """An erased update. `unverified` describes each result of its round that can no longer be recomputed."""

    member: str
    fingerprint: str
    ledger_index: int
    reason: str
    unverified: list[str]


class EventReport(msgspec.Struct, frozen=True):
    """A key change, an executed proposal, a revocation or a dispute. `details` contain its signer's text."""

    ledger_index: int
    kind: str
    member: str | None
    details: list[str]


class AuditReport(msgspec.Struct, frozen=True):
    """An auditor's committed result for a round, whose model has `fingerprint`. `detail` is its own text."""

    auditor: str
    result: AuditResult
    detail: str
    fingerprint: str | None
    ledger_index: int


class RoundReport(msgspec.Struct, frozen=True):
    """The result of the audit of one round.

    `fingerprint` is that of the certified model, or None if the round has no model.

    The model has been recomputed unless `outcome` is "erased_input" or "certified_model". Only a proof has
    the latter, and `audits`. A "failed" round has a `failure`, which rests on the first committee's
    signatures. `events` committed during the round.
    `ancestry` is None without a model, and in an export of release 0.1. With `is_model_unreadable`, a replay
    could not read the stored model, and compared the recomputed one with the certified fingerprint. With
    `is_ended_by_exclusion`, the aggregators cancelled the round by excluding an input after its decision.
    """

    round: int
    outcome: RoundOutcome
    fingerprint: str | None
    parent: str | None
    parent_round: int | None
    rule: str
    inputs: list[InputReport]
    excluded: list[ExclusionReport]
    revoked: list[RevocationReport]
    rolled_back_index: int | None = None
    closed_at: float | None = None
    erased: list[ErasureReport] = msgspec.field(default_factory=list)
    events: list[EventReport] = msgspec.field(default_factory=list)
    ancestry: Ancestry | None = None
    is_model_unreadable: bool = False
    is_ended_by_exclusion: bool = False
    privacy: Privacy = "plaintext"
    failure: FailureReason | None = None
    audits: list[AuditReport] = msgspec.field(default_factory=list)

    @property
    def has_unverified_exclusion(self) -> bool:
        return any(item.status in ("attested", "readable") for item in self.excluded)


class RoundsReport(msgspec.Struct, frozen=True, kw_only=True, tag_field="kind", tag="rounds"):
    """The result of the audit of consecutive rounds.

    `round` and `fingerprint` are those of the last of `rounds`. A mismatch raises CheckError instead.

    `matches` is None with `is_proof_only`, if an erasure kept a model from being recomputed, or if an
    exclusion or a failure rests only on the aggregators' signatures. `warnings` has each reason not to rely
    on the models although no check failed, including what is unknown.
    """

    task: str
    round: int
    fingerprint: str | None
    matches: bool | None = True
    warnings: list[str]
    rounds: list[RoundReport]
    anchor: AnchorReport
    is_proof_only: bool = False


class LedgerReport(msgspec.Struct, frozen=True, kw_only=True, tag_field="kind", tag="ledger"):
    """The result of the audit of a ledger export.

    `record_counts` is by record kind, and `ended_round_count` is that of the task `default`.
    """

    matches: bool = True
    block_count: int
    record_counts: dict[str, int]
    ended_round_count: int
    epoch_count: int
    events: list[EventReport]
    anchor: AnchorReport


class RecordReport(msgspec.Struct, frozen=True, kw_only=True, tag_field="kind", tag="record"):
    """The result of the audit of a record file.

    With `signed_by_genesis_key`, the member's signatures hold even if the whole quorum lied. `ancestry` and
    `warnings` are as for rounds.
    """

    matches: bool = True
    record_kind: str
    task: str | None
    round: int | None
    member: str | None
    fingerprints: list[str]
    ledger_index: int
    signed_by_genesis_key: bool
    revoked_index: int | None
    rolled_back_index: int | None
    erased_index: int | None
    details: list[str]
    disputes: list[Dispute]
    ancestry: Ancestry | None
    warnings: list[str]
    anchor: AnchorReport


class ImpactReport(msgspec.Struct, frozen=True):
    """The effect of one update on later models.

    `rounds` have the models that descend from the update, in increasing order. `derived_tasks` has those of
    each other task whose model 0 descends from it. `unchecked_tasks` may have more: following a version 1
    fingerprint into them needs a payload that the caller cannot read.

    `rollback_round` is the last ancestor of the current or final model without the update, or None if that
    model has none of it. `rollback_warnings` are the reasons not to rely on that ancestor either.
    """

    round: int
    member: str
    fingerprint: str
    rounds: list[int]
    affects_current_parent: bool
    rollback_round: int | None
    rollback_warnings: list[str]
    derived_tasks: dict[str, list[int]]
    unchecked_tasks: list[str]


class SignatureReport(msgspec.Struct, frozen=True, omit_defaults=True):
    """One record that a member's submit key signed.

    `key` is the submit key that signed, or None if it was not in force after any of the blocks read.
    An evaluation has no `fingerprint`.
    """

    ledger_index: int
    kind: str
    round: int
    fingerprint: str | None
    key: str | None
    task: str = DEFAULT_TASK


Report: TypeAlias = RoundsReport | LedgerReport | RecordReport


def describe_anchor(genesis: Genesis, anchor: Anchor, has_retractions: bool = False) -> AnchorReport:
    header = anchor.commit.header
    return AnchorReport(
        genesis.name,
        genesis.consortium_id.hex(),
        header.epoch,
        header.height,
        header.compute_digest().hex(),
        header.first_index + header.record_count,
        has_retractions,
    )
