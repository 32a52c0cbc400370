"""What the client returns. Fingerprints are lower-case hex, and `to_json` gives the CLI's JSON value."""

import os
from collections.abc import Iterator
from dataclasses import asdict, dataclass, field
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any, Final, Literal, TypeAlias

import msgspec

from fedvault.errors import DurabilityError, InvalidInputError, UnavailableError
from fedvault.formats import audits, statements
from fedvault.formats.blobs import PayloadShape
from fedvault.formats.encoding import Buffer
from fedvault.formats.masking import Masking
from fedvault.formats.model_formats import get_model_format
from fedvault.formats.plans import Plan
from fedvault.formats.round_ids import DEFAULT_TASK, describe_task
from fedvault.formats.spec import AdapterSpec
from fedvault.formats.state import RoundState
from fedvault.ledger.training.ancestry import Ancestry, RevokedInput
from fedvault.runtime.arguments import TorchModule, check_arguments
from fedvault.runtime.files import export_files, write_file
from fedvault.runtime.spools import MemorySpool, Spool, open_spool
from fedvault.runtime.text import join_names
from fedvault.shards.fingerprints import compute_fingerprint

if TYPE_CHECKING:
    from fedvault.adapters.payload import Array

MAX_LISTED_MEMBERS = 16

Unknown: TypeAlias = Literal["unknown"]
# The value of a statement about the present that no quorum has confirmed. It is neither None nor empty.
UNKNOWN: Final = "unknown"
OutcomeState: TypeAlias = Literal[
    "pending", "included", "clipped", "excluded", "revoked", "unused", "rolled_back"
]


def convert_time(time_ms: int | None) -> float | None:
    return None if time_ms is None else time_ms / 1000


def _open_unchanged(result: "Model | Update") -> Spool:
    """A result's `tensors` are writable views of its payload. Without them, a file is read in ranges."""
    from fedvault.adapters.payload_files import read_fingerprint

    fingerprint, size = result.fingerprint, result.blob_size
    payload = MemorySpool(result.payload) if "tensors" in vars(result) else open_spool(result.payload)
    actual = compute_fingerprint(result.payload) if size is None else read_fingerprint(payload, size)
    if actual.hex() != fingerprint:
        raise InvalidInputError(
            f"the tensors were changed in place, and no longer have the certified fingerprint {fingerprint}; "
            "save before changing them, or change copies"
        )
    return payload


def _decode_payload(spec: AdapterSpec, payload: memoryview, dtype: str) -> "dict[str, Array]":
    from fedvault.adapters.exports import decode_tensors
    from fedvault.adapters.payload import PayloadLayout

    return decode_tensors(spec, PayloadLayout(spec, dtype).get_tensors(payload))


def _save_private_file(path: str | os.PathLike[str], payload: Buffer | Iterator[Buffer]) -> None:
    try:
        with export_files():
            write_file(Path(path), payload, mode=0o600, is_private=True)
    except OSError as error:
        raise InvalidInputError(f"cannot write {path}: {error.strerror}") from error
    except DurabilityError as error:
        raise UnavailableError(str(error)) from error


class _Result:
    def to_json(self: Any) -> dict[str, Any]:
        return asdict(
            self,
            dict_factory=lambda items: {
                "round" if key == "round_number" else key: value for key, value in items
            },
        )


class _TaskResult(_Result):
    def to_json(self) -> dict[str, Any]:
        """Name only a task other than `default`, whose output stays that of release 0.1."""
        value = super().to_json()
        if value["task"] in (None, DEFAULT_TASK):
            del value["task"]
        return value


@dataclass(frozen=True)
class Certificate(_Result):
    round_number: int
    member: str
    fingerprint: str
    ledger_index: int
    task: str = DEFAULT_TASK

    @classmethod
    def from_statement(cls, statement: statements.Statement, ledger_index: int) -> "Certificate":
        return cls(
            statement.round_number,
            statement.member,
            statement.fingerprint.hex(),
            ledger_index,
            statement.task,
        )


@dataclass(frozen=True)
class Revocation(_Result):
    round_number: int
    member: str
    ledger_index: int
    task: str = DEFAULT_TASK


@dataclass(frozen=True)
class Evidence(_TaskResult):
    kind: str
    member: str
    round_number: int
    ledger_index: int
    task: str = DEFAULT_TASK


@dataclass(frozen=True)
class LogEntry(_TaskResult):
    index: int
    kind: str
    digest: str
    round_number: int | None
    member: str | None
    task: str | None = None
    details: list[str] = field(default_factory=list)


@dataclass(frozen=True)
class Audit(_Result):
    """An auditor's signed result for a round. `detail` is the auditor's own text."""

    round_number: int
    auditor: str
    result: str
    detail: str
    ledger_index: int

    @classmethod
    def from_entry(cls, entry: audits.AuditEntry) -> "Audit":
        audit = entry.audit
        return cls(audit.round_number, audit.member, audit.result, audit.detail, entry.ledger_index)


@dataclass(frozen=True)
class Dispute(_Result):
    """The range of rounds in which `auditor` found mismatches. `detail` is its text about the first."""

    task: str
    auditor: str
    first_round: int
    last_round: int
    detail: str


@dataclass(frozen=True)
class UpdateOutcome(_Result):
    """What became of the member's update of a round. A revocation after the round's close changes no state.

    `reason` is that of an exclusion, and `ledger_index` that of the revocation or the rollback.
    """

    task: str
    round_number: int
    state: OutcomeState
    clip_factor: float | None = None
    reason: str | None = None
    ledger_index: int | None = None

    def __str__(self) -> str:
        descriptions = {
            "pending": "is saved, and the round has not ended",
            "included": "is an input of the model",
            "clipped": f"was clipped: the model has {self.clip_factor or 0:.3g} times its change",
            "excluded": f"was excluded as {self.reason}",
            "revoked": f"was revoked at ledger index {self.ledger_index}, and is in no model",
            "unused": "is unused: the round ended without a model",
            "rolled_back": f"was rolled back at ledger index {self.ledger_index}",
        }
        return (
            f"your update of round {self.round_number}{describe_task(self.task)} {descriptions[self.state]}"
        )


@dataclass(frozen=True, kw_only=True)
class ModelStatus(_Result):
    """A summary of a model's Ancestry, and the base of the items of lists about models."""

    rolled_back_index: int | None = None
    has_abandoned_origin: bool = False
    revoked_input_count: int = 0
    is_disputed: bool = False

    def get_status_fields(self) -> dict[str, Any]:
        return {name: getattr(self, name) for name in ModelStatus.__dataclass_fields__}

    def describe_status(self) -> str:
        """Return an empty string for a model with a clean ancestry."""
        remarks = {
            f"rolled back at ledger index {self.rolled_back_index}": self.rolled_back_index is not None,
            "descends from an abandoned model of another task": self.has_abandoned_origin,
            f"revoked inputs in its ancestry: {self.revoked_input_count}": self.revoked_input_count,
            "may be wrong: see `audit disputes`": self.is_disputed,
        }
        return "; ".join(remark for remark, applies in remarks.items() if applies)


@dataclass(frozen=True)
class MetricsReport(ModelStatus):
    round_number: int
    member: str
    example_count: int
    metrics: dict[str, float]
    ledger_index: int
    task: str = DEFAULT_TASK


@dataclass(frozen=True)
class ModelSummary(ModelStatus):
    round_number: int
    fingerprint: str
    ledger_index: int
    closed_at: float | None
    tags: list[str]


@dataclass(frozen=True)
class RoundProgress(_Result):
    """The current round, and what it is waiting for."""

    round_number: int
    state: str
    update_count: int
    min_updates: int
    weight_share: float
    min_weight_share: float
    missing_members: list[str]
    first_eligible_round: int | None
    awaits_keys: bool

    @property
    def has_required_updates(self) -> bool:
        return self.update_count >= self.min_updates and self.weight_share >= self.min_weight_share

    def __str__(self) -> str:
        subject, names = f"round {self.round_number}", self.missing_members
        if self.state == "finished":
            return "the task has finished"
        if self.state == "paused":
            return f"the task is paused in {subject}"
        if self.awaits_keys:
            return f"{subject} needs the aggregators to confirm new group keys"
        if self.round_number == 0:
            return "model 0 has not been published"
        if self.state == "closed":
            return f"{subject} has closed with {self.update_count} updates, and is being aggregated"
        if self.update_count < self.min_updates:
            text = f"{subject} has {self.update_count} of {self.min_updates} updates"
        elif self.weight_share < self.min_weight_share:
            text = (
                f"{subject} has {self.weight_share:.1%} of the weight, and needs {self.min_weight_share:.1%}"
            )
        else:
            text = f"{subject} has {self.update_count} updates, and closes by its deadline"
        return f"{text}; missing: {join_names(names, MAX_LISTED_MEMBERS)}" if names else text


@dataclass(frozen=True)
class ManifestInput:
    member: str
    fingerprint: str
    weight: int
    clip_factor: float


@dataclass(frozen=True)
class Exclusion:
    member: str
    reason: str


@dataclass(frozen=True)
class Manifest(_Result):
    """The list of a model's inputs and exclusions.

    `fingerprint` is None if the round had too few usable inputs for a model. In a masked round, `norms` has
    the norm that each input and each `over_bound` update has declared, by member.
    """

    round_number: int
    fingerprint: str | None
    parent: str | None
    rule: str
    inputs: list[ManifestInput]
    excluded: list[Exclusion]
    privacy: str = "plaintext"
    norms: dict[str, float] | None = None

    @classmethod
    def from_certified(cls, manifest: statements.Manifest) -> "Manifest":
        return cls(
            manifest.round_number,
            manifest.model.fingerprint.hex() if manifest.model else None,
            manifest.parent.hex() if manifest.parent else None,
            manifest.rule,
            [
                ManifestInput(item.member, item.fingerprint.hex(), item.weight, item.clip_factor)
                for item in manifest.inputs
            ],
            [Exclusion(item.member, item.reason) for item in manifest.excluded],
            manifest.privacy,
            dict(manifest.norms.norms) if manifest.norms else None,
        )


@dataclass(frozen=True)
class RoundUpdate:
    member: str
    fingerprint: str
    ledger_index: int
    revoked_index: int | None
    erased_index: int | None = None


@dataclass(frozen=True)
class Round(_Result):
    """A round. `model` is None until it ends with a model; `excluded` also explains a round without one.

    `rolled_back_index` is the ledger index of the rollback that abandoned the model. `closed_at` is the Unix
    time from the close record, and `parent_round` the round of the model that this round starts from.
    """

    round_number: int
    state: str
    deadline_at: float | None
    close_index: int | None
    updates: list[RoundUpdate]
    model: Manifest | None
    excluded: list[Exclusion]
    rolled_back_index: int | None = None
    closed_at: float | None = None
    parent_round: int | None = None
    audits: list[Audit] = field(default_factory=list)

    @classmethod
    def from_state(cls, state: RoundState, deadline_at: float | None, manifest: Manifest | None) -> "Round":
        updates = [
            RoundUpdate(entry.member, entry.fingerprint.hex(), entry.ledger_index, entry.revoked_index)
            for entry in state.updates
        ]
        model = manifest if manifest and manifest.fingerprint else None
        excluded = manifest.excluded if manifest else []
        if manifest is None and state.phase == "ended":
            excluded = [Exclusion(member, "unreadable") for member in state.unreadable_members]
        return cls(
            state.number,
            state.phase,
            deadline_at,
            state.close_index,
            updates,
            model,
            excluded,
            parent_round=state.parent.round_number if state.parent else None,
        )


@dataclass(frozen=True, eq=False)
class Model:
    """A verified global model. Updates that start from it belong in `next_round`.

    `plan` is that of `next_round`. With `is_final`, the task has finished with this model.
    Without `has_quorum`, `ancestry` may lack recent records. `outcomes` has that of the member's update of
    this round and, for the latest model, those of its last update and of each one rolled back since.
    """

    round_number: int
    fingerprint: str
    next_round: int
    manifest: Manifest
    payload: memoryview = field(repr=False)
    spec: AdapterSpec = field(repr=False)
    plan: Plan = field(default_factory=Plan)
    is_final: bool = False
    closed_at: float | None = None
    task: str = DEFAULT_TASK
    consortium_name: str = field(default="", repr=False)
    consortium_id: str = field(default="", repr=False)
    ancestry: Ancestry = field(default_factory=Ancestry, repr=False)
    has_quorum: bool = True
    outcomes: list[UpdateOutcome] = field(default_factory=list)
    blob_size: int | PayloadShape | None = field(default=None, repr=False)

    @cached_property
    def checkpoint_tensors(self) -> "dict[str, Array]":
        """The tensors under the names of the saved model. The averaged ones are float32."""
        return _decode_payload(self.spec, self.payload, "float32")

    @cached_property
    def tensors(self) -> "dict[str, Array]":
        """`checkpoint_tensors`, with a warning if they are not the loaded model's state dict."""
        from fedvault.adapters.loaded_names import warn_of_renamed_tensors

        warn_of_renamed_tensors(self.spec)
        return self.checkpoint_tensors

    @check_arguments
    def load_into(self, module: TorchModule) -> None:
        """Copy a whole model into a torch module in place, under the names that the module has.

        Raises InvalidInputError, and copies nothing, if the module's config or tensors do not meet the spec.
        """
        from fedvault.adapters import whole_models
        from fedvault.adapters.reader import open_payload

        if get_model_format(self.spec).kind == "peft":
            raise InvalidInputError(
                "the task trains an adapter, expected a whole model. Use set_peft_model_state_dict"
            )
        open_payload(module, self.spec)
        whole_models.check_loadable(module, self.spec)
        whole_models.load_state(module, self.spec, self.checkpoint_tensors)

    @property
    def rolled_back_index(self) -> int | Unknown | None:
        """The ledger index of the rollback that abandoned the model. `next_round` has then ended."""
        index = self.ancestry.rolled_back_index
        return index if index is not None or self.has_quorum else UNKNOWN

    @property
    def revoked_inputs(self) -> list[RevokedInput] | Unknown:
        """The revoked and erased inputs of the model and of its ancestors."""
        return list(self.ancestry.revoked_inputs) if self.has_quorum else UNKNOWN

    @property
    def disputes(self) -> list[audits.Dispute] | Unknown:
        """The auditors' open disputes about the model or an ancestor."""
        return list(self.ancestry.disputes) if self.has_quorum else UNKNOWN

    @property
    def warnings(self) -> list[str]:
        """Each reason not to rely on the model. It is empty only if a quorum confirms a clean ancestry."""
        unknown = "no quorum answers, so its rollbacks, revoked inputs and disputes are unknown"
        return self.ancestry.list_warnings() + ([] if self.has_quorum else [unknown])

    @check_arguments
    def save(self, directory: str | os.PathLike[str]) -> None:
        """Write a directory of model 0's kind, with a model card unless it has another README.md.

        For a state dict, a path that ends in ".safetensors" becomes that file alone.
        """
        from fedvault.adapters.exports import format_metadata
        from fedvault.adapters.writer import save_adapter
        from fedvault.client.model_card import format_model_card

        save_adapter(
            directory,
            _open_unchanged(self),
            self.spec,
            format_model_card(self),
            format_metadata(self.fingerprint, self.task),
        )

    def to_json(self) -> dict[str, Any]:
        disputes, has_next_round = (
            self.disputes,
            self.ancestry.rolled_back_index is None and not self.is_final,
        )
        return {
            **self.manifest.to_json(),
            "task": self.task,
            "next_round": self.next_round if has_next_round else None,
            "rolled_back_index": self.rolled_back_index,
            "plan": self.plan.to_json(),
            "is_final": self.is_final,
            "closed_at": self.closed_at,
            "disputes": disputes if disputes == UNKNOWN else list(map(msgspec.structs.asdict, disputes)),
            "revoked_inputs": msgspec.to_builtins(self.revoked_inputs),
            "rollbacks": [
                {"ledger_index": item.ledger_index, "restored_round": item.restored_round}
                for item in self.ancestry.rollbacks
            ],
            "has_quorum": self.has_quorum,
            "warnings": self.warnings,
            "outcomes": [outcome.to_json() for outcome in self.outcomes],
        }


@dataclass(frozen=True, eq=False)
class Update:
    """A verified update. `payload` is the canonical safetensors file that has its fingerprint.

    With `masking`, the sender's public claims, the payload has masked words instead of tensors.
    """

    round_number: int
    member: str
    fingerprint: str
    ledger_index: int
    payload: memoryview = field(repr=False)
    spec: AdapterSpec = field(repr=False)
    task: str = DEFAULT_TASK
    blob_size: int | PayloadShape | None = field(default=None, repr=False)
    masking: Masking | None = field(default=None, repr=False)

    @cached_property
    def tensors(self) -> "dict[str, Array]":
        """Raises InvalidInputError if the payload is masked, or does not match the spec."""
        from fedvault.adapters.payload import PayloadLayout

        if self.masking:
            raise InvalidInputError(
                f"update {self.fingerprint} is masked, so it has no tensors; its sender can unmask it with "
                "open_update"
            )
        if not PayloadLayout(self.spec).matches(self.payload):
            raise InvalidInputError(
                f"update {self.fingerprint} does not match the adapter spec; see its payload"
            )
        return _decode_payload(self.spec, self.payload, self.spec.dtype)

    @check_arguments
    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the payload, a safetensors file that only its owner can read."""
        from fedvault.adapters.payload import iterate_parts

        _save_private_file(path, iterate_parts(_open_unchanged(self)))

    def to_json(self) -> dict[str, Any]:
        return Certificate(
            self.round_number, self.member, self.fingerprint, self.ledger_index, self.task
        ).to_json()


@dataclass(frozen=True, eq=False)
class OpenedUpdate:
    """A masked update as it enters the sum: the parent plus its clipped and rounded change, in float32.

    `fingerprint` is that of the masked payload. `norm` is what the sender has declared before `clip_factor`.
    """

    round_number: int
    member: str
    fingerprint: str
    ledger_index: int
    norm: float
    clip_factor: float
    payload: memoryview = field(repr=False)
    spec: AdapterSpec = field(repr=False)
    task: str = DEFAULT_TASK

    @cached_property
    def tensors(self) -> "dict[str, Array]":
        return _decode_payload(self.spec, self.payload, "float32")

    @check_arguments
    def save(self, path: str | os.PathLike[str]) -> None:
        """Write a safetensors file like a saved model's, which only its owner can read."""
        from fedvault.adapters.exports import iterate_weights_file

        _save_private_file(path, iterate_weights_file(open_spool(self.payload), self.spec))

    def to_json(self) -> dict[str, Any]:
        fields = self.round_number, self.member, self.fingerprint, self.ledger_index, self.task
        return {**Certificate(*fields).to_json(), "norm": self.norm, "clip_factor": self.clip_factor}
