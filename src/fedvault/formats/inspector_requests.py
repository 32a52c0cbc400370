"""The requests that an inspector takes."""

from typing import TypeAlias

from fedvault.formats.encoding import Digest, Name, Struct, Unsigned
from fedvault.formats.masking import Projection, SeedList
from fedvault.formats.requests import GetEpochProof, GetStatus
from fedvault.formats.round_ids import RoundScoped
from fedvault.formats.statements import SignedStatement

JOB_WAIT_SECONDS = 10.0


class InspectUpdate(Struct, frozen=True, tag="inspect_update"):
    """A sender's request for the approval of its masked update.

    Reply: the INSPECTION signature of `Statement.inspection_claim`, once the seeds are durable. With
    `is_standby`, the inspector only stores the seeds, and replies None. An inspection advances only while
    a request waits for it, and a later request continues it.
    """

    signed: SignedStatement
    seeds: SeedList
    is_standby: bool = False


class GetReleasedSeeds(RoundScoped, frozen=True, tag="get_released_seeds"):
    """An aggregator's request for the seeds that do not cancel in the sum of a round's inputs.

    It waits until the inspector has verified the committed decision with the DECISION digest `decision`, or,
    for None, any decision of that round. Reply: a `dict[Name, bytes]`. For each input whose seeds the
    inspector holds, it has that input's part of `ReleasedSeeds`.
    """

    decision: Digest | None


class GetInvestigatedSeeds(RoundScoped, frozen=True, tag="get_investigated_seeds"):
    """An auditor's request for all seeds of one update, after an approved investigation. Reply: SeedList."""

    member: Name


class ExpansionJob(Struct, frozen=True):
    """The projection of the sum of `masks`, which are seeds and their signs, in a range of slices."""

    challenge: Digest
    masks: tuple[tuple[bytes, int], ...]
    element_count: Unsigned
    first_index: Unsigned
    end_index: Unsigned


class ExpansionResult(Struct, frozen=True):
    challenge: Digest
    first_index: Unsigned
    projection: Projection


class ExchangeJob(Struct, frozen=True, tag="exchange_job"):
    """A worker machine's request for a job, with the `result` of its last one.

    Only the inspector's own key may send it. Reply: an ExpansionJob, or None after JOB_WAIT_SECONDS.
    """

    result: ExpansionResult | None


InspectorRequest: TypeAlias = (
    GetStatus | GetEpochProof | InspectUpdate | GetReleasedSeeds | GetInvestigatedSeeds | ExchangeJob
)
