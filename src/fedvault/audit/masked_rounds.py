"""What a masked round adds to its audit. No step has a seed that would unmask a single update."""

from collections.abc import Iterable, Mapping, Sequence

from fedvault.aggregation.floors import VarianceFloors
from fedvault.aggregation.outcome import Assessment
from fedvault.aggregation.partitions import plan_partitions
from fedvault.audit.chain import EndedRound, MaskedEnd
from fedvault.audit.checks import Check, CheckError, run_check
from fedvault.audit.masked_payloads import Unmasking
from fedvault.formats.definitions import Definition
from fedvault.formats.genesis import Genesis
from fedvault.formats.masking import Masking
from fedvault.formats.statements import Manifest
from fedvault.masking.decision import decide_masked_round
from fedvault.masking.layout import SliceLayout
from fedvault.masking.seeds import compute_challenge, verify_released_seeds


def _select_inputs(masked: MaskedEnd, manifest: Manifest) -> dict[str, Masking]:
    return {item.member: masked.maskings[item.member] for item in manifest.inputs}


def map_challenges(ended: EndedRound, masked: MaskedEnd) -> dict[str, bytes]:
    """Return the challenge of each update's projection, by member."""
    return {
        entry.member: compute_challenge(entry.member, entry.fingerprint, masked.maskings[entry.member])
        for entry in ended.state.updates
    }


def assess_projection(masking: Masking, projection: bytes | None) -> Assessment:
    """`projection` is that of the certified payload, or None if that lacks the masked header."""
    if projection is None:
        return Assessment(reason="spec_mismatch")
    return Assessment(masking.norm, None if projection == masking.projection else "projection_mismatch")


def create_unmasking(definition: Definition, ended: EndedRound, masked: MaskedEnd) -> Unmasking | None:
    """Return None if the round has no model to recompute."""
    if not ended.is_recomputable:
        return None
    assert ended.manifest
    inputs = _select_inputs(masked, ended.manifest)
    with run_check(Check.MODEL, f"round {ended.state.number}"):
        masks = verify_released_seeds(masked.parameters, inputs, masked.seeds)
    return Unmasking(
        SliceLayout(definition.spec.element_count),
        masks,
        masked.parameters.compute_mean_step(inputs),
        masked.parameters.delta_bits,
        VarianceFloors.from_spec(definition.spec),
    )


def recompute_decision(
    ended: EndedRound, masked: MaskedEnd, assessments: Mapping[str, Assessment]
) -> Manifest:
    verdicts = {member: item.reason for member, item in assessments.items()}
    return decide_masked_round(ended.state, ended.config, masked.parameters, masked.maskings, verdicts)


def list_differing_slices(recomputed: Sequence[bytes], certified: Sequence[bytes]) -> list[int]:
    """The arguments are slice hashes. Either is empty if that model is not available."""
    return [
        index for index, (left, right) in enumerate(zip(recomputed, certified, strict=False)) if left != right
    ]


def _join_names(names: Iterable[str]) -> str:
    return ", ".join(sorted(names))


def describe_decision_signers(masked: MaskedEnd) -> str:
    """The other committees' measurements are not on the ledger, so the signers must show who sent them."""
    return f"{_join_names(masked.decision_signers)} of the first committee signed that decision"


def describe_model_committees(genesis: Genesis, masked: MaskedEnd, differing_slices: Sequence[int]) -> str:
    """Name the committee of the first of `differing_slices`, or without any, the first committee."""
    signers = f"{_join_names(masked.model_signers)} of the first committee signed the manifest"
    if not differing_slices:
        return signers
    index = differing_slices[0]
    partitions = plan_partitions(genesis, masked.config, masked.absent_aggregators, masked.overdue_count)
    committee = next(item.organizations for item in partitions if index in item.slices)
    return (
        f"{len(differing_slices)} slice(s) differ, first slice {index} of the committee "
        f"{_join_names(committee)}; {signers}"
    )


def verify_sum_norm(masked: MaskedEnd, manifest: Manifest, square_sum: int) -> None:
    limit = masked.parameters.compute_sum_limit(_select_inputs(masked, manifest))
    if square_sum > limit**2:
        raise CheckError(
            Check.MODEL,
            f"the sum of the inputs of round {manifest.round_number} has the norm {square_sum**0.5:.0f}, "
            f"over limit={limit}, but {_join_names(masked.model_signers)} of the first committee signed a "
            "model",
        )
