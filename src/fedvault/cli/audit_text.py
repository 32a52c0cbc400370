"""The readable form of audit reports."""

from collections.abc import Iterator, Sequence
from itertools import groupby

from fedvault.audit.reports import (
    ImpactReport,
    LedgerReport,
    RecordReport,
    Report,
    RoundReport,
    RoundsReport,
)
from fedvault.cli.output import format_table
from fedvault.formats.round_ids import DEFAULT_TASK, describe_task


def _format_round(report: RoundReport) -> Iterator[str]:
    summary = {
        "initial_model": "the model matches the genesis file",
        "model": f"the {report.rule} of {len(report.inputs)} inputs reproduces the certified model",
        "no_model": f"no model, as {len(report.inputs)} usable inputs are too few",
        "cancelled": "no model, as a proposal or the upgrade ended the round",
    }
    yield f"Round {report.round}: {summary[report.outcome]}"
    if report.fingerprint:
        yield f"  Model   {report.fingerprint}"
    if report.parent:
        yield f"  Parent  {report.parent} (round {report.parent_round})"
    if report.inputs:
        rows = [
            (item.member, item.weight, f"{item.norm:.6g}", f"{item.clip_factor:.6g}", item.fingerprint)
            for item in report.inputs
        ]
        for line in format_table(["member", "weight", "norm", "clip factor", "fingerprint"], rows):
            yield f"  {line}"
    for exclusion in report.excluded:
        status = "verified" if exclusion.status == "verified" else "attested by the aggregators, not verified"
        yield f"  Excluded {exclusion.member}: {exclusion.reason} ({status})"
    for revocation in report.revoked:
        effect = (
            "before the close, so left out" if revocation.before_close else "after the close, so not left out"
        )
        yield f"  Revoked {revocation.member}: at ledger index {revocation.ledger_index}, {effect}"
    if report.rolled_back_index is not None:
        yield f"  Rolled back at ledger index {report.rolled_back_index}"
    yield ""


def _format_ledger(report: LedgerReport) -> Iterator[str]:
    yield (
        f"Every record follows the rules: {report.block_count} block(s), "
        f"{report.ended_round_count} ended round(s), {report.epoch_count} epoch(s)"
    )
    yield from format_table(["record", "count"], report.record_counts.items())
    yield ""


def _format_record(report: RecordReport) -> Iterator[str]:
    yield f"A quorum committed this {report.record_kind} record at ledger index {report.ledger_index}"
    if report.round is not None:
        yield f"  Round        {report.round}{describe_task(report.task or DEFAULT_TASK)}"
    if report.member is not None:
        yield f"  Member       {report.member}"
    for fingerprint in report.fingerprints:
        yield f"  Fingerprint  {fingerprint}"
    if report.signed_by_genesis_key:
        yield "  Signed with the key that the member has in the genesis file"
    if report.revoked_index is not None:
        yield f"  Revoked at ledger index {report.revoked_index}"
    if report.rolled_back_index is not None:
        yield f"  Rolled back at ledger index {report.rolled_back_index}"
    yield ""


def _format_conclusion(report: RoundsReport | RecordReport) -> Iterator[str]:
    if isinstance(report, RecordReport):
        is_revoked, is_rolled_back = report.revoked_index is not None, report.rolled_back_index is not None
    else:
        is_revoked = any(not entry.before_close for item in report.rounds for entry in item.revoked)
        is_rolled_back = any(item.rolled_back_index is not None for item in report.rounds)
    yield (
        f"Revocations and rollbacks are shown up to ledger index {report.anchor.record_count - 1}."
        if report.anchor.has_retractions
        else "This export has the format of release 0.1, and does not show later revocations or rollbacks."
    )
    remarks = ["an update was revoked"] * is_revoked + ["a model was rolled back"] * is_rolled_back
    yield f"All checks passed, but {' and '.join(remarks)}." if remarks else "All checks passed."


def format_report(report: Report) -> Iterator[str]:
    match report:
        case RoundsReport():
            if report.task != DEFAULT_TASK:
                yield f"Task {report.task}"
            for item in report.rounds:
                yield from _format_round(item)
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


def format_impact(report: ImpactReport) -> Iterator[str]:
    yield f"Update {report.fingerprint} of {report.member} in round {report.round}"
    if not report.rounds:
        yield "No model descends from it."
        return
    yield f"{len(report.rounds)} model(s) descend from it, in round(s) {_format_ranges(report.rounds)}."
    verb = "starts" if report.affects_current_parent else "does not start"
    yield f"The current round {verb} from one of them."
