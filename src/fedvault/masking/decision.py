"""The decision of a closed masked round. Aggregators, the ledger and auditors share it."""

from collections.abc import Mapping

from fedvault.formats.config import Config
from fedvault.formats.masking import MIN_NORM, Masking, RoundNorms
from fedvault.formats.state import RoundState
from fedvault.formats.statements import Exclusion, ExclusionReason, Manifest, ManifestInput, MaskedMethod
from fedvault.masking.bounds import compute_growth, compute_median_bounds
from fedvault.masking.rounds import MaskParameters
from fedvault.masking.seeds import list_disagreeing_peers

EXCLUSION_RATIO = 2.0
# In a baseline, an input's norm is at most this many times its clipped norm.
MAX_BASELINE_RATIO = 32.0
# Only a reader of the masked payload finds these, in this order of precedence.
MEASURED_REASONS: tuple[ExclusionReason, ...] = ("corrupt_payload", "spec_mismatch", "projection_mismatch")


def derive_baseline(decision: Manifest, min_updates: int) -> RoundNorms | None:
    """Return what later bounds follow from, or None if liars can be the majority of so few norms.

    Liars can make the norm of any correct trainer the median, also of one that has diverged. Unlimited, that
    norm would give a step at which the next ordinary updates round to zero.
    """
    if decision.norms is None or len(decision.norms.norms) < min_updates:
        return None
    factors = {item.member: min(MAX_BASELINE_RATIO * item.clip_factor, 1.0) for item in decision.inputs}
    norms = (
        (name, max(norm * factors.get(name, 1.0), min(norm, MIN_NORM))) for name, norm in decision.norms.norms
    )
    return RoundNorms(tuple(norms), decision.norms.growth)


def estimate_max_change(parameters: MaskParameters) -> float | None:
    """Return the weighted mean of the largest clipped norms that the decision of the round's parent admits.

    That bounds the parent's change, unless the weights have changed or some of those updates were excluded.
    """
    parent_norms = parameters.masked_round.parent_norms
    norms, weights = dict(parent_norms.norms if parent_norms else ()), parameters.weights
    bounds = compute_median_bounds(norms, parameters.sizes)
    if not (names := [name for name in norms if name in weights]):
        return None
    total = sum(weights[name] * min(norms[name], EXCLUSION_RATIO * bounds[name]) for name in names)
    return total / sum(weights[name] for name in names)


def decide_masked_round(
    round_state: RoundState,
    round_config: Config,
    parameters: MaskParameters,
    maskings: Mapping[str, Masking],
    verdicts: Mapping[str, ExclusionReason | None],
) -> Manifest:
    """Return the manifest without its model.

    `verdicts` has one of MEASURED_REASONS for each update that has one. `maskings` covers the other members
    of the input set that have no exclusion record.
    """
    assert round_state.parent is not None
    entries, reasons = round_state.get_input_set(), dict[str, ExclusionReason]()
    for entry in entries:
        if entry.member in round_state.unreadable_members:
            reasons[entry.member] = "unreadable"
        elif verdict := verdicts.get(entry.member):
            reasons[entry.member] = verdict
    measured = {entry.member: maskings[entry.member] for entry in entries if entry.member not in reasons}
    for member in measured:
        if 2 * len(list_disagreeing_peers(parameters, member, measured)) > len(measured) - 1:
            reasons[member] = "seed_mismatch"
    norms = {member: masking.norm for member, masking in measured.items() if member not in reasons}
    bounds = compute_median_bounds(norms, parameters.sizes)
    for member, norm in norms.items():
        if norm * measured[member].clip_factor > EXCLUSION_RATIO * bounds[member]:
            reasons[member] = "over_bound"
    parent_norms = parameters.masked_round.parent_norms
    growth = compute_growth(norms, dict(parent_norms.norms) if parent_norms else {})
    inputs = tuple(
        ManifestInput(name, entry.fingerprint, parameters.weights[name], measured[name].clip_factor)
        for entry in entries
        if (name := entry.member) not in reasons
    )
    return Manifest(
        round_state.round_id,
        round_state.parent.fingerprint,
        MaskedMethod(round_config.rule, RoundNorms(tuple(norms.items()), growth)),
        inputs,
        tuple(Exclusion(*item) for item in sorted(reasons.items())),
        None,
    )
