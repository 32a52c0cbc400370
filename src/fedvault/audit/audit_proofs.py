"""The auditors' results in an export without tensors."""

from collections.abc import Sequence

from msgspec.structs import replace

from fedvault.audit.anchors import verify_later_records
from fedvault.audit.bundle import BundleProof
from fedvault.audit.checks import Check, CheckError, run_check
from fedvault.audit.reports import AuditReport, RoundReport
from fedvault.formats.audits import AuditRecord
from fedvault.formats.genesis import Genesis


def add_audits(genesis: Genesis, proof: BundleProof, reports: Sequence[RoundReport]) -> list[RoundReport]:
    """Verify `proof.audit_proofs`, and return `reports` with them.

    Each must precede the anchor, whose state then has any dispute that was open when it committed.
    """
    with run_check(Check.INCLUSION, "an auditor's result is not proven committed"):
        verify_later_records(genesis, proof.anchor, proof.audit_proofs)
    anchor, previous_index = proof.anchor.commit.header, -1
    reports_by_round = {item.round: item for item in reports}
    for item in proof.audit_proofs:
        record, index = item.record, item.ledger_index
        if not (
            isinstance(record, AuditRecord)
            and record.audit.task == proof.task
            and (report := reports_by_round.get(record.audit.round_number))
            and previous_index < index < anchor.first_index + anchor.record_count
        ):
            raise CheckError(
                Check.INCLUSION,
                f"record {index} is not the next result for a round of the export before its anchor",
            )
        audit, previous_index = record.audit, index
        added = AuditReport(audit.member, audit.result, audit.detail, report.fingerprint, index)
        reports_by_round[report.round] = replace(report, audits=[*report.audits, added])
    return list(reports_by_round.values())
