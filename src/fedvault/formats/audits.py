"""The results of auditors' replays."""

from typing import Annotated, Literal, TypeAlias, get_args

from msgspec import Meta

from fedvault.formats.encoding import Name, Signature, Struct, Unsigned
from fedvault.formats.round_ids import RoundId, RoundScoped, TaskName, describe_task

MAX_DETAIL_BYTES = 400
MAX_QUERIED_ROUNDS = 128
# An incomplete result whose detail begins like this alerts every member.
READABLE_EXCLUSION_PREFIX = "excluded as unreadable, but the auditor has read the update of "

# An auditor may replace its result only by one that is later in this order.
AuditResult: TypeAlias = Literal["incomplete", "confirmed", "disputed"]
AUDIT_RESULTS: tuple[AuditResult, ...] = get_args(AuditResult)


class Audit(RoundScoped, frozen=True):
    """What the auditor `member` found when it replayed an ended round."""

    member: Name
    result: AuditResult
    detail: Annotated[str, Meta(max_length=MAX_DETAIL_BYTES)]

    @property
    def reports_readable_exclusion(self) -> bool:
        return self.result == "incomplete" and self.detail.startswith(READABLE_EXCLUSION_PREFIX)


class AuditRecord(Struct, frozen=True, tag="audit"):
    """The record of an auditor's result for one round.

    `signature` is the AUDIT signature of `audit` by the auditor's client key.
    """

    audit: Audit
    signature: Signature

    @property
    def round_id(self) -> RoundId:
        return self.audit.round_id

    @property
    def member(self) -> str:
        return self.audit.member


class AuditEntry(Struct, frozen=True):
    audit: Audit
    ledger_index: Unsigned


class Dispute(Struct, frozen=True):
    """The range of a task's rounds that `auditor` has disputed, and that no proposal has dismissed.

    From version 3, a range spans no rollback, so `first_round` is an ancestor of its other rounds.
    """

    task: TaskName
    auditor: Name
    first_round: Unsigned
    last_round: Unsigned

    def describe(self) -> str:
        first, last = self.first_round, self.last_round
        rounds = f"round {first}" if first == last else f"rounds from {first} to {last}"
        return f"the auditor {self.auditor} disputes {rounds}{describe_task(self.task)}"


class AuditsQuery(RoundScoped, frozen=True, tag="audits"):
    """A query for the auditors' results.

    Answer: the AuditEntry values of `round_count` rounds from this one, by round and ledger index.
    """

    round_count: Annotated[int, Meta(ge=1, le=MAX_QUERIED_ROUNDS)]
