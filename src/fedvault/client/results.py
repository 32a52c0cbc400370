"""What the client returns. Fingerprints are lower-case hex, and `to_json` gives the CLI's JSON value."""

import os
from dataclasses import asdict, dataclass, field
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any

from fedvault.errors import InvalidInputError
from fedvault.formats import statements
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.spec import AdapterSpec
from fedvault.formats.state import RoundState
from fedvault.runtime.arguments import check_arguments
from fedvault.runtime.files import write_file

if TYPE_CHECKING:
    from fedvault.adapters.payload import Array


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

    @classmethod
    def from_statement(cls, statement: statements.Statement, ledger_index: int) -> "Certificate":
        return cls(statement.round_number, statement.member, statement.fingerprint.hex(), ledger_index)


@dataclass(frozen=True)
class Revocation(_Result):
    round_number: int
    member: str
    ledger_index: int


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
    """`fingerprint` is None if the round had too few usable inputs for a model."""

    round_number: int
    fingerprint: str | None
    parent: str | None
    rule: str
    inputs: list[ManifestInput]
    excluded: list[Exclusion]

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
        )


@dataclass(frozen=True)
class RoundUpdate:
    member: str
    fingerprint: str
    ledger_index: int
    revoked_index: int | None


@dataclass(frozen=True)
class Round(_Result):
    """A round. `model` is None until it ends with a model; `excluded` also explains a round without one.

    `rolled_back_index` is the ledger index of the rollback that abandoned the model.
    """

    round_number: int
    state: str
    deadline_at: float | None
    close_index: int | None
    updates: list[RoundUpdate]
    model: Manifest | None
    excluded: list[Exclusion]
    rolled_back_index: int | None = None

    @classmethod
    def from_state(cls, state: RoundState, deadline_at: float | None, manifest: Manifest | None) -> "Round":
        updates = [
            RoundUpdate(entry.member, entry.fingerprint.hex(), entry.ledger_index, entry.revoked_index)
            for entry in state.updates
        ]
        model = manifest if manifest and manifest.fingerprint else None
        excluded = manifest.excluded if manifest else []
        return cls(state.number, state.phase, deadline_at, state.close_index, updates, model, excluded)


@dataclass(frozen=True, eq=False)
class Model:
    """A verified global model. Updates that start from it belong in `next_round`.

    `rolled_back_index` is the ledger index of the rollback that abandoned it. `next_round` has then ended.
    """

    round_number: int
    fingerprint: str
    next_round: int
    manifest: Manifest
    payload: memoryview = field(repr=False)
    tensors: "dict[str, Array]" = field(repr=False)
    spec: AdapterSpec = field(repr=False)
    rolled_back_index: int | None = None

    @check_arguments
    def save(self, directory: str | os.PathLike[str]) -> None:
        """Write a PEFT adapter directory."""
        from fedvault.adapters.writer import save_adapter

        save_adapter(directory, self.payload, self.spec)

    def to_json(self) -> dict[str, Any]:
        return {
            **self.manifest.to_json(),
            "next_round": self.next_round if self.rolled_back_index is None else None,
            "rolled_back_index": self.rolled_back_index,
        }


@dataclass(frozen=True, eq=False)
class Update:
    """A verified update. `payload` is the canonical safetensors file that has its fingerprint."""

    round_number: int
    member: str
    fingerprint: str
    ledger_index: int
    payload: memoryview = field(repr=False)
    spec: AdapterSpec = field(repr=False)

    @cached_property
    def tensors(self) -> "dict[str, Array]":
        """Raises InvalidInputError if the sender certified a payload that does not match the spec."""
        from fedvault.adapters.payload import PayloadLayout

        layout = PayloadLayout(self.spec)
        if not layout.matches(self.payload):
            raise InvalidInputError(
                f"update {self.fingerprint} does not match the adapter spec; see its payload"
            )
        return layout.get_tensors(self.payload)

    @check_arguments
    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the payload, a safetensors file that only its owner can read."""
        try:
            write_file(Path(path), self.payload, mode=0o600, is_private=True)
        except OSError as error:
            raise InvalidInputError(f"cannot write {path}: {error.strerror}") from error

    def to_json(self) -> dict[str, Any]:
        return Certificate(self.round_number, self.member, self.fingerprint, self.ledger_index).to_json()
