"""The work that a Coordinator requires. Its driver runs each job for as long as `poll` lists an equal one.

A job reports its result through the Coordinator method that its docstring names. After another failure, the
driver pauses and starts it again.
"""

from dataclasses import dataclass, field
from typing import TypeAlias

from fedvault.formats.model_requests import ModelTable
from fedvault.formats.records import Record
from fedvault.formats.statements import Manifest, Statement


@dataclass(frozen=True, slots=True)
class LocateInput:
    """A job for one input. Fetch the member's certified statement: `add_certified`."""

    member: str


@dataclass(frozen=True, slots=True)
class ReadInput:
    """A job for one input in one partition.

    Read, keep and measure those slices: `add_measurement`, or `add_read_failure` if the sources fail.

    A lower `priority` goes first. With `is_retry`, the holders are located again. With `uses_peers`, the
    sources are the committee's other machines instead.
    """

    statement: Statement
    slices: range
    priority: int = field(compare=False)
    is_retry: bool = field(compare=False)
    uses_peers: bool = False


@dataclass(frozen=True, slots=True)
class ProjectInput:
    """A job for one masked input, which has been read in `partitions` and is valid there.

    Project each partition's slices under the challenge of `statement`: `add_projection`.
    """

    statement: Statement
    partitions: tuple[range, ...]


@dataclass(frozen=True, slots=True)
class SumInputs:
    """A job for one partition of a plaintext round.

    Add the unclipped updates `added` to the slices' running sums, and subtract `removed`: `add_sum`.

    `sequence` tells a partition's jobs apart.
    """

    slices: range
    sequence: int
    added: tuple[Statement, ...] = field(compare=False)
    removed: tuple[Statement, ...] = field(compare=False)


@dataclass(frozen=True, slots=True)
class FetchDecision:
    """A job of a decided round. Fetch the DecisionRecord at `ledger_index`: `add_decision`."""

    ledger_index: int


@dataclass(frozen=True, slots=True)
class FetchSeeds:
    """A job of a masked round. Fetch the seeds that its decision releases: `Unmasking.seeds`.

    It starts before the decision, so that the requests wait at the inspectors. `Coordinator.unmasking` has
    the inputs once they are known.
    """


@dataclass(frozen=True, slots=True)
class ComputePartition:
    """A job for one partition.

    Compute, encode and keep the model's slices: `add_rows`. `statements` are those of the inputs, and
    `seeds` the ReleasedSeeds of a masked round.
    """

    slices: range
    decision_digest: bytes
    decision: Manifest = field(compare=False)
    statements: tuple[Statement, ...] = field(compare=False)
    seeds: bytes | None = field(default=None, compare=False)


@dataclass(frozen=True, slots=True)
class DescribeModel:
    """A job of a decided round. Derive the StoredModel from the model's complete hash table: `add_model`."""

    hashes: bytes


@dataclass(frozen=True, slots=True)
class CertifyModel:
    """The job that ends a round.

    Have holders store the model, if there is one: `approve_holders`. Then submit the ModelRecord.
    """

    table: ModelTable = field(compare=False)


@dataclass(frozen=True, slots=True)
class SubmitRecord:
    """A job for one ledger record.

    Submit `record`. Records with one `subject` are equivalent, whoever has signed them.
    """

    subject: object
    record: Record = field(compare=False)


Job: TypeAlias = (
    LocateInput
    | ReadInput
    | ProjectInput
    | SumInputs
    | FetchDecision
    | FetchSeeds
    | ComputePartition
    | DescribeModel
    | CertifyModel
    | SubmitRecord
)
