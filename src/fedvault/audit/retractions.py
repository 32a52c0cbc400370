"""The revocations, rollbacks and disputes that affect an export's records and models, up to its anchor."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import TypeAlias

from msgspec.structs import replace

from fedvault.audit.anchors import compute_anchor_version, verify_later_records
from fedvault.audit.bundle import BundleProof, Retractions
from fedvault.audit.chain import EndedRound
from fedvault.audit.checks import Check, CheckError, run_check
from fedvault.audit.reports import RevocationReport, RoundReport, RoundsReport, describe_anchor
from fedvault.formats.blocks import Anchor
from fedvault.formats.config import Config
from fedvault.formats.genesis import Genesis
from fedvault.formats.model_formats import get_origin_fingerprint
from fedvault.formats.round_ids import RoundId
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.state import RevocationEntry
from fedvault.formats.statements import Manifest
from fedvault.ledger.proofs import verify_state
from fedvault.ledger.training.ancestry import (
    Ancestry,
    find_input_rounds,
    iterate_revoked_inputs,
    trace_ancestry,
)
from fedvault.ledger.training.retractions import find_revoked_index, verify_revocations

REVOCATION_WARNING = "an update was revoked"
PROOF_ONLY_WARNING = "nothing was recomputed, as the export has no tensors"

AncestryGetter: TypeAlias = Callable[[RoundId], Ancestry | None]


def verify_retractions(
    genesis: Genesis,
    anchor: Anchor,
    retractions: Retractions | None,
    first_index: int,
    manifests: Mapping[RoundId, Manifest | None],
    configs: Iterable[Config] = (),
) -> AncestryGetter:
    """Check `retractions` against the verified `anchor`, and return the ancestries that they show.

    `manifests` are those of the export's own records. An export with any needs every revocation. Another one,
    or one of release 0.2, needs those from `first_index` on. Each of `configs` selects a task whose spec may
    name its origin.
    """
    version = compute_anchor_version(genesis, anchor)
    if retractions is None:
        if version > 1:
            raise CheckError(Check.RETRACTIONS, "the export lacks the state of its anchor")
        return lambda round_id: None
    if version == 1:
        raise CheckError(Check.RETRACTIONS, "the state of a version 1 anchor cannot prove retractions")
    link, entries = retractions.state.last_revocation, retractions.revocations
    required_index = 0 if manifests and version > 2 else first_index
    with run_check(Check.RETRACTIONS):
        verify_state(anchor.commit.header, retractions.state)
        if not (verify_revocations(link, entries, 0) or verify_revocations(link, entries, required_index)):
            raise CheckError(Check.RETRACTIONS, "the export omits a revocation")
        tasks = (item.task for item in configs)
        saved_origins = {
            task.name: get_origin_fingerprint(task.definition.spec) for task in tasks if task.definition
        }
        return _verify_model_proofs(genesis, anchor, retractions, dict(manifests), saved_origins)


def _verify_model_proofs(
    genesis: Genesis,
    anchor: Anchor,
    retractions: Retractions,
    manifests: dict[RoundId, Manifest | None],
    saved_origins: Mapping[str, bytes | None],
) -> AncestryGetter:
    """A revoked update without a proof is reported too, so an omission hides none of the same task."""
    verify_later_records(genesis, anchor, retractions.model_proofs)
    decided_entries = list(retractions.revocations)
    first_rounds, origins = dict[bytes, RoundId](), dict[str, RoundId]()
    for proof in sorted(retractions.model_proofs, key=lambda item: item.ledger_index):
        if not isinstance(proof.record, ModelRecord):
            raise CheckError(Check.RETRACTIONS, f"record {proof.ledger_index} is not a model record")
        manifest = proof.record.attested.manifest
        manifests[manifest.round_id] = manifest
        if manifest.model:
            fingerprints = manifest.model.fingerprint, saved_origins.get(manifest.task)
            earlier = [first_rounds[item] for item in fingerprints if item and item in first_rounds]
            if manifest.round_number == 0 and earlier and earlier[0] != manifest.round_id:
                origins[manifest.task] = earlier[0]
            first_rounds.setdefault(manifest.model.fingerprint, manifest.round_id)
        else:
            # The next round may have used the same update before its revocation.
            decided_entries = [
                entry
                for entry in decided_entries
                if entry.round_id != manifest.round_id or entry.ledger_index < proof.ledger_index
            ]
    inputs = list(
        iterate_revoked_inputs(retractions.revocations, find_input_rounds(decided_entries, manifests))
    )
    return partial(trace_ancestry, retractions.state, revoked_inputs=inputs, origins=origins)


def list_warnings(retractions: Retractions | None, ancestries: Iterable[Ancestry | None]) -> list[str]:
    """Return what the verified `retractions` say against the models with `ancestries`, or leave unknown."""
    if retractions is None:
        return ["later revocations and rollbacks are unknown, as the export has the format of release 0.1"]
    models, entries = list(filter(None, ancestries)), retractions.revocations
    conditions = {
        REVOCATION_WARNING: any(item.revoked_inputs for item in models),
        "a model was rolled back": any(
            item.rolled_back_index is not None or item.abandoned_origins for item in models
        ),
        "an auditor disputes the model": any(item.disputes for item in models),
        "earlier revocations are unknown, as the export has the format of release 0.2": models
        and (entries[-1].previous if entries else retractions.state.last_revocation),
        "the current revocations, rollbacks and disputes are unknown, as no quorum confirmed the anchor": (
            retractions.is_unconfirmed
        ),
    }
    return [warning for warning, is_true in conditions.items() if is_true]


def _list_revocations(
    ended: EndedRound, entries_by_update: Mapping[tuple[str, bytes], list[RevocationEntry]]
) -> list[RevocationReport]:
    revoked = []
    for entry in ended.state.updates:
        own = entries_by_update.get((entry.member, entry.fingerprint), [])
        if (index := find_revoked_index(own, ended.state, entry)) is not None:
            reason = next((item.reason for item in own if item.ledger_index == index), "")
            is_left_out = ended.state.is_revocation_final(entry)
            revoked.append(RevocationReport(entry.member, index, is_left_out, reason))
    return revoked


def _add_retractions(
    reports: list[RoundReport],
    rounds: Sequence[EndedRound],
    retractions: Retractions,
    get_ancestry: AncestryGetter,
) -> Iterator[RoundReport]:
    entries_by_update = defaultdict(list)
    for entry in retractions.revocations:
        entries_by_update[entry.member, entry.fingerprint].append(entry)
    for report, ended in zip(reports, rounds, strict=True):
        ancestry = get_ancestry(ended.state.round_id) if report.fingerprint else None
        yield replace(
            report,
            revoked=_list_revocations(ended, entries_by_update),
            rolled_back_index=ancestry.rolled_back_index if ancestry else None,
            ancestry=ancestry,
        )


def _iterate_round_warnings(report: RoundReport) -> Iterator[str]:
    if any(not item.before_close for item in report.revoked):
        yield REVOCATION_WARNING
    if any(item.status == "readable" for item in report.excluded):
        yield "an update that was excluded as unreadable is readable"
    if any(item.status == "attested" for item in report.excluded):
        yield "an exclusion rests only on the aggregators' signatures"
    if report.failure:
        yield "a round's failure rests only on the aggregators' signatures"
    if report.is_model_unreadable:
        yield "a stored model is unreadable"


def create_rounds_report(
    genesis: Genesis, proof: BundleProof, rounds: Sequence[EndedRound], reports: list[RoundReport]
) -> RoundsReport:
    """Run the retractions check, and add its result to `reports`, which are those of `rounds`."""
    retractions, first_index = proof.retractions, proof.opening.state.record_count
    manifests = {ended.state.round_id: ended.manifest for ended in rounds}
    get_ancestry = verify_retractions(
        genesis, proof.anchor, retractions, first_index, manifests, [ended.config for ended in rounds[:1]]
    )
    if retractions:
        reports = list(_add_retractions(reports, rounds, retractions, get_ancestry))
    warnings = list_warnings(retractions, (item.ancestry for item in reports))
    warnings += (warning for item in reports for warning in _iterate_round_warnings(item))
    is_proof_only = proof.kind == "proof"
    is_partial = any(
        item.outcome in ("erased_input", "failed") or item.has_unverified_exclusion for item in reports
    )
    return RoundsReport(
        task=proof.task,
        round=reports[-1].round,
        fingerprint=reports[-1].fingerprint,
        matches=None if is_proof_only or is_partial else True,
        warnings=[PROOF_ONLY_WARNING] * is_proof_only + list(dict.fromkeys(warnings)),
        rounds=reports,
        anchor=describe_anchor(genesis, proof.anchor, retractions is not None),
        is_proof_only=is_proof_only,
    )
