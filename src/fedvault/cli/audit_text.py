"""The readable form of audit reports."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import groupby

from msgspec.structs import astuple

from fedvault.audit.record_descriptions import quote_text
from fedvault.audit.reports import (
    EventReport,
    ImpactReport,
    LedgerReport,
    RecordReport,
    Report,
    RoundReport,
    RoundsReport,
)
from fedvault.audit.suspects import MIN_SUSPECT_SCORE, InputScore, SuspectsReport
from fedvault.cli.output import format_table
from fedvault.formats.round_ids import DEFAULT_TASK, describe_task
from fedvault.ledger.training.ancestry import Ancestry
from fedvault.runtime.dates import format_time

MAX_LISTED_OTHER_INPUTS = 10

_EXCLUSION_REMARKS = {
    "verified": "verified",
    "attested": "attested by the aggregators, not verified",
    "readable": "attested by the aggregators, but it is readable now",
    "erased": "not verified, as the update is erased",
}


def _format_events(events: Sequence[EventReport]) -> Iterator[str]:
    for event in events:
        signer = f" by {event.member}" if event.member else ""
        yield f"  Record {event.ledger_index}: {event.kind}{signer}"
        yield from (f"    {line}" for line in event.details)


def _format_ancestry(ancestry: Ancestry | None) -> Iterator[str]:
    if ancestry:
        for item in ancestry.rollbacks:
            yield f"  The rollback at ledger index {item.ledger_index} restored model {item.restored_round}"
        yield from (f"  Warning: {warning}" for warning in ancestry.list_warnings())


def _format_retractions(report: RoundReport) -> Iterator[str]:
    """A proposal also erases the inputs that would reveal another, so its reason belongs to no one member."""
    erasures_by_index = defaultdict(list)
    for erasure in report.erased:
        erasures_by_index[erasure.ledger_index].append(erasure)
    erased = {(item.member, item.ledger_index) for item in report.erased}
    for revocation in report.revoked:
        if (revocation.member, revocation.ledger_index) in erased:
            continue
        effect = (
            "before the close, so left out" if revocation.before_close else "after the close, so not left out"
        )
        yield f"  Revoked {revocation.member}: at ledger index {revocation.ledger_index}, {effect}"
        if revocation.reason:
            yield f"    Reason: {quote_text(revocation.reason)}"
    for index, erasures in erasures_by_index.items():
        yield f"  Erased {', '.join(item.member for item in erasures)}: at ledger index {index}"
        reason = quote_text(erasures[0].reason)
        if len(erasures) == 1:
            yield f"    Reason: {reason}"
        else:
            yield f"    The proposal's reason: {reason}"
            yield "    It may not concern each one: an erasure includes inputs that would reveal another."
        unverified = dict.fromkeys(text for item in erasures for text in item.unverified)
        yield f"    No longer verifiable: {', '.join(unverified) or 'nothing'}"


def _format_round(report: RoundReport, task: str, is_proof_only: bool) -> Iterator[str]:
    origin = "the genesis file" if task == DEFAULT_TASK else "the proposal that created the task"
    cause = (
        "the exclusion of an input after the decision"
        if report.is_ended_by_exclusion
        else "a proposal, a node's change, a recovery or the upgrade"
    )
    inputs = f"{len(report.inputs)} {'masked ' * (report.privacy == 'masked')}inputs"
    summary = {
        "initial_model": f"the model matches {origin}",
        "model": f"the {report.rule} of {inputs} reproduces the certified model",
        "certified_model": f"a quorum certified a model of {inputs}; it was not recomputed",
        "failed": f"no model, as the first committee reported {report.failure}, which is not verified",
        "no_model": f"no model, as {len(report.inputs)} usable inputs are too few",
        "erased_input": "the model cannot be recomputed, as an input is erased",
        "cancelled": f"no model, as {cause} ended the round",
    }
    yield f"Round {report.round}: {summary[report.outcome]}"
    if report.closed_at is not None:
        yield f"  Closed  {format_time(report.closed_at)}"
    if report.fingerprint:
        yield f"  Model   {report.fingerprint}"
    if report.parent:
        yield f"  Parent  {report.parent} (round {report.parent_round})"
    if report.inputs:
        rows = [
            (
                item.member,
                item.weight,
                "withheld" if item.norm is None else f"{item.norm:.6g}",
                f"{item.clip_factor:.6g}",
                item.fingerprint,
            )
            for item in report.inputs
        ]
        norm_title = "declared norm" if report.privacy == "masked" else "norm"
        for line in format_table(["member", "weight", norm_title, "clip factor", "fingerprint"], rows):
            yield f"  {line}"
    for item in report.inputs:
        if item.reference:
            yield f"  Reference of {item.member}: {quote_text(item.reference)}"
    for exclusion in report.excluded:
        yield f"  Excluded {exclusion.member}: {exclusion.reason} ({_EXCLUSION_REMARKS[exclusion.status]})"
    yield from _format_retractions(report)
    for audit in report.audits:
        model = f"model {audit.fingerprint}" if audit.fingerprint else "no model"
        yield f"  Audit by {audit.auditor}: {audit.result}, {model}, at ledger index {audit.ledger_index}"
        if audit.detail:
            yield f"    Detail: {quote_text(audit.detail)}"
    if is_proof_only and not report.audits:
        yield "  The export has no auditor's result for this round."
    if report.is_model_unreadable:
        yield "  The stored model is unreadable. `audit export` writes the recomputed one."
    yield from _format_ancestry(report.ancestry)
    yield from _format_events(report.events)
    yield ""


def _format_ledger(report: LedgerReport) -> Iterator[str]:
    yield (
        f"Every record follows the rules: {report.block_count} block(s), "
        f"{report.ended_round_count} ended round(s), {report.epoch_count} epoch(s)"
    )
    yield from format_table(["record", "count"], report.record_counts.items())
    yield from _format_events(report.events)
    yield ""


def _format_record(report: RecordReport) -> Iterator[str]:
    yield f"A quorum committed this {report.record_kind} record at ledger index {report.ledger_index}"
    if report.round is not None:
        yield f"  Round        {report.round}{describe_task(report.task or DEFAULT_TASK)}"
    if report.member is not None:
        yield f"  Member       {report.member}"
    for fingerprint in report.fingerprints:
        yield f"  Fingerprint  {fingerprint}"
    yield from (f"  {line}" for line in report.details)
    if report.erased_index is not None:
        yield f"  Erased at ledger index {report.erased_index}"
    if report.signed_by_genesis_key:
        yield "  Signed with the key that the member has in the genesis file"
    if report.revoked_index is not None:
        yield f"  Revoked at ledger index {report.revoked_index}"
    yield from _format_ancestry(report.ancestry)
    yield ""


def _format_conclusion(report: RoundsReport | RecordReport) -> Iterator[str]:
    if report.anchor.has_retractions:
        last_index = report.anchor.record_count - 1
        yield f"Revocations, rollbacks and disputes are shown up to ledger index {last_index}."
    rounds = report.rounds if isinstance(report, RoundsReport) else []
    unverified = {
        "Erasures": [item.round for item in rounds if any(erasure.unverified for erasure in item.erased)],
        "Exclusions": [item.round for item in rounds if item.has_unverified_exclusion],
    }
    remarks = "".join(
        f"{cause} leave round(s) {_format_ranges(numbers)} partly unverified. "
        for cause, numbers in unverified.items()
        if numbers
    )
    verdict = f"{remarks}The other checks passed" if remarks else "All checks passed"
    if isinstance(report, RoundsReport) and report.is_proof_only:
        verdict = "The signatures and the ledger's rules hold"
    yield f"{verdict}, but {' and '.join(report.warnings)}." if report.warnings else f"{verdict}."


def format_report(report: Report) -> Iterator[str]:
    match report:
        case RoundsReport():
            if report.task != DEFAULT_TASK:
                yield f"Task {report.task}"
            for item in report.rounds:
                yield from _format_round(item, report.task, report.is_proof_only)
        case LedgerReport():
            yield from _format_ledger(report)
        case RecordReport():
            yield from _format_record(report)
    anchor = report.anchor
    yield f"Consortium  {anchor.consortium_id} ({anchor.consortium})"
    yield f"Anchor      {anchor.digest} (height {anchor.height}, epoch {anchor.epoch})"
    yield from ["All checks passed."] if isinstance(report, LedgerReport) else _format_conclusion(report)


def _format_ranges(numbers: Sequence[int]) -> str:
    """Return increasing `numbers` as in "3-5, 8"."""
    runs = [
        [number for _, number in run]
        for _, run in groupby(enumerate(numbers), lambda item: item[1] - item[0])
    ]
    return ", ".join(f"{run[0]}-{run[-1]}" if len(run) > 1 else str(run[0]) for run in runs)


def _format_scores(inputs: Sequence[InputScore]) -> Iterator[str]:
    rows = (
        [f"{value:.3g}" if isinstance(value, float) else value for value in astuple(item)] for item in inputs
    )
    return format_table([name.replace("_", " ") for name in InputScore.__struct_fields__], rows)


def format_suspects(report: SuspectsReport) -> Iterator[str]:
    input_count = len(report.suspects) + len(report.others)
    yield f"{len(report.suspects)} of {input_count} inputs have a score of {MIN_SUSPECT_SCORE:g} or more"
    if report.suspects:
        yield from _format_scores(report.suspects)
    if report.others:
        yield from (
            "",
            "The highest other scores:",
            *_format_scores(report.others[:MAX_LISTED_OTHER_INPUTS]),
            "",
        )
    if report.skipped_rounds:
        yield f"Round(s) {_format_ranges(report.skipped_rounds)} have an erased input, or too few to compare."
    if report.masked_rounds:
        yield (
            f"Round(s) {_format_ranges(report.masked_rounds)} are masked. Their scores rest only on the "
            "declared norms, and miss a poisoned update of normal length."
        )
    yield "A high score can come from unusual data, and a careful attack can have a low one."


def format_impact(report: ImpactReport) -> Iterator[str]:
    yield f"Update {report.fingerprint} of {report.member} in round {report.round}"
    for task in report.unchecked_tasks:
        yield f"INCOMPLETE for the task {task}: this home cannot read the blob that links it to release 0.1."
    if not report.rounds:
        yield "No model descends from it."
        return
    yield f"{len(report.rounds)} model(s) descend from it, in round(s) {_format_ranges(report.rounds)}."
    if (target := report.rollback_round) is None:
        yield "The task's current model is not one of them."
    else:
        yield f"The task's current model is one of them. To remove the update, propose --rollback {target}"
        yield from (f"Warning for model {target}: {warning}" for warning in report.rollback_warnings)
    for task, rounds in report.derived_tasks.items():
        yield f"The task {task} descends from it, with all its {len(rounds)} model(s)."
