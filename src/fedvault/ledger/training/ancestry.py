"""A model's ancestry: the rounds that it descends from, and the retractions and disputes that affect it."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import TypeAlias

import msgspec

from fedvault.formats.audits import Dispute
from fedvault.formats.round_ids import RoundId, describe_task, split_round_id
from fedvault.formats.state import RevocationEntry, RollbackEntry, State
from fedvault.formats.statements import Manifest
from fedvault.ledger.training.audits import list_model_disputes
from fedvault.ledger.training.retractions import find_revocation, find_rollback_index, list_ancestor_rounds

# By (member, fingerprint): the round whose certified model has that update as an input, or None if none has.
InputRounds: TypeAlias = Mapping[tuple[str, bytes], RoundId | None]

MAX_DESCRIBED_INPUTS = 8


class RevokedInput(msgspec.Struct, frozen=True, rename={"round_number": "round"}):
    """An input of the model of `round_number`, which the record at `ledger_index` revoked or erased.

    `reason` is its author's own text. Without `is_proven`, the round's manifest was not available, so the
    round may have left the update out.
    """

    task: str
    round_number: int
    member: str
    fingerprint: str
    ledger_index: int
    is_erased: bool
    reason: str
    is_proven: bool = True

    def describe(self) -> str:
        return (
            f"it {'contains' if self.is_proven else 'may contain'} the update of {self.member} in round "
            f"{self.round_number}{describe_task(self.task)}, which was revoked at ledger index "
            f"{self.ledger_index}{' and is erased' * self.is_erased}"
        )


class Ancestry(msgspec.Struct, frozen=True):
    """What one state of the ledger says about a model and its ancestors.

    `rounds` has the first and last round of each range of `list_ancestor_rounds`. `rolled_back_index` is the
    ledger index of the rollback that abandoned the model, while `rollbacks` restored it or an ancestor.

    If model 0 copies a model of another task, its origin, then `revoked_inputs` and `disputes` include those
    of the origin, and `abandoned_origins` has each origin that a rollback has abandoned.
    """

    rounds: tuple[tuple[int, int], ...] = ()
    rolled_back_index: int | None = None
    rollbacks: tuple[RollbackEntry, ...] = ()
    revoked_inputs: tuple[RevokedInput, ...] = ()
    disputes: tuple[Dispute, ...] = ()
    abandoned_origins: tuple[RoundId, ...] = ()

    def has_round(self, round_number: int) -> bool:
        return any(first <= round_number <= last for first, last in self.rounds)

    def list_warnings(self) -> list[str]:
        """Return each reason not to rely on the model, as a clause in which "it" is the model."""
        index, inputs = self.rolled_back_index, self.revoked_inputs
        warnings = [] if index is None else [f"it was rolled back at ledger index {index}"]
        warnings += (
            f"it descends from model {item}, which was rolled back" for item in self.abandoned_origins
        )
        warnings += (item.describe() for item in inputs[:MAX_DESCRIBED_INPUTS])
        if len(inputs) > MAX_DESCRIBED_INPUTS:
            warnings.append(f"its ancestry has {len(inputs) - MAX_DESCRIBED_INPUTS} more revoked updates")
        return warnings + [f"it may be wrong: {item.describe()}" for item in self.disputes]


def find_input_rounds(
    revocations: Iterable[RevocationEntry], manifests: Mapping[RoundId, Manifest | None]
) -> InputRounds:
    """Return what `manifests` prove of the revoked updates. None is a round that ended without a manifest."""
    input_rounds: dict[tuple[str, bytes], RoundId | None] = dict.fromkeys(
        (entry.member, entry.fingerprint) for entry in revocations if entry.round_id in manifests
    )
    for round_id, manifest in manifests.items():
        if manifest and manifest.model:
            input_rounds |= {(item.member, item.fingerprint): round_id for item in manifest.inputs}
    return input_rounds


def iterate_revoked_inputs(
    revocations: Iterable[RevocationEntry], input_rounds: InputRounds
) -> Iterator[RevokedInput]:
    """Yield the inputs, in any task, whose revocation is not annulled. `revocations` is newest first.

    An update that `input_rounds` lacks counts as an unproven input of the round that its revocation names.
    """
    entries_by_update = defaultdict(list)
    for entry in revocations:
        entries_by_update[entry.member, entry.fingerprint].append(entry)
    for update, entries in entries_by_update.items():
        first = find_revocation(entries, *update)
        if first and (round_id := input_rounds.get(update, first.round_id)) is not None:
            yield RevokedInput(
                *split_round_id(round_id),
                first.member,
                first.fingerprint.hex(),
                first.ledger_index,
                any(entry.kind == "erasure" for entry in entries),
                first.reason,
                update in input_rounds,
            )


def trace_ancestry(
    state: State,
    round_id: RoundId,
    revoked_inputs: Iterable[RevokedInput] = (),
    origins: Mapping[str, RoundId | None] | None = None,
) -> Ancestry:
    """Return the ancestry of that round's model at `state`, which may select any task.

    `revoked_inputs` are those of `iterate_revoked_inputs` for the revocations of `state`. `origins` maps a
    task to the earlier model of another task that its model 0 copies.
    """
    task, number = split_round_id(round_id)
    rollbacks, inputs, origin = state.list_rollbacks(task), list(revoked_inputs), (origins or {}).get(task)
    lineage = Ancestry(tuple((item[0], item[-1]) for item in list_ancestor_rounds(rollbacks, number)))
    own_inputs = (item for item in inputs if item.task == task and lineage.has_round(item.round_number))
    inherited = Ancestry() if origin is None else trace_ancestry(state, origin, inputs, origins)
    abandoned = () if origin is None or inherited.rolled_back_index is None else (origin,)
    return Ancestry(
        lineage.rounds,
        find_rollback_index(rollbacks, number),
        tuple(item for item in rollbacks if lineage.has_round(item.restored_round)),
        (*own_inputs, *inherited.revoked_inputs),
        (*list_model_disputes(state, round_id), *inherited.disputes),
        (*abandoned, *inherited.abandoned_origins),
    )
