"""The outcome of a closed round, from what was found in each input. Aggregators and auditors share it."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from fedvault.aggregation.rules import compute_clip_factors, compute_divisor, compute_multiplier
from fedvault.formats.config import Config
from fedvault.formats.state import RoundState
from fedvault.formats.statements import Exclusion, ExclusionReason, Manifest, ManifestInput, StoredModel


@dataclass(frozen=True, slots=True)
class Assessment:
    """The norm of an update's delta, or the first of these reasons that applies.

    "spec_mismatch" if the certified shape is not the spec's; "corrupt_payload" if the shards do not decode
    to the fingerprint; "spec_mismatch" if the header is not the spec's; "non_finite"; "out_of_range".
    """

    norm: float = 0.0
    reason: ExclusionReason | None = None


@dataclass(frozen=True, slots=True)
class Outcome:
    """The inputs and exclusions of a round, and how the inputs enter its model.

    `multipliers` are by member and include the clip factors. Without `has_model`, there is no model.
    """

    round_state: RoundState
    round_config: Config
    inputs: tuple[ManifestInput, ...]
    excluded: tuple[Exclusion, ...]
    multipliers: dict[str, float]
    divisor: float
    has_model: bool

    def create_manifest(self, model: StoredModel | None) -> Manifest:
        parent = self.round_state.parent.fingerprint if self.round_state.parent else None
        return Manifest(
            self.round_state.round_id, parent, self.round_config.rule, self.inputs, self.excluded, model
        )


def is_model_due(round_state: RoundState, round_config: Config, inputs: Iterable[ManifestInput]) -> bool:
    """Return whether a round with these usable inputs ends with a model."""
    return round_state.parent is None or round_config.has_required_updates([item.member for item in inputs])


def get_multiplier(round_config: Config, member: str) -> float:
    """Return the member's multiplier before clipping."""
    return compute_multiplier(round_config.weights[member], round_config.total_weight)


def list_sizes(round_config: Config, members: Iterable[str]) -> list[int]:
    """Return the relative amounts of training that the ledger expects of `members` in a round."""
    has_equal_steps = "steps" in dict(round_config.task.plan)
    return [1 if has_equal_steps else round_config.weights[member] for member in members]


def compute_member_clip_factors(round_config: Config, norms: Mapping[str, float]) -> dict[str, float]:
    """Return the clip factors by member, given the norms of all inputs that are not excluded."""
    factors = compute_clip_factors(round_config.rule, list(norms.values()), list_sizes(round_config, norms))
    return dict(zip(norms, factors, strict=True))


def decide_outcome(
    round_state: RoundState, round_config: Config, assessments: Mapping[str, Assessment]
) -> Outcome:
    """`assessments` covers every member of the input set that has no exclusion record."""
    usable, excluded = [], []
    for entry in round_state.get_input_set():
        is_unreadable = entry.member in round_state.unreadable_members
        reason: ExclusionReason | None = "unreadable" if is_unreadable else assessments[entry.member].reason
        if reason:
            excluded.append(Exclusion(entry.member, reason))
        else:
            usable.append(entry)
    norms = {entry.member: assessments[entry.member].norm for entry in usable}
    factors, weights = compute_member_clip_factors(round_config, norms), round_config.weights
    inputs = tuple(
        ManifestInput(entry.member, entry.fingerprint, weights[entry.member], factors[entry.member])
        for entry in usable
    )
    multipliers = {
        item.member: get_multiplier(round_config, item.member) * item.clip_factor for item in inputs
    }
    divisor = compute_divisor(get_multiplier(round_config, item.member) for item in inputs)
    has_model = is_model_due(round_state, round_config, inputs)
    return Outcome(round_state, round_config, inputs, tuple(excluded), multipliers, divisor, has_model)
