"""What a home saw of the consortium at one time. Each value that could not be fetched is None."""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from statistics import median_high
from typing import TypeVar

from fedvault.client import results
from fedvault.client.queries.storage_forecast import StorageForecast
from fedvault.client.queries.storage_status import StorageStatus
from fedvault.client.queries.tasks import TaskSummary
from fedvault.formats.config import Config
from fedvault.formats.notable_changes import ChangeKind, NotableChange
from fedvault.formats.records import Record
from fedvault.formats.thresholds import compute_fault_limit
from fedvault.ledger.access.refusals import RefusalCause
from fedvault.ledger.training.ancestry import Ancestry
from fedvault.remote.ledger_client import Head
from fedvault.remote.status_probes import Probe

T = TypeVar("T")


class UnknownValueError(Exception):
    """The error that makes a condition unknown. A detector needs a value that the observation lacks."""


@dataclass(frozen=True, slots=True)
class RoundSummary:
    """A round, and the config with which it opened.

    In a current round, `ineligible` maps each trainer that can no longer submit to "suspended" or "removed".
    `end_record` is the record that ended the round without a model, at `end_index`.
    """

    round: results.Round
    config: Config
    ineligible: Mapping[str, str] = field(default_factory=dict)
    end_index: int | None = None
    end_record: Record | None = None

    def get_outcomes(self) -> dict[str, str]:
        """Return each trainer's outcome. An update that was revoked after the close is still an input."""
        value = self.round
        outcomes = dict.fromkeys(self.config.trainers, "missing") | dict(self.ineligible)
        for entry in value.updates:
            is_revoked = (entry.revoked_index or math.inf) < (value.close_index or math.inf)
            outcomes[entry.member] = "revoked" if is_revoked else "saved"
        outcomes |= {item.member: "excluded" for item in value.excluded}
        for item in value.model.inputs if value.model else ():
            outcomes[item.member] = "input" if item.clip_factor == 1 else "clipped"
        return outcomes


@dataclass(frozen=True, slots=True)
class TaskObservation:
    """One task's current round and recent history.

    `head` selects the task. `ended_rounds` are the latest ones, newest first.

    `remaining_seconds` is the validators' median time until the open round is due to close.
    """

    head: Head
    remaining_seconds: float | None = None
    ended_rounds: list[RoundSummary] | None = None
    recent_audits: list[results.Audit] | None = None
    first_masked_round: int | None = None

    @property
    def name(self) -> str:
        return self.head.state.task

    @property
    def is_running(self) -> bool:
        return TaskSummary.from_head(self.head).state == "running"


@dataclass(frozen=True, slots=True)
class ModelObservation:
    """The model with `tag`, or without one the task's latest model."""

    task: str
    round_number: int
    tag: str | None
    ancestry: Ancestry


@dataclass(frozen=True, slots=True)
class BlobCount:
    """The latest count of healthy and degraded blobs.

    `is_outdated` if a node has changed since the count at the Unix time `time`.
    """

    status: StorageStatus
    time: float
    is_outdated: bool = False


@dataclass(frozen=True, slots=True)
class Baseline:
    """The ledger as the operator last acknowledged it."""

    record_count: int
    config: Config


@dataclass(frozen=True, slots=True)
class Observation:
    """What the monitor knows of the consortium at one time.

    Without `has_quorum`, `head` is only the newest that is known, and may be the genesis.

    `confirmed_time` is when a quorum last answered this home. `probes` has every server that should run, and
    `lost_probes` the member's own lost nodes. `unreachable` names its servers that others cannot reach.
    `errors` maps the name of each field whose fetch failed to the message.
    """

    time: float
    viewer: str
    head: Head
    has_quorum: bool
    confirmed_time: float | None
    probes: list[Probe]
    refusal: RefusalCause | None = None
    is_client_key_outdated: bool = False
    lost_probes: list[Probe] = field(default_factory=list)
    unreachable: list[str] | None = None
    tasks: list[TaskObservation] | None = None
    models: list[ModelObservation] | None = None
    blobs: BlobCount | None = None
    forecast: StorageForecast | None = None
    evidence: list[results.Evidence] | None = None
    baseline: Baseline | None = None
    changes: list[NotableChange] | None = None
    errors: dict[str, str] = field(default_factory=dict)

    @property
    def access_error(self) -> str | None:
        """Why the probes show nothing about the servers, or None if they do."""
        return "the validators refuse this home" if self.refusal else self.errors.get("access")

    def require_access(self) -> None:
        if self.access_error:
            raise UnknownValueError(self.access_error)

    def require_quorum(self) -> None:
        self.require_access()
        if not self.has_quorum:
            raise UnknownValueError("no quorum answers")

    def get_error(self, field_name: str) -> str:
        return self.errors.get(field_name, "too few validators answered in time")

    def require_value(self, value: T | None, field_name: str = "") -> T:
        """Return `value`, which needs a quorum; raise UnknownValueError with the cause if it is None."""
        self.require_quorum()
        if value is None:
            raise UnknownValueError(self.get_error(field_name))
        return value

    def list_changes(self, kind: ChangeKind, first_index: int = 0) -> list[NotableChange]:
        changes = self.require_value(self.changes, "changes")
        return [item for item in changes if item.kind == kind and item.ledger_index >= first_index]

    @property
    def own_probes(self) -> list[Probe]:
        return [probe for probe in self.probes if probe.server.member == self.viewer]

    def select_probes(self, role: str) -> list[Probe]:
        return [probe for probe in self.probes if probe.server.role == role]

    @property
    def clock_offset(self) -> float | None:
        """The validators' median clock minus this machine's."""
        offsets = (probe.clock_offset for probe in self.select_probes("validator") if probe.status)
        return compute_validator_median(self.head.config, offsets)


def compute_validator_median(config: Config, values: Iterable[float]) -> float | None:
    """Return None for under 2f + 1 values, whose median f liars could choose. NaN counts as infinity."""
    numbers = [math.inf if math.isnan(value) else value for value in values]
    return median_high(numbers) if len(numbers) > 2 * compute_fault_limit(len(config.validators)) else None
